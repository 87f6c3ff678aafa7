//! What nodes ask of each other. Any request may be handled twice. Those of `Service::Replication`
//! may come through a relay, and so must not depend on who sent them.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tideline_model::{Digest, Schema, Snapshot};
use tideline_scheduler::Account;
use tideline_state::ShardRef;
use tideline_transport::Service;

use crate::parts::Part;

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// Replies with a `Result<Incarnation>` for each: that start of the node has its parts synced.
    Store(Vec<Store>),
    /// Replies `Supply<Bytes>`.
    Part(Digest),
    /// Asks for a checkpoint that goes at least `through` a write. Replies `Supply<Listing>`.
    Export { shard: ShardRef, through: Snapshot },
    /// A piece of a file that was listed for the caller. Replies `Result<Bytes>`.
    Chunk { shard: ShardRef, file: Digest, offset: u64 },
    /// Replies `Vec<ReplicaStatus>`.
    Status,
    /// Replies `Result<HistoryPage>`.
    History(HistoryRange),
}

/// All of one write's parts that belong on a node.
#[derive(Serialize, Deserialize)]
pub(crate) struct Store {
    pub schema: Arc<Schema>,
    /// The node keeps the parts until the cluster state has reached this.
    pub expires: Snapshot,
    pub parts: Vec<Part>,
    /// The whole write is small, so its parts are indexed only after the commit, together with others.
    pub is_small: bool,
    /// Who is charged for indexing a large write.
    pub account: Option<Account>,
}

impl Store {
    pub fn bytes(&self) -> u64 {
        self.parts.iter().map(Part::size).sum()
    }
}

/// One shard's share of a page.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct HistoryRange {
    pub shard: ShardRef,
    pub needs: Snapshot,
    pub after: Snapshot,
    pub through: Snapshot,
    pub bytes: u64,
    #[serde(default)]
    pub account: Account,
}

impl Request {
    pub fn service(&self) -> Service {
        match self {
            Request::Store(_) | Request::Part(_) | Request::Status => Service::Replication,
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
