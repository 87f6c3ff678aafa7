//! A node's end of a scan of some of its shards: how many hits to keep, what to report meanwhile,
//! and the floor to end with.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use tideline_model::{RankKey, Score, ShardHits, ShardId, Statistics};

use crate::{Ask, AttemptId, Basis, Ending, Policy, Progress, Pruning, Reply, quota};

#[derive(Clone, Debug)]
pub struct NodeScan {
    attempt: AttemptId,
    pruning: Pruning,
    k: u32,
    /// Of the collection's shards, those that are scanned here.
    share: f64,
    shards: Vec<ShardId>,
    limit: u32,
    /// The best scores so far, the worst on top.
    leaders: BinaryHeap<Reverse<Score>>,
    next_step: u8,
    policy: Policy,
}

impl PartialEq for NodeScan {
    fn eq(&self, other: &Self) -> bool {
        self.identity() == other.identity()
    }
}

impl Eq for NodeScan {}

impl std::hash::Hash for NodeScan {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.identity().hash(state);
    }
}

impl NodeScan {
    fn identity(&self) -> (AttemptId, &Pruning, Vec<Reverse<Score>>, u8) {
        (self.attempt, &self.pruning, self.leaders.clone().into_sorted_vec(), self.next_step)
    }

    pub fn new(attempt: AttemptId, ask: &Ask, k: u32) -> Self {
        let shards: Vec<ShardId> = ask.parts.iter().map(|part| part.shard).collect();
        let (share, policy) = match ask.pruning {
            Pruning::Advised { shards: all, policy, .. } => (shards.len() as f64 / f64::from(all), policy),
            Pruning::Proven(_) => (1.0, Policy::NoSharing),
        };
        let limit = if policy.has_quota() { quota(k, share) } else { k };
        let (pruning, leaders) = (ask.pruning.clone(), BinaryHeap::new());
        Self { attempt, pruning, k, share, shards, limit, leaders, next_step: 1, policy }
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

    /// Takes the exact scores of new candidates, and the share of the scan that is `done`.
    pub fn report(&mut self, found: impl Iterator<Item = Score>, done: f32) -> Option<Reply> {
        let is_alone = self.policy == Policy::PredictedAlone;
        if !(is_alone || self.policy.shares() && self.share < 1.0) {
            return None;
        }
        for score in found {
            self.leaders.push(Reverse(score));
            if self.leaders.len() > self.limit as usize {
                self.leaders.pop();
            }
        }
        let steps = (done * f32::from(Progress::STEPS)) as u8;
        if steps < self.next_step || steps >= Progress::STEPS {
            return None;
        }
        self.next_step = steps * if is_alone { 2 } else { 4 };
        let mut scores: Vec<Score> = self.leaders.clone().into_sorted_vec().iter().map(|it| it.0).collect();
        let likely = quota(self.k, self.share * f64::from(done)) as usize;
        if is_alone {
            self.advise(&RankKey::just_below(*scores.get(likely - 1)?));
            return None;
        }
        scores.truncate(if self.policy == Policy::PredictedShared {
            likely
        } else {
            quota(self.k, self.share) as usize
        });
        scores.retain(|&score| self.cutoff().is_none_or(|cutoff| score > cutoff.score));
        Some(Reply::Progress(
            *self.shards.first()?,
            Progress { shards: self.shards.len() as u32, steps, scores },
        ))
    }

    /// A shard's last frames, with `page` hits in each at most. The latest cutoff applies to them.
    pub fn end(
        &self,
        shard: ShardId,
        result: ShardHits,
        basis: Basis,
        share: Statistics,
        page: usize,
    ) -> Vec<Reply> {
        let ShardHits { mut hits, mut floor, count } = result;
        if hits.last().is_some_and(|last| !is_within(last, self.cutoff())) {
            floor = floor.into_iter().chain(self.cutoff().cloned()).min();
        }
        hits.truncate(hits.partition_point(|hit| is_within(hit, floor.as_ref())));
        let ending = Ending { attempt: self.attempt, basis, share, floor, hits: hits.len() as u32, count };
        let (mut hits, mut replies) = (hits.into_iter(), Vec::new());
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
