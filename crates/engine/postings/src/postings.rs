//! The layout of a whole inverted index, and [`Postings`], which opens one. Integers are
//! little-endian, and nothing needs to be aligned.
//!
//! ```text
//! header      "TLP2" | u64 tokens in all | the size of each of the four sections, as u64
//! lengths     for each document, its tokens as u32
//! dictionary  see `dictionary`
//! lists       see `list`
//! positions   see `list`
//! attributes  for each `text` attribute that has a token, by ascending name: the name's size as u32 |
//!             the name | an index of its values, laid out as above from the header to the positions
//! ```
//!
//! An attribute's index may begin with "TLS2" instead. Its lengths then are pairs of u32, an ordinal and
//! its tokens, for only those documents that have some. See [`Layout`].
//!
//! The bytes have no checksum of their own. Whoever stores them keeps one.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use tideline_container::Section;
use tideline_model::{Error, Result};
use tideline_runtime::aligned_bytes;

use crate::DocSet;
use crate::check::{Sections, Stream};
use crate::dictionary::{Dictionary, DictionaryWriter, HEAD_BYTES, TermEntry};
use crate::lengths::{self, Lengths};
use crate::list::{DecodedBlock, List, UnpackedPostings};
use crate::list_writer::ListWriter;
use crate::long_lists::LongLists;
use crate::packing;
use crate::pages::{PageBuffer, Pages};
use crate::zones::LazyZones;

const MAGIC: &[u8] = b"TLP2";
const SPARSE_MAGIC: &[u8] = b"TLS2";
const SECTIONS: usize = 4;
const HEADER_BYTES: usize = MAGIC.len() + 8 + 8 * SECTIONS;
/// The positions of this many blocks take about 32 KiB, which is one read of the disk.
const BLOCKS_READ_AHEAD: usize = 128;

/// How the lengths of an attribute that few documents have are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layout {
    /// One for every document. Programs from before cluster version 4 can read only this.
    Dense,
    /// Only those that are not 0.
    Sparse,
}

/// Builds a [`Postings`], one term at a time in ascending order.
pub(crate) struct Writer {
    lengths: Vec<u32>,
    dictionary: DictionaryWriter,
    lists: ListWriter,
}

impl Writer {
    pub fn new(lengths: Vec<u32>) -> Self {
        Self { lengths, dictionary: DictionaryWriter::default(), lists: ListWriter::default() }
    }

    /// Adds a term and its postings. Terms must come in ascending order, and one without postings
    /// is left out.
    pub fn add(&mut self, term: &[u8], unpacked: &UnpackedPostings) {
        let mut gaps = &unpacked.gaps[..];
        self.add_with(term, unpacked, |out, count| {
            packing::put_run(out, gaps.split_off(..count).expect("every occurrence has a gap"));
        });
    }

    /// Like [`Self::add`], for a term whose gaps are too many to unpack at once. Those of `postings` are ignored.
    pub fn add_streamed(
        &mut self,
        term: &[u8],
        postings: &UnpackedPostings,
        mut gaps: impl Iterator<Item = u32>,
    ) {
        self.add_with(term, postings, |out, count| packing::put_streamed(out, &mut gaps, count));
    }

    #[inline]
    fn add_with(
        &mut self,
        term: &[u8],
        postings: &UnpackedPostings,
        put_gaps: impl FnMut(&mut Vec<u8>, usize),
    ) {
        if !postings.ordinals.is_empty() {
            self.dictionary.add(term, &self.lists.write(postings, &self.lengths, put_gaps));
        }
    }

    pub fn append_to(self, out: &mut Vec<u8>) {
        let pieces = self.into_pieces();
        out.reserve(pieces.iter().map(Vec::len).sum());
        pieces.into_iter().for_each(|piece| out.extend(piece));
    }

