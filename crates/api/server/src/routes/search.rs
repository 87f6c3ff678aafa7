//! The routes that run and cancel a search.

use std::time::SystemTime;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::response::Response;
use tideline_api::{
    Done, HiddenBody, Receipt, SearchOptions, SearchRequest, SearchResponse, check_timeout, parse,
};
use tideline_model::{Answer, Digest, Error, ErrorCode, HitForm, Include, Result, Search};
use tideline_node::Node;
use tideline_scheduler::RequestContext;
use tideline_search::Options;
use tideline_signature::SecretKey;

use super::Shared;
use super::embed::{Parsed, embed_sentences};
use super::first_page::FirstPage;
use super::receipts::{issued_to, marked_if_following};
use super::second_snapshot::SecondSnapshot;
use crate::auth::{Caller, Grantee, KeyWait};
use crate::extract::Path;
use crate::filter_copies::FilterCopies;
use crate::observe::milliseconds_by_phase;
use crate::reply::{HandlerResult, json, with_audited_snapshot};
use crate::responses::answer_bytes;
use crate::weighing::check_could_rerun;

pub(super) struct SearchParts {
    pub form: ReplyForm,
    pub is_watched: bool,
    pub search: Search,
    pub asked: SearchOptions,
}

/// What a request says about its reply.
pub(super) struct ReplyForm {
    /// The request as the receipt will record it.
    request: SearchRequest,
    include: Include,
    hits: HitForm,
    has_profile: bool,
    pub skips_hidden: bool,
    pub hidden: Option<HiddenBody>,
    /// Present if hidden documents count in none of the search's scores.
    pub first_page: Option<FirstPage>,
}

/// Adds the caller's filter to a request.
pub(super) fn confined(request: SearchRequest, caller: &Grantee) -> Result<SearchRequest> {
    caller.forced_filter().into_iter().try_fold(request, SearchRequest::scored_within)
}

impl SearchParts {
    /// The request must be [`confined`].
    pub fn of(mut request: SearchRequest, caller: &Grantee) -> Result<Self> {
        let first_page = FirstPage::take_from(&mut request).filter(|_| caller.grant().is_confined());
        let essentials = request.essentials();
        let (is_watched, skips_hidden) = (request.watch, request.skip_hidden);
        let (search, asked) = request.into_parts()?;
        let form = ReplyForm {
            request: essentials,
            include: search.include,
            hits: search.form.clone(),
            has_profile: asked.profile,
            skips_hidden,
            hidden: None,
            first_page,
        };
        Ok(Self { form, is_watched, search, asked })
    }
}

impl ReplyForm {
    pub fn add_times(&self, answer: &mut Answer, context: &RequestContext) {
        if self.has_profile {
            answer.profile.disk_reads = RequestContext::current().disk_reads();
            answer.profile.ms = milliseconds_by_phase(context);
        }
    }

    /// What the next page needs, which may be nothing.
    fn fingerprint(&self, answer: &Answer, node: &Node, collection: &str) -> String {
        let as_of = self.hidden.as_ref().and_then(|it| it.scored_as_of).unwrap_or(answer.snapshot);
        let voucher =
            self.first_page.as_ref().and_then(|it| it.voucher_for(node, collection, answer.snapshot, as_of));
        answer.fingerprint.iter().map(Digest::to_string).chain(voucher).collect()
    }

    /// The JSON of the reply, with a signed receipt.
    pub fn write(
        self,
        answer: Answer,
        collection: &str,
        caller: &Grantee,
        asked_at: SystemTime,
        (node, key): (&Node, &SecretKey),
    ) -> Vec<u8> {
        let request = self.request;
        let receipt = Receipt::new(collection, &request, &answer, asked_at).leaving_out(self.hidden);
        let receipt = issued_to(caller, node, request.scope.map(Into::into), receipt);
        // The bytes that were read and sent depend on hidden documents too.
        let has_profile = self.has_profile && !caller.grant().is_confined();
        let json = SearchResponse::write(answer, receipt.signed(key), self.include, &self.hits, has_profile);
        marked_if_following(node, collection, json)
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
    let memory = app.node.env.memory.clone();
    let read = move |json: &[u8]| {
        let request: SearchRequest = parse(json)?;
        let caller = caller.for_searches([&request.scope])?;
        let copies = FilterCopies::new(caller.grant()).and_search(&request)?;
        let copies = copies.reserve(&memory)?;
        let mut request = confined(request, &caller)?;
        check_could_rerun(&request, json.len() + copies.json_bytes, &memory)?;
        let read = match request.sentences()?.is_empty() {
            true => Parsed::Ready(Box::new(SearchParts::of(request, &caller)?)),
            false => Parsed::WithSentences(Box::new(request)),
        };
        Ok((caller, read, json.len() + copies.json_bytes, copies))
    };
    let ((caller, read, request_bytes, _copies), _share) =
        app.other_bodies.read(body, waited.timing_refusals(read)).await?;
    let (deadline, SearchParts { mut form, is_watched, search, asked }) = match read {
        Parsed::Ready(parts) => (waited.deadline(parts.asked.timeout), *parts),
        Parsed::WithSentences(mut request) => {
            let deadline = waited.deadline(check_timeout(request.timeout_ms)?);
            let deadline = Box::pin(embed_sentences(
                &app,
                &caller,
                &name,
                request.snapshot,
                request.sentences()?,
                deadline,
            ))
            .await?;
            (deadline, SearchParts::of(*request, &caller)?)
        }
    };
    caller.grant().check_scope(search.scope.as_ref())?;
    let second = SecondSnapshot { app: &app, caller: &caller, collection: &name, deadline };
    let left_out;
    (form.hidden, left_out) = second.for_search(&search, form.skips_hidden, form.first_page.as_ref()).await?;
    let timeout = deadline.time_left();
    let request_id = asked.request_id.map(|id| caller.scoped(&id));
    let window = form.request.fusion_window();
    let options =
        Options { timeout, request_id, is_watched, grant: caller.confinement(), left_out, is_rerun: false };
    let candidates = app.responses.reserve(&search)?;
    // This future is large. Boxed, it isn't copied by each layer above, and costs a refusal nothing.
    let mut answer = Box::pin(app.node.searcher.search(&name, search, options)).await?;
    form.add_times(&mut answer, &RequestContext::current());
    let key = deadline.cover(app.node.signer.key()).await?;
    let collection = name.clone();
    let (snapshot, count) = (answer.snapshot, answer.count);
    let fingerprint = form.fingerprint(&answer, &app.node, &name);
    // The answer's own share takes over. On a full node, both would not fit.
    drop(candidates);
    let bytes = answer_bytes(&answer, request_bytes);
    app.node.env.memory.check_room_for_search(bytes as u64, bytes as u64)?;
    let node = app.node.clone();
    let body = move || form.write(answer, &name, &caller, asked_at, (&node, &key));
    let mut response = with_window(window, count, app.responses.send(bytes, body).await?);
    if !fingerprint.is_empty() {
        let value = fingerprint.try_into().expect("hex digits and dots");
        response.headers_mut().insert(SearchResponse::FINGERPRINT_HEADER, value);
    }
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
