//! Sends openraft's requests to the other voters, with timeouts that adapt to their disks, and around broken links.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream, Stream, StreamExt};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::{RPCOption, stream_append_sequential};
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse,
    VoteRequest, VoteResponse,
};
use openraft::{AnyError, BasicNode, RaftNetworkFactory, RaftNetworkV2};
use serde::de::DeserializeOwned;
use tideline_model::NodeId;
use tideline_transport::{NoReply, decode};
use tokio::time::{Instant, timeout_at};

use super::Voter;
use crate::message::{Appended, BoundReply, Chunk, LogRequest, RaftRequest};
use crate::routes::{DETOUR, time_to_carry};
use crate::store::rough_bytes;
use crate::types::{RaftSnapshot, Types, Vote};

/// openraft would allow a call only one heartbeat interval, which a slow disk can't meet. Our timeout starts
/// short, so that a lost message costs little, and then stays at twice the time that the last call took.
const SHORTEST_TIMEOUT: Duration = Duration::from_millis(250);
const LONGEST_TIMEOUT: Duration = Duration::from_secs(4);
const VOTE_TIMEOUT: Duration = Duration::from_secs(4);
const CHUNK_TIMEOUT: Duration = Duration::from_secs(2);
const CHUNK_ATTEMPTS: usize = 3;
/// The reply to the last chunk also waits for the Raft snapshot to be decoded and saved, so its timeout
/// allows for this rate.
const INSTALLED_BYTES_PER_SECOND: usize = 10 << 20;
/// While calls to a voter keep failing, one in this many goes through another voter.
const ROUTES_IN_TURN: usize = 4;
/// How long the news of a commit waits for new entries that it can travel with. Nobody is waiting for that
/// news, and sending it alone would double the number of calls for each write.
const NOTICE_DELAY: Duration = Duration::from_millis(30);

/// Makes a [`Peer`] whenever openraft wants to talk to another member.
pub struct Peers(pub Arc<Voter>);

/// The client for one other member of the Raft group.
pub struct Peer {
    voter: Arc<Voter>,
    node: NodeId,
    append_timeout: Duration,
    failures: usize,
    failed_at: Instant,
}

impl RaftNetworkFactory<Types> for Peers {
    type Network = Peer;

    async fn new_client(&mut self, node: NodeId, _: &BasicNode) -> Peer {
        let voter = self.0.clone();
        Peer { voter, node, append_timeout: SHORTEST_TIMEOUT, failures: 0, failed_at: Instant::now() }
    }
}

type Reply<T> = Result<T, Unreachable<Types>>;

fn unreachable(why: &str) -> Unreachable<Types> {
    Unreachable::new(&AnyError::error(why))
}

impl Peer {
    async fn ask<T: DeserializeOwned>(&mut self, request: RaftRequest, timeout: Duration) -> Reply<T> {
        if self.voter.is_fenced_off(request.era()) {
            return Err(unreachable("this node has been fenced"));
        }
        let via = self.choose_route().unwrap_or(self.node);
        let reply = self.ask_process(via, request, timeout).await;
        if reply.is_err() {
            self.failures += 1;
            self.failed_at = Instant::now();
        }
        reply.map_err(|_| unreachable("no reply"))
    }

    /// Sends a request to the node's present process. That can take two calls, if it has restarted.
    async fn ask_process<T: DeserializeOwned>(
        &self,
        via: NodeId,
        request: RaftRequest,
        timeout: Duration,
    ) -> Result<T, NoReply> {
        let Self { voter, node, .. } = self;
        for request in [request.clone(), request] {
            let request = LogRequest::RaftFor(voter.processes.lock().get(node).copied(), request);
            let (process, reply): BoundReply = voter.context.ask_via(via, *node, request, timeout).await?;
            voter.processes.lock().insert(*node, process);
            if let Some(reply) = reply {
                return decode(&reply).ok_or(NoReply::Lost);
            }
        }
        Err(NoReply::Lost)
    }

