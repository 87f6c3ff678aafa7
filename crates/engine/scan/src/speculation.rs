//! Speculative cutoffs, which come from the codes' estimates of scores and keep a shortlist short.
//!
//! The cutoff that lower bounds prove lies far below the scores, above all if only some planes are in memory. So
//! one speculative cutoff is the estimate that one more than the limit of the documents so far have reached.
//! Early in a scan it is the estimate of a higher rank, since few of the hits can be expected so soon.
//!
//! With a large k that still rises slowly, and lets about sixteen documents through for each hit. But each slice
//! shows the score at which its proportional share of the hits would end. The lowest such score so far is the
//! other speculative cutoff. It is too high only if every slice swept so far was richer in hits than the average.
//! Until there is such a score, a sample of the slice stands in for it.
//!
//! The poorest of many slices is far poorer than the average, though. So from a few slices on, a third speculative cutoff
//! is the lower of two scores: that which most slices' shares have reached, and that at which the share of all of them
//! together ends. A few rich slices can mislead only the second, and a few empty ones only the first.
//!
//! Before the first sweep, a job scouts for seeds, or else for an estimate to begin with.
//!
//! **A speculative cutoff proves nothing, and never becomes part of the floor.** A slice that was swept
//! under one is remembered as unproven. At the end of the scan either a proven cutoff has reached the
//! speculative one, and so covers all that was left out, or those documents are swept again.

use crate::plan::{ScanPosition, Slice};
use crate::shortlist::{Leaders, Shortlist, Survivor, nth_highest};

/// A slice that is expected to hold fewer hits is too small a sample, and has too little to save.
const MIN_EXPECTED_HITS: f64 = 8.0;
/// An estimate is lowered by this many standard deviations of its error, so that nearly every score reaches it.
const MARGIN_DEVIATIONS: f32 = 5.5;
/// A slice for which no level is known first has one in so many of its documents swept. Its speculative cutoff is the
/// estimate at which that sample shows this many times the slice's share of the hits.
pub const SAMPLED_ONE_IN: u32 = 8;
const SAMPLED_EXCESS: f64 = 1.5;
/// The slices so far are taken to hold at most this many times their share of the hits, and so many more.
const EARLY_EXCESS: f64 = 4.0;
const EARLY_SPARE_HITS: usize = 2;
/// A typical level needs so many slices, and one in so many of them may be poorer. It leaves room for this many times
/// their share of the hits, and is found anew whenever they have become so much more.
const MIN_TYPICAL_SLICES: usize = 8;
const POORER_ONE_IN: usize = 3;
const TYPICAL_EXCESS: f64 = 1.1;
const TYPICAL_GROWTH: f64 = 1.25;
/// An estimate of a lower rank in one slice would seldom beat the level that the slice began with.
const MAX_FOLLOWED_RANK: usize = 512;
/// The most slices that one round sweeps again. Their survivors may raise the cutoff for the next round.
const MAX_SWEPT_AGAIN: usize = 8;

#[derive(Default)]
pub struct Speculation {
    /// The highest estimates so far, and one that more than the limit of them reach.
    leaders: Leaders,
    reached: Option<f32>,
    seeded: Option<Seeded>,
    /// How many hits the slices so far would hold if all were alike, and the estimate at a generous multiple of that.
    expected_hits: f64,
    early: Option<f32>,
    /// A [`Scouted::Early`] estimate, and the expected hits up to which it stands in for `early`.
    scouted: Option<(f32, f64)>,
    /// The lowest score at which any slice's share of the hits has ended.
    lowest: Option<f32>,
    /// That score for each slice, or minus infinity if it fell short.
    levels: Vec<f32>,
    /// The third cutoff, and the expected hits at which it is next found.
    typical: Option<f32>,
    typical_until: f64,
    /// Set if a slice fell short of the speculative cutoff by an unknown amount.
    is_suspended: bool,
    /// Set once all slices are swept. A second sweep must be final.
    is_over: bool,
    /// One for each slice at most.
    unproven: Vec<UnprovenSlice>,
    /// How many documents those have listed in all.
    listed: usize,
}

/// A document's segment and ordinal, and its estimate.
pub type Estimated = ((u32, u32), f32);

