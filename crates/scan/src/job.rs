//! One search of one shard, shared by the threads that work on it.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tideline_index::{SegmentView, View};
use tideline_model::{Advisor, Error, ErrorCode, RankKey, Ranking, Result, ShardHits, ShardQuery};
use tideline_postings::{DocSet, Scorer};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::collector::Collector;
use crate::plan::{Plan, Slice};
use crate::top::{Found, Top};
use crate::vector::Vectors;
use crate::{Settings, listing, sum, text, vector};

pub struct Job {
    pub query: ShardQuery,
    view: View,
    advisor: Arc<dyn Advisor>,
    settings: Settings,
    /// Held here and not by the caller, since a job that was given up still waits in the queue.
    place: OwnedSemaphorePermit,
    reply: oneshot::Sender<Result<ShardHits>>,
    plan: OnceLock<Plan>,
    next_slice: AtomicUsize,
    /// Of the documents that pass the filter.
    scanned: AtomicU64,
    matches: AtomicU64,
    top: Mutex<Top>,
    failure: OnceLock<Error>,
}

impl Job {
    pub fn new(
        view: View,
        query: ShardQuery,
        advisor: Arc<dyn Advisor>,
        settings: Settings,
        place: OwnedSemaphorePermit,
        reply: oneshot::Sender<Result<ShardHits>>,
    ) -> Self {
        Self {
            top: Mutex::new(Top::new(query.limit)),
            query,
            view,
            advisor,
            settings,
            place,
            reply,
            plan: OnceLock::new(),
            next_slice: AtomicUsize::new(0),
            scanned: AtomicU64::new(0),
            matches: AtomicU64::new(0),
            failure: OnceLock::new(),
        }
    }

    /// Does a bounded amount of work, and returns how many slices nobody has started. The first
    /// turn must end before another begins.
    pub fn take_turn(&self) -> usize {
        self.scan_slices().unwrap_or_else(|error| {
            _ = self.failure.set(error);
            0
        })
    }

    pub fn abandon(&self) {
        _ = self.failure.set(Error::new(ErrorCode::Incomplete, "the scan panicked"));
    }

    /// Sends the answer, once every turn has ended.
    pub fn finish(self) {
        let answer = self.check_wanted().and_then(|()| self.view.segments()).map(|segments| {
            let (hits, floor) = self.top.into_inner().finish(self.advisor.cutoff(), segments);
            ShardHits { hits, floor, count: self.query.count.then_some(self.matches.into_inner()) }
        });
        drop(self.place);
        _ = self.reply.send(answer);
    }

    pub fn check_wanted(&self) -> Result<()> {
        if let Some(failure) = self.failure.get() {
            return Err(failure.clone());
        }
        if self.reply.is_closed() || self.advisor.is_cancelled() {
            return Err(Error::new(ErrorCode::Incomplete, "the search was cancelled"));
        }
        Ok(())
    }

    /// Takes in newly found candidates and gives out the cutoff.
    pub fn exchange(&self, found: &[Found], segments: &[SegmentView]) -> Option<RankKey> {
        if !found.is_empty() {
            self.advisor.report(&mut found.iter().map(|found| found.place(segments)), self.share_done());
        }
        let advice = self.advisor.cutoff();
        let mut top = self.top.lock();
        top.add(found, segments);
        top.cutoff(advice)
    }

    fn share_done(&self) -> f32 {
        self.plan.get().map_or(0.0, |plan| self.scanned.load(Relaxed) as f32 / plan.documents.max(1) as f32)
    }

    /// Small slices share a turn, so that a tiny shard needs only one.
    fn scan_slices(&self) -> Result<usize> {
        self.check_wanted()?;
        let segments = self.view.segments()?;
        let plan = match self.plan.get() {
            Some(plan) => plan,
            None => {
                let plan =
                    Plan::new(&self.view, &self.query, self.settings.slice_rows, || self.check_wanted())?;
                self.plan.get_or_init(|| plan)
            }
        };
        let mut documents = 0;
        while documents < self.settings.slice_rows.div_ceil(2) {
            let Some(slice) = plan.slices.get(self.next_slice.fetch_add(1, Relaxed)) else { break };
            self.scan(plan, slice, segments)?;
            documents += slice.documents;
        }
        Ok(plan.slices.len().saturating_sub(self.next_slice.load(Relaxed)))
    }

    fn scan(&self, plan: &Plan, slice: &Slice, segments: &[SegmentView]) -> Result<()> {
        let mut collector = Collector::new(self, segments, slice.segment);
        let matches = self.score(plan, slice, &segments[slice.segment as usize], &mut collector)?;
        collector.refresh()?;
        self.matches.fetch_add(matches, Relaxed);
        self.scanned.fetch_add(slice.documents.into(), Relaxed);
        self.advisor.report(&mut std::iter::empty(), self.share_done());
        Ok(())
    }

    /// Returns the number of matches, if the query asks for it.
    fn score(
        &self,
        plan: &Plan,
        slice: &Slice,
        segment: &SegmentView,
        collector: &mut Collector,
    ) -> Result<u64> {
        let scorer = |text| Scorer::new(segment.postings(), text, &plan.bm25);
        let vectors = |vector| Vectors::new(self.settings.isa, segment, slice, vector);
        let with_text = |text| segment.postings().holding_any(text, &slice.passing);
        let count =
            |matching: &dyn Fn() -> DocSet| if self.query.count { matching().len().into() } else { 0 };
        match &self.query.ranking {
            Ranking::Listing => Ok(listing::scan(segment, slice, collector)),
            Ranking::Vector(vector) => vector::scan(&vectors(vector), slice, collector),
            Ranking::Text(text) => {
                text::scan(scorer(text), slice, collector)?;
                Ok(count(&|| with_text(text)))
            }
            Ranking::Sum { text, vector, weights } => {
                let vectors = vectors(vector);
                sum::scan(scorer(text), &vectors, *weights, slice, collector)?;
                Ok(count(&|| with_text(text).or(&vectors.matching(slice))))
            }
        }
    }
}
