//! The calling half of the real network: gRPC over mutual TLS. A connection is opened when it is first used,
//! and closed when it has been idle for a while.

use std::error::Error;
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tideline_model::{NodeId, Version, VersionRange};
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::time::Instant;
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Request, Response, Status};

use crate::handshake::Handshake;
use crate::inbound::{self, Inbound};
use crate::links::{
    Connection, LARGE_PARTS_CONNECTION, Links, Peer, carrier_of, connection_index, is_large_part,
};
use crate::proto::CallRequest;
use crate::proto::peer_client::PeerClient;
use crate::stream::StreamEnd;
use crate::tls::Credentials;
use crate::{
    CONNECTION_WINDOW_BYTES, HTTP2_FRAME_BYTES, Handler, MAX_MESSAGE_BYTES, Network, NoReply, SENDER_HEADER,
    STREAM_WINDOW_BYTES, Service, dispatch, handshake,
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// A connection in use that stays silent for this long is pinged, and is replaced if no answer comes. Left to
/// itself, TCP would back off for minutes after a partition.
const PING_AFTER: Duration = Duration::from_secs(3);
const PING_TIMEOUT: Duration = Duration::from_secs(4);

/// The [`Network`] of a node in a real cluster.
pub struct TlsNetwork {
    me: NodeId,
    credentials: Credentials,
    runtime: Handle,
    listener: Mutex<Option<TcpListener>>,
    handler: OnceLock<Arc<dyn Handler>>,
    links: Arc<Links>,
}

impl TlsNetwork {
    /// Binds the port for peers. They get no answer until [`serve`](Self::serve) is called.
    pub async fn bind(me: NodeId, listen: &str, credentials: Credentials) -> io::Result<Arc<Self>> {
        Ok(Self::on(me, TcpListener::bind(listen).await?, credentials))
    }

    /// Like [`Self::bind`], with a port that is already bound.
    pub fn on(me: NodeId, listener: TcpListener, credentials: Credentials) -> Arc<Self> {
        let listener = Mutex::new(Some(listener));
        let runtime = Handle::current();
        let handshake = Handshake::new(VersionRange::SUPPORTED);
        let links = Arc::new(Links { peers: Mutex::default(), queued_bytes: Arc::default(), handshake });
        Arc::new(Self { me, credentials, runtime, listener, handler: OnceLock::new(), links })
    }

    /// Starts handing incoming calls and frames to `handler`. It may be called only once. The node's
    /// memory limit decides how many connections may be waiting to show a certificate.
    pub fn serve(&self, handler: Arc<dyn Handler>, memory_limit_bytes: u64) -> io::Result<()> {
        let listener = self.listener.lock().take().expect("a network is served once");
        let handler = self.handler.get_or_init(|| handler).clone();
        self.runtime.spawn(self.links.clone().keep_closing_idle());
        let inbound = Inbound { handler, links: self.links.clone() };
        inbound::listen(listener, &self.credentials, inbound, memory_limit_bytes)
    }

    /// Returns the connection to this peer that has the `index`, and prepares a new one if there is none.
    fn connection(&self, to: NodeId, peer: &mut Peer, index: usize) -> Option<PeerClient<Channel>> {
        let slot = &mut peer.connections[index];
        let client =
            slot.take().map_or_else(|| self.connect(to, &peer.address, index), |open| Ok(open.client));
        let client = client.inspect_err(|error| tracing::warn!(%to, %error, "can't address a peer")).ok()?;
        *slot = Some(Connection { client: client.clone(), used_at: Instant::now() });
        Some(client)
    }

    fn connect(
        &self,
        to: NodeId,
        address: &str,
        index: usize,
    ) -> Result<PeerClient<Channel>, Box<dyn Error + Send + Sync>> {
        let _runtime = self.runtime.enter();
        let mut endpoint = Endpoint::from_shared(format!("https://{address}"))?
            .tls_config_with_verifier(
                self.credentials.as_client_of(to).timeout(CONNECT_TIMEOUT),
                self.credentials.verifier()?,
            )?
            .connect_timeout(CONNECT_TIMEOUT)
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_frame_size(HTTP2_FRAME_BYTES);
        if index != LARGE_PARTS_CONNECTION {
            endpoint = endpoint.http2_keep_alive_interval(PING_AFTER).keep_alive_timeout(PING_TIMEOUT);
        }
        Ok(PeerClient::new(endpoint.connect_lazy()).max_decoding_message_size(MAX_MESSAGE_BYTES))
    }

    /// Wraps a message in a request that names this node and the versions that it supports.
    fn with_headers<T>(&self, message: T) -> Request<T> {
        let mut request = Request::new(message);
        self.links.handshake.add_versions_header(&mut request);
        request.metadata_mut().insert(SENDER_HEADER, self.me.0.into());
        request
    }

    async fn call_peer(&self, to: NodeId, service: Service, payload: Bytes) -> Result<Bytes, NoReply> {
        if to == self.me {
            return dispatch(self.handler.get().ok_or(NoReply::NotSent)?.clone(), to, service, payload).await;
        }
        if is_large_part(service, payload.len()) {
            return tokio::select! {
                biased;
                reply = self.call_on(LARGE_PARTS_CONNECTION, to, service, payload) => reply,
                () = self.until_silent(to, service) => Err(NoReply::Lost),
            };
        }
        let carrier = match carrier_of(service, payload.len()) {
            // On a slow link, a search's large frame holds up its connection for so long that the log loses its leader.
            Service::Log if self.is_moving_backlog(to) => Service::Replication,
            usual => usual,
        };
        self.call_on(connection_index(carrier), to, service, payload).await
    }

    /// Stands in for pings, by calls on the usual connection of `service`. They name no service, so the peer refuses them.
    async fn until_silent(&self, to: NodeId, service: Service) {
        loop {
            tokio::time::sleep(PING_AFTER).await;
            let Some(mut client) = self.client(to, connection_index(service)) else { return };
            let probe =
                client.call(self.with_headers(CallRequest { service: u32::MAX, payload: Bytes::new() }));
            match tokio::time::timeout(PING_TIMEOUT, probe).await {
                Ok(Err(refusal)) if refusal.code() == Code::Unimplemented => {}
                _ => return,
            }
        }
    }

    fn client(&self, to: NodeId, index: usize) -> Option<PeerClient<Channel>> {
        self.links.peers.lock().get_mut(&to).and_then(|peer| self.connection(to, peer, index))
    }

    async fn call_on(
        &self,
        index: usize,
        to: NodeId,
        service: Service,
        payload: Bytes,
    ) -> Result<Bytes, NoReply> {
        let connection = self.client(to, index);
        let question = self.with_headers(CallRequest { service: service as u32, payload });
        match connection.ok_or(NoReply::NotSent)?.call(question).await {
            Ok(reply) => Ok(reply.into_inner().payload),
            Err(status) if failed_to_connect(&status) => Err(NoReply::NotSent),
            Err(status) if handshake::is_refusal(&status) => {
                self.report_refusal(to, &status);
                Err(NoReply::Lost)
            }
            Err(_) => Err(NoReply::Lost),
        }
    }

    /// Logs that a peer has no version in common with this node. It does so only once for each peer, since
    /// every call to that peer is refused alike.
    fn report_refusal(&self, peer: NodeId, refusal: &Status) {
        if !std::mem::replace(&mut self.links.peers.lock().entry(peer).or_default().has_refused_us, true) {
            tracing::error!(%peer, cause = refusal.message(), "a peer has no version in common with this node");
        }
    }

    /// Starts the task that keeps a stream to `to` until it breaks or falls idle.
    fn open_stream(&self, to: NodeId, peer: &mut Peer) -> Option<Arc<StreamEnd>> {
        let handler = self.handler.get()?.clone();
        let end = StreamEnd::new(self.links.queued_bytes.clone());
        let its_end = end.clone();
        let mut connection = self.connection(to, peer, connection_index(Service::Search))?;
        let request = self.with_headers(end.clone().batches());
        let batches = async move { connection.frames(request).await.map(Response::into_inner) };
        self.runtime.spawn(async move { its_end.listen(to, batches, &*handler).await });
        Some(end)
    }
}

fn failed_to_connect(status: &Status) -> bool {
    std::iter::successors(status.source(), |&cause| cause.source())
        .any(|cause| cause.is::<tonic::ConnectError>())
}

#[async_trait]
impl Network for TlsNetwork {
    fn me(&self) -> NodeId {
        self.me
    }

    fn introduce(&self, node: NodeId, address: &str) {
        let mut peers = self.links.peers.lock();
        let peer = peers.entry(node).or_default();
        if peer.address != address {
            *peer = Peer { address: address.to_owned(), ..Peer::default() };
        }
    }

    fn refuse_peers_older_than(&self, version: Version) {
        self.links.handshake.withdraw_versions_before(version);
    }

    fn is_moving_backlog(&self, peer: NodeId) -> bool {
        let peers = self.links.peers.lock();
        let mut ends = peers.get(&peer).into_iter().flat_map(|peer| [&peer.ours, &peer.theirs]).flatten();
        ends.any(|end| end.is_moving_backlog())
    }

    async fn call(
        &self,
        to: NodeId,
        service: Service,
        request: Bytes,
        timeout: Duration,
    ) -> Result<Bytes, NoReply> {
        let is_large = is_large_part(service, request.len());
        let reply = tokio::time::timeout(timeout, self.call_peer(to, service, request))
            .await
            .unwrap_or(Err(NoReply::Lost));
        // No ping would replace that connection if it is dead.
        if is_large
            && reply.is_err()
            && let Some(peer) = self.links.peers.lock().get_mut(&to)
        {
            peer.connections[LARGE_PARTS_CONNECTION] = None;
        }
        reply
    }

    fn send(&self, to: NodeId, frame: Bytes) {
        if to == self.me {
            if let Some(handler) = self.handler.get() {
                handler.frame(to, frame);
            }
            return;
        }
        let mut peers = self.links.peers.lock();
        let peer = peers.entry(to).or_default();
        let unsent = match peer.stream(to < self.me) {
            Some(end) => end.push(frame),
            None => Err(frame),
        };
        if let Err(frame) = unsent {
            if !peer.ours.as_ref().is_some_and(|end| end.is_open()) {
                peer.ours = self.open_stream(to, peer);
            }
            if let Some(end) = &peer.ours {
                _ = end.push(frame);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::links::{IDLE_AFTER, KEPT_CONNECTIONS};
    use crate::tls::Authority;

    #[tokio::test]
    async fn a_large_call_of_the_log_does_not_use_the_connection_of_its_heartbeats() {
        let credentials = Authority::generate().unwrap().issue(NodeId(0)).unwrap();
        let network = TlsNetwork::bind(NodeId(0), "127.0.0.1:0", credentials).await.unwrap();
        let deaf = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        for (node, bytes, is_urgent) in [(NodeId(1), 1 << 10, true), (NodeId(2), 1 << 20, false)] {
            network.introduce(node, &deaf.local_addr().unwrap().to_string());
            _ = network.call(node, Service::Log, vec![0; bytes].into(), Duration::from_millis(10)).await;
            let connections = &network.links.peers.lock()[&node].connections;
            assert_eq!(connections[connection_index(Service::Log)].is_some(), is_urgent);
        }
    }

    #[tokio::test]
    async fn idle_connections_are_closed_but_for_a_bounded_number_of_urgent_ones() {
        for (peers, kept) in [(KEPT_CONNECTIONS, KEPT_CONNECTIONS), (KEPT_CONNECTIONS + 1, 0)] {
            let credentials = Authority::generate().unwrap().issue(NodeId(0)).unwrap();
            let network = TlsNetwork::bind(NodeId(0), "127.0.0.1:0", credentials).await.unwrap();
            let began = Instant::now();
            for node in (1..=peers as u32).map(NodeId) {
                let mut peer = Peer { address: "127.0.0.1:1".into(), ..Peer::default() };
                assert!(Service::ALL.iter().all(|&service| {
                    network.connection(node, &mut peer, connection_index(service)).is_some()
                }));
                network.links.peers.lock().insert(node, peer);
            }
            let left_at = |now| {
                network.links.close_idle(now);
                network.links.peers.lock().values().flat_map(|peer| &peer.connections).flatten().count()
            };
            assert_eq!((left_at(began), left_at(Instant::now() + IDLE_AFTER)), (3 * peers, kept));
        }
    }
}
