//! The routes for `explain` and the term report, which answer with counts instead of hits.

use std::time::SystemTime;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use tideline_api::{
    ExplainRequest, ExplainResponse, Findings, Receipt, ReceiptKind, ReportRequest, TermsRequest,
    TermsResponse,
};
use tideline_search::Options;

use super::Shared;
use super::embed::{Parsed, embed_sentences};
use super::receipts::{issued_to, marked_if_following};
use crate::App;
use crate::auth::{Caller, KeyWait};
use crate::extract::Path;
use crate::filter_copies::FilterCopies;
use crate::reply::{HandlerResult, to_json, with_audited_snapshot};
use crate::weighing::check_could_rerun;

/// Explain an expression
///
/// Shows how the expression is read, written in Tideline's syntax, and which tokens each of its
/// patterns stands for.
#[utoipa::path(post, path = "/v1/collections/{name}/explain", params(("name" = String, Path)),
    request_body = ExplainRequest, responses((status = 200, body = ExplainResponse)))]
pub async fn explain(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    Extension(waited): Extension<KeyWait>,
    Path(name): Path<String>,
    body: Body,
) -> HandlerResult {
    report(&app, caller, waited, &name, ReceiptKind::Explain, body).await
}

/// Report on a list of search terms
///
/// For each term, counts its hits, its hits together with their families, and the hits that no
/// other term has. All counts are from one snapshot.
#[utoipa::path(post, path = "/v1/collections/{name}/terms", params(("name" = String, Path)),
    request_body = TermsRequest, responses((status = 200, body = TermsResponse)))]
pub async fn terms(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    Extension(waited): Extension<KeyWait>,
    Path(name): Path<String>,
    body: Body,
) -> HandlerResult {
    report(&app, caller, waited, &name, ReceiptKind::Terms, body).await
}

async fn report(
    app: &App,
    caller: Caller,
    waited: KeyWait,
    name: &str,
    kind: ReceiptKind,
    body: Body,
) -> HandlerResult {
    let asked_at = SystemTime::now();
    let memory = app.node.env.memory.clone();
    let read = move |json: &[u8]| {
        let asked = ReportRequest::parse(kind, json)?.with_plain_terms()?;
        let (ReportRequest::Explain(ExplainRequest { scope, .. })
        | ReportRequest::Terms(TermsRequest { scope, .. })) = &asked;
        let caller = caller.for_searches([scope])?;
        let mut filters = asked.filters_to_confine().into_iter();
        let copies = filters.try_fold(FilterCopies::new(caller.grant()), |all, it| all.and(it, false))?;
        let copies = copies.reserve(&memory)?;
        let mut request = caller.forced_filter().into_iter().try_fold(asked, ReportRequest::within)?;
        check_could_rerun(&request, json.len() + copies.json_bytes, &memory)?;
        let timeout = request.take_timeout()?;
        Ok(match request.sentences()?.is_empty() {
            true => (caller, timeout, copies, Parsed::Ready(Box::new((request.report()?, request)))),
            false => (caller, timeout, copies, Parsed::WithSentences(Box::new(request))),
        })
    };
    let body = app.shed_search(body).await?;
    let ((caller, timeout, _copies, parsed), _share) =
        app.other_bodies.read(body, waited.timing_refusals(read)).await?;
    let mut deadline = waited.deadline(timeout);
    let (report, request) = match parsed {
        Parsed::Ready(ready) => *ready,
        Parsed::WithSentences(mut request) => {
            deadline =
                embed_sentences(app, &caller, name, request.snapshot(), request.sentences()?, deadline)
                    .await?;
            (request.report()?, *request)
        }
    };
    caller.grant().check_scope(report.scope.as_ref())?;
    let options =
        Options { timeout: deadline.time_left(), grant: caller.confinement(), ..Options::default() };
    let reported = app.node.searcher.report(name, report.clone(), options).await?;
    let key = deadline.cover(app.node.signer.key()).await?;
    let receipt = Receipt::for_report(name, &request, &reported, asked_at);
    let receipt = issued_to(&caller, &app.node, report.scope.clone().map(|scope| scope.value), receipt);
    let findings = request.findings(&report.read_under(reported.token_rule)?, reported.figures);
    send(app, findings, receipt, move |receipt, findings| {
        Receipt { digest: findings.digest().to_string(), ..receipt }.signed(&key)
    })
    .await
}

/// Sends a report's answer. `finish` completes the receipt, and runs off the async threads if the
/// answer is large.
pub(super) async fn send(
    app: &App,
    findings: Findings,
    receipt: Receipt,
    finish: impl FnOnce(Receipt, &Findings) -> Receipt + Send + 'static,
) -> HandlerResult {
    let collection = receipt.collection.clone();
    let snapshot = receipt.snapshot;
    let bytes = findings.bytes() + 3 * receipt.request.len();
    let (node, name) = (app.node.clone(), collection.clone());
    let body = move || {
        let receipt = finish(receipt, &findings);
        marked_if_following(&node, &name, to_json(&findings.into_response(receipt)))
    };
    Ok(with_audited_snapshot(collection, snapshot, app.responses.send(bytes, body).await?))
}
