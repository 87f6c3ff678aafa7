//! One search of some of a node's shards, shared by the threads that work on it.
//!
//! The submodules scan a slice for each kind of ranking, and hand what they find to a `Collector`.

mod best_texts;
mod collector;
mod confirming;
mod copies;
mod exact;
mod listing;
mod parking;
mod required;
mod rescore;
mod scout;
mod sorted;
mod sweep;
mod term_counts;
mod text;
mod tiny;
mod unswept;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tideline_index::SegmentView;
use tideline_kernels::{prefetch_to_write, prefetch_whole};
use tideline_model::{
    Advisor, Error, ErrorCode, Held, RankKey, Ranking, Result, Room, ShardHits, ShardQuery,
};
use tideline_postings::DocSet;
use tideline_scheduler::{Lane, RequestContext};
use tideline_vectors::RotatedQueries;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::filtering::{Filtering, Passing, Progress, bytes_of};
use crate::plan::{Plan, Slice, TEXT_SLICE_FACTOR};
use crate::settings::Settings;
use crate::shards::{Segments, Shards};
use crate::top::{Found, Top};
use best_texts::{BestTextSearch, BestTexts};
use collector::Collector;
use confirming::Confirming;
use copies::{Aside, CopyScan};
use parking::Parking;
use required::Required;
use rescore::RescoreQueue;
use sorted::SortedTop;
use sweep::sweep;
pub use sweep::{Sweep, Swept};
use text::TextSide;

const SMALL_SLICES_AT_ONCE: usize = 16;
/// With more terms, a search takes too long to be tiny.
const MAX_FEW_TERMS: usize = 32;
/// With more, looking up its survivors' texts would hold up the others in a sweep for longer than the sweep itself does.
const MAX_SHARED_TERMS: usize = 128;
/// With more, one slice takes too long for a short turn.
const MAX_SHORT_TURN_TERMS: usize = 256;
/// A search for so many hits by vector soon uses more time than a short request may.
const LEAST_LONG_HITS: u64 = 4096;
/// A slice in a plan that has doubled, and among those that wait for a shared sweep.
const SLICE_BYTES: usize = 3 * size_of::<Slice>();

/// What a job needs after a turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Next {
    /// This many more turns could begin at once. With 0, this thread is done with the job.
    Turns(usize),
    /// Its slices are to be swept in a scan that it shares with other jobs.
    SharedScan,
}

pub struct Outcome {
    /// One for each shard.
    pub answers: Vec<ShardHits>,
    /// Likewise, if the job [counts terms](Job::counts_terms).
    pub term_counts: Vec<Vec<u32>>,
    pub vectors_read: u64,
}

pub struct Job {
    /// Unless it counts, its filter lacks the terms that are [`Required`] of the scorer instead.
    pub query: Arc<ShardQuery>,
    /// Whether it takes too little time to be worth a change of threads.
    pub is_tiny: bool,
    /// Whether its outcome says what each hit's text score is made of.
    pub counts_terms: bool,
    /// Whether the node was [crowded](Settings::crowd_per_thread) when it came.
    pub is_crowded: bool,
    pub shards: Arc<Shards>,
    pub settings: Settings,
    pub context: Arc<RequestContext>,
    /// The runtime of the task that waits for the answer.
    pub runtime: Handle,
    pub rescore_queue: Mutex<RescoreQueue>,
    pub rotated: RotatedQueries,
    pub parking: Parking,
    advisor: Arc<dyn Advisor>,
    /// The job's place among the engine's searches. The job holds it, and not the caller, since a job that
    /// was given up still waits in the queue.
    place: OwnedSemaphorePermit,
    reply: oneshot::Sender<Result<Outcome>>,
    filtering: Filtering,
    text_side: TextSide,
    /// It comes after the filter, and is here between its turns.
    paused_copy_scan: Mutex<Option<Box<CopyScan>>>,
    /// A weighted sum finds these after its filter, and before its plan.
    best_text_search: OnceLock<BestTextSearch>,
    best_texts: OnceLock<BestTexts>,
    plan: OnceLock<Plan>,
    /// The memory of the plan, and of the sets of documents that its slices share.
    held_for_plan: OnceLock<Held>,
    /// It is set before the plan if the plan's slices hold only candidates for the filter, and then scans them.
    confirming: OnceLock<Confirming>,
    next_slice: AtomicUsize,
    /// How many of the documents that pass the filter are in slices that it has taken, and how many have been scanned.
    begun: AtomicU64,
    scanned: AtomicU64,
    /// The number of matches in each shard.
    matches: Vec<AtomicU64>,
    top: Mutex<Top>,
    /// A sorted listing uses this in place of `top`.
    sorted: Mutex<SortedTop>,
    failure: OnceLock<Error>,
    room: Room,
}

