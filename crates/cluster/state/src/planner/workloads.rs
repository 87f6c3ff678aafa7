//! How busy the nodes are, and with which collections.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tideline_model::{CollectionId, NodeId, Snapshot};

/// How much of a node's cores searches have taken lately, in percent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Workload {
    pub percent: u32,
    /// The collections that took at least [`Self::BUSY_PERCENT`].
    pub busy: BTreeMap<CollectionId, u32>,
}

impl Workload {
    pub const BUSY_PERCENT: u32 = 5;
}

/// The workloads of the nodes that have answered. It is only advice, and so is not in the log.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Workloads {
    /// The position of the log when the measurement began.
    pub since: Snapshot,
    pub by_node: BTreeMap<NodeId, Workload>,
}

impl Workloads {
    pub(super) fn busy_collections(&self) -> BTreeSet<CollectionId> {
        self.by_node.values().flat_map(|workload| workload.busy.keys().copied()).collect()
    }
}
