//! What a node knows that would show its disk to be another's, or the log to have gone back.
//!
//! Every node is a witness, whether or not it votes. `tail` compares what arrives with what is kept here, and
//! `voter::mark` keeps it on disk and tells the other nodes.

use std::collections::BTreeSet;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;
use tideline_model::NodeId;
use tokio::sync::watch;
use tokio::time::Instant;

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
    /// The nodes that an operator has told the recovery to go on without, and until when that holds.
    pub excused: Mutex<Option<(BTreeSet<NodeId>, Instant)>>,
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

/// Says that the voters are waiting for these nodes, and what an operator can do about it.
pub fn absence(absent: &[NodeId]) -> String {
    const NAMED: usize = 16;
    if absent.is_empty() {
        return "the commit notes to be compared with the best log".into();
    }
    let named: Vec<u32> = absent.iter().take(NAMED).map(|node| node.0).collect();
    let more =
        if absent.len() > NAMED { format!(" and {} more", absent.len() - NAMED) } else { String::new() };
    format!(
        "nodes {named:?}{more} to answer: most voters have restarted, and can't tell alone whether they have lost \
         writes. Start those nodes, or run `tideline cluster go-on-without`: see \"A node is missing after a restart\" in \
         the runbook"
    )
}
