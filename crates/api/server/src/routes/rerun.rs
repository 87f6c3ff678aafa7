//! The routes that rerun a receipt, and that list and rotate the keys which sign receipts.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use tideline_api::{
    Done, Findings, HistoryEnd, MAX_RERUN_BYTES, Receipt, ReportRequest, RerunRequest, RerunResponse,
    SearchResponse, SignerBody, SignerList, check_timeout, name_digest, parse,
};
use tideline_model::scope_chain::ChainMask;
use tideline_model::{
    AccessRole, Answer, CollectionId, Digest, ErrorCode, Grant, LeftOut, Query, Report, Result, Scope, Search,
};
use tideline_node::Node;
use tideline_search::{Options, Salvage};
use tideline_state::{ClusterState, Collection, KeyEnd};
use tokio::time::Instant;

use super::Shared;
use super::known_histories::{KnownHistories, known_histories};
use super::receipts::marked_if_following;
use super::rerun_checks::{
    RerunOptions, check_chain_of, hidden_since, not_under_filter, or_salvaged, unknown_signer,
};
use super::search::with_window;
use super::second_snapshot::SecondSnapshot;
use crate::App;
use crate::auth::{Caller, KeyWait};
use crate::reply::{HandlerResult, json, to_json, with_audited_snapshot};
use crate::responses::answer_bytes;

/// The most that one write of a known history takes in the list of signers.
const JSON_BYTES_PER_WRITE: usize = 56;

/// The search or report that a receipt was issued for.
enum OriginalRequest {
    Search(Box<Search>),
    Report(Box<(ReportRequest, Report)>),
}

impl OriginalRequest {
    fn scope(&self) -> Option<&Scope> {
        match self {
            Self::Search(search) => search.scope.as_ref(),
            Self::Report(asked) => asked.1.scope.as_ref(),
        }
    }
}

struct Rerun {
    options: Options,
    /// What the receipt left out, if the options also leave out documents that are hidden from the caller now.
    by_receipt: Option<LeftOut>,
}

impl Rerun {
    /// If a snapshot has both purged and hidden documents, either may have changed the answer. A second try with
    /// the hidden ones tells which, so that a receipt that another key can still rerun is not said to be purged.
    async fn run<T, F>(self, again: impl Fn(RerunOptions) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let (Self { options, by_receipt }, began) = (self, Instant::now());
        match again((options.clone(), by_receipt.is_some())).await {
            Err(error) if error.code == ErrorCode::SnapshotPurged && by_receipt.is_some() => {
                let timeout = options.timeout.saturating_sub(began.elapsed());
                again((Options { timeout, left_out: by_receipt, ..options }, false)).await?;
                Err(hidden_since())
            }
            outcome => outcome,
        }
    }
}

/// Rerun a search or a report
///
/// Returns exactly the answer that the receipt was issued for: the same hits, order and score bits,
/// or the same figures. If that is not possible, it fails.
#[utoipa::path(post, path = "/v1/rerun", request_body = RerunRequest,
    responses((status = 200, body = RerunResponse)))]
pub async fn rerun(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    Extension(waited): Extension<KeyWait>,
    body: Body,
) -> HandlerResult {
    let body = app.shed_search(body).await?;
    let read = |json: &[u8]| {
        let request = parse::<RerunRequest>(json)?;
        let signer = request.receipt.check()?;
        request.receipt.require_chain()?;
        let asked = match request.receipt.kind {
            None => OriginalRequest::Search(Box::new(request.receipt.search()?)),
            Some(_) => OriginalRequest::Report(Box::new(request.receipt.report()?)),
        };
        Ok((signer, asked, request))
    };
    let ((signer, asked, RerunRequest { receipt, timeout_ms }), _share) =
        app.other_bodies.allowing_if_room(MAX_RERUN_BYTES).read(body, waited.timing_refusals(read)).await?;
    let deadline = waited.deadline(check_timeout(timeout_ms)?);
    let cluster_state = deadline.cover(app.node.log.read_index()).await?;
    caller.is_valid_in(&app, &cluster_state)?;
    let asked = match asked {
        OriginalRequest::Search(search) if receipt.is_of_several() => {
            let again =
                super::several::rerun(&app, &caller, &cluster_state, (receipt, signer, *search), deadline);
            return Box::pin(again).await;
        }
        asked => asked,
    };
    let caller = caller.may(AccessRole::Read, &receipt.collection, &cluster_state)?;
    let caller = caller.for_any_passing(|grant| check_confinement(grant, &asked))?;
    if !cluster_state.honours(cluster_state.collection(&receipt.collection)?, &signer) {
        return Err(unknown_signer().into());
    }
    let second = SecondSnapshot { app: &app, caller: &caller, collection: &receipt.collection, deadline };
    let (left_out, by_receipt) =
        second.for_rerun(receipt.snapshot, asked.scope(), receipt.hidden.as_ref()).await?;
    let options = Options {
        timeout: deadline.time_left(),
        grant: caller.confinement(),
        left_out,
        ..Options::default()
    };
    let rerun = Rerun { options, by_receipt };
    match asked {
        OriginalRequest::Search(search) => rerun_search(&app, receipt, *search, rerun).await,
        OriginalRequest::Report(asked) => {
            let findings =
                rerun.run(|options| findings_again(&app.node, &receipt, &asked.0, &asked.1, options)).await?;
            super::report::send(&app, findings, receipt, |receipt, _| receipt).await
        }
    }
}

