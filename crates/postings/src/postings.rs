//! The index's bytes as a whole. Integers are little-endian, and nothing needs alignment.
//!
//! ```text
//! header      "TLP1" | u64 tokens in all | the size of each of the four sections, as u64
//! lengths     for each document, its tokens as u32
//! dictionary  see `dictionary`
//! lists       see `list`
//! positions   see `positions`
//! ```
//!
//! Whoever stores these bytes verifies them before opening. Opening checks only the frame.

use bytes::{Buf, Bytes};
use tideline_model::{Error, Result, TextQuery};

use crate::DocSet;
use crate::dictionary::{Dictionary, DictionaryWriter};
use crate::doc_set::Marks;
use crate::list::{Block, Draft, List, ListWriter};

const MAGIC: &[u8] = b"TLP1";
const SECTIONS: usize = 4;
const HEADER_BYTES: usize = MAGIC.len() + 8 + 8 * SECTIONS;

pub(crate) struct Writer {
    lengths: Vec<u32>,
    dictionary: DictionaryWriter,
    lists: ListWriter,
}

impl Writer {
    pub fn new(lengths: Vec<u32>) -> Self {
        Self { lengths, dictionary: DictionaryWriter::default(), lists: ListWriter::default() }
    }

    /// Terms come in ascending order. One without postings is left out.
    pub fn add(&mut self, term: &[u8], draft: &Draft) {
        if !draft.ordinals.is_empty() {
            self.dictionary.add(term, self.lists.lists.len());
            self.lists.write(draft, &self.lengths);
        }
    }

    pub fn finish(self) -> Vec<u8> {
        let tokens: u64 = self.lengths.iter().map(|&length| u64::from(length)).sum();
        let lengths = self.lengths.iter().flat_map(|length| length.to_le_bytes()).collect();
        let sections: [Vec<u8>; SECTIONS] =
            [lengths, self.dictionary.finish(), self.lists.lists, self.lists.positions];
        let mut out = Vec::with_capacity(HEADER_BYTES + sections.iter().map(Vec::len).sum::<usize>());
        out.extend(MAGIC);
        out.extend(tokens.to_le_bytes());
        sections.iter().for_each(|section| out.extend((section.len() as u64).to_le_bytes()));
        sections.into_iter().for_each(|section| out.extend(section));
        out
    }
}

/// One segment's inverted index, read in place. Documents are ordinals from 0.
#[derive(Clone)]
pub struct Postings {
    tokens: u64,
    lengths: Bytes,
    pub(crate) dictionary: Dictionary,
    lists: Bytes,
    positions: Bytes,
}

impl Postings {
    /// Opens what [`build`](crate::build) or [`merge`](crate::merge) returned, in constant time.
    pub fn open(bytes: Bytes) -> Result<Self> {
        Self::open_with(bytes, |section| section)
    }

    /// Like [`Self::open`], but copies all but the positions, which have checksums of their own. So
    /// if `bytes` maps a file, later damage to it gives `corrupt_data` or no effect.
    pub fn open_copying(bytes: Bytes) -> Result<Self> {
        Self::open_with(bytes, |section| Bytes::copy_from_slice(&section))
    }

    fn open_with(mut bytes: Bytes, keep: impl Fn(Bytes) -> Bytes) -> Result<Self> {
        if bytes.len() < HEADER_BYTES || !bytes.starts_with(MAGIC) {
            return Err(Error::corrupt("postings: no header of a known version"));
        }
        let mut header = bytes.split_to(HEADER_BYTES).split_off(MAGIC.len());
        let tokens = header.get_u64_le();
        let sizes: [u64; SECTIONS] = std::array::from_fn(|_| header.get_u64_le());
        let total = sizes.iter().try_fold(0u64, |sum, &size| sum.checked_add(size));
        if total != Some(bytes.len() as u64) || !sizes[0].is_multiple_of(4) {
            return Err(Error::corrupt("postings: the sections do not fit their bytes"));
        }
        let [lengths, dictionary, lists, positions] = sizes.map(|size| bytes.split_to(size as usize));
        let [lengths, dictionary, lists] = [lengths, dictionary, lists].map(keep);
        Ok(Self { tokens, lengths, dictionary: Dictionary::open(dictionary)?, lists, positions })
    }

    pub fn documents(&self) -> u32 {
        self.lengths().0.len() as u32
    }

    /// The sum of all documents' lengths.
    pub fn tokens(&self) -> u64 {
        self.tokens
    }

    /// How many tokens the document has.
    #[inline]
    pub fn length(&self, ordinal: u32) -> u32 {
        self.lengths().get(ordinal)
    }

    /// How many documents hold the term.
    pub fn holding(&self, term: &str) -> u32 {
        self.list(term).map_or(0, |list| list.postings() as u32)
    }

    /// How many members of `set` hold the term.
    pub fn holding_in(&self, term: &str, set: &DocSet) -> u32 {
        let Some(list) = self.list(term) else { return 0 };
        let mut count = 0;
        list.for_each_block(set, |ordinals| {
            count += ordinals.iter().filter(|&&ordinal| set.contains(ordinal)).count() as u32;
        });
        count
    }

    /// How many of the ordinals hold the term. For a few, ascending, it beats [`Self::holding_in`].
    pub fn holding_among(&self, term: &str, ordinals: &[u32]) -> u32 {
        let Some(list) = self.list(term) else { return 0 };
        let mut block = Block::new(list);
        let mut index = 0;
        let held = ordinals.iter().filter(|&&ordinal| {
            index = list.find_block(ordinal, index);
            index < list.blocks() && {
                block.load(index);
                block.ordinals().get(block.rank(ordinal)) == Some(&ordinal)
            }
        });
        held.count() as u32
    }

    /// The members of `within` that the query matches: those that hold any of its terms.
    pub fn holding_any(&self, query: &TextQuery, within: &DocSet) -> DocSet {
        let mut marks = Marks::new(within.bounds());
        for list in query.terms.iter().filter_map(|term| self.list(&term.term)) {
            list.for_each_block(within, |ordinals| marks.set_all(ordinals));
        }
        marks.into_set().and(within)
    }

    #[inline]
    pub(crate) fn lengths(&self) -> Lengths<'_> {
        Lengths(self.lengths.as_chunks().0)
    }

    pub(crate) fn list(&self, term: &str) -> Option<List<'_>> {
        self.dictionary.get(term.as_bytes()).map(|offset| self.list_at(offset))
    }

    pub(crate) fn list_at(&self, offset: usize) -> List<'_> {
        List::new(&self.lists[offset..], &self.positions)
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Lengths<'a>(&'a [[u8; 4]]);

impl Lengths<'_> {
    #[inline]
    pub fn get(self, ordinal: u32) -> u32 {
        u32::from_le_bytes(self.0[ordinal as usize])
    }
}
