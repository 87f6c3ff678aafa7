//! Turns a word or a quoted phrase into patterns. It refuses any character that the analyzer would
//! drop although the author may have meant something by it.

use super::characters::{is_digit_like, is_letter, is_space, is_word_character};
use super::lexer::proximity;
use super::pattern::WILDCARDS;
use super::{SyntaxError, abridged};
use crate::{Match, Pattern, analyzer};

/// Characters that may stand inside a word, as in `e-mail`, `AT&T` or `1,000`. The tokens around
/// them form a phrase.
const JOINERS: [char; 9] = ['.', ',', '\'', '’', '-', '_', '@', '/', '&'];
const QUOTED_WILDCARDS: [char; 2] = ['*', '?'];

/// Reads a word outside quotes. It may give several tokens, as `e-mail` and `東京` do.
pub(super) fn bare(word: &str) -> Result<Vec<Pattern>, SyntaxError> {
    let word = word.strip_suffix('.').filter(|rest| !rest.is_empty()).unwrap_or(word);
    if let Some(stray) = characters(word).find(|character| !character.is_allowed_outside_quotes()) {
        return Err(SyntaxError::at(stray.byte, advice_on_stray(word, &stray)));
    }
    if word.contains(['%', '~']) { Ok(vec![inexact(word)?]) } else { patterns(word, &WILDCARDS) }
}

/// Reads the text between quotes, where punctuation only separates tokens.
pub(super) fn quoted(inside: &str) -> Result<Vec<Pattern>, SyntaxError> {
    refuse_quoted_operator(inside)?;
    match first_quoted_form(inside) {
        Some(error) => Err(error),
        None => patterns(inside, &QUOTED_WILDCARDS),
    }
}

/// Makes a phrase of consecutive patterns. It must have at least one that is not a lone `*`.
pub(super) fn phrase(patterns: Vec<Pattern>) -> Result<Match, SyntaxError> {
    if patterns.is_empty() {
        return Err(SyntaxError::at(0, "there is no letter or digit here to search for; leave it out"));
    }
    if patterns.iter().all(|pattern| *pattern == Pattern::Any) {
        return Err(SyntaxError::at(0, LONE_WILDCARD));
    }
    Ok(Match::Phrase(patterns))
}

const LONE_WILDCARD: &str = "a wildcard must be joined to a letter or a digit, as in `rig*`";

fn patterns(text: &str, wildcards: &[char]) -> Result<Vec<Pattern>, SyntaxError> {
    let pattern = |(token, bytes): (String, std::ops::Range<usize>)| {
        // In a script without spaces each character is a token, so the `*` of `東*` arrives as a
        // separate token although it touches a word.
        let touches_word = text[..bytes.start].ends_with(is_word_character)
            || text[bytes.end..].starts_with(is_word_character);
        match token.as_str() {
            _ if !token.contains(wildcards) => Ok(Pattern::Term(token)),
            "*" if !touches_word => Ok(Pattern::Any),
            _ if !token.trim_matches(QUOTED_WILDCARDS).is_empty() => {
                within_limit(token).map(Pattern::Wildcard).map_err(|error| error.shifted(bytes.start))
            }
            _ if touches_word => Err(SyntaxError::at(
                bytes.start,
                "each character of this script is a word of its own, so leave the wildcard out",
            )),
            _ => Err(SyntaxError::at(bytes.start, LONE_WILDCARD)),
        }
    };
    analyzer::tokens_keeping(text, wildcards).into_iter().map(pattern).collect()
}

/// Reads a fuzzy word (with `%`) or a stemmed word (with `~`). The caller has checked that those
/// characters are in legal places.
fn inexact(word: &str) -> Result<Pattern, SyntaxError> {
    let mark = word.find(['%', '~']).unwrap_or(0);
    let unstemmed = word.strip_suffix('~');
    let mut tokens = analyzer::tokens_keeping(unstemmed.unwrap_or(word), &['%']);
    if word.contains(WILDCARDS) || unstemmed.is_some() && word.contains('%') {
        return Err(SyntaxError::at(
            mark,
            "a word with `%` or `~` can have no other pattern; join the two with OR",
        ));
    }
    if let Some((third, _)) = word.match_indices('%').nth(2) {
        return Err(SyntaxError::at(third, "a word may have one or two `%`, as in `a%%pply`"));
    }
    match tokens.pop() {
        Some((token, _)) if tokens.is_empty() && unstemmed.is_some() => {
            within_limit(token).map(Pattern::Stem)
        }
        Some((token, _)) if tokens.is_empty() => within_limit(token).map(Pattern::Fuzzy),
        _ => Err(SyntaxError::at(
            mark,
            "a word with `%` or `~` must be one token; for a phrase write `e PRE/1 mail~`",
        )),
    }
}

fn within_limit(token: String) -> Result<String, SyntaxError> {
    if token.len() > Match::MAX_PATTERN_BYTES {
        return Err(SyntaxError::at(
            0,
            format!("a pattern is longer than {} bytes", Match::MAX_PATTERN_BYTES),
        ));
    }
    Ok(token)
}

