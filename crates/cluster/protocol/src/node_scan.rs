//! A node's end of a scan of some of its shards. It decides how many hits to keep, what progress to report,
//! and which floor each shard ends with.

use tideline_model::{Digest, RankKey, Score, ShardHits, ShardId, Statistics};

use crate::quota::{quota, winners_among_scanned};
use crate::{AttemptId, Ending, NodeRequest, Pruning, Reply, ScanProgress, ScoringBasis, ShardRequest};

/// Progress is reported only if the scan's own cutoff would let this many times as many documents through as a
/// predicted one. That isn't so if there are few nodes and k is large.
const LEAST_GAIN: f64 = 2.0;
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
    /// A score that `limit` of those in the report reach.
    least_reported: Option<Score>,
    /// Seeds take the place of the first milestone's report.
    is_seeded: bool,
}

impl NodeScan {
    pub fn new(attempt: AttemptId, ask: &NodeRequest, k: u32) -> Self {
        let shards = ask.shard_requests.len() as u32;
        let share = match ask.pruning {
            Pruning::Advised { shards: all, .. } => f64::from(shards) / f64::from(all),
            Pruning::Proven(_) => 1.0,
        };
        let of_one_collection = largest_share(&ask.shard_requests).filter(|_| share < 1.0);
        let limit = quota(k, of_one_collection.unwrap_or(share));
        let scanned = f64::from(ScanProgress::MILESTONES[0]) / f64::from(ScanProgress::ALL);
        let predicted = || match of_one_collection {
            Some(_) => k,
            None => winners_among_scanned(k, scanned, share.recip().round() as u32),
        };
        let could_pay = || f64::from(limit) > LEAST_GAIN * f64::from(predicted()) * share;
        let reports = matches!(ask.pruning, Pruning::Advised { is_streamed: true, .. })
            && (could_pay() || ask.is_watched && limit <= MAX_WATCHED_HITS);
        let first = ask.shard_requests.first().filter(|_| reports);
        let report = first.map(|request| (request.shard, ScanProgress { shards, ..ScanProgress::default() }));
        Self { attempt, pruning: ask.pruning.clone(), limit, report, least_reported: None, is_seeded: false }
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
        if let Pruning::Advised { cutoff, is_streamed: true, .. } = &mut self.pruning
            && cutoff.as_ref().is_none_or(|cutoff| advice < cutoff)
        {
            *cutoff = Some(advice.clone());
        }
    }

    /// The coordinator will send no more cutoffs, so it needs no more reports.
    pub fn end_advice(&mut self) {
        self.report = None;
    }

    /// Whether the coordinator wants reports, and so owes a last cutoff to a scan that makes one.
    pub fn reports(&self) -> bool {
        self.report.is_some()
    }

    /// A random number that is independent of every other attempt's, by which the scan chooses where to begin.
    pub fn seed(&self) -> u32 {
        let AttemptId { round, number } = self.attempt;
        let digest =
            Digest::of([round.boot_id, round.number, number.into()].map(u64::to_le_bytes).as_flattened());
        u32::from_le_bytes(*digest.0.first_chunk().expect("a digest has more than four bytes"))
    }

    /// Returns the report of these seeds, unless there are none or nobody wants it.
    pub fn report_seeds(&mut self, seeds: impl Iterator<Item = Score>) -> Option<Reply> {
        let &(shard, ScanProgress { shards, .. }) = self.report.as_ref()?;
        let mut scores = Vec::from_iter(seeds);
        scores.sort_unstable_by(|a, b| b.cmp(a));
        scores.truncate(self.limit as usize);
        self.is_seeded = !scores.is_empty();
        self.is_seeded.then_some(Reply::Progress(shard, ScanProgress { shards, scanned: 0, scores }))
    }

    /// Takes the scores of newly found candidates and the fraction of the scan that is `done`. Returns a report if
    /// that has passed a milestone.
    pub fn report(&mut self, found: impl Iterator<Item = Score>, done: f32) -> Option<Reply> {
        self.collect(found, 2 * self.limit as usize);
        let scanned = (done * f32::from(ScanProgress::ALL)).ceil() as u16;
        let passed = self.report.as_ref()?.1.scanned + 1..=scanned;
        let milestones = &ScanProgress::MILESTONES[self.is_seeded.into()..];
        let is_due = scanned < ScanProgress::ALL && milestones.iter().any(|it| passed.contains(it));
        if is_due { self.report_at(scanned) } else { None }
    }

    /// Returns the report of a scan that has seen all of its documents, and that will wait for the last cutoff.
    /// `best` replaces the scores so far.
    pub fn last_report(&mut self, best: impl Iterator<Item = Score>) -> Option<Reply> {
        self.report.as_mut()?.1.scores.clear();
        self.least_reported = None;
        self.collect(best, usize::MAX);
        self.report_at(ScanProgress::ALL)
    }

    fn report_at(&mut self, scanned: u16) -> Option<Reply> {
        self.collect(std::iter::empty(), self.limit as usize);
        // No lower score can raise the cutoff.
        let cutoff = self.cutoff().map(|cutoff| cutoff.score);
        let (shard, progress) = self.report.as_mut()?;
        progress.scores.retain(|&score| Some(score) > cutoff);
        progress.scanned = scanned;
        Some(Reply::Progress(*shard, progress.clone()))
    }

    /// Adds scores to the report. If it then has more than `most`, only the best `limit` are kept.
    fn collect(&mut self, found: impl Iterator<Item = Score>, most: usize) {
        let Some((_, ScanProgress { scores, .. })) = &mut self.report else { return };
        scores.extend(found.filter(|&score| Some(score) > self.least_reported));
        if scores.len() > most {
            self.least_reported =
                Some(*scores.select_nth_unstable_by(self.limit as usize, |a, b| b.cmp(a)).1);
            scores.truncate(self.limit as usize);
        }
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

/// The largest share of any one collection that these requests cover, if they are for groups.
///
/// Winners are dealt at random only among the shards of one collection, and any collection may have them all.
fn largest_share(requests: &[ShardRequest]) -> Option<f64> {
    let shards = || requests.iter().flat_map(|request| request.group.iter());
    if shards().any(|shard| shard.of == 1) {
        return Some(1.0);
    }
    let mut collections = Vec::from_iter(shards().map(|shard| (shard.index, shard.of)));
    collections.sort_unstable();
    collections.chunk_by(|a, b| a == b).map(|same| same.len() as f64 / f64::from(same[0].1)).reduce(f64::max)
}
