//! How nodes reach each other. Cluster code sees only [`Network`] and [`Handler`], so the
//! simulation can put a hostile network in the place of the real one.

mod handshake;
mod inbound;
mod links;
mod local;
mod outbound;
mod stream;
pub mod tls;

mod proto {
    #![allow(clippy::too_many_lines)]
    tonic::include_proto!("tideline.peer");
}

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tideline_model::{NodeId, Version};

pub use local::{LocalHub, LocalNetwork};
pub use outbound::TlsNetwork;

/// The largest call, reply or batch. A 64 MiB write must fit, with room for its encoding.
const MAX_MESSAGE_BYTES: usize = 512 << 20;
/// The HTTP/2 flow-control windows, which both ends of a connection use.
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
/// Each HTTP/2 frame is a write of its own, so a batch should fit in one.
const HTTP2_FRAME_BYTES: u32 = 256 << 10;

/// The request header in which a caller names itself. The receiver checks it against the certificate.
const SENDER_HEADER: &str = "tideline-sender";

/// Who answers a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Service {
    Log,
    Replication,
    /// Copies of whole replicas. They have connections of their own, so they hold up nothing else.
    Copy,
    Search,
}

impl Service {
    const ALL: [Service; 4] = [Service::Log, Service::Replication, Service::Copy, Service::Search];
}

/// Why a call has no reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NoReply {
    /// The request never left this node.
    NotSent,
    /// The peer may or may not have acted on the request, and may still.
    Lost,
}

/// One node's way out. A node may address itself.
#[async_trait]
pub trait Network: Send + Sync {
    fn me(&self) -> NodeId;

    /// Says where a node listens. Until then it can't be reached.
    fn introduce(&self, node: NodeId, address: &str);

    /// Says that the cluster is at `version`, so that a peer whose program is older is refused from now on.
    /// A network whose nodes all run in one process has no such peers.
    fn refuse_peers_older_than(&self, _version: Version) {}

    /// The request may be lost, late, or handled twice.
    async fn call(
        &self,
        to: NodeId,
        service: Service,
        request: Bytes,
        timeout: Duration,
    ) -> Result<Bytes, NoReply>;

    /// Queues a search frame for the long-lived stream to `to`. Frames may be lost, late, repeated
    /// or reordered.
    fn send(&self, to: NodeId, frame: Bytes);
}

/// One node's way in.
#[async_trait]
pub trait Handler: Send + Sync {
    /// Runs to its end even if the caller gives up. `None` leaves the caller with `NoReply::Lost`.
    async fn call(self: Arc<Self>, from: NodeId, service: Service, request: Bytes) -> Option<Bytes>;

    /// Must not block.
    fn frame(&self, from: NodeId, frame: Bytes);

    /// A stream to or from `peer` broke or could not be made, so frames were probably lost. It
    /// saves waiting; a silent peer may never cause it.
    fn link_lost(&self, peer: NodeId);
}

/// Hands a call to its handler on a task of its own, which outlives a caller that gives up.
async fn dispatch(
    handler: Arc<dyn Handler>,
    from: NodeId,
    service: Service,
    request: Bytes,
) -> Result<Bytes, NoReply> {
    tokio::spawn(handler.call(from, service, request)).await.ok().flatten().ok_or(NoReply::Lost)
}

impl dyn Network {
    /// A call with both ends encoded by [`encode`].
    pub async fn ask<Reply: DeserializeOwned>(
        &self,
        to: NodeId,
        service: Service,
        request: &(impl Serialize + Sync),
        timeout: Duration,
    ) -> Result<Reply, NoReply> {
        decode(&self.call(to, service, encode(request), timeout).await?).ok_or(NoReply::Lost)
    }
}

pub fn encode(message: &impl Serialize) -> Bytes {
    tideline_codec::encode(message).into()
}

pub fn decode<Message: DeserializeOwned>(bytes: &[u8]) -> Option<Message> {
    tideline_codec::decode(bytes).inspect_err(|error| tracing::debug!(%error, "can't decode a message")).ok()
}

/// The message that `bytes` begin with, and the rest of them.
pub fn decode_first<Message: DeserializeOwned>(bytes: &[u8]) -> Option<(Message, &[u8])> {
    tideline_codec::decode_first(bytes).ok()
}
