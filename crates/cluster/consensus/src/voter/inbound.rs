//! Answers the requests of other voters, and keeps from openraft those that this node must not grant.

use bytes::Bytes;
use openraft::raft::{AppendEntriesRequest, SnapshotResponse};
use tideline_model::{Error, ErrorCode, Result};
use tideline_transport::encode;

use super::{Voter, metrics};
use crate::liveness::ProcessId;
use crate::message::{Appended, BoundReply, Chunk, RaftRequest};
use crate::recovery::{Era, Tip};
use crate::state_machine::Raft;
use crate::store::open_raft_snapshot;
use crate::types::Types;

impl Voter {
    /// Answers a request, unless it would change the log and is meant for another process. Raft allows an election
    /// at any time, so those requests always pass, and their replies tell the winner which processes to name.
    pub async fn handle_for(&self, process: Option<ProcessId>, request: RaftRequest) -> Option<BoundReply> {
        let changes_log = matches!(request, RaftRequest::Append(_) | RaftRequest::Snapshot(_));
        if changes_log && process != Some(self.process) {
            return Some((self.process, None));
        }
        Some((self.process, Some(self.handle(request).await?)))
    }

    /// Answers a request. It gives no reply if Raft is not running, if the disk is failing, or if the request
    /// is for a vote that this node's recovery target forbids.
    pub async fn handle(&self, request: RaftRequest) -> Option<Bytes> {
        if let RaftRequest::Append(append) = &request
            && !append.entries.is_empty()
        {
            self.wait_out_append_pause(append.vote).await;
        }
        let Some(raft) = self.raft().filter(|_| !self.is_refused()) else {
            self.should_start.notify_one();
            return None;
        };
        if matches!(&request, RaftRequest::Append(append) if self.overrules_snapshot(append)) {
            self.should_stop.notify_waiters();
            return None;
        }
        // A node whose disk is failing still answers heartbeats, which need no disk. So reads go on even when
        // every voter's disk is full.
        let is_heartbeat = matches!(&request, RaftRequest::Append(append) if append.entries.is_empty());
        if self.store.failure().is_some() && !is_heartbeat && !matches!(request, RaftRequest::Leads) {
            return None;
        }
        // Raft refuses a request from before its vote, and only that reply tells an old leader to step down.
        let voted_in = self.store.read(|image| Era::of(image.vote.map_or(0, |vote| vote.leader_id.term)));
        let era = request.era().filter(|&era| era >= voted_in);
        let reply = match request {
            RaftRequest::PreVote(vote) | RaftRequest::Vote(vote) if !self.may_support(vote.last_log_id) => {
                return None;
            }
            RaftRequest::Campaign if !self.may_stand() => return None,
            RaftRequest::Transfer(it) if *it.to_node_id() == self.context.me && !self.may_stand() => {
                return None;
            }
            RaftRequest::PreVote(vote) => encode(&raft.pre_vote(vote).await.ok()?),
            RaftRequest::Vote(vote) => encode(&raft.vote(vote).await.ok()?),
            RaftRequest::Append(append) => encode(&Appended::from(raft.append_entries(append).await.ok()?)),
            RaftRequest::Snapshot(chunk) => encode(&self.receive(&raft, chunk).await?),
            RaftRequest::Transfer(transfer) => encode(&raft.handle_transfer_leader(transfer).await.ok()?),
            RaftRequest::Campaign => encode(&raft.trigger().elect(true).await.ok()?),
            RaftRequest::Leads => encode(&raft.is_leader()),
            RaftRequest::Suspect => encode(&self.check_leader().await),
        };
        (!self.is_fenced_off(era)).then_some(reply)
    }

    /// Whether the leader has an entry of a later lineage where this node's snapshot has another. A forced
    /// recovery has then abandoned the snapshot.
    fn overrules_snapshot(&self, append: &AppendEntriesRequest<Types>) -> bool {
        let covered = self.store.read(|image| image.snapshot.as_ref()?.meta.last_log_id).map(Tip::from);
        let mut sent =
            append.entries.iter().map(|entry| entry.log_id).chain(append.prev_log_id).map(Tip::from);
        covered.is_some_and(|own| sent.any(|it| it.index <= own.index && it.lineage() > own.lineage()))
    }

    /// A snapshot is in memory both encoded and decoded. A node that took a larger one would be killed at every start.
    fn require_room_for_snapshot(&self, bytes: u64) -> Result<()> {
        let limit_bytes = self.context.env.memory.limit_bytes();
        if 2 * bytes <= limit_bytes {
            return Ok(());
        }
        let message = format!(
            "the log's snapshot doesn't fit in a memory limit of {} MiB: raise that",
            limit_bytes >> 20
        );
        Err(Error::new(ErrorCode::MemoryFull, message))
    }

    /// Collects the chunks of a Raft snapshot, and installs it after the last.
    ///
    /// If the chunks of two transfers get mixed, the checksum fails, and the leader starts over.
    async fn receive(&self, raft: &Raft, chunk: Chunk) -> Option<SnapshotResponse<Types>> {
        let vote = metrics(raft).vote;
        if chunk.vote < vote {
            return Some(SnapshotResponse::new(vote));
        }
        let file = {
            let received = &mut *self.incoming_snapshot.lock();
            let end = chunk.offset + chunk.bytes.len();
            if chunk.offset > received.len() {
                return None;
            }
            if let Err(error) = self.require_room_for_snapshot(end as u64) {
                self.context.env.failures.report("install_snapshot", &error);
                *received = Vec::new();
                return None;
            }
            received.resize(if chunk.is_last { end } else { end.max(received.len()) }, 0);
            received[chunk.offset..end].copy_from_slice(&chunk.bytes);
            if !chunk.is_last {
                return Some(SnapshotResponse::new(vote));
            }
            Bytes::from(std::mem::take(received))
        };
        let snapshot = self.context.env.blocking(move || open_raft_snapshot(file)).await?;
        raft.install_full_snapshot(chunk.vote, snapshot).await.ok()
    }
}
