//! Finds the documents that receipts' second snapshots have left out. [`tideline_model::Hiding`] has the rule.

use std::collections::HashSet;

use anyhow::Result;
use parking_lot::Mutex;
use tideline_api::Receipt;
use tideline_model::{DocId, Document, Filter, LeftOut, Schema, Search, Snapshot, TokenRule};
use tideline_reference::{Analyzed, passes};

use crate::passes::{Source, Version};

/// One receipt's two snapshots, and the filter that hides documents at the second.
pub(crate) struct HidingRule {
    snapshot: Snapshot,
    as_of: Snapshot,
    filter: Filter,
    /// Whether the statistics count what this rule leaves out.
    counts: bool,
}

impl HidingRule {
    /// The receipt leaves out what any of these does.
    pub fn all_of(receipt: &Receipt, schema: &Schema) -> Result<Vec<Self>> {
        let Some(hidden) = &receipt.hidden else { return Ok(Vec::new()) };
        let filter = hidden.hiding()?.filter.validated_filter(schema)?;
        let rule = |as_of, counts| Self { snapshot: receipt.snapshot, as_of, filter: filter.clone(), counts };
        let scored = hidden.scored_as_of.map(|as_of| rule(as_of, false));
        Ok(scored.into_iter().chain([rule(hidden.as_of, true)]).collect())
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

/// What has been found for one rule so far. Only ids that have changed between its two snapshots are listed.
pub(crate) struct HiddenCollector {
    rule: HidingRule,
    passed_at_first: Mutex<HashSet<DocId>>,
    failed_later: Mutex<HashSet<DocId>>,
}

impl HiddenCollector {
    pub fn all_of(receipt: &Receipt, schema: &Schema) -> Result<Vec<Self>> {
        let empty = |rule| Self { rule, passed_at_first: Mutex::default(), failed_later: Mutex::default() };
        Ok(HidingRule::all_of(receipt, schema)?.into_iter().map(empty).collect())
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

    /// Has a validated search leave out what was found.
    pub fn narrow(self, search: &mut Search) {
        let (passed, failed) = (self.passed_at_first.into_inner(), self.failed_later.into_inner());
        let found = LeftOut::new(passed.intersection(&failed).cloned());
        if self.rule.counts { found } else { found.uncounted() }.narrow_search(search);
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
