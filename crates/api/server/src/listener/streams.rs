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

/// Why a connection is closed.
pub(super) enum Expiry {
    /// Its client has stopped reading some response.
    Stalled,
    /// It has no request, and has been idle for too long, has sent too much without a key, or is in the way of others.
    Idle,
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

    /// Resolves once the connection should be closed. One timer serves all the reasons, since it is polled with
    /// every step of every request.
    pub(super) async fn expired(&self, timeout: Duration) -> Expiry {
        let verdict = |state: &State| {
            let is_unwanted = state.is_idle_for(timeout)
                || state.open.is_empty() && self.stranger.is_worn_out()
                || state.is_idle_for(IDLE_WHILE_CROWDED) && self.stranger.lacks_room();
            if state.is_stalled_for(timeout) {
                Some(Expiry::Stalled)
            } else {
                is_unwanted.then_some(Expiry::Idle)
            }
        };
        self.check_every((timeout / CHECKS_PER_TIMEOUT).min(IDLE_WHILE_CROWDED), verdict).await
    }

    /// Resolves once no request has been open for `idle`, or some response has been stalled for `timeout`.
    pub(super) async fn drained(&self, idle: Duration, timeout: Duration) {
        let verdict =
            |state: &State| (state.is_idle_for(idle) || state.is_stalled_for(timeout)).then_some(());
        self.check_every(idle / CHECKS_PER_TIMEOUT, verdict).await
    }

    async fn check_every<T>(&self, interval: Duration, verdict: impl Fn(&State) -> Option<T>) -> T {
        loop {
            sleep(interval).await;
            if let Some(verdict) = verdict(&self.state.lock()) {
                return verdict;
            }
        }
    }
}

impl State {
    fn is_idle_for(&self, time: Duration) -> bool {
        self.open.is_empty() && self.last_closed_at.elapsed() >= time
    }

    fn is_stalled_for(&self, time: Duration) -> bool {
        self.open.values().flatten().any(|at| at.elapsed() >= time)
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
