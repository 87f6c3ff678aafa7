use std::collections::BTreeMap;
use std::sync::Arc;

use tideline_model::{Change, DocId, Document, Edit, Figures, Report, Search, Snapshot, Statistics, Write};

use crate::{Analyzed, Expected, StatisticsCollector};

/// Every version of every document of one collection, in memory. A purge only deletes here.
#[derive(Clone, Debug, Default)]
pub struct History {
    /// What each write left under each id: a document, or `None` after a delete.
    versions: BTreeMap<DocId, BTreeMap<Snapshot, Option<Analyzed>>>,
    patches: BTreeMap<DocId, BTreeMap<Snapshot, Arc<Edit>>>,
}

impl History {
    /// Records an admitted write. Writes may be recorded in any order, and more than once.
    pub fn apply(&mut self, number: Snapshot, write: &Write) {
        for change in &write.changes {
            let versions = self.versions.entry(change.id().clone()).or_default();
            let patches = self.patches.entry(change.id().clone()).or_default();
            match change {
                Change::Patch(patch) => _ = patches.insert(number, patch.edit.clone()),
                Change::ErasedPatch { .. } => {}
                _ => _ = versions.insert(number, change.document().cloned().map(Analyzed::from)),
            }
            // Each patch from here on may now have another version before it.
            for (&later, edit) in patches.range(number..) {
                let mut version = version_at(versions, Snapshot(later.0 - 1)).cloned();
                version.iter_mut().for_each(|version| edit.apply(&mut version.document.attributes));
                versions.insert(later, version);
            }
        }
    }

    /// Answers at `snapshot`, whatever the search's own `snapshot` says.
    pub fn search(&self, search: &Search, snapshot: Snapshot) -> Expected {
        crate::search(search, || self.live(snapshot))
    }

    /// Likewise.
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

    /// The documents of a snapshot, in id order.
    pub fn live(&self, snapshot: Snapshot) -> impl Iterator<Item = &Analyzed> {
        self.versions.values().filter_map(move |versions| version_at(versions, snapshot))
    }
}

fn version_at(versions: &BTreeMap<Snapshot, Option<Analyzed>>, snapshot: Snapshot) -> Option<&Analyzed> {
    versions.range(..=snapshot).next_back()?.1.as_ref()
}
