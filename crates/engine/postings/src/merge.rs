//! Merges inverted indexes term by term, without analyzing any text again.

use std::borrow::Cow;
use std::collections::BTreeSet;

use tideline_model::Result;

use crate::Postings;
use crate::dictionary::{Records, TermEntry, TermKey, term_key};
use crate::list::{List, UnpackedPostings};
use crate::packing::CHUNK;
use crate::postings::{Layout, Writer, append_attribute};

/// Sorting one posting by comparison costs about as much as a pass over this many words of a
/// bitset.
const WORDS_PER_COMPARED_POSTING: usize = 8;
/// A term is repetitive if it has this many occurrences in all, and this many for each of its documents.
const MANY_OCCURRENCES: usize = 1 << 18;
const REPETITIVE_FREQUENCY: usize = 32;
/// A pause reads the clock, which takes about as long as merging a rare term.
const POSTINGS_BETWEEN_PAUSES: usize = 1024;

/// Used instead of a new ordinal for a document that is left out of the merged index.
pub const DROPPED: u32 = u32::MAX;

/// Merges indexes. Each input comes with the new ordinal of each of its documents, and together
/// those must be `0..n` in any order. The result is, byte for byte, what [`build`](crate::build)
/// gives for the same texts. `pause` is called often, between terms, so that the caller can let
/// other work go first.
pub fn merge(inputs: &[(&Postings, &[u32])], pause: fn()) -> Result<Vec<u8>> {
    let mut index = Vec::new();
    merge_in_pieces(inputs, Layout::Sparse, pause, |piece| {
        index.extend_from_slice(piece);
        Ok(())
    })?;
    Ok(index)
}

/// Like [`merge`], but passes the index of the texts and that of each attribute to `write` as soon as it
/// is made, so that only one of them is in memory at a time.
pub fn merge_in_pieces(
    inputs: &[(&Postings, &[u32])],
    layout: Layout,
    pause: fn(),
    mut write: impl FnMut(&[u8]) -> Result<()>,
) -> Result<()> {
    if let Some(index) = unchanged(inputs, layout) {
        return write(&index);
    }
    let lengths = merged_lengths(inputs);
    let documents = lengths.len();
    merge_terms(inputs, lengths, pause)?.into_pieces().into_iter().try_for_each(|piece| write(&piece))?;
    let attributes = inputs.iter().flat_map(|(input, _)| &input.attributes);
    for name in BTreeSet::from_iter(attributes.map(|(name, _)| name)) {
        let having = inputs.iter().filter_map(|&(input, new)| Some((input.attribute(name)?, new)));
        let having: Vec<(&Postings, &[u32])> = having.collect();
        let mut lengths = vec![0; documents];
        kept_lengths(&having).for_each(|(new, length)| lengths[new] = length);
        let mut piece = Vec::new();
        let writer = merge_terms(&having, lengths, pause)?;
        append_attribute(&mut piece, name, layout, |out| writer.append_to(out));
        write(&piece)?;
    }
    Ok(())
}

/// The only input, if the merge would just make it again. So one huge write is not in memory twice. An index on
/// the heap has the sparse layout.
fn unchanged<'a>(inputs: &[(&'a Postings, &[u32])], layout: Layout) -> Option<Cow<'a, [u8]>> {
    let [(input, new_ordinals)] = inputs else { return None };
    let has_layout = layout == Layout::Sparse || input.attributes.is_empty();
    input.bytes_on_heap().filter(|_| has_layout && new_ordinals.iter().copied().eq(0..input.documents()))
}

fn merge_terms(inputs: &[(&Postings, &[u32])], lengths: Vec<u32>, pause: fn()) -> Result<Writer> {
    let mut sorter = Sorter::new(lengths.len());
    let mut writer = Writer::new(lengths);
    let mut inputs: Vec<Input> =
        inputs.iter().map(|&(it, new)| Input::new(it, new)).collect::<Result<_>>()?;
    let mut gathered = UnpackedPostings::default();
    let mut sorted = UnpackedPostings::default();
    let mut since_pause = POSTINGS_BETWEEN_PAUSES;
    while let Some(key) = inputs.iter().filter_map(|input| Some(input.head.as_ref()?.key)).min() {
        since_pause += gathered.ordinals.len();
        if since_pause >= POSTINGS_BETWEEN_PAUSES {
            pause();
            since_pause = 0;
        }
        gathered.clear();
        if is_repetitive(&inputs, key) {
            stream_term(&mut inputs, key, &mut gathered, &mut writer);
            continue;
        }
        let term = inputs.iter_mut().filter_map(|input| input.take_if(key, &mut gathered)).last();
        let is_ready = gathered.ordinals.is_sorted() && gathered.ordinals.last() != Some(&DROPPED);
        if !is_ready {
            sorter.sort(&gathered, &mut sorted);
        }
        writer.add(term.expect("an input has the key"), if is_ready { &gathered } else { &sorted });
    }
    Ok(writer)
}

