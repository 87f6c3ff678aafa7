//! How far a client has seen a cluster's log come, as the header `Tideline-Position` says it.

use std::fmt;
use std::str::FromStr;

use crate::{Error, Snapshot};

/// A position in the log, written as `50` or, with its history, as `50.` and three words of 16 hex digits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Place {
    pub position: Snapshot,
    pub history: Option<HistoryTag>,
}

/// Tells apart the histories that have the same position. Only a node can read anything from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HistoryTag {
    /// It differs between clusters, and changes with each forced recovery.
    pub log: u64,
    /// It differs between logs that have come to the position under different leaders.
    pub moment: u64,
    /// It differs between logs in which one leader has come there by different commands.
    pub trail: u64,
}

impl Place {
    pub fn bare(position: Snapshot) -> Self {
        Self { position, history: None }
    }

    /// What a client that holds this place keeps, once a request that it `sent` with some place has been `given` another.
    ///
    /// Positions of different logs can't be compared. A node gives another log's only if that replaces the one which
    /// was sent, so an answer that has been overtaken brings back no earlier log.
    #[must_use]
    pub fn after_answer(self, sent: Self, given: Self) -> Self {
        let log = |place: Self| place.history.map(|it| it.log);
        let is_later = match log(given) == log(self) {
            true => given.position > self.position,
            false => log(sent) == log(self),
        };
        if is_later { given } else { self }
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.position.0)?;
        self.history.map_or(Ok(()), |HistoryTag { log, moment, trail }| {
            write!(f, ".{log:016x}.{moment:016x}.{trail:016x}")
        })
    }
}

impl FromStr for Place {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let word = |word: &str| u64::from_str_radix(word, 16).ok().filter(|_| word.len() == 16);
        let read = || {
            let Some((position, tag)) = text.split_once('.') else {
                return Some(Self::bare(Snapshot(text.parse().ok()?)));
            };
            let (log, rest) = tag.split_once('.')?;
            let (moment, trail) = rest.split_once('.')?;
            let history = Some(HistoryTag { log: word(log)?, moment: word(moment)?, trail: word(trail)? });
            Some(Self { position: Snapshot(position.parse().ok()?), history })
        };
        read().ok_or_else(|| Error::invalid("Tideline-Position: must be as an answer gave it, or 0"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn place(position: u64, log: u64) -> Place {
        Place { position: Snapshot(position), history: Some(HistoryTag { log, moment: position, trail: 9 }) }
    }

    #[test]
    fn a_place_reads_back_and_one_that_was_cut_is_refused() {
        let text = place(50, 7).to_string();
        assert_eq!((text.parse(), "50".parse()), (Ok(place(50, 7)), Ok(Place::bare(Snapshot(50)))));
        for bad in (3..text.len()).map(|end| &text[..end]).chain(["", "-1", "null", "50.0"]) {
            assert!(bad.parse::<Place>().is_err(), "{bad}");
        }
    }

    #[test]
    fn answers_in_any_order_leave_the_highest_place_of_the_latest_log() {
        let (old, new) = (place(50, 1), place(3, 2));
        assert_eq!(old.after_answer(Place::default(), place(49, 1)), old);
        assert_eq!(old.after_answer(Place::default(), place(51, 1)), place(51, 1));
        assert_eq!(old.after_answer(old, new), new);
        assert_eq!(new.after_answer(old, place(51, 1)), new);
    }
}
