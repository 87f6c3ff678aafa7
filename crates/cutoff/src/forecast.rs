//! Turns the nodes' reports into cutoffs. Nothing here can change an answer.

use std::collections::BTreeMap;

use tideline_model::score::{self, Bm25};
use tideline_model::{RankKey, Ranking, Score, ShardId, ShardQuery, Statistics};

use crate::{Policy, Progress, quota};

/// A cutoff costs a frame for each node, so each waits until this many times more has been scanned.
const GROWTH: u64 = 3;

/// Of a term's documents, at least one in this many is taken to be no more than `LONG` times the
/// average length.
const HOLDERS_A_HIT: u64 = 4;
const LONG: u64 = 2;

/// What a long document scores for one occurrence of the rarest term that has enough documents.
pub fn guess(query: &ShardQuery, sums: &Statistics) -> Option<RankKey> {
    let (Ranking::Text(text), None, None) = (&query.ranking, &query.filter, &query.after) else {
        return None;
    };
    let (bm25, length) = (Bm25::new(text, sums), (LONG * sums.tokens.checked_div(sums.documents)?) as u32);
    let terms =
        (0..text.terms.len()).filter(|&term| sums.holding[term] >= HOLDERS_A_HIT * u64::from(query.limit));
    terms.map(|term| bm25.units(term, 1, length)).max().map(|units| RankKey::just_below(score::text(units)))
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Forecast {
    k: u32,
    shards: u32,
    policy: Policy,
    /// The latest of each node, by its first shard. One that is repeated counts once.
    reports: BTreeMap<ShardId, Progress>,
    /// In all reports: scores, and steps of one shard.
    scores: usize,
    steps: u64,
    /// How many steps the next cutoff waits for.
    due_steps: u64,
    cutoff: Option<Score>,
}

impl Forecast {
    pub fn new(k: u32, shards: u32, policy: Policy) -> Self {
        let due_steps = u64::from(shards) * 2 / 3;
        Self { k, shards, policy, reports: BTreeMap::new(), scores: 0, steps: 0, due_steps, cutoff: None }
    }

    pub fn hear(&mut self, shard: ShardId, report: Progress) {
        let steps = |report: &Progress| u64::from(report.shards) * u64::from(report.steps);
        let latest = self.reports.entry(shard).or_default();
        if report.steps > latest.steps {
            self.scores = self.scores + report.scores.len() - latest.scores.len();
            self.steps = self.steps + steps(&report) - steps(latest);
            *latest = report;
        }
    }

    /// A cutoff above the last, if it is time for one.
    pub fn next_cutoff(&mut self) -> Option<RankKey> {
        if self.steps < self.due_steps || self.scores == 0 {
            return None;
        }
        let done = self.steps as f64 / f64::from(self.shards) / f64::from(Progress::STEPS);
        let rank = if self.policy == Policy::PredictedShared { quota(self.k, done) } else { self.k } as usize;
        let place = rank.checked_sub(1).filter(|&place| place < self.scores)?;
        let mut scores: Vec<Score> = self.reports.values().flat_map(|it| &it.scores).copied().collect();
        let score = *scores.select_nth_unstable_by(place, |a, b| b.cmp(a)).1;
        self.due_steps = self.steps * GROWTH;
        (self.cutoff < Some(score)).then(|| RankKey::just_below(*self.cutoff.insert(score)))
    }
}
