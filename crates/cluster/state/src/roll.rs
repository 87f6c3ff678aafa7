//! Who must answer before voters that have all restarted may go on, and what the answers prove.
//!
//! Such voters may all have gone back to old disks, and only other nodes can tell. An acknowledged write has commit
//! notes on a majority of its shard's replicas, and those show whether a log has lost it.
//! `docs/explanation/safety/voters.md` has the argument.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tideline_model::{Lineage, NodeId, Snapshot, Version};

use crate::moment::LeaderEpochs;
use crate::{ClusterState, LogPlace};

/// The nodes that have answered a roll call, each with the newest commit that its disk has evidence of. The place
/// of an empty disk names no cluster.
pub type RollAnswers = BTreeMap<NodeId, LogPlace>;

/// The nodes of one cluster state, with their addresses.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Roll {
    /// The term and the position of that state. The latest roll counts, since an earlier one may have removed nodes.
    /// The term comes first, because a deposed leader's log may be the longest.
    pub at: (u64, Snapshot),
    /// A draining node is among them, since it hears of writes until it is removed.
    pub nodes: BTreeMap<NodeId, String>,
    /// It is `None` if the sender's program doesn't say.
    #[serde(default)]
    removed: Option<Arc<BTreeSet<NodeId>>>,
    /// It is `None` if the cluster's version has no commit notes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    commits: Option<Commits>,
}

/// Which commits the state has.
#[derive(Debug, Serialize, Deserialize)]
struct Commits {
    #[serde(rename = "reigns")]
    leader_epochs: Arc<LeaderEpochs>,
}

impl Roll {
    pub fn of(term: u64, state: &ClusterState) -> Self {
        let leader_epochs = state.leader_epochs.clone().filter(|_| state.version() >= Version::V5);
        Self {
            at: (term, state.position()),
            nodes: state.nodes().map(|node| (node.spec.id, node.spec.address.clone())).collect(),
            removed: Some(state.removed_nodes.clone()),
            commits: leader_epochs.map(|leader_epochs| Commits { leader_epochs }),
        }
    }

    /// Whether the state knows nothing of `node`. If that node exists, it may have joined in a lost end of the log.
    pub fn has_never_had(&self, node: NodeId) -> bool {
        !self.nodes.contains_key(&node) && self.removed.as_ref().is_some_and(|it| !it.contains(&node))
    }

    /// Finds a node with evidence of a commit that the state lacks. `lineage` is that of the state. Commits of
    /// earlier lineages don't count, since an operator has given them up.
    pub fn lost_commit(&self, lineage: Lineage, answers: &RollAnswers) -> Option<(NodeId, LogPlace)> {
        let leader_epochs = Some(self.commits.as_ref()?.leader_epochs.clone());
        let history = ClusterState { position: self.at.1, leader_epochs, ..ClusterState::default() };
        let is_lost = |(_, place): &(_, LogPlace)| history.has_lost(lineage, *place);
        answers.iter().map(|(&node, &place)| (node, place)).find(is_lost)
    }
}
