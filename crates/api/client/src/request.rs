//! A request that says which position of the log its client has seen, so that a node can tell if it is late.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use reqwest::header::LOCATION;
use reqwest::{Body, RequestBuilder, Response, StatusCode};
use serde::Serialize;
use tideline_api::{ErrorBody, POSITION_HEADER};
use tideline_model::{Error, ErrorCode, Place, Snapshot};

use crate::witness::Witness;
use crate::{Failure, Result};

/// A refusal as late had no effect, and tells the newer position. Only yet another change can cause one more.
const RESENDS_IF_LATE: usize = 3;

pub(crate) struct Request {
    pub builder: RequestBuilder,
    /// Why it must not be sent, if it must not.
    pub refusal: Option<Error>,
    pub witness: Arc<Witness>,
    /// The position of an earlier try that may have taken effect.
    pub in_doubt_since: Option<Place>,
    pub in_process: Option<InProcess>,
}

/// See [`crate::Client::in_process`].
#[derive(Clone)]
pub(crate) struct InProcess(pub Arc<dyn Fn(reqwest::Request) -> BoxFuture<'static, Response> + Send + Sync>);

impl std::fmt::Debug for InProcess {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("InProcess")
    }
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
        let Self { mut builder, refusal, witness, mut in_doubt_since, in_process } = self;
        refusal.map_or(Ok(()), |it| Err(Failure::Refused(it)))?;
        let (mut resends, mut in_url) = (0..RESENDS_IF_LATE, None);
        loop {
            let copy = resends.next().and_then(|_| builder.try_clone());
            let seen = in_doubt_since.unwrap_or(witness.place());
            let dated = builder.query(&[("position", in_url)]).header(POSITION_HEADER, seen.to_string());
            let response = match &in_process {
                Some(InProcess(answer)) => answer(dated.build()?).await,
                None => dated.send().await?,
            };
            let given = response.headers().get(POSITION_HEADER).and_then(|it| it.to_str().ok()?.parse().ok());
            given.inspect(|&given| witness.note_answer(seen, given));
            if response.status() == StatusCode::OK {
                return Ok(response);
            }
            if response.status().is_redirection() {
                return Err(Failure::Refused(redirected(&response)));
            }
            let (status, origin) = (response.status(), response.url().origin().ascii_serialization());
            let refusal: ErrorBody = match response.json().await {
                Ok(refusal) => refusal,
                Err(error) if error.is_decode() => return Err(not_from_a_node(status, &origin)),
                Err(error) => return Err(error.into()),
            };
            // A new collection of the same name doesn't know the first try's idempotency key.
            if refusal.error.dropped && in_doubt_since.is_some() {
                let message = "the collection may have been dropped since a try that got no answer";
                return Err(Failure::Refused(Error::new(ErrorCode::Conflict, message)));
            }
            let Some((newer, copy)) = refusal.error.position.zip(copy) else {
                return Err(Failure::Refused(refusal.into()));
            };
            // A gateway may drop the header, in either direction.
            in_url = Some(newer);
            let newer = given.unwrap_or(Place::bare(Snapshot(newer)));
            witness.note_answer(seen, newer);
            in_doubt_since = in_doubt_since.map(|_| newer);
            builder = copy;
        }
    }
}

/// A proxy may give other statuses although the node got the request, but passes on no body that it finds too large.
fn not_from_a_node(status: StatusCode, origin: &str) -> Failure {
    let message = format!("status {} from {origin}, but not from a node", status.as_u16());
    if status == StatusCode::PAYLOAD_TOO_LARGE {
        let advice = "raise the proxy's limit on a request's body to 64 MiB";
        return Failure::Refused(Error::new(ErrorCode::TooLarge, format!("{message}: {advice}")));
    }
    Failure::NoAnswer(message)
}

/// No node redirects. To follow could change the method, or take the body to someone else.
fn redirected(response: &Response) -> Error {
    let (origin, status) = (response.url().origin().ascii_serialization(), response.status().as_u16());
    let target = response.headers().get(LOCATION).and_then(|it| it.to_str().ok()).unwrap_or("another URL");
    Error::invalid(format!(
        "{origin} redirects to {target} with status {status}; give a URL that needs no redirect"
    ))
}
