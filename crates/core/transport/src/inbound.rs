//! The listening half of the real network. It checks who is calling, and hands calls and frames to the node's
//! [`Handler`].

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::channel::mpsc;
use futures::stream::{BoxStream, StreamExt};
use rustix::process::{Resource, getrlimit};
use tideline_model::NodeId;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tonic::transport::Server;
use tonic::transport::server::TcpIncoming;
use tonic::{Request, Response, Status, Streaming};

use crate::links::Links;
use crate::lobby::Lobby;
use crate::proto::peer_server::{Peer, PeerServer};
use crate::proto::{Batch, CallRequest, Reply};
use crate::tls::{self, Credentials};
use crate::{
    CONNECTION_WINDOW_BYTES, HTTP2_FRAME_BYTES, Handler, MAX_MESSAGE_BYTES, SENDER_HEADER,
    STREAM_WINDOW_BYTES, Service, dispatch,
};

/// This only frees the connections of peers that have vanished. Callers notice silence much sooner, by their own pings.
const TCP_KEEPALIVE: Duration = Duration::from_secs(120);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Accepting fails when the process has no file descriptor left. Without a pause, trying again would take a
/// whole core.
const PAUSE_AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(100);
/// The most that an unfinished handshake holds.
const HANDSHAKE_BYTES: u64 = 96 << 10;
/// Unfinished handshakes may take these fractions of the memory limit and of the file descriptors.
const MEMORY_DIVISOR: u64 = 32;
const DESCRIPTORS_DIVISOR: u64 = 8;
const MOST_HANDSHAKES: u64 = 4096;

/// Starts the gRPC server for peers, on a task of its own.
pub(crate) fn listen(
    listener: TcpListener,
    credentials: &Credentials,
    inbound: Inbound,
    memory_limit_bytes: u64,
) -> io::Result<()> {
    let service = PeerServer::new(inbound).max_decoding_message_size(MAX_MESSAGE_BYTES);
    let tls = Arc::new(credentials.as_server().map_err(io::Error::other)?).into();
    let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let handshakes = (descriptors / DESCRIPTORS_DIVISOR).min(MOST_HANDSHAKES);
    let lobby_bytes = (memory_limit_bytes / MEMORY_DIVISOR).min(handshakes * HANDSHAKE_BYTES);
    let lobby = Lobby::new(lobby_bytes, Duration::ZERO);
    let (proven, incoming) = mpsc::unbounded();
    tokio::spawn(keep_accepting(listener, tls, lobby, proven));
    let incoming = incoming.map(io::Result::Ok);
    let server = Server::builder()
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(HTTP2_FRAME_BYTES)
        // A node that wakes from a pause finds many calls that their senders have cancelled. With the default
        // limit, HTTP/2 would take that for an attack and close the connection.
        .http2_max_pending_accept_reset_streams(Some(10_000));
    tokio::spawn(async move {
        let ended = server.serve_with_incoming(service, incoming).await;
        panic!("the peer port stopped listening: {ended:?}");
    });
    Ok(())
}

/// Accepts connections, and passes on those that have shown a certificate of the cluster.
async fn keep_accepting(
    listener: TcpListener,
    tls: TlsAcceptor,
    lobby: Arc<Lobby>,
    proven: mpsc::UnboundedSender<TlsStream<TcpStream>>,
) {
    let mut incoming =
        TcpIncoming::from(listener).with_nodelay(Some(true)).with_keepalive(Some(TCP_KEEPALIVE));
    while let Some(accepted) = incoming.next().await {
        let stream = match accepted {
            Ok(stream) => stream,
            Err(error) => {
                tracing::warn!(%error, "can't accept a connection from a peer");
                sleep(PAUSE_AFTER_FAILED_ACCEPT).await;
                continue;
            }
        };
        let Ok(from) = stream.peer_addr() else { continue };
        let seat = lobby.enter(from.ip(), HANDSHAKE_BYTES);
        let handshake = timeout(HANDSHAKE_TIMEOUT, tls.accept(stream));
        let proven = proven.clone();
        tokio::spawn(async move {
            tokio::select! {
                biased;
                () = seat.evicted() => {}
                ended = handshake => match ended.unwrap_or_else(|late| Err(late.into())) {
                    Ok(stream) => _ = proven.unbounded_send(stream),
                    Err(error) => tracing::debug!(%error, %from, "a handshake failed"),
                },
            }
        });
        // This lets an evicted connection close before the next one takes a descriptor.
        tokio::task::yield_now().await;
    }
}

pub(crate) struct Inbound {
    pub handler: Arc<dyn Handler>,
    pub links: Arc<Links>,
}

fn sender<T>(links: &Links, request: &Request<T>) -> Result<NodeId, Status> {
    links.handshake.check_versions(request)?;
    let proven = || {
        let claimed = NodeId(request.metadata().get(SENDER_HEADER)?.to_str().ok()?.parse().ok()?);
        tls::belongs_to(request.peer_certs()?.first()?, claimed).then_some(claimed)
    };
    proven().ok_or_else(|| Status::unauthenticated("the certificate is not the sender's"))
}

#[async_trait]
impl Peer for Inbound {
    type FramesStream = BoxStream<'static, Result<Batch, Status>>;

    async fn call(&self, request: Request<CallRequest>) -> Result<Response<Reply>, Status> {
        let from = sender(&self.links, &request)?;
        let CallRequest { service, payload } = request.into_inner();
        let service = Service::ALL.into_iter().find(|known| *known as u32 == service);
        let service = service.ok_or_else(|| Status::unimplemented("unknown service"))?;
        match dispatch(self.handler.clone(), from, service, payload).await {
            Ok(payload) => Ok(Response::new(Reply { payload })),
            Err(_) => Err(Status::aborted("no reply")),
        }
    }

    async fn frames(
        &self,
        request: Request<Streaming<Batch>>,
    ) -> Result<Response<Self::FramesStream>, Status> {
        let from = sender(&self.links, &request)?;
        let handler = self.handler.clone();
        let (end, batches) = self.links.accept(from);
        tokio::spawn(async move { end.listen(from, async { Ok(request.into_inner()) }, &*handler).await });
        Ok(Response::new(batches.map(Ok).boxed()))
    }
}
