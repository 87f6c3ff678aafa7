//! Connections: TLS, and bounds on how many there are and how long one may do nothing.

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::{Extension, Router};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustix::process::{Resource, getrlimit};
use tideline_host::Failures;
use tideline_model::{Error, ErrorCode};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_io_timeout::TimeoutStream;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tower_layer::Layer;

/// Connections that may wait to be accepted. Beyond it, a client loses a second to a resent SYN.
const BACKLOG: u32 = 4096;
/// For a request's head, and what is read ahead of a body.
const BUFFER_BYTES: usize = 128 << 10;
/// As when the process has no file descriptor left.
const PAUSE_AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
struct Limits {
    /// Further ones wait to be accepted.
    connections: usize,
    /// For a handshake, for the next request's whole head, and for a client to take more of an answer.
    idle: Duration,
}

/// Longer than the 90 s for which common clients keep a connection, so it is they who close it, and
/// no request is sent just as the node hangs up.
const LIMITS: Limits = Limits { connections: 8192, idle: Duration::from_secs(100) };

pub struct Port {
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    limits: Limits,
}

impl Port {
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
        let config = ServerConfig::builder_with_provider(tideline_wire::tls::cryptography().into())
            .with_safe_default_protocol_versions()
            .and_then(|config| config.with_no_client_auth().with_single_cert(chain, key));
        Ok(Self { tls: Some(Arc::new(config.map_err(io::Error::other)?).into()), ..self })
    }

    pub fn url(&self) -> io::Result<String> {
        Ok(format!("{}://{}", if self.tls.is_some() { "https" } else { "http" }, self.listener.local_addr()?))
    }

    /// Each connection is one of `tasks`. Once `stopping`, they end after their running request.
    pub(crate) async fn serve(
        &self,
        router: Router,
        tasks: &TaskTracker,
        stopping: &CancellationToken,
        failures: &Failures,
    ) -> ! {
        let places = Arc::new(Semaphore::new(self.limits.connections));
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
            let (router, stopping) = (router.clone(), stopping.clone());
            let connection = Connection { from, router, idle: self.limits.idle, stopping };
            let running = connection.run(stream, self.tls.clone());
            tasks.spawn(async move { (running.await, place) });
        }
    }
}

struct Connection {
    from: SocketAddr,
    router: Router,
    idle: Duration,
    stopping: CancellationToken,
}

impl Connection {
    async fn run(self, stream: TcpStream, tls: Option<TlsAcceptor>) {
        stream.set_nodelay(true).ok();
        let mut stream = TimeoutStream::new(stream);
        stream.set_write_timeout(Some(self.idle));
        let stream = Box::pin(stream);
        let Some(tls) = tls else { return self.speak_http(stream).await };
        if let Some(Ok(Ok(stream))) =
            self.stopping.run_until_cancelled(timeout(self.idle, tls.accept(stream))).await
        {
            self.speak_http(stream).await;
        }
    }

    async fn speak_http(self, stream: impl AsyncRead + AsyncWrite + Unpin) {
        let mut http = http1::Builder::new();
        // With `writev` an answer is not copied, so its share of memory is held until it is sent.
        http.timer(TokioTimer::new()).header_read_timeout(self.idle).max_buf_size(BUFFER_BYTES).writev(true);
        let service = TowerToHyperService::new(Extension(self.from).layer(self.router));
        let mut connection = pin!(http.serve_connection(TokioIo::new(stream), service));
        if self.stopping.run_until_cancelled(connection.as_mut()).await.is_none() {
            connection.as_mut().graceful_shutdown();
            connection.await.ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use axum::routing::get;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn a_client_that_stalls_at_any_point_loses_its_place_to_the_next() {
        let limits = Limits { connections: 1, idle: Duration::from_millis(200) };
        let port = Port { limits, ..Port::bind(([127, 0, 0, 1], 0).into()).await.unwrap() };
        let address = port.listener.local_addr().unwrap();
        let router = Router::new().route("/large", get(|| async { vec![0u8; 64 << 20] }));
        tokio::spawn(async move {
            port.serve(router, &TaskTracker::new(), &CancellationToken::new(), &Failures::default()).await
        });

        let mut stalled = Vec::new();
        for sent in ["", "GET / HT", "GET / HTTP/1.1\r\n\r\n", "GET /large HTTP/1.1\r\n\r\n"] {
            stalled.push(TcpStream::connect(address).await.unwrap());
            stalled.last_mut().unwrap().write_all(sent.as_bytes()).await.unwrap();
        }
        let began = std::time::Instant::now();
        let mut last = TcpStream::connect(address).await.unwrap();
        last.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        assert_eq!(timeout(Duration::from_secs(120), last.read_u8()).await.unwrap().unwrap(), b'H');
        assert!(began.elapsed() >= limits.idle, "it was served while another held the only place");
    }
}
