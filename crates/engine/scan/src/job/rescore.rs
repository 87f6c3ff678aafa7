//! Decides when the full vectors of a shortlist's survivors are read.
//!
//! A read costs as much as two hundred bounds, and most early survivors are pushed out later. So
//! they wait, and are read in rounds, the most promising first:
//!
//! - if the advisor listens, at a few milestones, as many as are likely to be among the final hits;
//! - when too many wait, as with a million duplicates;
//! - at the end, until none can reach the cutoff. Then what too high a speculative cutoff left out is swept again.
//!
//! A round is read block by block, by any number of threads, and ends before the next.

use tideline_model::{Ranking, Result, Score, score};

use super::Job;
use super::sweep::sweep;
use crate::plan::Slice;
use crate::shortlist::{Shortlist, Survivor};
use crate::speculation::{Speculation, likely_hits};

/// Milestones double from the first, until they are this far apart.
const FIRST_MILESTONE: f64 = 1.0 / 32.0;
const MAX_MILESTONE_GAP: f64 = 1.0 / 4.0;
/// A job may keep this many survivors waiting, and so many more for each hit that it wants.
const MAX_WAITING: usize = 16_384;
const MAX_WAITING_PER_HIT: usize = 8;
const READS_PER_TURN: usize = 1024;
/// Reading one vector takes as long as scanning this many documents for one search.
const DOCUMENTS_PER_READ: u32 = 8;

pub struct RescoreQueue {
    limit: usize,
    waiting: Shortlist,
    speculation: Speculation,
    /// What is left of this round, and how many threads are reading parts of it.
    due: Vec<Survivor>,
    missed: Vec<Slice>,
    readers: usize,
    /// The number of survivors in all rounds so far.
    taken: usize,
    /// The share of the scan that was done when the latest round began, and when the latest finished round began.
    share_taken: f64,
    share_rescored: f64,
    /// In a weighted sum, a text score that few documents exceed. See `sweep::sum`.
    ordinary_text: Score,
}

impl RescoreQueue {
    pub fn new(limit: u32) -> Self {
        let (speculation, due, missed, readers, taken, share_taken, share_rescored) = Default::default();
        let waiting = Shortlist::new(limit, f32::NEG_INFINITY);
        let limit = limit as usize;
        Self {
            limit,
            waiting,
            speculation,
            due,
            missed,
            readers,
            taken,
            share_taken,
            share_rescored,
            ordinary_text: Score::ZERO,
        }
    }

    pub fn share_rescored(&self) -> f64 {
        self.share_rescored
    }

    pub fn turns_due(&self) -> usize {
        self.due.len().div_ceil(READS_PER_TURN) + self.missed.len()
    }

    pub fn is_settled(&self) -> bool {
        self.waiting.is_empty()
            && self.turns_due() + self.readers == 0
            && !self.speculation.has_unproven_slices()
    }

    fn is_overfull(&self) -> bool {
        self.waiting.pruned_len() + self.due.len() > MAX_WAITING + MAX_WAITING_PER_HIT * self.limit
    }

    /// Starts a round if the last has ended and it is time for one. Returns whether it did.
    fn start_round(&mut self, job: &Job) -> bool {
        if self.readers + self.turns_due() > 0 {
            return false;
        }
        self.share_rescored = self.share_taken;
        let share = job.share_scanned();
        let milestone = (self.share_taken + self.share_taken.min(MAX_MILESTONE_GAP)).max(FIRST_MILESTONE);
        let total = if share == 1.0 || self.is_overfull() {
            // Enough for a cutoff of exact scores, and then ever more at a time.
            (self.limit + 1).max(2 * self.taken)
        } else if share >= milestone && job.is_listened_to() {
            likely_hits(self.limit as f64 * share)
        } else {
            return false;
        };
        let threshold = job.tightest_cutoff().map_or(f32::NEG_INFINITY, |cutoff| cutoff.score.value());
        self.due = self.waiting.take_best(total.saturating_sub(self.taken), threshold);
        self.taken += self.due.len();
        self.share_taken = share;
        if self.due.is_empty() {
            self.share_rescored = share;
            if share == 1.0 {
                self.missed = self.speculation.take_missed(self.waiting.threshold());
            }
        }
        self.turns_due() > 0
    }
}

impl Job {
    /// An empty list for a slice, given a true cutoff.
    pub fn shortlist_for(&self, slice: &Slice, threshold: f32) -> Shortlist {
        let rescore_queue = self.rescore_queue.lock();
        rescore_queue.speculation.shortlist(
            self.query.limit,
            threshold.max(rescore_queue.waiting.threshold()),
            self.expected_hits(slice),
        )
    }

    pub fn ordinary_text(&self) -> Score {
        self.rescore_queue.lock().ordinary_text
    }

    pub fn raise_ordinary_text(&self, text: Score) {
        let mut rescore_queue = self.rescore_queue.lock();
        rescore_queue.ordinary_text = rescore_queue.ordinary_text.max(text);
    }

