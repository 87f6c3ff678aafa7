//! The messages of the log service. The comment on each request names the type of its reply.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, TransferLeaderRequest, VoteRequest,
};
use serde::{Deserialize, Serialize};
use tideline_model::{CollectionId, Digest, Error, NodeId, Snapshot};
use tideline_routing::ForwardedCall;
use tideline_state::{ClusterId, Command, IdempotencyHash, LogPlace, Outcome, Roll, ShardRef, Ticket};

use crate::liveness::{Announcement, Edition, ProcessId};
use crate::recovery::{Alarm, Answer, Era, RecoveryRequest, VoterReport};
use crate::tail::LogUpdate;
use crate::types::{LogId, Membership, Types, Vote};

/// A call to `Service::Log`.
#[derive(Serialize, Deserialize)]
pub enum LogRequest {
    /// A long poll. The reply is [`Followed`], and comes once there is news or a while has passed.
    Follow(Follow),
    /// Asks for the commands after this position. The reply is a [`LogUpdate`], and comes at once.
    Pull(Snapshot),
    /// A request for the leader, from a node at `position`. The reply is a [`LeaderReply`], and the latest
    /// leader that the receiver knows of.
    Lead {
        #[serde(rename = "errand")]
        request: LeaderRequest,
        position: Snapshot,
    },
    /// Like `Lead`, for one process only.
    LeadOnce { binding: Binding, request: LeaderRequest, position: Snapshot },
    /// Tells the receiver which members the sender's log names, and their addresses. The reply is `()`.
    Meet(Membership),
    /// One round of a voter's recovery. The reply is a [`RecoveryReply`].
    Recover(RecoveryRequest),
    /// A node that is not running Raft, or can't take part just now, doesn't reply.
    Raft(RaftRequest),
    /// Like `Raft`, but only the process that it names takes entries or commits from it. If all logs have gone back,
    /// terms are used again, and nothing else would show that a request is older. The reply is a [`BoundReply`].
    RaftFor(Option<ProcessId>, RaftRequest),
    /// Like `Lead`, but for a voter that takes the request on to the leader.
    Relay {
        #[serde(rename = "errand")]
        request: LeaderRequest,
        position: Snapshot,
    },
    /// The reply is an `Option<Vec<KeptKey>>`.
    Keys(KeysWanted),
    /// The reply is a [`FoundAnswer`]. It needs version 7.
    Answer(AnswerWanted),
    /// A call to any service that goes through a relay. The node's router handles it.
    Forward(ForwardedCall),
    /// Asks for more than a `Pull` may bring. The reply is a [`CatchUpReply`].
    CatchUp(CatchUpRequest),
    /// Tells a voter of this cluster that the log has gone back. The reply is `()`.
    #[serde(rename = "Object")]
    Alarm(Option<ClusterId>, Alarm),
    /// Tells a node of another cluster that the sender knows it as one of its own voters. The reply is `()`.
    Claim,
    /// Asks whether the receiver can take a replica of this shard. The reply is a `bool`.
    HasRoom(ShardRef),
    /// Asks whether the receiver's replica of this shard is serving. The reply is a `bool`.
    Serves(ShardRef),
    /// Asks how large a replica the receiver can take and still leave writes their room. The reply is a
    /// [`tideline_state::Size`]. This needs version 5.
    SpareRoom,
    /// Asks whether the receiver knows that the cluster has had API keys. The reply is a `bool`.
    HadApiKeys,
    /// Asks whether this is the hash of the receiver's root or monitor key. The reply is a `bool`.
    /// A node that can't tell doesn't reply.
    UsesKey(Digest),
    /// Asks whether the receiver knows that this key has been replaced. The reply is a `bool`.
    HasReplacedKey(Digest),
    /// Asks for the hashes that the root and monitor keys have had, as a map to each key's `Succession`. A program that
    /// lacks version 8 doesn't reply.
    Successions,
    /// An operator lets a roll call end without these nodes. The reply is a `Vec<NodeId>` of those that it waits for.
    GoOnWithout(BTreeSet<NodeId>),
    /// Asks whether the sender is removed for good, by a log that has these commits. The reply is a `bool`.
    ConfirmRemoval(Vec<LogPlace>),
}

