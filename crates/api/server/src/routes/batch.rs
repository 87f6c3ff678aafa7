//! The route that runs a batch of searches at one snapshot.

use std::collections::BTreeMap;
use std::time::SystemTime;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use tideline_api::{BatchRequest, BatchResponse, SearchRequest, Sentence, parse};
use tideline_model::{Answer, Error, ErrorCode, Held, Result, Snapshot};
use tideline_scheduler::RequestContext;
use tideline_search::{BatchedSearch, Options};

use super::Shared;
use super::embed::embed_sentences;
use super::search::{ReplyForm, SearchParts, confined};
use super::second_snapshot::SecondSnapshot;
use crate::App;
use crate::auth::{Caller, Grantee, KeyWait};
use crate::body::{sized, within_limit};
use crate::extract::Path;
use crate::filter_copies::FilterCopies;
use crate::reply::{HandlerResult, with_audited_snapshot};
use crate::responses::answer_bytes;
use crate::weighing::check_could_rerun;

/// The limit on all answers together, on a large machine. It is that of one search's documents.
const MAX_ANSWER_BYTES: usize = 1 << 30;
/// About how long an answer is without its hits and its request.
const RECEIPT_BYTES: usize = 1024;

/// The answers that have come so far, by the places of their searches.
struct Answers {
    forms: Vec<ReplyForm>,
    answers: Vec<Answer>,
    hits: usize,
    bytes: usize,
    most_bytes: usize,
    held: Held,
}

/// Run a batch of searches
///
/// Runs up to 1,000 searches at one snapshot. Each answer, with its receipt, is what that search would
/// get alone there. Vector searches share their passes, so a batch is much cheaper than a loop.
#[utoipa::path(post, path = "/v1/collections/{name}/searches", params(("name" = String, Path)),
    request_body = BatchRequest, responses((status = 200, body = BatchResponse)))]
pub async fn search_all(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    Extension(waited): Extension<KeyWait>,
    Path(name): Path<String>,
    body: Body,
) -> HandlerResult {
    let asked_at = SystemTime::now();
    let body = app.shed_search(body).await?;
    let read = |json: &[u8]| {
        let batch = parse::<BatchRequest>(json)?;
        Ok((batch.check()?, batch, json.len()))
    };
    let ((timeout, batch, request_bytes), _share) =
        app.other_bodies.read(body, waited.timing_refusals(read)).await?;
    let mut deadline = waited.deadline(timeout);
    let BatchRequest { mut searches, snapshot, request_id, .. } = batch;
    let caller = caller.for_searches(searches.iter().map(|search| &search.scope))?;
    let sentences = sentences_of(&mut searches)?;
    if !sentences.is_empty() {
        deadline = embed_sentences(&app, &caller, &name, snapshot, sentences, deadline).await?;
    }
    let request_id = request_id.map(|id| caller.scoped(&id));
    let mut options = Options {
        timeout: deadline.time_left(),
        request_id,
        grant: caller.confinement(),
        ..Options::default()
    };
    let count = |copies, (place, it): (usize, &SearchRequest)| {
        FilterCopies::and_search(copies, it).map_err(|error| error.in_batch_at(place))
    };
    let copies = searches.iter().enumerate().try_fold(FilterCopies::new(caller.grant()), count)?;
    let copies = copies.reserve(&app.node.env.memory)?;
    let request_bytes = request_bytes + copies.json_bytes;
    let (asker, of_batch) = (caller.clone(), options.clone());
    let memory = app.node.env.memory.clone();
    let convert = move || {
        for (place, search) in searches.iter().enumerate() {
            check_could_rerun(search, request_bytes, &memory).map_err(|error| error.in_batch_at(place))?;
        }
        converted(searches, &asker, &of_batch)
    };
    let (mut searches, mut forms) = sized(app.node.engine.scheduler(), request_bytes, convert).await?;
    if let Some(snapshot) = snapshot {
        let second = SecondSnapshot { app: &app, caller: &caller, collection: &name, deadline };
        leave_out_hidden(&second, snapshot, &mut searches, &mut forms).await?;
        options.timeout = deadline.time_left();
    }
    let mut answers = Answers::new(&app, forms);
    let take = |place, answer, context: &RequestContext| answers.take(place, answer, context);
    let snapshot = app.node.searcher.search_all(&name, snapshot, searches, options, take).await?;
    let key = deadline.cover(app.node.signer.key()).await?;
    let Answers { forms, answers, bytes, held, .. } = answers;
    // The response's own share takes over. On a full node, both would not fit.
    drop(held);
    let (collection, bytes) = (name.clone(), bytes + request_bytes);
    app.node.env.memory.check_room_for_search(bytes as u64, bytes as u64)?;
    let node = app.node.clone();
    let body = move || {
        let _copies = copies;
        let each = forms.into_iter().zip(answers);
        let each = each.map(|(form, answer)| form.write(answer, &name, &caller, asked_at, (&node, &key)));
        super::receipts::marked_if_following(&node, &name, BatchResponse::write(snapshot, each, bytes))
    };
    Ok(with_audited_snapshot(collection, snapshot, app.responses.send(bytes, body).await?))
}

