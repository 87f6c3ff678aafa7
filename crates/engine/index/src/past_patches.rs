//! Makes the logs of patches from their rows: when a shard opens, and for a snapshot that is older than a
//! segment's own log.

use std::cmp::Reverse;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tideline_model::{Held, Result, Snapshot};
use tideline_postings::{DocSet, Pacer, run_steps};

use crate::segment::patched::PatchLog;
use crate::segment::{HashedId, Kind, Segment, Upserts};
use crate::sweep::Sweep;
use crate::{Settings, purge};

/// The logs of this many old snapshots are kept, since each round of a search takes a view of its own.
const KEPT_SNAPSHOTS: usize = 2;
/// The effort of replaying one patch, in the units of [`Pacer::spend`].
const PATCH_EFFORT: usize = 200;
/// Thinning copies a log, so it is in memory twice for a moment.
const COPIES_OF_LOGS: u64 = 2;

/// For each of a view's segments, a log that is right for one snapshot.
pub(crate) type Logs = Vec<Arc<PatchLog>>;

/// One shard's logs for old snapshots, with the most recently used last. The lock is held only briefly.
#[derive(Default)]
pub(crate) struct PastPatches(Mutex<Vec<Replayed>>);

struct Replayed {
    snapshot: Snapshot,
    logs: Vec<PastLog>,
    was_asked_for: bool,
}

/// A segment's patches up to `through`. If that is short of the snapshot, its replay was stopped, and the next
/// one continues it. Otherwise a replay that takes longer than a search may would never end.
#[derive(Clone)]
struct PastLog {
    segment: Weak<Segment>,
    log: Arc<PatchLog>,
    through: Snapshot,
}

/// The logs that one replay is making, by the places of their segments. However it ends, the shard keeps them.
struct Making<'a> {
    keeper: &'a PastPatches,
    snapshot: Snapshot,
    logs: Vec<Option<PastLog>>,
}

impl PastPatches {
    /// The logs for `snapshot`, if none of them has to be made.
    pub fn known(&self, segments: &[Arc<Segment>], snapshot: Snapshot) -> Option<Logs> {
        let mut kept = self.0.lock();
        let replayed = ask_for(&mut kept, snapshot)?;
        let past = |segment| replayed.logs.iter().find(|it| it.is_of(segment) && it.through == snapshot);
        let log =
            |segment| Segment::patch_log_for(segment, snapshot).or_else(|| Some(past(segment)?.log.clone()));
        segments.iter().map(Arc::as_ref).map(log).collect()
    }

    /// Makes the logs for `snapshot`, and returns them with the reservation of their memory.
    pub async fn make(
        &self,
        segments: &[Arc<Segment>],
        snapshot: Snapshot,
        settings: &Settings,
        pace: &mut Pacer,
    ) -> Result<(Logs, Held)> {
        let own = Vec::from_iter(segments.iter().map(|segment| segment.patch_log_for(snapshot)));
        let begun = segments.iter().zip(&own).map(|(it, own)| own.is_none().then(|| self.take(it, snapshot)));
        let mut making = Making { keeper: self, snapshot, logs: begun.collect() };
        replay(segments, &mut making.logs, snapshot, settings, pace).await?;
        let held = pace.room.hold(heap_bytes(&making.logs) as usize)?;
        let logs = own
            .into_iter()
            .zip(&making.logs)
            .filter_map(|(own, past)| own.or_else(|| Some(past.clone()?.log)));
        Ok((logs.collect(), held))
    }

    /// The log to go on from. One that is unfinished is taken away, since only one replay may add to it.
    fn take(&self, segment: &Arc<Segment>, snapshot: Snapshot) -> PastLog {
        let mut kept = self.0.lock();
        let found = ask_for(&mut kept, snapshot).and_then(|Replayed { logs, .. }| {
            let place = logs.iter().position(|it| it.is_of(segment))?;
            Some(if logs[place].through == snapshot { logs[place].clone() } else { logs.swap_remove(place) })
        });
        found.unwrap_or_else(|| PastLog::empty(segment))
    }

    /// Keeps these logs, and of two for one segment the one that reaches further.
    fn keep(&self, snapshot: Snapshot, mut logs: Vec<PastLog>) {
        let mut kept = self.0.lock();
        logs.extend(kept.extract_if(.., |it| it.snapshot == snapshot).flat_map(|it| it.logs));
        logs.retain(|it| it.segment.strong_count() > 0 && it.through > Snapshot::default());
        logs.sort_by_key(|it| (it.segment.as_ptr(), Reverse(it.through)));
        logs.dedup_by_key(|it| it.segment.as_ptr());
        if !logs.is_empty() {
            kept.push(Replayed { snapshot, logs, was_asked_for: true });
        }
        if kept.len() > KEPT_SNAPSHOTS {
            kept.remove(0);
        }
    }