impl Job {
    pub fn new(
        shards: Shards,
        query: ShardQuery,
        advisor: Arc<dyn Advisor>,
        settings: Settings,
        room: Room,
        place: OwnedSemaphorePermit,
        reply: oneshot::Sender<Result<Outcome>>,
    ) -> Self {
        let shards = Arc::new(shards);
        let required = Required::of(&query);
        // The lists of required terms are fetched with the ranking's, so a thread never waits for those.
        let is_plain = tiny::is_plain(required.as_ref().map_or(&query.filter, |it| &it.rest).as_ref());
        let (query, required) = match required {
            Some(Required { terms, .. }) if query.count => (Arc::new(query), terms),
            Some(Required { terms, rest }) => (Arc::new(ShardQuery { filter: rest, ..query }), terms),
            None => (Arc::new(query), Vec::new()),
        };
        Self {
            is_tiny: is_plain && tiny::is_short(&shards, &query, &required),
            counts_terms: false,
            is_crowded: false,
            text_side: TextSide::new(&query, required, &room),
            paused_copy_scan: Mutex::default(),
            best_text_search: OnceLock::new(),
            best_texts: OnceLock::new(),
            filtering: Filtering::new(shards.clone(), query.clone(), settings, room.clone()),
            rescore_queue: Mutex::new(RescoreQueue::new(query.limit, &room)),
            rotated: RotatedQueries::default(),
            parking: Parking::default(),
            top: Mutex::new(Top::new(query.limit)),
            sorted: Mutex::new(SortedTop::within(&room)),
            matches: shards.views.iter().map(|_| AtomicU64::new(0)).collect(),
            context: RequestContext::current(),
            runtime: Handle::current(),
            query,
            shards,
            advisor,
            settings,
            room,
            place,
            reply,
            plan: OnceLock::new(),
            held_for_plan: OnceLock::new(),
            confirming: OnceLock::new(),
            next_slice: AtomicUsize::new(0),
            begun: AtomicU64::new(0),
            scanned: AtomicU64::new(0),
            failure: OnceLock::new(),
        }
    }

    pub fn lane(&self) -> Lane {
        if self.terms() > MAX_SHORT_TURN_TERMS { Lane::Long } else { Lane::Short }
    }

    /// Does a bounded amount of work. The first turn must end before another begins.
    pub fn take_turn(&self) -> Next {
        self.or_fail(self.work()).unwrap_or(Next::Turns(0))
    }

    /// An error ends the job: its other threads stop, and it is the answer.
    pub fn or_fail<T>(&self, result: Result<T>) -> Option<T> {
        result.map_err(|error| self.fail(error)).ok()
    }

    fn fail(&self, error: Error) {
        _ = self.failure.set(error);
        self.parking.give_up();
    }

    pub fn plan(&self) -> &Plan {
        self.plan.get().expect("slices come from the plan")
    }

    pub fn segments(&self) -> &Segments {
        self.shards.segments().expect("the plan was made from them")
    }

    /// Starts to fetch what a sweep needs of the job itself. The last sweep has pushed that out of this core's
    /// cache, and the others have written to it.
    pub fn prefetch(&self) {
        prefetch_to_write(self);
    }

    /// The second step of [`Self::prefetch`], for what the job points to.
    pub fn prefetch_parts(&self, slice: &Slice) {
        prefetch_whole(slice);
        prefetch_whole(&*self.query);
        prefetch_whole(&*self.advisor);
        self.rotated.prefetch();
    }

