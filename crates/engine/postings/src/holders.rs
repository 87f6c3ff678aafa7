//! Finds the documents that hold a term, without scoring them.
//! It uses the cached bitsets of common terms where it can.

use tideline_model::{Result, TextQuery};

use crate::dictionary::TermEntry;
use crate::doc_set::{DocSetBuilder, part_within};
use crate::pages::PageBuffer;
use crate::{DocSet, Postings};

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
        let (mut count, is_member) = (0, set.test_within_bounds());
        let list = self.list_in(entry, buffer)?;
        list.for_each_block(set, |ordinals| {
            count +=
                ordinals[part_within(ordinals, &set.bounds())].iter().filter(|&&it| is_member(it)).count()
                    as u32;
        });
        Ok(count)
    }

    /// The cached set of the documents that hold the term, or `None` if the term is not common.
    pub(crate) fn common_holders(&self, entry: &TermEntry) -> Result<Option<&DocSet>> {
        self.long_lists.holders(entry, || {
            let mut builder = DocSetBuilder::new(0..self.documents());
            let all = DocSet::range(0..self.documents());
            self.list_of(entry)?.for_each_block(&all, |ordinals| builder.set_ascending(ordinals));
            Ok(builder.into_set())
        })
    }
}
