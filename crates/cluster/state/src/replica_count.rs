//! How many replicas a collection has: the number that it is created with, and how that is raised later.

use std::collections::BTreeSet;

use tideline_model::{CollectionId, Error, ErrorCode, NodeId, Snapshot};

use crate::{ClusterState, CollectionSpec, Move, NodeState, Outcome, Refusal, ReplicaAssignment, ShardRef};

pub(crate) const DEFAULT_REPLICAS: u32 = 3;

impl ClusterState {
    /// The number of replicas to put in the command that creates this collection. It is spelled out, because
    /// the rule's own default counts only the nodes that are not draining when the command is applied.
    ///
    /// Fails with `no_quorum` if the creation would be refused, or get fewer replicas, only because nodes are starting
    /// or draining. `configured` are the nodes that the cluster is meant to have, whether or not they have joined.
    pub fn replicas_for(
        &self,
        spec: &CollectionSpec,
        configured: &BTreeSet<NodeId>,
    ) -> Result<Option<u32>, Error> {
        if self.names.contains_key(&spec.name) {
            return Ok(spec.replicas);
        }
        if self.nodes.is_empty() {
            // The log starts to work a moment before its first node has added itself to the state.
            return Err(Error::new(ErrorCode::NoQuorum, "the cluster is starting, and has no nodes yet"));
        }
        let all = self.count_nodes(NodeState::may_hold_replicas);
        let free = self.count_nodes(NodeState::takes_replicas);
        let is_awaited = |&&node: &&NodeId| self.node(node).is_none() && !self.has_removed(node);
        let awaited = Vec::from_iter(configured.iter().filter(is_awaited).map(|node| node.0));
        let expected = all + awaited.len() as u32;
        let wanted = spec.replicas.unwrap_or(expected.min(DEFAULT_REPLICAS));
        if all < wanted && wanted <= expected {
            let message = format!(
                "{wanted} replicas need as many nodes, but nodes {awaited:?} have yet to join: start them, or ask for \
                 fewer replicas"
            );
            return Err(Error::new(ErrorCode::NoQuorum, message));
        }
        if free < wanted && wanted <= all {
            let message =
                format!("{wanted} replicas need as many nodes, but {} of {all} are draining", all - free);
            return Err(Error::new(ErrorCode::NoQuorum, message));
        }
        Ok(Some(wanted))
    }

    /// Whether [`crate::Command::RaiseReplicas`] would change anything, or why it would be refused.
    pub fn would_raise_replicas(&self, id: CollectionId, replicas: u32) -> Result<bool, Error> {
        let collection = self.collection_by_id(id)?;
        collection.require_writable()?;
        if replicas == collection.replicas {
            return Ok(false);
        }
        if replicas < collection.replicas {
            let message = format!(
                "{} has {} replicas, and the number can't be lowered",
                collection.name, collection.replicas
            );
            return Err(Error::new(ErrorCode::Conflict, message));
        }
        let nodes = self.count_nodes(NodeState::may_hold_replicas);
        if replicas > nodes {
            return Err(Error::invalid(format!("replicas: must be at most {nodes}, the number of nodes")));
        }
        Ok(true)
    }

    pub(crate) fn raise_replicas(&mut self, at: Snapshot, id: CollectionId, replicas: u32) -> Outcome {
        if !self.would_raise_replicas(id, replicas)? {
            return Ok(self.position);
        }
        let collection = self.collection_mut(id);
        collection.replicas_at_creation.get_or_insert(collection.replicas);
        collection.replicas = replicas;
        Ok(at)
    }

    /// Whether the shard has fewer replicas than its collection should have. One that is being added doesn't count.
    pub(crate) fn lacks_replicas(&self, shard_ref: ShardRef) -> bool {
        let wanted =
            self.collections.get(&shard_ref.collection).map(|collection| collection.replicas as usize);
        self.shard(shard_ref).map(|shard| shard.replicas.len()) < wanted
    }

    pub(crate) fn add_replica(
        &mut self,
        at: Snapshot,
        shard_ref: ShardRef,
        placed_at: Snapshot,
        to: NodeId,
    ) -> Outcome {
        let shard = self.placed_shard(shard_ref, placed_at)?;
        self.known_node(to)?;
        if !self.lacks_replicas(shard_ref) {
            return Err(Refusal::Outdated);
        }
        if shard.replicas.iter().any(|replica| replica.node == to) {
            return Err(Error::invalid(format!("{shard_ref} is on node {to} already")).into());
        }
        let to = ReplicaAssignment::new(to, at);
        Ok(self.set_move(at, shard_ref, Some(Move { from: None, to, through: shard.last_write() })))
    }

    pub(crate) fn count_nodes(&self, counts: fn(&NodeState) -> bool) -> u32 {
        self.nodes().filter(|node| counts(node)).count() as u32
    }
}
