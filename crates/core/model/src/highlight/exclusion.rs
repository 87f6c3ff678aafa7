//! Finds the first occurrence of `a` that lets a text match `a NOT W/n b`, while the occurrences of both sides come in the order of their ends.

use std::collections::VecDeque;
use std::ops::Range;

use crate::Match;

/// The positions of an occurrence's first and last token.
pub(super) type Span = (usize, usize);

#[derive(Clone)]
pub(super) struct Exclusion {
    distance: usize,
    /// The most tokens that an occurrence of `b` may span.
    widest: usize,
    /// The last two of `b`. One would not do, since an occurrence doesn't rule itself out.
    others: [Option<Span>; 2],
    /// Those of `a` that no `b` has ruled out so far, oldest first, each with its bytes.
    candidates: VecDeque<(Span, Range<usize>)>,
}

impl Exclusion {
    pub fn new(right: &Match, distance: u32) -> Self {
        Self {
            distance: distance as usize,
            widest: width_of(right),
            others: [None; 2],
            candidates: VecDeque::new(),
        }
    }

    /// Returns how many bytes it has grown by.
    pub fn note_wanted(&mut self, span: Span, bytes: Range<usize>) -> usize {
        let is_free =
            self.others.iter().flatten().all(|&other| other == span || other.1 + self.distance < span.0);
        if is_free { growth_of(&mut self.candidates, |all| all.push_back((span, bytes))) } else { 0 }
    }

    pub fn note_other(&mut self, other: Span) {
        let mut same = None;
        while let Some(near) = self.candidates.pop_back_if(|(span, _)| other.0 <= span.1 + self.distance) {
            same = same.or(Some(near).filter(|it| it.0 == other));
        }
        self.candidates.extend(same);
        if self.others[0] != Some(other) {
            self.others = [Some(other), self.others[0]];
        }
    }

    /// The bytes of the oldest candidate, if no `b` that ends at this position or later can rule it out.
    pub fn take_sure(&mut self, position: usize) -> Option<Range<usize>> {
        let is_sure = |(span, _): &mut (Span, _)| span.1 + self.distance + self.widest <= position;
        self.candidates.pop_front_if(is_sure).map(|it| it.1)
    }
}

/// How many bytes `change` makes the queue grow by.
pub(super) fn growth_of<T>(queue: &mut VecDeque<T>, change: impl FnOnce(&mut VecDeque<T>)) -> usize {
    let before = queue.capacity();
    change(queue);
    (queue.capacity() - before) * size_of::<T>()
}

fn width_of(side: &Match) -> usize {
    match side {
        Match::Phrase(words) => words.len(),
        Match::Near { left, right, distance } | Match::Before { left, right, distance } => {
            width_of(left) + *distance as usize + width_of(right)
        }
        _ => side.operands().map(width_of).max().unwrap_or(0),
    }
}
