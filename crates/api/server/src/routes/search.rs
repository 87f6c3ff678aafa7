//! The routes that run and cancel a search.

use std::time::{Instant, SystemTime};

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::response::Response;
use tideline_api::{
    Done, Receipt, SearchOptions, SearchRequest, SearchResponse, TextRole, Vector, check_timeout, parse,
};
use tideline_model::{Error, ErrorCode, Result, Search};
use tideline_scheduler::RequestContext;
use tideline_search::Options;

use super::Shared;
use super::embed::embed_for;
use crate::auth::{Caller, KeyWait};
use crate::extract::Path;
use crate::observe::milliseconds_by_phase;
use crate::reply::{HandlerResult, json, with_audited_snapshot};
use crate::responses::answer_bytes;

enum ParsedSearch {
    Ready(Box<SearchParts>),
    /// A sentence that must first be embedded, and the rest of the request.
    BySentence(String, Box<SearchRequest>),
}

struct SearchParts {
    /// The request as the receipt will record it.
    request: SearchRequest,
    is_watched: bool,
    search: Search,
    asked: SearchOptions,
}

impl SearchParts {
    fn of(request: SearchRequest) -> Result<Self> {
        let essentials = request.essentials();
        let is_watched = request.watch;
        let (search, asked) = request.into_parts()?;
        Ok(Self { request: essentials, is_watched, search, asked })
    }
}

/// Search
///
/// Returns exactly the answer that a single machine would give over the whole snapshot. If the
/// client hangs up, the work stops on every shard.
#[utoipa::path(post, path = "/v1/collections/{name}/search", params(("name" = String, Path)),
    request_body = SearchRequest, responses((status = 200, body = SearchResponse)))]
pub async fn search(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    Extension(waited): Extension<KeyWait>,
    Path(name): Path<String>,
    body: Body,
) -> HandlerResult {
    let asked_at = SystemTime::now();
    let body = app.shed_search(body).await?;
    let asker = caller.clone();
    let read = move |json: &[u8]| {
        let mut request = asker.forced_filter().into_iter().try_fold(parse(json)?, SearchRequest::within)?;
        let read = match request.take_sentence()? {
            Some(sentence) => ParsedSearch::BySentence(sentence, Box::new(request)),
            None => ParsedSearch::Ready(Box::new(SearchParts::of(request)?)),
        };
        Ok((read, json.len()))
    };
    let ((read, request_bytes), _share) = app.other_bodies.read(body, read).await?;
    let (deadline, SearchParts { request, is_watched, search, asked }) = match read {
        ParsedSearch::Ready(parts) => (waited.deadline(parts.asked.timeout), *parts),
        ParsedSearch::BySentence(sentence, request) => {
            let deadline = waited.deadline(check_timeout(request.timeout_ms)?);
            let cluster_state = deadline.cover(app.node.log.read_index()).await?;
            // The model has a timeout of its own, so the wait for it doesn't count.
            let began = Instant::now();
            let (_, mut vectors) =
                embed_for(&app, &caller, &cluster_state, &name, &[sentence], TextRole::Query).await?;
            let request = SearchRequest { vector: vectors.pop().map(Vector::Packed), ..*request };
            (deadline.postponed_by(began.elapsed()), SearchParts::of(request)?)
        }
    };
    caller.grant().check_scope(search.scope.as_ref())?;
    let timeout = deadline.time_left();
    let request_id = asked.request_id.map(|id| caller.scoped(&id));
    let include = search.include;
    let window = request.fusion_window();
    let options = Options { timeout, request_id, is_watched, grant: caller.confinement(), is_rerun: false };
    let candidates = app.responses.reserve(&search)?;
    // This future is large. Boxed, it isn't copied by each layer above, and costs a refusal nothing.
    let mut answer = Box::pin(app.node.searcher.search(&name, search, options)).await?;
    if asked.profile {
        answer.profile.ms = milliseconds_by_phase(&RequestContext::current());
    }
    let key = deadline.cover(app.node.signer.key()).await?;
    let collection = name.clone();
    let (snapshot, count) = (answer.snapshot, answer.count);
    // The answer's own share takes over. On a full node, both would not fit.
    drop(candidates);
    let bytes = answer_bytes(&answer, request_bytes);
    app.node.env.memory.check_room_for_search(bytes as u64, bytes as u64)?;
    let body = move || {
        let mut receipt = Receipt::new(&name, &request, &answer, asked_at);
        receipt.asked_by = caller.name().map(str::to_owned);
        SearchResponse::write(answer, receipt.signed(&key), include, asked.profile)
    };
    let response = with_window(window, count, app.responses.send(bytes, body).await?);
    Ok(with_audited_snapshot(collection, snapshot, response))
}

/// Says in a header if a ranking may have filled the `window` of rank fusion. More documents may then
/// have the words or a vector than were counted.
pub(super) fn with_window(window: Option<u32>, count: Option<u64>, mut response: Response) -> Response {
    if let Some(window) = window.filter(|&window| count >= Some(window.into())) {
        response.headers_mut().insert("tideline-cut-by-window", window.into());
    }
    response
}

/// Cancel a search
///
/// The search may be running on any node, and fails with `incomplete`. Only the key that sent it
/// can cancel it.
#[utoipa::path(delete, path = "/v1/searches/{request_id}", params(("request_id" = String, Path)),
    responses((status = 200, body = Done)))]
pub async fn cancel(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    Path(request_id): Path<String>,
) -> HandlerResult {
    if app.node.searcher.cancel(&caller.scoped(&request_id)).await {
        return Ok(json(&Done {}));
    }
    let message = format!("no node that can be reached is running a search named {request_id:?}");
    Err(Error::new(ErrorCode::NotFound, message).into())
}
