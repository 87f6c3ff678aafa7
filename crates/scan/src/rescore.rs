//! When the survivors' vectors are read, and how.
//!
//! A read costs as much as two hundred bounds, and most early survivors are pushed out later. So
//! they wait, and are read in rounds, the most promising first:
//!
//! - at a few milestones, only as many as are likely to be among the final hits, so that the
//!   advisor hears of the leaders;
//! - when too many wait, as with a million duplicates;
//! - at the end, until none can reach the cutoff.
//!
//! A round is read in the order of the file, by any number of threads, and ends before the next.

use tideline_index::SegmentView;
use tideline_model::{Ranking, Result, Score, score};
use tideline_vectors::BLOCK_ROWS;

use crate::collector::Collector;
use crate::job::Job;
use crate::plan::Slice;
use crate::shortlist::{Shortlist, Survivor};

/// Milestones double from the first, until they are this far apart.
const FIRST_MILESTONE: f64 = 1.0 / 32.0;
const MAX_MILESTONE_GAP: f64 = 1.0 / 4.0;
/// A job may keep this many survivors waiting, and so many more for each hit that it wants.
const MAX_WAITING: usize = 16_384;
const MAX_WAITING_PER_HIT: usize = 8;
const READS_PER_TURN: usize = 256;
/// A read in the time that this many documents take to scan alone.
const DOCUMENTS_PER_READ: u32 = 16;
/// Fewer reads in one block do not pay for coding the query again.
const MIN_SIFTED: usize = 8;

