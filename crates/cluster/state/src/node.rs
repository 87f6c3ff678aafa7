//! A node as the cluster state records it.

use serde::{Deserialize, Serialize};
use tideline_model::{NodeId, Snapshot, Version};

/// One start of a node, named by the position of the command that registered it.
///
/// A node may come back with an old or empty disk. So what it confirmed in an earlier incarnation no longer counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation(pub Snapshot);

/// A node's description, as the operator has configured it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeSpec {
    pub id: NodeId,
    pub name: String,
    /// Where other nodes reach it.
    pub address: String,
    /// Where clients reach it.
    pub url: String,
    /// Replicas of a shard are placed on different machines if possible, and then in different zones.
    pub machine: String,
    pub zone: String,
}

impl NodeSpec {
    /// Nodes in this zone only vote or coordinate, so that no scan can delay the log.
    const ZONE_WITHOUT_REPLICAS: &str = "no-replicas";

    pub fn may_hold_replicas(&self) -> bool {
        self.zone != Self::ZONE_WITHOUT_REPLICAS
    }

    pub(crate) fn text_bytes(&self) -> usize {
        [&self.name, &self.address, &self.url, &self.machine, &self.zone].map(String::len).iter().sum()
    }
}

/// A member of the cluster, whether or not it is running.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeState {
    pub spec: NodeSpec,
    /// Its latest start, or `None` if it has never started.
    pub incarnation: Option<Incarnation>,
    /// A draining node is given no new replicas, and those that it has are moved away.
    pub draining: bool,
    /// The nonce of its latest registration, which tells a duplicate of that command from the registration of
    /// another start.
    pub(crate) nonce: u64,
    /// The newest version that its program supported at its latest registration.
    #[serde(default)]
    pub(crate) supports: Version,
    /// The nonces of its earlier registrations, oldest first. They are recorded from version 4 on.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) earlier_nonces: Vec<u64>,
    /// Whether its disk has data that the log doesn't explain.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub keeps_unexplained: bool,
    /// That data holds nothing that the purges up to this position have erased, by the word of its latest start.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kept_erased_through: Option<Snapshot>,
    /// See [`Self::memory_limit`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) memory_limit_bytes: Option<u64>,
}

impl NodeState {
    const EARLIER_NONCES: usize = 64;

    /// What the node last said that its limit is, from version 8 on. Whatever it is sent when it returns must fit in that.
    pub fn memory_limit(&self) -> u64 {
        self.memory_limit_bytes.unwrap_or(u64::MAX)
    }

    /// Whether one of the node's recent starts registered with this nonce. That shows the node that the log
    /// is the one which it followed then.
    pub fn started_with(&self, nonce: u64) -> bool {
        self.incarnation.is_some() && self.nonce == nonce || self.earlier_nonces.contains(&nonce)
    }

    pub(crate) fn remember_nonce(&mut self) {
        if self.earlier_nonces.len() == Self::EARLIER_NONCES {
            self.earlier_nonces.remove(0);
        }
        self.earlier_nonces.extend(self.incarnation.map(|_| self.nonce));
    }

    pub(crate) fn takes_replicas(&self) -> bool {
        !self.draining && self.may_hold_replicas()
    }

    pub(crate) fn may_hold_replicas(&self) -> bool {
        self.spec.may_hold_replicas()
    }
}

/// What a removed node says that it waits for. A launcher knows such a node by this.
pub const HAS_BEEN_REMOVED: &str = "its place in the cluster, which a removed node never regains";