    /// The header and the sections, for a caller that needs no copy of them end to end.
    pub fn into_pieces(self) -> [Vec<u8>; 1 + SECTIONS] {
        let (dictionary, ListWriter { lists, positions, .. }) = (self.dictionary.finish(), self.lists);
        let [header, lengths] =
            header_and_lengths(&self.lengths, [&dictionary, &lists, &positions].map(Vec::len));
        [header, lengths, dictionary, lists, positions]
    }

    /// Empties the buffers, after showing each with its place among them: heads, offsets, records, lists and
    /// positions.
    fn take_out(&mut self, mut visit: impl FnMut(usize, &[u8])) {
        let [heads, offsets, records] = self.dictionary.buffers();
        let buffers = [heads, offsets, records, &mut self.lists.lists, &mut self.lists.positions];
        let [_, _, sizes @ ..] = buffers.each_ref().map(|buffer| buffer.len());
        for (place, buffer) in buffers.into_iter().enumerate() {
            visit(place, buffer);
            buffer.clear();
        }
        self.dictionary.taken_bytes.iter_mut().zip(sizes).for_each(|(taken, size)| *taken += size);
    }
}

/// The start of an index whose dictionary, lists and positions have these sizes.
fn header_and_lengths(lengths: &[u32], sizes: [usize; SECTIONS - 1]) -> [Vec<u8>; 2] {
    let tokens: u64 = lengths.iter().map(|&length| u64::from(length)).sum();
    let mut header = [MAGIC, &tokens.to_le_bytes()].concat();
    [size_of_val(lengths)]
        .into_iter()
        .chain(sizes)
        .for_each(|size| header.extend((size as u64).to_le_bytes()));
    [header, lengths.iter().flat_map(|length| length.to_le_bytes()).collect()]
}

/// Appends an index in no more memory than it takes in the end. `write` must add all terms to a new writer, and
/// pass that to its argument after each. It is called once to find the sizes, and then again.
pub(crate) fn write_in_place(
    index: &mut Vec<u8>,
    lengths: &[u32],
    write: impl Fn(&mut dyn FnMut(&mut Writer)),
) {
    let mut sizes = [0; 5];
    write(&mut |writer| writer.take_out(|place, bytes| sizes[place] += bytes.len()));
    let [heads, offsets, records, lists, positions] = sizes;
    let samples = ((heads / HEAD_BYTES) as u64).to_le_bytes();
    let dictionary = samples.len() + heads + offsets + records;
    index.extend(header_and_lengths(lengths, [dictionary, lists, positions]).concat());
    index.extend(samples);
    let mut end = index.len();
    let mut free = sizes.map(|size| {
        end += size;
        end - size
    });
    index.reserve_exact(end - index.len());
    index.resize(end, 0);
    write(&mut |writer| {
        writer.take_out(|place, bytes| {
            index[free[place]..][..bytes.len()].copy_from_slice(bytes);
            free[place] += bytes.len();
        });
    });
}

/// Appends an attribute's name to the index of the texts, and lets `write` append its own index. An attribute
/// without any tokens is left out.
pub(crate) fn append_attribute(
    index: &mut Vec<u8>,
    name: &str,
    layout: Layout,
    write: impl FnOnce(&mut Vec<u8>),
) {
    let before = index.len();
    index.extend((name.len() as u32).to_le_bytes());
    index.extend(name.as_bytes());
    let start = index.len();
    write(index);
    let mut rest = &index[start + MAGIC.len()..];
    let tokens = rest.get_u64_le();
    if tokens == 0 {
        return index.truncate(before);
    }
    let end = start + HEADER_BYTES + rest.get_u64_le() as usize;
    let stored = &index[start + HEADER_BYTES..end];
    let Some(pairs) = lengths::sparse(stored.as_chunks().0).filter(|_| layout == Layout::Sparse) else {
        return;
    };
    let sizes = [tokens, size_of_val(&*pairs) as u64].map(u64::to_le_bytes);
    let mut sparse = [SPARSE_MAGIC, sizes.as_flattened(), &rest[..8 * (SECTIONS - 1)]].concat();
    sparse.extend(pairs.iter().flat_map(|&(ordinal, length)| [ordinal, length]).flat_map(u32::to_le_bytes));
    index.splice(start..end, sparse);
}

