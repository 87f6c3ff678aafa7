//! The grammar rules in which dtSearch's syntax differs from the one in `parser.rs`. Its operators
//! may be written in any case.
//!
//! ```text
//! expression = or { "and" or }
//! or         = not { "or" not }
//! words      = name "contains" "(" expression ")"  |  ( word | "quoted phrase" ) { word | "quoted phrase" }
//! ```
//!
//! In dtSearch, adjacent words form a phrase. An operator that we don't support would therefore
//! silently become a word of a phrase, so the operators of dtSearch and of similar tools are
//! refused by name, and whatever else looks like one by its shape.

use super::characters::{is_letter, is_space, is_word_character};
use super::lexer::{Symbol, attribute_prefix};
use super::parser::{Parsed, Parser, join};
use super::words::{self, characters};
use super::{SyntaxError, abridged, too_deep};
use crate::{Match, Pattern, analyzer};

const FOREIGN_OPERATORS: [&str; 8] =
    ["and/or", "andany", "andnot", "butnot", "ornot", "xfirstword", "xlastword", "xfilter"];
/// Names of proximity operators that come before a slash, as in `w/s` or `near/5`.
const FOREIGN_PROXIMITY: [&str; 5] = ["w", "pre", "near", "within", "adj"];
/// Short names, as in `p/5`. They count as operators only before a number, because `n/a` and `p/e`
/// are ordinary words.
const SHORT_PROXIMITY: [&str; 2] = ["p", "n"];
/// Other tools' connectors, which may be followed by a number. The first three are no English words.
const CONNECTORS: [&str; 9] = ["adj", "onear", "xor", "wi", "near", "within", "pre", "same", "except"];
/// Further names that are taken for connectors before a distance.
const LOOSE_PROXIMITY: [&str; 5] = ["wi", "onear", "around", "notw", "prox"];
/// The names that are English before a measure, as in `within 30 days`.
const PREPOSITIONS: [&str; 4] = ["within", "with", "near", "around"];
/// How many words after a connector's name are looked at.
const LOOSE_WORDS: usize = 6;
const NUMBERS: &str = "one two three four five six seven eight nine ten eleven twelve thirteen fourteen fifteen sixteen \
    seventeen eighteen nineteen twenty thirty forty fifty sixty seventy eighty ninety hundred thousand dozen";
/// After any number but one, these take an `s`.
const COUNTED_UNITS: [&str; 9] =
    ["second", "minute", "hour", "day", "week", "month", "year", "mile", "meter"];
const OTHER_UNITS: [&str; 3] = ["feet", "km", "percent"];
const TAX_FORMS: [&str; 5] = ["w2", "w4", "w8", "w8ben", "w9"];
const KINDS_OF_DAY: [&str; 4] = ["business", "calendar", "working", "trading"];

