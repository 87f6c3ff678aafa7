//! Holds the tokens of long texts in one to three bytes each, until their index is written.
//!
//! A *run* is one batch of tokens, sorted by term. A token's *index* counts the tokens before it in all the
//! texts. Runs are never stored.
//!
//! ```text
//! run    for each term: its size | the term | the size of its steps | its steps; varints
//! step   a token's index, less that of the term's previous token or else of the run's first token
//! ```

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use crate::dictionary::{TermKey, term_key};
use crate::list::UnpackedPostings;
use crate::packing::{put_varint, take, take_varint};
use crate::postings::Writer;

#[derive(Default)]
pub(crate) struct Runs {
    /// Each run with the index of its first token.
    ended: Vec<(usize, Box<[u8]>)>,
    tokens: usize,
    current: Vec<u8>,
    steps: Vec<u8>,
}

/// A run's next term. These sort by the term, and then by the run.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Head<'a> {
    key: TermKey<'a>,
    first_index: usize,
    term: &'a [u8],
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
        for bytes in [term, &self.steps] {
            put_varint(&mut self.current, bytes.len() as u64);
            self.current.extend_from_slice(bytes);
        }
    }

    pub fn end_run(&mut self, tokens: usize) {
        self.ended.push((self.tokens, self.current[..].into()));
        self.current.clear();
        self.tokens += tokens;
    }

    /// Writes every term of the texts, which have these lengths.
    pub fn into_writer(self, lengths: Vec<u32>) -> Writer {
        let mut starts = vec![0];
        lengths.iter().for_each(|&length| starts.push(starts[starts.len() - 1] + length as usize));
        let mut writer = Writer::new(lengths);
        let heads = self.ended.iter().filter_map(|(first_index, run)| Head::read(*first_index, run));
        let mut heads: BinaryHeap<_> = heads.map(Reverse).collect();
        let mut alike = Vec::new();
        let mut postings = UnpackedPostings::default();
        while let Some(key) = heads.peek().map(|head| head.0.key) {
            alike.clear();
            while let Some(Reverse(head)) = heads.peek_mut().filter(|it| it.0.key == key).map(PeekMut::pop) {
                heads.extend(Head::read(head.first_index, head.rest).map(Reverse));
                alike.push(head);
            }
            postings.clear();
            occurrences(&alike, &starts).for_each(|(ordinal, _)| postings.count(ordinal));
            writer.add_streamed(alike[0].term, &postings, occurrences(&alike, &starts).map(|(_, gap)| gap));
        }
        writer
    }
}

impl<'a> Head<'a> {
    fn read(first_index: usize, mut rest: &'a [u8]) -> Option<Self> {
        if rest.is_empty() {
            return None;
        }
        let [term, steps] = [(); 2].map(|()| {
            let size = take_varint(&mut rest);
            take(&mut rest, size as usize)
        });
        Some(Self { key: term_key(term), first_index, term, steps, rest })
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