/// Whether the term occurs so often, and in so few documents, that its positions are better left packed.
/// Unpacked they could take a thousand times as much.
#[inline]
fn is_repetitive(inputs: &[Input], key: TermKey) -> bool {
    let heads = inputs.iter().filter_map(|input| Some((input, input.head_if(key)?)));
    // A chunk of positions takes at least a byte.
    if heads.clone().map(|(_, head)| head.entry.positions.len() * CHUNK).sum::<usize>() < MANY_OCCURRENCES {
        return false;
    }
    let postings: usize = heads.clone().map(|(_, head)| head.entry.postings).sum();
    let occurrences: usize = heads.map(|(input, head)| input.list(&head.entry).occurrences()).sum();
    occurrences >= MANY_OCCURRENCES.max(REPETITIVE_FREQUENCY * postings)
}

fn stream_term(inputs: &mut [Input], key: TermKey, postings: &mut UnpackedPostings, writer: &mut Writer) {
    let mut term = &[][..];
    let mut kept = Vec::new();
    for (input, head) in inputs.iter().filter_map(|input| Some((input, input.head_if(key)?))) {
        term = head.term;
        input.list(&head.entry).for_each_posting(&input.positions, |old, gaps| {
            kept.extend(
                Some((input.new_ordinals[old as usize], gaps)).filter(|posting| posting.0 != DROPPED),
            );
        });
    }
    kept.sort_unstable_by_key(|posting| posting.0);
    postings.ordinals.extend(kept.iter().map(|posting| posting.0));
    postings.frequencies.extend(kept.iter().map(|posting| posting.1.count as u32));
    writer.add_streamed(term, postings, kept.into_iter().flat_map(|posting| posting.1.values()));
    inputs.iter_mut().filter(|input| input.head_if(key).is_some()).for_each(Input::advance);
}

fn merged_lengths(inputs: &[(&Postings, &[u32])]) -> Vec<u32> {
    let mut lengths = vec![None; kept_lengths(inputs).count()];
    kept_lengths(inputs).for_each(|(new, length)| lengths[new] = Some(length));
    lengths.into_iter().map(|length| length.expect("no two documents get one ordinal")).collect()
}

/// The new ordinal and the length of each document that is not dropped.
fn kept_lengths(inputs: &[(&Postings, &[u32])]) -> impl Iterator<Item = (usize, u32)> {
    inputs.iter().flat_map(|&(input, new_ordinals)| {
        assert_eq!(new_ordinals.len(), input.documents() as usize, "every document has a fate");
        let kept = (0..).zip(new_ordinals).filter(|(_, new)| **new != DROPPED);
        kept.map(|(old, &new)| (new as usize, input.length(old)))
    })
}

struct Input<'a> {
    lists: Cow<'a, [u8]>,
    positions: Cow<'a, [u8]>,
    new_ordinals: &'a [u32],
    head: Option<Head<'a>>,
    rest: Records<'a>,
}

struct Head<'a> {
    key: TermKey<'a>,
    term: &'a [u8],
    entry: TermEntry,
}

impl<'a> Input<'a> {
    fn new(postings: &'a Postings, new_ordinals: &'a [u32]) -> Result<Self> {
        let [lists, positions] = postings.all_lists_and_positions()?;
        let mut input = Self { lists, positions, new_ordinals, head: None, rest: postings.dictionary.all() };
        input.advance();
        Ok(input)
    }

    #[inline]
    fn advance(&mut self) {
        self.head = self.rest.next().map(|(term, entry)| Head { key: term_key(term), term, entry });
    }

