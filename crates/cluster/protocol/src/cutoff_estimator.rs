//! Chooses cutoffs: from the best scores in the part of the corpus that has been scanned, it predicts a score that
//! the k-th best of the whole corpus will reach. `journal/early-cutoffs.md` has the design. Before that, the nodes'
//! seeds give a cutoff with no prediction: the k-th best of them all.
//!
//! A cutoff is only advice, so nothing here can change an answer.

use std::collections::BTreeMap;

use tideline_model::Score;

use crate::ScanProgress;
use crate::quota::winners_among_scanned;

/// A cutoff costs a frame for each node, so there is one for each milestone. It is sent when this share of the
/// milestone's reports is in, so that it doesn't wait for the slowest nodes.
const QUORUM: f64 = 0.8;
/// The last cutoff decides what is read and sent, so it waits for more of the shards, unless one slow node could
/// then keep all others waiting.
const LAST_QUORUM: f64 = 0.9;

/// Collects the progress reports of one scan.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct CutoffEstimator {
    shards: u32,
    /// The shards are of several collections, so those that have been scanned are no sample of the others.
    are_unlike: bool,
    /// The latest report of each attempt that has not ended. A report that arrives twice therefore counts once.
    reports: BTreeMap<u32, ScanProgress>,
    /// The seeds of each attempt. They may be among its later reports too, so the two are never added up.
    seeds: BTreeMap<u32, Vec<Score>>,
    /// How many shards have sent seeds, and whether those have had their cutoff.
    seeded: u64,
    has_used_seeds: bool,
    /// The most shards that any report spoke for, or 0 if none has come.
    most_shards: u32,
    /// How much the reports and the endings cover, where a shard counts [`ScanProgress::ALL`].
    scanned: u64,
    /// The shards that have ended, or that only wait for the last cutoff.
    swept: u64,
    /// How many of the milestones have had their cutoff.
    milestones: usize,
    cutoff: Option<Score>,
    is_over: bool,
}

/// What all nodes are to be told.
pub(crate) struct Advice {
    pub risen_to: Option<Score>,
    pub is_last: bool,
}

impl CutoffEstimator {
    pub fn new(shards: u32) -> Self {
        Self { shards, ..Self::default() }
    }

    /// If the shards are unlike, it predicts nothing, and each cutoff is the k-th best score so far.
    pub fn of_unlike_shards(self, are_unlike: bool) -> Self {
        Self { are_unlike, ..self }
    }

    pub fn hear(&mut self, attempt: u32, report: ScanProgress) {
        if report.scanned == 0 && !self.is_over {
            self.most_shards = self.most_shards.max(report.shards);
            if self.seeds.insert(attempt, report.scores).is_none() {
                self.seeded += u64::from(report.shards);
            }
            return;
        }
        if self.is_over || report.scanned <= self.reports.get(&attempt).map_or(0, |latest| latest.scanned) {
            return;
        }
        self.forget(attempt);
        self.most_shards = self.most_shards.max(report.shards);
        self.scanned += scanned(&report);
        self.swept += swept(&report);
        self.reports.insert(attempt, report);
    }

    /// One shard of this attempt has ended. Its hits stand in for the attempt's report from now on.
    pub fn hear_ending(&mut self, attempt: u32) {
        if !self.is_over {
            self.forget(attempt);
            self.scanned += u64::from(ScanProgress::ALL);
            self.swept += 1;
        }
    }

    /// Ends the advice with this cutoff.
    pub fn end_with(&mut self, cutoff: Option<Score>) {
        *self = Self { cutoff, is_over: true, ..Self::default() };
    }

    pub fn has_fair_samples(&self) -> bool {
        !self.are_unlike
    }

    /// Ends the advice. Returns whether a cutoff was given since the last call.
    pub fn withdraw(&mut self) -> bool {
        std::mem::replace(self, Self { is_over: true, ..Self::default() }).cutoff.is_some()
    }

