use std::ops::Bound;

use serde::{Deserialize, Serialize};

use crate::Value;
use crate::nesting::nested;

/// Which documents a search may return. A filter never changes a score.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Filter {
    /// The attribute, or a keyword of its list, is one of the values. `eq` is this with one value.
    In {
        attribute: String,
        values: Vec<Value>,
    },
    /// The integer attribute is present and `min <= value <= max`. Empty if `min > max`.
    Range {
        attribute: String,
        min: i64,
        max: i64,
    },
    /// True when empty.
    And(#[serde(deserialize_with = "nested")] Vec<Filter>),
    /// False when empty.
    Or(#[serde(deserialize_with = "nested")] Vec<Filter>),
    Not(#[serde(deserialize_with = "nested")] Box<Filter>),
    Match(Match),
    /// The keyword or date is present and lies between the bounds. Keywords are in byte order.
    Between {
        attribute: String,
        lower: Bound<Value>,
        upper: Bound<Value>,
    },
    /// The attribute has a value.
    Exists(String),
    /// The keyword, or one of the list, fits the pattern of a [`Like`](crate::Like).
    Like {
        attribute: String,
        pattern: String,
    },
}

impl Filter {
    /// What an admitted `In`, `Between` or `Like` calls the document's id. No attribute has this name.
    pub const ID: &str = "";
    /// What clients call it.
    pub const ID_SPELLING: &str = "_id";
}

/// A Boolean search of the text, with its words already analyzed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Match {
    /// One or more tokens at consecutive positions.
    Phrase(Vec<Pattern>),
    /// An occurrence of each side, in either order and not overlapping, with the later one's first
    /// position 1 to `distance` past the earlier one's last. It occurs over the span of both.
    /// A side is a `Phrase`, a `Near`, or an `Or` of such sides.
    Near {
        #[serde(deserialize_with = "nested")]
        left: Box<Match>,
        #[serde(deserialize_with = "nested")]
        right: Box<Match>,
        distance: u32,
    },
    And(#[serde(deserialize_with = "nested")] Vec<Match>),
    Or(#[serde(deserialize_with = "nested")] Vec<Match>),
    Not(#[serde(deserialize_with = "nested")] Box<Match>),
}

/// What one token must be.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Pattern {
    Term(String),
    /// `*` stands for any run of characters, the empty one too, and `?` for exactly one.
    Wildcard(String),
}

impl Pattern {
    pub fn as_str(&self) -> &str {
        match self {
            Pattern::Term(text) | Pattern::Wildcard(text) => text,
        }
    }

    pub fn matches(&self, token: &str) -> bool {
        match self {
            Pattern::Term(term) => term == token,
            Pattern::Wildcard(wildcard) => wildcard_matches(wildcard, token),
        }
    }
}

/// On a mismatch only the latest `*` need take one more character, so no pattern is exponential.
fn wildcard_matches(wildcard: &str, token: &str) -> bool {
    let (mut wanted, mut given) = (wildcard.chars(), token.chars());
    let mut after_star = None;
    loop {
        match wanted.next() {
            Some('*') if wanted.as_str().is_empty() => return true,
            Some('*') => after_star = Some((wanted.clone(), given.clone())),
            want => match (want, given.next()) {
                (None, None) => return true,
                (Some(want), Some(got)) if want == got || want == '?' => {}
                (_, None) => return false,
                (_, Some(_)) => {
                    let Some((rest, from)) = &mut after_star else { return false };
                    from.next();
                    (wanted, given) = (rest.clone(), from.clone());
                }
            },
        }
    }
}
