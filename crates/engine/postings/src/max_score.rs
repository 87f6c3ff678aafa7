//! Ranks documents by BM25 with block-max MaxScore, one window of ordinals at a time. It follows
//! Turtle and Flood (1995) and Lucene's `MaxScoreBulkScorer`.
//!
//! In each window, there are some terms that even together can't lift a document to the threshold.
//! These are *optional*, and the others are *essential*: only a document that holds an essential
//! term can reach the threshold. So the essential lists are scored in bulk, and the optional lists
//! are consulted only for candidates that could still reach it.
//!
//! Scores, bounds and thresholds are all integer units. No sum is rounded, so the order in which
//! terms are visited can't change a bit, and a bound needs no safety margin.

use std::cell::{Cell, RefCell};
use std::ops::Range;

use tideline_kernels::Isa;
use tideline_model::score::{self, Bm25};
use tideline_model::{Result, Score, TextQuery};

use crate::cursor::{Cursor, ScoreBuffers, Scored, TermScorer};
use crate::sums::Sums;
use crate::{DocSet, Postings, Term, look_up};

/// The most ordinals in one window, chosen so that their sums fit in the second-level cache.
pub const WINDOW: u32 = 32_768;
const SHORTEST_WINDOW: u32 = 2_048;
/// The number of postings that a window should have. Each window costs a seek and a bound for every
/// term, but the threshold can rise only between windows.
const POSTINGS_PER_WINDOW: u64 = 2_048;
/// With at least one posting for this many ordinals, a pass over all of a window's sums is cheaper
/// than tracking which ones were touched.
const ORDINALS_PER_DENSE_POSTING: usize = 16;
/// Looking one document up in a list costs about as much as reading this many postings in sequence.
const POSTINGS_PER_PROBE: usize = 8;

thread_local! {
    /// Kept for reuse, because zeroing new sums would cost a rare word more than its postings do.
    /// They are all zero between uses.
    static SUMS: Cell<Sums> = Cell::default();
    /// These are reused too. A search has a scorer for each segment, and most scorers do so little
    /// work that allocating new buffers would be a large part of it.
    static BUFFERS: RefCell<ScoreBuffers> = RefCell::default();
}

/// The fewest units that give at least this score. Many sums round to the same score, so this is
/// the threshold that keeps every document that ties with it.
pub fn least_units(score: Score) -> u64 {
    // A sum that rounds to `score` or more must be above the previous f32, which gives the lower
    // end of the search.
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
    /// The indexes of the cursors whose terms occur in the current window, divided into optional
    /// and essential ones.
    optional: Vec<usize>,
    essential: Vec<usize>,
    documents: u32,
    isa: Isa,
    /// Only a prefix of this is in use. The spare room lets branchless filters write a candidate
    /// before they decide whether to keep it.
    candidates: Vec<Scored>,
}

impl<'a> Scorer<'a> {
    pub fn new(postings: &'a Postings, query: &TextQuery, bm25: &'a Bm25) -> Result<Self> {
        Self::of_terms(postings, look_up(query.terms.iter().map(|it| (postings, &*it.term))), bm25)
    }

    /// Like [`Self::new`], for terms that have already been looked up in `postings`. They must be
    /// in the query's order.
    pub fn of_terms(
        postings: &'a Postings,
        terms: impl Iterator<Item = Term<'a>>,
        bm25: &'a Bm25,
    ) -> Result<Self> {
        let mut cursors = Vec::new();
        let isa = Isa::best();
        for (term, found) in terms.enumerate() {
            let scorer = TermScorer { bm25, term, lengths: postings.lengths(), isa };
            if let Some(list) = found.list()? {
                // A cursor is large, so nothing is allocated until a term is found. Then there is
                // room for all the remaining terms, so that the vector never grows again.
                cursors.reserve_exact(bm25.weights.len() - term);
                cursors.push(Cursor::new(list, scorer));
            }
        }
        Ok(Self {
            cursors,
            optional: Vec::new(),
            essential: Vec::new(),
            documents: postings.documents(),
            isa,
            candidates: Vec::new(),
        })
    }

    /// Whether the segment holds none of the terms.
    pub fn matches_nothing(&self) -> bool {
        self.cursors.is_empty()
    }

    /// A good length for the next window: the fewer postings there are to score, the longer.
    /// `allowed_share` is about the fraction of its documents that will be allowed.
    pub fn good_window(&self, least: u64, allowed_share: f64) -> u32 {
        let all: usize = self.cursors.iter().map(Cursor::postings).sum();
        let skipped = self.optional.iter().filter(|_| least > 0).map(|&term| self.cursors[term].postings());
        let probes = allowed_share * f64::from(self.documents) * self.cursors.len() as f64;
        let scored = (all - skipped.sum::<usize>()).min(probes as usize * POSTINGS_PER_PROBE).max(1) as u64;
        (POSTINGS_PER_WINDOW * u64::from(self.documents) / scored)
            .clamp(SHORTEST_WINDOW.into(), WINDOW.into()) as u32
    }

