//! Makes the logs of patches from their rows: when a shard opens, and for a snapshot that is older than a
//! segment's own log.

use std::cmp::Reverse;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tideline_model::{Result, Snapshot};
use tideline_postings::DocSet;

use crate::segment::Segment;
use crate::segment::patched::PatchLog;
use crate::sweep::Sweep;
use crate::{Settings, purge};

/// The logs of this many old snapshots are kept, since each round of a search takes a view of its own.
const KEPT_SNAPSHOTS: usize = 2;

/// One shard's logs for old snapshots, with the most recently used last. The lock is held while logs are made,
/// so that only one search at a time takes the memory for that, and the others can use its result.
#[derive(Default)]
pub(crate) struct PastPatches(Mutex<Vec<Replayed>>);

struct Replayed {
    snapshot: Snapshot,
    logs: Vec<(Weak<Segment>, Arc<PatchLog>)>,
    was_asked_for: bool,
}

impl PastPatches {
    /// For each segment, a log that is right for `snapshot`.
    pub fn logs_at(
        &self,
        segments: &[Arc<Segment>],
        snapshot: Snapshot,
        settings: &Settings,
    ) -> Result<Vec<Arc<PatchLog>>> {
        let mut kept = self.0.lock();
        let known = kept.iter().position(|it| it.snapshot == snapshot).map(|place| kept.remove(place));
        let find = |segment: &Arc<Segment>| {
            let own = Some(segment.patch_log()).filter(|log| log.floor() <= snapshot);
            own.or_else(|| known.as_ref()?.log_of(segment))
        };
        let found = Vec::from_iter(segments.iter().map(find));
        drop(known);
        if kept.len() >= KEPT_SNAPSHOTS {
            kept.remove(0);
        }
        let replayed = replay(segments, snapshot, settings, |place| found[place].is_none())?;
        let logs = Vec::from_iter(
            found.into_iter().zip(replayed).map(|(old, new)| old.unwrap_or_else(|| new.into())),
        );
        let past =
            segments.iter().zip(&logs).filter(|(segment, log)| !Arc::ptr_eq(&segment.patch_log(), log));
        let past = past.map(|(segment, log)| (Arc::downgrade(segment), log.clone())).collect();
        kept.push(Replayed { snapshot, logs: past, was_asked_for: true });
        Ok(logs)
    }

    /// Frees the logs that no view has asked for since the last call.
    pub fn release_idle(&self) {
        if let Some(mut kept) = self.0.try_lock() {
            kept.retain_mut(|replayed| std::mem::take(&mut replayed.was_asked_for));
        }
    }

    /// If the lock is taken, logs are being made, which the process's own measure will show.
    pub fn heap_bytes(&self) -> u64 {
        let bytes = |kept: &[Replayed]| kept.iter().flat_map(|it| &it.logs).map(|it| it.1.heap_bytes()).sum();
        self.0.try_lock().map_or(0, |kept| bytes(&kept))
    }
}

impl Replayed {
    fn log_of(&self, segment: &Arc<Segment>) -> Option<Arc<PatchLog>> {
        Some(self.logs.iter().find(|(known, _)| known.as_ptr() == Arc::as_ptr(segment))?.1.clone())
    }
}

/// For each segment, a log of the patches up to `through`. It is empty unless the segment's place `is_wanted`.
/// The logs are thinned as they grow, so they never hold all the patches at once.
pub(crate) fn replay(
    segments: &[Arc<Segment>],
    through: Snapshot,
    settings: &Settings,
    is_wanted: impl Fn(usize) -> bool,
) -> Result<Vec<PatchLog>> {
    let mut logs = Vec::from_iter(segments.iter().map(|_| PatchLog::default()));
    if !(0..segments.len()).any(&is_wanted) {
        return Ok(logs);
    }
    let versions = Versions::new(segments);
    let mut sweep = Sweep::of_patches(segments, through);
    while let Some(batch) = sweep.next_batch()? {
        let mut patches = vec![Vec::new(); segments.len()];
        for (number, place, ordinal) in batch {
            let rows = &sweep.segment(place).rows;
            let patched = versions.at(rows.id(ordinal), number).filter(|version| is_wanted(version.0));
            if let Some(((holder, version), (edit, _))) = patched.zip(rows.patch(ordinal)) {
                patches[holder].push((number, version, &**edit));
            }
        }
        for ((log, segment), patches) in logs.iter_mut().zip(segments).zip(patches) {
            log.extend(patches);
            *log = log.thinned(segment, settings);
        }
    }
    Ok(logs)
}

/// Finds the version that a patch changed.
struct Versions<'a> {
    segments: &'a [Arc<Segment>],
    /// The places of the segments with live documents, and those documents. The largest comes first.
    live: Vec<(usize, DocSet)>,
}

impl<'a> Versions<'a> {
    fn new(segments: &'a [Arc<Segment>]) -> Self {
        let live = segments.iter().map(|segment| segment.removals.live()).enumerate();
        let mut live = Vec::from_iter(live.filter(|(_, documents)| !documents.is_empty()));
        live.sort_by_cached_key(|(_, documents)| Reverse(documents.len()));
        Self { segments, live }
    }

    /// The place and the ordinal of the upsert that `id` had at `number`. That is usually the live one, which
    /// spares asking every segment.
    fn at(&self, id: &str, number: Snapshot) -> Option<(usize, u32)> {
        let rows = |place: usize| &self.segments[place].rows;
        let live = self.live.iter().find_map(|(place, documents)| {
            Some((*place, self.segments[*place].versions_of(id).find(|&it| documents.contains(it))?))
        });
        live.filter(|&(place, ordinal)| rows(place).number(ordinal) < number).or_else(|| {
            let (_, place, ordinal) = purge::version_at(self.segments, id, number)?;
            rows(place as usize).is_upsert(ordinal).then_some((place as usize, ordinal))
        })
    }
}