/// The error message for a character that has no meaning here. It guesses what another tool would
/// mean by it, and says how to write that.
fn advice_on_stray(word: &str, stray: &Character) -> String {
    if let Some(advice) = advice_on_sign_and_number(word) {
        return format!("`{word}` has no meaning here. {advice}");
    }
    let advice = match (stray.before, stray.this, stray.after) {
        (None, '-', Some(_)) => "To exclude a word, write `AND NOT word`.",
        (None, '+', Some(_)) => "To require a word, write `AND word`.",
        (None, '#', Some('#')) | (_, '\\' | '[' | '{', _) => {
            "There are no regular expressions: `=` is one digit, `?` one character and `*` any run of them."
        }
        (None, '#', Some(_)) => "There is no search by sound: `sm%ith` finds near spellings.",
        (None, '/', Some(_)) => "For words near each other, write `a W/10 b`.",
        (None, '&', _) => "For both, write `a AND b`.",
        (Some(_), '&', None) => "There is no thesaurus: list the synonyms with OR.",
        (_, '|' | ',' | ';', _) => "For either, write `a OR b`.",
        (Some(_), '!', None) => "For every ending, write `word*`.",
        (_, '~', Some('~')) => "There are no ranges of numbers: `20==` finds 2000 to 2099.",
        (_, '~', _) => "`apply~` finds the forms of a word, and `app%ly` its near spellings.",
        (_, '%', _) => "Between letters, as in `app%ly`, it finds near spellings.",
        (_, ':', _) => "After the name of a text attribute, as in `subject:word`, it searches there.",
        _ => "Only letters and digits are indexed.",
    };
    let shown = if stray.this.is_ascii_graphic() {
        format!("`{}`", stray.this)
    } else {
        format!("`{}` (U+{:04X})", stray.this.escape_debug(), u32::from(stray.this))
    };
    match analyzer::tokens(word).join(" ").as_str() {
        "" => format!("{shown} can't be searched for. {advice} Otherwise leave it out"),
        tokens => {
            format!("{shown} has no meaning here. {advice} To ignore it, write \"{}\"", abridged(tokens))
        }
    }
}

/// Other tools write a distance or a weight as a sign and a small number, which is then no word to search for.
fn advice_on_sign_and_number(word: &str) -> Option<String> {
    let (sign, number) = word.split_at_checked(1)?;
    let number: u8 = number.parse().ok().filter(|_| !number.starts_with('+'))?;
    match sign {
        "~" | "/" => Some(format!("For words near each other, write `a W/{number} b`")),
        "+" => Some(format!("For a word shortly before another, write `a PRE/{number} b`")),
        "^" => Some("There are no weights, so leave it out".to_owned()),
        _ => None,
    }
}

/// Refuses `w/5` or `pre/5` inside quotes, where it would be searched for as two words.
pub(super) fn refuse_quoted_operator(inside: &str) -> Result<(), SyntaxError> {
    let mut start = 0;
    for piece in inside.split_inclusive(|c| !is_word_character(c) && c != '/') {
        let word = piece.trim_end_matches(|c| !is_word_character(c));
        if let Some((name, _)) = proximity(word) {
            let why = format!(
                "`{}` is no operator inside quotes. Write `a {name}/n b` without them, \
                 or a space for the `/` to search for these very words",
                abridged(word)
            );
            return Err(SyntaxError::at(start, why));
        }
        start += piece.len();
    }
    Ok(())
}

/// Finds the first thing inside quotes that looks like a pattern or a regular expression, and
/// returns an error that explains it.
pub(super) fn first_quoted_form(inside: &str) -> Option<SyntaxError> {
    characters(inside).find_map(|it| {
        let why = match it.this {
            '#' if it.before.is_none_or(is_space) && it.after == Some('#') => {
                "there are no regular expressions; outside quotes `=` is one digit, as in `===-====`"
            }
            '%' if it.before.is_some_and(is_letter)
                && inside[it.byte..].trim_start_matches('%').starts_with(is_letter) =>
            {
                "`%` finds near spellings only outside quotes; for a phrase write `app%ly PRE/1 now`"
            }
            '~' if it.before.is_some_and(is_word_or_wildcard) && !it.after.is_some_and(is_word_character) => {
                "`~` finds the forms of a word only outside quotes; for a phrase write `apply~ PRE/1 now`"
            }
            '=' if it.before.is_some_and(is_word_or_wildcard)
                || it.after.is_some_and(is_word_or_wildcard) =>
            {
                "`=` is a digit only outside quotes; write `page-==` for a phrase, or a space to ignore it"
            }
            _ => return None,
        };
        Some(SyntaxError::at(it.byte, why))
    })
}

/// A character and its neighbours.
pub(super) struct Character {
    pub byte: usize,
    pub before: Option<char>,
    pub this: char,
    pub after: Option<char>,
}

/// Each character of `text`, together with its neighbours.
pub(super) fn characters(text: &str) -> impl Iterator<Item = Character> {
    text.char_indices().map(|(byte, this)| Character {
        byte,
        before: text[..byte].chars().next_back(),
        this,
        after: text[byte..].chars().nth(1),
    })
}

impl Character {
    fn is_allowed_outside_quotes(&self) -> bool {
        let is_between =
            |test: fn(char) -> bool| self.before.is_some_and(test) && self.after.is_some_and(test);
        match self.this {
            // An `=` followed by this combining mark is the decomposed form of `≠`, not a
            // wildcard.
            '=' => self.after != Some('\u{338}'),
            ':' => is_between(is_digit_like),
            '%' => is_between(|c| is_letter(c) || c == '%'),
            '~' => self.before.is_some() && self.after.is_none(),
            c if JOINERS.contains(&c) => is_between(is_word_or_wildcard),
            c => is_word_or_wildcard(c),
        }
    }
}

fn is_word_or_wildcard(c: char) -> bool {
    is_word_character(c) || WILDCARDS.contains(&c)
}
