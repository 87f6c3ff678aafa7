//! Decides which tokens a word of an expression stands for. Receipts depend on these rules, so they
//! must never change.

use std::borrow::Cow;

use frostem::{Algorithm, Stemmer};
use serde::{Deserialize, Serialize};

use crate::analyzer;

pub(super) const WILDCARDS: [char; 3] = ['*', '?', '='];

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

impl TokenTest<'_> {
    /// A prefix that every fitting token has, so that only this part of a dictionary needs to be
    /// read.
    pub fn prefix(&self) -> &str {
        match &self.0 {
            Test::Term(prefix) | Test::Fuzzy { prefix, .. } => prefix,
            Test::Wildcard(wildcard) => wildcard.split(WILDCARDS).next().unwrap_or_default(),
            Test::Stem(stem) => unchanged_by_stemming(stem),
        }
    }

    pub fn matches(&self, token: &str) -> bool {
        match &self.0 {
            Test::Term(term) => *term == token,
            Test::Wildcard(wildcard) => wildcard_matches(wildcard, token),
            Test::Stem(stem) => token.starts_with(self.prefix()) && Pattern::stem(token) == *stem,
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
                (Some(want), Some(got)) if want == got || want == '?' => {}
                (Some('='), Some(got)) if analyzer::is_digit(got) => {}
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
