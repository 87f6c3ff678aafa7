//! The listening socket: TLS, and bounds on how many connections there are and how long one may do nothing.

mod connection;
mod streams;

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use rustix::process::{Resource, getrlimit};
use tideline_model::{Error, ErrorCode};
use tideline_runtime::Failures;
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::Semaphore;
use tokio::time::sleep;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use connection::Connection;
pub(crate) use streams::Streams;

/// Connections that may wait to be accepted. Beyond it, a client loses a second to a resent SYN.
const BACKLOG: u32 = 4096;
/// As when the process has no file descriptor left.
const PAUSE_AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
struct Limits {
    /// Further ones wait to be accepted.
    connections: usize,
    /// HTTP/2 requests in flight on all authenticated connections. Further ones are refused.
    streams: usize,
    /// For a handshake, for the next request's whole head, and for a client to take more of an answer.
    idle: Duration,
}

/// Longer than the 90 s for which common clients keep a connection, so it is they who close it, and
/// no request is sent just as the node hangs up.
const LIMITS: Limits = Limits { connections: 8192, streams: 16_384, idle: Duration::from_secs(100) };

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
        // Clients may take only half of the descriptors, or they could keep the node from its files and its peers.
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let connections = (descriptors / 2).min(LIMITS.connections as u64) as usize;
        Ok(Self { listener: socket.listen(BACKLOG)?, tls: None, limits: Limits { connections, ..LIMITS } })
    }

    /// Both files are PEM. `chain` has the node's own certificate first.
    pub fn with_tls(self, chain: &Path, key: &Path) -> io::Result<Self> {
        let chain =
            CertificateDer::pem_file_iter(chain).and_then(Iterator::collect).map_err(io::Error::other)?;
        // The parser's own error may quote a line of the key.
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

    /// Each connection is one of `tasks`. Once `stopping`, they end after their running requests.
    pub(crate) async fn serve(
        &self,
        router: Router,
        tasks: &TaskTracker,
        stopping: &CancellationToken,
        failures: &Failures,
    ) -> ! {
        let places = Arc::new(Semaphore::new(self.limits.connections));
        let stream_permits = Arc::new(Semaphore::new(self.limits.streams));
        loop {
            let place = places.clone().acquire_owned().await;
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
            let router = router.clone();
            let stopping = stopping.clone();
            let streams = Streams::new(stream_permits.clone());
            let connection = Connection { from, router, streams, idle: self.limits.idle, stopping };
            let running = connection.run(stream, self.tls.clone());
            tasks.spawn(async move { (running.await, place) });
        }
    }
}

#[cfg(test)]
mod tests;
