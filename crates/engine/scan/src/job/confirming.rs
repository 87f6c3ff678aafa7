//! Scans for the best few documents when the filter has a phrase or proximity, and no count is wanted.
//!
//! Reading a document's positions costs far more than scoring it. So the plan holds candidates, which
//! only have the right words. They are scored first and confirmed best first, in batches. Each batch
//! raises the cutoff, and the positions of a candidate that falls below it are never read. Until there is a
//! cutoff, no score can spare any reading. So those batches are confirmed first, and only their matches are scored.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use tideline_index::SegmentView;
use tideline_model::{RankKey, Result, Score, score};
use tideline_postings::{DocSet, Matcher, Pacer, Steps, least_units};

use super::Job;
use super::collector::Collector;
use super::{listing, text};
use crate::filtering::{Passing, STEPS_PER_TURN};
use crate::plan::Slice;

/// A batch opens every term's list anew, so a smaller one would save nothing.
const LEAST_BATCH: usize = 16;
/// Candidates are scored until there are this many for each place in a batch.
const CONTENDERS_PER_BATCH: usize = 16;

/// A candidate that would rank above the cutoff if it matched.
type Contender = (u32, Score);

pub struct Confirming {
    /// A matcher for each segment. Where there is none, every candidate matches.
    matchers: Vec<Option<Arc<Matcher>>>,
    /// How many candidates have been checked, and how many matched. Their ratio says how large a batch must be to fill the list of hits.
    checked: AtomicU64,
    confirmed: AtomicU64,
    paused: Mutex<Vec<SliceScan>>,
}

/// The scan of one slice, which can stop between any two steps.
struct SliceScan {
    slice: Slice,
    /// The ordinals that have yet to be looked at.
    rest: Range<u32>,
    contenders: Vec<Contender>,
    /// The batch that is being confirmed, and the work of doing so.
    batch: Option<(Batch, Steps<Result<DocSet>>)>,
}

enum Batch {
    Scored(Vec<Contender>),
    /// The number of its candidates.
    Unscored(u32),
}

impl Confirming {
    /// `None` if there is nothing to confirm.
    pub fn new(passing: &[Passing]) -> Option<Self> {
        passing.iter().any(|it| it.unconfirmed.is_some()).then(|| Self {
            matchers: passing.iter().map(|it| it.unconfirmed.clone()).collect(),
            checked: AtomicU64::new(0),
            confirmed: AtomicU64::new(0),
            paused: Mutex::default(),
        })
    }

    /// Returns how many slices are begun and wait for a turn.
    pub fn take_turn<'a>(&self, job: &Job, next_slice: impl Fn() -> Option<&'a Slice>) -> Result<usize> {
        let mut current = None;
        for _ in 0..STEPS_PER_TURN {
            let begun = current.take().or_else(|| self.paused.lock().pop());
            let Some(mut scan) = begun.or_else(|| next_slice().map(SliceScan::new)) else { break };
            if scan.step(self, job)? {
                current = Some(scan);
            } else {
                job.count_scanned(&scan.slice, 0);
                job.report_progress();
            }
        }
        let mut paused = self.paused.lock();
        paused.extend(current);
        Ok(paused.len())
    }

    /// Enough to hold as many matches as the search returns, if they go on being as common as so far.
    fn batch_size(&self, limit: u32) -> usize {
        let checked_per_match =
            (self.checked.load(Relaxed) + 2) as f64 / (self.confirmed.load(Relaxed) + 1) as f64;
        ((f64::from(limit) * checked_per_match) as usize).max(LEAST_BATCH)
    }

    fn confirm(&self, job: &Job, segment: u32, candidates: DocSet) -> Steps<Result<DocSet>> {
        let shards = job.shards.clone();
        let matcher = self.matchers[segment as usize].clone();
        let mut pace = Pacer::within(&job.room);
        Steps::new(async move {
            let Some(matcher) = matcher else { return Ok(candidates) };
            let postings = shards.segments()?[segment as usize].postings();
            matcher.confirm(postings, candidates, &mut pace).await
        })
    }
}

impl SliceScan {
    fn new(slice: &Slice) -> Self {
        Self { slice: slice.clone(), rest: slice.passing.bounds(), contenders: Vec::new(), batch: None }
    }

