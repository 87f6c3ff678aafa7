//! Estimates of memory that depend on what a shard holds.

use std::sync::Arc;

use itertools::Itertools;
use tideline_model::Change;

use crate::segment::Segment;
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
        RewriteCost::to_rewrite(self.state().segments.iter().filter(|it| it.file.is_none())).memory_bytes
    }

    pub fn removal_bytes(&self) -> RemovalBytes {
        let mut sum = RemovalBytes::default();
        for segment in &*self.state().segments {
            let Segment { rows, removals, .. } = &**segment;
            let documents = u64::from(rows.documents());
            let live = documents - u64::from(removals.dead());
            sum.held +=
                segment.idle_bytes() + rows.bytes_of(rows.documents()..rows.patch_ordinals().start) as u64;
            sum.owed += segment.bytes_of_a_delete() * live;
        }
        sum
    }
}

/// The memory of deletes and purges. Each is a row of its own, since the shard's history records it.
#[derive(Clone, Copy, Debug, Default)]
pub struct RemovalBytes {
    /// What those that have been applied take.
    pub held: u64,
    /// What it would take to delete every live document.
    pub owed: u64,
}
