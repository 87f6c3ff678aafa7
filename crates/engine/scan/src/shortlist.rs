//! The documents that their codes could not rule out, and whose vectors have not been read.
//!
//! Lower bounds raise a cutoff without any read: once `limit + 1` candidates surely score at least
//! `threshold`, no document that surely scores less is kept. **The floor covers those** without being told.
//! Each of the `limit + 1` is either withheld by some other cutoff, which is then at least `threshold`,
//! or it is found. And if all are found, the limit withholds one, and the last hit is the floor.
//!
//! A deep search lists several documents for each hit, and whether one stays is a coin toss. So
//! nothing here branches on that: an item is written in any case, and counted if it stays.

use std::cmp::Ordering;

use tideline_model::Score;

/// Tightening or pruning a shorter list would cost more than it saves.
const MIN_TIGHTENED: usize = 8;
const MIN_PRUNED: usize = 64;
/// Very close bounds allow mostly for rounding, whose errors don't cancel. So an estimate is lowered by this share of itself.
const ROUNDING_MARGIN: f32 = 1e-5;

#[derive(Clone, Copy)]
pub struct Survivor {
    /// Minus infinity for a document that may turn out to lie on an earlier page.
    pub lower: f32,
    pub upper: f32,
    /// Its exact text score, in a weighted sum.
    pub text: Score,
    pub segment: u32,
    pub ordinal: u32,
}

impl Survivor {
    /// Whether its bounds have met, so that its vector need not be read.
    #[inline]
    pub fn is_scored(&self) -> bool {
        self.lower >= self.upper
    }

    /// A score that it very likely reaches: the point this `share` of the way from its lower bound to its upper, less a
    /// little for rounding.
    #[inline]
    pub fn estimate(&self, share: f32) -> f32 {
        let point = (1.0 - share) * self.lower + share * self.upper;
        (point - ROUNDING_MARGIN * point.abs()).max(self.lower)
    }
}

pub struct Shortlist {
    limit: usize,
    threshold: f32,
    /// Up to this value, `threshold` is only speculative.
    speculative_up_to: Option<f32>,
    /// In the order that they came in. Some may have fallen below `threshold` since they were pruned.
    survivors: Vec<Survivor>,
    pruned_len: usize,
    /// The highest lower bounds of distinct candidates, including those that were taken out for reading.
    lowers: Vec<f32>,
    /// How many of the last survivors have yet to be counted among those. By then a deep search may have their exact scores.
    uncounted: usize,
    /// If there are leaders, their estimates raise `threshold` speculatively. The share says where between its
    /// bounds a survivor's estimate lies.
    leaders: Option<(Leaders, f32)>,
}

/// The highest of some estimates.
#[derive(Default)]
pub struct Leaders {
    rank: usize,
    best: Vec<f32>,
}

impl Leaders {
    pub fn new(rank: usize) -> Self {
        Self { rank, best: Vec::new() }
    }

    /// Every so often, this returns an estimate that more than `rank` of all so far have reached.
    #[inline]
    pub fn add(&mut self, estimates: impl IntoIterator<Item = f32>) -> Option<f32> {
        self.best.extend(estimates);
        (self.best.len() > self.rank + self.rank / 8).then(|| self.settle())
    }

    /// Like [`Self::add`], but it returns that estimate whenever there is one.
    pub fn add_and_settle(&mut self, estimates: impl IntoIterator<Item = f32>) -> Option<f32> {
        self.best.extend(estimates);
        (self.best.len() > self.rank).then(|| self.settle())
    }

    fn settle(&mut self) -> f32 {
        let reached = nth_highest(&mut self.best, self.rank);
        self.best.truncate(self.rank);
        reached
    }

    pub fn rank(&self) -> usize {
        self.rank
    }

    /// The estimate at a higher rank, counting from 0.
    pub fn at(&mut self, rank: usize) -> Option<f32> {
        (rank < self.best.len().min(self.rank)).then(|| nth_highest(&mut self.best, rank))
    }
}

