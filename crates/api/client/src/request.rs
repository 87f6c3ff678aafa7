//! A request that says which position of the log its client has seen, so that a node can tell if it is late.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use reqwest::{Body, RequestBuilder, Response, StatusCode};
use serde::Serialize;
use tideline_api::{LATE_HEADER, POSITION_HEADER};

/// A refusal as late had no effect, and tells the newer position. Only yet another change can cause one more.
const RESENDS_IF_LATE: usize = 3;

pub(crate) struct Request {
    pub builder: RequestBuilder,
    /// The last position that a node has given to this client or its clones, or 0.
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

    pub async fn send(self) -> reqwest::Result<Response> {
        for _ in 0..RESENDS_IF_LATE {
            let Some(copy) = self.builder.try_clone() else { break };
            let response = send_once(copy, &self.position).await?;
            if !response.headers().contains_key(LATE_HEADER) {
                return Ok(response);
            }
        }
        send_once(self.builder, &self.position).await
    }
}

async fn send_once(request: RequestBuilder, position: &AtomicU64) -> reqwest::Result<Response> {
    let request = match position.load(Relaxed) {
        0 => request,
        seen => request.header(POSITION_HEADER, seen),
    };
    let response = request.send().await?;
    match response.headers().get(POSITION_HEADER).and_then(|it| it.to_str().ok()?.parse().ok()) {
        Some(given) => position.store(given, Relaxed),
        // Behind a gateway that drops the header, an old position would be refused for good.
        None if response.status() == StatusCode::TOO_MANY_REQUESTS => position.store(0, Relaxed),
        None => {}
    }
    Ok(response)
}
