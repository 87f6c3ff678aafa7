//! Checks that a write with patches fails with `not_found` exactly when one of the patched
//! documents is missing.

use tideline_api::WriteRequest;
use tideline_model::{DocId, Snapshot};

use super::expected::ExpectedCollection;
use super::{Breach, Verdict};
use crate::record::Exchange;

/// Checks a write that was refused with `not_found`.
pub fn judge_not_found(exchange: &Exchange, body: &WriteRequest, collection: &ExpectedCollection) -> Verdict {
    let key = body.idempotency_key.clone().unwrap_or_default();
    if collection.acknowledged_us.get(&key).is_some_and(|&at_us| at_us < exchange.sent_us) {
        return Err((Breach::RepeatedWrite, format!("write {key} was acknowledged, and then not_found")));
    }
    let ids = patched_ids(body);
    if collection
        .snapshots_during(exchange.sent_us, exchange.ended_us)
        .all(|at| all_exist(&ids, at, collection))
    {
        return Err((Breach::StaleRead, format!("write {key} was not_found, although {ids:?} existed")));
    }
    Ok(())
}

/// Whether a write that began at `began_us` could have found all its documents. The collection's
/// history must end just before that write.
pub fn may_have_found(ids: &[DocId], began_us: u64, collection: &ExpectedCollection) -> bool {
    collection.snapshots_during(began_us, u64::MAX).any(|at| all_exist(ids, at, collection))
}

pub fn patched_ids(body: &WriteRequest) -> Vec<DocId> {
    body.patch.iter().map(|patch| patch.id.clone()).collect()
}

fn all_exist(ids: &[DocId], snapshot: Snapshot, collection: &ExpectedCollection) -> bool {
    ids.iter().all(|id| collection.history.document(id, snapshot).is_some())
}
