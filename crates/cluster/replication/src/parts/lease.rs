use tideline_model::{Digest, Snapshot};
use tideline_state::{ClusterState, ShardRef};

/// How long a node owes it to the cluster to keep a part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lease {
    /// A commit may count on it until [`ClusterState::has_expired`] holds for this.
    Until(Snapshot),
    /// It belongs to this write, and is kept until the cluster state has trimmed that.
    Committed(Snapshot),
}

impl Lease {
    /// The lease of a part that is stored again, or is found to be committed.
    pub fn extended(self, other: Lease) -> Lease {
        self.max(other)
    }

    /// For a lease that is over: whether its part may hold what has been purged or dropped.
    pub fn may_hold_discarded(self, shard_ref: ShardRef, cluster_state: &ClusterState) -> bool {
        match self {
            // A client may have sent an old write again, even after the purge.
            Lease::Until(_) => {
                cluster_state.shard(shard_ref).is_none_or(|shard| shard.last_purge > Snapshot(0))
            }
            Lease::Committed(number) => {
                cluster_state.shard(shard_ref).is_none_or(|shard| number <= shard.last_purge)
            }
        }
    }

    /// What remains of the lease, or `None` if the part may go. An old cluster state only keeps it longer:
    /// one that has reached the expiry holds every commit that could count on the part.
    pub fn reviewed(self, shard_ref: ShardRef, part: Digest, cluster_state: &ClusterState) -> Option<Lease> {
        let Some(shard) = cluster_state.shard(shard_ref) else {
            let was_dropped = cluster_state.position().0 >= shard_ref.collection.0;
            return (!was_dropped).then_some(self);
        };
        match self {
            Lease::Committed(number) => (shard.trimmed.number < number).then_some(self),
            Lease::Until(expires) => match shard.pending.iter().rfind(|pending| pending.part == part) {
                Some(pending) => Some(Lease::Committed(pending.link.number)),
                None => (!cluster_state.has_expired(expires)).then_some(self),
            },
        }
    }
}
