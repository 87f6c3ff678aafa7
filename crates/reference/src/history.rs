use std::collections::BTreeMap;

use tideline_model::{DocId, Document, Search, Snapshot, Statistics, Write};

use crate::{Analyzed, Census, Expected};

/// Every version of every document of one collection, in memory. A purge only deletes here.
#[derive(Clone, Debug, Default)]
pub struct History {
    /// What each write left under each id: a document, or `None` after a delete.
    versions: BTreeMap<DocId, BTreeMap<Snapshot, Option<Analyzed>>>,
}

impl History {
    /// Records an admitted write. Writes may be recorded in any order, and more than once.
    pub fn apply(&mut self, number: Snapshot, write: &Write) {
        for change in &write.changes {
            let version = change.document().cloned().map(Analyzed::from);
            self.versions.entry(change.id().clone()).or_default().insert(number, version);
        }
    }

    /// Answers at `snapshot`, whatever the search's own `snapshot` says.
    pub fn search(&self, search: &Search, snapshot: Snapshot) -> Expected {
        crate::search(search, || self.live(snapshot))
    }

    pub fn statistics(&self, search: &Search, snapshot: Snapshot) -> Statistics {
        let mut census = Census::new(search);
        let in_scope = self.live(snapshot).filter(|document| document.is_in(search.scope.as_ref()));
        in_scope.for_each(|document| census.add(document));
        census.statistics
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
