//! Says whether this node's replicas are ready for searches, and in what state each is.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use crate::parts::PartStore;
use crate::replica::Replica;
use crate::{Replicas, ReplicationStatus};

impl Replicas {
    /// Whether this start of the node is registered, and every replica that the cluster counts on is serving,
    /// has hashed its files, and has on its disk all that it caught up with. Only then may another disk be lost.
    pub fn is_ready(&self) -> bool {
        let cluster_state = self.log.cluster_state();
        let replica_table = self.replica_table.borrow();
        // A node stays ready while a move or a split gives it a replica, and in the first moments of a new collection.
        let is_owed = |shard_ref| {
            cluster_state
                .shard(shard_ref)
                .filter(|shard| shard.role.is_serving())
                .is_some_and(|shard| shard.replicas.iter().any(|each| each.node == self.peers.me()))
        };
        let is_back = |replica: &Replica| {
            replica.phase().takes_searches()
                && !replica.owes_a_checkpoint()
                && replica.index().is_none_or(|index| index.is_verified())
        };
        let is_fine = |replica: &Arc<Replica>| is_back(replica) || !is_owed(replica.shard_ref);
        replica_table.placed_at.is_some() && replica_table.replicas.values().all(is_fine)
    }

    /// The part of its usual share of scans that this node should be given. It is below 1 only soon after a start.
    pub fn warmth(&self) -> f32 {
        self.warmth.level()
    }

    pub fn status(&self) -> ReplicationStatus {
        let incarnation = self.replica_table.borrow().incarnation;
        ReplicationStatus {
            incarnation,
            replicas: self.replicas().iter().map(|replica| replica.status()).collect(),
            part_bytes: self.part_log.parts_if_open().map_or(0, PartStore::bytes),
            merges: self.merges.load(Relaxed),
            indexed_parts: self.indexed_parts.load(Relaxed),
        }
    }
}