/// One segment's inverted index, read in place. Documents are identified by their ordinals, from 0.
pub struct Postings {
    tokens: u64,
    lengths: Lengths,
    pub(crate) dictionary: Dictionary,
    pages: Arc<Pages>,
    /// Where the lengths are in `pages`. The dictionary follows them.
    stored_lengths: Range<usize>,
    lists: Range<usize>,
    positions: Range<usize>,
    /// It has none unless the pages are mapped.
    pub(crate) long_lists: LongLists,
    pub(crate) zones: LazyZones,
    /// The indexes of the `text` attributes, by ascending name. They have no attributes of their own.
    pub(crate) attributes: Vec<(String, Postings)>,
}

impl Postings {
    /// Opens bytes on the heap that [`build`](crate::build) or [`merge`](crate::merge) returned.
    pub fn open(bytes: Bytes) -> Result<Self> {
        Self::open_pages(Pages::on_heap(bytes), Ok)
    }

    /// Opens a section of a segment. Later damage to its
    /// file either has no effect or gives `corrupt_data`, because the lengths, the dictionary and
    /// the long lists are copied, and everything else is verified on each read.
    pub fn open_section(section: &Section) -> Result<Self> {
        Self::open_pages(Pages::of_section(section)?, |it| {
            if it.pages.is_mapped() { it.with_long_lists() } else { Ok(it) }
        })
    }

    /// Like [`Self::open_section`], for bytes that this process did not write. It reads and checks
    /// every posting, after which no use of the index can panic.
    pub fn open_untrusted(section: &Section) -> Result<Self> {
        Self::open_pages(Pages::of_section(section)?, |postings| postings.checked(section)?.with_long_lists())
    }

    fn checked(self, section: &Section) -> Result<Self> {
        let tokens = self.tokens;
        let documents = self.documents();
        let lengths = self.lengths();
        let [mut lists, mut positions] =
            [&self.lists, &self.positions].map(|it| Stream::new(section, it.clone()));
        let expected = Sections { tokens, documents, lengths }.check(
            self.dictionary.records(),
            &mut lists,
            &mut positions,
        );
        lists.error.or(positions.error).map_or(Ok(()), Err)?;
        if !expected.is_some_and(|expected| self.dictionary.is(&expected)) {
            return Err(Error::corrupt("postings: malformed"));
        }
        Ok(self)
    }

    /// The memory that [`Self::open_section`] copied to the heap, plus the bitsets and zones that searches
    /// have cached since.
    pub fn copied_bytes(&self) -> usize {
        let attributes: usize = self.attributes.iter().map(|(_, attribute)| attribute.copied_bytes()).sum();
        let dictionary = self.lists.start - self.stored_lengths.end;
        let cached = self.long_lists.heap_bytes() + self.zones.heap_bytes();
        self.lengths.heap_bytes() + dictionary + cached + attributes
    }

    /// How many of the index's bytes are the lengths of attributes. A merge holds those of only one
    /// attribute at a time.
    pub fn attribute_length_bytes(&self) -> usize {
        self.attributes.iter().map(|(_, attribute)| attribute.stored_lengths.len()).sum()
    }

    /// Copies the longest lists, and builds the dictionary's hash table, for which no search should have to wait.
    ///
    /// A search reads a few scattered lines of each of these, and in a virtual machine finding a line's page can take
    /// longer than reading it. So they all move to one allocation, which is large enough for huge pages.
    fn with_long_lists(mut self) -> Result<Self> {
        let (mut long_lists, copied) =
            LongLists::among(self.dictionary.all().map(|it| it.1), self.documents());
        let parts = Vec::from_iter([&mut self.lengths.short].into_iter().chain(self.dictionary.memory()));
        let sizes = parts.iter().map(|part| part.len()).chain(copied.iter().map(|entry| entry.list.len()));
        long_lists.copies = aligned_bytes(sizes.sum(), |mut room| {
            parts.iter().for_each(|part| room.put_slice(part));
            let read = |entry: &TermEntry| self.pages.read(part_of(&self.lists, entry.list.clone()));
            copied.iter().try_for_each(|entry| read(entry).map(|list| room.put_slice(&list)))
        })?;
        parts.into_iter().for_each(|part| *part = long_lists.copies.split_to(part.len()));
        Ok(Self { long_lists, ..self })
    }

