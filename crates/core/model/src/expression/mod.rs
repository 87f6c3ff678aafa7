//! Boolean searches of a text: their syntax tree, its limits, and the syntaxes that they are
//! written in.
//!
//! An expression either runs as its author meant it, or is refused with the position of the problem
//! and advice on how to write it. Review tools give special meanings to many characters, and a
//! wrong guess here would silently change what is produced to a court.
//! `docs/reference/query-syntax.md` describes the syntax for users.

mod characters;
mod dtsearch;
mod lexer;
mod parser;
mod pattern;
mod sieve;
mod spelling;
mod syntax1;
mod words;

use std::fmt;
use std::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};

use crate::nesting::nested;
use crate::{AttributeKind, Error, Result, Schema, TokenRule};

pub use lexer::looks_like_expression;
pub use pattern::{Pattern, TokenTest};
pub use sieve::{Sieve, Signature};

/// A Boolean search of the text, with its words already analyzed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Match {
    /// One or more tokens at consecutive positions.
    Phrase(Vec<Pattern>),
    /// `W/n`: both sides occur, in either order and without overlapping, and the later one starts 1
    /// to `distance` positions after the earlier one ends. The occurrence spans both sides.
    ///
    /// Each side is a `Phrase`, a `Near`, a `Before`, or an `Or` of such sides.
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
    /// `PRE/n`: like `Near`, but `left` must come first.
    Before {
        #[serde(deserialize_with = "nested")]
        left: Box<Match>,
        #[serde(deserialize_with = "nested")]
        right: Box<Match>,
        distance: u32,
    },
    /// `NOT W/n`: some occurrence of `left` has no occurrence of `right` within `distance`. An
    /// overlapping occurrence counts as near, unless it covers exactly the same positions.
    NotNear {
        #[serde(deserialize_with = "nested")]
        left: Box<Match>,
        #[serde(deserialize_with = "nested")]
        right: Box<Match>,
        distance: u32,
    },
    /// The inner expression matches a `text` attribute. A missing attribute counts as empty text.
    /// One `Field` can't contain another.
    Field {
        attribute: String,
        #[serde(deserialize_with = "nested")]
        expression: Box<Match>,
        /// Where the attribute was named. It is kept for the error message, because only validation
        /// against a schema can tell that the name is wrong.
        #[serde(skip)]
        position: Position,
    },
    /// A whole expression whose words the token rules cut differently. Validation parses it by its collection's rule,
    /// so it never reaches a shard.
    #[serde(skip)]
    Uncut {
        source: String,
        syntax: Syntax,
    },
}

/// The ways in which an expression can be written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Syntax {
    #[default]
    Tideline,
    DtSearch,
    /// Our first syntax. It is used only to rerun old receipts, which name no syntax.
    Tideline1,
    /// dtSearch's syntax for receipts. It lets through what looks like a connector, as it did when they were issued.
    RecordedDtSearch,
}

/// Where something was written in an expression, in characters from 1. It has no bearing on what
/// the expression means, so all positions compare as equal.
#[derive(Clone, Copy, Debug, Default, Eq)]
pub struct Position(Option<usize>);

impl Position {
    fn of(source: &str, byte: usize) -> Self {
        Self(Some(source[..byte].chars().count() + 1))
    }

    fn refuse(self, why: impl fmt::Display) -> Error {
        match self.0 {
            Some(position) => Error::invalid(format!("at position {position}: {why}")),
            None => Error::invalid(why.to_string()),
        }
    }
}

