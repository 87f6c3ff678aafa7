//! Limits the moves that each node takes part in at once, by their bytes.

use std::collections::BTreeMap;

use tideline_model::NodeId;

/// How much a node may be receiving at once. It may be sending as much again. A node that is below the limit may
/// begin one more move, however large.
#[derive(Clone, Copy, Debug)]
pub struct MoveLimit {
    pub bytes: u64,
    /// Even an empty replica costs some work, so each move counts as at least this share of `bytes`.
    pub moves: usize,
}

/// A move never waits for the slot of one with a lower rank, since that may never end.
#[derive(Clone, Copy)]
pub(super) enum Rank {
    /// No live replica has reported what a copy needs. The shard may be lost, or its nodes have just started.
    Doubtful,
    Ordinary,
    /// One of the shard's replicas is gone.
    Repair,
    /// So many are gone that the shard refuses writes.
    Urgent,
}

/// For each node and rank, the bytes of the moves of that or a higher rank that are under way.
pub(super) struct Slots {
    limit: MoveLimit,
    taken: BTreeMap<NodeId, [u64; 4]>,
}

impl Slots {
    pub fn new(limit: MoveLimit) -> Self {
        Self { limit, taken: BTreeMap::new() }
    }

    pub fn taken(&self, node: NodeId, rank: Rank) -> u64 {
        self.taken.get(&node).map_or(0, |taken| taken[rank as usize])
    }

    pub fn is_free(&self, node: NodeId, rank: Rank) -> bool {
        self.limit.moves > 0 && self.taken(node, rank) < self.limit.bytes
    }

    pub fn take(&mut self, node: NodeId, rank: Rank, bytes: u64) {
        let bytes = bytes.max(self.limit.bytes.div_ceil(self.limit.moves.max(1) as u64));
        self.taken.entry(node).or_default()[..=rank as usize].iter_mut().for_each(|taken| *taken += bytes);
    }
}
