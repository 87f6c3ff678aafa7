//! Decides when the full vectors of a shortlist's survivors are read.
//!
//! A read costs as much as two hundred bounds, and most early survivors are pushed out later. So
//! they wait, and are read in rounds, the most promising first:
//!
//! - when too many wait, as with a million duplicates;
//! - after the sweep, those that seem to pass the advisor's cutoff although their bounds leave that in doubt. Their
//!   exact scores make the last cutoff a close one, and the job may then wait for that;
//! - at the end, until none can reach the cutoff. Then what too high a speculative cutoff left out is swept again, and so are
//!   any copies that were set aside and may reach the cutoff.
//!
//! A round is read block by block, by any number of threads, and ends before the next.

use tideline_model::{Held, RankKey, Ranking, Result, Room, Score, score};

use super::Job;
use super::collector::Collector;
use super::copies::Aside;
use super::sweep::sweep;
use crate::plan::Slice;
use crate::shortlist::{Shortlist, Survivor};
use crate::speculation::{Scouted, Speculation, estimate_share};

/// A job may keep this many survivors waiting, and so many more for each hit that it wants.
const MAX_WAITING: usize = 16_384;
const MAX_WAITING_PER_HIT: usize = 8;
/// Wide bounds bring a few poor documents into the first round. Without some reads to spare, the worst of those would set the
/// cutoff for the second. Over this many more are usually read in any case.
const HITS_PER_SPARE_READ: usize = 16;
/// A slice's list seldom has more than this many survivors for each hit that it is expected to hold.
const LISTED_PER_HIT: usize = 2;
const READS_PER_TURN: usize = 1024;
/// This many parts keep the disk busy. More would only hold memory.
const MAX_PARKED_PARTS: usize = 2;
const PUT_OFF_SLICES_A_ROUND: usize = 4;
/// Reading one vector takes as long as scanning this many documents for one search.
const DOCUMENTS_PER_READ: u32 = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Sweeping,
    ReadingDoubtful,
    AwaitingLastCutoff,
    ReadingRest,
}

pub struct RescoreQueue {
    stage: Stage,
    limit: usize,
    waiting: Shortlist,
    speculation: Speculation,
    /// What is left of this round, and how many parts of it are being read.
    due: Vec<Survivor>,
    missed: Vec<Slice>,
    readers: usize,
    /// How many of those wait for the disk.
    parked_parts: usize,
    /// Slices whose survivors came while too many were waiting for the disk. They are swept again at the end.
    put_off: Vec<Slice>,
    /// Copies that are in no slice. At the end, those that may reach the cutoff are put off.
    aside: Vec<Aside>,
    /// The number of survivors in all rounds so far.
    taken: usize,
    /// The memory of `waiting`, `due` and `speculation`.
    held: Held,
}

impl RescoreQueue {
    pub fn new(limit: u32, room: &Room) -> Self {
        let (due, missed, readers, parked_parts, put_off, aside, taken) = Default::default();
        let waiting = Shortlist::new(limit, f32::NEG_INFINITY);
        let speculation = Speculation::new(limit);
        let limit = limit as usize;
        Self {
            stage: Stage::Sweeping,
            limit,
            waiting,
            speculation,
            due,
            missed,
            readers,
            parked_parts,
            put_off,
            aside,
            taken,
            held: room.held(),
        }
    }

    pub fn taken(&self) -> usize {
        self.taken
    }

    pub fn turns_due(&self) -> usize {
        let turns = self.due.len().div_ceil(READS_PER_TURN) + self.missed.len();
        if self.parked_parts < MAX_PARKED_PARTS { turns } else { 0 }
    }

    /// Takes one slice's survivors. Those that have been scored already need not wait for a round.
    fn accept(&mut self, job: &Job, mut new: Shortlist) -> Result<()> {
        let scored = new.take_scored();
        self.reserve_for(new.survivors().len())?;
        self.waiting.append(new);
        let Some(first) = scored.first() else { return Ok(()) };
        self.taken += scored.len();
        let mut collector = Collector::new(job, job.segments(), first.segment);
        scored.iter().for_each(|it| collector.offer(it.ordinal, Score::new(it.upper)));
        collector.refresh()
    }

    /// Among copies a search keeps thousands for each hit, and hundreds of searches may do so at once.
    fn reserve_for(&mut self, more: usize) -> Result<()> {
        let due = size_of::<Survivor>() * self.due.capacity();
        self.held.grow_to(self.waiting.bytes_with(more) + due + self.speculation.bytes())
    }

    fn end_part(&mut self, job: &Job) {
        self.readers -= 1;
        self.waiting.raise(threshold_of(job.exchange(&[], job.segments())));
        self.start_round(job);
    }