    /// Opens the index of the texts and that of each attribute, and applies `finish` to each.
    fn open_pages(pages: Pages, finish: impl Fn(Self) -> Result<Self>) -> Result<Self> {
        let pages = Arc::new(pages);
        let mut texts = finish(Self::open_at(&pages, 0, None)?)?;
        let mut end = texts.positions.end;
        while end < pages.len() {
            let (name, start) = read_name(&pages, end)?;
            let attribute = finish(Self::open_at(&pages, start, Some(texts.documents()))?)?;
            let is_in_order = texts.attributes.last().is_none_or(|(last, _)| *last < name);
            if !is_in_order || attribute.documents() != texts.documents() {
                return Err(Error::corrupt("postings: an attribute's index does not fit"));
            }
            end = attribute.positions.end;
            texts.attributes.push((name, attribute));
        }
        Ok(texts)
    }

    /// Opens one index. For that of an attribute, `documents` says how many the texts' index has.
    fn open_at(pages: &Arc<Pages>, start: usize, documents: Option<u32>) -> Result<Self> {
        let header = pages.read(start..pages.len().min(start + HEADER_BYTES))?;
        let is_sparse = documents.is_some() && header.starts_with(SPARSE_MAGIC);
        let magic = if is_sparse { SPARSE_MAGIC } else { MAGIC };
        let header = header.strip_prefix(magic).filter(|_| header.len() == HEADER_BYTES);
        let mut header = header.ok_or_else(|| Error::corrupt("postings: no header of a known version"))?;
        let tokens = header.get_u64_le();
        let mut end = start + HEADER_BYTES;
        let [lengths, dictionary, lists, positions] = std::array::from_fn(|_| {
            let start = end;
            end = end.saturating_add(header.get_u64_le() as usize);
            start..end
        });
        if end > pages.len() || !lengths.len().is_multiple_of(4) {
            return Err(Error::corrupt("postings: the sections do not fit their bytes"));
        }
        let stored = pages.read(lengths.clone())?;
        let read = match documents {
            Some(documents) if is_sparse => Lengths::from_pairs(stored.as_chunks().0, documents),
            Some(_) => Some(Lengths::of_attribute(stored.as_chunks().0)),
            None => Some(Lengths::new(stored.as_chunks().0)),
        };
        Ok(Self {
            tokens,
            lengths: read.ok_or_else(|| Error::corrupt("postings: malformed lengths"))?,
            dictionary: Dictionary::open(pages.keep(dictionary)?)?,
            pages: pages.clone(),
            stored_lengths: lengths,
            lists,
            positions,
            long_lists: LongLists::default(),
            zones: LazyZones::default(),
            attributes: Vec::new(),
        })
    }

    /// The index of a `text` attribute, or `None` if no document has a token in it.
    pub(crate) fn attribute(&self, name: &str) -> Option<&Postings> {
        self.attributes.iter().find(|(held, _)| held == name).map(|(_, postings)| postings)
    }