impl Shortlist {
    /// `threshold` is a cutoff that the floor already covers.
    pub fn new(limit: u32, threshold: f32) -> Self {
        let (speculative_up_to, survivors, pruned_len, lowers, uncounted, leaders) = Default::default();
        let limit = limit as usize;
        Self { limit, threshold, speculative_up_to, survivors, pruned_len, lowers, uncounted, leaders }
    }

    pub fn with_room_for(mut self, survivors: usize) -> Self {
        self.survivors.reserve(survivors);
        self
    }

    /// A list whose `threshold` proves nothing until it has risen.
    pub fn speculative(limit: u32, threshold: f32) -> Self {
        Self { speculative_up_to: Some(threshold), ..Self::new(limit, threshold) }
    }

    /// Lets `threshold` rise speculatively, to the estimate at this `rank` in the list. An estimate lies this
    /// `share` of the way from a survivor's lower bound to its upper.
    pub fn following_estimates(self, rank: usize, share: f32) -> Self {
        Self { leaders: Some((Leaders::new(rank), share)), ..self }
    }

    /// A document whose upper bound is below this may be left out.
    #[inline]
    pub fn threshold(&self) -> f32 {
        self.threshold
    }

    /// `threshold` is a cutoff that the floor already covers.
    pub fn raise(&mut self, threshold: f32) {
        self.threshold = self.threshold.max(threshold);
    }

    pub fn is_empty(&self) -> bool {
        self.survivors.is_empty()
    }

    /// How many were left when it was last pruned. It holds about twice as many at most.
    pub fn pruned_len(&self) -> usize {
        self.pruned_len
    }

    /// The memory of its survivors, once it has taken so many `more`.
    #[inline]
    pub fn bytes_with(&self, more: usize) -> usize {
        let (capacity, needed) = (self.survivors.capacity(), self.survivors.len() + more);
        size_of::<Survivor>() * if needed > capacity { needed.max(2 * capacity) } else { capacity }
    }

    pub fn survivors(&self) -> &[Survivor] {
        &self.survivors
    }

    /// The caller may only narrow their bounds.
    pub fn survivors_mut(&mut self) -> &mut [Survivor] {
        &mut self.survivors
    }

    /// Its `threshold`, if that is unproven.
    pub fn speculative_threshold(&self) -> Option<f32> {
        self.speculative_up_to
            .is_some_and(|speculative_up_to| self.threshold <= speculative_up_to)
            .then_some(self.threshold)
    }

    /// A call would pass the survivor through memory, and wait for it there.
    #[inline(always)]
    pub fn push(&mut self, survivor: Survivor) {
        self.survivors.push(survivor);
        if let Some((leaders, share)) = &mut self.leaders
            && survivor.estimate(*share) > self.threshold
            && let Some(reached) = leaders.add([survivor.estimate(*share)]).filter(|&it| it > self.threshold)
        {
            (self.threshold, self.speculative_up_to) = (reached, Some(reached));
        }
        self.uncounted += 1;
        if self.is_loose() {
            self.tighten_if_still_loose();
        }
    }

    #[inline(never)]
    fn tighten_if_still_loose(&mut self) {
        self.count_lowers();
        if self.is_loose() {
            self.tighten();
        }
    }

    /// Takes out those whose score is known. Their scores still count for `threshold`.
    pub fn take_scored(&mut self) -> Vec<Survivor> {
        self.count_lowers();
        if !self.survivors.iter().any(Survivor::is_scored) {
            return Vec::new();
        }
        let unscored = Vec::from_iter(self.survivors.iter().copied().filter(|it| !it.is_scored()));
        let mut scored = std::mem::replace(&mut self.survivors, unscored);
        scored.retain(Survivor::is_scored);
        scored
    }

