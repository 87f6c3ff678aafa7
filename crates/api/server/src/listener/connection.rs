//! Serves one client connection. Its first bytes tell whether it speaks HTTP/1.1 or HTTP/2, with or
//! without TLS.

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::header::CONNECTION;
use axum::http::{HeaderValue, Method, Request, Response, Version};
use futures::future::OptionFuture;
use http_body_util::BodyExt;
use hyper::body::{Body, Bytes, Frame, Incoming};
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use parking_lot::Mutex;
use tideline_transport::Ticket;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};
use tokio_io_timeout::TimeoutStream;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tower_service::Service;

use super::buffers::{Buffers, LEAST_BUFFER_BYTES, STREAM_WINDOW_BYTES};
use super::intake::{Intake, MAX_STREAMS, RequestMemory, Reservation};
use super::socket::Socket;
use super::stranger::{Metered, Stranger};
use super::streams::{AnswerBytes, Expiry, Streams};

/// The limit on an HTTP/2 request's headers after decompression. A few compressed bytes can expand
/// to all of it.
const HEADER_LIST_BYTES: u32 = 16 << 10;
/// The connection's window is far larger than a stream's, so that bodies which are waiting to be
/// read don't block the others.
const CONNECTION_WINDOW_BYTES: u32 = 64 << 20;
/// The connection is closed if more requests than this are cancelled before the node has seen them.
/// The limit is high because a node that wakes from a pause finds many that their senders gave up
/// on.
const MAX_CANCELLED_UNSEEN: usize = 1024;
/// How long a graceful close may take. An HTTP/2 client that has stopped reading would never
/// acknowledge it.
const CLOSE_WITHIN: Duration = Duration::from_millis(500);
/// Over HTTP/1.1 a request runs in the task of its connection, and the two wake each other to pass the body on.
const HTTP1_REPEATS: u32 = 2;

/// How long a request waited for async threads, to have its headers decoded and then to begin.
#[derive(Clone, Copy)]
pub(crate) struct ThreadWait(pub Duration);

/// What is needed to serve the requests of one client's connection.
pub(super) struct Connection {
    pub from: SocketAddr,
    pub router: Router,
    pub stream_permits: Arc<Semaphore>,
    pub request_memory: RequestMemory,
    pub buffers: Buffers,
    pub idle: Duration,
    pub stopping: CancellationToken,
}

impl Connection {
    pub async fn run(self, stream: TcpStream, ticket: Ticket, tls: Option<TlsAcceptor>) {
        // A socket that has just been accepted counts as readable, so only a look shows that something has come.
        let mut first_byte = [0];
        let seat = tokio::select! {
            biased;
            seat = ticket.seat(stream.peek(&mut first_byte)) => seat,
            () = sleep(self.idle) => None,
            () = self.stopping.cancelled() => None,
        };
        let Some(seat) = seat else { return };
        stream.set_nodelay(true).ok();
        let evicted = seat.evicted();
        let streams = Streams::new(self.stream_permits.clone(), Stranger::new(seat, self.buffers.clone()));
        tokio::select! {
            biased;
            () = evicted => {}
            // It is boxed so that a connection which only waits stays small.
            () = Box::pin(self.serve(Socket::new(stream), streams, tls)) => {}
        }
    }

    async fn serve(self, socket: Socket, streams: Arc<Streams>, tls: Option<TlsAcceptor>) {
        let mut stream = TimeoutStream::new(socket.clone());
        stream.set_write_timeout(Some(self.idle));
        let stream = Box::pin(stream);
        let Some(tls) = tls else { return self.speak_http(stream, socket, streams).await };
        if let Some(Ok(Ok(stream))) =
            self.stopping.run_until_cancelled(timeout(self.idle, tls.accept(stream))).await
        {
            self.speak_http(stream, socket, streams).await;
        }
    }

    async fn speak_http(
        self,
        stream: impl AsyncRead + AsyncWrite + Unpin + 'static,
        socket: Socket,
        streams: Arc<Streams>,
    ) {
        let intake = Intake::new(self.request_memory.clone(), self.buffers.clone());
        let large_frames = Mutex::new(self.buffers.reserve_large_frames());
        let protocols = protocols(self.buffers.read_bytes(), large_frames.lock().is_some());
        let service = service_fn(|request: Request<Incoming>| {
            // Only now is it known which protocol the client speaks.
            large_frames.lock().take_if(|_| request.version() != Version::HTTP_2);
            self.take_request(request, &intake, &streams, &socket)
        });
        let stream = Metered::new(stream, streams.stranger.clone(), intake.clone());
        let idle = self.idle;
        // Any other connection wakes itself on purpose, so that its requests run before more is read.
        let repeats = || if streams.stranger.flows_freely() { HTTP1_REPEATS } else { 0 };
        let mut connection = pin!(protocols.serve_connection(TokioIo::new(stream), service));
        tokio::select! {
            biased;
            _ = intake.drive(connection.as_mut(), repeats) => return,
            expiry = streams.expired(idle) => if let Expiry::Stalled = expiry { return },
            () = self.stopping.cancelled() => {}
        }
        connection.as_mut().graceful_shutdown();
        let has_ended = async {
            // Wait a moment first, since a request may already be on its way.
            sleep(CLOSE_WITHIN).await;
            streams.drained(CLOSE_WITHIN, idle).await
        };
        tokio::select! {
            _ = intake.drive(connection, repeats) => {}
            () = has_ended => {}
        }
    }

