//! A request that says which position of the log its client has seen, so that a node can tell if it is late.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use reqwest::{Body, RequestBuilder, Response, StatusCode};
use serde::Serialize;
use tideline_api::{ErrorBody, POSITION_HEADER};
use tideline_model::{Error, ErrorCode};

use crate::{Failure, Result};

/// A refusal as late had no effect, and tells the newer position. Only yet another change can cause one more.
const RESENDS_IF_LATE: usize = 3;

pub(crate) struct Request {
    pub builder: RequestBuilder,
    /// The last position that a node has given to this client or its clones. At first it is 0, which is before any change.
    pub position: Arc<AtomicU64>,
    /// The position and the time of an earlier try that may have taken effect.
    pub in_doubt_since: Option<(u64, Instant)>,
}

impl Request {
    pub fn json(self, body: &impl Serialize) -> Self {
        Self { builder: self.builder.json(body), ..self }
    }

    pub fn body(self, body: impl Into<Body>) -> Self {
        Self { builder: self.builder.body(body), ..self }
    }

    pub fn query(self, query: &impl Serialize) -> Self {
        Self { builder: self.builder.query(query), ..self }
    }

    pub fn header(self, name: &'static str, value: &'static str) -> Self {
        Self { builder: self.builder.header(name, value), ..self }
    }

    pub fn timeout(self, timeout: Duration) -> Self {
        Self { builder: self.builder.timeout(timeout), ..self }
    }

    /// Fails unless the status is 200.
    pub async fn send(self) -> Result<Response> {
        let Self { mut builder, position, mut in_doubt_since } = self;
        let mut resends = 0..RESENDS_IF_LATE;
        loop {
            let copy = resends.next().and_then(|_| builder.try_clone());
            let seen = in_doubt_since.map_or(position.load(Relaxed), |(seen, _)| seen);
            let response = builder.header(POSITION_HEADER, seen).send().await?;
            let given = response.headers().get(POSITION_HEADER).and_then(|it| it.to_str().ok()?.parse().ok());
            given.inspect(|&given| position.store(given, Relaxed));
            if response.status() == StatusCode::OK {
                return Ok(response);
            }
            let refusal: ErrorBody = response.json().await?;
            // A new collection of the same name doesn't know the first try's idempotency key.
            let age = refusal.error.age_ms.map(Duration::from_millis);
            if age.zip(in_doubt_since).is_some_and(|(age, (_, sent))| age <= sent.elapsed()) {
                let message = "the collection may have been dropped since a try that got no answer";
                return Err(Failure::Refused(Error::new(ErrorCode::Conflict, message)));
            }
            let Some((newer, copy)) = refusal.error.position.zip(copy) else {
                return Err(Failure::Refused(refusal.into()));
            };
            position.store(newer, Relaxed);
            in_doubt_since = in_doubt_since.map(|(_, sent)| (newer, sent));
            builder = copy;
        }
    }
}
