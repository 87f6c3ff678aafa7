//! Block-max MaxScore over windows of ordinals, after Turtle and Flood (1995) and Lucene's
//! `MaxScoreBulkScorer`.
//!
//! In each window, some terms together cannot lift a document to the threshold. They are
//! *optional*: only a document that holds one of the other, *essential* terms can reach it. So the
//! essential lists are scored in bulk, and the optional ones are only looked into, for candidates
//! that are still within reach.
//!
//! Scores, bounds and thresholds are all integer units. No sum rounds, so the order in which terms
//! are visited cannot move a bit, and a bound needs no slack.

use std::cell::Cell;
use std::ops::Range;

use tideline_kernels::Isa;
use tideline_model::score::{self, Bm25};
use tideline_model::{Result, Score, TextQuery};

use crate::cursor::{Cursor, ScoreBuffers, TermScorer};
use crate::sums::Sums;
use crate::{DocSet, Postings, Term, look_up};

/// The most ordinals in a window. Their sums fit a second-level cache.
pub const WINDOW: u32 = 32_768;
const SHORTEST_WINDOW: u32 = 2_048;
/// Each window costs every term a search and a bound, and lets the threshold rise once.
const POSTINGS_PER_WINDOW: u64 = 2_048;
/// From here on, a pass over all of a window's sums costs less than noting each posting's.
const ORDINALS_PER_DENSE_POSTING: usize = 16;
/// To look one document up in a list costs about as much as to pass over this many postings.
const POSTINGS_PER_PROBE: usize = 8;

thread_local! {
    /// Zeroing them would cost a rare word more than its postings do. They keep nothing between uses.
    static SUMS: Cell<Sums> = Cell::default();
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Scored {
    pub ordinal: u32,
    /// The exact sum that [`score::text`] turns into the score.
    pub units: u64,
}

impl Scored {
    /// In place of a candidate's units until it is found in a list, since a match may be worth 0 units.
    pub(crate) const UNMATCHED: u64 = 1 << 63;
}

/// The fewest units that give at least this score. Many sums round to one score, and as a threshold
/// this keeps all that tie with it.
pub fn least_units(score: Score) -> u64 {
    // A sum that rounds to `score` or above is more than the f32 before it.
    let units = |value: f32| (f64::from(value) * score::UNITS_PER_POINT).ceil() as u64;
    let mut low = units(score.value().next_down());
    let mut high = units(score.value());
    while low < high {
        let middle = low.midpoint(high);
        if score::text(middle) >= score { high = middle } else { low = middle + 1 }
    }
    low
}

/// Scores one query on one segment.
pub struct Scorer<'a> {
    cursors: Vec<Cursor<'a>>,
    /// Indexes of the cursors that add to the current window.
    optional: Vec<usize>,
    essential: Vec<usize>,
    documents: u32,
    isa: Isa,
    buffers: Box<ScoreBuffers>,
    /// Has room to spare, so that filters can write first and decide after. A prefix is in use.
    candidates: Vec<Scored>,
}

impl<'a> Scorer<'a> {
    pub fn new(postings: &'a Postings, query: &TextQuery, bm25: &'a Bm25) -> Result<Self> {
        Self::of_terms(postings, look_up(query.terms.iter().map(|it| (postings, &*it.term))), bm25)
    }

    /// From the query's terms, in its order, as they were looked up in `postings`.
    pub fn of_terms(
        postings: &'a Postings,
        terms: impl Iterator<Item = Term<'a>>,
        bm25: &'a Bm25,
    ) -> Result<Self> {
        let mut cursors = Vec::with_capacity(bm25.weights.len());
        let isa = Isa::best();
        for (term, found) in terms.enumerate() {
            let scorer = TermScorer { bm25, term, lengths: postings.lengths(), isa };
            cursors.extend(found.list()?.map(|list| Cursor::new(list, scorer)));
        }
        Ok(Self {
            cursors,
            optional: Vec::new(),
            essential: Vec::new(),
            documents: postings.documents(),
            isa,
            buffers: Box::default(),
            candidates: Vec::new(),
        })
    }

    /// A length for the next window: the fewer postings it must score, the longer. About `allowed_share`
    /// of its documents will be allowed.
    pub fn good_window(&self, least: u64, allowed_share: f64) -> u32 {
        let all: usize = self.cursors.iter().map(Cursor::postings).sum();
        let skipped = self.optional.iter().filter(|_| least > 0).map(|&term| self.cursors[term].postings());
        let probes = allowed_share * f64::from(self.documents) * self.cursors.len() as f64;
        let scored = (all - skipped.sum::<usize>()).min(probes as usize * POSTINGS_PER_PROBE).max(1) as u64;
        (POSTINGS_PER_WINDOW * u64::from(self.documents) / scored)
            .clamp(SHORTEST_WINDOW.into(), WINDOW.into()) as u32
    }

    /// Exactly the allowed documents of the window that match with at least `least` units,
    /// ascending. With 0 that is every match, also one whose units are 0.
    ///
    /// A window is at most [`WINDOW`] long. Windows may come in any order, but ascending is quickest.
    pub fn reaching(&mut self, allowed: &DocSet, window: Range<u32>, least: u64) -> &[Scored] {
        self.find(allowed, window, least, true)
    }

    /// Like [`Self::reaching`], and quicker if many documents do.
    pub fn reaching_in_any_order(&mut self, allowed: &DocSet, window: Range<u32>, least: u64) -> &[Scored] {
        self.find(allowed, window, least, false)
    }

