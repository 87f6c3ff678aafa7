//! Finds the documents with the best texts, before a weighted sum sweeps any vector. `sweep::sum` says what for.
//!
//! How many there are affects only speed. What matters is that they are exactly the matches that reach some level.

use parking_lot::Mutex;
use tideline_model::{Held, Result, Room, Score, score};
use tideline_postings::{DocSet, Scored};

use super::Job;
use crate::filtering::{Passing, Progress};
use crate::plan::{Slice, TEXT_SLICE_FACTOR};

/// Of `n` documents, the best `m` texts leave about `k * n / m` others whose vectors are good enough to need a look at
/// their text, or fewer if the two sides agree. So the work is least if `m` is a multiple of `sqrt(k * n)`.
const BEST_TEXTS_FACTOR: f64 = 0.25;
/// A quota of so many hits is about twice the number that reach the coordinator's cutoff.
const QUOTA_OF_TWICE_THE_HITS: f64 = 35.0;

#[derive(Clone, Copy)]
pub struct BestText {
    pub segment: u32,
    pub ordinal: u32,
    pub units: u64,
}

/// Every document that passes the filter and matches the text with at least `least` units.
#[derive(Default)]
pub struct BestTexts {
    least: u64,
    /// Once all are found, they ascend by segment and ordinal.
    pub documents: Vec<BestText>,
    held: Held,
}

impl BestTexts {
    /// No other document has a higher text score than this. `None` if no other matches the text.
    pub fn ordinary(&self) -> Option<Score> {
        self.least.checked_sub(1).map(score::text)
    }

    /// Tells each slice where its own are. A sweep leaves nothing in the cache, so searching for them then would be slow.
    pub fn deal_to(&self, slices: &mut [Slice]) {
        for Slice { segment, passing, best_texts, .. } in slices {
            let before =
                |ordinal| self.documents.partition_point(|it| (it.segment, it.ordinal) < (*segment, ordinal));
            *best_texts = [passing.bounds().start, passing.bounds().end].map(|it| before(it) as u32);
        }
    }

    pub fn of(&self, slice: &Slice) -> &[BestText] {
        &self.documents[slice.best_texts[0] as usize..slice.best_texts[1] as usize]
    }

    /// `scored` must have all of some documents that reach a level that this has had. About `wanted` are kept in all.
    fn add(&mut self, segment: u32, scored: &[Scored], wanted: usize) -> Result<()> {
        let Self { least, documents, held, .. } = self;
        held.grow_to(2 * size_of::<BestText>() * (documents.len() + scored.len()))?;
        let reaching = scored.iter().filter(|it| it.units >= *least);
        documents.extend(reaching.map(|&Scored { ordinal, units }| BestText { segment, ordinal, units }));
        if documents.len() > wanted + wanted / 2 {
            let mut units = Vec::from_iter(documents.iter().map(|it| it.units));
            *least = *units.select_nth_unstable(documents.len() - wanted - 1).1 + 1;
            documents.retain(|it| it.units >= *least);
        }
        Ok(())
    }
}

/// The `k` of [`BEST_TEXTS_FACTOR`]. A limit is a quota that leaves room for bad luck, and the smaller it is, the more of it
/// is that room. So with a cutoff, a limit of 3 stands for a quarter of a hit, and one of 50 for 29.
fn hits_to_expect(limit: u32, has_cutoff: bool) -> f64 {
    let limit = f64::from(limit);
    if has_cutoff { limit * limit / (limit + QUOTA_OF_TWICE_THE_HITS) } else { limit + 1.0 }
}

/// The search for the [`BestTexts`], in short turns that several threads can take at once.
pub struct BestTextSearch {
    state: Mutex<State>,
}

struct State {
    /// Segments, each with some of its documents and their number. The last is scored first.
    stretches: Vec<(u32, DocSet, u32)>,
    running: usize,
    scored: u64,
    best: BestTexts,
    /// The turn that ends the search takes this.
    passing: Option<Vec<Passing>>,
}

impl BestTextSearch {
    /// `passing` has an entry for each segment.
    pub fn new(passing: Vec<Passing>, slice_rows: u32, room: &Room) -> Self {
        let mut stretches = Vec::new();
        for (segment, Passing { documents, .. }) in (0..).zip(&passing) {
            stretches.extend(
                documents.cut(slice_rows * TEXT_SLICE_FACTOR).map(|it| (segment, it.clone(), it.len())),
            );
        }
        stretches.reverse();
        let best = BestTexts { held: room.held(), ..BestTexts::default() };
        let state = State { stretches, running: 0, scored: 0, best, passing: Some(passing) };
        Self { state: Mutex::new(state) }
    }

    /// The turn that ends the search gives the job its result, and returns what the search was made with.
    pub fn take_turn(&self, job: &Job) -> Result<Progress> {
        let mut state = self.state.lock();
        let mut done = 0;
        while done < job.turn_documents() * TEXT_SLICE_FACTOR
            && let Some((segment, documents, members)) = state.stretches.pop()
        {
            state.running += 1;
            drop(state);
            self.score(job, segment, &documents, members)?;
            state = self.state.lock();
            state.running -= 1;
            state.scored += u64::from(members);
            done += members;
        }
        let is_over = state.running + state.stretches.len() == 0;
        let Some(passing) = state.passing.take_if(|_| is_over) else {
            return Ok(Progress::Turns(state.stretches.len()));
        };
        let mut best = std::mem::take(&mut state.best);
        best.documents.sort_by_key(|it| (it.segment, it.ordinal));
        assert!(job.best_texts.set(best).is_ok(), "one turn ends the search");
        Ok(Progress::Done(passing))
    }

    fn score(&self, job: &Job, segment: u32, documents: &DocSet, members: u32) -> Result<()> {
        let (lists, hits) =
            (job.lists_of(segment)?, hits_to_expect(job.query.limit, job.advisor.cutoff().is_some()));
        let (mut least, scored) = {
            let state = self.state.lock();
            (state.best.least, state.scored)
        };
        let mut scorer = job.scorer(segment, &lists, documents, members)?.after(scored);
        while let Some((window, scored)) = scorer.next_window(least) {
            let share = f64::from(window.end - documents.bounds().start) / documents.bounds().len() as f64;
            let mut state = self.state.lock();
            // The number grows with the documents scored so far, so the level is soon high enough to skip by.
            let so_far = state.scored as f64 + share * f64::from(members);
            let wanted = BEST_TEXTS_FACTOR * (so_far * hits).sqrt();
            state.best.add(segment, scored, wanted as usize)?;
            least = state.best.least;
            drop(state);
            job.check_wanted()?;
        }
        Ok(())
    }
}
