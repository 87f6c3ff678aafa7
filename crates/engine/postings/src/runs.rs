//! Holds the tokens of long texts in one to three bytes each, until their index is written.
//!
//! A *run* is one batch of tokens, sorted by term. A token's *index* counts the tokens before it in all the
//! texts. Runs are never stored.
//!
//! ```text
//! run    for each term: sizes | the rest of the term | the size of its steps | its steps; varints
//! sizes  the size of that rest times 8, plus how many bytes the term first shares with the one before
//! step   a token's index, less that of the term's previous token or else of the run's first token
//! ```

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use crate::dictionary::term_key;
use crate::list::UnpackedPostings;
use crate::packing::{put_varint, take, take_varint};
use crate::postings::{Writer, write_in_place};

/// A term leaves out fewer bytes than this.
const SHARED_SIZES: usize = 8;

#[derive(Default)]
pub(crate) struct Runs {
    /// Each run with the index of its first token.
    ended: Vec<(usize, Box<[u8]>)>,
    tokens: usize,
    current: Vec<u8>,
    last_term: Vec<u8>,
    steps: Vec<u8>,
}

/// A run's next term. These sort by the term, and then by the run.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Head<'a> {
    /// The term's first bytes, which decide most comparisons.
    leading: u64,
    term: Vec<u8>,
    first_index: usize,
    steps: &'a [u8],
    rest: &'a [u8],
}

impl Runs {
    pub fn is_empty(&self) -> bool {
        self.ended.is_empty()
    }

    /// Adds a term to the current run, with its places in the batch. Terms and places must ascend.
    pub fn add(&mut self, term: &[u8], places: impl Iterator<Item = u32>) {
        self.steps.clear();
        let mut previous = 0;
        for place in places {
            put_varint(&mut self.steps, u64::from(place - previous));
            previous = place;
        }
        let shared =
            term.iter().zip(&self.last_term).take(SHARED_SIZES - 1).take_while(|(a, b)| a == b).count();
        put_varint(&mut self.current, ((term.len() - shared) * SHARED_SIZES + shared) as u64);
        self.current.extend_from_slice(&term[shared..]);
        put_varint(&mut self.current, self.steps.len() as u64);
        self.current.extend_from_slice(&self.steps);
        term.clone_into(&mut self.last_term);
    }

    pub fn end_run(&mut self, tokens: usize) {
        self.ended.push((self.tokens, self.current[..].into()));
        self.current.clear();
        self.last_term.clear();
        self.tokens += tokens;
    }

    /// Writes every term of the texts, which have these lengths.
    pub fn into_writer(self, lengths: Vec<u32>) -> Writer {
        self.write(lengths, |_| ())
    }

    /// Appends the same index as that writer's, without its growing buffers and their copy. It takes twice as long.
    pub fn append_in_place(&self, out: &mut Vec<u8>, lengths: &[u32]) {
        write_in_place(out, lengths, |after_term| drop(self.write(lengths.to_vec(), after_term)));
    }

    fn write(&self, lengths: Vec<u32>, mut after_term: impl FnMut(&mut Writer)) -> Writer {
        let mut starts = vec![0];
        lengths.iter().for_each(|&length| starts.push(starts[starts.len() - 1] + length as usize));
        let mut writer = Writer::new(lengths);
        let heads = self.ended.iter().filter_map(|(first_index, run)| Head::before(*first_index, run).next());
        let mut heads: BinaryHeap<_> = heads.map(Reverse).collect();
        let mut alike = Vec::new();
        let mut postings = UnpackedPostings::default();
        while let Some(Reverse(first)) = heads.pop() {
            alike.push(first);
            while let Some(head) = heads.peek_mut().filter(|it| it.0.term == alike[0].term) {
                alike.push(PeekMut::pop(head).0);
            }
            postings.clear();
            occurrences(&alike, &starts).for_each(|(ordinal, _)| postings.count(ordinal));
            writer.add_streamed(&alike[0].term, &postings, occurrences(&alike, &starts).map(|(_, gap)| gap));
            after_term(&mut writer);
            heads.extend(alike.drain(..).filter_map(Head::next).map(Reverse));
        }
        writer
    }
}

impl<'a> Head<'a> {
    fn before(first_index: usize, run: &'a [u8]) -> Self {
        Self { leading: 0, term: Vec::new(), first_index, steps: &[], rest: run }
    }

    fn next(mut self) -> Option<Self> {
        let sizes = (!self.rest.is_empty()).then(|| take_varint(&mut self.rest))? as usize;
        self.term.truncate(sizes % SHARED_SIZES);
        self.term.extend_from_slice(take(&mut self.rest, sizes / SHARED_SIZES));
        self.leading = term_key(&self.term).0;
        let size = take_varint(&mut self.rest);
        self.steps = take(&mut self.rest, size as usize);
        Some(self)
    }

    fn indexes(&self) -> impl Iterator<Item = usize> {
        let Self { mut steps, first_index: mut index, .. } = *self;
        std::iter::from_fn(move || {
            index += (!steps.is_empty()).then(|| take_varint(&mut steps))? as usize;
            Some(index)
        })
    }
}

/// Each of a term's tokens, as its document and its gap. `starts` has the index at which each text begins,
/// and then the number of all tokens.
fn occurrences(heads: &[Head], starts: &[usize]) -> impl Iterator<Item = (u32, u32)> {
    let mut ordinal = 0;
    let mut next = 0;
    heads.iter().flat_map(Head::indexes).map(move |index| {
        if index >= starts[ordinal + 1] {
            ordinal = starts.partition_point(|&start| start <= index) - 1;
            next = starts[ordinal];
        }
        (ordinal as u32, (index - std::mem::replace(&mut next, index + 1)) as u32)
    })
}
