//! Limits the requests of one connection. HTTP/2 lets a client open thousands at once, and stall
//! any one of their responses while the connection itself stays busy. `SECURITY.md` lists the
//! limits.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Bytes, HttpBody};
use axum::extract::Request;
use axum::http::Version;
use hyper::body::Buf;
use parking_lot::Mutex;
use tideline_model::Result;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep};

use super::intake::Reservation;
use super::stranger::Stranger;
use crate::budget::Portion;

/// How many streams a connection may have open until one of its requests has been authenticated.
pub(super) const MAX_ANONYMOUS_STREAMS: usize = 16;
/// How many times a connection is checked during one timeout.
const CHECKS_PER_TIMEOUT: u32 = 10;
/// How long a connection may be idle while the room for connections is short. The Python client keeps one
/// for 5 s, so it never sends a request just as the node hangs up.
const IDLE_WHILE_CROWDED: Duration = Duration::from_secs(7);

/// The open requests of one connection. Each request carries this as an extension, so that the
/// `auth` middleware can mark the connection as authenticated.
pub(crate) struct Streams {
    pub stranger: Arc<Stranger>,
    /// Permits for HTTP/2 streams, shared by all of the node's authenticated connections.
    node_permits: Arc<Semaphore>,
    state: Mutex<State>,
}

struct State {
    opened: u64,
    /// The open streams by number. Once a stream's response is ready, its value is the time at
    /// which the client last read some of it.
    open: BTreeMap<u64, Option<Instant>>,
    last_closed_at: Instant,
}

/// An open request. It stays open until the last byte of its answer has been written.
pub(super) struct Stream {
    streams: Arc<Streams>,
    number: u64,
    /// What a stranger gets back when the stream closes.
    charged_bytes: u64,
    _permit: Option<OwnedSemaphorePermit>,
    _reservation: Option<Reservation>,
}

/// A piece of a response. It tells its stream whenever some of it is written, which is how a
/// stalled client is noticed.
pub(super) struct AnswerBytes {
    pub bytes: Bytes,
    pub stream: Arc<Stream>,
}

impl Streams {
    pub(super) fn new(node_permits: Arc<Semaphore>, stranger: Arc<Stranger>) -> Arc<Self> {
        let state = State { opened: 0, open: BTreeMap::new(), last_closed_at: Instant::now() };
        Arc::new(Self { stranger, node_permits, state: Mutex::new(state) })
    }

    /// Lifts the low limits that apply to a connection until it has shown a valid key.
    pub fn mark_authenticated(&self) {
        self.stranger.admit();
    }

    /// Opens a stream, or returns `None` if there is no room. An HTTP/1.1 connection is not
    /// multiplexed, and always has room for its one request.
    pub(super) fn open(
        self: &Arc<Self>,
        is_multiplexed: bool,
        charged_bytes: u64,
        reservation: Option<Reservation>,
    ) -> Option<Stream> {
        let mut state = self.state.lock();
        let mut permit = None;
        if is_multiplexed && self.stranger.is_admitted() {
            permit = Some(self.node_permits.clone().try_acquire_owned().ok()?);
        } else if is_multiplexed && state.open.len() >= MAX_ANONYMOUS_STREAMS {
            return None;
        }
        state.opened += 1;
        let number = state.opened;
        state.open.insert(number, None);
        Some(Stream {
            streams: self.clone(),
            number,
            charged_bytes,
            _permit: permit,
            _reservation: reservation,
        })
    }

    /// Resolves once no request has been open for `timeout`.
    pub(super) async fn idle_for(&self, timeout: Duration) {
        self.check_until(timeout, |state| state.open.is_empty() && state.last_closed_at.elapsed() >= timeout)
            .await
    }

    /// Resolves once the client has read nothing of some response for `timeout`.
    pub(super) async fn stalled_for(&self, timeout: Duration) {
        self.check_until(timeout, |state| state.open.values().flatten().any(|at| at.elapsed() >= timeout))
            .await
    }

    /// Resolves once the connection has sent so much without a key that it should make way for a
    /// new one. `timeout` only says how often to look.
    pub(super) async fn worn_out(&self, timeout: Duration) {
        self.check_until(timeout, |state| state.open.is_empty() && self.stranger.is_worn_out()).await
    }

    /// Resolves once the connection has been idle for a while, and others need its room or its seat.
    pub(super) async fn crowded_out(&self) {
        let is_idle =
            |state: &State| state.open.is_empty() && state.last_closed_at.elapsed() >= IDLE_WHILE_CROWDED;
        // It looks no more often than it must, since every connection does.
        self.check_until(IDLE_WHILE_CROWDED * CHECKS_PER_TIMEOUT, |state| {
            is_idle(state) && self.stranger.lacks_room()
        })
        .await
    }

    async fn check_until(&self, timeout: Duration, has_passed: impl Fn(&State) -> bool) {
        loop {
            sleep(timeout / CHECKS_PER_TIMEOUT).await;
            if has_passed(&self.state.lock()) {
                return;
            }
        }
    }
}

/// Reserves what HTTP/2 may take in of a request's body while the request waits. The bodies of strangers
/// count against their seats instead, and those of HTTP/1.1 stay within their connections' buffers.
pub(crate) fn reserve_read_ahead(request: &Request) -> Result<Option<Portion>> {
    let is_read_ahead = request.version() == Version::HTTP_2 && !request.body().is_end_stream();
    let streams = request.extensions().get::<Arc<Streams>>();
    let streams = streams.filter(|streams| is_read_ahead && streams.stranger.is_admitted());
    streams.map(|streams| streams.stranger.buffers.reserve_read_ahead(request.body())).transpose()
}

impl Stream {
    /// Restarts the stall timer: from now on, the stream is waiting for the client to read.
    pub fn wait_for_client(&self) {
        self.streams.state.lock().open.insert(self.number, Some(Instant::now()));
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.streams.stranger.refund(self.charged_bytes);
        let mut state = self.streams.state.lock();
        state.open.remove(&self.number);
        state.last_closed_at = Instant::now();
    }
}

impl Buf for AnswerBytes {
    fn remaining(&self) -> usize {
        self.bytes.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes
    }

    fn advance(&mut self, count: usize) {
        self.bytes.advance(count);
        if count > 0 {
            self.stream.wait_for_client();
        }
    }
}
