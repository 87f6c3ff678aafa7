//! Rules out the small segments that lack a word which a filter requires.
//!
//! Compiling a filter for a segment waits for several cache misses for each word, one after another. Most small
//! segments lack the rarest word, so that is looked up in many of them together, and the misses overlap.

use std::cmp::Reverse;

use tideline_model::{Filter, Match, Pattern};
use tideline_postings::{Pacer, look_up_some_for_lists};

use crate::SegmentView;

/// Each further word rules out fewer segments, and costs the others a look-up.
const MOST_WORDS: usize = 4;
/// The effort of one look-up among many, in the units of [`Pacer::spend`].
const LOOK_UP_EFFORT: usize = 150;

/// Some words that every document which passes a filter has in its text.
#[derive(Default)]
pub struct Sieve<'a> {
    /// Each comes with the number of segments that have lacked it. The word that has ruled out the most is first.
    words: Vec<(&'a str, usize)>,
}

impl<'a> Sieve<'a> {
    /// The number of segments that are worth sifting at once.
    pub const SEGMENTS: usize = 48;

    /// A filter with `related` gets no words, since its later pages rely on what each segment remembers of it.
    pub fn of(filter: Option<&'a Filter>) -> Self {
        let mut sieve = Self::default();
        for part in filter.filter(|it| it.all_related().is_empty()).into_iter().flat_map(Filter::conjuncts) {
            if let Filter::Match(expression) = part {
                sieve.add(expression);
            }
        }
        // Longer words tend to be rarer.
        sieve.words.sort_by_key(|(word, _)| Reverse(word.len()));
        sieve.words.truncate(MOST_WORDS);
        sieve
    }

    fn add(&mut self, expression: &'a Match) {
        match expression {
            Match::Phrase(patterns) => self.words.extend(patterns.iter().filter_map(|pattern| {
                if let Pattern::Term(word) = pattern { Some((&**word, 0)) } else { None }
            })),
            Match::And(parts) => parts.iter().for_each(|part| self.add(part)),
            Match::Near { left, right, .. } | Match::Before { left, right, .. } => {
                self.add(left);
                self.add(right);
            }
            Match::NotNear { left, .. } => self.add(left),
            Match::Or(_) | Match::Not(_) | Match::Field { .. } | Match::Uncut { .. } => {}
        }
    }

    /// Drops only segments in which no document passes the filter. A lone one is kept, since no misses would overlap.
    pub async fn sift<T: Send>(&mut self, segments: &mut Vec<(T, &SegmentView)>, pace: &mut Pacer) {
        if segments.len() < 2 || self.words.is_empty() {
            return;
        }
        segments.iter().for_each(|(_, segment)| segment.postings().prefetch());
        let mut look_ups = 0;
        for (word, lacking) in &mut self.words {
            let wanted = segments.iter().map(|(_, segment)| (segment.postings(), *word, false));
            let mut held =
                Vec::from_iter(look_up_some_for_lists(wanted).map(|it| it.holding() > 0)).into_iter();
            let before = segments.len();
            segments.retain(|_| held.next().expect("each segment has its look-up"));
            *lacking += before - segments.len();
            look_ups += before;
        }
        self.words.sort_by_key(|&(_, lacking)| Reverse(lacking));
        pace.spend(LOOK_UP_EFFORT * look_ups).await;
    }
}
