//! Decides which tokens a word of an expression stands for. Receipts depend on these rules, so they
//! must never change.

use std::borrow::Cow;

use frostem::{Algorithm, Stemmer};
use serde::{Deserialize, Serialize};

use super::Sieve;
use crate::wildcards::{self, MAX_EFFORT_AT_ONCE};
use crate::{Pacer, analyzer};

pub(super) const WILDCARDS: [char; 3] = ['*', '?', '='];

/// No token is this much longer than its stem, because the stemmer takes off one short suffix in
/// each of its seven steps. Longer tokens are not stemmed, which can take quadratic time.
const MAX_STEMMED_BYTES: usize = 64;

/// A condition on one token.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Pattern {
    Term(String),
    /// `*` stands for any run of characters, the empty one too, `?` for exactly one, and `=` for one digit.
    Wildcard(String),
    /// A lone `*` in a phrase: any one token.
    Any,
    /// A token that has the same English stem as this word.
    Stem(String),
    /// A word with one or two `%` in it. A token fits if it begins with the letters before the
    /// first `%`, and its edit distance from the word is at most the number of `%`.
    Fuzzy(String),
}

/// A pattern that is prepared for testing many tokens.
#[derive(Clone, Debug)]
pub struct TokenTest<'a>(Test<'a>);

#[derive(Clone, Debug)]
enum Test<'a> {
    Term(&'a str),
    Wildcard(&'a str),
    Stem(Cow<'a, str>),
    Fuzzy { prefix: &'a str, word: String, edits: usize },
}

impl Pattern {
    pub fn token_test(&self) -> TokenTest<'_> {
        TokenTest(match self {
            Pattern::Term(term) => Test::Term(term),
            Pattern::Wildcard(wildcard) => Test::Wildcard(wildcard),
            Pattern::Any => Test::Wildcard("*"),
            Pattern::Stem(word) => Test::Stem(Self::stem(word)),
            Pattern::Fuzzy(spelled) => Test::Fuzzy {
                prefix: spelled.split('%').next().unwrap_or_default(),
                word: spelled.replace('%', ""),
                edits: spelled.matches('%').count(),
            },
        })
    }

    /// Tests one token. To test many, [`Pattern::token_test`] is quicker.
    pub fn matches(&self, token: &str) -> bool {
        self.token_test().matches(token)
    }

    /// The token's stem, by the pinned version of Snowball's English stemmer.
    pub fn stem(token: &str) -> Cow<'_, str> {
        Stemmer::new(Algorithm::English).stem(token)
    }
}

impl<'a> TokenTest<'a> {
    pub(crate) fn of_term(term: &'a str) -> Self {
        Self(Test::Term(term))
    }

    /// A prefix that every fitting token has, so that only this part of a dictionary needs to be
    /// read.
    pub fn prefix(&self) -> &str {
        match &self.0 {
            Test::Term(prefix) | Test::Fuzzy { prefix, .. } => prefix,
            Test::Wildcard(wildcard) => wildcard.split(WILDCARDS).next().unwrap_or_default(),
            Test::Stem(stem) => unchanged_by_stemming(stem),
        }
    }

    /// The longest text that every fitting token is known to contain.
    pub fn literal(&self) -> &str {
        match &self.0 {
            Test::Wildcard(wildcard) => {
                wildcard.split(WILDCARDS).max_by_key(|part| part.len()).unwrap_or_default()
            }
            _ => self.prefix(),
        }
    }

    /// A much quicker test, which every fitting token passes.
    pub fn sieve(&self) -> Sieve {
        match &self.0 {
            Test::Term(term) => Sieve::of_word(term, 0),
            Test::Wildcard(wildcard) => Sieve::of_wildcard(wildcard),
            Test::Stem(_) => Sieve::default(),
            Test::Fuzzy { word, edits, .. } => Sieve::of_word(word, *edits),
        }
    }

    /// The effort that [`Self::matches`] takes at worst, in the units of [`Pacer::spend`].
    #[inline]
    fn effort(&self, token: &str) -> usize {
        match &self.0 {
            Test::Term(term) => term.len(),
            Test::Wildcard(wildcard) => wildcards::most_effort(wildcard.len(), token.len()),
            Test::Stem(stem) => 20 * token.len().min(stem.len() + MAX_STEMMED_BYTES),
            Test::Fuzzy { word, .. } => token.len() + word.len() * token.len().min(word.len()),
        }
    }

    /// Like [`Self::matches`], but it counts its effort, and can pause within a long token.
    #[inline]
    pub async fn matches_in_steps(&self, token: &str, pace: &mut Pacer) -> bool {
        let effort = self.effort(token);
        if let (Test::Wildcard(wildcard), MAX_EFFORT_AT_ONCE..) = (&self.0, effort) {
            return wildcards::fits(wildcard, token.chars(), stands_for, pace).await;
        }
        pace.spend(effort).await;
        self.matches(token)
    }

    pub fn matches(&self, token: &str) -> bool {
        match &self.0 {
            Test::Term(term) => *term == token,
            Test::Wildcard(wildcard) => wildcard_matches(wildcard, token),
            Test::Stem(stem) => {
                token.len() <= stem.len() + MAX_STEMMED_BYTES
                    && token.starts_with(self.prefix())
                    && Pattern::stem(token) == *stem
            }
            Test::Fuzzy { prefix, word, edits } => {
                token.starts_with(prefix)
                    && token.chars().count().abs_diff(word.chars().count()) <= *edits
                    && strsim::levenshtein(word, token) <= *edits
            }
        }
    }
}

/// The part of a stem that every word with that stem begins with.
///
/// The stemmer removes a suffix and may put up to two new letters in its place, of which the last
/// is `e`, `i`, `l` or `y`. For example, `dying` becomes `die`, `possibility` becomes `possibl` and
/// `skies` becomes `sky`. It never changes the first letter.
fn unchanged_by_stemming(stem: &str) -> &str {
    let mut changed = ["ie", "le", "e", "i", "l", "y"].into_iter().filter_map(|end| stem.strip_suffix(end));
    changed.find(|rest| !rest.is_empty()).unwrap_or(stem)
}

fn stands_for(wanted: char, given: char) -> bool {
    wanted == given || wanted == '?' || wanted == '=' && analyzer::is_digit(given)
}

/// On a mismatch, only the most recent `*` is made to take one more character. That is sufficient,
/// and no pattern can take exponential time.
fn wildcard_matches(wildcard: &str, token: &str) -> bool {
    let mut wanted = wildcard.chars();
    let mut given = token.chars();
    let mut after_star = None;
    loop {
        match wanted.next() {
            Some('*') if wanted.as_str().is_empty() => return true,
            Some('*') => after_star = Some((wanted.clone(), given.clone())),
            want => match (want, given.next()) {
                (None, None) => return true,
                (Some(want), Some(got)) if stands_for(want, got) => {}
                (_, None) => return false,
                (_, Some(_)) => {
                    let Some((rest, from)) = &mut after_star else { return false };
                    from.next();
                    wanted = rest.clone();
                    given = from.clone();
                }
            },
        }
    }
}
