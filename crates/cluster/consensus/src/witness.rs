//! What a node knows that would show its disk to be another's, or the log to have gone back.
//!
//! Every node is a witness, whether or not it votes. `tail` compares what arrives with what is kept here, and
//! `voter::mark` keeps it on disk and tells the other nodes.

use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;
use tideline_model::NodeId;
use tokio::sync::watch;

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
