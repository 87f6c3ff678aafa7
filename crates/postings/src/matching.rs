//! Evaluates a `match` expression. Nothing is refused for its size: memory stays bounded however
//! many terms a wildcard stands for, and time is bounded by cancelling.
//!
//! Phrases and proximity run like a regular expression over sets of places. Given the places where
//! the previous part ended, each part yields the places where it can end. Spans are never listed,
//! since nested proximity has quadratically many of them.

use tideline_model::{Error, ErrorCode, Match, Pattern, Result};

use crate::doc_set::Marks;
use crate::list::{Block, List};
use crate::{DocSet, Postings};

/// Positions are read for documents of about this many tokens at a time.
const BATCH_TOKENS: u64 = 1 << 22;

impl Postings {
    /// The members of `within` that match. Fails with `incomplete` soon after `is_cancelled` holds.
    pub fn matching(
        &self,
        expression: &Match,
        within: &DocSet,
        is_cancelled: &dyn Fn() -> bool,
    ) -> Result<DocSet> {
        Matcher { postings: self, is_cancelled }.matching(expression, within)
    }
}

/// An ordinal in the high half and a position in the low half, so that places sort by both.
type Place = u64;

fn ordinal_of(place: Place) -> u32 {
    (place >> 32) as u32
}

/// Where a part of an expression may begin.
#[derive(Clone, Copy)]
enum Start<'a> {
    AnywhereIn(&'a DocSet),
    /// 1 to `distance` positions past one of the `ends`, which ascend.
    After {
        ends: &'a [Place],
        distance: u32,
    },
}

struct Matcher<'a> {
    postings: &'a Postings,
    is_cancelled: &'a dyn Fn() -> bool,
}

