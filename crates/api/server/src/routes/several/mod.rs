//! The route that searches several collections as one, and the rerun of its receipts.

mod choice;

use std::sync::Arc;
use std::time::SystemTime;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use tideline_api::{Receipt, SearchRequest, SearchResponse, Wanted, check_timeout, parse};
use tideline_model::{Answer, Digest, Error, Query, Search};
use tideline_scheduler::{Lane, Phase, RequestContext, timed};
use tideline_search::{Options, Salvage, Several};
use tideline_signature::PublicKey;
use tideline_state::{ClusterState, Collection};

use super::Shared;
use super::embed::embed_sentences_for_all;
use super::receipts::marked_as_following;
use super::rerun_checks::{check_chain_of, not_under_filter, or_salvaged, unknown_signer};
use super::search::{confined, with_window};
use crate::App;
use crate::auth::{Caller, Deadline, Grantee, KeyWait};
use crate::filter_copies::FilterCopies;
use crate::observe::milliseconds_by_phase;
use crate::reply::{HandlerResult, with_audited_snapshot};
use crate::responses::answer_bytes;
use crate::weighing::check_could_rerun;
use choice::Choice;

/// What a collection takes in a reply beside its name, which is there twice.
const JSON_BYTES_A_COLLECTION: usize = 80;

/// Search several collections
///
/// Returns exactly the answer of one collection that held all their documents. Each hit, and `after`, also has its
/// `collection`, which breaks ties before the id does.
#[utoipa::path(post, path = "/v1/search", request_body = SearchRequest, responses((status = 200, body = SearchResponse)))]
pub async fn search_several(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    Extension(waited): Extension<KeyWait>,
    body: Body,
) -> HandlerResult {
    let asked_at = SystemTime::now();
    let body = app.shed_search(body).await?;
    let read = |json: &[u8]| Ok((parse::<SearchRequest>(json)?, json.len()));
    let ((request, json_bytes), _share) = app.other_bodies.read(body, waited.timing_refusals(read)).await?;
    let mut deadline = waited.deadline(check_timeout(request.timeout_ms)?);
    let cluster_state = deadline.cover(timed(Phase::Snapshot, app.node.log.read_index())).await?;
    caller.is_valid_in(&app, &cluster_state)?;
    let (env, memory) = (&app.node.env, app.node.env.memory.clone());
    let choose = move || {
        let choice =
            Choice::new(&caller, &cluster_state, &request.wanted()?, request.open_only, request.snapshot)?;
        let copies = FilterCopies::new(choice.caller.grant()).and_search(&request)?.reserve(&memory)?;
        let request = confined(request, &choice.caller)?;
        check_could_rerun(&request, json_bytes + copies.json_bytes, &memory)?;
        Ok::<_, Error>((choice, request, copies))
    };
    let (Choice { several, left_out, caller }, mut request, copies) =
        env.compute(json_bytes as u64, choose).await?;
    if !request.sentences()?.is_empty() {
        let names = Vec::from_iter(several.collections.iter().map(|it| &*it.name));
        deadline = Box::pin(embed_sentences_for_all(
            &app,
            &caller,
            &names,
            request.snapshot,
            request.sentences()?,
            deadline,
        ))
        .await?;
    }
    let (recorded, is_watched, validator) = (request.essentials(), request.watch, several.clone());
    let validate = move || {
        request.into_parts_of_several().and_then(|(search, asked)| Ok((validator.validate(search)?, asked)))
    };
    let (search, asked) = env.compute(json_bytes as u64, validate).await?;
    let request_id = asked.request_id.map(|id| caller.scoped(&id));
    let options = Options { request_id, is_watched, ..options_for(&caller, deadline) };
    let (candidates, reply) = (app.responses.reserve(&search)?, Reply::new(&several, &search));
    let mut answer = Box::pin(app.node.searcher.search_several(&several, search, options, None)).await?;
    // The bytes that were read and sent depend on hidden documents too.
    let has_profile = asked.profile && !caller.grant().is_confined();
    if has_profile {
        let context = RequestContext::current();
        (answer.profile.disk_reads, answer.profile.ms) =
            (context.disk_reads(), milliseconds_by_phase(&context));
    }
    let key = deadline.cover(app.node.signer.key()).await?;
    drop(candidates);
    let receipt = move |answer: &Answer| {
        let stated = |(it, &chain): (&Arc<Collection>, &Digest)| match caller.grant().is_confined() {
            true => it.chain_mask().for_caller(true).apply(answer.snapshot.min(it.last_write), chain),
            false => chain,
        };
        let chains = several.collections.iter().zip(&answer.chains).map(stated);
        let histories = several.collections.iter().map(|it| &*it.name).zip(chains);
        let receipt = Receipt::of_several(histories, left_out, &recorded, answer, asked_at);
        Receipt { asked_by: caller.name().map(str::to_owned), ..receipt }.signed(&key)
    };
    reply.send(&app, answer, (json_bytes + copies.json_bytes, has_profile), receipt).await
}