    /// Returns whether there is more to do.
    fn step(&mut self, shared: &Confirming, job: &Job) -> Result<bool> {
        let mut collector = Collector::new(job, job.segments(), self.slice.segment);
        if self.batch.is_none() {
            self.begin_batch(shared, job, &collector)?;
        }
        if let Some((batch, work)) = &mut self.batch
            && let Some(matching) = work.step().transpose()?
        {
            let (segment, confirmed) = (self.slice.segment, matching.len());
            let checked = match batch {
                Batch::Scored(batch) => {
                    collector
                        .offer_all(batch.iter().copied().filter(|&(ordinal, _)| matching.contains(ordinal)));
                    batch.len() as u64
                }
                &mut Batch::Unscored(candidates) => {
                    let lists = job.lists_of(segment)?;
                    text::offer_scores(job.scorer(segment, &lists, &matching, confirmed)?, &mut collector)?;
                    candidates.into()
                }
            };
            shared.checked.fetch_add(checked, Relaxed);
            shared.confirmed.fetch_add(confirmed.into(), Relaxed);
            collector.refresh()?;
            job.tightest_cutoff();
            self.batch = None;
        }
        Ok(self.batch.is_some() || !self.contenders.is_empty() || !self.rest.is_empty())
    }

    fn begin_batch(&mut self, shared: &Confirming, job: &Job, collector: &Collector) -> Result<()> {
        let size = shared.batch_size(job.query.limit);
        let is_unbounded = job.query.ranking.text().is_some() && collector.least_score() <= Score::ZERO;
        if is_unbounded && self.contenders.is_empty() {
            let candidates = self.take_unscored(size);
            self.batch = Some((
                Batch::Unscored(candidates.len()),
                shared.confirm(job, self.slice.segment, candidates),
            ));
        } else if let batch = self.next_batch(job, collector, size)?
            && !batch.is_empty()
        {
            let work = shared.confirm(job, self.slice.segment, batch.iter().map(|it| it.0).collect());
            self.batch = Some((Batch::Scored(batch), work));
        }
        Ok(())
    }

    /// Takes about `size` of the next candidates, or all if few would be left.
    fn take_unscored(&mut self, size: usize) -> DocSet {
        let share = size as f64 / f64::from(self.candidates_left());
        let length = if share < 0.5 { (share * self.rest.len() as f64).ceil() as u32 } else { u32::MAX };
        let taken = self.rest.start..self.rest.end.min(self.rest.start.saturating_add(length));
        self.rest.start = taken.end;
        self.slice.passing.within(taken)
    }

    /// About how many candidates have yet to be looked at.
    fn candidates_left(&self) -> u32 {
        (self.slice.share_passing() * self.rest.len() as f64) as u32
    }

    /// Takes the best `size` of the contenders, or all if few would be left.
    fn next_batch(&mut self, job: &Job, collector: &Collector, size: usize) -> Result<Vec<Contender>> {
        let segment = &job.segments()[self.slice.segment as usize];
        self.contenders.retain(|&(ordinal, score)| collector.admits(ordinal, score));
        if self.contenders.is_empty() && !self.rest.is_empty() {
            match job.query.ranking.text() {
                Some(_) => self.score_more(job, collector, size.saturating_mul(CONTENDERS_PER_BATCH))?,
                None => self.list_more(segment, collector, size),
            }
        }
        if self.contenders.len() <= size.saturating_mul(2) {
            return Ok(std::mem::take(&mut self.contenders));
        }
        let worst_first = |a: &Contender, b: &Contender| match a.1 == b.1 {
            true => RankKey::compare((b.1, segment.id(b.0)), (a.1, segment.id(a.0))),
            false => a.1.cmp(&b.1),
        };
        let left = self.contenders.len() - size;
        self.contenders.select_nth_unstable_by(left, worst_first);
        Ok(self.contenders.split_off(left))
    }

    fn score_more(&mut self, job: &Job, collector: &Collector, enough: usize) -> Result<()> {
        let (lists, rest) = (job.lists_of(self.slice.segment)?, self.slice.passing.within(self.rest.clone()));
        let mut scorer = job.scorer(self.slice.segment, &lists, &rest, self.candidates_left())?;
        while self.contenders.len() < enough
            && let Some((window, scored)) = scorer.next_window(least_units(collector.least_score()))
        {
            let scored = scored.iter().map(|found| (found.ordinal, score::text(found.units)));
            self.contenders.extend(scored.filter(|&(ordinal, score)| collector.wants(ordinal, score)));
            self.rest.start = window.end;
        }
        Ok(())
    }

    fn list_more(&mut self, segment: &SegmentView, collector: &Collector, enough: usize) {
        while !self.rest.is_empty() && self.contenders.len() < enough {
            let next = listing::next_wanted(segment, &self.slice, self.rest.start, collector);
            self.contenders.extend(next.map(|ordinal| (ordinal, Score::ZERO)));
            self.rest.start = next.map_or(self.rest.end, |ordinal| ordinal + 1);
        }
    }
}
