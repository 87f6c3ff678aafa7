//! A request that says which position of the log its client has seen, so that a node can tell if it is late.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use reqwest::{Body, RequestBuilder, Response, StatusCode};
use serde::Serialize;
use tideline_api::{ErrorBody, POSITION_HEADER};

use crate::{Failure, Result};

/// A refusal as late had no effect, and tells the newer position. Only yet another change can cause one more.
const RESENDS_IF_LATE: usize = 3;

pub(crate) struct Request {
    pub builder: RequestBuilder,
    /// The last position that a node has given to this client or its clones. At first it is 0, which is before any change.
    pub position: Arc<AtomicU64>,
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
        let Self { mut builder, position } = self;
        let mut resends = 0..RESENDS_IF_LATE;
        loop {
            let copy = resends.next().and_then(|_| builder.try_clone());
            let response = builder.header(POSITION_HEADER, position.load(Relaxed)).send().await?;
            let given = response.headers().get(POSITION_HEADER).and_then(|it| it.to_str().ok()?.parse().ok());
            given.inspect(|&given| position.store(given, Relaxed));
            if response.status() == StatusCode::OK {
                return Ok(response);
            }
            let refusal: ErrorBody = response.json().await?;
            let Some((newer, copy)) = refusal.error.position.zip(copy) else {
                return Err(Failure::Refused(refusal.into()));
            };
            position.store(newer, Relaxed);
            builder = copy;
        }
    }
}