/// The highest estimates among the seeds and all that has been swept. Those are no fair sample, so they predict nothing.
struct Seeded {
    /// In ascending order. The sweep meets them again, and must not count them twice.
    seeds: Vec<Estimated>,
    leaders: Leaders,
}

/// What was found before the first sweep.
pub enum Scouted {
    /// More than the limit of different documents, in ascending order.
    Seeds(Vec<Estimated>),
    /// More than the limit of the documents reach it.
    Reached(f32),
    /// It has the [`early_rank`] among documents that would hold so many hits.
    Early { estimate: f32, expected_hits: f64 },
}

/// A slice whose documents score below the `speculative` cutoff, unless they were `listed`.
struct UnprovenSlice {
    position: ScanPosition,
    listed: Vec<u32>,
    speculative: f32,
}

/// How many of the final hits a fair sample holds, and two standard deviations more.
fn likely_hits(mean: f64) -> usize {
    (mean + 2.0 * mean.sqrt()) as usize + 1
}

/// Where between its bounds a survivor's estimate lies, so that its score very likely reaches that. The bounds allow for
/// the errors in all `dimensions` to add up. They mostly cancel, so the score misses the middle of its bounds by only
/// about `1 / sqrt(dimensions)` of the way to either.
#[inline]
pub fn estimate_share(dimensions: usize) -> f32 {
    (1.0 - (MARGIN_DEVIATIONS / (dimensions as f32).sqrt()).min(1.0)) / 2.0
}

pub fn early_rank(expected_hits: f64) -> usize {
    (EARLY_EXCESS * expected_hits) as usize + EARLY_SPARE_HITS
}

impl Speculation {
    pub fn new(limit: u32) -> Self {
        Self { leaders: Leaders::new(limit as usize), ..Self::default() }
    }

    /// An early estimate is given up once a few times as many documents have been swept, in case those were unusually good.
    pub fn begin_with(&mut self, scouted: Scouted) {
        match scouted {
            Scouted::Seeds(seeds) => {
                let mut leaders = Leaders::new(self.leaders.rank());
                self.reached = leaders.add_and_settle(seeds.iter().map(|&(_, estimate)| estimate));
                self.seeded = Some(Seeded { seeds, leaders });
            }
            Scouted::Reached(estimate) => self.reached = Some(estimate),
            Scouted::Early { estimate, expected_hits } => {
                self.scouted = Some((estimate, EARLY_EXCESS * expected_hits))
            }
        }
    }

    /// For a slice that would hold `expected_hits` if all were alike. `threshold` is a true cutoff.
    pub fn shortlist(&self, limit: u32, threshold: f32, expected_hits: f64) -> Shortlist {
        let is_off = self.is_suspended || self.is_over || expected_hits < MIN_EXPECTED_HITS;
        match self
            .lowest
            .filter(|_| !is_off)
            .into_iter()
            .chain(self.reached)
            .chain(self.typical)
            .chain(self.early.or(self.scouted.map(|(estimate, _)| estimate)))
            .reduce(f32::max)
        {
            Some(speculative) if speculative > threshold => Shortlist::speculative(limit, speculative),
            _ => Shortlist::new(limit, threshold),
        }
    }

    /// The rank in a slice whose estimate may raise its speculative cutoff during its sweep.
    pub fn rank_to_follow(&self, limit: u32, expected_hits: f64) -> Option<usize> {
        let rank = early_rank(self.expected_hits + expected_hits).min(limit as usize);
        let has_level = self.lowest.is_some() && expected_hits >= MIN_EXPECTED_HITS;
        (!self.is_over && (rank <= MAX_FOLLOWED_RANK || !has_level)).then_some(rank)
    }

    /// If a sample of the slice is to set its speculative cutoff, the rank in that sample whose estimate does.
    pub fn rank_to_sample(&self, limit: u32, expected_hits: f64) -> Option<u32> {
        let rank = likely_hits(SAMPLED_EXCESS * expected_hits / f64::from(SAMPLED_ONE_IN)) as u32;
        let lacks_level = (self.lowest.is_none() || self.is_suspended)
            && self.typical.is_none()
            && self.scouted.is_none()
            && self.seeded.is_none()
            && !self.is_over;
        (lacks_level && expected_hits >= MIN_EXPECTED_HITS && rank * SAMPLED_ONE_IN < limit).then_some(rank)
    }