impl Parser<'_> {
    pub(super) fn dtsearch_and(&mut self) -> Parsed {
        let mut parts = vec![self.dtsearch_or()?];
        while self.take(Symbol::And) {
            parts.push(self.dtsearch_or()?);
        }
        Ok(join(parts, Match::And))
    }

    fn dtsearch_or(&mut self) -> Parsed {
        let mut parts = vec![self.not()?];
        while self.take(Symbol::Or) {
            parts.push(self.not()?);
        }
        Ok(join(parts, Match::Or))
    }

    pub(super) fn dtsearch_words(&mut self) -> Parsed {
        let start = self.start();
        if let (Symbol::Word(name), Symbol::Word(second), Symbol::Open) =
            (self.peek(0), self.peek(1), self.peek(2))
            && second.eq_ignore_ascii_case("contains")
        {
            if attribute_prefix(&format!("{name}:")) != Some(name) {
                return Err(self.error("expected the name of a text attribute before `contains`"));
            }
            self.advance();
            self.advance();
            return self.field(name, start);
        }
        let mut patterns = Vec::new();
        loop {
            let is_inside =
                !patterns.is_empty() && matches!(self.peek(1), Symbol::Word(_) | Symbol::Quoted(_));
            let found = match self.peek(0) {
                Symbol::Word(word) if !self.is_recorded && looks_like_connector(word, is_inside) => {
                    Err(no_counterpart(word))
                }
                Symbol::Word(word)
                    if !self.is_recorded && self.is_at_loose_proximity(word, patterns.last()) =>
                {
                    let why = "this may be meant as a distance. Write it as w/5 or pre/5, or put the words in quotes";
                    Err(SyntaxError::at(0, why))
                }
                Symbol::Word(word) => bare(word),
                Symbol::Quoted(inside) => quoted(inside),
                _ => return phrase(&patterns).map_err(|error| error.shifted(start)),
            };
            let text_start = self.advance().start_of_text(self.source);
            patterns.extend(found.map_err(|error| error.shifted(text_start))?);
        }
    }

    /// Whether a connector and a distance begin at this word, with any marks or blanks between them, and have words on both sides.
    /// Before `5 words of`, any word is a connector.
    fn is_at_loose_proximity(&self, word: &str, before: Option<&Pattern>) -> bool {
        let mut pieces = pieces_of(word);
        let follows_form = matches!(before, Some(Pattern::Term(term)) if term == "form");
        if before.is_none() || follows_form && TAX_FORMS.contains(&&*pieces.concat()) {
            return false;
        }
        let is_whole = pieces.len() == 1;
        for ahead in 1..=LOOSE_WORDS {
            match self.peek(ahead) {
                Symbol::Word(word) => pieces.extend(pieces_of(word)),
                // Any other piece will do for the far side.
                Symbol::Quoted(_) | Symbol::Open => pieces.push(String::new()),
                _ => break,
            }
        }
        let pieces = Vec::from_iter(pieces.iter().map(String::as_str));
        let (name, is_connector, rest) = match &pieces[..] {
            [name @ "with", "in", rest @ ..] => (*name, true, rest),
            [name, "in", rest @ ..] | [name, rest @ ..] => (*name, is_connector_name(name), rest),
            [] => return false,
        };
        let (number, far_side) = rest.split_at(rest.iter().take_while(|it| is_distance(it)).count());
        match (number, far_side) {
            ([], _) | ([_], []) => false,
            (_, ["word" | "words", "of" | "from" | "before" | "after", _, ..]) => true,
            _ => is_connector && !(is_whole && PREPOSITIONS.contains(&name) && is_measure(number, far_side)),
        }
    }
}

fn is_connector_name(name: &str) -> bool {
    [&FOREIGN_PROXIMITY[..], &SHORT_PROXIMITY, &LOOSE_PROXIMITY].concat().contains(&name)
        || name.len().abs_diff("within".len()) <= 1 && strsim::osa_distance(name, "within") == 1
}

fn is_distance(piece: &str) -> bool {
    piece.starts_with(analyzer::is_digit) || NUMBERS.split(' ').any(|it| it == piece)
}

/// Whether the number has a unit that agrees with it. `within 10 year` may be a search for `year`.
fn is_measure(number: &[&str], after: &[&str]) -> bool {
    let Some(&unit) = after.iter().find(|it| !KINDS_OF_DAY.contains(it)) else { return false };
    let singular = if matches!(number, ["1" | "one"]) { Some(unit) } else { unit.strip_suffix('s') };
    OTHER_UNITS.contains(&unit) || singular.is_some_and(|it| COUNTED_UNITS.contains(&it))
}

/// Its runs of letters and its runs of digits, in lower case.
fn pieces_of(word: &str) -> Vec<String> {
    let characters = Vec::from_iter(analyzer::fold_case(word).chars());
    let runs = characters
        .chunk_by(|&a, &b| (is_letter(a), analyzer::is_digit(a)) == (is_letter(b), analyzer::is_digit(b)));
    runs.filter(|run| is_letter(run[0]) || analyzer::is_digit(run[0])).map(String::from_iter).collect()
}