    /// Returns advice, if any is due. `ended` has the scores of the shards that have ended.
    pub fn next_advice(
        &mut self,
        k: u32,
        is_running: impl Fn(u32) -> bool,
        ended: impl Iterator<Item = Score>,
    ) -> Option<Advice> {
        // If no scan is long enough to report, none would gain from a cutoff, and none waits for one.
        if self.is_over || self.most_shards == 0 {
            return None;
        }
        let [usual, last] = [QUORUM, LAST_QUORUM].map(|share| (share * f64::from(self.shards)) as u64);
        let all_but_one_node = u64::from(self.shards.saturating_sub(self.most_shards));
        let is_last = self.swept >= all_but_one_node.clamp(usual, last).max(1);
        let is_passed = |&&it: &&u16| self.scanned as f64 >= QUORUM * f64::from(it) * f64::from(self.shards);
        let milestones = ScanProgress::MILESTONES.iter().filter(is_passed).count();
        let are_seeds_due = !self.has_used_seeds && self.seeded >= usual.max(1);
        if !is_last && !are_seeds_due && milestones <= self.milestones {
            return None;
        }
        self.has_used_seeds |= are_seeds_due;
        self.milestones = milestones;
        // Another replica reports the scores of an attempt that was given up, so they would count twice.
        let given_up = Vec::from_iter(self.reports.keys().copied().filter(|&attempt| !is_running(attempt)));
        given_up.into_iter().for_each(|attempt| self.forget(attempt));
        self.seeds.retain(|&attempt, _| is_running(attempt));
        let of_seeds = nth_best(self.seeds.values().flatten().copied(), k);
        let risen_to = self.predict(k, ended).max(of_seeds).filter(|&score| Some(score) > self.cutoff);
        self.cutoff = self.cutoff.max(risen_to);
        if is_last {
            self.end_with(self.cutoff);
        }
        (is_last || risen_to.is_some()).then_some(Advice { risen_to, is_last })
    }

    fn forget(&mut self, attempt: u32) {
        if let Some(report) = self.reports.remove(&attempt) {
            self.scanned -= scanned(&report);
            self.swept -= swept(&report);
        }
    }

    fn predict(&self, k: u32, ended: impl Iterator<Item = Score>) -> Option<Score> {
        let share = self.scanned as f64 / (f64::from(ScanProgress::ALL) * f64::from(self.shards));
        let rank =
            if self.are_unlike { k } else { winners_among_scanned(k, share, self.shards / self.most_shards) };
        nth_best(self.reports.values().flat_map(|it| &it.scores).copied().chain(ended), rank)
    }
}

/// The `rank` counts from 1.
pub(crate) fn nth_best(scores: impl Iterator<Item = Score>, rank: u32) -> Option<Score> {
    let (mut scores, place) = (Vec::from_iter(scores), rank.checked_sub(1)? as usize);
    (place < scores.len()).then(|| *scores.select_nth_unstable_by(place, |a, b| b.cmp(a)).1)
}

fn scanned(report: &ScanProgress) -> u64 {
    u64::from(report.shards) * u64::from(report.scanned)
}

fn swept(report: &ScanProgress) -> u64 {
    if report.scanned == ScanProgress::ALL { report.shards.into() } else { 0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn report(scanned: u16, scores: &[f32]) -> ScanProgress {
        ScanProgress { shards: 1, scanned, scores: scores.iter().copied().map(Score::new).collect() }
    }

    fn advice(estimator: &mut CutoffEstimator, is_running: fn(u32) -> bool) -> Option<f32> {
        estimator.next_advice(3, is_running, std::iter::empty())?.risen_to.map(Score::value)
    }

    #[test]
    fn the_kth_best_seed_is_a_cutoff_once_most_shards_have_sent_theirs() {
        let mut estimator = CutoffEstimator::new(5);
        let mut after = |(attempt, seeds): (u32, [f32; 2])| {
            estimator.hear(attempt, report(0, &seeds));
            advice(&mut estimator, |_| true)
        };
        let seeds = [(0, [9.0, 8.0]), (0, [9.0, 8.0]), (1, [2.0, 1.0]), (2, [4.0, 0.0]), (3, [3.0, 3.0])];
        assert_eq!(
            seeds.map(&mut after),
            [None, None, None, None, Some(4.0)],
            "a repeated report counts once"
        );
    }

    #[test]
    fn a_seed_never_counts_again_as_a_score_of_the_scan_or_of_another_replica() {
        let mut estimator = CutoffEstimator::new(1);
        for attempt in [0, 1] {
            estimator.hear(attempt, report(0, &[9.0, 8.0, 1.0]));
        }
        assert_eq!(advice(&mut estimator, |attempt| attempt == 1), Some(1.0));
        estimator.hear(1, report(ScanProgress::ALL / 2, &[9.0, 8.0]));
        assert_eq!(advice(&mut estimator, |attempt| attempt == 1), None);
    }
}
