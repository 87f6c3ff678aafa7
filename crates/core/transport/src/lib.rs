//! How nodes reach each other.
//!
//! There are two kinds of traffic. A *call* is a request with one reply, addressed to a [`Service`]. A
//! *frame* is a one-way message of the search protocol, and travels in batches on a long-lived stream.
//!
//! Cluster code sees only the traits [`Network`] and [`Handler`]. [`TlsNetwork`] implements them with gRPC
//! over mutual TLS, and [`LocalNetwork`] inside one process. The simulation puts a network of its own in
//! their place, which loses, delays and repeats messages.

mod assembly;
mod clock;
mod handshake;
mod inbound;
mod links;
mod lobby;
mod local;
mod outbound;
mod porch;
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
use tideline_model::{Held, NodeId, Version};

pub use assembly::ReservedFrame;
pub use lobby::{Lobby, Seat};
pub use local::{LocalHub, LocalNetwork};
pub use outbound::TlsNetwork;
pub use porch::{Porch, Ticket};

/// The size limit of a call, a reply or a batch of frames. A write of 64 MiB must fit, with room for its encoding.
const MAX_MESSAGE_BYTES: usize = 512 << 20;
/// The HTTP/2 flow-control windows, which both ends of a connection use.
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
/// Each HTTP/2 frame takes a system call of its own, so one should be able to hold a whole batch.
const HTTP2_FRAME_BYTES: u32 = 256 << 10;

/// The request header in which a caller names itself. The receiver checks it against the certificate.
const SENDER_HEADER: &str = "tideline-sender";

/// The part of a node that answers a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Service {
    /// The replicated log. It also takes the calls that a node is asked to relay.
    Log,
    /// The storing and fetching of writes.
    Replication,
    /// Copies of whole replicas. They have connections of their own, so that they delay nothing else.
    Copy,
    /// Calls about running searches, such as a cancellation. The searches themselves use frames.
    Search,
    /// What goes round a broken link, and the empty calls that test a link. This needs cluster version 7.
    Detour,
}

impl Service {
    const ALL: [Service; 5] =
        [Service::Log, Service::Replication, Service::Copy, Service::Search, Service::Detour];
}

/// Why a call has no reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NoReply {
    /// The request never left this node.
    NotSent,
    /// The peer may or may not have acted on the request, and may still.
    Lost,
}

/// Sends one node's calls and frames. A node may address itself.
#[async_trait]
pub trait Network: Send + Sync {
    fn me(&self) -> NodeId;

    /// Says where `node` listens. A node can't be reached until it has been introduced.
    fn introduce(&self, node: NodeId, address: &str);

    /// Says that the cluster is at `version`, so that a peer whose program is older is refused from now on.
    /// A network whose nodes all run in one process has no such peers.
    fn refuse_peers_older_than(&self, _version: Version) {}

    /// Sends a request and waits up to `timeout` for its reply. The request may be lost, arrive late, or be
    /// handled twice.
    async fn call(
        &self,
        to: NodeId,
        service: Service,
        request: Bytes,
        timeout: Duration,
    ) -> Result<Bytes, NoReply>;

    /// Queues a search frame for the long-lived stream to `to`. Frames may be lost, late, repeated or reordered.
    ///
    /// A frame to this node itself may be handled before the call returns, which saves a change of
    /// tasks. So the caller must hold no lock that [`Handler::frame`] takes.
    fn send(&self, to: NodeId, frame: Bytes);

    /// Whether frames to or from `peer` are waiting behind others that are getting through. The peer is then
    /// alive, although it may leave a probe unanswered.
    fn is_moving_backlog(&self, _peer: NodeId) -> bool {
        false
    }
}

/// Receives one node's calls and frames.
#[async_trait]
pub trait Handler: Send + Sync {
    /// Answers a call, and runs to its end even if the caller gives up. If it returns `None`, the caller gets
    /// [`NoReply::Lost`].
    async fn call(self: Arc<Self>, from: NodeId, service: Service, request: Bytes) -> Option<Bytes>;

    /// Reserves the memory for a large frame of `bytes` that begins with `start`, before the rest of it is
    /// taken. The memory is held until the frame is dropped. With `None` the frame is thrown away as it
    /// arrives, and the handler has to tell whoever waits for it. It must not block.
    fn room_for_frame(&self, _from: NodeId, _start: &[u8], _bytes: usize) -> Option<Held> {
        Some(Held::default())
    }

    /// Receives a frame. It must not block, since the stream's later frames wait for it.
    fn frame(&self, from: NodeId, frame: Bytes);

    /// Says that a stream to or from `peer` broke or could not be opened, so frames were probably lost. This
    /// only saves waiting for a timeout: a peer that merely goes silent may never cause it.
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
    /// Makes a call whose request and reply are typed messages.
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

/// Encodes a message for another node.
pub fn encode(message: &impl Serialize) -> Bytes {
    tideline_codec::encode(message).into()
}

/// Decodes a message from another node. One that doesn't decode is treated as if it had been lost.
pub fn decode<Message: DeserializeOwned>(bytes: &[u8]) -> Option<Message> {
    tideline_codec::decode(bytes).inspect_err(|error| tracing::debug!(%error, "can't decode a message")).ok()
}

/// Decodes the message at the start of `bytes`, and returns it with the bytes that follow it.
pub fn decode_first<Message: DeserializeOwned>(bytes: &[u8]) -> Option<(Message, &[u8])> {
    tideline_codec::decode_first(bytes).ok()
}
