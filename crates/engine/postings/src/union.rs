//! Adds up the postings of several lists in one window.
//!
//! Most documents hold just one of the terms, once or twice, and can't reach the threshold however short they are.
//! A first pass finds those out from the frequencies alone, with a *rough sum* of one byte for each document. Only
//! the others have their lengths read, which is a cache miss each, and are scored exactly.
//!
//! A long query has postings for most documents, and every long document holds many of its terms. There a *linear sum*
//! takes the rough one's place. It too needs no length for a posting, but is then compared with the document's.

use std::ops::Range;

use tideline_kernels::LINE_BYTES;
use tideline_model::score::UNITS_PER_POINT;

use crate::candidates::Candidates;
use crate::cursor::RankedTerm;
use crate::doc_set::set_bits;
use crate::lengths::Lengths;
use crate::selecting::{move_ends, places_where};
use crate::weight::ROUNDING_MARGIN;

/// The rough sum of a document that gets the needed units is at least this.
const ROUGH_ENOUGH: u8 = 250;
/// With more than one posting for this many ordinals, lengths are read nearly in sequence. It is then cheapest to
/// look at the sum of every ordinal.
const ORDINALS_PER_DENSE_POSTING: usize = 4;
const MOST_LINEAR_SUMS: usize = 1 << u16::BITS;
/// A linear sum is closest for a document with this norm, which has between two and three times the mean length. A larger
/// one would overrate repeated words, and a smaller one long documents.
const LONG_NORM: f32 = 2.5;
/// This bit is set in the sum of each document that matches, since a match may be worth 0 units.
const MATCHED: u64 = 1 << 63;
/// Adding this to a small f32 leaves its nearest integer in the low bits.
const TO_INTEGER: f32 = (1 << 23) as f32;

/// `rough` and `present` are all zero between calls.
#[derive(Default)]
pub struct Union {
    window: Range<u32>,
    /// Where each list's postings end among the candidates, and its term.
    lists: Vec<(usize, RankedTerm)>,
    /// The rough sum for each ordinal of the window, and what each posting adds to one.
    rough: Vec<u8>,
    steps: Vec<u8>,
    linear: LinearSums,
    /// A bit for each ordinal of the window that has a posting, the indexes of the words that have a bit, and for
    /// each of those words the number of bits before it.
    present: Vec<u64>,
    words_in_use: Vec<u32>,
    before: Vec<u32>,
    documents: Candidates,
    /// The exact sum for each ordinal of a dense window.
    sums: Vec<u64>,
}

struct LinearSums {
    /// What each posting of one list adds.
    parts: Vec<f32>,
    /// For each ordinal of the window. Any 16 bits are an index, so the loops check no bounds.
    sums: Box<[f32; MOST_LINEAR_SUMS]>,
    is_enough: Box<[bool; MOST_LINEAR_SUMS]>,
}

