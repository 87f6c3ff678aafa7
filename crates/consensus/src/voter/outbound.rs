//! Raft's requests as they leave.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse,
    VoteRequest, VoteResponse,
};
use openraft::{AnyError, BasicNode, RaftNetworkFactory, RaftNetworkV2};
use serde::de::DeserializeOwned;
use tideline_model::NodeId;
use tokio::time::Instant;

use super::Voter;
use crate::message::{Appended, Chunk, RaftRequest, Request};
use crate::types::{RaftSnapshot, Types, Vote};

/// openraft's own deadlines are the heartbeat interval, which no real disk meets. Ours starts
/// short, so that a lost message costs little, and stays at twice the last call's time.
const SHORTEST_TIMEOUT: Duration = Duration::from_millis(250);
const LONGEST_TIMEOUT: Duration = Duration::from_secs(4);
const VOTE_TIMEOUT: Duration = Duration::from_secs(4);
const CHUNK_TIMEOUT: Duration = Duration::from_secs(2);
const CHUNK_ATTEMPTS: usize = 3;
/// The reply to the last chunk also waits for the snapshot to be decoded and saved.
const INSTALLED_BYTES_PER_SECOND: usize = 10 << 20;

pub struct Peers(pub Arc<Voter>);

pub struct Peer {
    voter: Arc<Voter>,
    node: NodeId,
    append_timeout: Duration,
}

impl RaftNetworkFactory<Types> for Peers {
    type Network = Peer;

    async fn new_client(&mut self, node: NodeId, _: &BasicNode) -> Peer {
        Peer { voter: self.0.clone(), node, append_timeout: SHORTEST_TIMEOUT }
    }
}

type Reply<T> = Result<T, Unreachable<Types>>;

fn unreachable(why: &str) -> Unreachable<Types> {
    Unreachable::new(&AnyError::error(why))
}

impl Peer {
    async fn ask<T: DeserializeOwned>(&self, request: RaftRequest, timeout: Duration) -> Reply<T> {
        self.voter
            .context
            .ask(self.node, Request::Raft(request), timeout)
            .await
            .map_err(|_| unreachable("no reply"))
    }

    fn may_campaign(&self, request: &VoteRequest<Types>) -> Reply<()> {
        let may = self.voter.may_support(request.last_log_id);
        may.then_some(()).ok_or_else(|| unreachable("this node may not campaign"))
    }

    async fn send_snapshot(&self, vote: Vote, file: Bytes) -> Reply<SnapshotResponse<Types>> {
        let mut offset = 0;
        loop {
            let end = file.len().min(offset + self.voter.context.config.settings.snapshot_chunk_bytes);
            let (bytes, is_last) = (file.slice(offset..end), end == file.len());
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

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let began = Instant::now();
        let reply = self.ask::<Appended>(RaftRequest::Append(request), self.append_timeout).await;
        self.append_timeout = (began.elapsed() * 2).clamp(SHORTEST_TIMEOUT, LONGEST_TIMEOUT);
        Ok(reply?.into())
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