    fn expected_hits(&self, slice: &Slice) -> f64 {
        f64::from(self.query.limit) * f64::from(slice.documents) / self.plan().documents as f64
    }

    /// Takes a slice's survivors. Returns whether the caller must now see to it that the job gets a
    /// turn. A job with too many survivors reads them at once, which bounds its memory.
    pub fn shortlist(&self, slice: &Slice, matches: u64, new: Shortlist) -> Result<bool> {
        let mut rescore_queue = self.rescore_queue.lock();
        rescore_queue.speculation.learn(slice, self.expected_hits(slice), &new);
        rescore_queue.waiting.append(new);
        self.count_scanned(slice, matches);
        let started = rescore_queue.start_round(self);
        let is_overfull = rescore_queue.is_overfull();
        drop(rescore_queue);
        if is_overfull {
            while self.rescore_some()?.is_some() && self.rescore_queue.lock().is_overfull() {}
        }
        Ok(started || is_overfull)
    }

    /// Does a part of the round, if one is due, and returns the cost in documents scanned.
    pub fn rescore_some(&self) -> Result<Option<u32>> {
        let mut rescore_queue = self.rescore_queue.lock();
        if rescore_queue.turns_due() == 0 {
            return Ok(None);
        }
        rescore_queue.readers += 1;
        let rest = rescore_queue.due.len().saturating_sub(READS_PER_TURN);
        let mut part = rescore_queue.due.split_off(rest);
        let missed = rescore_queue.missed.pop();
        drop(rescore_queue);
        part.sort_by_key(|survivor| survivor.segment);
        part.chunk_by(|a, b| a.segment == b.segment).try_for_each(|survivors| self.rescore(survivors))?;
        missed.iter().try_for_each(|slice| self.sweep_again(slice))?;
        let mut rescore_queue = self.rescore_queue.lock();
        rescore_queue.readers -= 1;
        rescore_queue.start_round(self);
        drop(rescore_queue);
        self.report_progress();
        Ok(Some(part.len() as u32 * DOCUMENTS_PER_READ + missed.map_or(0, |slice| slice.documents)))
    }

    fn sweep_again(&self, slice: &Slice) -> Result<()> {
        for (query, output) in sweep(&[(self, slice)]) {
            let survivors = query.finish(output)?;
            self.rescore_queue.lock().waiting.append(survivors);
        }
        self.check_wanted()
    }

    pub fn vector(&self) -> &[f32] {
        match &self.query.ranking {
            Ranking::Vector(vector) | Ranking::Sum { vector, .. } => vector,
            _ => unreachable!("only vectors are swept"),
        }
    }

    /// The search's score for these two sides. It never falls as `vector` rises, so it turns bounds into bounds.
    #[inline]
    pub fn blend(&self, text: Score, vector: f32) -> Score {
        match self.query.ranking {
            Ranking::Sum { weights, .. } => score::sum(weights, text, Score::new(vector)),
            _ => Score::new(vector),
        }
    }
}

#[cfg(test)]
mod tests {
    use tideline_postings::DocSet;

    use super::*;
    use crate::plan::ScanPosition;
    use crate::shortlist::tests::survivor;

    #[test]
    fn any_work_that_is_left_keeps_the_queue_from_being_settled() {
        let slice = Slice {
            segment: 0,
            passing: DocSet::range(0..1),
            documents: 1,
            position: ScanPosition::default(),
        };
        let is_settled = |change: &dyn Fn(&mut RescoreQueue)| {
            let mut rescore_queue = RescoreQueue::new(1);
            change(&mut rescore_queue);
            rescore_queue.is_settled()
        };
        assert!(is_settled(&|_| ()));
        assert!(!is_settled(&|it| it.waiting.push(survivor(0, 0.0, 0.0))));
        assert!(!is_settled(&|it| it.due.push(survivor(0, 0.0, 0.0))));
        assert!(!is_settled(&|it| it.missed.push(slice.clone())));
        assert!(!is_settled(&|it| it.readers = 1));
        assert!(!is_settled(&|it| it.speculation.learn(&slice, 0.0, &Shortlist::speculative(1, 0.0, 0.0))));
    }

    #[test]
    fn those_that_wait_and_those_that_are_due_share_one_limit() {
        let mut rescore_queue = RescoreQueue::new(10);
        (0..1000).for_each(|ordinal| rescore_queue.waiting.push(survivor(ordinal, 0.0, 1.0)));
        rescore_queue.waiting.take_best(0, 0.0);
        rescore_queue.due = vec![survivor(0, 0.0, 1.0); MAX_WAITING + 10 * MAX_WAITING_PER_HIT - 1000];
        assert!(!rescore_queue.is_overfull());
        rescore_queue.due.push(survivor(0, 0.0, 1.0));
        assert!(rescore_queue.is_overfull());
    }
}