    /// Counts a request at the moment at which it is handed over, before its future runs.
    fn take_request(
        &self,
        request: Request<Incoming>,
        intake: &Arc<Intake>,
        streams: &Arc<Streams>,
        socket: &Socket,
    ) -> impl Future<
        Output = Result<Response<impl Body<Data = AnswerBytes, Error = axum::Error> + use<>>, h2::Error>,
    > + use<> {
        let mut request = intake.watch_body(request.map(axum::body::Body::new));
        request.extensions_mut().insert(self.from);
        let charged_bytes = streams.stranger.note_request(&request);
        let pause = streams.stranger.pause();
        let must_reserve = streams.stranger.is_admitted() && request.version() == Version::HTTP_2;
        let reservation = must_reserve.then(|| intake.reserve(&mut request)).flatten();
        let is_multiplexed = request.version() == Version::HTTP_2;
        let outlives_stream = is_multiplexed && is_write(&request);
        let watched = (!is_multiplexed && !is_write(&request)).then(|| socket.clone());
        let request = (reservation.is_some() || !must_reserve).then_some(request);
        let (router, streams) = (self.router.clone(), streams.clone());
        let arrived_at = Instant::now() - intake.waker.last_wait();
        async move {
            let mut request = request.ok_or(h2::Reason::REFUSED_STREAM)?;
            request.extensions_mut().insert(ThreadWait(arrived_at.elapsed()));
            // The request is now counted or refused, so the next ones may be decoded.
            drop(pause);
            let stranger = streams.stranger.clone();
            let answer = answer(router, streams, watched, request, charged_bytes, reservation);
            if outlives_stream { detached(answer, &stranger).await } else { answer.await }
        }
    }
}

/// Runs an answer in a task of its own, since HTTP/2 drops a request at a reset or a hang-up. The task
/// keeps the request's permit and memory, so resets make no room for more. It ends with an eviction,
/// which takes a stranger's memory back.
async fn detached<T: Send + 'static>(
    answer: impl Future<Output = Result<T, h2::Error>> + Send + 'static,
    stranger: &Stranger,
) -> Result<T, h2::Error> {
    let evicted = stranger.evicted();
    let task = tokio::spawn(async move {
        tokio::select! {
            biased;
            () = evicted => Err(h2::Reason::CANCEL.into()),
            answer = answer => answer,
        }
    });
    task.await.unwrap_or_else(|_| Err(h2::Reason::INTERNAL_ERROR.into()))
}

fn protocols(buffer_bytes: u64, allows_large_frames: bool) -> auto::Builder<TokioExecutor> {
    let mut protocols = auto::Builder::new(TokioExecutor::new());
    // With `writev`, hyper keeps the response's own buffer instead of copying it, so its memory
    // stays reserved until it is sent. Without `half_close`, it would drop any request as soon as
    // its client had gone, even a write that had arrived whole.
    protocols.http1().max_buf_size(buffer_bytes as usize).writev(true).half_close(true);
    protocols
        .http2()
        .max_concurrent_streams(MAX_STREAMS)
        .max_header_list_size(HEADER_LIST_BYTES)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(if allows_large_frames { STREAM_WINDOW_BYTES } else { LEAST_BUFFER_BYTES as u32 })
        .max_pending_accept_reset_streams(MAX_CANCELLED_UNSEEN);
    protocols
}

/// A write needs no watching: if its client hangs up before the body's end, reading the body fails.
fn is_write<B>(request: &Request<B>) -> bool {
    request.method() == Method::POST
        && matches!(request.uri().path().rsplit('/').next(), Some("write" | "load" | "patch" | "purge"))
}

/// Routes one request. If there is no room for it, the stream is reset with `REFUSED_STREAM`, which
/// tells the client that it had no effect. An error in JSON would not do, because the node would
/// have to hold it until the client read it. A hang-up of the `watched` socket ends the request.
async fn answer(
    mut router: Router,
    streams: Arc<Streams>,
    watched: Option<Socket>,
    request: axum::extract::Request,
    charged_bytes: u64,
    reservation: Option<Reservation>,
) -> Result<Response<impl Body<Data = AnswerBytes, Error = axum::Error>>, h2::Error> {
    let is_multiplexed = request.version() == Version::HTTP_2;
    let stream =
        streams.open(is_multiplexed, charged_bytes, reservation).ok_or(h2::Reason::REFUSED_STREAM)?;
    let stranger = streams.stranger.clone();
    let note_taken =
        move |frame: &Frame<Bytes>| stranger.note_body_taken(frame.data_ref().map_or(0, Bytes::len) as u64);
    let mut request = request.map(|body| body.inspect_frame(note_taken));
    request.extensions_mut().insert(streams.clone());
    super::names::move_into_path(&mut request);
    let Ok(mut response) = tokio::select! {
        biased;
        response = router.call(request) => response,
        Some(()) = OptionFuture::from(watched.as_ref().map(Socket::hung_up)) => return Err(h2::Reason::CANCEL.into()),
    };
    // Its seat or its room would otherwise keep the next client out.
    if !is_multiplexed && streams.stranger.lacks_room() {
        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    stream.wait_for_client();
    let stream = Arc::new(stream);
    let watch = move |bytes| AnswerBytes { bytes, stream: stream.clone() };
    Ok(response.map(|body| body.map_frame(move |frame| frame.map_data(&watch))))
}
