//! How long a silent node is waited for before its replicas are rebuilt elsewhere.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tideline_model::NodeId;

use super::spread::nodes_by_zone;
use crate::ClusterState;

/// What the leader has heard of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Health {
    Alive,
    /// Nothing has been heard of it for a few seconds. It may well come back.
    Silent,
    /// It has been silent for longer than a single node is waited for.
    Dead,
}

/// What is done about the replicas of a silent node. None is ever moved to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Absence {
    /// They are all waited for.
    Brief,
    /// Those are replaced whose shards have lost their majority, and so refuse writes.
    Lasting,
    /// They are all replaced.
    Final,
}

/// What the leader knows of one silent node.
#[derive(Clone, Copy, Debug)]
pub struct Silence {
    pub health: Health,
    pub length: Duration,
    /// Whether the cluster has only just started, and this node may merely be slower than the others.
    pub may_be_starting: bool,
}

/// Turns silences into absences, and remembers which nodes went silent together with their whole zone.
#[derive(Debug)]
pub struct AbsenceJudge {
    majority_wait: Duration,
    zone_wait: Duration,
    /// A node stays here until it is heard again. Otherwise the first node of a zone to return would end the wait
    /// for all the others.
    out_with_zone: BTreeSet<NodeId>,
}

impl AbsenceJudge {
    pub fn new(majority_wait: Duration, zone_wait: Duration) -> Self {
        Self { majority_wait, zone_wait, out_with_zone: BTreeSet::new() }
    }

    /// Takes over the nodes that an earlier leader has seen go silent with their zones.
    pub fn inherit(&mut self, out_with_zone: BTreeSet<NodeId>) {
        self.out_with_zone.extend(out_with_zone);
    }

    pub fn out_with_zone(&self) -> &BTreeSet<NodeId> {
        &self.out_with_zone
    }

    pub fn judge(
        &mut self,
        state: &ClusterState,
        silent: &BTreeMap<NodeId, Silence>,
    ) -> BTreeMap<NodeId, Absence> {
        let is_out = |zone: &Vec<NodeId>| zone.len() > 1 && zone.iter().all(|node| silent.contains_key(node));
        self.out_with_zone.retain(|node| silent.contains_key(node));
        self.out_with_zone.extend(nodes_by_zone(state).into_values().filter(is_out).flatten());
        silent.iter().map(|(&node, &silence)| (node, self.absence(node, silence))).collect()
    }

    fn absence(&self, node: NodeId, silence: Silence) -> Absence {
        let is_final = match self.out_with_zone.contains(&node) {
            true => silence.length >= self.zone_wait,
            false => silence.health == Health::Dead,
        };
        if is_final {
            Absence::Final
        } else if silence.length >= self.majority_wait && !silence.may_be_starting {
            Absence::Lasting
        } else {
            Absence::Brief
        }
    }
}