/// Fails unless the caller's key could have made the original request itself.
fn check_confinement(grant: &Grant, asked: &OriginalRequest) -> Result<()> {
    let is_bound = grant.access_filter.as_ref().is_none_or(|access_filter| match asked {
        OriginalRequest::Search(search) => access_filter.is_enforced_in(search),
        OriginalRequest::Report(asked) => access_filter.is_enforced_in_report(&asked.1),
    });
    if !is_bound {
        return Err(not_under_filter());
    }
    grant.check_scope(asked.scope())
}

async fn rerun_search(app: &App, receipt: Receipt, search: Search, rerun: Rerun) -> HandlerResult {
    let (include, form) = (search.include, search.form.clone());
    let window = if let Query::Rrf(rrf) = &search.query { Some(rrf.window) } else { None };
    let candidates = app.responses.reserve(&search)?;
    let answer = rerun.run(|options| answer_again(&app.node, &receipt, &search, options)).await?;
    let name = receipt.collection.clone();
    let snapshot = receipt.snapshot;
    // The answer's own share takes over. On a full node, both would not fit.
    drop(candidates);
    let bytes = answer_bytes(&answer, receipt.request.len());
    app.node.env.memory.check_room_for_search(bytes as u64, bytes as u64)?;
    let count = answer.count;
    let (node, collection) = (app.node.clone(), name.clone());
    let json = move || SearchResponse::write(answer, receipt, include, &form, false);
    let response = app.responses.send(bytes, move || marked_if_following(&node, &collection, json())).await?;
    Ok(with_audited_snapshot(name, snapshot, with_window(window, count, response)))
}

/// Runs the receipt's search again. If its snapshot has lost documents to a purge, it searches
/// those that are left. Either way, the answer is returned only if it matches the receipt's digest.
async fn answer_again(
    node: &Node,
    receipt: &Receipt,
    search: &Search,
    (options, hides_any): RerunOptions,
) -> Result<Answer> {
    let name = &receipt.collection;
    let salvage = Salvage { statistics: receipt.stated_statistics() };
    let (answer, mismatch) = or_salvaged(
        (Options { is_rerun: true, ..options }, hides_any),
        |options| node.searcher.search(name, search.clone(), options),
        |options| node.searcher.salvage(name, search.clone(), options, &salvage),
    )
    .await?;
    check_chain(node, receipt, answer.chain)?;
    receipt.check_token_rule(answer.token_rule)?;
    receipt.is_for_answer(&answer).then_some(answer).ok_or(mismatch)
}

/// Like [`answer_again`], for a report.
async fn findings_again(
    node: &Node,
    receipt: &Receipt,
    request: &ReportRequest,
    report: &Report,
    options: RerunOptions,
) -> Result<Findings> {
    let name = &receipt.collection;
    let (reported, mismatch) = or_salvaged(
        options,
        |options| node.searcher.report(name, report.clone(), options),
        |options| node.searcher.salvage_report(name, report.clone(), options),
    )
    .await?;
    check_chain(node, receipt, reported.chain)?;
    receipt.check_token_rule(reported.token_rule)?;
    let findings = request.findings(&report.clone().read_under(reported.token_rule)?, reported.figures);
    receipt.is_for_findings(&findings).then_some(findings).ok_or(mismatch)
}

fn check_chain(
    node: &Node,
    Receipt { collection, snapshot, chain, .. }: &Receipt,
    found: Digest,
) -> Result<()> {
    check_chain_of(node.log.cluster_state().collection(collection)?, *snapshot, chain, found)
}