    fn find(&mut self, allowed: &DocSet, window: Range<u32>, least: u64, must_ascend: bool) -> &[Scored] {
        assert!(window.len() <= WINDOW as usize, "a window fits its sums");
        let allowed = allowed.within(window);
        if allowed.is_empty() {
            return &[];
        }
        let mut unscored = self.split_terms(allowed.bounds(), least);
        let must_ascend = must_ascend || !self.optional.is_empty();
        let mut count = match self.is_probing_quicker(&allowed) {
            true => self.probe_essential_terms(&allowed, least - unscored),
            false => self.score_essential_terms(&allowed, least - unscored, must_ascend),
        };
        for &term in &self.optional {
            let cursor = &mut self.cursors[term];
            let candidates = &mut self.candidates[..count];
            cursor.add_to(candidates, &mut self.buffers);
            unscored -= cursor.bound;
            count = keep_reaching(candidates, least - unscored);
        }
        &self.candidates[..count]
    }

    /// Makes optional the terms that save the most postings for their bounds, and returns the sum of
    /// those bounds, which is under `least` unless there are none.
    fn split_terms(&mut self, window: Range<u32>, least: u64) -> u64 {
        let cursors = &mut self.cursors;
        self.essential.clear();
        self.essential.extend(
            (0..cursors.len()).filter(|&term| cursors[term].enter(window.clone(), &mut self.buffers)),
        );
        self.essential.sort_unstable_by(|&a, &b| {
            let weigh = |a: usize, b: usize| u128::from(cursors[a].bound) * cursors[b].postings() as u128;
            weigh(a, b).cmp(&weigh(b, a))
        });
        let mut sum = 0;
        self.optional.clear();
        self.essential.retain(|&term| {
            let is_optional = sum + cursors[term].bound < least;
            if is_optional {
                sum += cursors[term].bound;
                self.optional.push(term);
            }
            !is_optional
        });
        // Those that can add the most and cost the least rule candidates out first.
        self.optional.reverse();
        sum
    }

    fn is_probing_quicker(&self, allowed: &DocSet) -> bool {
        let postings: usize = self.essential.iter().map(|&term| self.cursors[term].most_in_window()).sum();
        // To count the allowed documents takes a pass over their words.
        !allowed.is_range()
            && postings > allowed.bounds().len() / 64
            && allowed.len() as usize * self.essential.len() * POSTINGS_PER_PROBE < postings
    }

    /// Like [`Self::score_essential_terms`], but looks each allowed document up in the lists.
    fn probe_essential_terms(&mut self, allowed: &DocSet, least: u64) -> usize {
        self.candidates.clear();
        self.candidates.extend(allowed.iter().map(|ordinal| Scored { ordinal, units: Scored::UNMATCHED }));
        for &term in &self.essential {
            self.cursors[term].add_to(&mut self.candidates, &mut self.buffers);
        }
        self.candidates.retain(|candidate| (least..Scored::UNMATCHED).contains(&candidate.units));
        self.candidates.len()
    }

    /// Makes candidates of the documents that get `least` from the essential terms; returns how many.
    fn score_essential_terms(&mut self, allowed: &DocSet, least: u64, must_ascend: bool) -> usize {
        let Self { cursors, essential, buffers, .. } = self;
        let sizes = essential.iter().map(|&term| (cursors[term].most_in_window(), term));
        let Some((most, longest)) = sizes.clone().max() else { return 0 };
        let window = allowed.bounds();
        let postings = sizes.map(|(size, _)| size).sum::<usize>();
        if self.candidates.len() < postings.min(window.len()) {
            self.candidates.resize(postings.min(window.len()), Scored::default());
        }
        let mut passed = CandidateSink { candidates: &mut self.candidates, count: 0, least };
        if essential.len() == 1 {
            cursors[longest].score(allowed, least, buffers, |ordinal, units| passed.offer(ordinal, units));
            return passed.count;
        }
        let is_dense = |postings: usize| postings * ORDINALS_PER_DENSE_POSTING > window.len();
        let mut sums = SUMS.take();
        sums.cover(allowed.bounds());
        if !must_ascend && !is_dense(postings - most) {
            // The longest list often has most of the postings, and this way they skip the sums.
            for &term in essential.iter().filter(|&&term| term != longest) {
                cursors[term]
                    .score_blocks(allowed, 0, buffers, |ordinals, units| sums.add_listing(ordinals, units));
            }
            cursors[longest].score_blocks(allowed, 0, buffers, |ordinals, units| {
                sums.take(ordinals, units, |ordinal, units| passed.offer(ordinal, units));
            });
            sums.drain_listed(|ordinal, units| passed.offer(ordinal, units));
        } else if is_dense(postings) {
            for &term in essential.iter() {
                cursors[term].score(allowed, 0, buffers, |ordinal, units| sums.add(ordinal, units));
            }
            sums.note_reaching(least, self.isa);
            sums.drain(|ordinal, units| passed.offer(ordinal, units));
            sums.clear();
        } else {
            for &term in essential.iter() {
                cursors[term].score(allowed, 0, buffers, |ordinal, units| sums.add_noting(ordinal, units));
            }
            sums.drain(|ordinal, units| passed.offer(ordinal, units));
        }
        SUMS.set(sums);
        passed.count
    }
}

/// The first `count` candidates have at least `least` units.
struct CandidateSink<'a> {
    candidates: &'a mut [Scored],
    count: usize,
    least: u64,
}

impl CandidateSink<'_> {
    #[inline]
    fn offer(&mut self, ordinal: u32, units: u64) {
        self.candidates[self.count] = Scored { ordinal, units };
        self.count += usize::from(units >= self.least);
    }
}

/// Moves the candidates with at least `least` units to the front, and returns how many they are.
fn keep_reaching(candidates: &mut [Scored], least: u64) -> usize {
    let mut kept = 0;
    for index in 0..candidates.len() {
        let candidate = candidates[index];
        candidates[kept] = candidate;
        kept += usize::from(candidate.units >= least);
    }
    kept
}