    /// Starts to fetch this structure, which every look-up reads first.
    #[inline]
    pub fn prefetch(&self) {
        tideline_kernels::prefetch_whole(self);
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

    #[inline]
    pub(crate) fn lengths(&self) -> &Lengths {
        &self.lengths
    }

    pub(crate) fn prefetch_list(&self, entry: &TermEntry) {
        if !self.long_lists.has_copy_of(entry) {
            self.pages.prefetch(part_of(&self.lists, entry.list.clone()));
        }
    }

    pub(crate) fn uncached_list(&self, entry: &TermEntry) -> Option<tideline_container::FileRange> {
        (!self.long_lists.has_copy_of(entry))
            .then(|| self.pages.uncached(part_of(&self.lists, entry.list.clone())))?
    }

    /// Whether some of its lists are read from a file.
    pub fn is_stored(&self) -> bool {
        self.pages.is_mapped()
    }

    pub(crate) fn list_of(&self, entry: &TermEntry) -> Result<List<'_>> {
        let bytes = match self.resident_list(entry) {
            Some(bytes) => Cow::Borrowed(bytes),
            None => self.pages.read(part_of(&self.lists, entry.list.clone()))?,
        };
        Ok(List::new(entry, bytes))
    }

    /// Like [`Self::list_of`], but reuses a buffer, which is quicker for many lists in a row.
    #[inline]
    pub(crate) fn list_in<'a>(&'a self, entry: &TermEntry, buffer: &'a mut PageBuffer) -> Result<List<'a>> {
        let bytes = match self.resident_list(entry) {
            Some(bytes) => bytes,
            None => self.pages.read_in(part_of(&self.lists, entry.list.clone()), buffer)?,
        };
        Ok(List::new(entry, Cow::Borrowed(bytes)))
    }

    #[inline]
    fn resident_list(&self, entry: &TermEntry) -> Option<&[u8]> {
        let place = self.long_lists.has_copy_of(entry).then(|| self.long_lists.place_of(entry))?;
        place.map(|place| self.long_lists.copy(place))
    }

    /// Prefetches a block's ordinals and the beginning of its positions.
    #[inline]
    pub(crate) fn prefetch_block(&self, list: &List, block: usize) {
        list.prefetch(block);
        self.pages.prefetch(part_of(&self.positions, list.positions_of(block)));
    }

    /// The positions of the postings of the block at `index`. If they aren't cached, those of the later blocks that
    /// may hold a `wanted` document are fetched with them, or else those of the next few blocks.
    #[inline]
    pub(crate) fn positions_in<'a>(
        &'a self,
        (block, index): (&DecodedBlock, usize),
        wanted: Option<&DocSet>,
        buffer: &'a mut PageBuffer,
    ) -> Result<&'a [u8]> {
        let later = std::iter::successors(Some(index), |&last| match wanted {
            Some(wanted) => block.list.next_block_of(wanted, last + 1),
            None => Some(last + 1).filter(|&next| next < block.list.blocks().min(index + BLOCKS_READ_AHEAD)),
        });
        let later = later.skip(1).map(|index| part_of(&self.positions, block.list.positions_of(index)));
        self.pages.read_before(part_of(&self.positions, block.positions()), later, buffer)
    }

    /// All that [`Self::open`] was given, or `None` for a mapped file.
    pub(crate) fn bytes_on_heap(&self) -> Option<Cow<'_, [u8]>> {
        (!self.pages.is_mapped()).then(|| self.pages.read(0..self.pages.len()).ok())?
    }

    pub(crate) fn all_lists_and_positions(&self) -> Result<[Cow<'_, [u8]>; 2]> {
        Ok([self.pages.read(self.lists.clone())?, self.pages.read(self.positions.clone())?])
    }
}

/// Reads an attribute's name. Returns it, and the offset at which the attribute's index begins.
fn read_name(pages: &Pages, start: usize) -> Result<(String, usize)> {
    let malformed = || Error::corrupt("postings: an attribute's name does not fit");
    let read =
        |range: Range<usize>| if range.end <= pages.len() { pages.read(range) } else { Err(malformed()) };
    let name_start = start + size_of::<u32>();
    let end = name_start + (&*read(start..name_start)?).get_u32_le() as usize;
    let name = String::from_utf8(read(name_start..end)?.into_owned()).map_err(|_| malformed())?;
    Ok((name, end))
}

fn part_of(section: &Range<usize>, part: Range<usize>) -> Range<usize> {
    section.start + part.start..section.start + part.end
}
