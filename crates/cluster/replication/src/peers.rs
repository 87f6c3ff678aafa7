//! Calls to other nodes: which connection they take, and how several peers are asked for the same data.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use serde::de::DeserializeOwned;
use tideline_consensus::Log;
use tideline_model::{Error, ErrorCode, NodeId, Result};
use tideline_runtime::{BULK_BYTES, Env};
use tideline_scheduler::charged;
use tideline_state::{ShardRef, ShardState};
use tideline_transport::{Network, Service, decode, encode};
use tokio::time::timeout;

use crate::messages::{Request, Supply};
use crate::settings::{CHUNKS_PER_PAGE, time_to_carry};
use crate::{ReplicaStatus, Settings};

/// How long a peer is given before the next one is asked as well.
const HEDGE_AFTER: Duration = Duration::from_millis(200);
/// Messages beyond this size are encoded and decoded off the async threads.
const LARGE_BYTES: u64 = 1 << 20;

/// This node's way to the others.
pub struct Peers {
    env: Env,
    network: Arc<dyn Network>,
    log: Arc<Log>,
    settings: Settings,
}

impl Peers {
    pub(crate) fn new(env: Env, network: Arc<dyn Network>, log: Arc<Log>, settings: Settings) -> Self {
        Self { env, network, log, settings }
    }

    /// Asks every node for the status of its replicas, and leaves out those that don't answer promptly. This
    /// is only for showing to operators.
    pub async fn replicas_everywhere(&self) -> BTreeMap<NodeId, Vec<ReplicaStatus>> {
        self.ask_every_node(|| Request::Status).await
    }

    /// How much more each node that answers promptly can take, while writes keep their room.
    pub async fn spare_room_everywhere(&self) -> BTreeMap<NodeId, tideline_state::Size> {
        self.ask_every_node(|| Request::SpareRoom).await
    }

    /// The replies of the nodes that answer promptly, this one included.
    pub(crate) async fn ask_every_node<Reply>(&self, request: fn() -> Request) -> BTreeMap<NodeId, Reply>
    where
        Reply: DeserializeOwned + Send + 'static,
    {
        let ask = |node| async move {
            let reply = timeout(self.settings.readiness_timeout, self.ask(node, request(), 0)).await;
            Some((node, reply.ok()??))
        };
        let replies = join_all(self.log.cluster_state().nodes().map(|node| ask(node.spec.id))).await;
        replies.into_iter().flatten().collect()
    }

    /// Makes a call that carries about `bytes` bytes in one direction or the other. Returns `None` if there
    /// is no reply.
    pub(crate) async fn ask<Reply>(&self, to: NodeId, request: Request, bytes: u64) -> Option<Reply>
    where
        Reply: DeserializeOwned + Send + 'static,
    {
        self.ask_among(to, request, bytes, bytes).await
    }

    /// Makes one of several calls that together carry `all_bytes` bytes.
    ///
    /// If that is little, the calls go along the grid, on the connections that searches keep open. Bulk would
    /// delay those searches, and is worth direct connections.
    pub(crate) async fn ask_among<Reply>(
        &self,
        to: NodeId,
        request: Request,
        bytes: u64,
        all_bytes: u64,
    ) -> Option<Reply>
    where
        Reply: DeserializeOwned + Send + 'static,
    {
        let reply = self.call_among(to, request, bytes, all_bytes).await?;
        self.transcode(reply.len() as u64, move || decode(&reply)).await
    }

    /// Like [`Self::ask_among`], but leaves the reply encoded.
    pub(crate) async fn call_among(
        &self,
        to: NodeId,
        request: Request,
        bytes: u64,
        all_bytes: u64,
    ) -> Option<Bytes> {
        self.call_within(self.settings.timeout_for(bytes), to, request, bytes, all_bytes).await
    }

    /// Like [`Self::call_among`], with a time limit that the caller has chosen.
    pub(crate) async fn call_within(
        &self,
        limit: Duration,
        to: NodeId,
        request: Request,
        bytes: u64,
        all_bytes: u64,
    ) -> Option<Bytes> {
        let service = request.service();
        let request = self.transcode(bytes, move || encode(&request)).await;
        match service {
            Service::Replication if all_bytes < BULK_BYTES => {
                self.log.router().call(to, service, request, limit).await
            }
            _ => self.network.call(to, service, request, limit).await.ok(),
        }
    }

    /// Runs the encoding or decoding of `bytes` bytes: in place if they are few, and otherwise on a blocking thread.
    pub(crate) async fn transcode<T: Send + 'static>(
        &self,
        bytes: u64,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if bytes < LARGE_BYTES { charged(work) } else { self.env.blocking_on(bytes, work).await }
    }

    /// Asks the shard's replicas in turn, beginning with this node's own, until one answers.
    pub(crate) async fn ask_replicas<T: DeserializeOwned + Send + 'static, F: Future<Output = Result<T>>>(
        &self,
        shard_ref: ShardRef,
        shard: &ShardState,
        read_here: impl Fn() -> F,
        request: impl Fn() -> Request,
    ) -> Result<T> {
        let mut nodes: Vec<NodeId> = shard.replicas.iter().map(|replica| replica.node).collect();
        nodes.sort_by_key(|&node| (node != self.me(), !self.log.seems_alive(node)));
        let silence = format!("no replica of {shard_ref} answers");
        let mut outcome = Err(Error::new(ErrorCode::ShardUnavailable, silence).at([shard_ref.shard]));
        for node in nodes {
            let reply = match node == self.me() {
                true => Some(read_here().await),
                false => self.ask(node, request(), self.settings.chunk_bytes * CHUNKS_PER_PAGE).await,
            };
            outcome = reply.unwrap_or(outcome);
            if outcome.is_ok() {
                break;
            }
        }
        outcome
    }

    pub fn me(&self) -> NodeId {
        self.network.me()
    }
}

/// Asks one peer after another, without waiting long for any, until one has the data. The result is `Absent`
/// only if every peer says so.
pub(crate) async fn first_to_supply<T, Asking>(
    peers: &[NodeId],
    ask: impl Fn(NodeId) -> Asking,
) -> Supply<(NodeId, T)>
where
    Asking: Future<Output = Supply<T>>,
{
    first_to_send(peers, 0, ask).await
}

/// Like [`first_to_supply`], but gives each peer the time for a reply of so many bytes. A busy node would otherwise
/// receive every large one from all peers.
pub(crate) async fn first_to_send<T, Asking>(
    peers: &[NodeId],
    bytes: u64,
    ask: impl Fn(NodeId) -> Asking,
) -> Supply<(NodeId, T)>
where
    Asking: Future<Output = Supply<T>>,
{
    let patience = HEDGE_AFTER + time_to_carry(bytes) / 2;
    let mut unasked = peers.iter();
    let mut asking = FuturesUnordered::new();
    let mut verdict = Supply::Absent;
    loop {
        if let Some(&peer) = unasked.next() {
            let reply = ask(peer);
            asking.push(async move { (peer, reply.await) });
        }
        let reply = match unasked.len() {
            0 => Ok(asking.next().await),
            _ => timeout(patience, asking.next()).await,
        };
        match reply {
            Ok(Some((peer, Supply::Here(supplied)))) => return Supply::Here((peer, supplied)),
            Ok(Some((_, Supply::Unknown))) => verdict = Supply::Unknown,
            Ok(Some((_, Supply::Absent))) | Err(_) => {}
            Ok(None) => return verdict,
        }
    }
}
