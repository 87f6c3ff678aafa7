//! The rule that says when a stored part may be deleted.

use tideline_model::{Digest, Snapshot};
use tideline_state::{ClusterState, ShardRef, ShardState};

/// How long a node is obliged to keep a part. A greater lease is a longer one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lease {
    /// No commit of the part is known. One may still count on it until [`ClusterState::has_expired`] holds
    /// for this position.
    Until(Snapshot),
    /// The part belongs to the write with this number, and is kept until that write has been trimmed.
    Committed(Snapshot),
}

impl Lease {
    /// The lease of a part that is stored again, or that turns out to be committed. A lease only ever grows.
    pub fn extended(self, other: Lease) -> Lease {
        self.max(other)
    }

    /// For a lease that is over, whether its part may hold documents that have been purged or dropped. Its
    /// bytes must then be erased promptly.
    pub fn may_hold_discarded(self, shard_ref: ShardRef, cluster_state: &ClusterState) -> bool {
        match self {
            // A part that was never committed may be an old write that a client sent again, even after the purge.
            Lease::Until(_) => {
                cluster_state.shard(shard_ref).is_none_or(|shard| shard.last_purge > Snapshot(0))
            }
            Lease::Committed(number) => {
                cluster_state.shard(shard_ref).is_none_or(|shard| number <= shard.last_purge)
            }
        }
    }

    /// Returns the lease as it stands under `cluster_state`, or `None` if the part may be deleted.
    ///
    /// An out-of-date state can only keep a part longer. A state that has reached the expiry also holds every
    /// commit that could ever count on the part.
    pub fn reviewed(self, shard_ref: ShardRef, part: Digest, cluster_state: &ClusterState) -> Option<Lease> {
        let find = |shard: &ShardState| Some(shard.pending.iter().rfind(|it| it.part == part)?.link.number);
        self.reviewed_by(shard_ref, cluster_state, find)
    }

    /// Like [`Self::reviewed`], for a caller that has a quicker way to `find` the part's last write in the shard's queue.
    pub(crate) fn reviewed_by(
        self,
        shard_ref: ShardRef,
        cluster_state: &ClusterState,
        find: impl FnOnce(&ShardState) -> Option<Snapshot>,
    ) -> Option<Lease> {
        let Ok(collection) = cluster_state.collection_by_id(shard_ref.collection) else {
            let was_dropped = cluster_state.position().0 >= shard_ref.collection.0;
            return (!was_dropped).then_some(self);
        };
        // A split has removed the shard, or this state is from before the split that adds it.
        let Some(shard) = collection.shard(shard_ref.shard) else {
            let is_over = match self {
                Lease::Committed(number) => number <= cluster_state.position(),
                Lease::Until(expires) => cluster_state.has_expired(expires),
            };
            return (!is_over && !collection.has_outgrown(shard_ref.shard)).then_some(self);
        };
        match self {
            Lease::Committed(number) => (shard.trimmed.number < number).then_some(self),
            Lease::Until(expires) => match find(shard) {
                Some(number) => Some(Lease::Committed(number)),
                None => (!cluster_state.has_expired(expires)).then_some(self),
            },
        }
    }
}
