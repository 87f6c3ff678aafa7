//! Ranks documents by BM25 with block-max MaxScore (Turtle and Flood, 1995), one window of ordinals at a time,
//! and within a window one term at a time.
//!
//! The terms are in a fixed order, with those first that have the fewest postings for what they can add. A
//! document is found through the first term that it holds. So a list is *read* only if its term and all later ones
//! together can reach the threshold, and only for the postings that could do so with those terms' help. These
//! are the candidates. They are then *looked up* in each later list, and dropped as soon as they fall short.
//! Neighbouring lists of like length are read together, as a [`Union`].
//!
//! Scores, bounds and thresholds are all integer units. No sum is rounded, so the order in which terms are
//! visited can't change a bit.

use std::cell::Cell;
use std::ops::Range;

use tideline_kernels::Isa;
use tideline_model::{Result, Score, score};

use crate::candidates::{Candidates, Scored};
use crate::cursor::{Cursor, CursorBuffers};
use crate::union::Union;
use crate::{DocSet, Postings, QueryLists};

/// The most ordinals in one window, chosen so that a byte for each fits in the second-level cache.
pub(crate) const WINDOW: u32 = 1 << 17;
/// How many postings a window should read. Longer ones let more cache misses overlap, but the threshold can rise
/// only between windows. So they begin short, and then have at most a few times the documents that came before.
const FIRST_WINDOW_POSTINGS: usize = 96;
const WINDOW_POSTINGS: usize = 16_384;
const WINDOW_GROWTH: f64 = 3.0;
/// If this share of the ordinals is allowed, it is quicker to score the others too than to test each posting.
const NEARLY_ALL: f64 = 0.8;
/// A window costs each term a seek, which is worth about this many postings.
const POSTINGS_PER_SEEK: usize = 64;
/// A window is halved if a union would hold more postings than this. One document has fewer for any query.
pub(crate) const MOST_UNITED_POSTINGS: usize = 1 << 17;
/// Reading this many postings for a union costs about as much as scoring one candidate and looking it up.
const POSTINGS_PER_CANDIDATE: usize = 4;

thread_local! {
    /// Kept for reuse. Most scorers do so little work that allocating these would be a large part of it.
    static BUFFERS: Cell<Option<Box<Buffers>>> = Cell::default();
}

#[derive(Default)]
struct Buffers {
    candidates: Candidates,
    cursor: CursorBuffers,
    union: Union,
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

/// Scores some documents of one segment for one query.
pub struct Scorer<'a> {
    postings: &'a Postings,
    cursors: Vec<Cursor<'a>>,
    /// The documents that hold each required term that is common. Testing these only saves look-ups.
    holders: Vec<&'a DocSet>,
    allowed: &'a DocSet,
    /// The share of the ordinals within its bounds that are in `allowed`.
    share: f64,
    /// The ordinals that [`Self::next_window`] has yet to cover.
    rest: Range<u32>,
    /// About how many documents the threshold comes from, once that is known.
    seen: Option<f64>,
    isa: Isa,
    found: Vec<Scored>,
}

impl<'a> Scorer<'a> {
    /// `lists` must have been opened in `postings`. `members` is about how many documents are `allowed`.
    pub fn new(
        isa: Isa,
        postings: &'a Postings,
        lists: &'a QueryLists,
        allowed: &'a DocSet,
        members: u32,
    ) -> Result<Self> {
        Ok(Self {
            postings,
            cursors: lists.cursors(postings)?,
            holders: lists.holders_of_required(postings)?,
            allowed,
            share: f64::from(members) / allowed.bounds().len().max(1) as f64,
            rest: allowed.bounds(),
            seen: None,
            isa,
            found: Vec::new(),
        })
    }

    /// Says that the first threshold comes from so many documents. Without this, any above 0 is taken to be a good one.
    pub fn after(self, documents: u64) -> Self {
        Self { seen: Some(documents as f64), ..self }
    }

