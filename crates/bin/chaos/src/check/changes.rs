//! Which writes changed each document, and so which conditions hold at a snapshot.

use std::collections::{BTreeMap, BTreeSet};

use tideline_api::WriteRequest;
use tideline_model::{Change, DocId, Snapshot, Write};
use tideline_reference::History;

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
        let patched = body.patch.iter().map(|patch| patch.id.clone());
        let ids = upserted.chain(patched).chain(body.delete.iter().cloned());
        ids.filter(|id| last_change(id).is_some_and(|number| number > since)).collect()
    }
}
