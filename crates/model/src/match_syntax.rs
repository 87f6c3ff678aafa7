//! The written form of a [`Match`].
//!
//! ```text
//! or      = and { "OR" and }
//! and     = not { "AND" not | "NOT" not }      a NOT b  is  a AND NOT b
//! not     = "NOT" not | near
//! near    = operand { "W/n" operand }
//! operand = word | "quoted phrase" | "(" or ")"
//! ```
//!
//! Two operands with no operator between them are refused. Review tools variously read that as
//! AND, OR or a phrase, and a wrong guess would silently change what is produced to a court.

use std::fmt;

use crate::{Error, Filter, Match, Pattern, Result, analyzer};

const WILDCARDS: [char; 2] = ['*', '?'];
/// Other legal search tools read `fraud!` or `fraud~` as every form of the word. Dropping the mark as
/// punctuation would silently find less.
const FOREIGN_WILDCARDS: [char; 2] = ['!', '~'];
/// Word processors curl the quotes of search terms that lawyers exchange.
const QUOTES: [char; 3] = ['"', '“', '”'];

impl Match {
    /// Of the tree, so it bounds the stack of anything that walks one.
    pub const MAX_DEPTH: usize = 32;
    pub const MAX_BYTES: usize = 256 * 1024;
    pub const MAX_DISTANCE: u32 = 1_000_000;
    /// A wildcard costs up to its length times a token's length to test.
    pub const MAX_WILDCARD_BYTES: usize = 256;
    /// Each side of a W/n is read once for each order, so a word under `n` of them is read 2^n times.
    /// This allows a chain of 14, or the most words that a filter may have under two.
    pub const MAX_READINGS: u64 = 4 * Filter::MAX_CLAUSES as u64;

    /// Errors give a position in characters, from 1.
    pub fn parse(source: &str) -> Result<Match> {
        if source.len() > Self::MAX_BYTES {
            return Err(Error::invalid(format!("longer than {} bytes", Self::MAX_BYTES)));
        }
        let mut parser = Parser { source, next: Symbol::End, start: 0, end: 0, depth: 0 };
        parser.advance()?;
        let expression = parser.or()?;
        parser.expect(Symbol::End)?;
        expression.check()?;
        Ok(expression)
    }

    /// Checks the limits and the shape of a tree, however it was made, and counts its words.
    pub(crate) fn check(&self) -> Result<usize> {
        let words = self.count_words(1)?;
        if words > Filter::MAX_CLAUSES {
            return Err(Error::invalid(format!("more than {} words", Filter::MAX_CLAUSES)));
        }
        if self.readings() > Self::MAX_READINGS {
            return Err(Error::invalid("W/n is nested too deep: each level doubles the work"));
        }
        Ok(words)
    }

    fn readings(&self) -> u64 {
        match self {
            Match::Phrase(patterns) => patterns.len() as u64,
            Match::Near { left, right, .. } => 2 * (left.readings() + right.readings()),
            Match::And(parts) | Match::Or(parts) => parts.iter().map(Match::readings).sum(),
            Match::Not(part) => part.readings(),
        }
    }

    fn count_words(&self, depth: usize) -> Result<usize> {
        if depth > Self::MAX_DEPTH {
            return Err(Error::invalid(too_deep()));
        }
        match self {
            Match::Phrase(patterns) if patterns.is_empty() => Err(Error::invalid("a phrase has no words")),
            Match::Phrase(patterns) => Ok(patterns.len()),
            Match::Near { left, right, .. } => {
                let words = left.count_words(depth + 1)? + right.count_words(depth + 1)?;
                if left.has_positions() && right.has_positions() {
                    Ok(words)
                } else {
                    Err(Error::invalid(NO_POSITIONS))
                }
            }
            Match::And(parts) | Match::Or(parts) => {
                parts.iter().map(|part| part.count_words(depth + 1)).sum()
            }
            Match::Not(part) => part.count_words(depth + 1),
        }
    }

