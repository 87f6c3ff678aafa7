//! Gives the segments of a shard that is being opened the patches that their saved logs lack.

use std::cmp::Reverse;
use std::sync::Arc;

use tideline_model::{Result, Snapshot};
use tideline_postings::DocSet;

use crate::segment::{HashedId, Kind, Segment, Upserts};
use crate::sweep::Sweep;
use crate::{Settings, purge};

/// Brings each segment's log from the write in `known` up to `through`. Returns how many patches it has read.
pub(super) fn replay_patches(
    segments: &[Arc<Segment>],
    known: &[Snapshot],
    through: Snapshot,
    settings: &Settings,
) -> Result<usize> {
    let after = known.iter().copied().min().unwrap_or(through);
    let (versions, mut count) = (Versions::new(segments), 0);
    let mut sweep = Sweep::new(segments, &[Kind::Patch], after, through);
    let batch_bytes = sweep.batch_bytes(settings.sweep_bytes);
    while let Some(batch) = sweep.next_batch(batch_bytes)? {
        let mut patches = vec![Vec::new(); segments.len()];
        for of_one in batch.changes.chunk_by(|a, b| a.1 == b.1) {
            let mut reader = segments[of_one[0].1 as usize].row_reader();
            for &(number, _, ordinal) in of_one {
                let Some((holder, version)) = versions.at(reader.id(ordinal)?, number)? else { continue };
                if known[holder] < number {
                    patches[holder].push((number, version, reader.patch(ordinal)?.0));
                }
            }
        }
        count += batch.changes.len();
        for (segment, patches) in segments.iter().zip(patches).filter(|it| !it.1.is_empty()) {
            let log = segment.patch_log();
            log.extend(patches.iter().map(|(number, version, edit)| (*number, *version, &**edit)).collect());
            // A log without a file may get its whole history, which must never be in memory at once.
            if log.file.get().is_none() && super::patch_logs::is_due(&log, settings) {
                segment.set_patch_log(Arc::new(log.settled(segment, batch.through)));
            }
        }
    }
    Ok(count)
}

/// Finds the version that a patch changed.
struct Versions<'a> {
    segments: &'a [Arc<Segment>],
    /// The places of the segments with live documents, those documents, and their ids. The largest comes first.
    live: Vec<(usize, DocSet, Arc<Upserts>)>,
}

impl<'a> Versions<'a> {
    fn new(segments: &'a [Arc<Segment>]) -> Self {
        let all = segments.iter().enumerate();
        let live = all.filter_map(|(place, it)| Some((place, it.removals.live(), it.resident_upserts()?)));
        let mut live = Vec::from_iter(live.filter(|(_, documents, _)| !documents.is_empty()));
        live.sort_by_cached_key(|(_, documents, _)| Reverse(documents.len()));
        Self { segments, live }
    }

    /// The place and the ordinal of the upsert that `id` had at `number`. That is usually the live one, which
    /// spares asking every segment.
    fn at(&self, id: &str, number: Snapshot) -> Result<Option<(usize, u32)>> {
        let hashed = HashedId::new(id);
        for (place, documents, upserts) in &self.live {
            if let Some(ordinal) = upserts.version_at(hashed, number).filter(|&it| documents.contains(it)) {
                return Ok(Some((*place, ordinal)));
            }
        }
        let version = purge::version_at(self.segments, id, number)?.map(|it| (it.1 as usize, it.2));
        Ok(version.filter(|&(place, ordinal)| self.segments[place].rows.is_upsert(ordinal)))
    }
}