    pub fn abandon(&self) {
        self.fail(Error::new(ErrorCode::Incomplete, "the scan panicked"));
    }

    /// Sends the answer, once every turn has ended.
    pub fn finish(self) {
        let outcome = self.outcome();
        drop(self.place);
        _ = self.reply.send(outcome);
    }

    fn outcome(&self) -> Result<Outcome> {
        self.check_wanted()?;
        let segments = self.shards.segments()?;
        let is_whole = self.plan.get().is_some_and(|plan| self.scanned.load(Relaxed) == plan.documents);
        assert!(
            is_whole && self.rescore_queue.lock().is_settled(),
            "a job ends only when all its work is done"
        );
        let mut top = self.top.lock();
        let (hits, floor) = match &self.query.ranking {
            Ranking::Sorted(sort) => {
                std::mem::take(&mut *self.sorted.lock()).finish(sort, self.query.limit, self.matches.len())
            }
            _ => {
                let _keys = self.room.hold(top.bytes_to_finish(segments))?;
                top.finish(self.advisor.cutoff(), &self.shards, segments)
            }
        };
        let term_counts = if self.counts_terms { self.term_counts(top.found())? } else { Vec::new() };
        let counts = self.matches.iter().map(|it| self.query.count.then_some(it.load(Relaxed)));
        let answer = |(hits, count)| ShardHits { hits, floor: floor.clone(), count };
        let answers = hits.into_iter().zip(counts).map(answer).collect();
        let vectors_read = self.rescore_queue.lock().taken();
        self.note_reads(vectors_read);
        Ok(Outcome { answers, term_counts, vectors_read: vectors_read as u64 })
    }

    pub fn check_wanted(&self) -> Result<()> {
        if let Some(failure) = self.failure.get() {
            return Err(failure.clone());
        }
        if self.reply.is_closed() || self.advisor.is_cancelled() {
            return Err(cancelled());
        }
        Ok(())
    }

    /// Takes in newly found candidates and gives out the cutoff.
    pub fn exchange(&self, found: &[Found], segments: &Segments) -> Option<RankKey> {
        // Candidates with a vector have been reported already, by their estimates.
        if !found.is_empty() && !self.has_vector() {
            self.advisor.report(&mut found.iter().map(|found| found.score), self.share_begun());
        }
        let advice = self.advisor.cutoff();
        let mut top = self.top.lock();
        top.add(found, segments);
        top.cutoff(advice)
    }

    /// Like [`Self::exchange`], but first spends time on making the cutoff as high as it can be.
    pub fn tightest_cutoff(&self) -> Option<RankKey> {
        self.top.lock().trim(self.segments());
        self.exchange(&[], self.segments())
    }

    pub fn count_scanned(&self, slice: &Slice, matches: u64) {
        self.count_matches_in(slice.segment, matches);
        self.scanned.fetch_add(slice.documents.into(), Relaxed);
    }

    fn count_matches_in(&self, segment: u32, matches: u64) {
        if matches > 0 {
            self.matches[self.shards.owner(segment)].fetch_add(matches, Relaxed);
        }
    }

    pub fn report_progress(&self) {
        self.advisor.report(&mut std::iter::empty(), self.share_begun());
    }

    /// Exactly 1 once all slices are scanned, and less before.
    pub fn share_scanned(&self) -> f64 {
        self.scanned.load(Relaxed) as f64 / self.plan().documents.max(1) as f64
    }

    /// Candidates are reported before their slice has ended, and a prediction must not take them to come from less.
    fn share_begun(&self) -> f32 {
        (self.begun.load(Relaxed) as f64 / self.plan().documents.max(1) as f64) as f32
    }

    pub fn has_vector(&self) -> bool {
        matches!(self.query.ranking, Ranking::Vector(_) | Ranking::Sum { .. })
    }

    fn is_sorted(&self) -> bool {
        matches!(self.query.ranking, Ranking::Sorted(_))
    }

    fn has_many_terms(&self) -> bool {
        self.terms() > MAX_FEW_TERMS
    }

    fn terms(&self) -> usize {
        self.query.ranking.text().map_or(0, |text| text.terms.len())
    }

