//! Finds the documents that pass a job's filter, in short turns that several threads can take at once.
//!
//! The work is a stack of tasks. A segment's task applies the attributes and looks the words up. It then
//! becomes a task for each long stretch of the segment, to find the candidates there. Each of those becomes
//! a task for every few thousand candidates, to read their positions. A turn runs a worker, which takes
//! tasks until the turn is over, and is then put aside in the middle of whatever it was doing.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tideline_index::{SegmentView, Selection, Sieve};
use tideline_model::{Digest, Filter, Held, Ranking, Result, Room, ShardQuery, Sort};
use tideline_postings::{DocSet, Matcher, Pacer, Steps};

use crate::settings::Settings;
use crate::shards::{Segments, Shards};

/// A step takes about 0.2 ms.
pub const STEPS_PER_TURN: usize = 6;
/// Each task opens every term's list anew, so they must not be too small. A stretch has the rows of this
/// many slices of vectors, and a task that reads positions has about half a slice of candidates.
const SLICES_PER_STRETCH: u32 = 16;
/// Small segments share a task, up to the rows of this many slices.
const SLICES_SIFTED_TOGETHER: u64 = 2;
/// A job keeps matchers for its scan until they take this much. Further segments have their positions read at once.
const MOST_KEPT_BYTES: usize = 4 << 20;

/// One segment's documents that pass the filter.
#[derive(Clone, Default)]
pub struct Passing {
    pub documents: DocSet,
    /// If there is one, the documents are only candidates, and pass if it confirms them.
    pub unconfirmed: Option<Arc<Matcher>>,
}

impl Passing {
    /// Has the segment remember this, for the search's other rounds and later pages.
    fn leave_with(&self, segment: &SegmentView, filter: Digest) {
        match self.unconfirmed {
            None => segment.remember_passing(filter, &self.documents),
            Some(_) => segment.remember_candidates(filter, &self.documents),
        }
    }
}

/// The memory that a set of the segment's documents keeps alive. One that the segment remembers counts too, since the
/// segment may forget it at any time.
pub fn bytes_of(documents: &DocSet, segment: &SegmentView) -> usize {
    if documents.is_range() || documents.is_same_as(&segment.visible().within(documents.bounds())) {
        return 0;
    }
    documents.own_bytes().max(documents.bounds().len() / 8)
}

pub enum Progress {
    /// This many more turns could begin at once. If it is 0, other threads are doing all that is left.
    Turns(usize),
    /// The result for each segment. Only one turn returns this.
    Done(Vec<Passing>),
}

pub struct Filtering {
    shared: Arc<Shared>,
    paused: Mutex<Vec<Worker>>,
}

/// A worker that does the last task ends with the result, and any other with `None`.
type Worker = Steps<Result<Option<Vec<Passing>>>>;

struct Shared {
    shards: Arc<Shards>,
    query: Arc<ShardQuery>,
    /// What the segments remember the filter by.
    digest: OnceLock<Option<Digest>>,
    slice_rows: u32,
    room: Room,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The segments from this one on have yet to be begun.
    next_segment: usize,
    /// These go first, so that few matchers are in memory at once.
    stretches: Vec<Stretch>,
    tasks_running: usize,
    /// By segment. A segment with several stretches is completed from `matched` at the end.
    passing: Vec<Passing>,
    matched: Vec<(usize, DocSet)>,
    /// The segments that did not remember their result.
    evaluated: Vec<usize>,
    /// The memory of the matchers that are kept. Small ones reserve nothing by themselves.
    kept: Held,
    /// The memory of the sets that have been found.
    found: Held,
}

enum Task {
    /// One segment, or some small ones.
    Segments(Range<usize>),
    Stretch(Stretch),
}

struct Stretch {
    segment: usize,
    documents: DocSet,
    /// Whether the documents are known to have the words, so that only positions are left to read.
    are_candidates: bool,
    matcher: Arc<Matcher>,
}

impl Filtering {
    pub fn new(shards: Arc<Shards>, query: Arc<ShardQuery>, settings: Settings, room: Room) -> Self {
        let state = State { kept: room.held(), found: room.held(), ..State::default() };
        let (digest, state) = (OnceLock::new(), Mutex::new(state));
        let shared = Shared { shards, query, digest, slice_rows: settings.slice_rows, room, state };
        Self { shared: Arc::new(shared), paused: Mutex::default() }
    }

