//! What nodes ask of each other about writes and replicas.
//!
//! Any request may be handled twice. Those of `Service::Replication` may come through a relay, so their
//! handlers must not depend on who sent them.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tideline_model::scope_chain::ScopeKeys;
use tideline_model::{Digest, DocId, NodeId, Result, Schema, Snapshot, Value};
use tideline_scheduler::Account;
use tideline_state::ShardRef;
use tideline_transport::Service;

use crate::parts::{Note, Part};

/// A call to `Service::Replication` or `Service::Copy`.
#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// Asks the node to sync the parts of some writes. The reply has a `Result<Incarnation>` for each write,
    /// which names the start of the node that did so. After those comes the position of its cluster state, which
    /// release 0.6 neither sends nor reads.
    Store(Vec<Store>),
    /// Asks the node to sync the commit notes of some writes. The reply is like that to `Store`. This needs cluster
    /// version 5. The notes may come with [news](tideline_consensus::Log::news_for) of the log.
    Note(Vec<Notes>, Option<Bytes>),
    /// Asks for the part with this name. The reply is a `Supply<Bytes>`.
    Part(Digest),
    /// Asks for at most `bytes` bytes of a part. The reply is a `Supply<Bytes>`. This needs cluster version 5.
    PieceOfPart { name: Digest, offset: u64, bytes: u64 },
    /// Asks whether the node has the memory to receive a call of this many bytes. The reply is a `Result<()>`. This
    /// needs cluster version 5.
    Announce(u64),
    /// Asks for a checkpoint that includes the write `through`. The reply is a `Supply` of the list of its files.
    Export { shard: ShardRef, through: Snapshot },
    /// Asks a replica of the child's parent for the same. The reply is a `Supply` of that list, or of `None` while
    /// the files are being written. This and the next two need cluster version 5.
    Divide { child: ShardRef, through: Snapshot },
    /// Asks which collections' outgoing shards have been read since the last time. The reply is a `Vec<CollectionId>`.
    ReadParents,
    /// The reply is a `Size`.
    SpareRoom,
    /// Asks how busy the node has been since the last time. The reply is an `Option<Workload>`. This needs version 7.
    Workload,
    /// Asks for a piece of a file of such a checkpoint. The reply is a `Result<Bytes>`.
    Chunk { shard: ShardRef, file: Digest, offset: u64 },
    /// The reply is a `Vec<ReplicaStatus>`.
    Status,
    /// The reply is a `NodeUsage`.
    Usage,
    /// The reply is a `Result<HistoryPage>`.
    History(HistoryRange),
    /// The reply is a `Result<Vec<DocId>>`.
    Purges(PurgeQuestion),
    /// Asks a shard that has applied this write. The reply is a `Result<Vec<PurgedMail>>`. This needs cluster version 8.
    PurgedMail(ShardRef, Snapshot, Arc<tideline_model::PurgedMailQuery>),
    /// The reply is a `Result<Vec<(Snapshot, Digest)>>`.
    Chains(ChainRange),
    /// Asks for which of these shards the node has no use for the parts up to the last purge. The reply is a
    /// `Vec<ShardRef>`.
    PastPurges(Vec<ShardRef>),
    /// Asks which of these shards the node serves. The reply is a `Vec<ShardRef>`. This needs cluster version 6.
    Serving(Vec<ShardRef>),
    /// Has the node hold back new parts of the shard for so long. The reply is `()`. This needs cluster version 6.
    PauseWrites(ShardRef, std::time::Duration),
    /// Asks for the last write that each of these shards has applied, if the node has it open, or else
    /// saved if much is unsaved. The reply is a
    /// `Vec<(ShardRef, Snapshot)>`. This needs cluster version 8.
    Applied(Vec<ShardRef>),
    /// The reply is a `Result<BTreeMap<DocId, Snapshot>>`, with each id's last purge. 0.6.0 drops this.
    AllPurges(PurgeRange),
    /// Work for the node's HTTP server, which also makes the reply. This needs cluster version 5.
    Errand(Bytes),
    /// Asks a shard that has applied this write for the homes of some ids, on behalf of this node. The reply is a
    /// `Result<Homes>`. This needs cluster version 5.
    Homes(ShardRef, Snapshot, Arc<[DocId]>, NodeId),
    /// Asks a shard that has applied the first write about its scopes up to the second. The reply is a `Result<Bytes>`
    /// with the encoded answer. This needs cluster version 5.
    Scopes(ShardRef, [Snapshot; 2], ScopeQuestion),
}

/// Asks a shard that has applied the write `needs` for its purges after the write `after`, even those that found
/// nothing to erase.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct PurgeRange {
    pub shard: ShardRef,
    pub needs: Snapshot,
    pub after: Snapshot,
}

