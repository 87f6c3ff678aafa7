//! Finds the documents that receipts' second snapshots have left out. [`Hiding`] has the rule.

use std::collections::HashSet;

use anyhow::Result;
use parking_lot::Mutex;
use tideline_model::{Change, DocId, Document, Filter, Hiding, LeftOut, Schema, Snapshot, TokenRule};
use tideline_reference::{Analyzed, passes};

use crate::passes::{Source, Version};

/// What has been found for one receipt so far. Only ids that have changed between its two snapshots are listed.
pub(crate) struct HiddenCollector {
    snapshot: Snapshot,
    as_of: Snapshot,
    filter: Filter,
    passed_at_first: Mutex<HashSet<DocId>>,
    failed_later: Mutex<HashSet<DocId>>,
}

impl HiddenCollector {
    pub fn new(snapshot: Snapshot, hiding: &Hiding, schema: &Schema) -> Result<Self> {
        let (filter, [passed_at_first, failed_later]) =
            (hiding.filter.validated_filter(schema)?, <[_; 2]>::default());
        Ok(Self { snapshot, as_of: hiding.as_of, filter, passed_at_first, failed_later })
    }

    /// Reads the source once for all of them, unless there are none.
    pub fn read(source: &dyn Source, collectors: &[&Self]) -> Result<()> {
        if collectors.is_empty() {
            return Ok(());
        }
        source.read(&|versions| {
            versions.iter().for_each(|version| collectors.iter().for_each(|it| it.add(version)))
        })
    }

    pub fn finish(self) -> LeftOut {
        LeftOut::new(self.passed_at_first.into_inner().intersection(&self.failed_later.into_inner()).cloned())
    }

    fn add(&self, version: &Version) {
        let (Version { written, ended, patches, .. }, Change::Upsert(document)) = (version, &version.upsert)
        else {
            return;
        };
        let mut numbers = patches.iter().map(|patch| &patch.0).chain([written]).chain(ended);
        if !numbers.any(|&number| self.snapshot < number && number <= self.as_of) {
            return;
        }
        if *written <= self.snapshot && self.passes_at(self.snapshot, document, version) {
            self.passed_at_first.lock().insert(document.id.clone());
        }
        if !self.passes_at(self.as_of, document, version) {
            self.failed_later.lock().insert(document.id.clone());
        }
    }

    fn passes_at(&self, snapshot: Snapshot, upserted: &Document, version: &Version) -> bool {
        let mut document = Document {
            id: upserted.id.clone(),
            attributes: upserted.attributes.clone(),
            ..Document::default()
        };
        for edit in version.patches.iter().filter(|patch| patch.0 <= snapshot).flat_map(|patch| &patch.1) {
            edit.apply(&mut document.attributes);
        }
        passes(&self.filter, &Analyzed::new(document, TokenRule::default()))
    }
}
