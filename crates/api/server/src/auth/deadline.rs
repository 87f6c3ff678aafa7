//! Makes a search's `timeout_ms` cover its waits for the log, and for its line in the audit log.
//!
//! A node that doesn't know a key must read the log before it can let the request in, but the deadline is in
//! the body. So if the log is slow, the node looks into the body meanwhile. Its sender may be a stranger, so
//! only a few small bodies are held at a time. Any other is refused at once if the node isn't ready.

use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::extract::Request;
use futures::{Stream, StreamExt, stream};
use serde::Deserialize;
use tideline_model::{Error, ErrorCode, Result};
use tideline_scheduler::RequestContext;
use tideline_search::Options;
use tideline_state::ClusterState;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::App;
use crate::body::DISCARD_WITHIN;

/// A healthy log answers sooner than this, and then no body is looked at.
const LOOK_AFTER: Duration = Duration::from_millis(20);
const MAX_LOOKED_AT_BYTES: usize = 64 << 10;
static LOOKS: Semaphore = Semaphore::const_new(64);
/// A few refused searches at a time are read further. More would take the memory of those that are allowed.
const MAX_LONG_LOOK_BYTES: usize = 1 << 20;
static LONG_LOOKS: Semaphore = Semaphore::const_new(4);

/// How long a request waited for its key to be found.
#[derive(Clone, Copy, Default)]
pub struct KeyWait(Duration);

/// When a search, a report or a rerun must have ended.
#[derive(Clone, Copy)]
pub struct Deadline(Instant);

impl KeyWait {
    /// The deadline of a request that has asked for this `timeout`, or for none.
    pub fn deadline(self, timeout: Option<Duration>) -> Deadline {
        let time_left = timeout.unwrap_or(Options::default().timeout).saturating_sub(self.0);
        RequestContext::current().set_timeout(time_left);
        Deadline(Instant::now() + time_left)
    }

    /// Wraps the function that parses a body, so that a request which it refuses has its deadline too.
    pub fn timing_refusals<T, Parse: FnOnce(&[u8]) -> Result<T>>(
        self,
        parse: Parse,
    ) -> impl FnOnce(&[u8]) -> Result<T> + use<T, Parse> {
        let context = RequestContext::current();
        move |json| parse(json).inspect_err(|_| self.note_timeout(json, &context))
    }

    fn note_timeout(self, json: &[u8], context: &RequestContext) {
        timeout_in(json).inspect(|timeout| context.set_timeout(timeout.saturating_sub(self.0)));
    }
}

impl Deadline {
    pub fn time_left(self) -> Duration {
        self.0.saturating_duration_since(Instant::now())
    }

    pub fn postponed_by(self, time: Duration) -> Self {
        Self(self.0 + time)
    }

    /// Runs something that waits for the log, or fails with `incomplete` at the deadline.
    pub async fn cover<T>(self, wait: impl Future<Output = Result<T>>) -> Result<T> {
        timeout_at(self.0, wait).await.unwrap_or_else(|_| Err(too_late()))
    }
}

/// How long the current search may still wait for its audit line.
pub(super) fn time_left_for_search() -> Duration {
    RequestContext::current().time_left().unwrap_or(Options::default().timeout)
}

/// Reads the body of a search that is refused before its handler, for the sake of its deadline.
pub(super) async fn time_refused_search(app: &App, request: &mut Request) {
    let waited = request.extensions().get::<KeyWait>().copied().unwrap_or_default();
    let context = RequestContext::current();
    let note = move |json: &[u8]| {
        waited.note_timeout(json, &context);
        Ok(())
    };
    let place = LONG_LOOKS.try_acquire();
    let most_bytes = if place.is_ok() { MAX_LONG_LOOK_BYTES } else { MAX_LOOKED_AT_BYTES };
    let bodies = app.other_bodies.for_binary(most_bytes);
    let read = timeout_at(Instant::now() + DISCARD_WITHIN, bodies.read(take(request.body_mut()), note)).await;
    // A deadline that could not be read may be the shortest.
    if !matches!(read, Ok(Ok(_))) {
        RequestContext::current().set_timeout(Duration::ZERO);
    }
}

/// Reads the log for a search whose key is unknown, and leaves the request's body as it was.
pub(super) async fn read_log_for_search(app: &App, request: &mut Request) -> Result<Arc<ClusterState>> {
    let began = Instant::now();
    let mut rest = take(request.body_mut()).into_data_stream().fuse();
    let mut seen = Seen::default();
    let deadline = async {
        sleep(LOOK_AFTER).await;
        match LOOKS.try_acquire() {
            Ok(_place) if seen.take_whole(&mut rest).await => {
                sleep_until(began + timeout_in(&seen.bytes).unwrap_or(Options::default().timeout)).await;
                // It is not `incomplete`, since that says that the search was let in, and so is in the audit log.
                Error::new(ErrorCode::NoQuorum, "this node can't check the API key by the search's deadline")
            }
            _ => until_unready(app).await,
        }
    };
    let outcome = tokio::select! {
        biased;
        cluster_state = app.node.log.read_index() => cluster_state,
        error = deadline => Err(error),
    };
    let start = [Ok(Bytes::from(seen.bytes))].into_iter().chain(seen.left_over);
    *request.body_mut() = Body::from_stream(stream::iter(start).chain(rest));
    request.extensions_mut().insert(KeyWait(began.elapsed()));
    outcome
}

/// Stands in for a deadline that can't be known. A node that is ready gets the log's answer soon.
async fn until_unready(app: &App) -> Error {
    while app.node.log.is_ready() {
        sleep(LOOK_AFTER).await;
    }
    Error::new(ErrorCode::NoQuorum, "this node can't check the API key until it has heard from the log")
}

/// What has been taken from a body.
#[derive(Default)]
struct Seen {
    bytes: Vec<u8>,
    /// The chunk that didn't fit, or the error that came in its place.
    left_over: Option<Result<Bytes, axum::Error>>,
}

impl Seen {
    /// Takes the body if it is small, and returns whether it got all of it.
    async fn take_whole(
        &mut self,
        chunks: &mut (impl Stream<Item = Result<Bytes, axum::Error>> + Unpin),
    ) -> bool {
        while let Some(chunk) = chunks.next().await {
            match chunk {
                Ok(chunk) if self.bytes.len() + chunk.len() <= MAX_LOOKED_AT_BYTES => {
                    self.bytes.extend(chunk)
                }
                other => {
                    self.left_over = Some(other);
                    return false;
                }
            }
        }
        true
    }
}

fn timeout_in(json: &[u8]) -> Option<Duration> {
    #[derive(Deserialize)]
    struct Timed {
        timeout_ms: u32,
    }
    let Timed { timeout_ms } = serde_json::from_slice(json).ok()?;
    tideline_api::check_timeout(Some(timeout_ms)).ok()?
}

fn too_late() -> Error {
    Error::new(ErrorCode::Incomplete, "the search ran past its deadline while waiting for the log")
}