    #[inline]
    fn head_if(&self, key: TermKey) -> Option<&Head<'a>> {
        self.head.as_ref().filter(|head| head.key == key)
    }

    #[inline]
    fn list(&self, entry: &TermEntry) -> List<'_> {
        List::new(entry, Cow::Borrowed(&self.lists[entry.list.start..]))
    }

    /// If this input's next term has the given key, appends its postings with their new ordinals,
    /// moves on, and returns the term.
    #[inline]
    fn take_if(&mut self, key: TermKey, gathered: &mut UnpackedPostings) -> Option<&'a [u8]> {
        let Head { term, entry, .. } = self.head_if(key)?;
        let term = *term;
        let start = gathered.ordinals.len();
        self.list(entry).unpack_into(&self.positions, gathered);
        gathered.ordinals[start..]
            .iter_mut()
            .for_each(|ordinal| *ordinal = self.new_ordinals[*ordinal as usize]);
        self.advance();
        Some(term)
    }
}

/// Sorts one term's postings by their new ordinals, and leaves out those of dropped documents.
struct Sorter {
    /// For each posting, its ordinal in the high 32 bits and its index before sorting in the low 32
    /// bits.
    order: Vec<u64>,
    unsorted: Vec<u64>,
    first_gaps: Vec<usize>,
    /// A bit for each ordinal, and the number of bits that are set before each word. The bits are
    /// all clear between terms.
    words: Vec<u64>,
    ranks: Vec<u32>,
}

impl Sorter {
    fn new(documents: usize) -> Self {
        Self {
            order: Vec::new(),
            unsorted: Vec::new(),
            first_gaps: Vec::new(),
            words: vec![0; documents.div_ceil(64)],
            ranks: Vec::new(),
        }
    }

    fn sort(&mut self, from: &UnpackedPostings, to: &mut UnpackedPostings) {
        self.list_kept(from);
        if self.order.len() * WORDS_PER_COMPARED_POSTING < self.words.len() {
            self.order.sort_unstable();
        } else if !self.order.is_sorted() {
            self.order_by_rank();
        }
        to.clear();
        to.ordinals.extend(self.order.iter().map(|&key| (key >> 32) as u32));
        to.frequencies.extend(self.order.iter().map(|&key| from.frequencies[key as u32 as usize]));
        for (&key, &frequency) in self.order.iter().zip(&to.frequencies) {
            append_few(&mut to.gaps, &from.gaps[self.first_gaps[key as u32 as usize]..], frequency as usize);
        }
    }

    /// Fills `order`, still unsorted, and `first_gaps`. A split drops most documents, at random, so a branch on
    /// that would often be mispredicted.
    fn list_kept(&mut self, from: &UnpackedPostings) {
        self.order.resize(from.ordinals.len(), 0);
        self.first_gaps.resize(from.ordinals.len(), 0);
        let (order, mut kept, mut gaps) = (&mut self.order[..], 0, 0);
        let postings = from.ordinals.iter().zip(&from.frequencies).zip(&mut self.first_gaps);
        for (place, ((&ordinal, &frequency), first_gap)) in postings.enumerate() {
            order[kept] = u64::from(ordinal) << 32 | place as u64;
            kept += usize::from(ordinal != DROPPED);
            *first_gap = gaps;
            gaps += frequency as usize;
        }
        self.order.truncate(kept);
    }

    /// Sorts without comparisons. Ordinals are distinct, so a posting's sorted index is the number
    /// of bits that are set before its own.
    fn order_by_rank(&mut self) {
        std::mem::swap(&mut self.order, &mut self.unsorted);
        let keys = self.unsorted.iter().copied();
        let locate = |key: u64| ((key >> 32) as usize / 64, 1u64 << ((key >> 32) % 64));
        keys.clone().map(locate).for_each(|(word, bit)| self.words[word] |= bit);
        let mut count = 0;
        self.ranks.clear();
        self.ranks.extend(self.words.iter().map(|word| {
            count += word.count_ones();
            count - word.count_ones()
        }));
        self.order.resize(count as usize, 0);
        for key in keys {
            let (word, bit) = locate(key);
            self.order[(self.ranks[word] + (self.words[word] & (bit - 1)).count_ones()) as usize] = key;
        }
        self.words.fill(0);
    }
}

/// Appends the first `count` values. When they are few, copying a fixed number and then truncating
/// saves a call to `memcpy` and a branch.
#[inline]
fn append_few(out: &mut Vec<u32>, values: &[u32], count: usize) {
    let end = out.len() + count;
    match values.first_chunk::<8>().filter(|few| count <= few.len()) {
        Some(few) => out.extend_from_slice(few),
        None => out.extend_from_slice(&values[..count]),
    }
    out.truncate(end);
}
