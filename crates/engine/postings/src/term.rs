//! Looks many terms up at once.
//!
//! One look-up takes four cache misses, each of which gives the address of the next: the hash slot,
//! the sample, its records and the posting list. A search needs a look-up for each term in each
//! segment. So they are done in batches, one step at a time, and the misses of each step overlap.

use std::ops::Range;

use tideline_container::FileRange;
use tideline_model::Result;

use crate::dictionary::TermEntry;
use crate::list::{BLOCK, DecodedBlock, List};
use crate::pages::PageBuffer;
use crate::{DocSet, Postings};

/// About as many cache misses as one core can have in flight.
const BATCH: usize = 24;

/// The result of looking a term up in one segment, in which it may or may not occur.
pub struct Term<'a> {
    postings: &'a Postings,
    entry: Option<TermEntry>,
}

/// What a look-up found, without the borrow of its index, so that it can be kept for later.
#[derive(Clone)]
pub struct TermLocation(Option<TermEntry>);

impl TermLocation {
    /// The term again. `postings` must be the index that it was found in.
    #[inline]
    pub fn term_in<'a>(&self, postings: &'a Postings) -> Term<'a> {
        Term { postings, entry: self.0.clone() }
    }
}

/// Looks terms up, and returns one [`Term`] for each of `wanted`, in the same order.
pub fn look_up<'a, 'w>(
    wanted: impl Iterator<Item = (&'a Postings, &'w str)>,
) -> impl Iterator<Item = Term<'a>> {
    look_up_some_for_lists(wanted.map(|(postings, term)| (postings, term, true)))
}

/// Like [`look_up`]. Each term comes with a flag that says whether its list will be read, and
/// should therefore be prefetched.
pub fn look_up_some_for_lists<'a, 'w>(
    mut wanted: impl Iterator<Item = (&'a Postings, &'w str, bool)>,
) -> impl Iterator<Item = Term<'a>> {
    let batches = std::iter::from_fn(move || {
        let mut batch = Vec::with_capacity(BATCH);
        let begin = |(postings, term, reads_list): (&'a Postings, _, _)| {
            (postings.dictionary.begin(term), postings, reads_list)
        };
        batch.extend(wanted.by_ref().take(BATCH).map(begin));
        batch.iter_mut().for_each(|(look_up, ..)| *look_up = look_up.probed());
        batch.iter().for_each(|(look_up, ..)| look_up.prefetch_records());
        let terms = batch.iter().map(|&(ref look_up, postings, reads_list)| {
            let entry = look_up.finish();
            entry.iter().filter(|_| reads_list).for_each(|entry| postings.prefetch_list(entry));
            Term { postings, entry }
        });
        (!batch.is_empty()).then(|| terms.collect::<Vec<_>>())
    });
    batches.flatten()
}

impl<'a> Term<'a> {
    pub fn location(&self) -> TermLocation {
        TermLocation(self.entry.clone())
    }

    /// A number that no other term of the segment has, or `None` if the term doesn't occur.
    pub fn identity(&self) -> Option<usize> {
        self.entry.as_ref().map(|entry| entry.list.start)
    }

    /// The term's document frequency: how many of the segment's documents hold it.
    pub fn holding(&self) -> u32 {
        self.entry.as_ref().map_or(0, |entry| entry.postings as u32)
    }

    pub fn prefetch_list(&self) {
        if let Some(entry) = &self.entry {
            self.postings.prefetch_list(entry);
            self.postings.long_lists.place_of(entry);
        }
    }

    /// What opening the term's list would have to wait for.
    pub fn uncached_list(&self) -> Option<FileRange> {
        self.postings.uncached_list(self.entry.as_ref()?)
    }

    /// How many members of `set` hold the term.
    pub fn holding_in(&self, set: &DocSet) -> Result<u32> {
        let Some(entry) = &self.entry else { return Ok(0) };
        self.postings.count_holders(entry, set, &mut PageBuffer::default())
    }

    /// How many documents in a range of ordinals hold the term. This decodes at most two blocks.
    pub fn holding_between(&self, range: Range<u32>) -> Result<u32> {
        let Some(mut block) = self.list()?.map(DecodedBlock::new) else { return Ok(0) };
        let mut postings_before = |ordinal| {
            let index = block.list.find_block(ordinal, 0);
            if index == block.list.blocks() {
                return block.list.postings();
            }
            block.load(index);
            index * BLOCK + block.rank(ordinal)
        };
        let start = postings_before(range.start);
        Ok(postings_before(range.end).saturating_sub(start) as u32)
    }

    /// How many of the ordinals hold the term. For a few ordinals in ascending order, this is
    /// quicker than [`Self::holding_in`].
    pub fn holding_among(&self, ordinals: &[u32]) -> Result<u32> {
        let Some(mut block) = self.list()?.map(DecodedBlock::new) else { return Ok(0) };
        let mut index = 0;
        let held = ordinals.iter().filter(|&&ordinal| {
            index = block.list.find_block(ordinal, index);
            index < block.list.blocks() && {
                block.load(index);
                block.ordinals().get(block.rank(ordinal)) == Some(&ordinal)
            }
        });
        Ok(held.count() as u32)
    }

    pub(crate) fn entry(&self) -> Option<&TermEntry> {
        self.entry.as_ref()
    }

    pub(crate) fn list(&self) -> Result<Option<List<'a>>> {
        self.entry.as_ref().map(|entry| self.postings.list_of(entry)).transpose()
    }
}
