//! A recursive-descent parser for the current syntax. `dtsearch.rs` replaces the rules `expression`
//! and `words` for dtSearch's syntax.
//!
//! ```text
//! expression = not { "OR" not }  |  not { "AND" not | "NOT" not }      a NOT b  is  a AND NOT b
//! not        = "NOT" not | near
//! near       = operand { ( "W/n" | "PRE/n" | "NOT" "W/n" ) operand }
//! operand    = [ name ":" ] ( words | "(" expression ")" )
//! words      = word | "quoted phrase"
//! ```
//!
//! Two operands with no operator between them are refused, and so is a mix of AND and OR without
//! parentheses, because review tools disagree about what both mean.

use std::ops::Range;

use super::lexer::{Dialect, Lexeme, Symbol, lexemes};
use super::{NESTED_FIELD, NO_POSITIONS, Position, Syntax, SyntaxError, abridged, too_deep, words};
use crate::{Match, Result};

pub(super) type Parsed = Result<Match, SyntaxError>;

/// Parses a whole expression.
pub(super) fn parse(source: &str, syntax: Syntax) -> Result<Match> {
    let dialect = if syntax == Syntax::Tideline { Dialect::Tideline } else { Dialect::DtSearch };
    let parsed = lexemes(source, dialect).and_then(|lexemes| {
        let mut parser = Parser {
            source,
            is_recorded: syntax == Syntax::RecordedDtSearch,
            dialect,
            lexemes,
            next: 0,
            depth: 0,
            is_in_field: false,
            counted_bytes: 0,
            counted_characters: 0,
        };
        let expression = parser.expression()?;
        parser.expect(Symbol::End)?;
        Ok(expression)
    });
    parsed.map_err(|error| Position::of(source, error.byte).refuse(error.why))
}

/// The state of a recursive-descent parse over the lexemes of one expression.
pub(super) struct Parser<'a> {
    pub source: &'a str,
    /// Whether the expression is that of a receipt.
    pub is_recorded: bool,
    dialect: Dialect,
    lexemes: Vec<Lexeme<'a>>,
    /// The index of the next lexeme to read.
    next: usize,
    depth: usize,
    is_in_field: bool,
    /// How much of the source has been counted in characters. Remembering this lets the positions
    /// of all attribute prefixes be found in one pass.
    counted_bytes: usize,
    counted_characters: usize,
}

/// One operator in a chain of AND, NOT and OR, together with the operand that follows it.
struct Link {
    is_or: bool,
    bytes: Range<usize>,
    /// The byte offset at which the operand begins.
    operand: usize,
}

impl<'a> Parser<'a> {
    fn expression(&mut self) -> Parsed {
        match self.dialect {
            Dialect::Tideline => self.chain(),
            Dialect::DtSearch => self.dtsearch_and(),
        }
    }

    fn chain(&mut self) -> Parsed {
        let start = self.start();
        let mut parts = vec![self.not()?];
        let first = start..self.end_of_taken();
        let mut links = Vec::new();
        while let operator @ (Symbol::And | Symbol::Or | Symbol::Not) = self.peek(0) {
            let operator_start = self.start();
            let operand = self.lexemes[self.next + 1].bytes.start;
            // The NOT of `a NOT b` is not consumed here, because the `not` rule reads it.
            if operator != Symbol::Not {
                self.advance();
            }
            parts.push(self.not()?);
            let bytes = operator_start..self.end_of_taken();
            links.push(Link { is_or: operator == Symbol::Or, bytes, operand });
        }
        match links.iter().find(|link| link.is_or != links[0].is_or) {
            Some(odd) => Err(SyntaxError::at(odd.bytes.start, self.both_readings(first, &links))),
            None if links.iter().any(|link| link.is_or) => Ok(join(parts, Match::Or)),
            None => Ok(join(parts, Match::And)),
        }
    }

    /// The error message for a mix of AND and OR. It shows the expression with parentheses placed
    /// in each of the two ways.
    fn both_readings(&self, first: Range<usize>, links: &[Link]) -> String {
        let reading = |does_or_bind_first: bool| {
            let mut text = String::new();
            let mut group = first.clone();
            let mut is_compound = false;
            let write = |text: &mut String, group: Range<usize>, is_compound| match &self.source[group] {
                group if is_compound => text.push_str(&format!("({group})")),
                group => text.push_str(group),
            };
            for link in links {
                if link.is_or != does_or_bind_first {
                    write(&mut text, group.clone(), is_compound);
                    text.push_str(&format!(" {} ", self.source[link.bytes.start..link.operand].trim_end()));
                    group.start = link.operand;
                }
                is_compound = link.is_or == does_or_bind_first;
                group.end = link.bytes.end;
            }
            write(&mut text, group, is_compound);
            abridged(&text)
        };
        format!(
            "AND or NOT stands beside OR, and review tools bind them differently. Write either `{}` or `{}`",
            reading(false),
            reading(true)
        )
    }

    pub fn not(&mut self) -> Parsed {
        if self.take(Symbol::Not) { Ok(Match::Not(Box::new(self.nested(Self::not)?))) } else { self.near() }
    }

