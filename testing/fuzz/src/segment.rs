//! The input is a list of edits to a valid segment, after which every checksum is made valid again. The edits are made to
//! a file of each format. One of format 2 also has a basis and a separate file of vectors.

use std::sync::{Arc, LazyLock};

use tideline_container::{FORMAT_1_SECTIONS, Format, Layout, Sections};
use tideline_index::{CheckpointImport, FileListing, SegmentFile, Settings, ShardStore, View, prepare};
use tideline_model::{
    Counts, Digest, Filter, NoAdvice, Period, Query, Result, Search, ShardQuery, Snapshot, Statistics,
    TallyColumn, TallyQuery, TallySelection, TallySource,
};
use tideline_postings::{Pacer, run_steps};
use tideline_runtime::{MemoryDisk, OpenFile};
use tideline_scan::Engine;

use crate::edits::edits_in;
use crate::{live, sample};

const LAST_WRITE: Snapshot = Snapshot(4);

/// An edit to this piece is made to the directory of format 2.
const DIRECTORY: usize = 255;
/// The length of the footer of format 2.
const FOOTER_BYTES: usize = 20;

type File = (SegmentFile, Vec<u8>);

struct ValidShard {
    format: Format,
    /// The name and the bytes of each section of its first segment.
    sections: Vec<(String, Vec<u8>)>,
    other_files: Vec<File>,
}

static VALID_SHARDS: LazyLock<[ValidShard; 3]> = LazyLock::new(|| {
    let separate = Settings { min_vector_file_bytes: 512, min_vectors_for_basis: 32, ..Settings::default() };
    let all = [Settings { format: Format::One, ..Settings::default() }, Settings::default(), separate];
    all.map(|settings| valid_shard(settings).expect("nothing fails here"))
});
static SEARCHES: LazyLock<Vec<Search>> = LazyLock::new(sample::searches);

fn valid_shard(settings @ Settings { format, .. }: Settings) -> Result<ValidShard> {
    let shard = ShardStore::open(Arc::new(MemoryDisk::default()), "shard", sample::schema(), settings)?;
    let writes = if format == Format::One { sample::writes() } else { sample::writes_of_version_5() };
    for (number, write) in (1..).zip(writes) {
        shard.apply(Snapshot(number), prepare(&sample::schema(), &write.changes).by(write.author))?;
    }
    shard.checkpoint()?;
    while shard.merge_once()? {}
    let export = shard.export();
    let read = |listed: &SegmentFile| Ok((*listed, export.read(listed.digest, 0, usize::MAX)?.to_vec()));
    let mut other_files = export.listing().files.iter().map(read).collect::<Result<Vec<File>>>()?;
    let place =
        other_files.iter().position(|(listed, _)| !listed.has_only_vectors).expect("there is a segment");
    let (listed, file) = other_files.remove(place);
    let sections = Sections::open(&OpenFile::in_memory(file.into()), "valid", listed.directory)?;
    let names = match format {
        Format::One => FORMAT_1_SECTIONS.to_vec(),
        Format::Two => sections.iter().map(|(name, _)| name).collect(),
    };
    let sections = names.into_iter().map(|name| Ok((name.to_owned(), sections.read(name)?.to_vec())));
    Ok(ValidShard { format, sections: sections.collect::<Result<_>>()?, other_files })
}

pub fn segment(edits: &[u8]) {
    VALID_SHARDS.iter().for_each(|valid| try_forged(valid, edits));
}

/// Copies the forged file as from a peer, and then searches, reads, changes and merges the shard.
fn try_forged(valid: &ValidShard, edits: &[u8]) {
    let files = [&[forge(valid, edits)], &valid.other_files[..]].concat();
    let outcome = import(&files).and_then(|shard| {
        for snapshot in [Snapshot(1), LAST_WRITE] {
            _ = live::runtime().block_on(read(shard.view(snapshot)));
        }
        for (number, write) in (LAST_WRITE.0 + 1..).zip(&sample::writes()[1..3]) {
            shard.apply(Snapshot(number), prepare(&sample::schema(), &write.changes))?;
        }
        shard.checkpoint()?;
        shard.erase_once()?;
        shard.merge_once()?;
        live::runtime().block_on(read(shard.view(shard.applied())))
    });
    assert!(outcome.is_ok() || !edits.is_empty(), "the valid file is refused: {outcome:?}");
}

