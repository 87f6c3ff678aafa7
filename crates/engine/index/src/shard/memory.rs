//! Estimates of memory that depend on what a shard holds.

use std::sync::Arc;

use itertools::Itertools;
use tideline_model::Change;

use super::State;
use crate::segment::removals::Removal;
use crate::segment::{BYTES_PER_ROW, Kind, Rows, Segment};
use crate::{RewriteCost, ShardStore};

impl ShardStore {
    /// About how much memory the keys that these changes patch in will take. Each segment that has one of
    /// the documents gets its own copy of them.
    pub fn memory_to_fold(&self, changes: &[Change]) -> u64 {
        let patches = changes.iter().filter_map(Change::patch).chunk_by(|patch| Arc::as_ptr(&patch.edit));
        let segments = self.state().segments.iter().filter(|it| !it.removals.is_history()).count();
        let copies = patches.into_iter().flat_map(|(_, alike)| alike.take(segments));
        copies.map(|patch| patch.edit.bytes() as u64).sum()
    }

    /// About how much more memory the next checkpoint takes while it runs.
    pub fn memory_to_checkpoint(&self) -> u64 {
        let State { segments, durable, .. } = self.state();
        let logs = segments.iter().filter(|it| it.file.is_some()).map(|it| it.patch_log());
        let to_settle = logs.filter(|log| log.has_any_after(durable)).map(|log| log.memory_to_settle()).max();
        RewriteCost::to_rewrite(segments.iter().filter(|it| it.file.is_none())).memory_bytes
            + to_settle.unwrap_or(0)
    }

    /// The most that a checkpoint takes for the earlier patches of one file, if that gets more. A node must refuse
    /// patches unless this is free, since it can't refuse the checkpoint.
    pub fn memory_to_settle(&self) -> u64 {
        self.state().segments.iter().map(|it| it.patch_log().memory_to_settle()).max().unwrap_or(0)
    }

    pub fn removal_bytes(&self) -> RemovalBytes {
        const KINDS: [Kind; 2] = [Kind::Delete, Kind::Purge];
        let (state, mut sum) = (self.state(), RemovalBytes::default());
        for segment in &*state.segments {
            let Segment { rows, removals, sections, file, .. } = &**segment;
            let count = u64::from(KINDS.map(|kind| rows.count(kind)).iter().sum::<u32>());
            sum.held +=
                if file.is_none() { Rows::id_bytes(sections, &KINDS) + BYTES_PER_ROW * count } else { 0 };
            sum.owed +=
                size_of::<Removal>() as u64 * u64::from(rows.documents() - removals.dead_at(state.applied));
        }
        sum
    }
}

/// The memory of deletes and purges. Each is a row of its own, since the shard's history records it.
#[derive(Clone, Copy, Debug, Default)]
pub struct RemovalBytes {
    /// What those take that have been applied and not yet saved.
    pub held: u64,
    /// What it would take to delete every live document.
    pub owed: u64,
}