    /// Exactly those allowed documents of the window that match with at least `least` units, in
    /// ascending order. If `least` is 0 that is every match, including those that are worth 0
    /// units.
    ///
    /// A window may be at most [`WINDOW`] long. Windows may be asked for in any order, but
    /// ascending order is quickest.
    pub fn reaching(&mut self, allowed: &DocSet, window: Range<u32>, least: u64) -> &[Scored] {
        self.find(allowed, window, least, true)
    }

    /// Like [`Self::reaching`], but the result is in no particular order. That is quicker when many
    /// documents reach the threshold.
    pub fn reaching_in_any_order(&mut self, allowed: &DocSet, window: Range<u32>, least: u64) -> &[Scored] {
        self.find(allowed, window, least, false)
    }

    fn find(&mut self, allowed: &DocSet, window: Range<u32>, least: u64, must_ascend: bool) -> &[Scored] {
        assert!(window.len() <= WINDOW as usize, "a window fits its sums");
        let allowed = allowed.within(window);
        if allowed.is_empty() {
            return &[];
        }
        let count =
            BUFFERS.with_borrow_mut(|buffers| self.find_candidates(&allowed, least, must_ascend, buffers));
        &self.candidates[..count]
    }

    /// Makes a candidate of each allowed document that gets at least `least` units, and returns how
    /// many there are.
    fn find_candidates(
        &mut self,
        allowed: &DocSet,
        least: u64,
        must_ascend: bool,
        buffers: &mut ScoreBuffers,
    ) -> usize {
        let mut unscored = self.split_terms(allowed.bounds(), least, buffers);
        let must_ascend = must_ascend || !self.optional.is_empty();
        let mut count = match self.is_probing_quicker(allowed) {
            true => self.probe_essential_terms(allowed, least - unscored, buffers),
            false => self.score_essential_terms(allowed, least - unscored, must_ascend, buffers),
        };
        for &term in &self.optional {
            let cursor = &mut self.cursors[term];
            let candidates = &mut self.candidates[..count];
            cursor.add_to(candidates, buffers);
            unscored -= cursor.bound;
            count = keep_reaching(candidates, least - unscored);
        }
        count
    }

    /// Divides the terms into optional and essential ones. The terms with the most postings for
    /// their bound become optional first. Returns the sum of the optional terms' bounds, which is
    /// below `least` unless there are none.
    fn split_terms(&mut self, window: Range<u32>, least: u64, buffers: &mut ScoreBuffers) -> u64 {
        let cursors = &mut self.cursors;
        self.essential.clear();
        self.essential
            .extend((0..cursors.len()).filter(|&term| cursors[term].enter(window.clone(), buffers)));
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
        // Try first the terms that can add the most and cost the least, since they rule candidates
        // out soonest.
        self.optional.reverse();
        sum
    }

    fn is_probing_quicker(&self, allowed: &DocSet) -> bool {
        let postings: usize = self.essential.iter().map(|&term| self.cursors[term].most_in_window()).sum();
        // Counting the allowed documents takes a pass over their bitset, so first check that there
        // are enough postings to be worth that.
        !allowed.is_range()
            && postings > allowed.bounds().len() / 64
            && allowed.len() as usize * self.essential.len() * POSTINGS_PER_PROBE < postings
    }

    /// Like [`Self::score_essential_terms`], but looks each allowed document up in the lists
    /// instead of reading the lists through.
    fn probe_essential_terms(&mut self, allowed: &DocSet, least: u64, buffers: &mut ScoreBuffers) -> usize {
        self.candidates.clear();
        self.candidates.extend(allowed.iter().map(|ordinal| Scored { ordinal, units: Scored::UNMATCHED }));
        for &term in &self.essential {
            self.cursors[term].add_to(&mut self.candidates, buffers);
        }
        self.candidates.retain(|candidate| (least..Scored::UNMATCHED).contains(&candidate.units));
        self.candidates.len()
    }

    /// Makes a candidate of each document that gets at least `least` units from the essential
    /// terms, and returns how many there are.
    fn score_essential_terms(
        &mut self,
        allowed: &DocSet,
        least: u64,
        must_ascend: bool,
        buffers: &mut ScoreBuffers,
    ) -> usize {
        let Self { cursors, essential, .. } = self;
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
            // The longest list often has most of the postings. Scoring it last lets its postings
            // go straight to the candidates, without passing through the sums.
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

/// Collects candidates without branching. The first `count` of them have at least `least` units.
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