    /// Takes note of a slice's list, once it is full, and of its survivors' `estimates`.
    pub fn learn(&mut self, slice: &Slice, expected_hits: f64, list: &Shortlist, estimates: &mut [f32]) {
        if let Some(speculative) = list.speculative_threshold() {
            let listed = list.survivors().iter().map(|survivor| survivor.ordinal).collect();
            self.listed += list.survivors().len();
            self.unproven.push(UnprovenSlice { position: slice.position, listed, speculative });
        }
        let reached = self.reached;
        self.reached =
            self.leaders.add(estimates.iter().copied().filter(|&it| Some(it) > reached)).or(reached);
        if let Some(Seeded { seeds, leaders }) = &mut self.seeded {
            let is_new =
                |it: &Survivor| seeds.binary_search_by_key(&(it.segment, it.ordinal), |it| it.0).is_err();
            let all = list.survivors().iter().zip(&*estimates);
            let new =
                all.filter(|&(survivor, &it)| Some(it) > reached && is_new(survivor)).map(|(_, &it)| it);
            self.reached = leaders.add(new).filter(|&it| Some(it) > self.reached).or(self.reached);
        }
        self.expected_hits += expected_hits;
        self.scouted.take_if(|&mut (_, until)| until <= self.expected_hits);
        self.early = None;
        if expected_hits < MIN_EXPECTED_HITS {
            self.early = self.leaders.at(early_rank(self.expected_hits));
            return;
        }
        let hits = likely_hits(expected_hits);
        let level = (hits < estimates.len()).then(|| nth_highest(estimates, hits));
        self.levels.push(level.unwrap_or(f32::NEG_INFINITY));
        if self.levels.len() >= MIN_TYPICAL_SLICES && self.expected_hits >= self.typical_until {
            (self.typical, self.typical_until) = (self.typical_level(), TYPICAL_GROWTH * self.expected_hits);
        }
        match level {
            None => self.is_suspended = true,
            Some(level) if self.lowest.is_some_and(|lowest| lowest < level) => {}
            level => (self.lowest, self.is_suspended) = (level, false),
        }
    }

    fn typical_level(&mut self) -> Option<f32> {
        let richer = self.levels.len() - 1 - self.levels.len() / POORER_ONE_IN;
        let of_most = Some(nth_highest(&mut self.levels, richer)).filter(|level| level.is_finite())?;
        let rank = likely_hits(TYPICAL_EXCESS * self.expected_hits);
        let of_all = if rank < self.leaders.rank() { self.leaders.at(rank) } else { self.reached };
        Some(of_most.min(of_all?))
    }

    /// The most memory that the unproven slices take. Among copies they list every document.
    pub fn bytes(&self) -> usize {
        size_of::<u32>() * self.listed
    }

    pub fn has_unproven_slices(&self) -> bool {
        !self.unproven.is_empty()
    }

