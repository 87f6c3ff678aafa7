//! What a node knows that would show its disk to be another's, or the log to have gone back.
//!
//! Every node is a witness, whether or not it votes. `tail` compares what arrives with what is kept here, and
//! `voter::mark` keeps it on disk and tells the other nodes.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tideline_model::{NodeId, Snapshot};
use tideline_state::ClusterState;
use tokio::sync::watch;

use crate::recovery::Tip;
use crate::store::marks::{Mark, Objection};

#[derive(Default)]
pub struct Witness {
    /// What the node had seen before this start. It is set before the node follows anyone.
    pub before: OnceLock<Mark>,
    /// Set if the node's folders turn out not to be its own. It says what the node is waiting for.
    pub misplaced: OnceLock<String>,
    /// Whether the cluster state of a confirmed leader has been found to include `before`.
    pub is_reassured: AtomicBool,
    /// Whether the node's mark is on disk.
    pub has_marked: AtomicBool,
    /// The last node that answered for another cluster.
    pub stranger: Mutex<Option<NodeId>>,
    /// The nodes that this node's recovery is waiting to hear from.
    pub absent: Mutex<Vec<NodeId>>,
    /// The same, as the last voter that this one polled has said of its own recovery.
    pub absent_elsewhere: Mutex<Vec<NodeId>>,
    /// The objection to the latest lineage that has met one.
    pub objection: watch::Sender<Option<Objection>>,
}

impl Witness {
    pub fn hear_of(&self, objection: Objection) {
        self.objection.send_if_modified(|known| {
            let is_news = known.is_none_or(|known| known.lineage < objection.lineage);
            if is_news {
                tracing::error!(node = %objection.node, "a node has seen changes that the log has lost");
                *known = Some(objection);
            }
            is_news
        });
    }
}

/// The nodes that voters which have all restarted must hear from, with their addresses, according to one cluster state.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Roll {
    /// The term and the position of that state. The latest roll counts, since an earlier one may have removed nodes.
    /// The term comes first, because a deposed leader's log may be the longest.
    pub at: (u64, Snapshot),
    pub nodes: BTreeMap<NodeId, String>,
}

impl Roll {
    /// A draining node is on it too, since it hears of writes until it is removed.
    pub fn of(tip: Option<Tip>, cluster_state: &ClusterState) -> Self {
        let nodes = cluster_state.nodes().map(|node| (node.spec.id, node.spec.address.clone())).collect();
        Self { at: (tip.map_or(0, |tip| tip.term), cluster_state.position()), nodes }
    }
}

/// Says that the voters are waiting for these nodes, and what an operator can do about it.
pub fn absence(absent: &[NodeId]) -> String {
    const NAMED: usize = 16;
    let named: Vec<u32> = absent.iter().take(NAMED).map(|node| node.0).collect();
    let more =
        if absent.len() > NAMED { format!(" and {} more", absent.len() - NAMED) } else { String::new() };
    format!(
        "nodes {named:?}{more} to answer: most voters have restarted, and can't tell alone whether they have lost \
         writes. Start those nodes, or force a recovery: see \"A node is missing after a restart\" in the runbook"
    )
}
