//! An in-memory copy of a collection's whole history, against which tests and checkers compare the
//! engine's answers at any snapshot.

use std::collections::BTreeMap;
use std::sync::Arc;

use tideline_model::{
    Change, DocId, Document, Edit, Figures, Report, Search, Snapshot, Statistics, TokenRule, Write,
};

use crate::{Analyzed, Expected, StatisticsCollector};

/// Every version of every document of one collection. A purge is treated as a plain delete, so old
/// snapshots stay readable here.
#[derive(Clone, Debug, Default)]
pub struct History {
    /// For each id, what each write left under it: a document, or `None` after a delete.
    versions: BTreeMap<DocId, BTreeMap<Snapshot, Option<Analyzed>>>,
    patches: BTreeMap<DocId, BTreeMap<Snapshot, Arc<Edit>>>,
    rule: TokenRule,
}

impl History {
    /// An empty history of a collection with this token rule. The default has the first.
    pub fn new(rule: TokenRule) -> Self {
        Self { rule, ..Self::default() }
    }

    /// Records a validated write under its number. Writes may be recorded in any order, and more
    /// than once.
    pub fn apply(&mut self, number: Snapshot, write: &Write) {
        for change in &write.changes {
            let versions = self.versions.entry(change.id().clone()).or_default();
            let patches = self.patches.entry(change.id().clone()).or_default();
            match change {
                Change::Patch(patch) => _ = patches.insert(number, patch.edit.clone()),
                Change::ErasedPatch { .. } => {}
                _ => {
                    let analyzed = |document| Analyzed {
                        written: number,
                        ..Analyzed::new(Document { salt: None, ..document }, self.rule)
                    };
                    versions.insert(number, change.document().cloned().map(analyzed));
                }
            }
            // This write may have changed the version that a later patch starts from, so every
            // patch from here on is applied again.
            for (&later, edit) in patches.range(number..) {
                let mut version = version_at(versions, Snapshot(later.0 - 1)).cloned();
                version.iter_mut().for_each(|version| edit.apply(&mut version.document.attributes));
                versions.insert(later, version);
            }
        }
    }

    /// The right answer to a search at `snapshot`. The search's own `snapshot` field is ignored.
    pub fn search(&self, search: &Search, snapshot: Snapshot) -> Expected {
        crate::search(search, || self.live(snapshot))
    }

    /// The right figures of a report at `snapshot`. The report's own `snapshot` field is ignored.
    pub fn report(&self, report: &Report, snapshot: Snapshot) -> Figures {
        crate::report(report, || self.live(snapshot))
    }

    pub fn statistics(&self, search: &Search, snapshot: Snapshot) -> Statistics {
        let mut statistics_collector = StatisticsCollector::new(search);
        let in_scope = self.live(snapshot).filter(|document| document.is_in(search.scope.as_ref()));
        in_scope.for_each(|document| statistics_collector.add(document));
        statistics_collector.statistics
    }

    pub fn document(&self, id: &DocId, snapshot: Snapshot) -> Option<&Document> {
        version_at(self.versions.get(id)?, snapshot).map(|version| &version.document)
    }

    /// The documents that exist at a snapshot, in the order of their ids.
    pub fn live(&self, snapshot: Snapshot) -> impl Iterator<Item = &Analyzed> {
        self.versions.values().filter_map(move |versions| version_at(versions, snapshot))
    }
}

fn version_at(versions: &BTreeMap<Snapshot, Option<Analyzed>>, snapshot: Snapshot) -> Option<&Analyzed> {
    versions.range(..=snapshot).next_back()?.1.as_ref()
}