/// List the keys that sign receipts
///
/// To verify a receipt without the cluster, get this list from a source that you trust.
#[utoipa::path(get, path = "/v1/signers", responses((status = 200, body = SignerList)))]
pub async fn signers(State(app): Shared, Extension(caller): Extension<Caller>) -> HandlerResult {
    let cluster_state = app.node.log.read_index().await?;
    let collections = || cluster_state.all_collections().filter(|it| caller.names(&it.name));
    let KnownHistories { histories, masks, memory } = known_histories(&app, &caller, &cluster_state).await;
    let mut all = inherited_signers(collections(), &masks);
    let restored: Vec<_> = collections().filter(|it| it.origin.is_some()).collect();
    let mut in_lost_logs = ends_in_lost_logs(&cluster_state, collections(), &masks);
    for (key, signer) in cluster_state.signers() {
        let came_later = restored.iter().filter(|it| cluster_state.was_retired_before(it, key));
        let body = SignerBody {
            key: key.to_string(),
            node: Some(signer.node.clone()),
            retired: cluster_state.is_retired(signer),
            retired_at: cluster_state.retired_at(signer),
            in_use_through: cluster_state.doubted_after(signer).or(cluster_state.retired_at(signer)),
            retired_before: came_later.map(|it| name_digest(&it.name)).collect(),
            in_lost_logs: in_lost_logs.remove(&key.to_string()).unwrap_or_default(),
            came_with: Vec::new(),
        };
        all.insert(key.to_string(), body);
    }
    let bytes = histories.iter().map(|history| history.writes.len() * JSON_BYTES_PER_WRITE).sum();
    let list = SignerList {
        signers: all.into_values().collect(),
        rotated_at: cluster_state.rotated_at(),
        unchanged: Vec::new(),
        awaited: cluster_state.nodes_without_signer().map(|node| node.spec.name.clone()).collect(),
        histories: Some(histories),
    };
    let body = move || {
        let _memory = memory;
        to_json(&list)
    };
    Ok(app.responses.send(bytes, body).await?)
}

/// For each key that the cluster kept when it lost a log, its ends in the collections that were restored from
/// that log. Any archive can name any key, so none of them counts for another collection.
fn ends_in_lost_logs<'a>(
    cluster_state: &ClusterState,
    collections: impl Iterator<Item = &'a Arc<Collection>>,
    masks: &Masks,
) -> BTreeMap<String, Vec<HistoryEnd>> {
    let mut all = BTreeMap::<_, Vec<_>>::new();
    for collection in collections {
        for (key, end) in collection.inherited_ends() {
            if cluster_state.signer(key).is_some_and(|it| cluster_state.is_of_lost_log(collection, it, &end))
            {
                all.entry(key.to_string()).or_default().push(listed_end(collection, end, masks));
            }
        }
    }
    all
}

type Masks = BTreeMap<CollectionId, ChainMask>;

fn listed_end(collection: &Collection, end: KeyEnd, masks: &Masks) -> HistoryEnd {
    let mask = masks.get(&collection.id).copied().unwrap_or_else(|| collection.chain_mask());
    let KeyEnd { last_write, chain, in_use_through, retired_at } = end;
    let in_use_through = Some(in_use_through);
    HistoryEnd { in_use_through, retired_at, ..HistoryEnd::new(&collection.name, last_write, chain, mask) }
}

/// The keys that came with the archives from which these collections were restored.
fn inherited_signers<'a>(
    collections: impl Iterator<Item = &'a Arc<Collection>>,
    masks: &Masks,
) -> BTreeMap<String, SignerBody> {
    let mut all = BTreeMap::new();
    for collection in collections {
        for (key, end) in collection.inherited_ends() {
            let new = || SignerBody {
                key: key.to_string(),
                node: None,
                retired: true,
                retired_at: None,
                in_use_through: None,
                retired_before: Vec::new(),
                in_lost_logs: Vec::new(),
                came_with: Vec::new(),
            };
            all.entry(key.to_string()).or_insert_with(new).came_with.push(listed_end(collection, end, masks));
        }
    }
    all
}

/// Rotate the keys that sign receipts
///
/// Every node creates a new key, and the answer waits a few seconds for those that are up.
/// Receipts that were signed earlier stay valid.
#[utoipa::path(post, path = "/v1/signers/rotate", responses((status = 200, body = Done)))]
pub async fn rotate_signers(State(app): Shared) -> HandlerResult {
    app.node.rotate_signers().await?;
    Ok(json(&Done {}))
}
