//! Tells two histories apart that are in the same leader epoch. A leader that is resumed from a copy of its memory
//! draws no new one, and gives the lost positions to other commands.
//!
//! The trail is a running hash of the commands' digests. A client's place has its value, and a node compares that with
//! the value which it had at that position. No state of a bounded size can keep them all, so they are kept in levels,
//! each sparser than the last, and a place has the latest value of each level. The more lost commands a client has
//! seen, the more levels differ, and the longer that shows. `journal/a-number-names-its-history.md` has the other designs.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tideline_model::Snapshot;

use crate::moment::tag_of;

/// A place has one value of each, which together fill a word.
const LEVELS: usize = 4;
/// Each level has every so many-th value of the one before it.
const STRIDE: u64 = 16;
const VALUES_PER_LEVEL: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Trail {
    commands: u64,
    hash: u64,
    /// The low bits of `hash` after the commands at these positions, oldest first.
    levels: [Arc<VecDeque<(Snapshot, u16)>>; LEVELS],
}

impl Trail {
    pub fn is_empty(&self) -> bool {
        self.commands == 0
    }

    pub fn extend(&mut self, at: Snapshot, digest: u32) {
        self.commands += 1;
        self.hash = tag_of(&[self.hash, at.0, digest.into()]);
        let is_due = |level: &u32| self.commands.is_multiple_of(STRIDE.pow(*level));
        for (_, values) in (0..).take_while(is_due).zip(&mut self.levels) {
            let values = Arc::make_mut(values);
            if values.len() == VALUES_PER_LEVEL {
                values.pop_front();
            }
            values.push_back((at, self.hash as u16));
        }
    }

    /// The latest value of each level at `position`, as one word, and the mask of those that are still known.
    fn word_at(&self, position: Snapshot) -> (u64, u64) {
        self.levels.iter().fold((0, 0), |(word, known), values| {
            let (value, mask) = match values.partition_point(|(at, _)| *at <= position) {
                0 => (0, if values.len() < VALUES_PER_LEVEL { u16::MAX } else { 0 }),
                passed => (values[passed - 1].1, u16::MAX),
            };
            (word << u16::BITS | u64::from(value), known << u16::BITS | u64::from(mask))
        })
    }

    /// What the place at the end of the trail has.
    pub fn word(&self) -> u64 {
        let last = |values: &VecDeque<_>| values.back().map_or(0, |&(_, value): &(_, u16)| u64::from(value));
        self.levels.iter().fold(0, |word, values| word << u16::BITS | last(values))
    }

    /// Whether the trail had another word at `position`, as far as it remembers.
    pub fn contradicts(&self, position: Snapshot, word: u64) -> bool {
        let (own, known) = self.word_at(position);
        (own ^ word) & known != 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Its commands take every other position, and differ from those of other trails after the first `shared`.
    fn trail(commands: u64, shared: u64, digest: u32) -> Trail {
        let mut trail = Trail::default();
        (1..=commands).for_each(|it| trail.extend(Snapshot(2 * it), if it > shared { digest } else { 0 }));
        trail
    }

    /// Whether a client that saw so many `lost` commands is refused when the log has gone on for `later` beyond them.
    fn is_refused(shared: u64, lost: u64, later: u64) -> bool {
        let seen = trail(shared + lost, shared, 1).word();
        trail(shared + lost + later, shared, 2).contradicts(Snapshot(2 * (shared + lost)), seen)
    }

    #[test]
    fn a_trail_contradicts_none_of_its_own_words_however_old() {
        let (mut growing, mut words) = (Trail::default(), vec![0]);
        for command in 1..=20_000 {
            growing.extend(Snapshot(2 * command), command as u32);
            words.extend([words[words.len() - 1], growing.word()]);
        }
        assert!((0..).zip(words).all(|(position, word)| !growing.contradicts(Snapshot(position), word)));
    }

    #[test]
    fn lost_commands_show_for_a_thousand_commands_and_for_sixty_times_their_number() {
        for shared in [0, 7, 255, 256] {
            for lost in [1, 15, 16, 255, 256] {
                assert!(is_refused(shared, lost, 0) && is_refused(shared, lost, 1000.max(60 * lost)));
            }
        }
    }

    /// A known issue: see README.md.
    #[test]
    #[should_panic(expected = "the client is served")]
    fn one_lost_command_of_a_resumed_leader_shows_however_late_its_client_returns() {
        assert!(is_refused(0, 1, 2000), "the client is served");
    }
}
