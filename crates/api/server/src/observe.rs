//! The middleware that gives each request an id, and records its outcome in the log and the
//! metrics.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::extract::{MatchedPath, Request, State};
use axum::http::{HeaderName, Method};
use axum::middleware::Next;
use axum::response::Response;
use tideline_api::Secret;
use tideline_model::{Error, ErrorCode};
use tideline_scheduler::RequestContext;
use tokio::time::Instant;
use tracing::Instrument;

use crate::App;
use crate::body::discard_unexpected;
use crate::busiest::Consumer;
use crate::metrics::{Metrics, code_name};

const REQUEST_ID: HeaderName = HeaderName::from_static("x-request-id");
const SEARCH_ROUTE: &str = "/v1/collections/{name}/search";
const MAX_REQUEST_ID_BYTES: usize = 128;
/// The least time between two log lines about slow requests. When everything is slow, a line for
/// each request would slow the node further and could fill the disk.
const SLOW_LOG_GAP: Duration = Duration::from_millis(100);

/// Logs the time in each phase for requests that took longer than a limit.
pub struct SlowLog {
    limit: Duration,
    silent_until: Mutex<Instant>,
}

impl SlowLog {
    pub fn new(limit: Duration) -> Self {
        Self { limit, silent_until: Mutex::new(Instant::now()) }
    }

    fn note(&self, took: Duration, context: &RequestContext, consumer: &Consumer, metrics: &Metrics) {
        if took < self.limit {
            return;
        }
        let Ok(mut silent_until) = self.silent_until.try_lock() else { return };
        if Instant::now() >= *silent_until {
            *silent_until = Instant::now() + SLOW_LOG_GAP;
            let phases =
                context.phases().map(|(phase, time)| format!("{}={}", phase.name(), time.as_millis()));
            let [busiest_collection, busiest_key] =
                metrics.busiest().map(|top| top.into_iter().next().map(|it| it.0));
            tracing::warn!(
                ms = took.as_millis() as u64,
                collection = consumer.collection,
                key = consumer.key,
                busiest_collection,
                busiest_key,
                phases = Vec::from_iter(phases).join(" "),
                "slow request"
            );
        }
    }
}

/// The time that the request has spent in each phase, in milliseconds with three decimals.
pub fn milliseconds_by_phase(context: &RequestContext) -> BTreeMap<String, f32> {
    context.phases().map(|(phase, time)| (phase.name().to_owned(), time.as_micros() as f32 / 1e3)).collect()
}

/// The id that a request has in the logs and in its response's header.
#[derive(Clone)]
pub struct RequestId(pub String);

/// The middleware that gives each request an id, and records how long it took and how it ended.
pub async fn observe(State(app): State<Arc<App>>, mut request: Request, next: Next) -> Response {
    discard_unexpected(&mut request).await;
    let began = Instant::now();
    let id = request_id(&request);
    let route = request.extensions().get::<MatchedPath>().cloned();
    // Labels come only from fixed sets, so that a client can't create new time series.
    let route = route.as_ref().map_or("unknown", MatchedPath::as_str);
    let known = [Method::GET, Method::PUT, Method::POST, Method::PATCH, Method::DELETE];
    let method = known.iter().find(|&method| method == request.method()).map_or("other", Method::as_str);
    let span = tracing::info_span!("request", id, method, route);
    request.extensions_mut().insert(RequestId(id.clone()));

    let in_flight = app.metrics.begin_request();
    let mut response = next.run(request).instrument(span.clone()).await;
    drop(in_flight);

    let error = response.extensions().get::<Error>();
    app.metrics.end_request(method, route, began.elapsed(), error.map(|error| error.code));
    // Only a request whose caller has been identified gets a context.
    let context = response.extensions().get::<Arc<RequestContext>>();
    if route == SEARCH_ROUTE {
        let disk_reads = context.map_or(0, |context| context.disk_reads());
        match error {
            None => app.node.env.recent_searches.record_success(began.elapsed(), disk_reads),
            Some(error) if is_server_failure(error.code) => app.node.env.recent_searches.record_failure(),
            Some(_) => {}
        }
    }
    if let Some((context, consumer)) = context.zip(response.extensions().get::<Consumer>()) {
        app.metrics.count_phases(context, consumer);
        span.in_scope(|| app.slow_log.note(began.elapsed(), context, consumer, &app.metrics));
    }
    span.in_scope(|| log(route, began, error, context.is_none()));
    response.headers_mut().insert(REQUEST_ID, id.try_into().expect("it came from a header, or is hex"));
    response
}

/// The id in the request's `X-Request-Id` header if it is usable, and otherwise a random one.
fn request_id(request: &Request) -> String {
    let sent = request.headers().get(REQUEST_ID);
    let usable = sent.and_then(|id| id.to_str().ok()).filter(|id| id.len() <= MAX_REQUEST_ID_BYTES);
    usable.map_or_else(|| format!("{:016x}", rand::random::<u64>()), Secret::redact)
}

/// Whether an error is the fault of the cluster, as opposed to a mistake in the request.
fn is_server_failure(code: ErrorCode) -> bool {
    code.is_retryable() || code == ErrorCode::CorruptData
}

fn log(route: &str, began: Instant, error: Option<&Error>, is_stranger: bool) {
    let ms = began.elapsed().as_millis() as u64;
    let Some(Error { code, message, .. }) = error else { return tracing::debug!(ms, "served") };
    let name = code_name(*code);
    // These are logged only at debug level: callers without a key must not be able to fill the
    // disk, and shedding load must be cheap.
    let is_cheap = matches!(code, ErrorCode::Unauthorized | ErrorCode::Overloaded);
    if is_stranger || is_cheap || !route.starts_with("/v1/") {
        tracing::debug!(ms, code = name, "refused");
    } else if is_server_failure(*code) {
        tracing::warn!(ms, code = name, cause = Secret::redact(message), "refused");
    } else {
        // The message is left out, because it may quote a document or a search.
        tracing::info!(ms, code = name, "refused");
    }
}
