//! A request that says which position of the log its client has seen, so that a node can tell if it is late.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::BoxFuture;
use reqwest::header::LOCATION;
use reqwest::{Body, Method, RequestBuilder, Response, StatusCode};
use serde::{Deserialize, Serialize};
use tideline_api::{ErrorBody, POSITION_HEADER};
use tideline_model::{Error, ErrorCode, Late, Place, Snapshot};

use crate::witness::Witness;
use crate::{Client, Failure, Result, read};

/// A write with a key that is refused as late has had no effect. Only yet another change can refuse it again.
const RESENDS_IF_LATE: usize = 3;
/// Ends the message of a gateway's refusal that another try would get too.
pub(crate) const BARRED: &str = "check the URL, and the rules of that gateway";

/// What all tries of one call share.
#[derive(Debug, Default)]
pub(crate) struct Dates {
    /// That of a change without an idempotency key.
    pub learnt: OnceLock<Place>,
    /// The position of the first try that may have taken effect.
    pub in_doubt_since: OnceLock<Place>,
}

pub(crate) enum Dating {
    /// It can't be late, and has the highest position that the client has seen.
    Seen,
    /// It is a write, whose idempotency key lets it be sent again with a newer position. One that is in doubt has this at first.
    Renewable(Option<Place>),
    /// It keeps the position that this client learns before its first try. A gateway may send a try twice, and so a refusal as
    /// late doesn't show that it has had no effect.
    ForGood(Box<Client>),
}

#[derive(Deserialize)]
struct PositionBody {
    position: Snapshot,
}

pub(crate) struct Request {
    pub builder: RequestBuilder,
    /// Why it must not be sent, if it must not.
    pub refusal: Option<Error>,
    pub witness: Arc<Witness>,
    pub dating: Dating,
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
        let Self { mut builder, refusal, witness, dating, in_process } = self;
        refusal.map_or(Ok(()), |it| Err(Failure::Refused(it)))?;
        let mut seen = match &dating {
            Dating::Renewable(Some(place)) => *place,
            Dating::Seen | Dating::Renewable(None) => witness.place(),
            Dating::ForGood(client) => Box::pin(client.date()).await?,
        };
        let is_renewable = matches!(dating, Dating::Renewable(_));
        let (mut resends, mut in_url) = (0..if is_renewable { RESENDS_IF_LATE } else { 1 }, None);
        loop {
            let copy = resends.next().and_then(|_| builder.try_clone());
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
            let Some(newer) = refusal.error.position else { return Err(Failure::Refused(refusal.into())) };
            // A new collection of the same name doesn't know the first try's idempotency key.
            if refusal.error.dropped && matches!(dating, Dating::Renewable(Some(_))) {
                let message = "the collection may have been dropped since a try that got no answer";
                return Err(Failure::Refused(Error::new(ErrorCode::Conflict, message)));
            }
            let newer = given.unwrap_or(Place::bare(Snapshot(newer)));
            witness.note_answer(seen, newer);
            builder = match copy {
                _ if refusal.error.code == ErrorCode::OutcomeUnknown => {
                    return Err(overtaken(&refusal.error.message));
                }
                Some(copy) => copy,
                None if is_renewable => return Err(Failure::Refused(refusal.into())),
                None => return Err(overtaken(&refusal.error.message)),
            };
            // A gateway may have dropped the header, so even the same date is worth one more try.
            seen = if is_renewable { newer } else { seen };
            in_url = Some(seen.position);
        }
    }
}

impl Client {
    async fn date(&self) -> Result<Place> {
        let dates = self.dates.clone().unwrap_or_default();
        if let Some(&date) = dates.learnt.get() {
            return Ok(date);
        }
        let learnt = self.learn_position().await.map_err(|failure| match failure {
            Failure::NoAnswer(cause) => Failure::NotSent(cause),
            other => other,
        })?;
        Ok(*dates.learnt.get_or_init(|| learnt))
    }

    /// A refusal that would not pass is left to the change itself, which will get it too.
    async fn learn_position(&self) -> Result<Place> {
        let position = match read(self.request(Method::GET, &["v1", "position"])).await {
            Ok(PositionBody { position }) => position,
            // A node of release 0.9.0 has no such route.
            Err(failure) if failure.lacks_route() => self.collections().await.map(|_| Snapshot(0))?,
            Err(failure) if failure.is_retryable() && failure.code() != Some(ErrorCode::Overloaded) => {
                return Err(failure);
            }
            Err(_) => Snapshot(0),
        };
        // A gateway may have dropped the answer's header.
        let seen = self.witness.place();
        Ok(if seen.position < position { Place::bare(position) } else { seen })
    }
}

fn overtaken(refusal: &str) -> Failure {
    let cause = refusal.split(". If it is still wanted").next().unwrap_or_default();
    let message = format!("a copy of it may have taken effect; the last was refused: {cause}");
    Failure::Refused(Error { late: Some(Late::Changed), ..Error::new(ErrorCode::OutcomeUnknown, message) })
}

/// A proxy may give other statuses although the node got the request, but passes on no body that it finds too large.
fn not_from_a_node(status: StatusCode, origin: &str) -> Failure {
    let message = format!("status {} from {origin}, but not from a node", status.as_u16());
    if status == StatusCode::PAYLOAD_TOO_LARGE {
        let advice = "raise the proxy's limit on a request's body to 64 MiB";
        return Failure::Refused(Error::new(ErrorCode::TooLarge, format!("{message}: {advice}")));
    }
    let may_pass = matches!(status.as_u16(), 408 | 429) || !status.is_client_error();
    Failure::NoAnswer(if may_pass { message } else { format!("{message}: {BARRED}") })
}

/// No node redirects. To follow could change the method, or take the body to someone else.
fn redirected(response: &Response) -> Error {
    let (origin, status) = (response.url().origin().ascii_serialization(), response.status().as_u16());
    let target = response.headers().get(LOCATION).and_then(|it| it.to_str().ok()).unwrap_or("another URL");
    Error::invalid(format!(
        "{origin} redirects to {target} with status {status}; give a URL that needs no redirect"
    ))
}