impl PartialEq for Position {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Hash for Position {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

impl Match {
    /// The limit on the depth of the tree, which bounds the stack of any code that walks it.
    pub const MAX_DEPTH: usize = 32;
    pub const MAX_BYTES: usize = 256 * 1024;
    pub const MAX_WORDS: usize = 16_384;
    pub const MAX_DISTANCE: u32 = 1_000_000;
    /// The limit on a wildcard or a fuzzy word. Testing a token against one can take time in
    /// proportion to the product of their lengths.
    pub const MAX_PATTERN_BYTES: usize = 256;
    /// The limit on how many times words are evaluated in all. Each side of a `W/n` is evaluated
    /// once for each order, so a word under `n` of them is evaluated 2^n times. The limit allows a
    /// chain of 14, or a filter's largest number of words under two.
    pub const MAX_READINGS: u64 = 4 * Self::MAX_WORDS as u64;

    /// Parses an expression in the current syntax. An error gives the position of the problem, in
    /// characters from 1.
    pub fn parse(source: &str) -> Result<Match> {
        Self::parse_as(source, Syntax::Tideline)
    }

    /// Parses an expression, and cuts its words by the first token rule.
    pub fn parse_as(source: &str, syntax: Syntax) -> Result<Match> {
        Self::parse_under(source, syntax, TokenRule::V1)
    }

    /// Parses an expression for a collection with this rule. Its words are cut, and validation will fold them.
    pub fn parse_under(source: &str, syntax: Syntax, rule: TokenRule) -> Result<Match> {
        if source.len() > Self::MAX_BYTES {
            return Err(Error::invalid(format!("longer than {} bytes", Self::MAX_BYTES)));
        }
        let respelled = if rule == TokenRule::V3 { lexer::respelled(source) } else { None };
        let expression = match syntax {
            Syntax::Tideline1 => syntax1::parse(source)?,
            _ => parser::parse(respelled.as_deref().unwrap_or(source), syntax)?,
        };
        expression.check()?;
        Ok(expression)
    }

    /// Parses an expression whose collection is not known yet. It fails only if every token rule would refuse it.
    pub fn parse_for_any_rule(source: &str, syntax: Syntax) -> Result<Match> {
        let by_first = Self::parse_as(source, syntax);
        if source.is_ascii() {
            return by_first;
        }
        match (by_first, Self::parse_under(source, syntax, TokenRule::V3)) {
            (Err(_), Err(error)) => Err(error),
            (Ok(by_first), Ok(by_third)) if by_first == by_third => Ok(by_first),
            _ => Ok(Match::Uncut { source: source.to_owned(), syntax }),
        }
    }

    /// The expression with its words cut, if they are not yet.
    pub(crate) fn cut_by(self, rule: TokenRule) -> Result<Match> {
        match self {
            Match::Uncut { source, syntax } => Self::parse_under(&source, syntax, rule),
            cut => Ok(cut),
        }
    }

    /// The expressions directly below this one.
    pub fn operands(&self) -> impl Iterator<Item = &Match> {
        let (parts, last): (&[Match], Option<&Match>) = match self {
            Match::Phrase(_) | Match::Uncut { .. } => (&[], None),
            Match::And(parts) | Match::Or(parts) => (parts, None),
            Match::Not(part) | Match::Field { expression: part, .. } => (&[], Some(part)),
            Match::Near { left, right, .. }
            | Match::Before { left, right, .. }
            | Match::NotNear { left, right, .. } => (std::slice::from_ref(left), Some(right)),
        };
        parts.iter().chain(last)
    }

    /// Checks that the expression can be searched in a collection with this schema, and returns the
    /// number of its words.
    pub fn validate(&self, schema: &Schema) -> Result<usize> {
        if let Match::Uncut { .. } = self {
            return self.clone().cut_by(schema.token_rule)?.validate(schema);
        }
        let words = self.check()?;
        self.check_fields(schema)?;
        Ok(words)
    }

    /// Checks the tree's shape and limits, whether it came from a parser or from a peer, and
    /// returns the number of its words.
    fn check(&self) -> Result<usize> {
        let words = self.count_words(1, false)?;
        if words > Self::MAX_WORDS {
            return Err(Error::invalid(format!("more than {} words", Self::MAX_WORDS)));
        }
        if self.readings() > Self::MAX_READINGS {
            return Err(Error::invalid("W/n is nested too deep: each level doubles the work"));
        }
        Ok(words)
    }

