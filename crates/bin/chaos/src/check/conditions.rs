//! Checks that a conditional write succeeds only if none of its documents has changed, and that a
//! `conflict` lists exactly those that have.

use tideline_api::{ErrorBody, WriteRequest};
use tideline_model::DocId;

use super::expected::ExpectedCollection;
use super::{Breach, Verdict};
use crate::record::{ApiReply, Exchange};

/// Checks a conditional write that was refused with `conflict`.
pub fn judge_conflict(exchange: &Exchange, body: &WriteRequest, collection: &ExpectedCollection) -> Verdict {
    let key = body.idempotency_key.clone().unwrap_or_default();
    // A condition that has failed never holds again, so the order of the two answers doesn't matter.
    if collection.acknowledged_us.contains_key(&key) {
        return Err((Breach::RepeatedWrite, format!("write {key} was both acknowledged and a conflict")));
    }
    let listed = listed_ids(&exchange.reply);
    let mut snapshots = collection.snapshots_during(exchange.sent_us, exchange.ended_us);
    if listed.is_empty() || !snapshots.any(|at| collection.changes.against(body, at).iter().eq(&listed)) {
        return Err((
            Breach::BadRefusal,
            format!("write {key} was wrongly told that {listed:?} had changed"),
        ));
    }
    Ok(())
}

/// The ids that an error lists, in ascending order.
fn listed_ids(reply: &ApiReply) -> Vec<DocId> {
    let ApiReply::Answered { body, .. } = reply else { return Vec::new() };
    let mut ids = serde_json::from_str(body).map_or_else(|_| Vec::new(), |ErrorBody { error }| error.ids);
    ids.sort();
    ids
}