    pub fn is_settled(&self) -> bool {
        self.waiting.is_empty()
            && self.put_off.is_empty()
            && self.aside.is_empty()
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
        if self.stage == Stage::Sweeping && (job.share_scanned() == 1.0 || job.plan().slices.is_empty()) {
            self.stage = Stage::ReadingDoubtful;
            self.take_doubtful(job);
        }
        if self.stage == Stage::ReadingDoubtful && self.due.is_empty() {
            self.ask_for_last_cutoff(job);
        }
        if self.stage == Stage::ReadingRest || self.stage == Stage::Sweeping && self.is_overfull() {
            // Enough for a cutoff of exact scores, and then ever more at a time.
            let total = (self.limit + self.limit / HITS_PER_SPARE_READ + 1).max(2 * self.taken);
            self.due = self.waiting.take_best(total - self.taken, threshold_of(job.tightest_cutoff()));
        }
        if self.stage == Stage::ReadingRest && self.due.is_empty() {
            self.missed = self.speculation.take_missed(self.waiting.threshold(), &job.plan().slices);
            if self.missed.is_empty() && !self.aside.is_empty() {
                let aside = std::mem::take(&mut self.aside);
                self.put_off.extend(job.slices_that_may_reach(aside, self.waiting.threshold()));
            }
            self.missed
                .extend(self.put_off.drain(self.put_off.len().saturating_sub(PUT_OFF_SLICES_A_ROUND)..));
        }
        self.taken += self.due.len();
        job.or_fail(self.reserve_for(0));
        self.turns_due() > 0
    }

    fn take_doubtful(&mut self, job: &Job) {
        if let Some(advice) = job.advisor.cutoff().map(|cutoff| cutoff.score.value()) {
            let is_doubtful = |it: &&Survivor| it.lower < advice && job.estimate(it) >= advice;
            let doubtful = self.waiting.survivors().iter().filter(is_doubtful).count();
            self.due = self.waiting.take_best(doubtful.min(self.limit), threshold_of(job.tightest_cutoff()));
        }
    }

    fn ask_for_last_cutoff(&mut self, job: &Job) {
        // This takes none, and only drops those that need no read anyway.
        self.waiting.take_best(0, threshold_of(job.tightest_cutoff()));
        let unread = self.waiting.survivors();
        let estimates = unread.iter().map(|it| Score::new(job.estimate(it)));
        let wait = job.advisor.last_cutoff(&mut job.top.lock().scores().chain(estimates), unread.len());
        self.stage = if wait.is_some() { Stage::AwaitingLastCutoff } else { Stage::ReadingRest };
        if let Some(wait) = wait {
            job.park(wait, |job, ()| {
                let mut rescore_queue = job.rescore_queue.lock();
                rescore_queue.stage = Stage::ReadingRest;
                rescore_queue.start_round(job);
                Ok(())
            });
        }
    }
}

fn threshold_of(cutoff: Option<RankKey>) -> f32 {
    cutoff.map_or(f32::NEG_INFINITY, |cutoff| cutoff.score.value())
}

/// How the sweep of a slice begins for one job.
pub struct SliceStart {
    /// It is empty, and has the highest cutoff that is known or speculated.
    pub list: Shortlist,
    /// If a sample of the slice is to set the cutoff, the rank in that sample whose estimate does.
    pub rank_to_sample: Option<u32>,
    rank_to_follow: Option<usize>,
    expected_hits: f64,
}

impl SliceStart {
    pub fn speculate(&mut self, job: &Job, sampled: f32) {
        if sampled > self.list.threshold() {
            self.list = Shortlist::speculative(job.query.limit, sampled);
        }
    }

    pub fn into_list(self, job: &Job) -> Shortlist {
        let list = self.list.with_room_for(LISTED_PER_HIT * self.expected_hits as usize);
        match self.rank_to_follow {
            Some(rank) => list.following_estimates(rank, estimate_share(job.vector().len())),
            None => list,
        }
    }
}

impl Job {
    pub fn start_of(&self, slice: &Slice) -> SliceStart {
        let (limit, expected_hits) = (self.query.limit, self.expected_hits(slice));
        let advice = self.advisor.cutoff();
        let mut rescore_queue = self.rescore_queue.lock();
        if advice.as_ref().is_some_and(|advice| advice.score.value() > rescore_queue.waiting.threshold()) {
            rescore_queue.waiting.raise(threshold_of(self.top.lock().cutoff(advice)));
        }
        let threshold = rescore_queue.waiting.threshold();
        let speculation = &rescore_queue.speculation;
        SliceStart {
            list: speculation.shortlist(limit, threshold, expected_hits),
            rank_to_sample: speculation.rank_to_sample(limit, expected_hits),
            rank_to_follow: speculation.rank_to_follow(limit, expected_hits),
            expected_hits: expected_hits.min(slice.documents.into()),
        }
    }

    pub(super) fn estimate(&self, survivor: &Survivor) -> f32 {
        survivor.estimate(estimate_share(self.vector().len()))
    }

    /// Sets a speculative cutoff before the first slice.
    pub(super) fn speculate(&self, scouted: Scouted) {
        self.rescore_queue.lock().speculation.begin_with(scouted);
    }

    pub(super) fn expected_hits(&self, slice: &Slice) -> f64 {
        f64::from(self.query.limit) * f64::from(slice.documents) / self.plan().documents.max(1) as f64
    }