    pub fn append(&mut self, mut other: Self) {
        self.count_lowers();
        other.count_lowers();
        self.lowers.append(&mut other.lowers);
        if other.speculative_threshold().is_none() {
            self.threshold = self.threshold.max(other.threshold);
        }
        // Once for a slice this is cheap, and a higher cutoff shortens the prefixes that later slices read.
        if self.lowers.len() > self.limit + 1 + self.limit / 8 {
            self.tighten();
        }
        self.survivors.append(&mut other.survivors);
        if self.survivors.len() > MIN_PRUNED + 2 * self.pruned_len {
            self.prune();
        }
    }

    /// Raises `threshold` as far as the lower bounds allow.
    pub fn tighten_fully(&mut self) {
        self.count_lowers();
        if self.lowers.len() > self.limit {
            self.tighten();
        }
    }

    /// Takes out the `count` most promising that reach `threshold`, a cutoff that the floor already covers.
    /// They keep their order.
    pub fn take_best(&mut self, count: usize, threshold: f32) -> Vec<Survivor> {
        self.raise(threshold);
        self.prune();
        if count == 0 {
            return Vec::new();
        }
        if count >= self.survivors.len() {
            self.pruned_len = 0;
            return std::mem::take(&mut self.survivors);
        }
        let mut uppers: Vec<f32> = self.survivors.iter().map(|survivor| survivor.upper).collect();
        let first_left = nth_highest(&mut uppers, count);
        let mut ties = uppers[..count].iter().filter(|&&upper| upper == first_left).count();
        let mut best = vec![self.survivors[0]; count + 1];
        let mut taken = 0;
        keep(&mut self.survivors, |survivor| {
            let is_tie = survivor.upper == first_left && ties > 0;
            let is_taken = (survivor.upper > first_left) | is_tie;
            best[taken] = survivor;
            taken += usize::from(is_taken);
            ties -= usize::from(is_tie);
            !is_taken
        });
        self.pruned_len = self.survivors.len();
        best.truncate(taken);
        best
    }

    #[inline]
    fn is_loose(&self) -> bool {
        self.lowers.len() + self.uncounted > MIN_TIGHTENED + self.limit + self.limit / 2
    }

    fn count_lowers(&mut self) {
        let new = &self.survivors[self.survivors.len() - std::mem::take(&mut self.uncounted)..];
        let mut counted = self.lowers.len();
        self.lowers.resize(counted + new.len(), 0.0);
        for survivor in new {
            self.lowers[counted] = survivor.lower;
            counted += usize::from(survivor.lower > self.threshold);
        }
        self.lowers.truncate(counted);
    }

    fn tighten(&mut self) {
        self.threshold = self.threshold.max(nth_highest(&mut self.lowers, self.limit));
        self.lowers.truncate(self.limit + 1);
    }

    fn prune(&mut self) {
        self.count_lowers();
        let threshold = self.threshold;
        keep(&mut self.survivors, |survivor| survivor.upper >= threshold);
        self.pruned_len = self.survivors.len();
    }
}

/// The value at this place from the top, counting from 0. The higher values end up before it. None may be NaN.
pub fn nth_highest(values: &mut [f32], place: usize) -> f32 {
    *values.select_nth_unstable_by(place, |a, b| b.partial_cmp(a).unwrap_or(Ordering::Equal)).1
}

/// Like `retain`, without a branch on whether an item is kept.
#[inline]
fn keep<T: Copy>(items: &mut Vec<T>, mut is_kept: impl FnMut(T) -> bool) {
    let all = items.as_mut_slice();
    let mut kept = 0;
    for place in 0..all.len() {
        let item = all[place];
        all[kept] = item;
        kept += usize::from(is_kept(item));
    }
    items.truncate(kept);
}

#[cfg(test)]
pub mod tests {
    use super::*;

    const NO_CUTOFF: f32 = f32::NEG_INFINITY;

    pub fn survivor(ordinal: u32, lower: f32, upper: f32) -> Survivor {
        Survivor { lower, upper, text: Score::ZERO, segment: 0, ordinal }
    }

