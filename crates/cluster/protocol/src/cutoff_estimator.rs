//! Chooses cutoffs: from the best scores in the part of the corpus that has been scanned, it predicts a score that
//! the k-th best of the whole corpus will reach. `journal/early-cutoffs.md` has the design.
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
    /// The latest report of each attempt that has not ended. A report that arrives twice therefore counts once.
    reports: BTreeMap<u32, ScanProgress>,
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

    pub fn hear(&mut self, attempt: u32, report: ScanProgress) {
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
        if !is_last && milestones <= self.milestones {
            return None;
        }
        self.milestones = milestones;
        // Another replica reports the scores of an attempt that was given up, so they would count twice.
        let given_up = Vec::from_iter(self.reports.keys().copied().filter(|&attempt| !is_running(attempt)));
        given_up.into_iter().for_each(|attempt| self.forget(attempt));
        let risen_to = self.predict(k, ended).filter(|&score| Some(score) > self.cutoff);
        self.cutoff = self.cutoff.max(risen_to);
        if is_last {
            *self = Self { cutoff: self.cutoff, is_over: true, ..Self::default() };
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
        let place = winners_among_scanned(k, share, self.shards / self.most_shards).checked_sub(1)? as usize;
        let mut scores =
            Vec::from_iter(self.reports.values().flat_map(|it| &it.scores).copied().chain(ended));
        (place < scores.len()).then(|| *scores.select_nth_unstable_by(place, |a, b| b.cmp(a)).1)
    }
}

fn scanned(report: &ScanProgress) -> u64 {
    u64::from(report.shards) * u64::from(report.scanned)
}

fn swept(report: &ScanProgress) -> u64 {
    if report.scanned == ScanProgress::ALL { report.shards.into() } else { 0 }
}
