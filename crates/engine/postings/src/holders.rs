//! Finds the documents that hold a term, without scoring them.
//!
//! Decoding the lists of common terms would be nearly all the work of an AND. So the first time
//! that a search needs such a term, its documents are cached as a bitset.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use tideline_model::{Result, TextQuery};

use crate::dictionary::TermEntry;
use crate::doc_set::DocSetBuilder;
use crate::pages::PageBuffer;
use crate::{DocSet, Postings};

/// A term is common if at least one document in this many holds it. Its bitset then takes at most
/// this many bits for each of its postings.
const DOCUMENTS_PER_COMMON_POSTING: usize = 16;

/// The cached bitsets of the common terms, keyed by the offset of each term's list.
#[derive(Default)]
pub(crate) struct CommonTerms(BTreeMap<usize, OnceLock<DocSet>>);

impl CommonTerms {
    pub fn among(entries: &[TermEntry], documents: u32) -> Self {
        let common = entries.iter().filter(|entry| is_common(entry, documents));
        Self(common.map(|entry| (entry.list.start, OnceLock::new())).collect())
    }

    pub fn bytes(&self) -> usize {
        self.0.values().filter_map(OnceLock::get).map(|holders| holders.bounds().len() / 8).sum()
    }
}

fn is_common(entry: &TermEntry, documents: u32) -> bool {
    entry.postings * DOCUMENTS_PER_COMMON_POSTING >= documents as usize
}

impl Postings {
    /// The members of `within` that the query matches: those that hold any of its terms.
    pub fn holding_any(&self, query: &TextQuery, within: &DocSet) -> Result<DocSet> {
        let mut builder = DocSetBuilder::new(within.bounds());
        let mut buffer = PageBuffer::default();
        for entry in query.terms.iter().filter_map(|term| self.dictionary.get(&term.term)) {
            self.mark_holders(&entry, within, &mut builder, &mut buffer)?;
        }
        Ok(builder.into_subset_of(within))
    }

    /// Adds the members of `within` that hold the term to `builder`. It may add some of the term's
    /// other documents too. Returns the effort, in the units of
    /// [`Pacer::spend`](crate::Pacer::spend).
    pub(crate) fn mark_holders(
        &self,
        entry: &TermEntry,
        within: &DocSet,
        builder: &mut DocSetBuilder,
        buffer: &mut PageBuffer,
    ) -> Result<usize> {
        if let Some(holders) = self.common_holders(entry)? {
            builder.add(holders);
            return Ok(within.bounds().len() / 128);
        }
        let mut effort = 0;
        self.list_in(entry, buffer)?.for_each_block(within, |ordinals| {
            builder.set_ascending(ordinals);
            effort += ordinals.len();
        });
        Ok(effort)
    }

    /// How many members of `set` hold the term.
    pub(crate) fn count_holders(
        &self,
        entry: &TermEntry,
        set: &DocSet,
        buffer: &mut PageBuffer,
    ) -> Result<u32> {
        if let Some(holders) = self.common_holders(entry)? {
            return Ok(holders.and(set).len());
        }
        let mut count = 0;
        let list = self.list_in(entry, buffer)?;
        list.for_each_block(set, |ordinals| count += set.members_among(ordinals).count_ones());
        Ok(count)
    }

    /// The cached set of the documents that hold the term, or `None` if the term is not common.
    pub(crate) fn common_holders(&self, entry: &TermEntry) -> Result<Option<&DocSet>> {
        let kept = is_common(entry, self.documents()).then(|| self.common.0.get(&entry.list.start));
        let Some(kept) = kept.flatten() else { return Ok(None) };
        let list = self.list_of(entry)?;
        Ok(Some(kept.get_or_init(|| {
            let mut builder = DocSetBuilder::new(0..self.documents());
            list.for_each_block(&DocSet::range(0..self.documents()), |ordinals| {
                builder.set_ascending(ordinals)
            });
            builder.into_set()
        })))
    }
}
