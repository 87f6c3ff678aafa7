//! The first syntax of `match`. It is kept only so that receipts which were issued under it keep
//! their meaning, and it must never change. It deliberately shares no code with the current parser,
//! so that no change there can affect those receipts.
//!
//! ```text
//! or      = and { "OR" and }
//! and     = not { "AND" not | "NOT" not }      a NOT b  is  a AND NOT b
//! not     = "NOT" not | near
//! near    = operand { "W/n" operand }
//! operand = word | "quoted phrase" | "(" or ")"
//! ```
//!
//! This syntax drops any punctuation in a word, so `-draft` finds the documents that hold `draft`.

use std::fmt;

use super::{NO_POSITIONS, too_deep};
use crate::{Error, Match, Pattern, Result, analyzer};

const WILDCARDS: [char; 2] = ['*', '?'];
/// Other legal search tools read `fraud!` or `fraud~` as every form of the word. These characters
/// are refused, because dropping them as punctuation would silently find fewer documents.
const FOREIGN_WILDCARDS: [char; 2] = ['!', '~'];
/// Curly quotes count too, because lawyers exchange search terms in word processors.
const QUOTES: [char; 3] = ['"', '“', '”'];

/// Parses a whole expression in the first version of the syntax.
pub(super) fn parse(source: &str) -> Result<Match> {
    let mut parser = Parser { source, next: Symbol::End, start: 0, end: 0, depth: 0 };
    parser.advance()?;
    let expression = parser.or()?;
    parser.expect(Symbol::End)?;
    Ok(expression)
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
    /// The next symbol, which is written at `source[start..end]`.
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
        self.next = symbol;
        self.end = self.start + length;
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

/// This is a fixed list, because `char::is_whitespace` changes with the toolchain's version of
/// Unicode.
fn is_space(c: char) -> bool {
    c.is_ascii_whitespace() || matches!(c, '\u{a0}' | '\u{2000}'..='\u{200a}' | '\u{202f}' | '\u{3000}')
}

/// Even a word without quotes becomes a phrase, because `e-mail` or `東京` is several tokens.
fn phrase(words: &str) -> Result<Match> {
    let pattern = |token: String| {
        if !token.contains(WILDCARDS) {
            Ok(Pattern::Term(token))
        } else if token.trim_matches(WILDCARDS).is_empty() {
            Err(Error::invalid("a wildcard must be joined to a letter or a digit"))
        } else if token.len() > Match::MAX_PATTERN_BYTES {
            Err(Error::invalid(format!("a wildcard is longer than {} bytes", Match::MAX_PATTERN_BYTES)))
        } else {
            Ok(Pattern::Wildcard(token))
        }
    };
    let tokens = analyzer::tokens_keeping(words, &WILDCARDS);
    if tokens.is_empty() {
        return Err(Error::invalid("there is no letter or digit here to search for"));
    }
    tokens.into_iter().map(|(token, _)| pattern(token)).collect::<Result<_>>().map(Match::Phrase)
}

fn join(mut parts: Vec<Match>, operator: fn(Vec<Match>) -> Match) -> Match {
    if parts.len() == 1 { parts.remove(0) } else { operator(parts) }
}
