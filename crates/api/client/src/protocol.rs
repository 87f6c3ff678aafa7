//! Chooses between HTTP/1.1 and HTTP/2. With HTTP/2, all requests to a node share one connection,
//! so a burst of them needs no new handshakes.
//!
//! Over TLS, the handshake negotiates the protocol. Without TLS there is no negotiation, and a
//! proxy may not speak HTTP/2. So requests use HTTP/1.1 until a probe in the
//! background has been answered in HTTP/2.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use reqwest::{Certificate, ClientBuilder, Url};

/// A crowded node closes a connection after 7 idle seconds, and a request that met that would get no answer.
const KEEP_IDLE_FOR: Duration = Duration::from_secs(5);
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection that has requests in flight and falls silent is pinged, and replaced if it doesn't
/// answer. Otherwise every later request would be stuck on it for as long as TCP keeps retrying.
const PING_AFTER: Duration = Duration::from_secs(10);
const PING_TIMEOUT: Duration = Duration::from_secs(30);
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 64 << 20;
const FRAME_BYTES: u32 = 256 << 10;

/// Which version of HTTP a client uses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Protocol {
    /// HTTP/2 if the node speaks it, and otherwise HTTP/1.1.
    #[default]
    Auto,
    /// HTTP/1.1, with a connection for each request in flight.
    Http1,
}

/// The connections to one node.
#[derive(Debug)]
pub(crate) struct Connections {
    pub protocol: Protocol,
    /// The certificate authorities to trust instead of the public ones.
    pub authorities: Option<Vec<Certificate>>,
    usual: reqwest::Client,
    /// The client for HTTP/2 without TLS, if that may be used.
    cleartext: Option<reqwest::Client>,
    has_probed: AtomicBool,
    speaks_http2: AtomicBool,
}

impl Connections {
    pub fn new(
        node: &Url,
        protocol: Protocol,
        authorities: Option<Vec<Certificate>>,
    ) -> reqwest::Result<Arc<Self>> {
        let mut usual = builder().tls_built_in_root_certs(authorities.is_none());
        for authority in authorities.iter().flatten() {
            usual = usual.add_root_certificate(authority.clone());
        }
        if protocol == Protocol::Http1 {
            usual = usual.http1_only();
        }
        let may_upgrade = protocol == Protocol::Auto && node.scheme() == "http";
        let cleartext =
            may_upgrade.then(|| builder().tls_built_in_root_certs(false).http2_prior_knowledge().build());
        Ok(Arc::new(Self {
            protocol,
            authorities,
            usual: usual.build()?,
            cleartext: cleartext.transpose()?,
            has_probed: AtomicBool::new(false),
            speaks_http2: AtomicBool::new(false),
        }))
    }

    pub fn for_next_request(self: &Arc<Self>, node: &Url) -> &reqwest::Client {
        let Some(cleartext) = &self.cleartext else { return &self.usual };
        if self.speaks_http2.load(Relaxed) {
            return cleartext;
        }
        if !self.has_probed.swap(true, Relaxed) {
            tokio::spawn(self.clone().probe(cleartext.get(probe_url(node))));
        }
        &self.usual
    }

    async fn probe(self: Arc<Self>, request: reqwest::RequestBuilder) {
        match request.timeout(PROBE_TIMEOUT).send().await {
            Ok(_) => self.speaks_http2.store(true, Relaxed),
            // The node is down, which says nothing about its protocols, so probe again later.
            Err(error) if error.is_connect() || error.is_timeout() => self.has_probed.store(false, Relaxed),
            Err(error) => tracing::debug!(%error, "the node doesn't speak HTTP/2"),
        }
    }
}

fn probe_url(node: &Url) -> Url {
    let mut url = node.clone();
    url.path_segments_mut().expect("a URL with a host has a path").pop_if_empty().push("livez");
    url
}

fn builder() -> ClientBuilder {
    reqwest::Client::builder()
        .no_proxy()
        .redirect(reqwest::redirect::Policy::none())
        .pool_idle_timeout(KEEP_IDLE_FOR)
        .http2_keep_alive_interval(PING_AFTER)
        .http2_keep_alive_timeout(PING_TIMEOUT)
        .http2_initial_stream_window_size(STREAM_WINDOW_BYTES)
        .http2_initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .http2_max_frame_size(FRAME_BYTES)
}

#[cfg(test)]
mod tests {
    use hyper::service::service_fn;
    use hyper_util::rt::{TokioExecutor, TokioIo};
    use hyper_util::server::conn::auto;
    use reqwest::Version;
    use tokio::net::TcpListener;

    use super::*;

    async fn serve(listener: TcpListener, protocols: auto::Builder<TokioExecutor>) {
        while let Ok((stream, _)) = listener.accept().await {
            let empty = |_| std::future::ready(Ok::<_, std::io::Error>(hyper::Response::new(String::new())));
            let service = service_fn(empty);
            tokio::spawn(protocols.serve_connection(TokioIo::new(stream), service).into_owned());
        }
    }

    /// The HTTP version of a request that is sent after any probe has finished.
    async fn settled_version(protocols: auto::Builder<TokioExecutor>, protocol: Protocol) -> Version {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let node: Url = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
        tokio::spawn(serve(listener, protocols));
        let connections = Connections::new(&node, protocol, None).unwrap();
        let send =
            async || connections.for_next_request(&node).get(node.clone()).send().await.unwrap().version();
        assert_eq!(send().await, Version::HTTP_11);
        while Arc::strong_count(&connections) > 1 {
            tokio::task::yield_now().await;
        }
        send().await
    }

    #[tokio::test]
    async fn a_connection_is_not_used_once_a_crowded_node_may_be_closing_it() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let node = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(async move {
            while let Ok((stream, peer)) = listener.accept().await {
                let name = move |_| {
                    std::future::ready(Ok::<_, std::io::Error>(hyper::Response::new(peer.to_string())))
                };
                let protocols = auto::Builder::new(TokioExecutor::new());
                tokio::spawn(protocols.serve_connection(TokioIo::new(stream), service_fn(name)).into_owned());
            }
        });
        let check = async |builder: ClientBuilder| {
            let client = builder.build().unwrap();
            let own_address = async || client.get(&node).send().await.unwrap().text().await.unwrap();
            let first = own_address().await;
            tokio::time::sleep(Duration::from_secs(6)).await;
            assert_ne!(own_address().await, first);
        };
        tokio::join!(check(builder()), check(builder().http2_prior_knowledge()));
    }

    #[tokio::test]
    async fn http2_is_used_only_where_it_is_wanted_and_answered() {
        let both = || auto::Builder::new(TokioExecutor::new());
        assert_eq!(settled_version(both(), Protocol::Auto).await, Version::HTTP_2);
        assert_eq!(settled_version(both(), Protocol::Http1).await, Version::HTTP_11);
        assert_eq!(settled_version(both().http1_only(), Protocol::Auto).await, Version::HTTP_11);
    }
}
