//! A node's end of a scan of some of its shards: how many hits to keep, what to report meanwhile,
//! and the floor to end with.

use tideline_model::{RankKey, Score, ShardHits, ShardId, Statistics};

use crate::quota::quota;
use crate::{AttemptId, Ending, NodeRequest, Pruning, Reply, ScanProgress, ScoringBasis};

/// Reports go out when 1/32, 1/8 and 1/2 of the scan are done.
const REPORT_GROWTH: u8 = 4;
/// The k-th best of half the corpus lets about this many times k hits through. Quotas that let
/// fewer through leave a cutoff nothing to save.
const LAST_CUTOFF_EXCESS: f64 = 2.0;

/// Each report carries this many scores at most, when it is only for someone to watch.
const MAX_WATCHED_HITS: u32 = 1000;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct NodeScan {
    attempt: AttemptId,
    pruning: Pruning,
    limit: u32,
    /// `None` if reports would be of no use.
    report: Option<(ShardId, ScanProgress)>,
}

impl NodeScan {
    pub fn new(attempt: AttemptId, ask: &NodeRequest, k: u32) -> Self {
        let shards = ask.shard_requests.len() as u32;
        let share = match ask.pruning {
            Pruning::Advised { shards: all, .. } => f64::from(shards) / f64::from(all),
            Pruning::Proven(_) => 1.0,
        };
        let limit = quota(k, share);
        let could_pay = f64::from(limit) > LAST_CUTOFF_EXCESS * f64::from(k) * share;
        let first =
            ask.shard_requests.first().filter(|_| could_pay || ask.is_watched && limit <= MAX_WATCHED_HITS);
        let report = first.map(|request| (request.shard, ScanProgress { shards, ..ScanProgress::default() }));
        Self { attempt, pruning: ask.pruning.clone(), limit, report }
    }

    /// The most hits to keep, of all the shards together.
    pub fn limit(&self) -> u32 {
        self.limit
    }

    /// What ranks strictly after this may be withheld.
    pub fn cutoff(&self) -> Option<&RankKey> {
        let (Pruning::Advised { cutoff, .. } | Pruning::Proven(cutoff)) = &self.pruning;
        cutoff.as_ref()
    }

    /// Honest cutoffs only rise, so a lower one is an old one. A repair takes no advice.
    pub fn advise(&mut self, advice: &RankKey) {
        if let Pruning::Advised { cutoff, .. } = &mut self.pruning
            && cutoff.as_ref().is_none_or(|cutoff| advice < cutoff)
        {
            *cutoff = Some(advice.clone());
        }
    }

    /// Whether [`Self::report`] can give anything.
    pub fn reports(&self) -> bool {
        self.report.is_some()
    }

    /// Takes the exact scores of new candidates, and the share of the scan that is `done`.
    pub fn report(&mut self, found: impl Iterator<Item = Score>, done: f32) -> Option<Reply> {
        let (shard, progress) = self.report.as_mut()?;
        for score in found {
            progress.scores.insert(progress.scores.partition_point(|&it| it >= score), score);
            progress.scores.truncate(self.limit as usize);
        }
        let steps = (done * f32::from(ScanProgress::STEPS)) as u8;
        if steps < (progress.steps * REPORT_GROWTH).max(1) || steps >= ScanProgress::STEPS {
            return None;
        }
        progress.steps = steps;
        Some(Reply::Progress(*shard, progress.clone()))
    }

    /// A shard's last frames, with `page` hits in each at most. The latest cutoff applies to them.
    pub fn end(
        &self,
        shard: ShardId,
        result: ShardHits,
        basis: ScoringBasis,
        share: Statistics,
        page: usize,
    ) -> Vec<Reply> {
        let ShardHits { mut hits, mut floor, count } = result;
        if hits.last().is_some_and(|last| !is_within(last, self.cutoff())) {
            floor = floor.into_iter().chain(self.cutoff().cloned()).min();
        }
        hits.truncate(hits.partition_point(|hit| is_within(hit, floor.as_ref())));
        let ending = Ending { attempt: self.attempt, basis, share, floor, hits: hits.len() as u32, count };
        let mut hits = hits.into_iter();
        let mut replies = Vec::new();
        // A repair is one frame, so it can't fail again for a page that is lost or late.
        while hits.len() > page && matches!(self.pruning, Pruning::Advised { .. }) {
            replies.push(Reply::Hits(shard, hits.by_ref().take(page).collect(), basis));
        }
        replies.push(Reply::Ended(shard, hits.collect(), ending));
        replies
    }
}

fn is_within(key: &RankKey, bound: Option<&RankKey>) -> bool {
    bound.is_none_or(|bound| key <= bound)
}