fn forge(ValidShard { format, sections, .. }: &ValidShard, edits: &[u8]) -> File {
    let (to_directory, to_sections): (Vec<_>, _) = edits_in(edits).partition(|edit| edit.piece == DIRECTORY);
    let mut sections = sections.clone();
    for edit in to_sections {
        let place = edit.piece % sections.len();
        edit.apply(&mut sections[place].1);
    }
    let (mut file, mut layout) = (Vec::new(), Layout::new(*format));
    for (name, section) in sections {
        let row_bytes = sample::schema().dimensions.unwrap_or(1) as usize * size_of::<f32>();
        layout.set_page_bytes(row_bytes);
        layout.push(&section);
        file.extend(section);
        file.extend(layout.end_section(&name));
    }
    let (mut end, mut directory) = layout.finish();
    if let Some(hash) = &mut directory {
        let old_footer = end.split_off(end.len() - FOOTER_BYTES);
        to_directory.into_iter().for_each(|edit| edit.apply(&mut end));
        *hash = Digest::of(&end);
        let [length, checksum] = [end.len() as u32, crc32fast::hash(&end)].map(u32::to_le_bytes);
        let footer = [&length, &checksum, &old_footer[8..16]].concat();
        end.extend([&footer[..], &crc32fast::hash(&footer).to_le_bytes()].concat());
    }
    file.extend(end);
    (
        SegmentFile {
            digest: Digest::of(&file),
            length: file.len() as u64,
            directory,
            has_only_vectors: false,
            checksum: None,
        },
        file,
    )
}

fn import(files: &[File]) -> Result<ShardStore> {
    let disk = Arc::new(MemoryDisk::default());
    let listing = FileListing {
        durable: LAST_WRITE,
        files: files.iter().map(|it| it.0).collect(),
        ..FileListing::default()
    };
    let mut import = CheckpointImport::begin(disk.clone(), "shard", listing)?;
    while let Some((digest, _)) = import.wanted() {
        import.append(&files.iter().find(|(listed, _)| listed.digest == digest).expect("it is listed").1)?;
    }
    import.install()?;
    ShardStore::open(disk, "shard", sample::schema(), Settings::small())
}

async fn read(view: View) -> Result<()> {
    _ = (view.digest(), view.chain(), view.history(Snapshot(0), usize::MAX), view.document(&"1".into()));
    let ids = ["1", "2", "7"].map(Into::into);
    _ = (view.homes(&ids), view.presence(&ids), view.scopes(None, 9), view.scopes_to_erase(&ids[1]));
    _ = (view.part_names(Snapshot(1)..=LAST_WRITE), view.unexplained_erasures());
    let (view, _) = view.remains();
    for search in SEARCHES.iter().cloned() {
        let Search { query, mut filter, k, count, facets, .. } = view.schema().validate_search(search)?;
        let Query::Ranked(ranking) = query else { continue };
        while let Some(related) = filter.as_mut().and_then(Filter::next_uncollected) {
            related.values = Some(Arc::new(tally(&view, Some(&related.to), &related.by, None)?));
        }
        for (name, facet) in facets {
            tally(&view, filter.as_ref(), &name, facet.period())?;
        }
        let statistics = ranking.text().map_or(Ok(Statistics::default()), |text| {
            view.statistics(text, &tideline_model::Room::without_limit())
        })?;
        let query = ShardQuery { ranking, statistics, filter, after: None, limit: k, count };
        Engine::inline().search(view.clone(), query, Arc::new(NoAdvice)).await?;
    }
    Ok(())
}

fn tally(view: &View, filter: Option<&Filter>, attribute: &str, period: Option<Period>) -> Result<Counts> {
    let source = TallySource::Attribute(attribute.to_owned());
    let columns = vec![TallyColumn { source, period, selection: TallySelection::Commonest(3) }];
    let query = TallyQuery { filter: filter.cloned(), columns, ..TallyQuery::default() };
    Ok(run_steps(
        view.tally(&query, &mut tideline_model::Room::without_limit().held(), &mut Pacer::without_limit()),
        &|| false,
    )?
    .swap_remove(0)
    .counts)
}