/// Finds what is hidden once for each scope, for the searches that ask for it.
async fn leave_out_hidden(
    second: &SecondSnapshot<'_>,
    snapshot: Snapshot,
    searches: &mut [BatchedSearch],
    forms: &mut [ReplyForm],
) -> Result<()> {
    let mut by_scope = BTreeMap::new();
    for (BatchedSearch { search, options }, form) in searches.iter_mut().zip(forms) {
        if !form.skips_hidden || !search.may_leave_out() {
            continue;
        }
        let scope = search.scope.as_ref().map(|scope| scope.value.clone());
        if !by_scope.contains_key(&scope) {
            by_scope.insert(scope.clone(), second.now(snapshot, search.scope.as_ref()).await?);
        }
        (form.hidden, options.left_out) =
            second.with_scores(snapshot, search, by_scope[&scope].clone(), form.first_page.as_ref()).await?;
    }
    Ok(())
}

fn sentences_of(searches: &mut [SearchRequest]) -> Result<Vec<Sentence<'_>>> {
    let mut all = Vec::new();
    for (place, search) in searches.iter_mut().enumerate() {
        all.extend(search.sentences().map_err(|error| error.in_batch_at(place))?);
    }
    Ok(all)
}

/// Confines each search to what the caller's key may see, as if it had been sent alone.
fn converted(
    requests: Vec<SearchRequest>,
    caller: &Grantee,
    of_batch: &Options,
) -> Result<(Vec<BatchedSearch>, Vec<ReplyForm>)> {
    let convert = |request| {
        let request = confined(request, caller)?;
        let SearchParts { form, is_watched, search, asked } = SearchParts::of(request, caller)?;
        caller.grant().check_scope(search.scope.as_ref())?;
        let (timeout, request_id) = (asked.timeout.unwrap_or(of_batch.timeout), asked.request_id);
        let request_id = request_id.map(|id| caller.scoped(&id));
        let options = Options { timeout, request_id, is_watched, ..Options::default() };
        Ok((BatchedSearch { search, options }, form))
    };
    let numbered = requests.into_iter().enumerate();
    numbered
        .map(|(place, request)| convert(request).map_err(|error: Error| error.in_batch_at(place)))
        .collect()
}

impl Answers {
    fn new(app: &App, forms: Vec<ReplyForm>) -> Self {
        let memory = &app.node.env.memory;
        Self {
            answers: vec![Answer::default(); forms.len()],
            forms,
            hits: 0,
            bytes: 0,
            most_bytes: within_limit(MAX_ANSWER_BYTES, memory),
            held: memory.room_for_one_search().held(),
        }
    }

    /// An answer that is refused doesn't count, since it may come again.
    fn take(&mut self, place: usize, mut answer: Answer, context: &RequestContext) -> Result<()> {
        let (hits, bytes) =
            (self.hits + answer.hits.len(), self.bytes + answer_bytes(&answer, RECEIPT_BYTES));
        BatchRequest::check_hits(hits)?;
        if bytes > self.most_bytes {
            let why = format!(
                "searches: their answers hold over {} MiB; send fewer at once",
                self.most_bytes >> 20
            );
            return Err(Error::new(ErrorCode::TooLarge, why));
        }
        self.held.grow_to(bytes)?;
        (self.hits, self.bytes) = (hits, bytes);
        self.forms[place].add_times(&mut answer, context);
        self.answers[place] = answer;
        Ok(())
    }
}
