//! Adds up the postings of several lists in one window.
//!
//! Most documents hold just one of the terms, once or twice, and can't reach the threshold however short they are.
//! A first pass finds those out from the frequencies alone, with a *rough sum* of one byte for each document. Only
//! the others have their lengths read, which is a cache miss each, and are scored exactly.

use std::ops::Range;

use crate::candidates::Candidates;
use crate::cursor::RankedTerm;
use crate::doc_set::set_bits;
use crate::lengths::Lengths;
use crate::selecting::places_where;

/// The rough sum of a document that gets the needed units is at least this.
const ROUGH_ENOUGH: u8 = 250;
/// Adding this to a small f32 leaves its nearest integer in the low bits.
const TO_INTEGER: f32 = (1 << 23) as f32;

/// `rough` and `present` are all zero between calls.
#[derive(Default)]
pub struct Union {
    window: Range<u32>,
    /// Each list's term, and where its postings end among the candidates.
    lists: Vec<(RankedTerm, usize)>,
    /// The rough sum for each ordinal of the window, and what each posting adds to one.
    rough: Vec<u8>,
    steps: Vec<u8>,
    /// A bit for each ordinal of the window that has a posting, the indexes of the words that have a bit, and for
    /// each of those words the number of bits before it.
    present: Vec<u64>,
    words_in_use: Vec<u32>,
    before: Vec<u32>,
    documents: Candidates,
}

impl Union {
    #[inline(always)]
    pub fn begin(&mut self, window: Range<u32>) {
        let window = window.start - window.start % u64::BITS..window.end;
        self.lists.clear();
        if self.rough.len() < window.len() {
            self.rough.resize(window.len(), 0);
            self.present.resize(window.len().div_ceil(64), 0);
            self.before.resize(self.present.len(), 0);
        }
        self.window = window;
    }

    #[inline(always)]
    pub fn end_list(&mut self, term: &RankedTerm, end: usize) {
        if end > self.lists.last().map_or(0, |last| last.1) {
            self.lists.push((*term, end));
        }
    }

    /// Takes note that only the postings at these ascending places are left.
    #[inline(always)]
    pub fn note_kept(&mut self, places: &[u32]) {
        for (_, end) in &mut self.lists {
            *end = places.partition_point(|&place| (place as usize) < *end);
        }
    }

    /// Drops the postings of some documents that get less than `needed` from these lists.
    #[inline(always)]
    pub fn keep_promising(&mut self, postings: &mut Candidates, needed: u64) {
        if self.lists.iter().all(|(term, _)| term.bound_of_one >= needed) {
            return;
        }
        self.find_steps(&postings.frequencies, needed);
        let start = self.window.start;
        let rough = &mut self.rough[..self.window.len()];
        let mut add = |ordinal: u32, step: u8| {
            let sum = &mut rough[(ordinal - start) as usize];
            *sum = sum.saturating_add(step);
        };
        // Eight are loaded before any is stored, for the reason that `set_bits` gives.
        let ((ordinals, last_ordinals), (steps, last_steps)) =
            (postings.ordinals.as_chunks::<8>(), self.steps.as_chunks::<8>());
        for (&ordinals, &steps) in ordinals.iter().zip(steps) {
            (0..8).for_each(|place| add(ordinals[place], steps[place]));
        }
        last_ordinals.iter().zip(last_steps).for_each(|(&ordinal, &step)| add(ordinal, step));
        let kept = postings.keep_postings(|ordinal| rough[(ordinal - start) as usize] >= ROUGH_ENOUGH);
        rough.fill(0);
        self.note_kept(kept);
    }

    /// A posting's step is an upper bound on its units, on a scale on which `needed` is [`ROUGH_ENOUGH`], or else
    /// is enough by itself. Rounding to the nearest integer and adding 1 adds at least a half, which is far more than
    /// the scale's own rounding can take away.
    #[inline(always)]
    fn find_steps(&mut self, frequencies: &[u32], needed: u64) {
        let scale = f32::from(ROUGH_ENOUGH) / needed as f32;
        self.steps.resize(frequencies.len(), 0);
        let mut start = 0;
        for &(RankedTerm { weight, bound, .. }, end) in &self.lists {
            let most = (scale * bound as f32).min(ROUGH_ENOUGH.into());
            for (step, &frequency) in self.steps[start..end].iter_mut().zip(&frequencies[start..end]) {
                let at_no_length = scale * weight.unrounded(weight.norm.base / frequency as f32);
                *step = (at_no_length.abs().min(most) + TO_INTEGER).to_bits() as u8 + 1;
            }
            start = end;
        }
    }

    /// Turns the postings into one candidate for each document that gets `needed` from them, in ascending order.
    #[inline(always)]
    pub fn score(&mut self, postings: &mut Candidates, lengths: &Lengths, needed: u64) {
        postings.begin_scores(lengths);
        let mut start = 0;
        for &(term, end) in &self.lists {
            postings.add(start..end, term.weight);
            start = end;
        }
        if !postings.ordinals.is_sorted_by(|a, b| a < b) {
            self.add_up(postings);
        }
        postings.keep_reaching(needed);
    }

    #[inline(always)]
    fn add_up(&mut self, postings: &mut Candidates) {
        let Self { window, before, words_in_use, documents, .. } = self;
        let present = &mut self.present[..window.len().div_ceil(64)];
        set_bits(present, &postings.ordinals, window.start);
        places_where(present, words_in_use, |word| word != 0);
        let mut count = 0;
        for &index in &*words_in_use {
            before[index as usize] = count;
            count += present[index as usize].count_ones();
        }
        // The frequencies have been used, and their room takes each posting's place among the documents.
        for (place, &ordinal) in postings.frequencies.iter_mut().zip(&postings.ordinals) {
            let slot = (ordinal - window.start) as usize;
            *place = before[slot / 64] + (present[slot / 64] & ((1 << (slot % 64)) - 1)).count_ones();
        }
        words_in_use.iter().for_each(|&index| present[index as usize] = 0);
        documents.ordinals.resize(count as usize, 0);
        documents.lengths.resize(count as usize, 0);
        documents.units.clear();
        documents.units.resize(count as usize, 0);
        let (ordinals, lengths, sums) =
            (&mut documents.ordinals[..], &mut documents.lengths[..], &mut documents.units[..]);
        let fields = postings.ordinals.iter().zip(&postings.lengths).zip(&postings.units);
        for (&place, ((&ordinal, &length), &units)) in postings.frequencies.iter().zip(fields) {
            sums[place as usize] += units;
            (ordinals[place as usize], lengths[place as usize]) = (ordinal, length);
        }
        std::mem::swap(postings, documents);
    }
}