fn bare(word: &str) -> Result<Vec<Pattern>, SyntaxError> {
    let is_among = |names: &[&str], word: &str| names.iter().any(|name| name.eq_ignore_ascii_case(word));
    if word.eq_ignore_ascii_case("contains") {
        let why = "write `subject contains (...)` to search an attribute, or put the word in quotes";
        return Err(SyntaxError::at(0, why));
    }
    let is_proximity = |(name, reach): (&str, &str)| {
        is_among(&FOREIGN_PROXIMITY, name) || is_among(&SHORT_PROXIMITY, name) && reach.parse::<u64>().is_ok()
    };
    if is_among(&FOREIGN_OPERATORS, word) || word.split_once('/').is_some_and(is_proximity) {
        return Err(no_counterpart(word));
    }
    if let Some(name) = attribute_prefix(word) {
        let why = "there are no weights, and an attribute is searched with `subject contains (...)`";
        return Err(SyntaxError::at(name.len(), why));
    }
    words::bare(word)
}

/// Whether the word may be meant to connect its neighbours. `is_inside` says that it has one on each side.
fn looks_like_connector(word: &str, is_inside: bool) -> bool {
    let folded = analyzer::fold_case(word);
    let is_boolean = |word: &str| ["and", "or", "not"].contains(&word);
    let (name, rest) = folded.split_at(folded.find(|c| !is_letter(c)).unwrap_or(folded.len()));
    let is_number = |text: &str| !text.is_empty() && text.chars().all(analyzer::is_digit);
    match rest.strip_prefix('/') {
        Some(reach) => {
            let has_distance = !name.is_empty() && reach.starts_with(analyzer::is_digit);
            name == "wi" || is_boolean(name) && is_boolean(reach) || is_inside && has_distance
        }
        None if !is_inside => false,
        None if rest.is_empty() => {
            let is_in_capitals = word.bytes().all(|byte| byte.is_ascii_uppercase());
            is_boolean(name)
                || CONNECTORS[..3].contains(&name)
                || is_in_capitals && CONNECTORS.contains(&name)
        }
        None => CONNECTORS.contains(&name) && is_number(rest),
    }
}

fn no_counterpart(word: &str) -> SyntaxError {
    let word = abridged(word);
    SyntaxError::at(
        0,
        format!("`{word}` has no counterpart here. Use and, or, w/5 or pre/5, or put it in quotes"),
    )
}

/// Reads a quoted phrase. In dtSearch, quotes turn operators into words, but special characters
/// keep their meaning inside them.
fn quoted(inside: &str) -> Result<Vec<Pattern>, SyntaxError> {
    words::refuse_quoted_operator(inside)?;
    let mut patterns = Vec::new();
    let mut start = 0;
    for piece in inside.split_inclusive(is_space) {
        let word = piece.trim_end_matches(is_space);
        let found = if has_special_character(word) { words::bare(word) } else { words::quoted(word) };
        patterns.extend(found.map_err(|error| error.shifted(start))?);
        start += piece.len();
    }
    Ok(patterns)
}

fn has_special_character(word: &str) -> bool {
    words::first_quoted_form(word).is_some()
        || characters(word).any(|it| {
            let follows_word = it.before.is_some_and(is_word_character);
            let precedes_word = it.after.is_some_and(is_word_character);
            match it.this {
                '=' => true,
                '#' => precedes_word && !follows_word,
                '&' => follows_word && !precedes_word,
                _ => false,
            }
        })
}

/// Joins adjacent words into a phrase. Our phrases can't hold a fuzzy or a stemmed word, so such a
/// word is joined to its neighbours with `PRE/1`, which means the same.
fn phrase(patterns: &[Pattern]) -> Parsed {
    let is_exact = |pattern: &Pattern| !matches!(pattern, Pattern::Stem(_) | Pattern::Fuzzy(_));
    let mut runs = patterns.chunk_by(|a, b| is_exact(a) && is_exact(b));
    let mut joined = words::phrase(runs.next().unwrap_or_default().to_vec())?;
    for (depth, run) in runs.enumerate() {
        if depth == Match::MAX_DEPTH {
            return Err(SyntaxError::at(0, too_deep()));
        }
        let right = Box::new(words::phrase(run.to_vec())?);
        joined = Match::Before { left: Box::new(joined), right, distance: 1 };
    }
    Ok(joined)
}