    /// Some of what must be swept again, given `threshold`, a cutoff that the floor covers. If there is
    /// nothing, every slice is proven. It may be called only after every slice has been swept once.
    pub fn take_missed(&mut self, threshold: f32, slices: &[Slice]) -> Vec<Slice> {
        (self.is_over, self.reached, self.early, self.scouted) = (true, None, None, None);
        self.typical = None;
        self.unproven.retain(|slice| slice.speculative > threshold);
        let missed = self.unproven.drain(..MAX_SWEPT_AGAIN.min(self.unproven.len()));
        let unlisted = |UnprovenSlice { position, listed, .. }| {
            let mut slice = slices.iter().find(|it| it.position == position).expect("it was swept").clone();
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
    use crate::shortlist::tests::survivor;

    const LIMIT: u32 = 300;
    const NO_CUTOFF: f32 = f32::NEG_INFINITY;

    fn slice() -> Slice {
        Slice { segment: 0, passing: DocSet::range(0..100), documents: 100, ..Slice::default() }
    }

    /// Sweeps a slice in which the document `n` surely scores `best - n`.
    fn sweep(speculation: &mut Speculation, expected_hits: f64, best: f32) {
        let mut list = speculation.shortlist(LIMIT, NO_CUTOFF, expected_hits);
        for (ordinal, score) in (0..100).map(|ordinal| (ordinal, best - ordinal as f32)) {
            if score >= list.threshold() {
                list.push(survivor(ordinal, score, score));
            }
        }
        let mut estimates = Vec::from_iter(list.survivors().iter().map(|it| it.lower));
        speculation.learn(&slice(), expected_hits, &list, &mut estimates);
    }

    fn speculative(speculation: &Speculation) -> Option<f32> {
        speculation.shortlist(LIMIT, NO_CUTOFF, MIN_EXPECTED_HITS).speculative_threshold()
    }

    #[test]
    fn an_estimate_is_nearer_the_middle_the_more_errors_cancel() {
        let estimates = [4, 121, 3025]
            .map(|dimensions| survivor(0, 0.0, 100.0).estimate(estimate_share(dimensions)).round());
        assert_eq!(estimates, [0.0, 25.0, 45.0]);
        assert_eq!(
            survivor(0, NO_CUTOFF, 1.0).estimate(estimate_share(768)),
            NO_CUTOFF,
            "it may lie on an earlier page"
        );
    }

    #[test]
    fn the_estimate_that_one_more_than_the_limit_reach_is_a_speculative_cutoff() {
        let mut speculation = Speculation::new(2);
        let mut after = |mut estimates: [f32; 2]| {
            speculation.learn(&slice(), 0.0, &Shortlist::new(2, NO_CUTOFF), &mut estimates);
            speculation.shortlist(2, NO_CUTOFF, 0.0).speculative_threshold()
        };
        assert_eq!(
            [[5.0, 3.0], [1.0, 2.0], [4.0, 0.0], [9.0, 8.0]].map(&mut after),
            [None, Some(2.0), Some(3.0), Some(5.0)]
        );
    }

    #[test]
    fn an_early_cutoff_falls_as_more_of_the_hits_can_be_expected() {
        let mut speculation = Speculation::new(LIMIT);
        let mut after = |best| {
            sweep(&mut speculation, 1.0, best);
            speculation.shortlist(LIMIT, NO_CUTOFF, 1.0).speculative_threshold()
        };
        assert_eq!([100.0, 0.0, 0.0].map(&mut after), [Some(94.0), Some(90.0), Some(86.0)]);
        assert_eq!(speculation.rank_to_follow(LIMIT, 1.0), Some(18));
        speculation.take_missed(NO_CUTOFF, &[slice()]);
        assert_eq!((speculative(&speculation), speculation.rank_to_follow(LIMIT, 1.0)), (None, None));
    }

    #[test]
    fn an_early_estimate_that_was_scouted_is_a_cutoff_only_for_the_first_slices() {
        let scouted = || {
            let mut speculation = Speculation::new(LIMIT);
            speculation.begin_with(Scouted::Early { estimate: 200.0, expected_hits: 0.5 });
            speculation
        };
        let mut speculation = scouted();
        let cutoffs = [(); 2].map(|()| {
            sweep(&mut speculation, 1.0, 100.0);
            speculative(&speculation)
        });
        assert_eq!(cutoffs, [Some(200.0), None]);
        assert_eq!(speculation.take_missed(150.0, &[slice()]).len(), 2);
        let mut speculation = scouted();
        speculation.take_missed(NO_CUTOFF, &[]);
        assert_eq!(speculative(&speculation), None, "a second sweep is final");
    }

    #[test]
    fn seeds_begin_the_cutoff_and_count_once_when_the_sweep_meets_them() {
        let mut speculation = Speculation::new(2);
        speculation.begin_with(Scouted::Seeds(vec![((0, 1), 9.0), ((0, 2), 8.0), ((0, 3), 1.0)]));
        let mut after = |found: &[(u32, f32)]| {
            let mut list = Shortlist::new(2, NO_CUTOFF);
            found.iter().for_each(|&(ordinal, score)| list.push(survivor(ordinal, score, score)));
            speculation.learn(&slice(), 0.0, &list, &mut Vec::from_iter(found.iter().map(|it| it.1)));
            speculation.shortlist(2, NO_CUTOFF, 0.0).speculative_threshold()
        };
        assert_eq!([&[][..], &[(1, 9.0)], &[(7, 5.0)]].map(&mut after), [Some(1.0), Some(1.0), Some(5.0)]);
    }

    #[test]
    fn likely_hits_are_over_two_deviations_above_the_mean() {
        assert_eq!([0.0, 9.0, 100.0].map(likely_hits), [1, 16, 121]);
    }

    #[test]
    fn a_slice_is_sampled_while_no_level_is_known_if_that_would_keep_fewer_than_the_limit() {
        let mut speculation = Speculation::new(u32::MAX);
        let ranks =
            [7.0, 8.0, 100.0, 150.0].map(|expected_hits| speculation.rank_to_sample(LIMIT, expected_hits));
        assert_eq!(ranks, [None, Some(4), Some(28), None]);
        for (best, rank) in [(114.0, None), (50.0, Some(4))] {
            sweep(&mut speculation, 8.0, best);
            assert_eq!(speculation.rank_to_sample(LIMIT, 8.0), rank);
        }
        speculation.take_missed(NO_CUTOFF, &[slice()]);
        assert_eq!(speculation.rank_to_sample(LIMIT, 8.0), None, "a second sweep is final");
    }

    #[test]
    fn the_speculative_cutoff_is_the_lowest_level_so_far_unless_a_slice_fell_short_of_it() {
        let mut speculation = Speculation::new(u32::MAX);
        let mut after = |expected_hits, best| {
            sweep(&mut speculation, expected_hits, best);
            speculative(&speculation).map(f32::round)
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
    fn a_typical_level_follows_most_slices_and_neither_the_poorest_nor_the_richest() {
        let after = |bests: [f32; MIN_TYPICAL_SLICES]| {
            let mut speculation = Speculation::new(LIMIT);
            bests.into_iter().for_each(|best| sweep(&mut speculation, MIN_EXPECTED_HITS, best));
            let typical = speculation.typical.map(f32::round);
            speculation.take_missed(NO_CUTOFF, &[slice()]);
            assert_eq!(speculative(&speculation), None, "a second sweep is final");
            typical
        };
        // A slice's own share ends 14 below its best.
        assert_eq!(after([84.0, 114.0, 114.0, 114.0, 114.0, 114.0, 114.0, 114.0]), Some(100.0));
        assert_eq!(after([114.0, 114.0, 114.0, 114.0, 114.0, 114.0, 114.0, 500.0]), Some(100.0));
        assert_eq!(after([14.0, 14.0, 14.0, 114.0, 114.0, 114.0, 114.0, 114.0]), Some(0.0));
    }

    #[test]
    fn a_typical_level_leaves_room_for_the_share_of_all_slices_together() {
        let mut speculation = Speculation::new(1000);
        for best in [0.0, 0.0, 200.0, 200.0, 200.0, 200.0, 200.0, 200.0] {
            sweep(&mut speculation, 60.0, best);
        }
        // Six slices have their own share by 124, but only 105 has the 574 that are likely in all.
        assert_eq!(speculation.typical.map(f32::round), Some(105.0));
    }

    #[test]
    fn a_speculative_cutoff_never_replaces_a_true_cutoff_that_has_reached_it() {
        let speculation = Speculation { lowest: Some(5.0), ..Speculation::new(u32::MAX) };
        let lists =
            [4.0, 5.0, 6.0].map(|threshold| speculation.shortlist(LIMIT, threshold, MIN_EXPECTED_HITS));
        assert_eq!(
            lists.map(|it| (it.threshold(), it.speculative_threshold())),
            [(5.0, Some(5.0)), (5.0, None), (6.0, None)]
        );
    }

    #[test]
    fn all_that_a_speculative_cutoff_left_out_is_swept_again_unless_a_true_cutoff_has_reached_it() {
        let slices = MAX_SWEPT_AGAIN + 1;
        for (threshold, missed) in [(100f32.next_down(), slices), (100.0, 0), (101.0, 0)] {
            let mut speculation =
                Speculation { lowest: Some(100.0), typical_until: f64::MAX, ..Speculation::new(u32::MAX) };
            (0..slices).for_each(|_| sweep(&mut speculation, MIN_EXPECTED_HITS, 150.0));
            let mut again = Vec::new();
            for _ in 0..missed.div_ceil(MAX_SWEPT_AGAIN).max(1) {
                assert!(speculation.has_unproven_slices());
                again.extend(
                    speculation
                        .take_missed(threshold, &[slice()])
                        .iter()
                        .map(|it| Vec::from_iter(it.passing.iter())),
                );
            }
            assert_eq!(again, vec![Vec::from_iter(51..100); missed]);
            assert!(!speculation.has_unproven_slices());
            assert_eq!(speculative(&speculation), None, "a second sweep is final");
        }
    }
}