    fn work(&self) -> Result<Next> {
        self.check_wanted()?;
        if self.plan.get().is_none() {
            let passing = match self.prepare()? {
                Progress::Turns(turns) => return Ok(Next::Turns(turns)),
                Progress::Done(passing) => passing,
            };
            if let Some(confirming) = Confirming::new(&passing) {
                assert!(self.confirming.set(confirming).is_ok(), "one turn ends the filtering");
            }
            let mut plan = self.plan_for(passing)?;
            self.best_texts.get().into_iter().for_each(|texts| texts.deal_to(&mut plan.slices));
            // A predicted cutoff relies on each node's beginning at a random slice.
            let first = self.advisor.seed() as usize % plan.slices.len().max(1);
            plan.slices.rotate_left(first);
            let sweeps =
                self.has_vector() && !plan.slices.iter().all(|it| self.skips_sweep(it, plan.documents));
            if sweeps && let Some(scouted) = self.scout(&plan) {
                self.speculate(scouted);
            }
            let is_shared = sweeps && self.may_share(plan.documents);
            // This is set before the plan, since a turn that was queued for the filter may begin at any time.
            self.next_slice.store(if is_shared { plan.slices.len() } else { 0 }, Relaxed);
            assert!(self.plan.set(plan).is_ok(), "one turn ends the filtering");
            self.start_round_if_no_slices();
            if is_shared {
                // Among short requests, it would lead a thin pass while older ones of its kind still read their vectors.
                if self.plan().documents.min(self.query.limit.into()) >= LEAST_LONG_HITS {
                    self.context.expect_long();
                }
                return Ok(Next::SharedScan);
            }
        }
        if let Some(confirming) = self.confirming.get() {
            let paused = confirming.take_turn(self, || self.take_slice())?;
            return Ok(Next::Turns(paused + self.slices_left()));
        }
        // Small pieces share a turn, so that a tiny shard needs only one.
        let mut documents = 0;
        while documents < self.turn_documents() {
            if let Some(cost) = self.rescore_some()? {
                documents += cost;
            } else if let slices @ [_, ..] = self.take_small_slices() {
                self.scan(slices)?;
                documents += slices.iter().map(|slice| slice.documents).sum::<u32>();
            } else {
                break;
            }
        }
        Ok(Next::Turns(self.slices_left() + self.rescore_queue.lock().turns_due()))
    }

    /// Sets copies aside, cuts the other documents into slices, and reserves the memory of both.
    fn plan_for(&self, mut passing: Vec<Passing>) -> Result<Plan> {
        let aside = self.set_copies_aside(&mut passing)?;
        let sets = passing.iter().zip(self.shards.segments()?.iter());
        let set_bytes = sets.map(|(it, segment)| bytes_of(&it.documents, segment));
        let set_bytes: usize = set_bytes.chain(aside.iter().map(Aside::bytes)).sum();
        self.keep_aside(aside);
        let is_wide = |documents| self.is_crowded && self.may_share(documents);
        let plan = Plan::new(&self.shards, &self.query, &self.settings, passing, is_wide)?;
        let mut held = self.filtering.take_held();
        held.grow_to(set_bytes + SLICE_BYTES * plan.slices.len())?;
        _ = self.held_for_plan.set(held);
        Ok(plan)
    }

    /// Whether its sweeps of so many documents may be shared. A small scan would wait longer for others than it takes
    /// alone, and one with many terms, or one that streams planes from the disk, would hold the others up.
    fn may_share(&self, documents: u64) -> bool {
        self.settings.threads > 0
            && documents >= self.turn_documents().into()
            && self.terms() <= MAX_SHARED_TERMS
            && !self.may_stream()
    }

    /// A turn of the work that comes before the plan.
    fn prepare(&self) -> Result<Progress> {
        if self.fetch_lists()? {
            return Ok(Progress::Turns(0));
        }
        if let Some(search) = self.best_text_search.get() {
            return search.take_turn(self);
        }
        let paused = self.paused_copy_scan.lock().take();
        let progress = match paused {
            Some(scan) => scan.take_turn(self)?,
            None => match self.filter()? {
                Progress::Done(passing) if self.has_vector() => {
                    CopyScan::new(self, passing)?.take_turn(self)?
                }
                progress => progress,
            },
        };
        match (progress, &self.query.ranking) {
            (Progress::Done(passing), Ranking::Sum { .. }) => {
                let search = || BestTextSearch::new(passing, self.settings.slice_rows, &self.room);
                self.best_text_search.get_or_init(search).take_turn(self)
            }
            (progress, _) => Ok(progress),
        }
    }

