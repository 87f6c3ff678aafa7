//! Finds the documents that receipts' second snapshots have left out. [`Hiding`] has the rule.

use std::collections::HashSet;

use anyhow::Result;
use parking_lot::Mutex;
use tideline_model::{DocId, Document, Filter, Hiding, LeftOut, Schema, Snapshot, TokenRule};
use tideline_reference::{Analyzed, passes};

use crate::passes::{Source, Version};

/// One receipt's two snapshots, and the filter that hides documents at the second.
pub(crate) struct HidingRule {
    snapshot: Snapshot,
    as_of: Snapshot,
    filter: Filter,
}

impl HidingRule {
    pub fn new(snapshot: Snapshot, hiding: &Hiding, schema: &Schema) -> Result<Self> {
        Ok(Self { snapshot, as_of: hiding.as_of, filter: hiding.filter.validated_filter(schema)? })
    }

    pub fn is_between(&self, write: Snapshot) -> bool {
        self.snapshot < write && write <= self.as_of
    }

    /// Whether the document is left out. These are all its versions.
    pub fn leaves_out(&self, versions: &[Version]) -> bool {
        versions.iter().any(|it| self.passed_at_first(it)) && versions.iter().any(|it| self.failed_later(it))
    }

    fn passed_at_first(&self, version: &Version) -> bool {
        version.written <= self.snapshot && self.passes_at(self.snapshot, version) == Some(true)
    }

    fn failed_later(&self, version: &Version) -> bool {
        self.passes_at(self.as_of, version) == Some(false)
    }

    /// It is `None` if the version was erased, or nothing happened to it between the two snapshots.
    fn passes_at(
        &self,
        snapshot: Snapshot,
        Version { written, ended, upsert, patches }: &Version,
    ) -> Option<bool> {
        let mut numbers = patches.iter().map(|patch| &patch.0).chain([written]).chain(ended);
        let upserted = upsert.document().filter(|_| numbers.any(|&number| self.is_between(number)))?;
        let mut document = Document {
            id: upserted.id.clone(),
            attributes: upserted.attributes.clone(),
            ..Document::default()
        };
        for edit in patches.iter().filter(|patch| patch.0 <= snapshot).flat_map(|patch| &patch.1) {
            edit.apply(&mut document.attributes);
        }
        Some(passes(&self.filter, &Analyzed::new(document, TokenRule::default())))
    }
}

/// What has been found for one receipt so far. Only ids that have changed between its two snapshots are listed.
pub(crate) struct HiddenCollector {
    rule: HidingRule,
    passed_at_first: Mutex<HashSet<DocId>>,
    failed_later: Mutex<HashSet<DocId>>,
}

impl HiddenCollector {
    pub fn new(snapshot: Snapshot, hiding: &Hiding, schema: &Schema) -> Result<Self> {
        let [passed_at_first, failed_later] = <[_; 2]>::default();
        Ok(Self { rule: HidingRule::new(snapshot, hiding, schema)?, passed_at_first, failed_later })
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
        if self.rule.passed_at_first(version) {
            self.passed_at_first.lock().insert(version.upsert.id().clone());
        }
        if self.rule.failed_later(version) {
            self.failed_later.lock().insert(version.upsert.id().clone());
        }
    }
}