/// Asks one shard for the collection's hash chain after each of its first `count` writes in a range.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ChainRange {
    pub shard: ShardRef,
    pub needs: Snapshot,
    pub after: Snapshot,
    pub through: Snapshot,
    pub count: usize,
}

/// Asks about the purges of a shard that has applied the write `needs`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct PurgeQuestion {
    pub shard: ShardRef,
    pub needs: Snapshot,
    pub wanted: WantedIds,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum WantedIds {
    PurgedAfter(Snapshot),
    /// One id, if there is any besides these, whose content is erased although no purge explains that.
    Unexplained {
        besides: Arc<BTreeSet<DocId>>,
    },
    /// All such ids. This needs version 7.
    AllUnexplained,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum ScopeQuestion {
    /// Answered with a `BTreeSet<Value>` of the next scopes in which any version ever was.
    Scopes { after: Option<Value>, count: usize },
    /// Answered with a `ScopePage`. With `erased_with`, it has only the traces of the content.
    Page { scope: Value, after: Option<DocId>, erased_with: Option<Arc<ScopeKeys>> },
    /// Answered with a page of `ScopeMember`s, and the `after` of the next if there is one. It needs version 7.
    Members { scope: Value, after: Option<DocId> },
    /// Answered with those of the ids that have a version outside the scope. It needs version 7.
    Outside { scope: Value, ids: Vec<DocId> },
}

/// All the parts of one write that belong on one node.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Store {
    pub schema: Arc<Schema>,
    /// The node must keep the parts until a commit with this expiry would be refused.
    pub expires: Snapshot,
    pub parts: Vec<Part>,
    /// Whether the whole write is small. Its parts are then indexed only after the commit, together with other writes.
    pub is_small: bool,
    /// Whose share of the CPU is charged for the write.
    pub account: Account,
}

/// Notes of consecutive writes in one shard's queue. The last is of the write that is to be acknowledged.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct NoteRun {
    pub shard: ShardRef,
    pub notes: Vec<Note>,
    /// Whether the writes before these have been trimmed, and so are in the checkpoints of a majority.
    pub begins_queue: bool,
    /// The size of the last write's part. Only the sender needs it.
    #[serde(skip)]
    pub part_bytes: u64,
}

/// All the notes that one node is sent for one write.
pub(crate) type Notes = Vec<NoteRun>;

/// Asks one shard for about `bytes` bytes of its writes after `after` and up to `through`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct HistoryRange {
    pub shard: ShardRef,
    pub needs: Snapshot,
    pub after: Snapshot,
    pub through: Snapshot,
    pub bytes: u64,
    pub account: Account,
    /// A first write of more bytes than this is divided. It is absent before cluster version 5.
    #[serde(default)]
    pub piece_bytes: Option<u64>,
    /// The changes up to this id of the next write after `after` are left out.
    #[serde(default)]
    pub after_id: Option<DocId>,
}

impl Request {
    pub fn service(&self) -> Service {
        match self {
            Request::Store(_)
            | Request::Part(_)
            | Request::PieceOfPart { .. }
            | Request::Announce(_)
            | Request::Status
            | Request::Usage
            | Request::ReadParents
            | Request::SpareRoom
            | Request::Workload
            | Request::Note(..)
            | Request::Homes(..)
            | Request::Serving(_)
            | Request::Applied(_)
            | Request::PauseWrites(..)
            | Request::PastPurges(_) => Service::Replication,
            Request::Export { .. }
            | Request::Divide { .. }
            | Request::Chunk { .. }
            | Request::History(_)
            | Request::Purges(_)
            | Request::PurgedMail(..)
            | Request::AllPurges(_)
            | Request::Errand(_)
            | Request::Scopes(..)
            | Request::Chains(_) => Service::Copy,
        }
    }
}

/// A node's answer when it is asked for a part or a checkpoint.
#[derive(Serialize, Deserialize)]
pub(crate) enum Supply<T> {
    Here(T),
    /// The node can't tell yet, or can't be reached. It may have the data.
    Unknown,
    /// The node surely doesn't have it. Data counts as lost only if every replica says this.
    Absent,
}

impl<T> From<Result<Option<T>>> for Supply<T> {
    fn from(found: Result<Option<T>>) -> Self {
        found.map_or(Self::Unknown, |found| found.map_or(Self::Absent, Self::Here))
    }
}

pub(crate) fn bytes_of_notes(runs: &[NoteRun]) -> u64 {
    runs.iter().map(|run| (run.notes.len() * Note::MAX_BYTES) as u64).sum()
}
