//! The connections and streams that a node has with each peer, which its calling and listening halves share.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use futures::Stream;
use parking_lot::Mutex;
use tideline_model::NodeId;
use tokio::time::{Instant, sleep};
use tonic::transport::Channel;

use crate::Service;
use crate::handshake::Handshake;
use crate::proto::Batch;
use crate::proto::peer_client::PeerClient;
use crate::stream::StreamEnd;

/// A connection counts as idle once it has been unused for this long. Idle connections are also looked for at
/// this interval.
pub(crate) const IDLE_AFTER: Duration = Duration::from_secs(20);
/// Idle connections for urgent messages stay open, unless the node has more than this many. Even in a cluster
/// of thousands a node normally needs fewer, so the excess must have been opened to get around failures.
pub(crate) const KEPT_CONNECTIONS: usize = 128;
const URGENT_CONNECTION: usize = 0;

/// All of a node's connections and streams.
pub(crate) struct Links {
    pub peers: Mutex<HashMap<NodeId, Peer>>,
    /// The size of the frames that are waiting to be sent, in all streams together.
    pub queued_bytes: Arc<AtomicUsize>,
    pub handshake: Handshake,
}

#[derive(Default)]
pub(crate) struct Peer {
    pub address: String,
    /// Indexed by [`connection_index`], or by [`LARGE_PARTS_CONNECTION`].
    pub connections: [Option<Connection>; 4],
    /// This node's end of the latest stream that it opened to the peer.
    pub ours: Option<Arc<StreamEnd>>,
    /// This node's end of the latest stream that the peer opened.
    pub theirs: Option<Arc<StreamEnd>>,
    /// Whether it has been logged that the peer has no version in common with this node.
    pub has_refused_us: bool,
}

pub(crate) struct Connection {
    pub client: PeerClient<Channel>,
    pub used_at: Instant,
}

impl Peer {
    /// Returns the stream to send on. If both nodes have opened one, both use the stream of the node with the
    /// lower id, and the other falls idle. `has_lower_id` says whether that node is the peer.
    pub fn stream(&self, has_lower_id: bool) -> Option<&Arc<StreamEnd>> {
        let ours = || self.ours.as_ref().filter(|end| end.is_open());
        let theirs = || self.theirs.as_ref().filter(|end| end.is_trusted());
        if has_lower_id { theirs().or_else(ours) } else { ours().or_else(theirs) }
    }
}

impl Links {
    /// Registers a stream that `from` has opened. Returns this node's end of it, and the batches to send back.
    pub fn accept(&self, from: NodeId) -> (Arc<StreamEnd>, impl Stream<Item = Batch> + use<>) {
        let end = StreamEnd::new(self.queued_bytes.clone());
        self.peers.lock().entry(from).or_default().theirs = Some(end.clone());
        (end.clone(), end.batches())
    }

    /// Drops the idle connections. A call that is under way keeps its connection open until it ends.
    pub fn close_idle(&self, now: Instant) {
        let mut peers = self.peers.lock();
        let urgent = peers.values().filter(|peer| peer.connections[URGENT_CONNECTION].is_some()).count();
        for peer in peers.values_mut() {
            let is_kept = urgent <= KEPT_CONNECTIONS || peer.ours.as_ref().is_some_and(|end| end.is_open());
            for (connection_index, slot) in peer.connections.iter_mut().enumerate() {
                slot.take_if(|it| {
                    now >= it.used_at + IDLE_AFTER && !(connection_index == URGENT_CONNECTION && is_kept)
                });
            }
        }
    }

    pub async fn keep_closing_idle(self: Arc<Self>) {
        loop {
            sleep(IDLE_AFTER).await;
            self.close_idle(Instant::now());
        }
    }
}

/// The connection for calls that [`is_large_part`] accepts. It has no pings: on a slow link, one would wait behind
/// megabytes in the socket's buffer, and a live peer would be given up.
pub(crate) const LARGE_PARTS_CONNECTION: usize = 3;

pub(crate) fn is_large_part(service: Service, request_bytes: usize) -> bool {
    const MOST_BYTES_BEFORE_A_PING: usize = 256 << 10;
    service == Service::Replication && request_bytes > MOST_BYTES_BEFORE_A_PING
}

/// Says which of three connections to a peer a service uses. They are separate so that small urgent
/// messages never wait behind a bulk load or a copy.
pub(crate) fn connection_index(service: Service) -> usize {
    match service {
        Service::Log | Service::Search => URGENT_CONNECTION,
        Service::Replication | Service::Detour => 1,
        Service::Copy => 2,
    }
}

/// The service on whose connection a call travels. A large entry of the log would hold up the heartbeats behind it, and
/// on a slow link for so long that its leader is deposed. The test of a link takes the connection that is open anyway.
pub(crate) fn carrier_of(service: Service, request_bytes: usize) -> Service {
    const MOST_URGENT_BYTES: usize = 512 << 10;
    match service {
        Service::Log if request_bytes > MOST_URGENT_BYTES => Service::Copy,
        Service::Detour if request_bytes == 0 => Service::Search,
        _ => service,
    }
}
