//! Finds the passage that made a text match a `W/n`, `PRE/n` or `NOT W/n`, for its excerpt, in the same pass as the highlights.
//!
//! A proximity is read as chains of phrases, one for each order of its sides. Between two phrases of a chain is a
//! *gap*, which remembers where the chain's beginning has lately ended. `docs/reference/api.md` has the rule for users,
//! and `verify` checks saved excerpts by it.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::ops::Range;

use super::exclusion::{Exclusion, growth_of};
use super::{Phrase, mark};
use crate::Match;
use crate::excerpt::{ALWAYS_SHOWN_BYTES, EXCERPT_BYTES, REACH_BYTES, best_anchor};

/// A phrase's place in a chain: the gaps before and after it, or `None` at the chain's ends.
#[derive(Clone, Copy)]
pub(super) struct Link {
    before: Option<usize>,
    after: Option<usize>,
    role: Role,
}

/// What an occurrence of a whole chain is.
#[derive(Clone, Copy)]
pub(super) enum Role {
    Passage,
    /// The left side of the exclusion at this place.
    Wanted(usize),
    /// Its right side, which is neither highlighted nor shown.
    Other(usize),
}

impl Link {
    pub fn whole(role: Role) -> Self {
        Self { before: None, after: None, role }
    }

    pub fn only_rules_out(&self) -> bool {
        matches!(self.role, Role::Other(_))
    }
}

struct Gap {
    distance: usize,
    /// The most words in a phrase that follows it.
    longest_next: usize,
}

/// The gaps of all of a search's proximities. The limit on an expression's readings bounds them.
#[derive(Default)]
pub(super) struct Proximities {
    gaps: Vec<Gap>,
    /// How many ends the gaps may remember together.
    most_ends: usize,
    pub exclusions: Vec<Exclusion>,
}

impl Proximities {
    pub fn is_empty(&self) -> bool {
        self.gaps.is_empty() && self.exclusions.is_empty()
    }

    /// The most memory that following them through one text takes, besides [`Focus::grown_bytes`].
    pub fn bytes(&self) -> usize {
        self.gaps.len() * size_of::<VecDeque<End>>()
            + 4 * self.most_ends * size_of::<End>()
            + size_of_val(&self.exclusions[..])
    }

    /// Links the side's phrases, which are the first of `phrases`, and returns how many those are.
    pub fn link(&mut self, side: &Match, link: Link, phrases: &mut [Phrase]) -> usize {
        match side {
            Match::Phrase(words) => {
                phrases[0].links.push(link);
                if let Some(gap) = link.before {
                    self.gaps[gap].longest_next = self.gaps[gap].longest_next.max(words.len());
                    self.most_ends += words.len() + 1;
                }
                1
            }
            Match::Near { left, right, distance } | Match::Before { left, right, distance } => {
                let [first, second] = self.split(link, *distance);
                let on_left = self.link(left, first, phrases);
                let on_right = self.link(right, second, &mut phrases[on_left..]);
                if let Match::Near { .. } = side {
                    let [first, second] = self.split(link, *distance);
                    self.link(right, first, &mut phrases[on_left..]);
                    self.link(left, second, phrases);
                }
                on_left + on_right
            }
            _ => side.operands().fold(0, |count, part| count + self.link(part, link, &mut phrases[count..])),
        }
    }

    fn split(&mut self, link: Link, distance: u32) -> [Link; 2] {
        let gap = Some(self.gaps.len());
        self.gaps.push(Gap { distance: distance as usize, longest_next: 0 });
        [Link { after: gap, ..link }, Link { before: gap, ..link }]
    }
}

/// The position of the token at which the beginning of a chain ends, and where it starts.
#[derive(Clone, Copy)]
struct End {
    position: usize,
    start: Start,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Start {
    byte: usize,
    position: usize,
}

/// Follows one text's body until it is settled which place its excerpt shows.
pub(super) struct Focus<'a> {
    gaps: &'a [Gap],
    /// For each gap, its latest ends, newest first.
    ends: Vec<VecDeque<End>>,
    exclusions: Vec<Exclusion>,
    /// The memory of the exclusions' candidates, and of the ends of their right sides.
    kept_bytes: usize,
    body: usize,
    /// The words and phrases that are asked for by themselves.
    alone: Vec<Range<usize>>,
    passage: Option<Range<usize>>,
    /// Tokens that end after this byte don't count.
    limit: usize,
}

impl<'a> Focus<'a> {
    pub fn new(proximities: &'a Proximities, body: usize) -> Self {
        let (gaps, ends) = (&proximities.gaps, vec![VecDeque::new(); proximities.gaps.len()]);
        Self {
            gaps,
            ends,
            exclusions: proximities.exclusions.clone(),
            kept_bytes: 0,
            body,
            alone: Vec::new(),
            passage: None,
            limit: usize::MAX,
        }
    }

