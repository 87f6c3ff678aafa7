//! Splits an expression into operators, parentheses, words and quoted phrases.

use std::ops::Range;

use super::SyntaxError;
use super::characters::{is_digit_like, is_letter, is_space, is_word_character};
use crate::{Match, analyzer};

/// Curly quotes count too, because lawyers exchange search terms in word processors.
const QUOTES: [char; 3] = ['"', '“', '”'];

/// The syntaxes that share this lexer and its parser.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Dialect {
    Tideline,
    DtSearch,
}

/// The kinds of lexeme.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Symbol<'a> {
    Word(&'a str),
    /// The text between a pair of quotes.
    Quoted(&'a str),
    /// The name of an attribute before a colon, such as `subject` in `subject:merger`.
    Prefix(&'a str),
    And,
    Or,
    Not,
    Within(u32),
    Before(u32),
    Open,
    Close,
    End,
}

/// A symbol, and the bytes of the source that it was read from.
#[derive(Clone)]
pub(super) struct Lexeme<'a> {
    pub symbol: Symbol<'a>,
    pub bytes: Range<usize>,
}

impl Lexeme<'_> {
    /// The offset at which the lexeme's text begins, which for a quoted phrase is just after the
    /// quote.
    pub fn start_of_text(&self, source: &str) -> usize {
        let unquoted = source[self.bytes.start..].strip_prefix(QUOTES);
        unquoted.map_or(self.bytes.start, |rest| source.len() - rest.len())
    }
}

/// Splits the whole source. The last lexeme is always `End`.
pub(super) fn lexemes(source: &str, dialect: Dialect) -> Result<Vec<Lexeme<'_>>, SyntaxError> {
    let mut lexemes = Vec::new();
    let mut end = 0;
    loop {
        let rest = source[end..].trim_start_matches(is_space);
        let start = source.len() - rest.len();
        let (symbol, length) = first_symbol(rest, dialect).map_err(|error| error.shifted(start))?;
        end = start + length;
        lexemes.push(Lexeme { symbol, bytes: start..end });
        if symbol == Symbol::End {
            return Ok(lexemes);
        }
    }
}

/// The source with its words and phrases as the third token rule reads them, or `None` if that changes nothing.
pub(super) fn respelled(source: &str) -> Option<String> {
    if source.is_ascii() {
        return None;
    }
    let mut respelled = String::new();
    for (index, part) in source.split_inclusive(QUOTES).enumerate() {
        let is_quoted = index % 2 == 1;
        for piece in part.split_inclusive(|c| !is_quoted && is_space(c)) {
            // Outside quotes, what follows a hyphenated line may be the rest of a word or an operator. The hyphen
            // stays, and is refused.
            let is_broken =
                !is_quoted && piece.strip_suffix(is_space).is_some_and(|it| it.ends_with(['\u{ad}', '¬']));
            respelled += analyzer::respelled(piece).filter(|_| !is_broken).as_deref().unwrap_or(piece);
        }
    }
    Some(respelled).filter(|respelled| respelled != source)
}

/// The symbol that `rest` starts with, and its length in bytes.
fn first_symbol(rest: &str, dialect: Dialect) -> Result<(Symbol<'_>, usize), SyntaxError> {
    if let Some(quoted) = rest.strip_prefix(QUOTES) {
        let unclosed = || SyntaxError::at(0, "a quote is never closed; end the phrase with another");
        let (inside, after) = quoted.split_once(QUOTES).ok_or_else(unclosed)?;
        return Ok((Symbol::Quoted(inside), rest.len() - after.len()));
    }
    // Test for a prefix before looking for the end of the word. Otherwise a long run such as
    // `a:a:a:...` would take quadratic time.
    if dialect == Dialect::Tideline
        && let Some(name) = attribute_prefix(rest)
    {
        return Ok((Symbol::Prefix(name), name.len() + 1));
    }
    let ends_word = |c| is_space(c) || QUOTES.contains(&c) || c == '(' || c == ')';
    let word = &rest[..rest.find(ends_word).unwrap_or(rest.len())];
    match word {
        "" if rest.starts_with('(') => Ok((Symbol::Open, 1)),
        "" if rest.starts_with(')') => Ok((Symbol::Close, 1)),
        "" => Ok((Symbol::End, 0)),
        _ => Ok((operator(word, dialect)?.unwrap_or(Symbol::Word(word)), word.len())),
    }
}

fn operator(word: &str, dialect: Dialect) -> Result<Option<Symbol<'static>>, SyntaxError> {
    for (name, symbol) in [("AND", Symbol::And), ("OR", Symbol::Or), ("NOT", Symbol::Not)] {
        if word == name || dialect == Dialect::DtSearch && word.eq_ignore_ascii_case(name) {
            return Ok(Some(symbol));
        }
    }
    let Some((name, digits)) = proximity(word) else { return Ok(None) };
    match digits.parse() {
        Ok(distance @ 1..=Match::MAX_DISTANCE) if name == "W" => Ok(Some(Symbol::Within(distance))),
        Ok(distance @ 1..=Match::MAX_DISTANCE) => Ok(Some(Symbol::Before(distance))),
        _ => Err(SyntaxError::at(0, format!("the n of {name}/n must be 1 to {}", Match::MAX_DISTANCE))),
    }
}

/// If `word` is `W/n` or `PRE/n` in any case, returns the operator's name in capitals and the
/// digits of `n`.
pub(super) fn proximity(word: &str) -> Option<(&'static str, &str)> {
    let (written, digits) = word.split_once('/')?;
    let name = ["W", "PRE"].into_iter().find(|name| name.eq_ignore_ascii_case(written))?;
    (!digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit())).then_some((name, digits))
}

/// If `text` begins with an attribute's name and a colon, returns the name. A colon between digits,
/// as in `10:30`, doesn't count.
pub(super) fn attribute_prefix(text: &str) -> Option<&str> {
    let is_in_name = |c| is_word_character(c) || matches!(c, '_' | '-' | '.');
    let (name, rest) = text.split_at(text.find(|c| !is_in_name(c))?);
    let after = rest.strip_prefix(':')?;
    let is_between_digits = name.ends_with(is_digit_like) && after.starts_with(is_digit_like);
    (name.starts_with(|c| is_word_character(c) || c == '_') && !is_between_digits).then_some(name)
}

/// Whether text that was given as words to rank by looks like a Boolean search instead: it has
/// quotes, operators or wildcards, in our syntax or another tool's. Ranking would ignore those, and
/// find every document with any of the words.
///
/// The console applies the same rule, in `reading.js`.
pub fn looks_like_expression(text: &str) -> bool {
    const MARKS: [char; 13] = ['*', '?', '=', '~', '!', '(', ')', '[', ']', '{', '}', '|', '\\'];
    // After this many words without an operator, a final `?` ends a question.
    const QUESTION_WORDS: usize = 3;
    let is_sentence = text.split(is_space).filter(|word| !word.is_empty()).count() >= QUESTION_WORDS;
    let text = text.trim_end_matches(is_space).strip_suffix('?').filter(|_| is_sentence).unwrap_or(text);
    let has_letter_after =
        |word: &str, mark| word.split(mark).skip(1).any(|rest| rest.starts_with(is_letter));
    text.split(is_space).any(|word| {
        !matches!(operator(word, Dialect::Tideline), Ok(None))
            || word.contains(QUOTES)
            || word.contains(MARKS)
            || word.strip_prefix(['-', '+', '#', '/']).is_some_and(|rest| rest.starts_with(is_word_character))
            || has_letter_after(word, '%')
            || has_letter_after(word, ':')
    })
}
