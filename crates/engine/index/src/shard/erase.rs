//! Carries purges out on disk, by rewriting each file that holds a purged version or patch without
//! its content. `crate::purge` hides that content from views until then.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use itertools::Itertools;
use tideline_model::{DocId, Result, Snapshot};

use super::bases::PurgedVersions;
use crate::purge::purges_after;
use crate::segment::Segment;
use crate::{RewriteCost, ShardStore};

impl ShardStore {
    /// The last write up to which the shard is saved and every purge has been carried out on disk.
    pub fn erased_through(&self) -> Snapshot {
        let state = self.state();
        let erased = Snapshot(self.erased_through.load(Ordering::Relaxed));
        let unerased = purges_after(&state.segments, erased).map(|(_, number)| Snapshot(number.0 - 1));
        unerased.fold(state.durable, Snapshot::min)
    }

    /// Takes one step towards erasing all that saved purges cover. It rewrites one file or, if none
    /// needs that, ends the pass: it advances [`Self::erased_through`] to what [`Self::durable`] was
    /// when the pass began. Later purges don't prolong a pass, or a steady stream would let none end.
    ///
    /// Content is erased only once its purge is saved. A copy of the files therefore never lacks
    /// content without also holding the purge that explains it.
    ///
    /// A basis that was fitted on purged vectors goes too, provided that no merge of this shard runs
    /// meanwhile. One that began before the purge could still write it to a new file.
    pub fn erase_once(&self) -> Result<()> {
        self.erase_once_within(|_| Ok(()))
    }

    /// Like [`Self::erase_once`], but before it rewrites a file or reads its shelved patches it calls
    /// `reserve` with the cost, and keeps the result until that has ended.
    pub fn erase_once_within<R>(&self, reserve: impl Fn(RewriteCost) -> Result<R>) -> Result<()> {
        let state = self.state();
        let erased = Snapshot(self.erased_through.load(Ordering::Relaxed));
        if self.erasing_through.load(Ordering::Relaxed) <= erased.0 {
            self.erasing_through.store(state.durable.0, Ordering::Relaxed);
        }
        let goal = Snapshot(self.erasing_through.load(Ordering::Relaxed)).min(state.durable);
        let purges = Vec::from_iter(purges_after(&state.segments, erased).filter(|it| it.1 <= state.durable));
        for segment in &*state.segments {
            let to_read = RewriteCost { disk_bytes: 0, memory_bytes: segment.memory_to_unshelve() };
            let reading = segment.may_shelve_any_of(&purges).then(|| reserve(to_read)).transpose()?;
            let ordinals = to_erase(segment, &purges, goal)?;
            drop(reading);
            if ordinals.is_empty() {
                segment.shelf.iter().for_each(|shelf| shelf.note_erased(goal));
                continue;
            }
            let _reservation = reserve(RewriteCost::to_rewrite([segment]))?;
            return self.rewrite_without(segment, &ordinals, Self::known_basis);
        }
        if let Some(segment) = self.file_with_purged_basis(erased) {
            let _reservation = reserve(RewriteCost::to_rewrite([&segment]))?;
            return self.rewrite_without(&segment, &[], Self::known_basis);
        }
        self.remove_orphans()?;
        self.erased_through.fetch_max(goal.0, Ordering::Release);
        Ok(())
    }

    /// Erases all saved content of these documents, although no write of this shard purges them. It is for the files
    /// of a history that the log has lost, in which nothing else may be going on. Their hash chains stay the same.
    pub fn erase_documents<R>(
        &self,
        ids: &BTreeSet<DocId>,
        reserve: impl Fn(RewriteCost) -> Result<R>,
    ) -> Result<()> {
        let after_all = Snapshot(u64::MAX);
        let purges = Vec::from_iter(ids.iter().map(|id| (id.as_str(), after_all)));
        let segments = self.state().segments;
        let purged = PurgedVersions::of(&segments, purges.iter().copied());
        for segment in &*segments {
            let ordinals = to_erase(segment, &purges, after_all)?;
            if !ordinals.is_empty() || purged.spoil_basis_of(segment) {
                let _reservation = reserve(RewriteCost::to_rewrite([segment]))?;
                self.rewrite_without(segment, &ordinals, |_, _| Ok(None))?;
            }
        }
        self.remove_orphans()
    }
}

/// The upserts and patches of the segment that these purges erase, by their ordinals in its file. There are
/// none if only purges after `goal` have any.
fn to_erase(segment: &Segment, purges: &[(&str, Snapshot)], goal: Snapshot) -> Result<Vec<u32>> {
    let shelved = segment.unerased_before(purges)?;
    let content = |&(id, purge)| segment.content_before(id, purge);
    let due = BTreeSet::from_iter(purges.iter().copied().filter(|it| it.1 <= goal));
    let is_due = |id, number: Snapshot| due.range((id, number)..=(id, Snapshot(u64::MAX))).next().is_some();
    if due.iter().flat_map(content).next().is_none() && !shelved.iter().any(|it| is_due(it.0, it.2)) {
        return Ok(Vec::new());
    }
    let ordinals = purges.iter().flat_map(content).map(|ordinal| segment.ordinal_in_file(ordinal));
    Ok(ordinals.chain(shelved.into_iter().map(|(_, ordinal, _)| ordinal)).sorted_unstable().dedup().collect())
}
