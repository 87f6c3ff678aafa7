//! The input is a list of edits to a valid segment, after which every checksum is made valid again.
//! Random bytes would never get past the first checksum.
//!
//! ```text
//! edit   u8 kind | u8 section | u16 offset | u8 count | that many bytes
//! ```

use std::sync::{Arc, LazyLock};

use bytes::Buf;
use tideline_index::{CheckpointImport, FileListing, SegmentFile, Settings, ShardStore, View, prepare};
use tideline_model::{
    Counts, Digest, Filter, NoAdvice, Period, Query, Result, Search, ShardQuery, Snapshot, Statistics,
    TallyColumn, TallyQuery, TallySelection, TallySource,
};
use tideline_postings::{Pacer, run_steps};
use tideline_runtime::MemoryDisk;
use tideline_scan::Engine;

use crate::{live, sample};

/// As in `index/src/segment/file.rs`.
const SECTIONS: usize = 5;
const FOOTER_BYTES: usize = SECTIONS * 12 + 12;
const ALIGNMENT: usize = 64;
const LAST_WRITE: Snapshot = Snapshot(4);

static VALID_FILE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let shard =
        ShardStore::open(Arc::new(MemoryDisk::default()), "shard", sample::schema(), Settings::default());
    let export = shard.and_then(|shard| {
        for (number, write) in (1..).zip(sample::writes()) {
            shard.apply(Snapshot(number), prepare(&sample::schema(), &write.changes))?;
        }
        shard.checkpoint().map(|_| shard.export())
    });
    let export = export.expect("nothing fails here");
    let file = export.listing().files[0];
    export.read(file.digest, 0, file.length as usize).expect("it is listed").to_vec()
});
static SEARCHES: LazyLock<Vec<Search>> = LazyLock::new(sample::searches);

/// Copies the forged file as from a peer, and then searches, reads, changes and merges the shard.
pub fn segment(edits: &[u8]) {
    let outcome = import(&forge(edits)).and_then(|shard| {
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

fn forge(mut edits: &[u8]) -> Vec<u8> {
    let (mut body, mut old_footer) = VALID_FILE.split_at(VALID_FILE.len() - FOOTER_BYTES);
    let mut sections: [Vec<u8>; SECTIONS] = std::array::from_fn(|_| {
        let length = old_footer.get_u64_le() as usize;
        let _checksum = old_footer.get_u32_le();
        body.split_off(..length.next_multiple_of(ALIGNMENT)).expect("the file is valid")[..length].to_vec()
    });
    while let Some((&[kind, section, low, high, count], rest)) = edits.split_first_chunk() {
        let (bytes, rest) = rest.split_at(rest.len().min(usize::from(count % 16)));
        edit(
            &mut sections[usize::from(section) % SECTIONS],
            kind,
            u16::from_le_bytes([low, high]).into(),
            bytes,
        );
        edits = rest;
    }
    let mut file = Vec::new();
    let mut footer = Vec::new();
    for section in sections {
        footer.extend((section.len() as u64).to_le_bytes());
        footer.extend(crc32fast::hash(&section).to_le_bytes());
        file.extend(section);
        file.resize(file.len().next_multiple_of(ALIGNMENT), 0);
    }
    footer.extend(&old_footer[..old_footer.len() - 4]);
    footer.extend(crc32fast::hash(&footer).to_le_bytes());
    [file, footer].concat()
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

fn import(file: &[u8]) -> Result<ShardStore> {
    let disk = Arc::new(MemoryDisk::default());
    let files = vec![SegmentFile { digest: Digest::of(file), length: file.len() as u64 }];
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