/// Makes a leader's refusal final. The leader remembers which tickets it has turned away until it restarts, and
/// no later process takes a copy that names this one.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Binding {
    pub process: ProcessId,
    /// The ticket of the request's first command.
    pub ticket: Ticket,
}

/// The receiver's process, and its encoded reply to a [`RaftRequest`] unless that was for another process.
pub type BoundReply = (ProcessId, Option<Bytes>);

/// Asks a voter for the answer that is kept with an idempotency key, whose write is `number`.
#[derive(Clone, Serialize, Deserialize)]
pub struct AnswerWanted {
    /// A commit with nothing but the collection and the key's hashes.
    pub keyed: Box<tideline_state::Commit>,
    pub number: Snapshot,
}

#[derive(Serialize, Deserialize)]
pub enum FoundAnswer {
    /// The node doesn't run Raft, or has not applied the key's commit.
    UnknownKey,
    OfKey(Option<tideline_state::KeptAnswer>),
}

/// Asks a voter that has reached `position` for a page of a collection's idempotency keys.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct KeysWanted {
    pub position: Snapshot,
    pub collection: CollectionId,
    pub after: Option<IdempotencyHash>,
}

/// A child's poll of its parent in the tree of followers.
#[derive(Serialize, Deserialize)]
pub struct Follow {
    pub position: Snapshot,
    /// The latest announcement that the sender has.
    pub edition: Option<Edition>,
    /// How long ago the sender last heard of each node that follows through it.
    pub heard: Vec<(NodeId, Duration)>,
    /// How long ago the sender, or a node that follows through it, last found that it can't take writes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub full: Vec<(NodeId, Duration)>,
    /// The same for nodes whose disks fail or hang.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub failing: Vec<(NodeId, Duration)>,
    /// The same for voters that have no room for more idempotency keys.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub full_of_keys: Vec<(NodeId, Duration)>,
    /// The sender's address, until its cluster state has it. The log can't record a new one while the voters
    /// are waiting for that very node.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub address: Option<String>,
}

/// The reply to a poll: any new commands, and the parent's announcement if that is newer than the child's.
#[derive(Serialize, Deserialize)]
pub struct Followed {
    /// `None` tells the child that it has been removed.
    pub update: Option<LogUpdate>,
    #[serde(rename = "advice")]
    pub announcement: Option<Arc<Announcement>>,
    /// The nodes that the parent's recovery is waiting for, so that the child can name them too.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub absent: Vec<NodeId>,
}

/// Asks for whatever comes after `position`, from a node that is far behind.
#[derive(Serialize, Deserialize)]
pub struct CatchUpRequest {
    pub position: Snapshot,
    /// The export that the asker is downloading, and how many of its bytes it already has.
    pub fetching: Option<(Digest, usize)>,
    /// Whether the asker would rather have the whole cluster state than a command that is larger than a piece of it.
    #[serde(default)]
    pub only_pieces: bool,
}

#[derive(Serialize, Deserialize)]
pub enum CatchUpReply {
    Commands(LogUpdate),
    /// The next piece of the export that was asked for, or the first piece of another if that one is gone.
    Piece {
        digest: Digest,
        total_bytes: usize,
        offset: usize,
        bytes: Bytes,
    },
}

/// What only the leader can do.
#[derive(Clone, Serialize, Deserialize)]
pub enum LeaderRequest {
    /// Appends each command as an entry of its own. They all share one sync and one round to the voters.
    Commit(Vec<Arc<Command>>),
    /// Confirms with a majority that the leader still leads, so that its cluster state is known to be up to date.
    Read,
}

/// The outcome of each command, and the update that brings the asker's cluster state up to the leader's.
pub type LeaderReply = Result<(Vec<Outcome>, LogUpdate), LeaderError>;

/// Why a [`LeaderRequest`] brought no outcome. What matters is whether it may still take effect.
#[derive(Debug, Serialize, Deserialize)]
pub enum LeaderError {
    /// The node is not the leader. It put nothing in the log.
    NotLeading,
    /// The leader put nothing in the log, and asking again at once would not help.
    Refused(Error),
    /// The commands may be in a log, and may or may not be committed later.
    Unsure,
}

