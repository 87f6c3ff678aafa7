use serde::{Deserialize, Serialize};
use tideline_model::{NodeId, Snapshot, Version};

/// One start of a node, named by the log position that registered it. Whatever an earlier start
/// promised to keep may have gone with its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation(pub Snapshot);

/// What an operator says of a node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeSpec {
    pub id: NodeId,
    pub name: String,
    /// Where other nodes reach it.
    pub address: String,
    /// Where clients reach it.
    pub url: String,
    pub machine: String,
    pub zone: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeState {
    pub spec: NodeSpec,
    /// `None` until it first starts.
    pub incarnation: Option<Incarnation>,
    /// A draining node is given no new replicas.
    pub draining: bool,
    /// Tells a repeat of the latest registration from a rival one.
    pub(crate) nonce: u64,
    /// What its latest registration said.
    #[serde(default)]
    pub(crate) supports: Version,
}

impl NodeState {
    /// Nodes in this zone only vote or coordinate, so that no scan delays the log.
    const ZONE_WITHOUT_REPLICAS: &str = "no-replicas";

    pub(crate) fn takes_replicas(&self) -> bool {
        !self.draining && self.may_hold_replicas()
    }

    pub(crate) fn may_hold_replicas(&self) -> bool {
        self.spec.zone != Self::ZONE_WITHOUT_REPLICAS
    }
}