    /// Notes an occurrence of the phrase, whose last token has this `position`. Returns the number of steps that it took.
    pub fn note(&mut self, phrase: &Phrase, position: usize, bytes: Range<usize>) -> usize {
        let mut steps = phrase.links.len();
        if bytes.start < self.body && !phrase.only_rules_out() || bytes.end > self.limit {
            return steps;
        }
        if phrase.links.is_empty() {
            self.limit = self.limit.min(bytes.end + REACH_BYTES);
            mark(&mut self.alone, bytes.clone());
        }
        let first = position + 1 - phrase.words.len();
        for link in &phrase.links {
            let start = match link.before {
                None => Some(Start { byte: bytes.start, position: first }),
                Some(gap) if link.only_rules_out() => self.earliest_start_before(gap, first, &mut steps),
                Some(gap) => self.start_before(gap, first),
            };
            let Some(start) = start else { continue };
            let (span, bytes) = ((start.position, position), start.byte..bytes.end);
            match (link.after, link.role) {
                (Some(gap), Role::Other(_)) => steps += self.remember_earliest(gap, End { position, start }),
                (Some(gap), _) => self.remember(gap, End { position, start }),
                (None, Role::Passage) => self.offer(bytes),
                (None, Role::Wanted(place)) => {
                    self.kept_bytes += self.exclusions[place].note_wanted(span, bytes)
                }
                (None, Role::Other(place)) => self.exclusions[place].note_other(span),
            }
        }
        steps
    }

    /// Notes that all phrases before this position have been noted, and that they end by this byte.
    pub fn pass(&mut self, position: usize, byte: usize) {
        if byte <= self.limit {
            let sure = self.exclusions.iter_mut().filter_map(|it| it.take_sure(position));
            sure.min_by_key(|it| it.end).into_iter().for_each(|passage| self.offer(passage));
        }
    }

    /// It allows for each queue to double.
    pub fn grown_bytes(&self) -> usize {
        2 * self.kept_bytes
    }

    /// Like [`Self::start_before`], for a chain that rules out the more the longer it is.
    fn earliest_start_before(&self, gap: usize, first: usize, steps: &mut usize) -> Option<Start> {
        let (ends, Gap { distance, longest_next }) = (&self.ends[gap], &self.gaps[gap]);
        let in_reach = ends.partition_point(|end| end.position + distance >= first);
        let newest = ends.range(..in_reach.min(*longest_next));
        *steps += newest.len();
        let oldest = ends.get(in_reach.checked_sub(1)?);
        newest.chain(oldest).filter(|end| end.position < first).map(|end| end.start).min()
    }

    /// Like [`Self::remember`], for [`Self::earliest_start_before`]. Returns the number of steps that it took.
    ///
    /// No later phrase can overlap an end that has `longest_next` newer ones. So that end makes each older one useless that
    /// starts no earlier, and of those that stay, the oldest starts first.
    fn remember_earliest(&mut self, gap: usize, end: End) -> usize {
        let (ends, &Gap { distance, longest_next }) = (&mut self.ends[gap], &self.gaps[gap]);
        if let Some(last) = ends.front_mut().filter(|last| last.position == end.position) {
            last.start = last.start.min(end.start);
            return 0;
        }
        while ends.pop_back_if(|old| old.position + distance + longest_next <= end.position).is_some() {}
        self.kept_bytes += growth_of(ends, |ends| ends.push_front(end));
        let Some(&settled) = ends.get(longest_next) else { return 0 };
        let useless = ends.range(longest_next + 1..).take_while(|old| old.start >= settled.start).count();
        ends.drain(longest_next + 1..longest_next + 1 + useless);
        if useless > 0 { longest_next } else { 0 }
    }

    /// Where a chain starts that can go on across the gap with a phrase whose first token has this position.
    fn start_before(&self, gap: usize, first: usize) -> Option<Start> {
        let ends = &self.ends[gap];
        let nearest = ends.get(ends.partition_point(|end| end.position >= first))?;
        (first - nearest.position <= self.gaps[gap].distance).then_some(nearest.start)
    }

    /// The next phrase can overlap only as many ends as it has words, so one more than that is enough.
    fn remember(&mut self, gap: usize, end: End) {
        let ends = &mut self.ends[gap];
        match ends.front_mut() {
            Some(last) if last.position == end.position => last.start = last.start.max(end.start),
            _ => {
                ends.truncate(self.gaps[gap].longest_next);
                ends.push_front(end);
            }
        }
    }

    /// The first passage that can be shown whole wins, or else the shortest.
    fn offer(&mut self, passage: Range<usize>) {
        let reach = if passage.len() <= ALWAYS_SHOWN_BYTES { 0 } else { REACH_BYTES };
        self.limit = self.limit.min(passage.end + reach);
        let rank = |it: &Range<usize>| (it.len(), Reverse(it.end));
        self.passage = self.passage.take().into_iter().chain([passage]).min_by_key(rank);
    }

    /// Whether nothing that starts at this byte or later can change the excerpt.
    pub fn is_settled_at(&self, byte: usize) -> bool {
        byte >= self.limit.saturating_add(EXCERPT_BYTES)
    }

    /// The byte at which the excerpt's subject starts, or `None` if the body has only lone sides of proximities.
    pub fn anchor(self, text: &str) -> Option<usize> {
        self.passage.map(|passage| passage.start).or_else(|| best_anchor(text, &self.alone))
    }
}