/// An [`Answer`] as it is sent.
#[derive(Serialize, Deserialize)]
pub struct RecoveryReply {
    pub report: VoterReport,
    /// It gives the recovering node the addresses of the voters.
    pub membership: Membership,
    pub cluster: Option<ClusterId>,
    pub roll: Option<Arc<Roll>>,
    #[serde(default)]
    pub is_roll_whole: bool,
    #[serde(default)]
    pub newest_note: LogPlace,
    #[serde(default)]
    pub is_reading_notes: bool,
}

impl From<RecoveryReply> for Answer {
    fn from(reply: RecoveryReply) -> Self {
        let RecoveryReply { report, cluster, roll, is_roll_whole, newest_note, is_reading_notes, .. } = reply;
        Self { report, cluster, roll, is_roll_whole, newest_note: (!is_reading_notes).then_some(newest_note) }
    }
}

/// What voters ask of each other: Raft's own messages, and a few that replace a late leader sooner.
#[derive(Clone, Serialize, Deserialize)]
pub enum RaftRequest {
    /// The reply is [`Appended`].
    Append(AppendEntriesRequest<Types>),
    /// The reply is openraft's `VoteResponse`.
    PreVote(VoteRequest<Types>),
    /// The reply is openraft's `VoteResponse`.
    Vote(VoteRequest<Types>),
    /// A piece of a Raft snapshot. The reply holds the receiver's vote.
    Snapshot(Chunk),
    /// Tells the receiver to take over the lead. The reply is openraft's `TransferLeaderResponse`.
    Transfer(TransferLeaderRequest<Types>),
    /// A recovery has deposed the leader, so the receiver should campaign without waiting for its election
    /// timer. The reply is `()`.
    Campaign,
    /// The reply is whether the receiver regards itself as the leader.
    Leads,
    /// Asks the receiver to call the leader. The reply is a [`Suspicion`] if it too finds the leader late,
    /// and otherwise `None`.
    #[serde(rename = "Doubt")]
    Suspect,
}

impl RaftRequest {
    /// The era in which the sender leads or campaigns, if the request depends on that.
    pub fn era(&self) -> Option<Era> {
        let vote = match self {
            Self::Append(it) => &it.vote,
            Self::PreVote(it) | Self::Vote(it) => &it.vote,
            Self::Snapshot(it) => &it.vote,
            Self::Transfer(it) => it.from_leader(),
            Self::Campaign | Self::Leads | Self::Suspect => return None,
        };
        Some(Era::of(vote.leader_id.term))
    }
}

/// The reply of a voter that finds the leader late.
#[derive(Serialize, Deserialize)]
pub struct Suspicion {
    pub vote: Vote,
    /// The end of the voter's log. The voter with the best log is chosen as the successor.
    pub last: Option<LogId>,
    /// The voter objects to an election, because one is under way or only just over, and a second candidate
    /// would spoil it.
    pub objects: bool,
}

/// A piece of the file that holds a Raft snapshot.
#[derive(Clone, Serialize, Deserialize)]
pub struct Chunk {
    pub vote: Vote,
    pub offset: usize,
    pub bytes: Bytes,
    pub is_last: bool,
}

/// Mirrors openraft's `AppendResult`, which can't be serialized.
#[derive(Serialize, Deserialize)]
pub enum Appended {
    UpTo(Option<LogId>),
    Conflict(LogId, Option<Vec<LogId>>),
    HigherVote(Vote),
}

impl From<AppendResult<Types>> for Appended {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(last) => Self::UpTo(last),
            Err(AppendError::Conflict { log_id, hint }) => {
                Self::Conflict(log_id, hint.map(|hint| hint.log_ids))
            }
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }
}

impl From<Appended> for AppendResult<Types> {
    fn from(appended: Appended) -> Self {
        match appended {
            Appended::UpTo(last) => Ok(last),
            Appended::Conflict(log_id, hint) => {
                Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
            }
            Appended::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        }
    }
}