/// Searches exactly the receipt's collections, whatever its patterns fit by now.
pub(super) async fn rerun(
    app: &App,
    caller: &Caller,
    cluster_state: &ClusterState,
    (receipt, signer, search): (Receipt, PublicKey, Search),
    deadline: Deadline,
) -> HandlerResult {
    let wanted = Vec::from_iter(receipt.collections.iter().map(|name| Wanted::Named(name)));
    let Choice { several, caller, .. } = Choice::new(caller, cluster_state, &wanted, false, search.snapshot)?;
    if caller.forced_filter().is_some_and(|filter| !filter.is_enforced_in(&search)) {
        return Err(not_under_filter().into());
    }
    if !several.collections.iter().all(|it| cluster_state.honours(it, &signer)) {
        return Err(unknown_signer().into());
    }
    let (validator, lane) =
        (several.clone(), if search.is_quick_to_validate() { Lane::Short } else { Lane::Long });
    let search = app.node.env.compute_in(lane, move || validator.validate(search)).await?;
    let (candidates, reply) = (app.responses.reserve(&search)?, Reply::new(&several, &search));
    let salvage = Salvage { statistics: receipt.stated_statistics() };
    let again = |options, salvage| {
        Box::pin(app.node.searcher.search_several(&several, search.clone(), options, salvage))
    };
    let options = Options { is_rerun: true, ..options_for(&caller, deadline) };
    let (answer, mismatch) =
        or_salvaged((options, false), |it| again(it, None), |it| again(it, Some(&salvage))).await?;
    for ((collection, stated), &found) in several.collections.iter().zip(&receipt.chains).zip(&answer.chains)
    {
        check_chain_of(collection, receipt.snapshot, stated, found)?;
    }
    if search.has_words() {
        receipt.check_token_rule(answer.token_rule)?;
    }
    receipt.is_for_answer(&answer).then_some(()).ok_or(mismatch)?;
    drop(candidates);
    reply.send(app, answer, (receipt.request.len(), false), |_| receipt).await
}

fn options_for(caller: &Grantee, deadline: Deadline) -> Options {
    Options { timeout: deadline.time_left(), grant: caller.confinement(), ..Options::default() }
}

/// What the reply needs beside the answer and its receipt.
struct Reply {
    several: Several,
    include: tideline_model::Include,
    form: tideline_model::HitForm,
    window: Option<u32>,
}

impl Reply {
    fn new(several: &Several, search: &Search) -> Self {
        let window = if let Query::Rrf(rrf) = &search.query { Some(rrf.window) } else { None };
        Self { several: several.clone(), include: search.include, form: search.form.clone(), window }
    }

    async fn send(
        self,
        app: &App,
        answer: Answer,
        (request_bytes, has_profile): (usize, bool),
        receipt: impl FnOnce(&Answer) -> Receipt + Send + 'static,
    ) -> HandlerResult {
        let Self { several, include, form, window } = self;
        let names = Vec::from_iter(several.collections.iter().map(|it| &*it.name)).join(",");
        let bytes = answer_bytes(
            &answer,
            request_bytes + 2 * names.len() + JSON_BYTES_A_COLLECTION * answer.chains.len(),
        );
        app.node.env.memory.check_room_for_search(bytes as u64, bytes as u64)?;
        let (snapshot, count) = (answer.snapshot, answer.count);
        let json = move || {
            let receipt = receipt(&answer);
            let json = SearchResponse::write(answer, receipt, include, &form, has_profile);
            if several.collections.iter().any(|it| it.life.follows.is_some()) {
                marked_as_following(json)
            } else {
                json
            }
        };
        let response = with_window(window, count, app.responses.send(bytes, json).await?);
        Ok(with_audited_snapshot(names, snapshot, response))
    }
}
