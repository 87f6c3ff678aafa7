//! A shard's end of a scan: which hits to send when, and the floor to end with.

use std::collections::BTreeSet;

use tideline_model::{RankKey, Score, ShardHits, ShardId, Statistics};

use crate::{AttemptId, Basis, Ending, Pruning, Reply};

/// With the longest ids, a frame of about 256 KiB.
const HITS_A_FRAME: usize = 1024;
/// Reports go out when 1, 2, 4, ... of this many steps of the scan are done. The k-th best moves
/// about as far between any two of them.
const STEPS: u32 = 32;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ShardScan {
    attempt: AttemptId,
    shard: ShardId,
    limit: u32,
    pruning: Pruning,
    /// The best few candidates so far, which are the ones worth reporting.
    leaders: BTreeSet<RankKey>,
    sent: BTreeSet<RankKey>,
    found: u32,
    next_report_step: u32,
}

impl ShardScan {
    /// `limit` is the most hits that the scan keeps.
    pub fn new(attempt: AttemptId, shard: ShardId, limit: u32, pruning: Pruning) -> Self {
        let (leaders, sent) = Default::default();
        Self { attempt, shard, limit, pruning, leaders, sent, found: 0, next_report_step: 1 }
    }

    /// What ranks strictly after this may be withheld.
    pub fn cutoff(&self) -> Option<&RankKey> {
        let (Pruning::Advised { cutoff, .. } | Pruning::Proven(cutoff)) = &self.pruning;
        cutoff.as_ref()
    }

    /// The k-th best only ever improves, so a worse cutoff is an old one. A repair takes no advice.
    pub fn advise(&mut self, advice: &RankKey) {
        if let Pruning::Advised { cutoff, .. } = &mut self.pruning
            && cutoff.as_ref().is_none_or(|cutoff| advice < cutoff)
        {
            *cutoff = Some(advice.clone());
        }
    }

    /// Takes candidates with their exact scores, and the share of the scan that is `done`.
    pub fn report<'a>(
        &mut self,
        found: impl Iterator<Item = (Score, &'a str)>,
        done: f32,
        basis: Basis,
    ) -> Vec<Reply> {
        let Pruning::Advised { reports, .. } = self.pruning else { return Vec::new() };
        for (score, id) in found {
            self.found = self.found.saturating_add(1);
            self.offer(score, id, reports as usize);
        }
        let step = (done * STEPS as f32) as u32;
        if step < self.next_report_step || step >= STEPS {
            return Vec::new();
        }
        self.next_report_step = 2 * step;
        let news = self.leaders.difference(&self.sent).filter(|&key| is_within(key, self.cutoff()));
        let news: Vec<RankKey> = news.cloned().collect();
        self.sent.extend(news.iter().cloned());
        self.pages(news, basis)
    }

    /// The scan's last frames. The latest cutoff applies to all that is still here.
    pub fn end(&self, result: ShardHits, basis: Basis, share: Statistics) -> Vec<Reply> {
        let ShardHits { mut hits, mut floor, count } = result;
        let hits_without_cutoff = self.found.min(self.limit).max(hits.len() as u32);
        if hits.last().is_some_and(|last| !is_within(last, self.cutoff())) {
            floor = floor.into_iter().chain(self.cutoff().cloned()).min();
        }
        hits.retain(|hit| is_within(hit, floor.as_ref()));
        let attempt = self.attempt;
        let ending =
            Ending { attempt, basis, share, floor, hits: hits.len() as u32, count, hits_without_cutoff };
        hits.retain(|hit| !self.sent.contains(hit));
        let last_page = hits.split_off(hits.len().saturating_sub(HITS_A_FRAME));
        let mut replies = self.pages(hits, basis);
        replies.push(Reply::Ended(self.shard, last_page, ending));
        replies
    }

    fn offer(&mut self, score: Score, id: &str, room: usize) {
        if self.leaders.len() >= room {
            let beats =
                |last: &RankKey| RankKey::compare((score, id), (last.score, last.id.as_str())).is_lt();
            if !self.leaders.last().is_some_and(beats) {
                return;
            }
            self.leaders.pop_last();
        }
        self.leaders.insert(RankKey { score, id: id.into() });
    }

    fn pages(&self, hits: Vec<RankKey>, basis: Basis) -> Vec<Reply> {
        let pages = hits.len().div_ceil(HITS_A_FRAME);
        let mut hits = hits.into_iter();
        (0..pages)
            .map(|_| Reply::Hits(self.shard, hits.by_ref().take(HITS_A_FRAME).collect(), basis))
            .collect()
    }
}

fn is_within(key: &RankKey, bound: Option<&RankKey>) -> bool {
    bound.is_none_or(|bound| key <= bound)
}
