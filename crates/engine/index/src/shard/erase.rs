//! Carries purges out on disk, by rewriting each file that holds a purged version or patch without
//! its content. `crate::purge` hides that content from views until then.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use itertools::Itertools;
use tideline_model::{DocId, ErrorCode, Result, Snapshot};

use super::bases::PurgedVersions;
use super::regroup::{Erasure, cost_to_regroup};
use crate::purge::{self, Purge, purges_after};
use crate::segment::{FittedBasis, HashedId, Kind, Segment, Source, Vectors};
use crate::{RewriteCost, ShardStore};

/// A piece of an erasure takes the size of the largest file, divided by this, of memory.
const PIECES_OF_THE_LARGEST_FILE: u64 = 4;

impl ShardStore {
    /// A write up to which the shard is saved and every purge has been carried out on disk.
    pub fn erased_through(&self) -> Snapshot {
        let state = self.state();
        let erased = Snapshot(self.erased_through.load(Ordering::Relaxed));
        let purges = state.segments.iter().filter_map(|segment| segment.rows.purges);
        let unerased = purges
            .filter(|&(_, last)| last > erased)
            .map(|(first, _)| erased.max(Snapshot(first.0.saturating_sub(1))));
        unerased.fold(state.durable, Snapshot::min)
    }

    /// Takes one step towards erasing all that saved purges cover. It rewrites a file or two or, if none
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

    /// Like [`Self::erase_once`], but before it rewrites a file it calls
    /// `reserve` with the cost, and keeps the result until that has ended.
    pub fn erase_once_within<R>(&self, reserve: impl Fn(RewriteCost) -> Result<R>) -> Result<()> {
        let state = self.state();
        let erased = Snapshot(self.erased_through.load(Ordering::Relaxed));
        if self.erasing_through.load(Ordering::Relaxed) <= erased.0 {
            self.erasing_through.store(state.durable.0, Ordering::Relaxed);
        }
        let goal = Snapshot(self.erasing_through.load(Ordering::Relaxed)).min(state.durable);
        // After a start, the first pass need only look for files that are in no manifest.
        let erased = erased.max(self.progress.lock().erased_through);
        let mut purges = purges_after(&state.segments, erased)?;
        purges.retain(|purge| purge.1 <= state.durable);
        let all = state.segments.iter().map(|segment| Ok((segment, to_erase(segment, &purges, goal)?)));
        let mut due = all.filter_ok(|(_, ordinals)| !ordinals.is_empty());
        if let Some(first) = due.next().transpose()? {
            if let Some(second) = self.partner_of(&first, due)?
                && let Ok(_reservation) = reserve(cost_to_regroup([&first, &second]))
            {
                return self.regroup([&first, &second]);
            }
            return self.erase_from(first, &reserve, Self::known_basis);
        }
        if let Some(segment) = self.file_with_purged_basis(erased)? {
            return self.erase_from((&segment, Vec::new()), &reserve, Self::known_basis);
        }
        self.remove_orphans()?;
        if purge::any_after(&state.segments, erased) {
            self.note(|progress| progress.erased_through = progress.erased_through.max(goal));
        }
        self.erased_through.fetch_max(goal.0, Ordering::Release);
        self.fold_patches()
    }

    /// Erases all saved content of these documents, although no write of this shard purges them. It is for the files
    /// of a history that the log has lost, in which nothing else may be going on. Their hash chains stay the same.
    pub fn erase_documents<R>(
        &self,
        ids: &BTreeSet<DocId>,
        reserve: impl Fn(RewriteCost) -> Result<R>,
    ) -> Result<()> {
        let after_all = Snapshot(u64::MAX);
        let purges = Vec::from_iter(ids.iter().map(|id| (id.clone(), after_all)));
        let segments = self.state().segments;
        let purged = PurgedVersions::of(&segments, &purges)?;
        for segment in &*segments {
            let ordinals = to_erase(segment, &purges, after_all)?;
            if !ordinals.is_empty() || purged.spoil_basis_of(segment)? {
                self.erase_from((segment, ordinals), &reserve, |_, _| Ok(None))?;
            }
        }
        self.remove_orphans()
    }

    fn erase_from<R>(
        &self,
        (segment, purged): Erasure,
        reserve: impl Fn(RewriteCost) -> Result<R>,
        choose_basis: impl Fn(&ShardStore, &Vectors) -> Result<Option<FittedBasis>>,
    ) -> Result<()> {
        let (pieces, _reservation) = self.plan_erasure(segment, reserve)?;
        let sources = |ordinals: Vec<u32>| {
            Vec::from_iter(ordinals.into_iter().map(|ordinal| Source { input: 0, ordinal }))
        };
        let pieces = pieces.into_iter().map(sources).collect();
        self.rewrite_without(std::slice::from_ref(segment), &sources(purged), pieces, choose_basis)
    }

    /// Reserves the room to rewrite a file, and returns the ordinals for each new one. That is one file if the
    /// memory allows it, since each costs every search something. Merges join the pieces again when there is room.
    fn plan_erasure<R>(
        &self,
        segment: &Arc<Segment>,
        reserve: impl Fn(RewriteCost) -> Result<R>,
    ) -> Result<(Vec<Vec<u32>>, R)> {
        let whole = RewriteCost::to_rewrite([segment]);
        match reserve(whole) {
            Err(error) if error.code == ErrorCode::MemoryFull => {}
            reserved => return Ok((vec![(0..segment.rows.changes()).collect()], reserved?)),
        }
        let pieces = segment.pieces(self.settings.max_segment_bytes.div_ceil(PIECES_OF_THE_LARGEST_FILE))?;
        Ok((pieces.ordinals, reserve(RewriteCost { memory_bytes: pieces.memory_bytes, ..whole })?))
    }
}

/// The ordinals of the segment's upserts and patches that these purges erase. There are none if only purges
/// after `goal` have any.
fn to_erase(segment: &Segment, purges: &[Purge], goal: Snapshot) -> Result<Vec<u32>> {
    let (mut ordinals, mut is_due) = (Vec::new(), false);
    for (id, purge) in purges.iter().filter(|purge| purge.1 > segment.rows.first_number) {
        segment.find(HashedId::new(id.as_str()), &[Kind::Upsert, Kind::Patch], |number, ordinal| {
            if number < *purge {
                ordinals.push(ordinal);
                is_due |= *purge <= goal;
            }
        })?;
    }
    Ok(ordinals.into_iter().filter(|_| is_due).sorted_unstable().dedup().collect())
}
