//! Counts the replies to one round of storing a write's parts or its notes, and says when each is on a majority of
//! its replicas. This module does no IO.

use std::collections::{BTreeMap, BTreeSet};

use futures::{Stream, StreamExt};
use tideline_model::{Error, ErrorCode, NodeId, Result, ShardId};
use tideline_state::{Collection, Incarnation, ShardState};

/// The state of one round. The rules for commits apply the same test again, against the cluster state at that moment.
pub(crate) struct QuorumTracker<'a> {
    collection: &'a Collection,
    /// For each node, the shards whose parts it is sent.
    shares: BTreeMap<NodeId, Vec<ShardId>>,
    replies: BTreeMap<NodeId, Result<Incarnation>>,
    /// The shards whose part is not on a majority yet.
    lacking: BTreeSet<ShardId>,
}

impl<'a> QuorumTracker<'a> {
    pub fn new(collection: &'a Collection, touched: impl IntoIterator<Item = ShardId>) -> Self {
        let lacking: BTreeSet<ShardId> = touched.into_iter().collect();
        let mut shares = BTreeMap::<NodeId, Vec<ShardId>>::new();
        for &shard in &lacking {
            for replica in collection.shard(shard).expect("the collection has the shard").holders() {
                shares.entry(replica.node).or_default().push(shard);
            }
        }
        Self { collection, shares, replies: BTreeMap::new(), lacking }
    }

    pub fn shares(&self) -> &BTreeMap<NodeId, Vec<ShardId>> {
        &self.shares
    }

    /// Records a node's reply. It fails as soon as some shard can no longer reach a majority.
    pub fn record(&mut self, node: NodeId, reply: Result<Incarnation>) -> Result<()> {
        self.replies.insert(node, reply);
        let mut failed_shards = Vec::new();
        for &id in &self.shares[&node] {
            let reply = |node| self.replies.get(&node);
            if self.shard(id).has_quorum(|replica| matches!(reply(replica.node), Some(Ok(_)))) {
                self.lacking.remove(&id);
            } else if !self.shard(id).has_quorum(|replica| !matches!(reply(replica.node), Some(Err(_)))) {
                failed_shards.push(id);
            }
        }
        failed_shards.first().copied().map_or(Ok(()), |first| Err(self.quorum_error(first).at(failed_shards)))
    }

    /// Records replies, one from each node, until every shard has a majority or one can't get it.
    pub async fn gather(
        &mut self,
        mut replies: impl Stream<Item = (NodeId, Result<Incarnation>)> + Unpin,
    ) -> Result<()> {
        while !self.is_complete() {
            let (node, reply) =
                replies.next().await.expect("the last reply completes the quorum or fails it");
            self.record(node, reply)?;
        }
        Ok(())
    }

    pub fn is_complete(&self) -> bool {
        self.lacking.is_empty()
    }

    /// The nodes that have confirmed the shard's part, each with the incarnation in which it did so.
    pub fn holders(&self, shard: ShardId) -> Vec<(NodeId, Incarnation)> {
        let stored = |node| Some((node, *self.replies.get(&node)?.as_ref().ok()?));
        self.shard(shard).holders().filter_map(|replica| stored(replica.node)).collect()
    }

    /// Builds the error for a shard that can't reach a majority. Of the replicas' reasons, it names the one
    /// that a client or an operator can do most about.
    fn quorum_error(&self, shard: ShardId) -> Error {
        let refusal = |node| Some((node, self.replies.get(&node)?.as_ref().err()?));
        let refusals = self.shard(shard).holders().filter_map(|replica| refusal(replica.node));
        let rank = |code| {
            [ErrorCode::CorruptData, ErrorCode::DiskFull, ErrorCode::MemoryFull, ErrorCode::Overloaded]
                .map(|it| it == code)
        };
        let (node, cause) = refusals.max_by_key(|(_, error)| rank(error.code)).expect("some node refused");
        let name = &self.collection.name;
        let message =
            format!("too few replicas of shard {shard} of {name} took the write: node {node}: {cause}");
        Error::new(cause.code, message)
    }

    fn shard(&self, id: ShardId) -> &'a ShardState {
        self.collection.shard(id).expect("the collection has the shard")
    }
}
