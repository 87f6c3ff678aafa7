//! Checks that a purge hides what it must, and nothing else.
//!
//! The load always deletes a document before it purges it, so a purge changes no snapshot's
//! content. A purge whose outcome is unknown therefore needs no number: it only affects which reads
//! are refused.

use tideline_api::{SearchRequest, SearchResponse};
use tideline_model::{DocId, ErrorCode, Query, Scope, Snapshot};

use super::expected::{ExpectedCollection, ExpectedCollections};
use super::{Breach, Verdict};
use crate::record::{ApiCall, Exchange};

/// Checks that an exchange agrees with the purges that had happened by its time.
pub fn judge(exchange: &Exchange, truth: &ExpectedCollections) -> Verdict {
    if exchange.expected_error.is_some() {
        return Ok(());
    }
    let answer = || exchange.reply.success::<SearchResponse>();
    match &exchange.request {
        ApiCall::Search { collection, body } => {
            let collection = &truth[collection];
            let is_in_scope = |id: &DocId| is_in_scope(id, scope_of(body), body.snapshot, collection);
            judge_read(exchange, collection, body.snapshot, is_in_scope, is_in_scope)
        }
        ApiCall::Fetch { collection, id, snapshot } => {
            judge_read(exchange, &truth[collection], *snapshot, |purged| purged == id, |purged| purged == id)
        }
        ApiCall::Rerun { receipt, original } => {
            let collection = &truth[&receipt.collection];
            let is_hit = |id: &DocId| answer().is_some_and(|it| it.hits.iter().any(|hit| hit.id == *id));
            let matters = |id: &DocId| {
                is_in_scope(id, scope_of(original), original.snapshot, collection)
                    && may_matter(id, original, receipt.snapshot, collection)
            };
            judge_read(exchange, collection, Some(receipt.snapshot), is_hit, matters)
        }
        ApiCall::Report { collection, body } => {
            let Ok(report) = body.report() else { return Ok(()) };
            let collection = &truth[collection];
            let is_in_scope = |id: &DocId| is_in_scope(id, report.scope.clone(), report.snapshot, collection);
            judge_read(exchange, collection, report.snapshot, is_in_scope, is_in_scope)
        }
        // Nothing forbids an answer here, because any answer is compared with the figures of the
        // whole snapshot anyway.
        ApiCall::RerunReport { receipt } => {
            let Ok((_, report)) = receipt.report() else { return Ok(()) };
            let collection = &truth[&receipt.collection];
            let snapshot = Some(receipt.snapshot);
            let is_in_scope = |id: &DocId| is_in_scope(id, report.scope.clone(), snapshot, collection);
            judge_read(exchange, collection, snapshot, |_| false, is_in_scope)
        }
        _ => Ok(()),
    }
}

/// Checks one read against the purged documents that its snapshot showed. `forbids` says which of
/// them make an answer wrong, and `excuses` says which make a refusal right.
fn judge_read(
    exchange: &Exchange,
    collection: &ExpectedCollection,
    snapshot: Option<Snapshot>,
    forbids: impl Fn(&DocId) -> bool,
    excuses: impl Fn(&DocId) -> bool,
) -> Verdict {
    // A read of the newest snapshot can be affected only by a purge that was still in progress
    // when the read was sent.
    let mut met = collection.purges.iter().filter(|(id, purge)| match snapshot {
        Some(snapshot) => collection.history.document(id, snapshot).is_some(),
        None => purge.acknowledged_us >= exchange.sent_us,
    });
    let kind = exchange.request.kind();
    if exchange.reply.refusal() == Some(ErrorCode::SnapshotPurged) {
        if !met.any(|(id, purge)| purge.began_us <= exchange.ended_us && excuses(id)) {
            return Err((Breach::BadRefusal, format!("no purge explains refusing a {kind} at {snapshot:?}")));
        }
    } else if exchange.reply.is_success()
        && let Some((id, _)) = met.find(|(id, purge)| purge.acknowledged_us < exchange.sent_us && forbids(id))
    {
        return Err((Breach::IgnoredPurge, format!("{id} was purged, yet a {kind} at {snapshot:?} read it")));
    }
    Ok(())
}

fn scope_of(request: &SearchRequest) -> Option<Scope> {
    request.scope.clone().map(|value| Scope::new(value.into()))
}

/// Whether the document is in the read's scope. A purge from another scope must not affect the
/// read.
fn is_in_scope(
    id: &DocId,
    scope: Option<Scope>,
    at: Option<Snapshot>,
    collection: &ExpectedCollection,
) -> bool {
    let Some((scope, snapshot)) = scope.zip(at) else { return true };
    let scope = collection.schema.validate_scope(Some(scope)).ok().flatten();
    scope
        .zip(collection.history.document(id, snapshot))
        .is_some_and(|(scope, document)| scope.contains(document))
}

/// Whether purging the document may stop a rerun. It may only if the document was a hit, or could
/// have been counted, fused or followed to its relatives.
fn may_matter(
    id: &DocId,
    request: &SearchRequest,
    snapshot: Snapshot,
    collection: &ExpectedCollection,
) -> bool {
    let search =
        request.clone().into_parts().and_then(|(search, _)| collection.schema.validate_search(search));
    search.is_ok_and(|search| {
        let is_hit = || collection.history.search(&search, snapshot).hits.iter().any(|hit| hit.id == *id);
        let has_related = search.filter.as_ref().is_some_and(|filter| !filter.all_related().is_empty());
        let is_counted = search.count || !search.facets.is_empty();
        is_counted || has_related || matches!(search.query, Query::Rrf(_)) || is_hit()
    })
}

/// Whether the snapshot showed any document that was later purged.
pub fn reach(collection: &ExpectedCollection, snapshot: Snapshot) -> bool {
    collection.purges.keys().any(|id| collection.history.document(id, snapshot).is_some())
}