    /// Takes a slice's survivors. Returns whether the caller must now see to it that the job gets a
    /// turn. A job with too many survivors reads them at once, which bounds its memory. If that has to wait for the
    /// disk, the sweep goes on for the other jobs that share it, and this one puts its slices off.
    pub fn shortlist(&self, slice: &Slice, matches: u64, new: Shortlist) -> Result<bool> {
        let mut estimates = Vec::from_iter(new.survivors().iter().map(|it| self.estimate(it)));
        let mut rescore_queue = self.rescore_queue.lock();
        if rescore_queue.parked_parts > 0 && rescore_queue.is_overfull() {
            rescore_queue.put_off.push(slice.clone());
        } else {
            rescore_queue.speculation.learn(slice, self.expected_hits(slice), &new, &mut estimates);
            rescore_queue.accept(self, new)?;
        }
        self.count_scanned(slice, matches);
        self.advisor.report(&mut estimates.into_iter().map(Score::new), self.share_scanned() as f32);
        let started = rescore_queue.start_round(self);
        let is_overfull = rescore_queue.is_overfull();
        drop(rescore_queue);
        if is_overfull {
            while self.rescore_some()?.is_some() && self.rescore_queue.lock().is_overfull() {}
        }
        Ok(started || is_overfull)
    }

    /// Takes survivors of one segment that are in no slice, before the job has its plan. They are no fair sample, so
    /// nothing is predicted from them.
    pub(super) fn shortlist_unswept(&self, new: Shortlist) -> Result<()> {
        self.rescore_queue.lock().accept(self, new)
    }

    /// The highest threshold that the floor covers, unless too many survivors are waiting.
    pub(super) fn threshold_unless_overfull(&self) -> Option<f32> {
        let mut rescore_queue = self.rescore_queue.lock();
        rescore_queue.waiting.tighten_fully();
        rescore_queue.waiting.raise(threshold_of(self.tightest_cutoff()));
        (!rescore_queue.is_overfull()).then(|| rescore_queue.waiting.threshold())
    }

    /// Must be called before the plan is set.
    pub(super) fn keep_aside(&self, aside: Vec<Aside>) {
        if !aside.is_empty() {
            self.rescore_queue.lock().aside = aside;
        }
    }

    /// Otherwise the last slice starts the first round.
    pub(super) fn start_round_if_no_slices(&self) {
        if self.plan().slices.is_empty() {
            let mut rescore_queue = self.rescore_queue.lock();
            if !rescore_queue.is_settled() {
                rescore_queue.start_round(self);
            }
        }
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
        let unread = self.rescore_cached(&mut part)?;
        missed.iter().try_for_each(|slice| self.sweep_again(slice))?;
        let mut rescore_queue = self.rescore_queue.lock();
        if unread.is_empty() {
            rescore_queue.end_part(self);
        } else {
            rescore_queue.parked_parts += 1;
            self.rescore_from_disk(unread, |job| {
                let mut rescore_queue = job.rescore_queue.lock();
                rescore_queue.parked_parts -= 1;
                rescore_queue.end_part(job);
            })?;
        }
        drop(rescore_queue);
        Ok(Some(part.len() as u32 * DOCUMENTS_PER_READ + missed.map_or(0, |slice| slice.documents)))
    }

    fn sweep_again(&self, slice: &Slice) -> Result<()> {
        for (query, output) in sweep(self, slice) {
            let survivors = query.finish(output)?;
            self.rescore_queue.lock().accept(self, survivors)?;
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
    use crate::shortlist::tests::survivor;

    #[test]
    fn any_work_that_is_left_keeps_the_queue_from_being_settled() {
        let slice = Slice { segment: 0, passing: DocSet::range(0..1), documents: 1, ..Slice::default() };
        let is_settled = |change: &dyn Fn(&mut RescoreQueue)| {
            let mut rescore_queue = RescoreQueue::new(1, &Room::NONE);
            change(&mut rescore_queue);
            rescore_queue.is_settled()
        };
        assert!(is_settled(&|_| ()));
        assert!(!is_settled(&|it| it.waiting.push(survivor(0, 0.0, 0.0))));
        assert!(!is_settled(&|it| it.due.push(survivor(0, 0.0, 0.0))));
        assert!(!is_settled(&|it| it.missed.push(slice.clone())));
        assert!(!is_settled(&|it| it.readers = 1));
        assert!(!is_settled(&|it| it.put_off.push(slice.clone())));
        assert!(!is_settled(&|it| it.speculation.learn(
            &slice,
            0.0,
            &Shortlist::speculative(1, 0.0),
            &mut []
        )));
    }

    #[test]
    fn those_that_wait_and_those_that_are_due_share_one_limit() {
        let mut rescore_queue = RescoreQueue::new(10, &Room::NONE);
        (0..1000).for_each(|ordinal| rescore_queue.waiting.push(survivor(ordinal, 0.0, 1.0)));
        rescore_queue.waiting.take_best(0, 0.0);
        rescore_queue.due = vec![survivor(0, 0.0, 1.0); MAX_WAITING + 10 * MAX_WAITING_PER_HIT - 1000];
        assert!(!rescore_queue.is_overfull());
        rescore_queue.due.push(survivor(0, 0.0, 1.0));
        assert!(rescore_queue.is_overfull());
    }
}
