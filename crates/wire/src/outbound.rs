//! The calling half of the real network: tonic over mutual TLS, connected on first use.

use std::collections::HashMap;
use std::error::Error;
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::Stream;
use parking_lot::Mutex;
use tideline_model::NodeId;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::mpsc::{self, error::TrySendError};
use tonic::transport::{Channel, Endpoint};
use tonic::{Request, Status};

use crate::proto::peer_client::PeerClient;
use crate::proto::{Batch, Question};
use crate::tls::Credentials;
use crate::{Handler, MAX_MESSAGE_BYTES, Network, NoReply, Service, dispatch, inbound};

pub(crate) const SENDER_HEADER: &str = "tideline-sender";
pub(crate) const STREAM_WINDOW_BYTES: u32 = 4 << 20;
pub(crate) const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// A busy connection that stays silent is pinged and then replaced. Left to itself, TCP backs off
/// for minutes after a partition.
const PING_AFTER: Duration = Duration::from_secs(3);
const PING_TIMEOUT: Duration = Duration::from_secs(4);
/// An unused stream is closed, so that an idle cluster sends no pings.
const STREAM_IDLE_LIMIT: Duration = Duration::from_secs(20);
/// Frames beyond this many waiting for one peer are dropped.
const MAX_QUEUED_FRAMES: usize = 16_384;
const BATCH_BYTES: usize = 256 << 10;

pub struct TlsNetwork {
    me: NodeId,
    credentials: Credentials,
    runtime: Handle,
    listener: Mutex<Option<TcpListener>>,
    handler: OnceLock<Arc<dyn Handler>>,
    peers: Mutex<HashMap<NodeId, Peer>>,
}

#[derive(Default)]
struct Peer {
    address: String,
    /// By [`lane`].
    connections: [Option<PeerClient<Channel>>; 3],
    frames: Option<mpsc::Sender<Bytes>>,
}

/// Which connection a service uses. Small urgent messages never wait behind a bulk load or a copy.
fn lane(service: Service) -> usize {
    match service {
        Service::Log | Service::Search => 0,
        Service::Replication => 1,
        Service::Copy => 2,
    }
}

impl TlsNetwork {
    /// Takes the port. Peers get no answer until [`serve`](Self::serve).
    pub async fn bind(me: NodeId, listen: &str, credentials: Credentials) -> io::Result<Arc<Self>> {
        Ok(Self::on(me, TcpListener::bind(listen).await?, credentials))
    }

    pub fn on(me: NodeId, listener: TcpListener, credentials: Credentials) -> Arc<Self> {
        let (listener, runtime) = (Mutex::new(Some(listener)), Handle::current());
        Arc::new(Self {
            me,
            credentials,
            runtime,
            listener,
            handler: OnceLock::new(),
            peers: Mutex::default(),
        })
    }

    pub fn serve(&self, handler: Arc<dyn Handler>) -> io::Result<()> {
        let listener = self.listener.lock().take().expect("a network is served once");
        inbound::listen(listener, &self.credentials, self.handler.get_or_init(|| handler).clone())
    }

    fn connection(&self, to: NodeId, peer: &mut Peer, service: Service) -> Option<PeerClient<Channel>> {
        let slot = &mut peer.connections[lane(service)];
        if slot.is_none() {
            let connected = self.connect(to, &peer.address);
            *slot = connected.inspect_err(|error| tracing::warn!(%to, %error, "can't address a peer")).ok();
        }
        slot.clone()
    }

    fn connect(&self, to: NodeId, address: &str) -> Result<PeerClient<Channel>, tonic::transport::Error> {
        let _runtime = self.runtime.enter();
        let channel = Endpoint::from_shared(format!("https://{address}"))?
            .tls_config(self.credentials.as_client_of(to).timeout(CONNECT_TIMEOUT))?
            .connect_timeout(CONNECT_TIMEOUT)
            .http2_keep_alive_interval(PING_AFTER)
            .keep_alive_timeout(PING_TIMEOUT)
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .connect_lazy();
        Ok(PeerClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES))
    }

    fn signed<T>(&self, message: T) -> Request<T> {
        let mut request = Request::new(message);
        crate::release::stamp(&mut request);
        request.metadata_mut().insert(SENDER_HEADER, self.me.0.into());
        request
    }

    async fn call_peer(&self, to: NodeId, service: Service, payload: Bytes) -> Result<Bytes, NoReply> {
        if to == self.me {
            return dispatch(self.handler.get().ok_or(NoReply::NotSent)?.clone(), to, service, payload).await;
        }
        let connection = self.peers.lock().get_mut(&to).and_then(|peer| self.connection(to, peer, service));
        let question = self.signed(Question { service: service as u32, payload });
        match connection.ok_or(NoReply::NotSent)?.call(question).await {
            Ok(reply) => Ok(reply.into_inner().payload),
            Err(status) if failed_to_connect(&status) => Err(NoReply::NotSent),
            Err(_) => Err(NoReply::Lost),
        }
    }

    /// Starts the task that carries frames to `to` until the stream breaks or falls idle.
    fn open_stream(&self, to: NodeId, peer: &mut Peer) -> Option<mpsc::Sender<Bytes>> {
        let handler = self.handler.get()?.clone();
        let (sender, mut queue) = mpsc::channel(MAX_QUEUED_FRAMES);
        if to == self.me {
            self.runtime.spawn(async move {
                while let Some(frame) = queue.recv().await {
                    handler.frame(to, frame);
                }
            });
            return Some(sender);
        }
        let mut connection = self.connection(to, peer, Service::Search)?;
        let request = self.signed(batches(queue));
        self.runtime.spawn(async move {
            if connection.frames(request).await.is_err() {
                handler.link_lost(to);
            }
        });
        Some(sender)
    }
}

/// Everything that is waiting goes in one batch, so batches grow with the load and add no delay.
fn batches(queue: mpsc::Receiver<Bytes>) -> impl Stream<Item = Batch> + Send {
    futures::stream::unfold(queue, |mut queue| async move {
        let first = match tokio::time::timeout(STREAM_IDLE_LIMIT, queue.recv()).await {
            Ok(frame) => frame?,
            Err(_) => {
                queue.close();
                queue.recv().await?
            }
        };
        let mut bytes = first.len();
        let mut frames = vec![first];
        while bytes < BATCH_BYTES
            && let Ok(frame) = queue.try_recv()
        {
            bytes += frame.len();
            frames.push(frame);
        }
        Some((Batch { frames }, queue))
    })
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
        let mut peers = self.peers.lock();
        let peer = peers.entry(node).or_default();
        if peer.address != address {
            *peer = Peer { address: address.to_owned(), ..Peer::default() };
        }
    }

    async fn call(
        &self,
        to: NodeId,
        service: Service,
        request: Bytes,
        timeout: Duration,
    ) -> Result<Bytes, NoReply> {
        tokio::time::timeout(timeout, self.call_peer(to, service, request))
            .await
            .unwrap_or(Err(NoReply::Lost))
    }

    fn send(&self, to: NodeId, mut frame: Bytes) {
        let mut peers = self.peers.lock();
        let peer = peers.entry(to).or_default();
        if let Some(stream) = &peer.frames {
            match stream.try_send(frame) {
                Ok(()) | Err(TrySendError::Full(_)) => return,
                Err(TrySendError::Closed(unsent)) => frame = unsent,
            }
        }
        peer.frames = self.open_stream(to, peer);
        if let Some(stream) = &peer.frames {
            _ = stream.try_send(frame);
        }
    }
}
