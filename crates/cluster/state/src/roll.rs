//! Who must answer before voters that have all restarted may go on, and what the answers prove.
//!
//! Such voters may all have gone back to old disks, and only other nodes can tell. An acknowledged write has commit
//! notes on a majority of its shard's replicas, so any majority of them shows whether a log has lost it.
//! `docs/explanation/safety/voters.md` has the argument.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tideline_model::{Lineage, NodeId, Snapshot, Version};

use crate::moment::LeaderEpochs;
use crate::{ClusterState, LogPlace, ShardState};

/// Legal holds, keys and placements leave no commit notes. They are vouched for by what each node records once a
/// second, so this many nodes besides the voters must answer.
const LEAST_NON_VOTERS: usize = 5;

/// The nodes that have answered a roll call, each with the newest commit that its disk has evidence of. The place
/// of an empty disk names no cluster.
pub type RollAnswers = BTreeMap<NodeId, LogPlace>;

/// The nodes of one cluster state, with their addresses.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Roll {
    /// The term and the position of that state. The latest roll counts, since an earlier one may have removed nodes.
    /// The term comes first, because a deposed leader's log may be the longest.
    pub at: (u64, Snapshot),
    pub nodes: BTreeMap<NodeId, String>,
    /// Without this, the answers' notes prove nothing, and every node must answer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    commits: Option<Commits>,
}

/// Which commits the state has, and where the notes of later ones would be.
#[derive(Debug, Serialize, Deserialize)]
struct Commits {
    #[serde(rename = "reigns")]
    leader_epochs: Arc<LeaderEpochs>,
    replica_sets: BTreeSet<Vec<NodeId>>,
}

impl Roll {
    /// A draining node is on it too, since it hears of writes until it is removed.
    pub fn of_nodes(term: u64, state: &ClusterState) -> Self {
        let nodes = state.nodes().map(|node| (node.spec.id, node.spec.address.clone())).collect();
        Self { at: (term, state.position()), nodes, commits: None }
    }

    /// A roll with which commit notes can be compared, if the cluster's version has them. This reads every shard.
    pub fn of(term: u64, state: &ClusterState) -> Self {
        let leader_epochs = state.leader_epochs.clone().filter(|_| state.version() >= Version::V5);
        let replica_sets = || state.shards().flat_map(|(_, shard)| replica_sets(shard)).collect();
        let commits =
            leader_epochs.map(|leader_epochs| Commits { leader_epochs, replica_sets: replica_sets() });
        Self { commits, ..Self::of_nodes(term, state) }
    }

    /// Finds a node with evidence of a commit that the state lacks. `lineage` is that of the state. Commits of
    /// earlier lineages don't count, since an operator has given them up.
    pub fn lost_commit(&self, lineage: Lineage, answers: &RollAnswers) -> Option<(NodeId, LogPlace)> {
        let leader_epochs = Some(self.commits.as_ref()?.leader_epochs.clone());
        let history = ClusterState { position: self.at.1, leader_epochs, ..ClusterState::default() };
        let is_lost = |(_, place): &(_, LogPlace)| history.has_lost(lineage, *place);
        answers.iter().map(|(&node, &place)| (node, place)).find(is_lost)
    }

    /// Whether enough nodes have answered for the others to be left out: a majority of each shard's replicas, two
    /// thirds of all nodes, and five that are not `voters`. An empty disk proves nothing, and so is no answer.
    pub fn is_quorate(&self, voters: &BTreeSet<NodeId>, answers: &RollAnswers) -> bool {
        let Some(Commits { leader_epochs, replica_sets }) = &self.commits else { return false };
        let counts =
            |node: &&NodeId| answers.get(node).is_some_and(|it| it.cluster == Some(leader_epochs.cluster));
        let present = self.nodes.keys().filter(counts);
        3 * present.clone().count() >= 2 * self.nodes.len()
            && present.filter(|node| !voters.contains(node)).count() >= LEAST_NON_VOTERS
            && replica_sets.iter().all(|set| 2 * set.iter().filter(counts).count() > set.len())
    }
}

/// The shard's replicas and, during a move, those that it will have afterwards. A lost end of the log may have
/// ended the move or cancelled it, so later notes may be on either set.
fn replica_sets(shard: &ShardState) -> impl Iterator<Item = Vec<NodeId>> {
    let before = BTreeSet::from_iter(shard.replicas.iter().map(|replica| replica.node));
    let after = shard.moving.map(|_| shard.nodes_after_move().collect());
    [before].into_iter().chain(after).map(Vec::from_iter)
}
