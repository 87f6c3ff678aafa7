//! Chooses cutoffs: the k-th best score among those that the nodes have reported so far.
//!
//! A cutoff is only advice, so nothing here can change an answer.

use std::collections::BTreeMap;

use tideline_model::{RankKey, Score, ShardId};

use crate::ScanProgress;

/// A cutoff costs a frame for each node. So the next one is sent only when this many times as much has been scanned.
const GROWTH: u64 = 3;

/// Collects the progress reports of one scan.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct CutoffEstimator {
    /// The latest report of each node, under its first shard. A report that arrives twice therefore counts once.
    reports: BTreeMap<ShardId, ScanProgress>,
    /// The number of scores in all reports.
    scores: usize,
    /// How much all reports have scanned, in steps of one shard.
    steps: u64,
    /// The value of `steps` at which the next cutoff is due.
    due_steps: u64,
    cutoff: Option<Score>,
}

impl CutoffEstimator {
    /// The first cutoff waits until about two thirds of the `shards` have reported.
    pub fn new(shards: u32) -> Self {
        Self { due_steps: u64::from(shards) * 2 / 3, ..Self::default() }
    }

    pub fn hear(&mut self, shard: ShardId, report: ScanProgress) {
        let steps = |report: &ScanProgress| u64::from(report.shards) * u64::from(report.steps);
        let latest = self.reports.entry(shard).or_default();
        if report.steps > latest.steps {
            self.scores = self.scores + report.scores.len() - latest.scores.len();
            self.steps = self.steps + steps(&report) - steps(latest);
            *latest = report;
        }
    }

    /// Returns a new cutoff, if one is due and it is higher than the last.
    pub fn next_cutoff(&mut self, k: usize) -> Option<RankKey> {
        if self.steps < self.due_steps || !(1..=self.scores).contains(&k) {
            return None;
        }
        let mut scores: Vec<Score> = self.reports.values().flat_map(|it| &it.scores).copied().collect();
        let kth = *scores.select_nth_unstable_by(k - 1, |a, b| b.cmp(a)).1;
        self.due_steps = self.steps * GROWTH;
        (self.cutoff < Some(kth)).then(|| RankKey::just_below(*self.cutoff.insert(kth)))
    }
}