    fn filter(&self) -> Result<Progress> {
        let at_once = self.shards.in_one_cluster(self.query.filter.as_ref()).filter(|_| !self.is_sorted());
        let passing = |set: &DocSet| Passing { documents: set.clone(), unconfirmed: None };
        match at_once {
            Some(sets) => Ok(Progress::Done(sets.iter().map(passing).collect())),
            None => self.filtering.take_turn(),
        }
    }

    fn take_slice(&self) -> Option<&Slice> {
        self.plan().slices.get(self.next_slice.fetch_add(1, Relaxed)).inspect(|slice| self.count_begun(slice))
    }

    fn count_begun(&self, slice: &Slice) {
        self.begun.fetch_add(slice.documents.into(), Relaxed);
    }

    /// Takes the next slice. If that one is small, it also takes some small ones that follow it.
    fn take_small_slices(&self) -> &[Slice] {
        let slices = &self.plan().slices;
        let small = self.turn_documents() / SMALL_SLICES_AT_ONCE as u32;
        // Their terms are all looked up at once.
        let most = if self.terms() > MAX_SHORT_TURN_TERMS { 1 } else { SMALL_SLICES_AT_ONCE };
        let end_from = |start: usize| {
            let next = slices.get(start..)?.iter().take(most);
            let count = next.take_while(|slice| slice.documents <= small).count().max(1);
            Some(start + count).filter(|&end| end <= slices.len())
        };
        let taken = self.next_slice.fetch_update(Relaxed, Relaxed, end_from).ok();
        let taken = taken.and_then(|start| slices.get(start..end_from(start)?)).unwrap_or_default();
        taken.iter().for_each(|slice| self.count_begun(slice));
        taken
    }

    fn slices_left(&self) -> usize {
        self.plan().slices.len().saturating_sub(self.next_slice.load(Relaxed))
    }

    fn turn_documents(&self) -> u32 {
        let is_text = matches!(self.query.ranking, Ranking::Text(_));
        (self.settings.slice_rows * if is_text { TEXT_SLICE_FACTOR } else { 1 }).div_ceil(2)
    }

    fn scan(&self, slices: &[Slice]) -> Result<()> {
        match &self.query.ranking {
            Ranking::Vector(_) | Ranking::Sum { .. } => slices.iter().try_for_each(|slice| {
                if !(self.skips_sweep(slice, self.plan().documents) && self.score_unswept(slice)?) {
                    let mut queries = sweep(self, slice).into_iter();
                    queries.try_for_each(|(query, output)| query.deliver(output).map(drop))?;
                }
                self.check_wanted()
            }),
            Ranking::Sorted(sort) => slices.iter().try_for_each(|slice| {
                self.count_scanned(slice, sorted::scan(self, sort, slice, &self.sorted)?);
                self.check_wanted()
            }),
            Ranking::Listing => slices.iter().try_for_each(|slice| {
                self.collect(slice, |segment, collector| Ok(listing::scan(segment, slice, collector)))
            }),
            Ranking::Text(text) => self.scan_texts(text, slices),
        }
    }

    /// `scan` offers the slice's documents, and returns how many match.
    fn collect(
        &self,
        slice: &Slice,
        scan: impl FnOnce(&SegmentView, &mut Collector) -> Result<u64>,
    ) -> Result<()> {
        let mut collector = Collector::new(self, self.segments(), slice.segment);
        let matches = scan(&self.segments()[slice.segment as usize], &mut collector)?;
        collector.refresh()?;
        self.count_scanned(slice, matches);
        self.report_progress();
        Ok(())
    }
}

fn cancelled() -> Error {
    Error::new(ErrorCode::Incomplete, "the search was cancelled")
}
