//! The one log that orders a cluster's changes, and the ledger that every node derives from it.

mod config;

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use tideline_host::Host;
use tideline_ledger::{Command, Ledger, Outcome};
use tideline_model::{NodeId, Result};
use tideline_wire::Network;
use tokio::sync::watch;

pub use config::{Config, Settings};

pub struct Log {}

/// What a node has heard of the cluster. Advice only.
#[derive(Clone, Debug, Default)]
pub struct Status {
    pub leader: Option<NodeId>,
    pub voters: BTreeSet<NodeId>,
    /// Nodes that the leader has not heard of lately.
    pub silent: BTreeSet<NodeId>,
    /// Why this node is not ready.
    pub waiting_for: Option<String>,
}

impl Log {
    /// Returns at once; the node catches up in the background.
    pub fn start(_host: Host, _network: Arc<dyn Network>, _config: Config) -> Arc<Log> {
        todo!()
    }

    /// Never goes back, but starts out empty and may be behind.
    pub fn ledger(&self) -> Arc<Ledger> {
        todo!()
    }

    pub fn changes(&self) -> watch::Receiver<Arc<Ledger>> {
        todo!()
    }

    /// On `Ok`, this node's ledger is at least as new as the one that gave the outcome.
    pub async fn commit(&self, _command: Command) -> Result<Outcome> {
        todo!()
    }

    /// A ledger with every command that was committed before this call.
    pub async fn fresh(&self) -> Result<Arc<Ledger>> {
        todo!()
    }

    pub fn is_ready(&self) -> bool {
        todo!()
    }

    pub fn seems_alive(&self, _node: NodeId) -> bool {
        todo!()
    }

    pub fn status(&self) -> Status {
        todo!()
    }

    /// The operator's word that this voter may go on from the best log of a bare majority.
    pub fn force_recovery(&self) {
        todo!()
    }

    pub async fn handle(&self, _from: NodeId, _request: Bytes) -> Option<Bytes> {
        todo!()
    }
}
