//! The listening socket. It terminates TLS, and limits the number of connections and how long one
//! may stay idle.

mod buffers;
mod connection;
mod intake;
mod names;
mod places;
mod socket;
mod stranger;
mod streams;
mod trailers;
mod unread;
mod waking;

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use rustix::process::{Resource, getrlimit};
use tideline_model::{Error, ErrorCode};
use tideline_runtime::{Failures, Memory};
use tideline_scheduler::Admission;
use tideline_transport::{Lobby, Porch};
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::Semaphore;
use tokio::time::sleep;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use buffers::Buffers;
pub(crate) use buffers::keep_until_read;
use connection::Connection;
pub(crate) use connection::ThreadWait;
use intake::RequestMemory;
pub(crate) use names::{NAMES_IN_QUERIES, describe_names_in_queries};
use places::Places;
pub(crate) use streams::{Streams, reserve_read_ahead};

/// How many connections may wait to be accepted. Beyond that the kernel drops the SYN, and the
/// client loses a second before it resends it.
const BACKLOG: u32 = 4096;
/// Accepting can fail for a while, such as when the process has no file descriptor left, so the
/// loop must not spin.
const PAUSE_AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(100);
/// Connections that have shown no key share this fraction of the memory limit.
const STRANGERS_DIVISOR: u64 = 16;
/// Those that have sent nothing, or wait to be read, share this fraction besides.
const PORCH_DIVISOR: u64 = 32;
/// What a connection is taken to hold before it has sent anything, and how much more with TLS.
const CONNECTION_BYTES: u64 = 64 << 10;
const TLS_BYTES: u64 = 128 << 10;
/// A connection is not closed for a newer one until it has had this long to show a key. So a burst
/// of clients waits to be read.
const TIME_TO_SHOW_KEY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
struct Limits {
    /// The limit on the open connections of one address. Further ones wait.
    connections: usize,
    /// So many more are kept for other addresses.
    spare: usize,
    /// The limit on HTTP/2 requests in flight, over all authenticated connections. Further ones are
    /// refused.
    streams: usize,
    /// How long a client may take over a handshake, over the headers of its next request, or to
    /// read more of a response.
    idle: Duration,
}

/// The idle timeout is longer than the 90 s for which common clients keep a connection. The client
/// therefore closes it first, and never sends a request just as the node hangs up.
const LIMITS: Limits =
    Limits { connections: 8192, spare: 1024, streams: 16_384, idle: Duration::from_secs(100) };

/// A bound socket for the HTTP API, with or without TLS.
pub struct Listener {
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    limits: Limits,
}

impl Listener {
    pub async fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        // Clients may take only five eighths of the file descriptors, so that the node can still open its
        // files and reach its peers.
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let connections = (descriptors / 2).min(LIMITS.connections as u64) as usize;
        Ok(Self {
            listener: socket.listen(BACKLOG)?,
            tls: None,
            limits: Limits { connections, spare: connections.div_ceil(8), ..LIMITS },
        })
    }

    /// Turns on TLS. Both files are in PEM, and `chain` begins with the node's own certificate.
    pub fn with_tls(self, chain: &Path, key: &Path) -> io::Result<Self> {
        let chain =
            CertificateDer::pem_file_iter(chain).and_then(Iterator::collect).map_err(io::Error::other)?;
        // The parser's error is dropped, because it may quote a line of the private key.
        let key = PrivateKeyDer::from_pem_slice(&std::fs::read(key)?)
            .map_err(|_| io::Error::other("the file holds no private key in PEM"))?;
        let config = ServerConfig::builder_with_provider(tideline_transport::tls::cryptography().into())
            .with_safe_default_protocol_versions()
            .and_then(|config| config.with_no_client_auth().with_single_cert(chain, key));
        let mut config = config.map_err(io::Error::other)?;
        config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into(), b"http/1.0".into()];
        Ok(Self { tls: Some(Arc::new(config).into()), ..self })
    }

    pub fn url(&self) -> io::Result<String> {
        Ok(format!("{}://{}", if self.tls.is_some() { "https" } else { "http" }, self.listener.local_addr()?))
    }

    /// Accepts connections for ever, and runs each as one of `tasks`. Once `stopping` is cancelled,
    /// each connection ends after its running requests.
    pub(crate) async fn serve(
        &self,
        router: Router,
        tasks: &TaskTracker,
        stopping: &CancellationToken,
        failures: &Failures,
        memory: &Memory,
        admission: &Admission,
    ) -> ! {
        let stream_permits = Arc::new(Semaphore::new(self.limits.streams));
        let request_memory = RequestMemory::new(memory);
        let buffers = Buffers::new(memory.clone());
        let lobby = Lobby::new(memory.limit_bytes() / STRANGERS_DIVISOR, TIME_TO_SHOW_KEY);
        let seat_bytes = CONNECTION_BYTES + if self.tls.is_some() { TLS_BYTES } else { 0 };
        let porch = Porch::new(memory.limit_bytes() / PORCH_DIVISOR, lobby, seat_bytes);
        let mut places = Places::new(self.limits.connections, self.limits.spare, porch);
        loop {
            let (stream, from) = match self.listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    failures.report(
                        "accept",
                        &Error::new(ErrorCode::Overloaded, format!("accepting a client: {error}")),
                    );
                    sleep(PAUSE_AFTER_FAILED_ACCEPT).await;
                    continue;
                }
            };
            admission.note_connection();
            let Some(entry) = places.enter(from.ip()).await else { continue };
            let (router, stopping) = (router.clone(), stopping.clone());
            let (stream_permits, request_memory) = (stream_permits.clone(), request_memory.clone());
            let (buffers, idle) = (buffers.clone(), self.limits.idle);
            let connection =
                Connection { from, router, stream_permits, request_memory, buffers, idle, stopping };
            let tls = self.tls.clone();
            tasks.spawn(async move {
                if let Some((ticket, _place)) = connection.stopping.run_until_cancelled(entry).await {
                    connection.run(stream, ticket, tls).await;
                }
            });
        }
    }
}

#[cfg(test)]
mod tests;