    fn has_positions(&self) -> bool {
        match self {
            Match::Phrase(_) | Match::Near { .. } => true,
            Match::Or(parts) => parts.iter().all(Match::has_positions),
            Match::And(_) | Match::Not(_) => false,
        }
    }
}

const NO_POSITIONS: &str = "each side of W/n must be a word, a phrase, another W/n, or an OR of these";

fn too_deep() -> String {
    format!("nested more than {} deep", Match::MAX_DEPTH)
}

#[derive(Clone, Copy, PartialEq)]
enum Symbol<'a> {
    Words(&'a str),
    And,
    Or,
    Not,
    Within(u32),
    Open,
    Close,
    End,
}

struct Parser<'a> {
    source: &'a str,
    /// The symbol at `source[start..end]`.
    next: Symbol<'a>,
    start: usize,
    end: usize,
    depth: usize,
}

impl<'a> Parser<'a> {
    fn or(&mut self) -> Result<Match> {
        let mut parts = vec![self.and()?];
        while self.take(Symbol::Or)? {
            parts.push(self.and()?);
        }
        Ok(join(parts, Match::Or))
    }

    fn and(&mut self) -> Result<Match> {
        let mut parts = vec![self.not()?];
        while self.next == Symbol::Not || self.take(Symbol::And)? {
            parts.push(self.not()?);
        }
        Ok(join(parts, Match::And))
    }

    fn not(&mut self) -> Result<Match> {
        if self.take(Symbol::Not)? { Ok(Match::Not(Box::new(self.nested(Self::not)?))) } else { self.near() }
    }

    fn near(&mut self) -> Result<Match> {
        let mut left = self.operand()?;
        let mut links = 0;
        while let Symbol::Within(distance) = self.next {
            let operator = self.start;
            links += 1;
            if links > Match::MAX_DEPTH {
                return Err(self.error(operator, too_deep()));
            }
            self.advance()?;
            let right = self.operand()?;
            if !left.has_positions() || !right.has_positions() {
                return Err(self.error(operator, NO_POSITIONS));
            }
            left = Match::Near { left: Box::new(left), right: Box::new(right), distance };
        }
        Ok(left)
    }

    fn operand(&mut self) -> Result<Match> {
        if self.take(Symbol::Open)? {
            let inner = self.nested(Self::or)?;
            self.expect(Symbol::Close)?;
            return Ok(inner);
        }
        let Symbol::Words(words) = self.next else {
            return Err(self.error(self.start, "expected a word, a quoted phrase or `(`"));
        };
        let phrase = phrase(words).map_err(|why| self.error(self.start, why))?;
        self.advance()?;
        Ok(phrase)
    }

    fn nested(&mut self, rule: fn(&mut Self) -> Result<Match>) -> Result<Match> {
        if self.depth == Match::MAX_DEPTH {
            return Err(self.error(self.start, too_deep()));
        }
        self.depth += 1;
        let inner = rule(self);
        self.depth -= 1;
        inner
    }

    fn expect(&mut self, closer: Symbol) -> Result<()> {
        if self.take(closer)? {
            return Ok(());
        }
        let why = match self.next {
            Symbol::End => "a `(` is never closed",
            Symbol::Close => "this `)` closes nothing",
            _ => "expected AND, OR, NOT or W/n, in capitals; put a phrase in quotes",
        };
        Err(self.error(self.start, why))
    }

    fn take(&mut self, symbol: Symbol) -> Result<bool> {
        let is_next = self.next == symbol;
        if is_next {
            self.advance()?;
        }
        Ok(is_next)
    }

    fn advance(&mut self) -> Result<()> {
        let rest = self.source[self.end..].trim_start_matches(is_space);
        self.start = self.source.len() - rest.len();
        let (symbol, length) = first_symbol(rest).map_err(|why| self.error(self.start, why))?;
        (self.next, self.end) = (symbol, self.start + length);
        Ok(())
    }