    /// The next window, and exactly those of its allowed documents that match with at least `least` units, in
    /// ascending order. If `least` is 0 that is every match, including those that are worth
    /// 0 units. A document matches if it holds some term, and all that are required.
    pub fn next_window(&mut self, least: u64) -> Option<(Range<u32>, &[Scored])> {
        if self.rest.is_empty() {
            return None;
        }
        let seen = self.seen.unwrap_or(if least == 0 { 0.0 } else { f64::INFINITY });
        let end = self.rest.start.saturating_add(self.good_length(least, seen));
        // A short remainder is not worth a window of its own.
        let is_last = self.rest.len() <= WINDOW as usize
            && self.rest.end.saturating_sub(end) < (end - self.rest.start) / 2;
        let window = self.rest.start..if is_last { self.rest.end } else { end.min(self.rest.end) };
        (self.rest.start, self.seen) = (window.end, Some(seen + self.share * window.len() as f64));
        Some((window.clone(), self.reaching(window, least)))
    }

    /// The fewer postings there are to read, the longer a window.
    fn good_length(&self, least: u64, seen: f64) -> u32 {
        let read = &self.cursors[..lists_to_read(&self.cursors, least)];
        let postings = read.iter().map(|it| it.postings() as f64).sum::<f64>() * self.share;
        let length_for = |wanted: usize| {
            let wanted = wanted.max(POSTINGS_PER_SEEK * read.len()).min(MOST_UNITED_POSTINGS / 2);
            wanted as f64 * f64::from(self.postings.documents()) / postings.max(1.0)
        };
        let earned = (WINDOW_GROWTH * seen / self.share).min(length_for(WINDOW_POSTINGS));
        (earned.max(length_for(FIRST_WINDOW_POSTINGS)) as u32).clamp(1, WINDOW)
    }

    /// Like [`Self::next_window`], for any window of at most [`WINDOW`] ordinals.
    pub(crate) fn reaching(&mut self, window: Range<u32>, least: u64) -> &[Scored] {
        assert!(window.len() <= WINDOW as usize, "a window fits its buffers");
        self.found.clear();
        let mut buffers = BUFFERS.take().unwrap_or_default();
        let mut rest = self.allowed.within(window).bounds();
        let (mut length, is_lax) = (rest.len() as u32, self.share >= NEARLY_ALL);
        while !rest.is_empty() {
            let part = rest.start..rest.end.min(rest.start.saturating_add(length));
            let part = if is_lax { DocSet::range(part) } else { self.allowed.within(part) };
            let before = self.found.len();
            let has_room = self.isa.vectorize(
                #[inline(always)]
                || self.find(&part, least, &mut buffers),
            );
            if has_room {
                rest.start = part.bounds().end;
            } else {
                self.found.truncate(before);
                length = length.div_ceil(2);
            }
        }
        BUFFERS.set(Some(buffers));
        if is_lax && !self.allowed.is_range() {
            self.found.retain(|it| self.allowed.contains(it.ordinal));
        }
        &self.found
    }

    /// Appends the documents of `part` that reach `least`. Returns false if a union had no room for its postings.
    #[inline(always)]
    fn find(&mut self, part: &DocSet, least: u64, buffers: &mut Buffers) -> bool {
        let before = self.found.len();
        let end = lists_to_read(&self.cursors, least);
        let mut first = 0;
        while first < end {
            let read = first..first + lists_to_unite(&self.cursors[first..], least);
            first = read.end;
            if read.len() == 1 {
                self.read_alone(read.start, part, least, buffers);
            } else if !self.read_together(read, part, least, buffers) {
                return false;
            }
            look_up(&mut self.cursors[first..], least, buffers);
            buffers.candidates.merge_into(&mut self.found, before);
        }
        true
    }

    /// Makes a candidate of each posting of one list that the later terms could lift to `least`.
    #[inline(always)]
    fn read_alone(&mut self, place: usize, part: &DocSet, least: u64, buffers: &mut Buffers) {
        let Buffers { candidates, cursor: room, .. } = buffers;
        let (cursor, later) = self.cursors[place..].split_first_mut().expect("it is a cursor's place");
        candidates.clear();
        let is_filtered = cursor.read(part, self.share, least, later, candidates, room);
        let weight = cursor.term.weight;
        for set in (!is_filtered).then_some(part).into_iter().chain(self.holders.iter().copied()) {
            candidates.keep_members(set);
        }
        candidates.score_blocks(self.postings.lengths(), weight);
    }

