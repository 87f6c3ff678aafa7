//! The input is a list of edits to a valid segment, after which every checksum is made valid again.
//! Random bytes would never get past the first checksum. The edits are made to a file of each format.
//!
//! ```text
//! edit   u8 kind | u8 section | u16 offset | u8 count | that many bytes
//! ```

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

use crate::{live, sample};

const LAST_WRITE: Snapshot = Snapshot(4);

/// The name and the bytes of each section of a file.
type Content = Vec<(String, Vec<u8>)>;

static VALID_FILES: LazyLock<[(Format, Content); 2]> = LazyLock::new(|| {
    [Format::One, Format::Two].map(|format| (format, valid_file(format).expect("nothing fails here")))
});
static SEARCHES: LazyLock<Vec<Search>> = LazyLock::new(sample::searches);

fn valid_file(format: Format) -> Result<Content> {
    let settings = Settings { format, ..Settings::default() };
    let shard = ShardStore::open(Arc::new(MemoryDisk::default()), "shard", sample::schema(), settings)?;
    for (number, write) in (1..).zip(sample::writes()) {
        shard.apply(Snapshot(number), prepare(&sample::schema(), &write.changes))?;
    }
    shard.checkpoint()?;
    let listed = shard.export().listing().files[0];
    let file = OpenFile::in_memory(shard.export().read(listed.digest, 0, usize::MAX)?);
    let sections = Sections::open(&file, "valid", listed.directory)?;
    let names = match format {
        Format::One => FORMAT_1_SECTIONS.to_vec(),
        Format::Two => sections.iter().map(|(name, _)| name).collect(),
    };
    names.into_iter().map(|name| Ok((name.to_owned(), sections.read(name)?.to_vec()))).collect()
}

pub fn segment(edits: &[u8]) {
    VALID_FILES.iter().for_each(|(format, valid)| try_forged(*format, valid, edits));
}

/// Copies the forged file as from a peer, and then searches, reads, changes and merges the shard.
fn try_forged(format: Format, valid: &Content, edits: &[u8]) {
    let (file, directory) = forge(format, valid.clone(), edits);
    let outcome = import(&file, directory).and_then(|shard| {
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

fn forge(format: Format, mut sections: Content, mut edits: &[u8]) -> (Vec<u8>, Option<Digest>) {
    while let Some((&[kind, section, low, high, count], rest)) = edits.split_first_chunk() {
        let (bytes, rest) = rest.split_at(rest.len().min(usize::from(count % 16)));
        let place = usize::from(section) % sections.len();
        edit(&mut sections[place].1, kind, u16::from_le_bytes([low, high]).into(), bytes);
        edits = rest;
    }
    let (mut file, mut layout) = (Vec::new(), Layout::new(format));
    for (name, section) in sections {
        let row_bytes = sample::schema().dimensions.unwrap_or(1) as usize * size_of::<f32>();
        layout.set_page_bytes(row_bytes);
        layout.push(&section);
        file.extend(section);
        file.extend(layout.end_section(&name));
    }
    let (end, directory) = layout.finish();
    ([file, end].concat(), directory)
}

fn edit(section: &mut Vec<u8>, kind: u8, offset: usize, bytes: &[u8]) {
    let start = offset % (section.len() + 1);
    let end = section.len().min(start + bytes.len());
    match kind % 4 {
        0 => _ = section.splice(start..end, bytes.iter().copied()),
        1 => _ = section.splice(start..start, bytes.iter().copied()),
        2 => _ = section.drain(start..end),
        // This flips bits by a multiple of the CRC's polynomial, so that a row's own checksum stays valid too.
        _ => {
            let remainder = crc32fast::hash(bytes) ^ crc32fast::hash(&vec![0; bytes.len()]);
            let flips = bytes.iter().copied().chain(remainder.to_le_bytes());
            section[start..].iter_mut().zip(flips).for_each(|(byte, flip)| *byte ^= flip);
        }
    }
}

fn import(file: &[u8], directory: Option<Digest>) -> Result<ShardStore> {
    let disk = Arc::new(MemoryDisk::default());
    let files = vec![SegmentFile {
        digest: Digest::of(file),
        length: file.len() as u64,
        directory,
        has_only_vectors: false,
    }];
    let mut import = CheckpointImport::begin(
        disk.clone(),
        "shard",
        FileListing { durable: LAST_WRITE, files, uid: None },
    )?;
    import.append(file)?;
    import.install()?;
    ShardStore::open(disk, "shard", sample::schema(), Settings::small())
}

async fn read(view: View) -> Result<()> {
    _ = (view.digest(), view.chain(), view.history(Snapshot(0), usize::MAX), view.document(&"1".into()));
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
        let statistics = ranking.text().map_or(Ok(Statistics::default()), |text| view.statistics(text))?;
        let query = ShardQuery { ranking, statistics, filter, after: None, limit: k, count };
        Engine::inline().search(view.clone(), query, Arc::new(NoAdvice)).await?;
    }
    Ok(())
}

fn tally(view: &View, filter: Option<&Filter>, attribute: &str, period: Option<Period>) -> Result<Counts> {
    let source = TallySource::Attribute(attribute.to_owned());
    let columns = vec![TallyColumn { source, period, selection: TallySelection::Commonest(3) }];
    let query = TallyQuery { filter: filter.cloned(), columns, ..TallyQuery::default() };
    Ok(run_steps(view.tally(&query, &mut Default::default(), &mut Pacer::default()), &|| false)?
        .swap_remove(0)
        .counts)
}
