//! What nodes send to each other's log service. Each request names its reply's type.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, TransferLeaderRequest, VoteRequest,
};
use serde::{Deserialize, Serialize};
use tideline_model::{Digest, Error, NodeId, Snapshot};
use tideline_routing::ForwardedCall;
use tideline_state::{Command, Outcome};

use crate::liveness::{Announcement, Edition};

use crate::recovery::{RecoveryRequest, VoterReport};
use crate::tail::LogUpdate;
use crate::types::{LogId, Membership, Types, Vote};

#[derive(Serialize, Deserialize)]
pub enum LogRequest {
    /// [`Followed`], once there is news or a while has passed.
    Follow(Follow),
    /// The [`LogUpdate`] from this position, at once.
    Pull(Snapshot),
    /// The same, but a node that has yet to reach `wanted` first pulls from `source`.
    PullThrough { position: Snapshot, wanted: Snapshot, source: NodeId },
    /// [`LeaderReply`], and the latest leader that the node knows of.
    Lead {
        #[serde(rename = "errand")]
        request: LeaderRequest,
        position: Snapshot,
    },
    /// `()`. The members by the sender's log, with their addresses.
    Meet(Membership),
    /// [`RecoveryReply`].
    Recover(RecoveryRequest),
    /// No reply from a node that is not running Raft, or is unable to take part.
    Raft(RaftRequest),
    /// As for `Lead`, from a node that takes the errand to the leader.
    Relay {
        #[serde(rename = "errand")]
        request: LeaderRequest,
        position: Snapshot,
    },
    /// The sealed reply of the node that it is for.
    Forward(ForwardedCall),
    /// [`CatchUpReply`].
    CatchUp(CatchUpRequest),
}

#[derive(Serialize, Deserialize)]
pub struct Follow {
    pub position: Snapshot,
    pub edition: Option<Edition>,
    /// How long ago each node that follows through the sender was last heard.
    pub heard: Vec<(NodeId, Duration)>,
}

#[derive(Serialize, Deserialize)]
pub struct Followed {
    pub update: LogUpdate,
    #[serde(rename = "advice")]
    pub announcement: Option<Arc<Announcement>>,
}

#[derive(Serialize, Deserialize)]
pub struct CatchUpRequest {
    pub position: Snapshot,
    /// The cluster state that the asker is fetching, and how many of its bytes it has.
    pub fetching: Option<(Digest, usize)>,
}

#[derive(Serialize, Deserialize)]
pub enum CatchUpReply {
    Commands(LogUpdate),
    /// The next of the cluster state that was asked for, or the first of another.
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
    /// Appends each command as an entry of its own, all with one sync and one round to the voters.
    Commit(Vec<Arc<Command>>),
    /// Confirms with a majority that it still leads.
    Read,
}

/// The outcome of each command, and what brings the asker's cluster state up to the leader's.
pub type LeaderReply = Result<(Vec<Outcome>, LogUpdate), LeaderError>;

#[derive(Debug, Serialize, Deserialize)]
pub enum LeaderError {
    /// Nothing was put in the log.
    NotLeading,
    /// Nothing was put in the log, and asking again at once would not help.
    Refused(Error),
    /// The command is in a log, but may never be committed.
    Unsure,
}

#[derive(Serialize, Deserialize)]
pub struct RecoveryReply {
    pub report: VoterReport,
    /// For the voters' addresses.
    pub membership: Membership,
}

#[derive(Serialize, Deserialize)]
pub enum RaftRequest {
    /// [`Appended`].
    Append(AppendEntriesRequest<Types>),
    /// openraft's `VoteResponse`.
    PreVote(VoteRequest<Types>),
    /// openraft's `VoteResponse`.
    Vote(VoteRequest<Types>),
    /// The receiver's vote.
    Snapshot(Chunk),
    /// openraft's `TransferLeaderResponse`.
    Transfer(TransferLeaderRequest<Types>),
    /// `()`. A fence has deposed the leader, so don't wait for the election timer.
    Campaign,
    /// Whether the receiver takes itself for the leader.
    Leads,
    /// An optional [`Suspicion`], once the receiver has called the leader.
    #[serde(rename = "Doubt")]
    Suspect,
}

/// From a voter that finds the leader late.
#[derive(Serialize, Deserialize)]
pub struct Suspicion {
    pub vote: Vote,
    pub last: Option<LogId>,
    /// An election is under way or only just over, and a second heir would spoil it.
    pub objects: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Chunk {
    pub vote: Vote,
    pub offset: usize,
    pub bytes: Bytes,
    pub is_last: bool,
}

/// openraft's `AppendResult`, which has no serde form.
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
