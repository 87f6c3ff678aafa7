//! How nodes get into the cluster state. Each adds itself, a moment after the log has begun to work.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tideline_model::NodeId;
use tideline_state::{ClusterState, Command, HAS_BEEN_REMOVED};
use tokio::time::{sleep, timeout};

use crate::Log;
use crate::liveness::ANNOUNCE_INTERVAL;
use crate::message::LogRequest;
use crate::tail::LogUpdate;
use crate::types::{Membership, members};

/// What a second node says that it waits for.
pub const STAYS_ALONE: &str = "a place in a cluster of one node, which takes no other. Make a larger cluster, and restore \
                               a backup into it";

const JOIN_RETRY: Duration = Duration::from_millis(100);
const PING_TIMEOUT: Duration = Duration::from_secs(3);
/// A node that is running has found the leader and joined well within this time.
const JOINING_TAKES: Duration = Duration::from_secs(3);

impl Log {
    /// Waits briefly for the nodes of the configuration that are running but have yet to join.
    ///
    /// A collection's numbers of shards and replicas depend on the number of nodes. In the first moments of a
    /// cluster, it would otherwise be refused or, with the defaults, get few shards.
    pub async fn await_joining_nodes(&self) {
        let has_joined = async |&node: &NodeId| {
            let is_known = |state: &Arc<ClusterState>| state.node(node).is_some() || state.has_removed(node);
            if !is_known(&self.cluster_state()) && (node == self.context.me || self.ping(node).await) {
                _ = self.changes().wait_for(is_known).await;
            }
        };
        _ = timeout(JOINING_TAKES, join_all(self.configured_nodes().iter().map(has_joined))).await;
    }

    /// This node, and those that its configuration names.
    pub fn configured_nodes(&self) -> BTreeSet<NodeId> {
        let config = &self.context.config;
        config.seeds.keys().chain(config.peers.keys()).chain([&self.context.me]).copied().collect()
    }

    /// The nodes that may have joined in a stretch which a force has lost, with the names that `cluster add` gave them.
    pub fn forgotten_nodes(&self, state: &ClusterState) -> Vec<(NodeId, String)> {
        let all = BTreeSet::from_iter(state.forgotten_nodes().chain(self.unreported_forgotten_nodes(state)));
        all.into_iter().map(|id| (id, format!("n{id}"))).collect()
    }

    /// Those of them that this node's configuration or mark names, and that the log has not been told of.
    pub fn unreported_forgotten_nodes(&self, state: &ClusterState) -> BTreeSet<NodeId> {
        let marked = self.context.tail.disks.mark().into_iter().flat_map(|it| it.addresses.keys().copied());
        state.unreported_among(self.configured_nodes().into_iter().chain(marked))
    }

    pub(crate) fn has_joined(&self) -> bool {
        self.cluster_state().node(self.context.me).is_some_and(|node| node.spec == self.context.config.me)
    }

    /// What a node that has not joined is waiting for.
    pub(crate) fn obstacle_to_joining(&self, membership: &Membership) -> &'static str {
        if self.cluster_state().has_removed(self.context.me) {
            HAS_BEEN_REMOVED
        } else if self.context.stays_alone(membership) && !members(membership).contains(&self.context.me) {
            STAYS_ALONE
        } else {
            "its place in the cluster"
        }
    }

    /// Adds this node to the cluster state, or updates its description there.
    pub(crate) async fn join(self: Arc<Self>) {
        _ = self.context.liveness.announcement.subscribe().wait_for(Option::is_some).await;
        // A read compares the log with this node's mark, which must come before the node adds anything to it.
        while self.read_index().await.is_err() {
            sleep(JOIN_RETRY).await;
        }
        let command = Command::AddNodes(vec![self.context.config.me.clone()]);
        while !self.has_joined()
            && let Err(error) = self.commit(command.clone()).await
        {
            self.context.env.failures.report("join", &error);
            sleep(ANNOUNCE_INTERVAL).await;
        }
    }

    /// Has the router connect to its neighbours.
    pub(crate) async fn keep_connecting(self: Arc<Self>) {
        let log = &self;
        self.context.router.keep_connecting(|node| async move { _ = log.ping(node).await }).await;
    }

    /// Returns whether the node answers. A pull is the cheapest call that every node does.
    async fn ping(&self, node: NodeId) -> bool {
        let request = LogRequest::Pull(self.context.tail.position());
        self.context.ask::<LogUpdate>(node, request, PING_TIMEOUT).await.is_ok()
    }
}