/// Survivors with one vector, which one read serves.
type Copies<'a> = &'a [&'a Survivor];

pub struct Backlog {
    limit: usize,
    waiting: Shortlist,
    /// What is left of this round, and how many threads are reading parts of it.
    due: Vec<Survivor>,
    readers: usize,
    /// Survivors in all rounds so far.
    taken: usize,
    /// The share of the scan that the latest round was chosen from, and the latest that ended.
    share_taken: f64,
    share_rescored: f64,
}

impl Backlog {
    pub fn new(limit: u32) -> Self {
        let (due, readers, taken, share_taken, share_rescored) = Default::default();
        let waiting = Shortlist::new(limit, f32::NEG_INFINITY);
        Self { limit: limit as usize, waiting, due, readers, taken, share_taken, share_rescored }
    }

    pub fn least(&self) -> f32 {
        self.waiting.least()
    }

    pub fn share_rescored(&self) -> f64 {
        self.share_rescored
    }

    pub fn turns_due(&self) -> usize {
        self.due.len().div_ceil(READS_PER_TURN)
    }

    pub fn is_settled(&self) -> bool {
        self.waiting.len() + self.due.len() + self.readers == 0
    }

    fn is_overfull(&self) -> bool {
        self.waiting.len() + self.due.len() > MAX_WAITING + MAX_WAITING_PER_HIT * self.limit
    }

    /// Starts a round if the last has ended and it is time for one. Returns whether it did.
    fn start_round(&mut self, job: &Job) -> bool {
        if self.readers > 0 || !self.due.is_empty() {
            return false;
        }
        self.share_rescored = self.share_taken;
        let share = job.share_scanned();
        let milestone = self.share_taken + self.share_taken.min(MAX_MILESTONE_GAP);
        if share < milestone.clamp(FIRST_MILESTONE, 1.0) && !self.is_overfull() {
            return false;
        }
        self.waiting.raise(job.tightest_cutoff().map_or(f32::NEG_INFINITY, |cutoff| cutoff.score.value()));
        let total = match share == 1.0 || self.is_overfull() {
            // Enough for a cutoff of exact scores, and then ever more at a time.
            true => (self.limit + 1).max(2 * self.taken),
            false => likely_hits(self.limit, share),
        };
        self.due = self.waiting.take_best(total.saturating_sub(self.taken));
        self.due
            .sort_unstable_by_key(|survivor| u64::from(survivor.segment) << 32 | u64::from(survivor.alike));
        self.taken += self.due.len();
        self.share_taken = share;
        if self.due.is_empty() {
            self.share_rescored = share;
        }
        !self.due.is_empty()
    }
}

/// How many of the final hits a fair sample holds, and two standard deviations more.
fn likely_hits(limit: usize, share: f64) -> usize {
    let mean = limit as f64 * share;
    (mean + 2.0 * mean.sqrt()) as usize + 1
}

impl Job {
    /// Takes a slice's survivors. Returns whether the caller must now see to it that the job gets a
    /// turn. A job with too many survivors pays for them at once, which bounds its memory.
    pub fn shortlist(&self, slice: &Slice, matches: u64, survivors: Shortlist) -> Result<bool> {
        let mut backlog = self.backlog.lock();
        backlog.waiting.append(survivors);
        self.count_scanned(slice, matches);
        let (started, is_overfull) = (backlog.start_round(self), backlog.is_overfull());
        drop(backlog);
        if is_overfull {
            while self.rescore_some()?.is_some() && self.backlog.lock().is_overfull() {}
        }
        Ok(started || is_overfull)
    }

    /// Reads a part of the round, if one is due, and returns the cost in documents scanned.
    pub fn rescore_some(&self) -> Result<Option<u32>> {
        let part = {
            let mut backlog = self.backlog.lock();
            if backlog.due.is_empty() {
                return Ok(None);
            }
            backlog.readers += 1;
            let rest = backlog.due.len().saturating_sub(READS_PER_TURN);
            backlog.due.split_off(rest)
        };
        part.chunk_by(|a, b| a.segment == b.segment).try_for_each(|survivors| self.rescore(survivors))?;
        let mut backlog = self.backlog.lock();
        backlog.readers -= 1;
        backlog.start_round(self);
        drop(backlog);
        self.report_progress();
        Ok(Some(part.len() as u32 * DOCUMENTS_PER_READ))
    }

    /// `survivors` are of one segment, and those with the same vector are neighbours.
    fn rescore(&self, survivors: &[Survivor]) -> Result<()> {
        let segment = &self.segments()[survivors[0].segment as usize];
        let mut collector = Collector::new(self, self.segments(), survivors[0].segment);
        let admitted = |survivor: &&Survivor| collector.admits(survivor.ordinal, Score::new(survivor.upper));
        let survivors: Vec<&Survivor> = survivors.iter().filter(admitted).collect();
        let reads: Vec<_> = survivors.chunk_by(|a, b| a.alike == b.alike).collect();
        let reads = self.sift(segment, &reads, collector.least_score());
        let ordinals: Vec<u32> = reads.iter().map(|copies| copies[0].alike).collect();
        for (copies, dot) in reads.iter().zip(segment.dots(self.settings.isa, self.vector(), &ordinals)?) {
            copies.iter().for_each(|copy| collector.offer(copy.ordinal, self.blend(copy.text, dot as f32)));
        }
        collector.refresh()
    }

    /// Drops the reads that a closer look at their codes shows to be needless.
    fn sift<'a>(&self, segment: &SegmentView, reads: &[Copies<'a>], least: Score) -> Vec<Copies<'a>> {
        let codes = segment.codes().expect("the plan checked the dimensions");
        let mut kept = Vec::with_capacity(reads.len());
        for reads in reads.chunk_by(|a, b| a[0].alike / BLOCK_ROWS == b[0].alike / BLOCK_ROWS) {
            if reads.len() < MIN_SIFTED || least.value() == f32::NEG_INFINITY {
                kept.extend(reads);
                continue;
            }
            let rows: Vec<u32> = reads.iter().map(|copies| copies[0].alike % BLOCK_ROWS).collect();
            let block = codes.block(reads[0][0].alike / BLOCK_ROWS);
            for (copies, upper) in
                reads.iter().zip(block.close_uppers(self.settings.isa, self.vector(), &rows))
            {
                if copies.iter().any(|copy| self.blend(copy.text, upper) >= least) {
                    kept.push(*copies);
                }
            }
        }
        kept
    }

    pub fn vector(&self) -> &[f32] {
        match &self.query.ranking {
            Ranking::Vector(vector) | Ranking::Sum { vector, .. } => vector,
            _ => unreachable!("only vectors are swept"),
        }
    }

    /// Never falls as `vector` rises, so it turns bounds into bounds.
    #[inline]
    pub fn blend(&self, text: Score, vector: f32) -> Score {
        match self.query.ranking {
            Ranking::Sum { weights, .. } => score::sum(weights, text, Score::new(vector)),
            _ => Score::new(vector),
        }
    }
}
