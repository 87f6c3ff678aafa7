//! Bounds the memory of the HTTP/2 requests of clients that have shown a key.
//!
//! HTTP/2 decodes all that it can read before it hands over the first request, and a byte of headers
//! can become hundreds. So a connection is read in turns, after each of which its requests are handed
//! over. Each is reserved at that moment, or is dropped and refused.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use axum::body::{Body, Bytes, HttpBody};
use axum::http::{Request, Uri, Version};
use http_body_util::BodyExt;
use hyper::body::Frame;
use parking_lot::Mutex;
use tideline_runtime::Memory;

use super::buffers::Buffers;
use super::trailers::Found;
use super::unread::UnreadBodies;
use super::waking::TimedWaker;
use crate::budget::{Budget, Portion};

/// The limit on concurrent requests on one connection. It lets a proxy or a load generator send all
/// of a busy node's requests on a single connection.
pub(super) const MAX_STREAMS: u32 = 4096;
/// What is read in one turn can take a few MiB until it is handed over.
const TURN_BYTES: usize = 16 << 10;
/// What a request holds while it waits, and how much more for each header beside its text.
const REQUEST_BYTES: u64 = 16 << 10;
const HEADER_BYTES: u64 = 256;
/// One with few headers holds more than that estimate, so it counts as nearly an ordinary one.
const LEAST_HEADERS_BYTES: u64 = 3584;
/// All requests share this fraction of the memory limit, or enough for one connection's worth of ordinary ones.
const REQUESTS_DIVISOR: u64 = 8;
const ORDINARY_HEADERS_BYTES: u64 = 4 << 10;
/// The most that the trailers of one request can take.
const MOST_TRAILER_BYTES: u64 = 128 << 10;

/// The memory of the HTTP/2 requests on all of a node's connections. Clones share it.
#[derive(Clone)]
pub(super) struct RequestMemory {
    budget: Budget,
    limit_bytes: u64,
}

/// What one connection has read, and what it holds of the [`RequestMemory`].
pub(super) struct Intake {
    memory: RequestMemory,
    state: Mutex<State>,
    unread: Mutex<UnreadBodies>,
    pub waker: Arc<TimedWaker>,
}

struct State {
    turn_bytes: usize,
    has_arrivals: bool,
    has_refused: bool,
    requests: u64,
    /// Nothing tells when trailers are freed, so they stay charged for as long as the open requests could hold them.
    trailers: Portion,
}

/// The memory of one request.
pub(super) struct Reservation {
    intake: Arc<Intake>,
    _charge: Portion,
}

impl RequestMemory {
    pub fn new(memory: &Memory) -> Self {
        let least_bytes = u64::from(MAX_STREAMS) * (REQUEST_BYTES + ORDINARY_HEADERS_BYTES);
        Self {
            budget: Budget::new(memory),
            limit_bytes: least_bytes.max(memory.limit_bytes() / REQUESTS_DIVISOR),
        }
    }

    fn reserve(&self, bytes: u64) -> Option<Portion> {
        self.budget.reserve(bytes, self.limit_bytes)
    }
}

impl Intake {
    pub fn new(memory: RequestMemory, buffers: Buffers) -> Arc<Self> {
        let state = State {
            turn_bytes: 0,
            has_arrivals: false,
            has_refused: false,
            requests: 0,
            trailers: memory.budget.nothing(),
        };
        let unread = Mutex::new(UnreadBodies::new(buffers));
        Arc::new(Self { memory, state: Mutex::new(state), unread, waker: Arc::default() })
    }

    /// Runs a connection, and gives it one turn after another while it has more to read. `repeats` is for
    /// [`TimedWaker::stand_in`].
    pub fn drive<F: Future>(
        &self,
        mut connection: Pin<&mut F>,
        repeats: impl Fn() -> u32,
    ) -> impl Future<Output = F::Output> {
        poll_fn(move |cx| {
            self.waker.stand_in(cx, repeats(), |cx| self.poll_in_turns(connection.as_mut(), cx))
        })
    }

    fn poll_in_turns<F: Future>(&self, mut connection: Pin<&mut F>, cx: &mut Context) -> Poll<F::Output> {
        loop {
            let polled = connection.as_mut().poll(cx);
            self.unread.lock().end_turn();
            let mut state = self.state.lock();
            state.has_arrivals = false;
            let has_refused = std::mem::take(&mut state.has_refused);
            if std::mem::take(&mut state.turn_bytes) < TURN_BYTES || polled.is_ready() {
                return polled;
            }
            // Each refusal is a task, and those must get to run before more are made.
            if has_refused {
                cx.waker().wake_by_ref();
                return Poll::Pending;
            }
        }
    }

    pub fn note_arrival(&self) {
        self.state.lock().has_arrivals = true;
    }

    /// Whether anything has been read in this turn, even from a stranger.
    pub fn has_arrivals(&self) -> bool {
        self.state.lock().has_arrivals
    }

    /// How much more may be read in this turn.
    pub fn bytes_left(&self) -> usize {
        TURN_BYTES - self.state.lock().turn_bytes
    }

    /// Notes what has been read and not yet decoded. It fails if there is no room for the trailers in it,
    /// which can't be refused by themselves.
    pub fn note_read(&self, bytes: usize, found: Found) -> io::Result<()> {
        let Found { trailer_bytes, small_frames, buffer_bytes } = found;
        self.unread.lock().note_buffer(buffer_bytes);
        self.unread.lock().note_small_frames(small_frames);
        let mut state = self.state.lock();
        state.turn_bytes += bytes;
        if trailer_bytes > 0 {
            let charge = self.memory.reserve(HEADER_BYTES * trailer_bytes as u64);
            state.trailers.merge(charge.ok_or(io::ErrorKind::OutOfMemory)?);
        }
        Ok(())
    }

    /// Keeps track of the small frames of an HTTP/2 request's body until they are read.
    pub fn watch_body(self: &Arc<Self>, request: Request<Body>) -> Request<Body> {
        if request.version() != Version::HTTP_2 || request.body().is_end_stream() {
            return request;
        }
        let intake = self.clone();
        let note_taken = move |frame: &Frame<Bytes>| {
            intake.unread.lock().note_taken(frame.data_ref().map_or(0, Bytes::len))
        };
        request.map(|body| Body::new(self.unread.lock().add(body).inspect_frame(note_taken)))
    }

    /// Reserves the memory of a request, or returns `None` if there is no room.
    pub fn reserve<B>(self: &Arc<Self>, request: &mut Request<B>) -> Option<Reservation> {
        let uri = request.uri().to_string();
        let texts = request.headers().iter().map(|(name, value)| name.as_str().len() + value.len());
        let headers_bytes: u64 = texts.map(|length| HEADER_BYTES + length as u64).sum();
        let charge =
            self.memory.reserve(REQUEST_BYTES + LEAST_HEADERS_BYTES.max(uri.len() as u64 + headers_bytes));
        let mut state = self.state.lock();
        state.has_refused |= charge.is_none();
        let _charge = charge?;
        state.requests += 1;
        // As it was decoded, the path keeps the whole buffer alive that it was read into.
        if let Ok(copy) = Uri::try_from(uri) {
            *request.uri_mut() = copy;
        }
        Some(Reservation { intake: self.clone(), _charge })
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut state = self.intake.state.lock();
        state.requests -= 1;
        let bytes = state.requests * MOST_TRAILER_BYTES;
        state.trailers.shrink_to(bytes);
    }
}