    /// The reservation for the result. Only the turn that has got that may take it.
    pub fn take_held(&self) -> Held {
        std::mem::take(&mut self.shared.state.lock().found)
    }

    /// The first turn must end before another begins.
    pub fn take_turn(&self) -> Result<Progress> {
        let segments = self.shared.shards.segments()?;
        if !self.shared.has_work(segments) {
            let all =
                segments.iter().map(|it| Passing { documents: it.visible().clone(), unconfirmed: None });
            return Ok(Progress::Done(all.collect()));
        }
        let paused = self.paused.lock().pop();
        let mut worker = paused.unwrap_or_else(|| Steps::new(self.shared.clone().work()));
        match (0..STEPS_PER_TURN).find_map(|_| worker.step()).transpose()? {
            Some(Some(passing)) => return Ok(Progress::Done(passing)),
            Some(None) => {}
            None => self.paused.lock().push(worker),
        }
        let paused = self.paused.lock().len();
        let state = self.shared.state.lock();
        Ok(Progress::Turns(paused + state.stretches.len() + segments.len() - state.next_segment))
    }
}

impl Shared {
    async fn work(self: Arc<Self>) -> Result<Option<Vec<Passing>>> {
        let segments = self.shards.segments()?;
        let pace = &mut Pacer::within(&self.room);
        let everything = Filter::And(Vec::new());
        let filter = self.query.filter.as_ref().unwrap_or(&everything);
        let is_shared = || !segments.are_qualified() || !filter.differs_by_collection();
        let digest =
            *self.digest.get_or_init(|| is_shared().then(|| SegmentView::digest_to_remember(filter))?);
        let mut sieve = Sieve::of(Some(filter));
        while let Some(task) = self.begin_task(segments) {
            let mut state = match task {
                Task::Segments(places) => {
                    let mut left = Vec::from_iter(places.map(|place| (place, &segments[place])));
                    sieve.sift(&mut left, pace).await;
                    for (segment, _) in left {
                        self.begin_segment(segments, segment, (filter, digest), pace).await?;
                    }
                    self.state.lock()
                }
                Task::Stretch(mut stretch) => {
                    let postings = segments[stretch.segment].postings();
                    let documents = stretch.documents;
                    stretch.documents = match stretch.are_candidates {
                        true => stretch.matcher.confirm(postings, documents, pace).await?,
                        false => stretch.matcher.candidates(postings, documents, pace).await?,
                    };
                    let mut state = self.state.lock();
                    if stretch.is_last(&state) {
                        state.found.add(bytes_of(&stretch.documents, &segments[stretch.segment]))?;
                    }
                    self.add_outcome(&mut state, stretch);
                    state
                }
            };
            state.tasks_running -= 1;
            if state.tasks_running == 0 && state.stretches.is_empty() && state.next_segment == segments.len()
            {
                let passing = state.take_result();
                for (&segment, digest) in state.evaluated.iter().filter_map(|it| Some((it, digest?))) {
                    passing[segment].leave_with(&segments[segment], digest);
                }
                return Ok(Some(passing));
            }
        }
        Ok(None)
    }

    async fn begin_segment(
        &self,
        segments: &Segments,
        segment: usize,
        (filter, digest): (&Filter, Option<Digest>),
        pace: &mut Pacer,
    ) -> Result<()> {
        let reader = &segments[segment];
        let known = digest.and_then(|it| reader.recall_passing(it));
        let is_new = known.is_none();
        let selection = match known {
            Some(within) => Selection { within, matcher: None },
            None => reader.select(&filter.for_collection(segments.qualifier(segment as u32)), pace).await?,
        };
        if let Some(attribute) = self.sorted_attribute() {
            reader.fold_patches(attribute, &selection.within, pace).await?;
        }
        let wants_candidates = is_new && self.may_defer_positions();
        let candidates = digest.filter(|_| wants_candidates).and_then(|it| reader.recall_candidates(it));
        let mut state = self.state.lock();
        state.evaluated.extend(is_new.then_some(segment));
        self.add_selection(&mut state, segment, selection, candidates);
        let bytes = bytes_of(&state.passing[segment].documents, reader);
        state.found.add(bytes)
    }

    /// A sort can't pause, so the patches of its attribute are folded here, even if there is no filter. Once
    /// that has begun, the workers must be run to their end.
    fn has_work(&self, segments: &Segments) -> bool {
        let must_fold = |name| {
            self.state.lock().next_segment > 0 || segments.iter().any(|segment| segment.must_fold(name))
        };
        !segments.is_empty()
            && (self.query.filter.is_some() || self.sorted_attribute().is_some_and(must_fold))
    }