    /// Like [`Self::read_alone`], for several lists. Returns false if they have too many postings.
    #[inline(always)]
    fn read_together(
        &mut self,
        places: Range<usize>,
        part: &DocSet,
        least: u64,
        buffers: &mut Buffers,
    ) -> bool {
        let Buffers { candidates, cursor: room, union } = buffers;
        let needed = least.saturating_sub(self.cursors[places.end - 1].term.later);
        let mut is_filtered = true;
        candidates.clear();
        union.begin(part.bounds());
        for cursor in &mut self.cursors[places] {
            is_filtered &= cursor.read(part, self.share, 0, &mut [], candidates, room);
            union.end_list(cursor.term, candidates.len());
            if candidates.len() > MOST_UNITED_POSTINGS && part.bounds().len() > 1 {
                return false;
            }
        }
        union.keep_promising(candidates, self.postings.lengths(), needed);
        if !is_filtered {
            union.note_kept(candidates.keep_members(part));
        }
        union.score(candidates, self.postings.lengths(), needed);
        true
    }
}

impl QueryLists {
    /// Those of some ascending ordinals that get at least `least` units. A document that holds no term gets 0.
    pub fn score(&self, isa: Isa, postings: &Postings, ordinals: &[u32], least: u64) -> Result<Vec<Scored>> {
        let mut cursors = self.cursors(postings)?;
        let mut buffers = BUFFERS.take().unwrap_or_default();
        let mut found = Vec::new();
        isa.vectorize(
            #[inline(always)]
            || {
                buffers.candidates.clear();
                buffers.candidates.ordinals.extend_from_slice(ordinals);
                buffers.candidates.begin_scores(postings.lengths());
                look_up(&mut cursors, least, &mut buffers);
                buffers.candidates.keep_reaching(least);
                buffers.candidates.merge_into(&mut found, 0);
            },
        );
        BUFFERS.set(Some(buffers));
        Ok(found)
    }
}

/// Adds each term's units to the candidates, and keeps those that match and reach `least`.
#[inline(always)]
fn look_up(cursors: &mut [Cursor], least: u64, Buffers { candidates, cursor: room, .. }: &mut Buffers) {
    for cursor in cursors {
        if candidates.len() == 0 {
            return;
        }
        cursor.look_up(candidates, room);
        if cursor.term.is_required {
            candidates.keep_holders();
        }
        candidates.add(0..candidates.len(), cursor.term.weight);
        candidates.keep_reaching(least.saturating_sub(cursor.term.later));
    }
}

/// A document that is in none of the first so many lists falls short of `least`, or lacks a required term.
fn lists_to_read(cursors: &[Cursor], least: u64) -> usize {
    let essential = cursors.partition_point(|it| it.term.bound + it.term.later >= least);
    cursors[..essential].iter().position(|it| it.term.is_required).map_or(essential, |place| place + 1)
}

/// How many of the first lists to read together. Any number gives the same result.
///
/// While a single occurrence of one term is enough to make a candidate, nearly every posting becomes one. So the next
/// list joins, unless reading it costs more than those candidates do.
fn lists_to_unite(cursors: &[Cursor], least: u64) -> usize {
    let (mut budget, mut single) = (0, 0);
    let joining = cursors.array_windows().take_while(|[last, next]| {
        single = last.term.bound_of_one.max(single);
        budget = match last.term.bound + last.term.later >= least {
            true => budget + POSTINGS_PER_CANDIDATE * last.postings(),
            false => budget - last.postings(),
        };
        let is_required = last.term.is_required || next.term.is_required;
        !is_required && single + last.term.later >= least && next.postings() <= budget
    });
    1 + joining.count()
}