    fn error(&self, byte: usize, why: impl fmt::Display) -> Error {
        Error::invalid(format!("at position {}: {why}", self.source[..byte].chars().count() + 1))
    }
}

/// The symbol that `rest` starts with, and its length in bytes.
fn first_symbol(rest: &str) -> Result<(Symbol<'_>, usize)> {
    if let Some(quoted) = rest.strip_prefix(QUOTES) {
        let (words, after) =
            quoted.split_once(QUOTES).ok_or_else(|| Error::invalid("a quote is never closed"))?;
        return Ok((Symbol::Words(words), rest.len() - after.len()));
    }
    let ends_word = |c| is_space(c) || QUOTES.contains(&c) || c == '(' || c == ')';
    let word = &rest[..rest.find(ends_word).unwrap_or(rest.len())];
    let symbol = match word {
        "" if rest.starts_with('(') => return Ok((Symbol::Open, 1)),
        "" if rest.starts_with(')') => return Ok((Symbol::Close, 1)),
        "" => Symbol::End,
        "AND" => Symbol::And,
        "OR" => Symbol::Or,
        "NOT" => Symbol::Not,
        _ if word.starts_with("W/") || word.starts_with("w/") => match word[2..].parse() {
            Ok(distance @ 1..=Match::MAX_DISTANCE) => Symbol::Within(distance),
            _ => return Err(Error::invalid(format!("the n of W/n must be 1 to {}", Match::MAX_DISTANCE))),
        },
        _ if word.ends_with(FOREIGN_WILDCARDS) => {
            return Err(Error::invalid("`!` and `~` are no wildcards: use `*`, or put the word in quotes"));
        }
        _ => Symbol::Words(word),
    };
    Ok((symbol, word.len()))
}

/// A fixed list, since `char::is_whitespace` follows the toolchain's Unicode version.
fn is_space(c: char) -> bool {
    c.is_ascii_whitespace() || matches!(c, '\u{a0}' | '\u{2000}'..='\u{200a}' | '\u{202f}' | '\u{3000}')
}

/// A bare word is a phrase too, since `e-mail` or `東京` is several tokens.
fn phrase(words: &str) -> Result<Match> {
    let pattern = |token: String| {
        if !token.contains(WILDCARDS) {
            Ok(Pattern::Term(token))
        } else if token.trim_matches(WILDCARDS).is_empty() {
            Err(Error::invalid("a wildcard must be joined to a letter or a digit"))
        } else if token.len() > Match::MAX_WILDCARD_BYTES {
            Err(Error::invalid(format!("a wildcard is longer than {} bytes", Match::MAX_WILDCARD_BYTES)))
        } else {
            Ok(Pattern::Wildcard(token))
        }
    };
    let tokens = analyzer::tokens_keeping(words, &WILDCARDS);
    if tokens.is_empty() {
        return Err(Error::invalid("there is no letter or digit here to search for"));
    }
    tokens.into_iter().map(pattern).collect::<Result<_>>().map(Match::Phrase)
}

fn join(mut parts: Vec<Match>, operator: fn(Vec<Match>) -> Match) -> Match {
    if parts.len() == 1 { parts.remove(0) } else { operator(parts) }
}

/// Parses back to the same tree, unless an `And` or an `Or` has fewer than two parts.
impl fmt::Display for Match {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let list =
            |parts: &[Match], operator| parts.iter().map(Match::to_string).collect::<Vec<_>>().join(operator);
        match self {
            Match::Phrase(patterns) => {
                let words: Vec<&str> = patterns.iter().map(Pattern::as_str).collect();
                write!(f, "\"{}\"", words.join(" "))
            }
            Match::Near { left, right, distance } => write!(f, "({left} W/{distance} {right})"),
            Match::And(parts) => write!(f, "({})", list(parts, " AND ")),
            Match::Or(parts) => write!(f, "({})", list(parts, " OR ")),
            Match::Not(part) => write!(f, "NOT {part}"),
        }
    }
}
