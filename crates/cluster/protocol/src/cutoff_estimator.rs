//! The k-th best score so far, from the nodes' reports. Nothing here can change an answer.

use std::collections::BTreeMap;

use tideline_model::{RankKey, Score, ShardId};

use crate::ScanProgress;

/// A cutoff costs a frame for each node, so each waits until this many times more has been scanned.
const GROWTH: u64 = 3;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct CutoffEstimator {
    /// The latest of each node, by its first shard. One that is repeated counts once.
    reports: BTreeMap<ShardId, ScanProgress>,
    /// In all reports: scores, and steps of one shard.
    scores: usize,
    steps: u64,
    /// How many steps the next cutoff waits for.
    due_steps: u64,
    cutoff: Option<Score>,
}

impl CutoffEstimator {
    /// The first cutoff waits for the first report on most of the `shards`.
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

    /// A cutoff above the last, if it is time for one.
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
