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

#[cfg(test)]
mod tests {
    use tideline_postings::DocSet;

    use super::*;
    use crate::plan::Stop;
    use crate::shortlist::tests::survivor;

    const LIMIT: u32 = 300;
    const NO_CUTOFF: f32 = f32::NEG_INFINITY;

    /// Sweeps a slice in which the document `n` surely scores `best - n`.
    fn sweep(guesser: &mut Guesser, fair_hits: f64, best: f32) {
        let slice =
            Slice { segment: 0, passing: DocSet::range(0..100), documents: 100, stop: Stop::default() };
        let mut list = guesser.shortlist(LIMIT, NO_CUTOFF, fair_hits);
        for (ordinal, score) in (0..100).map(|ordinal| (ordinal, best - ordinal as f32)) {
            if score >= list.least() {
                list.push(survivor(ordinal, score, score));
            }
        }
        guesser.learn(&slice, fair_hits, &list);
    }

    fn guess(guesser: &Guesser) -> Option<f32> {
        guesser.shortlist(LIMIT, NO_CUTOFF, MIN_FAIR_HITS).guess()
    }

    #[test]
    fn likely_hits_are_over_two_deviations_above_the_mean() {
        assert_eq!([0.0, 9.0, 100.0].map(likely_hits), [1, 16, 121]);
    }

    #[test]
    fn a_first_slice_keeps_three_times_its_share_if_that_is_fewer_than_the_limit() {
        let kept = |fair_hits| {
            let mut list = Guesser::default().shortlist(LIMIT, NO_CUTOFF, fair_hits);
            (0..1000).for_each(|ordinal| list.push(survivor(ordinal, -(ordinal as f32), 0.0)));
            (-list.least(), list.guess().is_some())
        };
        assert_eq!(
            [7.0, 8.0, 99.0, 100.0].map(kept),
            [(300.0, false), (24.0, true), (297.0, true), (300.0, false)]
        );
    }

    #[test]
    fn the_guess_is_the_lowest_level_so_far_unless_a_slice_fell_short_of_it() {
        let mut guesser = Guesser::default();
        let mut after = |fair_hits, best| {
            sweep(&mut guesser, fair_hits, best);
            guess(&guesser).map(f32::round)
        };
        assert_eq!(after(8.0, 114.0), Some(100.0));
        assert_eq!(after(8.0, 150.0), Some(100.0));
        assert_eq!(after(7.0, 50.0), Some(100.0), "too small a share to learn from");
        assert_eq!(after(8.0, 113.5), None, "one document too few for a level");
        assert_eq!(after(8.0, 150.0), None);
        assert_eq!(after(8.0, 114.0), Some(100.0));
        assert_eq!(after(8.0, 50.0), None);
        assert_eq!(after(8.0, 64.0), Some(50.0));
    }

    #[test]
    fn a_guess_never_replaces_a_true_cutoff_that_has_reached_it() {
        let guesser = Guesser { lowest: Some(5.0), ..Guesser::default() };
        let lists = [4.0, 5.0, 6.0].map(|least| guesser.shortlist(LIMIT, least, MIN_FAIR_HITS));
        assert_eq!(lists.map(|it| (it.least(), it.guess())), [(5.0, Some(5.0)), (5.0, None), (6.0, None)]);
    }

    #[test]
    fn all_that_a_guess_left_out_is_swept_again_unless_a_true_cutoff_has_reached_it() {
        let slices = MAX_SWEPT_AGAIN + 1;
        for (least, missed) in [(100f32.next_down(), slices), (100.0, 0), (101.0, 0)] {
            let mut guesser = Guesser { lowest: Some(100.0), ..Guesser::default() };
            (0..slices).for_each(|_| sweep(&mut guesser, MIN_FAIR_HITS, 150.0));
            let mut again = Vec::new();
            for _ in 0..missed.div_ceil(MAX_SWEPT_AGAIN).max(1) {
                assert!(guesser.has_doubts());
                again.extend(guesser.take_missed(least).iter().map(|it| Vec::from_iter(it.passing.iter())));
            }
            assert_eq!(again, vec![Vec::from_iter(51..100); missed]);
            assert!(!guesser.has_doubts());
            assert_eq!(guess(&guesser), None, "a second sweep is final");
        }
    }
}