    fn sorted_attribute(&self) -> Option<&str> {
        if let Ranking::Sorted(Sort::By { attribute, .. }) = &self.query.ranking {
            Some(attribute)
        } else {
            None
        }
    }

    fn begin_task(&self, segments: &Segments) -> Option<Task> {
        let mut state = self.state.lock();
        let task = match state.stretches.pop() {
            Some(stretch) => Task::Stretch(stretch),
            None if state.next_segment < segments.len() => {
                state.passing.resize(segments.len(), Passing::default());
                let first = state.next_segment;
                let mut rows = 0;
                let are_small = |&place: &usize| {
                    rows += u64::from(segments[place].postings().documents());
                    rows <= SLICES_SIFTED_TOGETHER * u64::from(self.slice_rows)
                };
                state.next_segment +=
                    (first..segments.len()).take(Sieve::SEGMENTS).take_while(are_small).count().max(1);
                Task::Segments(first..state.next_segment)
            }
            None => return None,
        };
        state.tasks_running += 1;
        Some(task)
    }

    /// The `candidates` are those that the segment remembers.
    fn add_selection(
        &self,
        state: &mut State,
        segment: usize,
        selection: Selection,
        candidates: Option<DocSet>,
    ) {
        let Selection { within, matcher } = selection;
        let Some(matcher) = matcher.map(Arc::new) else {
            state.passing[segment].documents = within;
            return;
        };
        if self.may_defer_positions() && matcher.needs_positions() && state.may_keep(&matcher) {
            state.passing[segment].unconfirmed = Some(matcher.clone());
            if let Some(candidates) = candidates {
                state.passing[segment].documents = candidates;
                return;
            }
        }
        let whole = Stretch { segment, documents: within, are_candidates: false, matcher };
        state.stretches.extend(whole.cut(self.slice_rows * SLICES_PER_STRETCH));
    }

    /// The stretch now holds the documents that its task has left.
    fn add_outcome(&self, state: &mut State, mut stretch: Stretch) {
        if stretch.is_last(state) {
            return state.matched.push((stretch.segment, stretch.documents));
        }
        stretch.are_candidates = true;
        let tasks = (2 * stretch.documents.len()).div_ceil(self.slice_rows).next_power_of_two();
        let span = (stretch.documents.bounds().len() as u32).next_power_of_two().div_ceil(tasks);
        state.stretches.extend(stretch.cut(if tasks == 1 { u32::MAX } else { span }));
    }

    /// Whether the scan can tell which candidates could win before it knows which of them match. A later page may
    /// only name the values of a `related`, and then needs the whole result.
    fn may_defer_positions(&self) -> bool {
        !self.query.count
            && matches!(self.query.ranking, Ranking::Text(_) | Ranking::Listing)
            && self.query.statistics.related == 0
    }
}

impl Stretch {
    /// Whether no task follows its own.
    fn is_last(&self, state: &State) -> bool {
        let is_deferred = state.passing[self.segment].unconfirmed.is_some();
        self.are_candidates || is_deferred || !self.matcher.needs_positions()
    }

    fn cut(&self, span: u32) -> impl Iterator<Item = Self> {
        self.documents.cut(span).map(|documents| Self { documents, matcher: self.matcher.clone(), ..*self })
    }
}

impl State {
    fn may_keep(&mut self, matcher: &Matcher) -> bool {
        self.kept.bytes() < MOST_KEPT_BYTES && self.kept.add(matcher.heap_bytes).is_ok()
    }

    fn take_result(&mut self) -> Vec<Passing> {
        let mut matched = std::mem::take(&mut self.matched);
        matched.retain(|(_, found)| !found.is_empty());
        matched.sort_unstable_by_key(|(segment, found)| (*segment, found.bounds().start));
        for parts in matched.chunk_by(|a, b| a.0 == b.0) {
            let (segment, first) = &parts[0];
            let bounds = first.bounds().start..parts[parts.len() - 1].1.bounds().end;
            self.passing[*segment].documents = match parts.len() {
                1 => first.clone(),
                _ => DocSet::union_within(bounds, parts.iter().map(|(_, found)| found)),
            };
        }
        std::mem::take(&mut self.passing)
    }
}
