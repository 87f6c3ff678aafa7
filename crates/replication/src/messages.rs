//! What nodes ask of each other. Any request may be handled twice. Those of `Service::Replication`
//! may come through a relay, and so must not depend on who sent them.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tideline_ledger::ShardKey;
use tideline_model::{Digest, Schema, Snapshot};
use tideline_wire::Service;

use crate::history::Stretch;
use crate::parts::Part;

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// All of one write's parts that belong on the node. Replies `Result<Incarnation>`: that start
    /// of the node has them synced, and keeps them until the ledger has reached `expires`.
    Store { schema: Arc<Schema>, expires: Snapshot, parts: Vec<Part> },
    /// Replies `Supply<Bytes>`.
    Part(Digest),
    /// Asks for a checkpoint that goes at least `through` a write. Replies `Supply<Listing>`.
    Export { shard: ShardKey, through: Snapshot },
    /// A piece of a file that was listed for the caller. Replies `Result<Bytes>`.
    Chunk { shard: ShardKey, file: Digest, offset: u64 },
    /// Replies `Vec<ReplicaStatus>`.
    Status,
    /// Replies `Result<HistoryPage>`.
    History(Stretch),
}

impl Request {
    pub fn service(&self) -> Service {
        match self {
            Request::Store { .. } | Request::Part(_) | Request::Status => Service::Replication,
            Request::Export { .. } | Request::Chunk { .. } | Request::History(_) => Service::Copy,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Supply<T> {
    Here(T),
    /// The node can't tell yet, or can't be reached.
    Unknown,
    Absent,
}
