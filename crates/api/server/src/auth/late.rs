//! The guard that keeps a request from undoing what was done after it was sent.
//!
//! A request can wait in the network or in a paused node, while its client gives up and takes it back through another
//! node. So a change is refused if what it acts on has been made, dropped or set anew since it may have been sent.
//! A client dates its request by repeating the last position that a node gave it, or 0. For one that doesn't, the node
//! knows only of its own [stalls](crate::stalls), and of the time since it read the request.

use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::RequestExt;
use axum::extract::{MatchedPath, RawPathParams, Request};
use axum::http::{HeaderValue, Method, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use tideline_api::{ErrorBody, LATE_HEADER};
use tideline_model::{Error, ErrorCode, Result, Snapshot};
use tideline_node::{ChangeCondition, ChangeGuard};
use tideline_state::{ClusterState, IdHashes};
use tokio::time::{Instant, sleep_until};

use super::permissions::is_search;
use super::place::StatedPosition;
use crate::App;
use crate::observe::ReadAt;
use crate::reply::json;

const COLLECTION: &str = "/v1/collections/{name}";
/// Most writes have read the log by this long after their arrival.
const DATE_AFTER: Duration = Duration::from_millis(50);

struct Change {
    app: Arc<App>,
    method: Method,
    route: MatchedPath,
    parameters: Vec<String>,
    read_at: Instant,
    /// The position that the client had seen.
    stated: Option<Snapshot>,
    /// The last position that the node had while the client can't have given up yet.
    prompt_position: AtomicU64,
    first_checked_at: OnceLock<Snapshot>,
    is_refused: AtomicBool,
}

/// Runs a routed request. Thousands of searches may wait in here, so the future holds no copy of the request, as an
/// `async fn` or a layer of its own would.
pub fn run_unless_late(
    app: &Arc<App>,
    request: Request,
    next: Next,
) -> Pin<Box<dyn Future<Output = Response> + Send>> {
    let route = request.extensions().get::<MatchedPath>().cloned();
    match route.filter(|it| !request.method().is_safe() && !is_search(it.as_str())) {
        Some(route) => Box::pin(guard(app.clone(), route, request, next)),
        None => Box::pin(next.run(request)),
    }
}

async fn guard(app: Arc<App>, route: MatchedPath, mut request: Request, next: Next) -> Response {
    let parameters = request.extract_parts::<RawPathParams>().await;
    let stated = request.extensions().get().map(|&StatedPosition(position)| position);
    let &ReadAt(read_at, position) = request.extensions().get().expect("every request is observed");
    let change = Arc::new(Change {
        app,
        method: request.method().clone(),
        route,
        parameters: parameters.iter().flatten().map(|(_, value)| value.to_owned()).collect(),
        read_at,
        prompt_position: AtomicU64::new(position.0),
        stated,
        first_checked_at: OnceLock::new(),
        is_refused: AtomicBool::new(false),
    });
    let mut response = tokio::select! {
        biased;
        response = ChangeGuard::new(change.clone()).scope(next.run(request)) => response,
        never = change.date_if_slow() => never,
    };
    if change.is_refused.load(Ordering::Acquire)
        && response.status() == StatusCode::TOO_MANY_REQUESTS
        && let Some(error) = response.extensions().get::<Error>()
    {
        // A gateway may drop the answer's headers, so the body has the position too.
        let mut body = ErrorBody::from(error.clone());
        let state = change.app.node.log.cluster_state();
        let unseen = change.last_renewal(&state).filter(|&position| Some(position) > change.stated);
        let age = unseen.map(|position| change.app.stalls.age_of(position));
        body.error.position = Some(state.position().0);
        body.error.age_ms = age.map(|age| age.as_millis() as u64);
        *response.body_mut() = json(&body).into_body();
        response.headers_mut().insert(LATE_HEADER, HeaderValue::from_static("true"));
    }
    response
}

impl ChangeCondition for Change {
    fn check(&self, state: &ClusterState) -> Result<()> {
        let sent_after =
            self.stated.unwrap_or(*self.first_checked_at.get_or_init(|| self.prompt_position(state)));
        let is_in_stall = |position| self.app.stalls.hiding(position, self.read_at).is_some();
        let is_later = |position| position > sent_after || self.stated.is_none() && is_in_stall(position);
        if !self.last_renewal(state).is_some_and(is_later) && !self.last_purge(state).is_some_and(is_in_stall)
        {
            return Ok(());
        }
        self.is_refused.store(true, Ordering::Release);
        let message =
            "this request may be older than a change that it would undo: send it again if it is still wanted";
        Err(Error::new(ErrorCode::Overloaded, message))
    }

    fn unpurged_at(&self, state: &ClusterState, ids: Option<&IdHashes>) -> Option<Snapshot> {
        if !self.changes_documents() {
            return None;
        }
        let collection = state.collection(self.parameters.first()?).ok()?;
        // A client's position can be too old for the log to tell ids apart, so it counts only against a known purge.
        if self.stated.is_some_and(|stated| state.recalls_purge(collection, ids, stated)) {
            self.is_refused.store(true, Ordering::Release);
            return self.stated;
        }
        // A patch by filter asks the shards about the purges since its arrival, so a full window needn't stop it.
        let needs_proof =
            state.version() >= tideline_model::Version::V5 && self.route.as_str().ends_with("/patch");
        self.arrival(state, ids).filter(|&since| !needs_proof || state.recalls_purge(collection, ids, since))
    }

    fn waits_since(&self, state: &ClusterState) -> Option<Snapshot> {
        self.arrival(state, None)
    }
}

impl Change {
    /// The position after which a purge of these documents may have come while the request waited in this node.
    fn arrival(&self, state: &ClusterState, ids: Option<&IdHashes>) -> Option<Snapshot> {
        // An earlier log knows no ids, and refuses a write for any purge in its shards, so only a stall counts there.
        let prompt = (state.version() >= tideline_model::Version::V5).then(|| self.prompt_position(state));
        let collection = state.collection(self.parameters.first()?).ok()?;
        let stalls = self.app.stalls.with_purges(collection.id, self.read_at).into_iter();
        let stalls = stalls.filter(|&(before, after)| {
            !ids.zip(after).is_some_and(|(ids, after)| state.has_purged_none(collection, ids, before, after))
        });
        let own = stalls.map(|(before, _)| before).chain(prompt).min()?;
        Some(own).max(self.stated.map(|it| it.min(state.position())))
    }

    /// A restore doesn't count, since nothing can be purged until it has ended.
    fn changes_documents(&self) -> bool {
        matches!(self.route.as_str().strip_prefix(COLLECTION), Some("/purge" | "/load" | "/write" | "/patch"))
    }

    /// The node may not have heard of a purge that was acknowledged just before the request was sent.
    async fn date_if_slow(&self) -> ! {
        sleep_until(self.read_at + DATE_AFTER).await;
        if self.changes_documents()
            && self.first_checked_at.get().is_none()
            && let Ok(state) = Box::pin(self.app.node.log.read_index()).await
        {
            self.prompt_position(&state);
        }
        std::future::pending().await
    }

    /// What came within a moment of the request's arrival can't be an answer to its failure.
    fn prompt_position(&self, state: &ClusterState) -> Snapshot {
        if self.app.stalls.is_fresh(self.read_at) {
            self.prompt_position.fetch_max(state.position().0, Ordering::Relaxed);
        }
        Snapshot(self.prompt_position.load(Ordering::Relaxed))
    }

    /// When the thing that the request acts on was last made, dropped or set anew.
    fn last_renewal(&self, state: &ClusterState) -> Option<Snapshot> {
        let name = self.parameters.first()?;
        if self.route.as_str() == "/v1/grants/{group}" {
            return state.grant_changed_at(name);
        }
        let collection = state.collection(name).ok();
        let renewal = match (self.method.as_str(), self.route.as_str().strip_prefix(COLLECTION)?) {
            ("DELETE", "") => collection.map(|it| it.kept_at.unwrap_or(Snapshot(it.id.0))),
            ("DELETE", "/holds/{label}") => {
                collection.and_then(|it| it.holds.get(self.parameters.get(1)?).copied())
            }
            ("PUT", "/shards") => collection.map(|it| it.splits.changed_at),
            ("DELETE", "/split") => {
                collection.filter(|it| it.splitting_into().is_some()).map(|it| it.splits.changed_at)
            }
            _ => None,
        };
        renewal.max(state.dropped_at(name))
    }

    /// The last purge, if the request may repeat or undo one. Others can purge so often that no client's position would
    /// ever be new enough, so only a stall makes this count.
    fn last_purge(&self, state: &ClusterState) -> Option<Snapshot> {
        let is_concerned = matches!(self.route.as_str().strip_prefix(COLLECTION)?, "/purge" | "/load");
        Some(state.collection(self.parameters.first().filter(|_| is_concerned)?).ok()?.last_purge())
    }
}