impl Matcher<'_> {
    fn matching(&self, expression: &Match, within: &DocSet) -> Result<DocSet> {
        match expression {
            Match::And(parts) => parts.iter().try_fold(within.clone(), |set, part| self.matching(part, &set)),
            Match::Or(parts) => union(parts, |part| self.matching(part, within)),
            Match::Not(part) => Ok(within.and_not(&self.matching(part, within)?)),
            Match::Phrase(patterns) if patterns.len() == 1 => self.holding(&patterns[0], within),
            Match::NotNear { .. } | Match::Field { .. } => {
                Err(Error::invalid("this form can't be searched yet"))
            }
            Match::Phrase(_) | Match::Near { .. } | Match::Before { .. } => {
                self.check_positions(expression, &self.holding_the_words(expression, within)?)
            }
        }
    }

    /// Who would match if positions were ignored.
    fn holding_the_words(&self, side: &Match, within: &DocSet) -> Result<DocSet> {
        match side {
            Match::Phrase(patterns) => {
                patterns.iter().try_fold(within.clone(), |set, pattern| self.holding(pattern, &set))
            }
            Match::Near { left, right, .. } | Match::Before { left, right, .. } => {
                self.holding_the_words(right, &self.holding_the_words(left, within)?)
            }
            Match::Or(sides) => union(sides, |side| self.holding_the_words(side, within)),
            _ => Err(no_positions()),
        }
    }

    fn holding(&self, pattern: &Pattern, within: &DocSet) -> Result<DocSet> {
        if within.is_empty() {
            return Ok(DocSet::default());
        }
        let mut marks = Marks::new(within.bounds());
        self.for_each_list(pattern, |list| {
            list.for_each_block(within, |ordinals| marks.set_all(ordinals));
            Ok(())
        })?;
        Ok(marks.into_set().and(within))
    }

    fn check_positions(&self, side: &Match, candidates: &DocSet) -> Result<DocSet> {
        let mut marks = Marks::new(candidates.bounds());
        let mut ordinals = candidates.iter();
        while let Some(first) = ordinals.next() {
            let (mut last, mut tokens) = (first, u64::from(self.postings.length(first)));
            while tokens < BATCH_TOKENS
                && let Some(next) = ordinals.next()
            {
                (last, tokens) = (next, tokens + u64::from(self.postings.length(next)));
            }
            let ends = self.ends(side, Start::AnywhereIn(&candidates.within(first..last + 1)))?;
            marks.set_all(&ordinals_of(&ends));
        }
        Ok(marks.into_set())
    }

    /// The last places of the side's occurrences that begin as `start` says, ascending.
    fn ends(&self, side: &Match, start: Start) -> Result<Vec<Place>> {
        match side {
            _ if matches!(start, Start::After { ends: [], .. }) => Ok(Vec::new()),
            Match::Phrase(patterns) => {
                let Some((first, rest)) = patterns.split_first() else { return Ok(Vec::new()) };
                rest.iter().try_fold(self.places(first, start)?, |ends, pattern| {
                    self.places(pattern, Start::After { ends: &ends, distance: 1 })
                })
            }
            Match::Near { left, right, distance } => {
                let in_order = |earlier, later| {
                    self.ends(later, Start::After { ends: &self.ends(earlier, start)?, distance: *distance })
                };
                Ok(merged(in_order(left, right)?, in_order(right, left)?))
            }
            Match::Before { left, right, distance } => {
                self.ends(right, Start::After { ends: &self.ends(left, start)?, distance: *distance })
            }
            Match::Or(sides) => {
                sides.iter().try_fold(Vec::new(), |ends, side| Ok(merged(ends, self.ends(side, start)?)))
            }
            _ => Err(no_positions()),
        }
    }

    fn places(&self, pattern: &Pattern, start: Start) -> Result<Vec<Place>> {
        match start {
            Start::AnywhereIn(documents) => self.places_in(pattern, documents),
            Start::After { ends: [], .. } => Ok(Vec::new()),
            Start::After { ends, distance } => {
                let mut places = self.places_in(pattern, &ordinals_of(ends).into_iter().collect())?;
                keep_those_after(&mut places, ends, distance);
                Ok(places)
            }
        }
    }

    fn places_in(&self, pattern: &Pattern, documents: &DocSet) -> Result<Vec<Place>> {
        let mut places = Vec::new();
        self.for_each_list(pattern, |list| self.push_places(&mut places, list, documents))?;
        places.sort_unstable();
        Ok(places)
    }

    fn push_places(&self, places: &mut Vec<Place>, list: List, documents: &DocSet) -> Result<()> {
        // The least place at which the next occurrence can be.
        let mut next: Place = 0;
        let mut push = |ordinal, gaps: &[u32]| {
            next = next.max(Place::from(ordinal) << 32);
            places.extend(gaps.iter().map(|&gap| {
                next += Place::from(gap) + 1;
                next - 1
            }));
        };
        let (mut block, is_wanted) = (Block::new(list), |ordinal| documents.contains(ordinal));
        while block.load_next_of(documents) {
            if block.ordinals().iter().copied().any(is_wanted) {
                block.for_each_gaps(&self.postings.positions_of(&block)?, is_wanted, &mut push);
            }
        }
        Ok(())
    }

    fn for_each_list(&self, pattern: &Pattern, mut visit: impl FnMut(List) -> Result<()>) -> Result<()> {
        self.stop_if_cancelled()?;
        match pattern {
            Pattern::Term(term) => self.postings.list(term)?.into_iter().try_for_each(visit)?,
            _ => {
                let test = pattern.token_test();
                for (term, entry) in self.postings.dictionary.starting_with(test.prefix().as_bytes()) {
                    self.stop_if_cancelled()?;
                    if std::str::from_utf8(term).is_ok_and(|term| test.matches(term)) {
                        visit(self.postings.list_of(&entry)?)?;
                    }
                }
            }
        }
        Ok(())
    }

    fn stop_if_cancelled(&self) -> Result<()> {
        if (self.is_cancelled)() {
            return Err(Error::new(ErrorCode::Incomplete, "cancelled while evaluating a match expression"));
        }
        Ok(())
    }
}

fn no_positions() -> Error {
    Error::invalid("a side of W/n cannot hold AND or NOT")
}

fn union(parts: &[Match], evaluate: impl Fn(&Match) -> Result<DocSet>) -> Result<DocSet> {
    parts.iter().try_fold(DocSet::default(), |set, part| Ok(set.or(&evaluate(part)?)))
}

fn keep_those_after(places: &mut Vec<Place>, ends: &[Place], distance: u32) {
    let mut earlier = 0;
    places.retain(|&place| {
        earlier += ends[earlier..].iter().take_while(|&&end| end < place).count();
        let nearest = ends[..earlier].last();
        nearest.is_some_and(|&end| ordinal_of(end) == ordinal_of(place) && place - end <= distance.into())
    });
}

fn ordinals_of(places: &[Place]) -> Vec<u32> {
    let mut ordinals: Vec<u32> = places.iter().map(|&place| ordinal_of(place)).collect();
    ordinals.dedup();
    ordinals
}

fn merged(mut places: Vec<Place>, others: Vec<Place>) -> Vec<Place> {
    places.extend(others);
    places.sort();
    places.dedup();
    places
}