impl Default for LinearSums {
    fn default() -> Self {
        Self { parts: Vec::new(), sums: zeroed(), is_enough: zeroed() }
    }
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
        if end > self.lists.last().map_or(0, |last| last.0) {
            self.lists.push((end, *term));
        }
    }

    /// Takes note that only the postings at these ascending places are left.
    #[inline(always)]
    pub fn note_kept(&mut self, places: &[u32]) {
        move_ends(&mut self.lists, places);
    }

    #[inline(always)]
    fn is_dense(&self, postings: &Candidates) -> bool {
        postings.len() * ORDINALS_PER_DENSE_POSTING > self.window.len()
    }

    /// Drops the postings of some documents that get less than `needed` from these lists.
    #[inline(always)]
    pub fn keep_promising(&mut self, postings: &mut Candidates, lengths: &Lengths, needed: u64) {
        if self.lists.iter().all(|(_, term)| term.bound_of_one >= needed) {
            return;
        }
        if self.is_dense(postings) && self.window.len() <= MOST_LINEAR_SUMS {
            self.select_by_linear_sums(postings, lengths, needed);
        } else {
            self.select_by_rough_sums(postings, needed);
        }
        self.note_kept(postings.keep_selected_postings());
    }

    /// A term adds `weight * frequency / (frequency + norm)`. With [`LONG_NORM`] that is its part of the linear sum, and
    /// with a larger norm it is less. A smaller one multiplies it by `(frequency + LONG_NORM) / (frequency + norm)`, which is
    /// largest for a frequency of 1. So the sum must reach `needed * (1 + norm) / (1 + LONG_NORM)`, or else `needed` itself.
    /// A length that is too low only asks for less.
    ///
    /// Nothing is subtracted, so each rounding changes either side by a factor of at most 1 + 2^-24. The sum has one for
    /// each list, and the margin covers the twenty others.
    #[inline(always)]
    fn select_by_linear_sums(&mut self, postings: &mut Candidates, lengths: &Lengths, needed: u64) {
        let Self { window, lists, linear: LinearSums { parts, sums, is_enough }, .. } = self;
        let (sums, is_enough, first) = (&mut **sums, &mut **is_enough, window.start);
        let slot = |ordinal: u32| usize::from((ordinal - first) as u16);
        sums[..window.len()].fill(0.0);
        let mut start = 0;
        for &(end, term) in &*lists {
            let weight = term.weight.weight.max(0.0);
            let part = |&frequency: &u32| weight * frequency as f32 / (frequency as f32 + LONG_NORM);
            parts.clear();
            parts.extend(postings.frequencies[start..end].iter().map(part));
            for_each_pair(&postings.ordinals[start..end], parts, |ordinal, part| sums[slot(ordinal)] += part);
            start = end;
        }
        let margin = ROUNDING_MARGIN + lists.len() as f32 * f32::EPSILON;
        let points = (needed as f64 / UNITS_PER_POINT) as f32 * (1.0 - margin) / (1.0 + LONG_NORM);
        let norm = lists[0].1.weight.norm;
        // Sparse lengths are not given, and so rule nothing out.
        is_enough[..window.len()].fill(true);
        let documents = sums[..window.len()].iter().zip(lengths.at_least_from(first));
        for (is_enough, (&sum, length)) in is_enough.iter_mut().zip(documents) {
            *is_enough = sum >= points * (1.0 + norm.damping(1, length.into()).min(LONG_NORM));
        }
        postings.select_postings(|ordinal| is_enough[slot(ordinal)]);
    }

    #[inline(always)]
    fn select_by_rough_sums(&mut self, postings: &mut Candidates, needed: u64) {
        self.find_steps(&postings.frequencies, needed);
        let start = self.window.start;
        let rough = &mut self.rough[..self.window.len()];
        for_each_pair(&postings.ordinals, &self.steps, |ordinal, step| {
            let sum = &mut rough[(ordinal - start) as usize];
            *sum = sum.saturating_add(step);
        });
        postings.select_postings(|ordinal| rough[(ordinal - start) as usize] >= ROUGH_ENOUGH);
        if postings.len() > rough.len() / LINE_BYTES {
            rough.fill(0);
        } else {
            postings.ordinals.iter().for_each(|ordinal| rough[(ordinal - start) as usize] = 0);
        }
    }

    /// A posting's step is an upper bound on its units, on a scale on which `needed` is [`ROUGH_ENOUGH`], or else
    /// is enough by itself. Rounding to the nearest integer and adding 1 adds at least a half, which is far more than
    /// the scale's own rounding can take away.
    #[inline(always)]
    fn find_steps(&mut self, frequencies: &[u32], needed: u64) {
        let scale = f32::from(ROUGH_ENOUGH) / needed as f32;
        self.steps.resize(frequencies.len(), 0);
        let mut start = 0;
        for &(end, RankedTerm { weight, bound, .. }) in &self.lists {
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
        for &(end, term) in &self.lists {
            postings.add(start..end, term.weight);
            start = end;
        }
        if self.is_dense(postings) {
            return self.add_up_densely(postings, lengths, needed);
        }
        if !postings.ordinals.is_sorted_by(|a, b| a < b) {
            self.add_up(postings);
        }
        postings.keep_reaching(needed);
    }

    #[inline(always)]
    fn add_up_densely(&mut self, postings: &mut Candidates, lengths: &Lengths, needed: u64) {
        let start = self.window.start;
        self.sums.clear();
        self.sums.resize(self.window.len(), 0);
        let sums = &mut self.sums[..];
        for (&ordinal, &units) in postings.ordinals.iter().zip(&postings.units) {
            let sum = &mut sums[(ordinal - start) as usize];
            *sum = (*sum + units) | MATCHED;
        }
        places_where(sums, &mut postings.ordinals, |sum| sum >= needed.saturating_add(MATCHED));
        postings.ordinals.iter_mut().for_each(|slot| *slot += start);
        postings.begin_scores(lengths);
        for (units, &ordinal) in postings.units.iter_mut().zip(&postings.ordinals) {
            *units = sums[(ordinal - start) as usize] - MATCHED;
        }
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

/// Eight pairs are loaded before any is visited, for the reason that [`set_bits`] gives.
#[inline(always)]
fn for_each_pair<T: Copy>(ordinals: &[u32], values: &[T], mut visit: impl FnMut(u32, T)) {
    let ((ordinals, last_ordinals), (values, last_values)) =
        (ordinals.as_chunks::<8>(), values.as_chunks::<8>());
    for (&ordinals, &values) in ordinals.iter().zip(values) {
        for place in 0..8 {
            visit(ordinals[place], values[place]);
        }
    }
    last_ordinals.iter().zip(last_values).for_each(|(&ordinal, &value)| visit(ordinal, value));
}

/// Its pages take no memory until they are used.
fn zeroed<T: Clone + Default>() -> Box<[T; MOST_LINEAR_SUMS]> {
    vec![T::default(); MOST_LINEAR_SUMS].try_into().unwrap_or_else(|_| unreachable!("it has that length"))
}
