//! One client's connection, in HTTP/1.1 or HTTP/2. Its first bytes tell which, with TLS or without.

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::{Request, Response, Version};
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_io_timeout::TimeoutStream;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tower_service::Service;

use super::streams::{AnswerBytes, Streams};

/// For the head of an HTTP/1.1 request, and what is read ahead of its body.
const BUFFER_BYTES: usize = 128 << 10;
/// For the head of an HTTP/2 request once it is unpacked. A few bytes can stand for all of them.
const HEADER_LIST_BYTES: u32 = 16 << 10;
/// Enough for a proxy, or a load generator, to send all of a busy node's requests on one connection.
const MAX_STREAMS: u32 = 4096;
/// What is read ahead of one body. It also caps an upload at this much for each round trip.
const STREAM_WINDOW_BYTES: u32 = 256 << 10;
/// Far more than a stream's, so that bodies which wait to be read don't hold up the others.
const CONNECTION_WINDOW_BYTES: u32 = 64 << 20;
/// A node that wakes from a pause finds many requests that their senders gave up on. More close the connection.
const MAX_CANCELLED_UNSEEN: usize = 1024;
/// An HTTP/2 client that isn't reading never acknowledges the end of its connection, so it gets only this long.
const CLOSE_WITHIN: Duration = Duration::from_millis(500);

pub(super) struct Connection {
    pub from: SocketAddr,
    pub router: Router,
    pub streams: Arc<Streams>,
    pub idle: Duration,
    pub stopping: CancellationToken,
}

impl Connection {
    pub async fn run(self, stream: TcpStream, tls: Option<TlsAcceptor>) {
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

    async fn speak_http(self, stream: impl AsyncRead + AsyncWrite + Unpin + 'static) {
        let Self { from, router, streams, idle, stopping } = self;
        let service = service_fn(|mut request: Request<Incoming>| {
            request.extensions_mut().insert(from);
            answer(router.clone(), streams.clone(), request)
        });
        let protocols = protocols();
        let mut connection = pin!(protocols.serve_connection(TokioIo::new(stream), service));
        tokio::select! {
            biased;
            _ = connection.as_mut() => return,
            () = streams.stalled_for(idle) => return,
            () = streams.idle_for(idle) => {}
            () = stopping.cancelled() => {}
        }
        connection.as_mut().graceful_shutdown();
        let has_ended = async {
            // A request may be on its way just now.
            tokio::time::sleep(CLOSE_WITHIN).await;
            streams.idle_for(CLOSE_WITHIN).await
        };
        tokio::select! {
            _ = connection => {}
            () = streams.stalled_for(idle) => {}
            () = has_ended => {}
        }
    }
}

fn protocols() -> auto::Builder<TokioExecutor> {
    let mut protocols = auto::Builder::new(TokioExecutor::new());
    // With `writev` an answer is not copied, so its share of memory is held until it is sent.
    protocols.http1().max_buf_size(BUFFER_BYTES).writev(true);
    protocols
        .http2()
        .max_concurrent_streams(MAX_STREAMS)
        .max_header_list_size(HEADER_LIST_BYTES)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(STREAM_WINDOW_BYTES)
        .max_pending_accept_reset_streams(MAX_CANCELLED_UNSEEN);
    protocols
}

/// A request that there is no room for is reset with `REFUSED_STREAM`, which tells its client that it had no effect.
/// An error in JSON would itself have to be held until the client took it.
async fn answer(
    mut router: Router,
    streams: Arc<Streams>,
    mut request: Request<Incoming>,
) -> Result<Response<impl Body<Data = AnswerBytes, Error = axum::Error>>, h2::Error> {
    let stream = streams.open(request.version() == Version::HTTP_2).ok_or(h2::Reason::REFUSED_STREAM)?;
    request.extensions_mut().insert(streams);
    let Ok(response) = router.call(request).await;
    stream.wait_for_client();
    let stream = Arc::new(stream);
    let watch = move |bytes| AnswerBytes { bytes, stream: stream.clone() };
    Ok(response.map(|body| body.map_frame(move |frame| frame.map_data(&watch))))
}