    fn near(&mut self) -> Parsed {
        let mut left = self.operand()?;
        for _ in 0..=Match::MAX_DEPTH {
            let operator = self.start();
            let is_negated = self.peek(0) == Symbol::Not;
            let proximity = self.peek(usize::from(is_negated));
            let (Symbol::Within(distance) | Symbol::Before(distance)) = proximity else { return Ok(left) };
            self.next += 1 + usize::from(is_negated);
            let right = self.operand()?;
            if !left.has_positions() || !right.has_positions() {
                return Err(SyntaxError::at(operator, NO_POSITIONS));
            }
            left = match (proximity, is_negated, Box::new(left), Box::new(right)) {
                (Symbol::Within(_), false, left, right) => Match::Near { left, right, distance },
                (Symbol::Within(_), true, left, right) => Match::NotNear { left, right, distance },
                (_, false, left, right) => Match::Before { left, right, distance },
                (_, true, ..) => {
                    let why = "there is no NOT PRE/n; write `a NOT W/n b`, or `a AND NOT (a PRE/n b)`";
                    return Err(SyntaxError::at(operator, why));
                }
            };
        }
        Err(self.error(too_deep()))
    }

    pub fn operand(&mut self) -> Parsed {
        match self.peek(0) {
            Symbol::Open => {
                self.advance();
                let inner = self.nested(Self::expression)?;
                self.expect(Symbol::Close)?;
                Ok(inner)
            }
            Symbol::Prefix(name) => {
                let prefix = self.advance();
                if self.start() != prefix.bytes.end {
                    let why = "a word, a quoted phrase or `(` must follow at once, as in `subject:word`. \
                               To ignore the `:`, put the word in quotes";
                    return Err(SyntaxError::at(prefix.bytes.end - 1, why));
                }
                self.field(name, prefix.bytes.start)
            }
            Symbol::Word(_) | Symbol::Quoted(_) if self.dialect == Dialect::DtSearch => self.dtsearch_words(),
            Symbol::Word(word) => self.words(words::bare(word)),
            Symbol::Quoted(inside) => self.words(words::quoted(inside)),
            _ => Err(self.error("expected a word, a quoted phrase or `(`")),
        }
    }

    fn words(&mut self, patterns: Result<Vec<crate::Pattern>, SyntaxError>) -> Parsed {
        let lexeme = self.advance();
        let patterns = patterns.map_err(|error| error.shifted(lexeme.start_of_text(self.source)))?;
        words::phrase(patterns).map_err(|error| error.shifted(lexeme.bytes.start))
    }

    /// Parses the next operand as a search of the attribute `name`, whose prefix begins at the
    /// offset `start`.
    pub fn field(&mut self, name: &str, start: usize) -> Parsed {
        if self.is_in_field {
            return Err(SyntaxError::at(start, NESTED_FIELD));
        }
        self.counted_characters += self.source[self.counted_bytes..start].chars().count();
        self.counted_bytes = start;
        let position = Position(Some(self.counted_characters + 1));
        self.is_in_field = true;
        let expression = Box::new(self.operand()?);
        self.is_in_field = false;
        Ok(Match::Field { attribute: name.to_owned(), expression, position })
    }

    fn nested(&mut self, rule: fn(&mut Self) -> Parsed) -> Parsed {
        if self.depth == Match::MAX_DEPTH {
            return Err(self.error(too_deep()));
        }
        self.depth += 1;
        let inner = rule(self);
        self.depth -= 1;
        inner
    }

    fn expect(&mut self, closer: Symbol) -> Result<(), SyntaxError> {
        if self.take(closer) {
            return Ok(());
        }
        Err(match (self.peek(0), self.dialect) {
            (Symbol::End, _) => self.error("a `(` is never closed; add a `)`"),
            (Symbol::Close, _) => self.error("this `)` closes nothing; leave it out"),
            (Symbol::Not, _) => self.error("write `and not` or `or not`"),
            (_, Dialect::DtSearch) => self.error("expected and, or, w/n or pre/n; `pre/1` makes a phrase"),
            // If the unexpected word has a problem of its own, as in `spam -filter`, advice on
            // that helps more than advice on operators.
            (Symbol::Word(word), _) if let Err(error) = words::bare(word) => error.shifted(self.start()),
            _ => self.error("expected AND, OR, NOT or W/n, in capitals; put a phrase in quotes"),
        })
    }

    pub fn take(&mut self, symbol: Symbol) -> bool {
        let is_next = self.peek(0) == symbol;
        if is_next {
            self.advance();
        }
        is_next
    }

    pub fn advance(&mut self) -> Lexeme<'a> {
        self.next += 1;
        self.lexemes[self.next - 1].clone()
    }

    pub fn peek(&self, ahead: usize) -> Symbol<'a> {
        self.lexemes.get(self.next + ahead).map_or(Symbol::End, |lexeme| lexeme.symbol)
    }

    /// The byte at which the next lexeme begins.
    pub fn start(&self) -> usize {
        self.lexemes[self.next].bytes.start
    }

    fn end_of_taken(&self) -> usize {
        self.lexemes[self.next - 1].bytes.end
    }

    pub fn error(&self, why: impl Into<String>) -> SyntaxError {
        SyntaxError::at(self.start(), why)
    }
}

/// Combines `parts` with `operator`. A single part needs no operator, and is returned as it is.
pub(super) fn join(mut parts: Vec<Match>, operator: fn(Vec<Match>) -> Match) -> Match {
    if parts.len() == 1 { parts.remove(0) } else { operator(parts) }
}