    /// Frees the logs that no view has asked for since the last call.
    pub fn release_idle(&self) {
        self.0.lock().retain_mut(|replayed| std::mem::take(&mut replayed.was_asked_for));
    }

    pub fn heap_bytes(&self) -> u64 {
        self.0.lock().iter().flat_map(|it| &it.logs).map(|it| it.log.heap_bytes()).sum()
    }
}

/// What is kept for `snapshot`, which thereby becomes the most recently used.
fn ask_for(kept: &mut [Replayed], snapshot: Snapshot) -> Option<&mut Replayed> {
    let place = kept.iter().position(|it| it.snapshot == snapshot)?;
    kept[place].was_asked_for = true;
    kept[place..].rotate_left(1);
    kept.last_mut()
}

impl PastLog {
    fn empty(segment: &Arc<Segment>) -> Self {
        Self { segment: Arc::downgrade(segment), log: Arc::default(), through: Snapshot::default() }
    }

    fn is_of(&self, segment: &Segment) -> bool {
        std::ptr::eq(self.segment.as_ptr(), segment)
    }
}

impl Drop for Making<'_> {
    fn drop(&mut self) {
        self.keeper.keep(self.snapshot, self.logs.drain(..).flatten().collect());
    }
}

fn heap_bytes(logs: &[Option<PastLog>]) -> u64 {
    logs.iter().flatten().map(|it| it.log.heap_bytes()).sum()
}

/// Gives each segment of a shard that is being opened the log of its patches up to `through`.
pub(crate) fn fill_logs(segments: &[Arc<Segment>], through: Snapshot, settings: &Settings) -> Result<()> {
    let mut logs = Vec::from_iter(segments.iter().map(|segment| Some(PastLog::empty(segment))));
    run_steps(replay(segments, &mut logs, through, settings, &mut Pacer::default()), &|| false)?;
    segments.iter().zip(logs.into_iter().flatten()).for_each(|(segment, it)| segment.set_patch_log(it.log));
    Ok(())
}

/// Brings the logs, which are by the places of their segments, up to `through`. They are thinned as they grow,
/// so they never hold all the patches at once.
async fn replay(
    segments: &[Arc<Segment>],
    logs: &mut [Option<PastLog>],
    through: Snapshot,
    settings: &Settings,
    pace: &mut Pacer,
) -> Result<()> {
    let after = logs.iter().flatten().map(|it| it.through).min();
    let Some(after) = after.filter(|&after| after < through) else { return Ok(()) };
    let versions = Versions::new(segments);
    let mut sweep = Sweep::new(segments, &[Kind::Patch], after, through);
    let (batch_bytes, mut held) = (sweep.batch_bytes(settings.sweep_bytes), pace.room.held());
    while let Some(batch) = sweep.next_batch(batch_bytes)? {
        let mut used_bytes = (COPIES_OF_LOGS * heap_bytes(logs)) as usize;
        held.grow_to(used_bytes + sweep.bytes_of(&batch) as usize)?;
        let (last, mut patches) = (batch.through, vec![Vec::new(); segments.len()]);
        let mut edits = foldhash::HashSet::default();
        for of_one in Vec::from_iter(batch.changes.chunk_by(|a, b| a.1 == b.1)) {
            let mut reader = segments[of_one[0].1 as usize].row_reader();
            for &(number, _, ordinal) in of_one {
                pace.spend(PATCH_EFFORT).await;
                let Some((holder, version)) = versions.at(reader.id(ordinal)?, number)? else { continue };
                if logs[holder].as_ref().is_some_and(|it| it.through < number) {
                    let (edit, _) = reader.patch(ordinal)?;
                    // The batch counts the mean size of a file's edits, and these may be its largest.
                    if edits.insert(Arc::as_ptr(&edit).addr()) {
                        used_bytes += edit.bytes();
                        held.grow_to(used_bytes)?;
                    }
                    patches[holder].push((number, version, edit));
                }
            }
        }
        for ((past, segment), patches) in logs.iter_mut().zip(segments).zip(patches) {
            let Some(past) = past.as_mut().filter(|it| it.through < last) else { continue };
            let effort = PATCH_EFFORT * patches.len();
            past.log
                .extend(patches.iter().map(|(number, version, edit)| (*number, *version, &**edit)).collect());
            (past.log, past.through) = (past.log.thinned(segment, settings).into(), last);
            pace.spend(effort).await;
        }
    }
    logs.iter_mut().flatten().for_each(|past| past.through = through);
    Ok(())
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