    fn list_of(bounds: impl IntoIterator<Item = (f32, f32)>) -> Shortlist {
        let mut list = Shortlist::new(10, NO_CUTOFF);
        (0..).zip(bounds).for_each(|(ordinal, (lower, upper))| list.push(survivor(ordinal, lower, upper)));
        list
    }

    #[test]
    fn a_point_lies_between_the_bounds() {
        assert_eq!(
            [0.0, 0.25, 1.0].map(|share| survivor(0, 4.0, 12.0).estimate(share).round()),
            [4.0, 6.0, 12.0]
        );
        assert_eq!(survivor(0, 1.0, 1.000001).estimate(0.4), 1.0, "only rounding parts these bounds");
    }

    #[test]
    fn the_cutoff_rises_to_what_one_more_than_the_limit_surely_score() {
        let mut list = Shortlist::new(10, NO_CUTOFF);
        let mut rises = Vec::new();
        for ordinal in 0..40 {
            let before = list.threshold();
            list.push(survivor(ordinal, ordinal as f32, 1000.0));
            rises.extend((list.threshold() != before).then_some((ordinal, list.threshold())));
        }
        assert_eq!(rises, [(23, 13.0), (36, 26.0)]);
    }

    #[test]
    fn scores_that_are_found_during_a_sweep_count_once_for_the_cutoff_although_they_are_taken_out() {
        let mut list = list_of((0..13).map(|ordinal| (ordinal as f32 - 50.0, 100.0)));
        list.survivors_mut()[1..]
            .iter_mut()
            .for_each(|it| (it.lower, it.upper) = (it.ordinal as f32, it.ordinal as f32));
        assert_eq!(Vec::from_iter(list.take_scored().iter().map(|it| it.ordinal)), Vec::from_iter(1..13));
        let mut waiting = Shortlist::new(10, NO_CUTOFF);
        waiting.append(list);
        assert_eq!((waiting.threshold(), waiting.survivors().len()), (2.0, 1));
    }

    #[test]
    fn only_a_proven_cutoff_passes_to_the_list_that_waits() {
        let lists = [
            Shortlist::new(10, 5.0),
            Shortlist { threshold: 5.0, ..Shortlist::speculative(10, 4.0) },
            Shortlist::speculative(10, 5.0),
        ];
        let passed = |list| {
            let mut waiting = Shortlist::new(10, NO_CUTOFF);
            waiting.append(list);
            waiting.threshold()
        };
        assert_eq!(lists.map(passed), [5.0, 5.0, NO_CUTOFF]);
    }

    #[test]
    fn a_list_is_pruned_whenever_it_has_doubled() {
        let mut waiting = Shortlist::new(10, 1.0);
        let mut prunings = Vec::new();
        for _ in 0..200 {
            waiting.append(list_of([(0.0, 1.0)]));
            prunings.push(waiting.pruned_len());
        }
        prunings.dedup();
        assert_eq!(prunings, [0, 65, 195]);
        assert!(!waiting.is_empty() && waiting.take_best(1, 2.0).is_empty() && waiting.is_empty());
    }

    #[test]
    fn exactly_the_most_promising_are_taken_and_the_rest_stay() {
        let uppers = [2.0, 3.0, 0.0, 2.0, 1.0, 2.0, 3.0];
        let ranked = [1, 6, 0, 3, 5, 4];
        let ordinals = |survivors: &[Survivor]| Vec::from_iter(survivors.iter().map(|it| it.ordinal));
        for count in 0..=ranked.len() {
            let mut list = list_of(uppers.map(|upper| (0.0, upper)));
            let taken = list.take_best(count, 1.0);
            let among = |some: &[u32]| Vec::from_iter((0..7).filter(|ordinal| some.contains(ordinal)));
            assert_eq!(ordinals(&taken), among(&ranked[..count]));
            assert_eq!(ordinals(list.survivors()), among(&ranked[count..]));
        }
    }
}
