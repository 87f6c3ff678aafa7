//! The listening half of the real network. It checks who is calling, and hands calls and frames to the node's
//! [`Handler`].

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::stream::{BoxStream, StreamExt};
use tideline_model::NodeId;
use tokio::net::TcpListener;
use tonic::transport::Server;
use tonic::transport::server::TcpIncoming;
use tonic::{Request, Response, Status, Streaming};

use crate::links::Links;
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
/// Accepting fails when the process has no file descriptor left. Without a pause, tonic would try again at
/// once and take a whole core.
const PAUSE_AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(100);

/// Starts the gRPC server for peers, on a task of its own.
pub(crate) fn listen(listener: TcpListener, credentials: &Credentials, inbound: Inbound) -> io::Result<()> {
    let service = PeerServer::new(inbound).max_decoding_message_size(MAX_MESSAGE_BYTES);
    let incoming = TcpIncoming::from(listener).with_nodelay(Some(true)).with_keepalive(Some(TCP_KEEPALIVE));
    let incoming = incoming.then(|accepted| async {
        if let Err(error) = &accepted {
            tracing::warn!(%error, "can't accept a connection from a peer");
            tokio::time::sleep(PAUSE_AFTER_FAILED_ACCEPT).await;
        }
        accepted
    });
    let server = Server::builder()
        .tls_config(credentials.as_server().timeout(HANDSHAKE_TIMEOUT))
        .map_err(io::Error::other)?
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
