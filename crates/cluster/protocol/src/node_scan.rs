//! A node's end of a scan of some of its shards. It decides how many hits to keep, what progress to report,
//! and which floor each shard ends with.

use tideline_model::{RankKey, Score, ShardHits, ShardId, Statistics};

use crate::quota::quota;
use crate::{AttemptId, Ending, NodeRequest, Pruning, Reply, ScanProgress, ScoringBasis};

/// Progress is reported each time that this many times as much is done, which is at 1/32, 1/8 and 1/2 of the scan.
const REPORT_GROWTH: u8 = 4;
/// The last cutoff is the k-th best score of half the corpus, so it lets about this many times k hits
/// through. If the quotas already let fewer through, cutoffs can save nothing, and no progress is reported.
const LAST_CUTOFF_EXCESS: f64 = 2.0;

/// Progress that is reported only because someone is watching is skipped if a report could have more scores than this.
const MAX_WATCHED_HITS: u32 = 1000;

/// The protocol's state for one attempt's scan. The scan itself is run by `tideline-scan`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct NodeScan {
    attempt: AttemptId,
    pruning: Pruning,
    limit: u32,
    /// The progress so far, and the shard under whose name it is reported. It is `None` if reports would be of no use.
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

    /// The most hits to keep, for all the shards together.
    pub fn limit(&self) -> u32 {
        self.limit
    }

    /// The current cutoff. Hits that rank strictly after it may be withheld.
    pub fn cutoff(&self) -> Option<&RankKey> {
        let (Pruning::Advised { cutoff, .. } | Pruning::Proven(cutoff)) = &self.pruning;
        cutoff.as_ref()
    }

    /// Takes a cutoff from the coordinator. Genuine cutoffs only rise, so a lower one must be an old one and
    /// is ignored. A repair ignores all advice.
    pub fn advise(&mut self, advice: &RankKey) {
        if let Pruning::Advised { cutoff, .. } = &mut self.pruning
            && cutoff.as_ref().is_none_or(|cutoff| advice < cutoff)
        {
            *cutoff = Some(advice.clone());
        }
    }

    /// Whether [`Self::report`] can ever return anything.
    pub fn reports(&self) -> bool {
        self.report.is_some()
    }

    /// Takes the exact scores of newly found candidates and the fraction of the scan that is `done`. Returns
    /// a report if one is due.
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

    /// Returns a shard's last replies, with at most `page` hits in each. If the latest cutoff withholds any
    /// hit, the floor is moved to cover that.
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
        let ending = Ending {
            attempt: self.attempt,
            basis,
            share,
            floor,
            hits: hits.len() as u32,
            count,
            guess: None,
        };
        let mut hits = hits.into_iter();
        let mut replies = Vec::new();
        // A repair is sent as one frame, however large, so that it can't fail again because of a lost or late page.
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
