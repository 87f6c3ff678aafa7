//! Takes the scored documents of one slice, and decides which of them the cutoff lets through.

use std::cell::Cell;

use tideline_model::{Qualifier, RankKey, Result, Score};

use super::Job;
use crate::shards::Segments;
use crate::top::{Found, reaches};

/// Documents are passed on in batches, so that threads seldom meet at the job's lock.
const MAX_BATCH: u32 = 256;
/// With more ties with the cutoff in a batch, their ids are compared here. The list of the best would drop the
/// losers too, but at a higher cost.
const MAX_UNCHECKED_TIES: usize = 8;
/// Once so many ties have lost, there are likely enough more that it pays to find out how far ids ascend.
const LOST_TIES_BEFORE_RUNS: u32 = 8;

/// Scoring code may leave a matching document out only if [`Self::admits`] refuses an upper bound
/// on its score. Then the floor is true.
pub struct Collector<'a> {
    job: &'a Job,
    segments: &'a Segments,
    segment: u32,
    cutoff: Option<RankKey>,
    batch: Vec<Found>,
    batch_size: usize,
    lost_ties: Cell<u32>,
    /// With this score, the documents from the first ordinal to before the second rank after a cutoff that it has had.
    lost_run: Cell<(Score, u32, u32)>,
}

impl<'a> Collector<'a> {
    pub fn new(job: &'a Job, segments: &'a Segments, segment: u32) -> Self {
        let batch_size = (job.query.limit / 2 + 1).min(MAX_BATCH) as usize;
        let (cutoff, lost_ties, lost_run) =
            (job.exchange(&[], segments), 0.into(), (Score::ZERO, 0, 0).into());
        Self { job, segments, segment, cutoff, batch: Vec::new(), batch_size, lost_ties, lost_run }
    }

    /// No score below this is admitted. One equal to it may be, by its id. It can fall again, but
    /// the floor covers every value that it ever had.
    #[inline]
    pub fn least_score(&self) -> Score {
        self.cutoff.as_ref().map_or(Score::new(f32::NEG_INFINITY), |cutoff| cutoff.score)
    }

    /// Whether the document would pass the cutoff with this score.
    #[inline]
    pub fn admits(&self, ordinal: u32, score: Score) -> bool {
        let Some(cutoff) = &self.cutoff else { return true };
        if score != cutoff.score {
            return score > cutoff.score;
        }
        let (lost_score, start, end) = self.lost_run.get();
        !(score == lost_score && (start..end).contains(&ordinal)) && self.wins_tie(cutoff, ordinal)
    }

    /// If not, neither does any later document of its run of ascending ids.
    fn wins_tie(&self, cutoff: &RankKey, ordinal: u32) -> bool {
        let wins = reaches(cutoff, cutoff.score, || self.id(ordinal));
        self.lost_ties.update(|lost| lost + u32::from(!wins));
        if !wins && self.lost_ties.get() > LOST_TIES_BEFORE_RUNS {
            let end = self.segments[self.segment as usize].end_of_ascending_ids(ordinal);
            self.lost_run.set((cutoff.score, ordinal, end));
        }
        wins
    }

    /// Whether the document would pass the cutoff, and would not be on an earlier page.
    #[inline]
    pub fn wants(&self, ordinal: u32, score: Score) -> bool {
        self.admits(ordinal, score) && !self.is_paged_past(ordinal, score)
    }

    /// In a listing, the ids up to this one are on earlier pages.
    pub fn last_listed_id(&self) -> &'a str {
        let own = |after: &'a RankKey| self.segments.qualifier(self.segment).own_bound(after.id.as_str());
        self.after().filter(|after| after.score == Score::ZERO).map_or("", own)
    }

    fn after(&self) -> Option<&'a RankKey> {
        self.job.query.after.as_ref()
    }

    /// Whether the document would rank at or before the query's `after` with this score.
    #[inline]
    fn is_paged_past(&self, ordinal: u32, score: Score) -> bool {
        self.after().is_some_and(|after| reaches(after, score, || self.id(ordinal)))
    }

    /// Takes a matching document, once, with its exact score.
    #[inline]
    pub fn offer(&mut self, ordinal: u32, score: Score) {
        if self.wants(ordinal, score) {
            self.batch.push(Found { score, segment: self.segment, ordinal });
            if self.batch.len() >= self.batch_size {
                self.flush();
            }
        }
    }

    /// Like [`Self::offer`], for documents of which most are known to reach [`Self::least_score`].
    #[inline]
    pub fn offer_all(&mut self, scored: impl Iterator<Item = (u32, Score)>) {
        let mut batch = std::mem::take(&mut self.batch);
        let segment = self.segment;
        let threshold = self.least_score();
        batch.extend(scored.map(|(ordinal, score)| Found { score, segment, ordinal }));
        if batch.iter().filter(|found| found.score == threshold).count() > MAX_UNCHECKED_TIES {
            batch.retain(|found| self.admits(found.ordinal, found.score));
        }
        if self.after().is_some() {
            batch.retain(|found| !self.is_paged_past(found.ordinal, found.score));
        }
        self.batch = batch;
    }

    /// Fetches the newest cutoff, or fails if the search is over. Long loops should call this.
    pub fn refresh(&mut self) -> Result<()> {
        self.flush();
        self.job.check_wanted()
    }

    fn flush(&mut self) {
        self.cutoff = self.job.exchange(&self.batch, self.segments);
        self.batch.clear();
    }

    fn id(&self, ordinal: u32) -> (Qualifier, &'a str) {
        self.segments.id(self.segment, ordinal)
    }
}