    /// Returns the relay for the next call, or `None` to call directly. A relay that works is kept for a
    /// while before the direct route is tried again.
    fn choose_route(&mut self) -> Option<NodeId> {
        if self.failures % ROUTES_IN_TURN != ROUTES_IN_TURN - 1 {
            return None;
        }
        if self.failed_at.elapsed() > DETOUR {
            self.failures -= 1;
            return None;
        }
        let others = self.voter.context.possible_relays(self.node);
        others.get(self.failures / ROUTES_IN_TURN % others.len().max(1)).copied()
    }

    fn may_campaign(&self, request: &VoteRequest<Types>) -> Reply<()> {
        let may = self.voter.may_support(request.last_log_id);
        may.then_some(()).ok_or_else(|| unreachable("this node may not campaign"))
    }

    /// Sends a Raft snapshot chunk by chunk. It stops early if the receiver has a higher vote.
    async fn send_snapshot(&mut self, vote: Vote, file: Bytes) -> Reply<SnapshotResponse<Types>> {
        let mut offset = 0;
        loop {
            let end = file.len().min(offset + self.voter.context.config.settings.chunk_bytes);
            let bytes = file.slice(offset..end);
            let is_last = end == file.len();
            let installing = if is_last { file.len() / INSTALLED_BYTES_PER_SECOND + 1 } else { 0 };
            let timeout = CHUNK_TIMEOUT + Duration::from_secs(installing as u64);
            let mut reply: Reply<SnapshotResponse<Types>> = Err(unreachable("not sent"));
            for _ in 0..CHUNK_ATTEMPTS {
                let chunk = Chunk { vote, offset, bytes: bytes.clone(), is_last };
                reply = self.ask(RaftRequest::Snapshot(chunk), timeout).await;
                if reply.is_ok() {
                    break;
                }
            }
            match reply? {
                reply if is_last || reply.vote > vote => return Ok(reply),
                _ => offset = end,
            }
        }
    }
}

/// Returns the next request to send. One without entries is dropped if another follows soon, since that one
/// also says what has been committed. A heartbeat is the only request of its stream, and so is never delayed.
async fn next_worth_sending<S>(mut requests: S) -> Option<(AppendEntriesRequest<Types>, S)>
where
    S: Stream<Item = AppendEntriesRequest<Types>> + Unpin,
{
    let mut request = requests.next().await?;
    let due = Instant::now() + NOTICE_DELAY;
    while request.entries.is_empty()
        && let Ok(Some(next)) = timeout_at(due, requests.next()).await
    {
        request = next;
    }
    Some((request, requests))
}

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        mut request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        // A new leader repeats the last commit that it heard of. After a rollback or a force, that entry may be in
        // no log. A follower would take it to be in its own, and count entries as applied that it never had.
        request.leader_commit.take_if(|commit| !self.voter.store.read(|image| image.holds(*commit)));
        let began = Instant::now();
        let bytes: usize = request.entries.iter().map(rough_bytes).sum();
        let timeout = self.append_timeout + time_to_carry(bytes);
        let reply = self.ask::<Appended>(RaftRequest::Append(request), timeout).await;
        self.append_timeout = (began.elapsed() * 2).clamp(SHORTEST_TIMEOUT, LONGEST_TIMEOUT);
        Ok(reply?.into())
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        option: RPCOption,
    ) -> BoxFuture<'s, Result<BoxStream<'s, Result<AppendResult<Types>, RPCError<Types>>>, RPCError<Types>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        stream_append_sequential(self, stream::unfold(requests.fuse(), next_worth_sending).boxed(), option)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.may_campaign(&request)?;
        if self.voter.store.is_voting() {
            return Err(unreachable("the last election may still succeed").into());
        }
        Ok(self.ask(RaftRequest::PreVote(request), VOTE_TIMEOUT).await?)
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.may_campaign(&request)?;
        Ok(self.ask(RaftRequest::Vote(request), VOTE_TIMEOUT).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: RaftSnapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            reply = self.send_snapshot(vote, snapshot.snapshot) => Ok(reply?),
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        Ok(self.ask(RaftRequest::Transfer(request), VOTE_TIMEOUT).await?)
    }
}
