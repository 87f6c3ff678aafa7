//! The index's bytes as a whole. Integers are little-endian, and nothing needs alignment.
//!
//! ```text
//! header      "TLP2" | u64 tokens in all | the size of each of the four sections, as u64
//! lengths     for each document, its tokens as u32
//! dictionary  see `dictionary`
//! lists       see `list`
//! positions   see `list`
//! ```
//!
//! Whoever stores these bytes keeps their checksum.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;

use bytes::{Buf, Bytes};
use tideline_model::{Error, Result, TextQuery};

use crate::DocSet;
use crate::check::Sections;
use crate::dictionary::{Dictionary, DictionaryWriter, Entry};
use crate::doc_set::Marks;
use crate::lengths::Lengths;
use crate::list::{Block, List};
use crate::list_writer::{Draft, ListWriter};
use crate::pages::Pages;

const MAGIC: &[u8] = b"TLP2";
const SECTIONS: usize = 4;
const HEADER_BYTES: usize = MAGIC.len() + 8 + 8 * SECTIONS;
/// A shorter list stays in the map: to copy and check it costs less than to score it. Most of the
/// bytes of lists are in such ones.
const RESIDENT_LIST_BYTES: usize = 4096;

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
            self.dictionary.add(term, &self.lists.write(draft, &self.lengths));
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
pub struct Postings {
    tokens: u64,
    lengths: Lengths,
    pub(crate) dictionary: Dictionary,
    pages: Pages,
    lists: Range<usize>,
    positions: Range<usize>,
    /// Copies of the long lists, if the pages are mapped, and where each starts, by its offset.
    resident: Vec<u8>,
    resident_starts: BTreeMap<usize, usize>,
}

impl Postings {
    /// Opens what [`build`](crate::build) or [`merge`](crate::merge) returned.
    pub fn open(bytes: Bytes) -> Result<Self> {
        Self::open_pages(Pages::on_heap(bytes))
    }

    /// For bytes that map a file, and their CRC-32. Later damage to the file gives `corrupt_data` or
    /// has no effect: lengths, terms and long lists are copied, and the rest is checked on each read.
    pub fn open_mapped(bytes: Bytes, checksum: u32) -> Result<Self> {
        Self::open_pages(Pages::mapped(bytes, checksum)?)?.with_long_lists()
    }

    /// Like [`Self::open_mapped`], for bytes that this process did not write. It reads every posting,
    /// and then no use of them can panic.
    pub fn open_foreign(bytes: Bytes, checksum: u32) -> Result<Self> {
        let postings = Self::open_pages(Pages::mapped(bytes.clone(), checksum)?)?;
        let (tokens, documents, lengths) = (postings.tokens, postings.documents(), postings.lengths());
        let (lists, positions) = (&bytes[postings.lists.clone()], &bytes[postings.positions.clone()]);
        let expected =
            Sections { tokens, documents, lengths, lists, positions }.check(postings.dictionary.records());
        if !expected.is_some_and(|expected| postings.dictionary.is(&expected)) {
            return Err(Error::corrupt("postings: malformed"));
        }
        postings.with_long_lists()
    }

    fn with_long_lists(mut self) -> Result<Self> {
        let lists = self.dictionary.all().map(|(_, entry)| entry.list);
        let long: Vec<Range<usize>> = lists.filter(|list| list.len() >= RESIDENT_LIST_BYTES).collect();
        self.resident.reserve_exact(long.iter().map(Range::len).sum());
        for list in long {
            self.resident_starts.insert(list.start, self.resident.len());
            self.resident.extend_from_slice(&self.pages.read(part_of(&self.lists, list))?);
        }
        // A file can be large, so no search should have to wait for this.
        self.dictionary.table();
        Ok(self)
    }

    fn open_pages(pages: Pages) -> Result<Self> {
        let header = pages.read(0..HEADER_BYTES.min(pages.len()))?;
        let header = header.strip_prefix(MAGIC).filter(|_| header.len() == HEADER_BYTES);
        let mut header = header.ok_or_else(|| Error::corrupt("postings: no header of a known version"))?;
        let (tokens, mut end) = (header.get_u64_le(), HEADER_BYTES);
        let [lengths, dictionary, lists, positions] = std::array::from_fn(|_| {
            let start = end;
            end = end.saturating_add(header.get_u64_le() as usize);
            start..end
        });
        if end != pages.len() || !lengths.len().is_multiple_of(4) {
            return Err(Error::corrupt("postings: the sections do not fit their bytes"));
        }
        let lengths = Lengths::new(pages.read(lengths)?.as_chunks().0);
        let dictionary = Dictionary::open(pages.keep(dictionary)?)?;
        let (resident, resident_starts) = Default::default();
        Ok(Self { tokens, lengths, dictionary, pages, lists, positions, resident, resident_starts })
    }

    pub fn documents(&self) -> u32 {
        self.lengths.documents()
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

    /// The members of `within` that the query matches: those that hold any of its terms.
    pub fn holding_any(&self, query: &TextQuery, within: &DocSet) -> Result<DocSet> {
        let mut marks = Marks::new(within.bounds());
        for term in &query.terms {
            if let Some(list) = self.list(&term.term)? {
                list.for_each_block(within, |ordinals| marks.set_all(ordinals));
            }
        }
        Ok(marks.into_set().and(within))
    }

    #[inline]
    pub(crate) fn lengths(&self) -> &Lengths {
        &self.lengths
    }

    pub(crate) fn list(&self, term: &str) -> Result<Option<List<'_>>> {
        self.dictionary.get(term).map(|entry| self.list_of(&entry)).transpose()
    }

    pub(crate) fn prefetch_list(&self, entry: &Entry) {
        if entry.list.len() < RESIDENT_LIST_BYTES {
            self.pages.prefetch(part_of(&self.lists, entry.list.clone()));
        }
    }

    pub(crate) fn list_of(&self, entry: &Entry) -> Result<List<'_>> {
        let bytes = match self.pages.is_mapped() && entry.list.len() >= RESIDENT_LIST_BYTES {
            true => Cow::Borrowed(&self.resident[self.resident_starts[&entry.list.start]..]),
            false => self.pages.read(part_of(&self.lists, entry.list.clone()))?,
        };
        Ok(List::new(entry, bytes))
    }

    pub(crate) fn positions_of(&self, block: &Block) -> Result<Cow<'_, [u8]>> {
        self.pages.read(part_of(&self.positions, block.positions()))
    }

    pub(crate) fn all_lists_and_positions(&self) -> Result<[Cow<'_, [u8]>; 2]> {
        Ok([self.pages.read(self.lists.clone())?, self.pages.read(self.positions.clone())?])
    }
}

fn part_of(section: &Range<usize>, part: Range<usize>) -> Range<usize> {
    section.start + part.start..section.start + part.end
}
