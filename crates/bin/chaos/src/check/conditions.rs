//! Checks that a conditional write succeeds only if none of its documents has changed, and that a
//! `conflict` lists exactly those that have.

use std::collections::{BTreeMap, BTreeSet};

use tideline_api::{ErrorBody, WriteRequest};
use tideline_model::{Change, DocId, Snapshot, Write};
use tideline_reference::History;

use super::expected::ExpectedCollection;
use super::{Breach, Verdict, patches};
use crate::record::{ApiReply, Exchange};

/// For each id, the numbers of the writes that changed its document.
#[derive(Default)]
pub struct Changes(BTreeMap<DocId, BTreeSet<Snapshot>>);

impl Changes {
    /// `history` must end just before the write. Deleting or patching an absent document changes nothing.
    pub fn learn(&mut self, number: Snapshot, write: &Write, history: &History) {
        for change in &write.changes {
            if matches!(change, Change::Upsert(_)) || history.document(change.id(), number).is_some() {
                self.0.entry(change.id().clone()).or_default().insert(number);
            }
        }
    }

    /// The ids for which the write's condition, if it has one, does not hold at the snapshot `at`.
    pub fn against(&self, body: &WriteRequest, at: Snapshot) -> BTreeSet<DocId> {
        let Some(since) = body.if_unchanged_since else { return BTreeSet::new() };
        let last_change = |id: &DocId| self.0.get(id)?.range(..=at).next_back().copied();
        let upserted = body.upsert.iter().map(|document| document.id.clone());
        let ids = upserted.chain(patches::patched_ids(body)).chain(body.delete.iter().cloned());
        ids.filter(|id| last_change(id).is_some_and(|number| number > since)).collect()
    }
}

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