    /// Fails if a prefix such as `subject:` does not name a `text` attribute.
    fn check_fields(&self, schema: &Schema) -> Result<()> {
        let Match::Field { attribute, position, .. } = self else {
            return self.operands().try_for_each(|part| part.check_fields(schema));
        };
        let name = abridged(attribute);
        match schema.attributes.get(attribute) {
            Some(AttributeKind::Text) => Ok(()),
            Some(_) => {
                Err(position
                    .refuse(format!("`{name}` is not a `text` attribute; test it with `eq` or `like`")))
            }
            None => Err(position
                .refuse(format!("there is no attribute `{name}`; to search for the word, put it in quotes"))),
        }
    }

    fn readings(&self) -> u64 {
        let below = self.operands().map(Match::readings).sum();
        match self {
            Match::Phrase(patterns) => patterns.len() as u64,
            Match::Near { .. } | Match::NotNear { .. } => 2 * below,
            _ => below,
        }
    }

    fn count_words(&self, depth: usize, is_in_field: bool) -> Result<usize> {
        if depth > Self::MAX_DEPTH {
            return Err(Error::invalid(too_deep()));
        }
        let is_field = matches!(self, Match::Field { .. });
        let below = self.operands().map(|part| part.count_words(depth + 1, is_in_field || is_field));
        let words = below.sum::<Result<usize>>()?;
        match self {
            Match::Phrase(patterns) if patterns.iter().all(|pattern| *pattern == Pattern::Any) => {
                Err(Error::invalid("a phrase has no words"))
            }
            Match::Phrase(patterns) => Ok(patterns.len()),
            Match::Near { .. } | Match::Before { .. } | Match::NotNear { .. }
                if !self.operands().all(Match::has_positions) =>
            {
                Err(Error::invalid(NO_POSITIONS))
            }
            Match::Field { .. } if is_in_field => Err(Error::invalid(NESTED_FIELD)),
            _ => Ok(words),
        }
    }

    /// Whether its occurrences have positions, which each side of a `W/n` needs.
    fn has_positions(&self) -> bool {
        match self {
            Match::Phrase(_) | Match::Near { .. } | Match::Before { .. } => true,
            Match::Or(parts) => parts.iter().all(Match::has_positions),
            Match::And(_)
            | Match::Not(_)
            | Match::NotNear { .. }
            | Match::Field { .. }
            | Match::Uncut { .. } => false,
        }
    }
}

const NO_POSITIONS: &str = "each side of W/n must be a word, a phrase, another W/n or PRE/n, or an OR of these. \
    Write `(a W/5 c) AND (b W/5 c)` for `(a AND b) W/5 c`, and `subject:(a W/5 b)` to search an attribute";
const NESTED_FIELD: &str = "one attribute can't be named inside another; write `subject:a AND title:b`";

fn too_deep() -> String {
    format!("nested more than {} deep", Match::MAX_DEPTH)
}

/// Why a piece of an expression is refused, and the byte offset of the problem within that piece.
struct SyntaxError {
    byte: usize,
    why: String,
}

impl SyntaxError {
    fn at(byte: usize, why: impl Into<String>) -> Self {
        Self { byte, why: why.into() }
    }

    /// The same error, with its offset counted from a larger text in which the piece begins at
    /// `start`.
    fn shifted(self, start: usize) -> Self {
        Self { byte: start + self.byte, ..self }
    }
}

/// Shortens text that an error message quotes, so that the message stays readable.
fn abridged(text: &str) -> String {
    const MOST_CHARACTERS: usize = 300;
    match text.char_indices().nth(MOST_CHARACTERS) {
        Some((end, _)) => format!("{}...", &text[..end]),
        None => text.to_owned(),
    }
}
