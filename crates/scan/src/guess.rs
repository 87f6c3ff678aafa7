//! A guess at a deep search's final cutoff, which keeps its shortlist short.
//!
//! The cutoff that lower bounds prove rises slowly, and lets sixteen documents through for each hit. But
//! each slice shows where its fair share of the hits would end, and the guess is the lowest such level
//! so far. It is too high only while every slice yet swept was richer than the average.
//!
//! **A guess is no cutoff, and never reaches the floor.** A slice that was swept under one stays in
//! doubt. In the end either a true cutoff has reached the guess, and so covers all that was left out,
//! or those documents are swept again.

use crate::plan::Slice;
use crate::shortlist::{Shortlist, nth_highest};

/// A slice whose fair share is fewer hits says too little, and has too little to save.
const MIN_FAIR_HITS: f64 = 8.0;
/// Between its bounds a score lies near the middle. A little under it, so that a tie is no miss.
const ESTIMATE: f32 = 0.4;
/// With nothing to guess from, a slice keeps this many times its fair share.
const FIRST_EXCESS: f64 = 3.0;
/// In one round. Their survivors wait together, and may raise the cutoff for the next.
const MAX_SWEPT_AGAIN: usize = 8;

#[derive(Default)]
pub struct Guesser {
    lowest: Option<f32>,
    /// A slice fell short of the guess by an unknown amount, or the sweep is over.
    is_suspended: bool,
    /// One for each slice at most.
    doubts: Vec<Doubt>,
}

/// Those of a slice's documents that were not `listed` score below the `guess`.
struct Doubt {
    slice: Slice,
    listed: Vec<u32>,
    guess: f32,
}

/// How many of the final hits a fair sample holds, and two standard deviations more.
pub fn likely_hits(mean: f64) -> usize {
    (mean + 2.0 * mean.sqrt()) as usize + 1
}

impl Guesser {
    /// For a slice that would hold `fair_hits` if all were alike. `least` is a true cutoff.
    pub fn shortlist(&self, limit: u32, least: f32, fair_hits: f64) -> Shortlist {
        let (is_off, kept) =
            (self.is_suspended || fair_hits < MIN_FAIR_HITS, (FIRST_EXCESS * fair_hits) as u32);
        match self.lowest {
            Some(guess) if !is_off && guess > least => Shortlist::guessed(limit, guess, guess),
            None if !is_off && kept < limit => Shortlist::guessed(kept, least, f32::INFINITY),
            _ => Shortlist::new(limit, least),
        }
    }

    /// Takes note of a slice's list, once it is full.
    pub fn learn(&mut self, slice: &Slice, fair_hits: f64, list: &Shortlist) {
        if let Some(guess) = list.guess() {
            let listed = list.survivors().iter().map(|survivor| survivor.ordinal).collect();
            self.doubts.push(Doubt { slice: slice.clone(), listed, guess });
        }
        if fair_hits < MIN_FAIR_HITS {
            return;
        }
        let mut estimates: Vec<f32> = list.survivors().iter().map(|it| it.between(ESTIMATE)).collect();
        let hits = likely_hits(fair_hits);
        match (hits < estimates.len()).then(|| nth_highest(&mut estimates, hits)) {
            None => self.is_suspended = true,
            Some(level) if self.lowest.is_some_and(|lowest| lowest < level) => {}
            level => (self.lowest, self.is_suspended) = (level, false),
        }
    }

    pub fn has_doubts(&self) -> bool {
        !self.doubts.is_empty()
    }

    /// Some of what must be swept again, given `least`, a cutoff that the floor covers. If there is
    /// nothing, no doubt is left. Only for when every slice has been swept once.
    pub fn take_missed(&mut self, least: f32) -> Vec<Slice> {
        self.is_suspended = true;
        self.doubts.retain(|doubt| doubt.guess > least);
        let missed = self.doubts.drain(..MAX_SWEPT_AGAIN.min(self.doubts.len()));
        let unlisted = |Doubt { mut slice, listed, .. }| {
            listed.into_iter().for_each(|ordinal| slice.passing.remove(ordinal));
            slice
        };
        missed.map(unlisted).collect()
    }
}
