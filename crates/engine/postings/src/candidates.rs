//! The documents of a window that may still reach the threshold, as one array for each field.

use std::ops::Range;

use crate::DocSet;
use crate::lengths::Lengths;
use crate::selecting::{keep_places, move_ends, places_where, push_places_where};
use crate::weight::TermWeight;

/// A document and its text score.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Scored {
    pub ordinal: u32,
    /// The exact sum that [`score::text`](tideline_model::score::text) turns into the score.
    pub units: u64,
}

/// They begin as bare postings, and have lengths and units from [`Self::begin_scores`] on.
#[derive(Default)]
pub struct Candidates {
    pub ordinals: Vec<u32>,
    /// Of the term that is to be added next.
    pub frequencies: Vec<u32>,
    pub lengths: Vec<u32>,
    pub units: Vec<u64>,
    /// Where each block's postings end, and the units that they need.
    blocks: Vec<(usize, u64)>,
    /// The places that the latest selection kept.
    kept: Vec<u32>,
}

impl Candidates {
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.ordinals.len()
    }

    #[inline(always)]
    pub fn clear(&mut self) {
        self.ordinals.clear();
        self.frequencies.clear();
        self.blocks.clear();
    }

    #[inline(always)]
    pub fn extend(&mut self, ordinals: &[u32], frequencies: &[u32]) {
        self.ordinals.extend_from_slice(ordinals);
        self.frequencies.extend_from_slice(frequencies);
    }

    #[inline(always)]
    pub fn extend_from_places(&mut self, ordinals: &[u32], frequencies: &[u32], places: &[u32]) {
        self.ordinals.extend(places.iter().map(|&place| ordinals[place as usize]));
        self.frequencies.extend(places.iter().map(|&place| frequencies[place as usize]));
    }

    /// Takes note that the postings since the last call need so many units.
    #[inline(always)]
    pub fn end_block(&mut self, needed: u64) {
        self.blocks.pop_if(|last| last.1 == needed);
        self.blocks.push((self.ordinals.len(), needed));
    }

    /// Scores the postings of one term, and keeps those that get what their blocks need.
    #[inline(always)]
    pub fn score_blocks(&mut self, lengths: &Lengths, weight: TermWeight) {
        self.begin_scores(lengths);
        self.add(0..self.len(), weight);
        self.kept.clear();
        let mut start = 0;
        for &(end, needed) in &self.blocks {
            push_places_where(&self.units[start..end], start as u32, &mut self.kept, |units| units >= needed);
            start = end;
        }
        self.keep_selected();
    }

    /// Selects the bare postings whose ordinals pass the test.
    #[inline(always)]
    pub fn select_postings(&mut self, test: impl Fn(u32) -> bool) {
        places_where(&self.ordinals, &mut self.kept, test);
    }

    /// Returns the places that they had.
    #[inline(always)]
    pub fn keep_selected_postings(&mut self) -> &[u32] {
        keep_places(&mut self.ordinals, &self.kept);
        keep_places(&mut self.frequencies, &self.kept);
        move_ends(&mut self.blocks, &self.kept);
        &self.kept
    }

    /// Selects and keeps the members of a set. All must lie within its bounds.
    #[inline(always)]
    pub fn keep_members(&mut self, set: &DocSet) -> &[u32] {
        self.select_postings(set.test_within_bounds());
        self.keep_selected_postings()
    }

    /// Reads the lengths, in a loop that does nothing else, so that many cache misses are open at once.
    #[inline(always)]
    pub fn begin_scores(&mut self, lengths: &Lengths) {
        self.lengths.clear();
        self.lengths.extend(self.ordinals.iter().map(|&ordinal| lengths.get(ordinal)));
        self.units.clear();
        self.units.resize(self.ordinals.len(), 0);
    }

    /// Adds the units of a term to the candidates at these places.
    #[inline(always)]
    pub fn add(&mut self, places: Range<usize>, weight: TermWeight) {
        let postings = self.frequencies[places.clone()].iter().zip(&self.lengths[places.clone()]);
        for (units, (&frequency, &length)) in self.units[places].iter_mut().zip(postings) {
            *units += weight.units(frequency, length);
        }
    }

    /// Keeps those that hold the term that is to be added next.
    #[inline(always)]
    pub fn keep_holders(&mut self) {
        places_where(&self.frequencies, &mut self.kept, |frequency| frequency > 0);
        keep_places(&mut self.frequencies, &self.kept);
        self.keep_selected();
    }

    #[inline(always)]
    pub fn keep_reaching(&mut self, least: u64) {
        if least > 0 {
            places_where(&self.units, &mut self.kept, |units| units >= least);
            self.keep_selected();
        }
    }

    #[inline(always)]
    fn keep_selected(&mut self) {
        keep_places(&mut self.ordinals, &self.kept);
        keep_places(&mut self.lengths, &self.kept);
        keep_places(&mut self.units, &self.kept);
    }

    /// Merges them into `found[start..]`, which ascends too. A document that is already there was found through an
    /// earlier term. That score is its whole one, and stays.
    pub fn merge_into(&self, found: &mut Vec<Scored>, start: usize) {
        let must_merge = found.len() > start && self.len() > 0;
        found.extend(
            self.ordinals.iter().zip(&self.units).map(|(&ordinal, &units)| Scored { ordinal, units }),
        );
        if must_merge {
            found.sort_by_key(|it| it.ordinal);
            found.dedup_by_key(|it| it.ordinal);
        }
    }
}
