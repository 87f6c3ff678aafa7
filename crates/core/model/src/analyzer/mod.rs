//! Turns text into tokens. A token's position is its index in the sequence, from 0.
//!
//! Tokens decide scores, so these rules must never change. In ASCII text, a token is a maximal run
//! of letters and digits, in lower case. `unicode.rs` has the rule for all other text, which gives
//! the same result on ASCII. That is the first [`TokenRule`], which the free functions here apply.
//! The second also folds accents, as `accents.rs` describes. The third reads a text as it looks
//! (`respelling.rs`), and folds more (`foldings.rs`).

mod accents;
mod foldings;
mod glyphs;
mod respelling;
mod unicode;

use std::borrow::Cow;
use std::ops::Range;

use itertools::Either;
use serde::{Deserialize, Serialize};
use unicode_properties::{GeneralCategory, UnicodeGeneralCategory};

pub(crate) use respelling::may_be_respelled;

/// A run of combining marks counts once it fills a piece of this size.
const MARKS_PIECE_BYTES: usize = 1024;
/// What normalization takes for each byte of such a run. The worst that has been measured is 26.
const MARKS_FACTOR: usize = 28;

/// How a collection's texts are turned into tokens. It is written as its number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "u32", into = "u32")]
pub enum TokenRule {
    /// Keeps accents. It is the rule of whatever names none, since that is older than the second.
    #[default]
    V1 = 1,
    /// Folds accents on Latin and Greek letters, the vowel marks of Arabic and Hebrew, and the
    /// tatweel. It needs cluster version 5.
    V2 = 2,
    /// Also joins words over line ends, and folds radicals, apostrophes, digits and the variants of letters. It needs
    /// cluster version 7.
    V3 = 3,
}

impl TokenRule {
    pub fn is_first(&self) -> bool {
        *self == Self::V1
    }

    /// The rule as a seal names it. The first is left out, so that earlier programs can read the seal.
    pub fn unless_first(self) -> Option<Self> {
        (!self.is_first()).then_some(self)
    }

    /// Like [`for_each_token`], by this rule.
    pub fn for_each_token(self, text: &str, mut visit: impl FnMut(&str, Range<usize>)) {
        let bytes = text.as_bytes();
        let mut scratch = String::new();
        let mut end = 0;
        while end < bytes.len() {
            // An ASCII separator always ends a token. So each stretch between two separators can be
            // analyzed on its own, by the cheapest rule that covers the bytes in it.
            let start = end;
            let mut seen = 0;
            while let Some(kind @ 1..) = bytes.get(end).map(|&byte| BYTE_KINDS[usize::from(byte)]) {
                seen |= kind;
                end += 1;
            }
            if seen == PLAIN {
                visit(&text[start..end], start..end);
            } else if seen & BEYOND_ASCII != 0 {
                end = self.split_beyond_ascii(text, start..end, &mut visit);
            } else if seen != 0 {
                scratch.clear();
                scratch.push_str(&text[start..end]);
                scratch.make_ascii_lowercase();
                visit(&scratch, start..end);
            }
            end += 1;
        }
    }

    /// Visits the tokens of a stretch between ASCII separators, and returns its end. That moves if its last word goes
    /// on in the next line.
    fn split_beyond_ascii(
        self,
        text: &str,
        mut bytes: Range<usize>,
        visit: &mut dyn FnMut(&str, Range<usize>),
    ) -> usize {
        let mut visit_folded = |token: &str, bytes| match &*self.fold(token) {
            "" => {}
            folded => visit(folded, bytes),
        };
        if self != Self::V3 || !may_be_respelled(&text[bytes.clone()]) {
            unicode::split(text, bytes.clone(), &[], &mut visit_folded);
            return bytes.end;
        }
        while bytes.end < text.len() && respelling::may_go_on(&text[..bytes.end]) {
            let next = text.as_bytes()[bytes.end + 1..].iter();
            bytes.end += 1 + next.take_while(|&&byte| BYTE_KINDS[usize::from(byte)] != 0).count();
        }
        unicode::split_characters(respelling::characters(text, bytes.clone()), &[], &mut visit_folded);
        bytes.end
    }

    /// Like [`tokens`], by this rule.
    pub fn tokens(self, text: &str) -> Vec<String> {
        let mut tokens = Vec::new();
        self.for_each_token(text, |token, _| tokens.push(token.to_owned()));
        tokens
    }

    /// What a token of the first rule is under this one. It is empty if the token is dropped. The third rule
    /// needs the text respelled first.
    pub fn fold(self, token: &str) -> Cow<'_, str> {
        match self {
            Self::V2 if !token.is_ascii() => unicode::fold_by_second_rule(token),
            Self::V3 if !token.is_ascii() => unicode::fold_by_third_rule(token),
            _ => token.into(),
        }
    }
}

impl From<TokenRule> for u32 {
    fn from(rule: TokenRule) -> Self {
        rule as u32
    }
}

impl TryFrom<u32> for TokenRule {
    type Error = String;

    fn try_from(number: u32) -> Result<Self, String> {
        let rule = [Self::V1, Self::V2, Self::V3].into_iter().find(|&rule| rule as u32 == number);
        rule.ok_or_else(|| format!("this program has the token rules 1 to 3, and not {number}"))
    }
}

/// Calls `visit` with each token and the range of bytes in `text` that it came from.
///
/// The ranges ascend. A range is repeated only when one character gives several tokens, as `½`
/// does.
pub fn for_each_token(text: &str, visit: impl FnMut(&str, Range<usize>)) {
    TokenRule::V1.for_each_token(text, visit)
}

/// The tokens of `text`, in order. [`for_each_token`] yields the same without allocating for each.
pub fn tokens(text: &str) -> Vec<String> {
    TokenRule::V1.tokens(text)
}

/// A text whose tokens by the first rule, once folded by the third, are those of `text` by the third. It is `None` if
/// `text` is that already. Where a word must be cut it has a hyphen, so a word of an expression stays one.
pub(crate) fn respelled(text: &str) -> Option<String> {
    if !may_be_respelled(text) {
        return None;
    }
    let marked: String = respelling::characters(text, 0..text.len()).map(|(_, c)| c).collect();
    let separates = |c: char| c.is_ascii() && !c.is_ascii_alphanumeric() && !matches!(c, '*' | '?' | '=');
    let mut respelled = String::new();
    for part in marked.split(glyphs::BREAK).filter(|part| !part.is_empty()) {
        if respelled.ends_with(|c| !separates(c)) && !part.starts_with(separates) {
            respelled.push('-');
        }
        respelled.push_str(part);
    }
    Some(respelled).filter(|respelled| respelled != text)
}

/// Folds the case of `text` and normalizes its characters as tokens are normalized, but keeps its
/// spaces and punctuation.
pub fn fold_case(text: &str) -> Cow<'_, str> {
    if !text.is_ascii() {
        return unicode::fold(text).collect();
    }
    let has_capital = text.bytes().any(|byte| byte.is_ascii_uppercase());
    if has_capital { text.to_ascii_lowercase().into() } else { text.into() }
}

/// The characters of [`fold_case`], worked out as they are read.
pub(crate) fn folded_characters(text: &str) -> impl Iterator<Item = char> {
    match text.is_ascii() {
        true => Either::Left(text.chars().map(|c| c.to_ascii_lowercase())),
        false => Either::Right(unicode::fold(text)),
    }
}

/// The memory that it takes to fold or analyze the long runs of combining marks in `text`. Normalization
/// sorts each run, so it holds all of it, several times over. No real text has such a run.
pub fn memory_for_marks(text: &str) -> usize {
    let boundary = |piece: usize| text.floor_char_boundary(piece * MARKS_PIECE_BYTES);
    let pieces = (0..text.len() / MARKS_PIECE_BYTES).map(|piece| &text[boundary(piece)..boundary(piece + 1)]);
    let is_run = |piece: &&str| piece.chars().all(|c| !c.is_ascii() && unicode::continues_marks(c));
    MARKS_FACTOR * MARKS_PIECE_BYTES * pieces.filter(is_run).count()
}

/// The first offset from `least` on at which `text` can be cut without changing its tokens, by any rule.
pub(crate) fn cut_from(text: &str, least: usize) -> usize {
    let least = text.ceil_char_boundary(least);
    let mut cuts = text[least..].match_indices(unicode::ends_any_token).map(|(offset, _)| least + offset);
    // Not beside a hyphen, and not in the white space after one.
    let is_in_word = |cut: usize| {
        [cut, text.ceil_char_boundary(cut + 1)].iter().any(|&end| respelling::may_go_on(&text[..end]))
    };
    cuts.find(|&cut| !is_in_word(cut)).unwrap_or(text.len())
}

/// Like [`for_each_token`], except that the characters in `kept` count as letters. The parser of
/// expressions uses this to keep wildcards in their words.
pub(crate) fn tokens_keeping(text: &str, kept: &[char]) -> Vec<(String, Range<usize>)> {
    let mut tokens = Vec::new();
    unicode::split(text, 0..text.len(), kept, &mut |token, bytes| tokens.push((token.to_owned(), bytes)));
    tokens
}

/// Whether `c` is a decimal digit of any script, by the pinned Unicode tables.
pub fn is_digit(c: char) -> bool {
    c.is_ascii_digit() || !c.is_ascii() && c.general_category() == GeneralCategory::DecimalNumber
}

const PLAIN: u8 = 1;
const CAPITAL: u8 = 2;
const BEYOND_ASCII: u8 = 4;

/// The kind of each byte, as one of the flags above, or 0 for an ASCII separator.
const BYTE_KINDS: [u8; 256] = {
    let mut kinds = [BEYOND_ASCII; 256];
    let mut byte = 0;
    while byte < 128 {
        kinds[byte] = match byte as u8 {
            b'a'..=b'z' | b'0'..=b'9' => PLAIN,
            b'A'..=b'Z' => CAPITAL,
            _ => 0,
        };
        byte += 1;
    }
    kinds
};

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const TRICKY: &str =
        "[a-cA-C1 .<=\u{301}\u{338}\u{ad}\u{200b}éßİ½™東京ｶﾞ\u{1100}\u{1161}\u{11a8}ก\u{e31}]{0,24}";

    const MARKED: &str = "[aOØйω اعשק\u{301}\u{323}\u{345}\u{5b8}\u{640}\u{64e}\u{654}\u{93c}]{0,12}";

    const PRINTED: &str =
        "[aBи٣ \n\r\t.¬¨\u{ad}\u{a0}\u{2028}\u{200b}\u{306}\u{640}\u{fe70}ʼŉıæⓐ№㍿⾦⻄™カ゛]{0,24}";

    #[test]
    fn a_short_i_keeps_its_breve_beside_a_mark_that_sorts_before_it() {
        assert_eq!(foldings::fold("й\u{3099}"), "й\u{3099}");
        assert_eq!(TokenRule::V3.tokens("и\u{306}゛ и\u{306}゛\u{301}"), ["й\u{3099}"; 2]);
    }

    proptest! {
            #[test]
            fn the_third_rule_folds_each_token_of_the_respelled_text(
                text in prop_oneof![PRINTED, MARKED, TRICKY, any::<String>()],
                least in 0..40usize,
            ) {
                let third = |text: &str| TokenRule::V3.tokens(text);
                let first = tokens(&respelled(&text).unwrap_or(text.clone()));
                let folded = Vec::from_iter(first.iter().map(|it| foldings::fold(it)).filter(|it| !it.is_empty()));
                prop_assert_eq!(&third(&text), &folded);
                prop_assert_eq!(&third(&folded.join(" ")), &folded);
                let (before, after) = text.split_at(cut_from(&text, least));
                prop_assert_eq!([third(before), third(after)].concat(), folded);
            }

            #[test]
            fn the_ascii_shortcut_changes_nothing(text in prop_oneof![TRICKY, any::<String>()]) {
                let mut fast = Vec::new();
    let mut slow = Vec::new();
                for_each_token(&text, |token, bytes| fast.push((token.to_owned(), bytes)));
                unicode::split(&text, 0..text.len(), &[], &mut |token, bytes| slow.push((token.to_owned(), bytes)));
                prop_assert_eq!(fast, slow);
            }

            #[test]
            fn a_cut_changes_no_token(text in prop_oneof![TRICKY, any::<String>()], least in 0..40usize) {
                let (before, after) = text.split_at(cut_from(&text, least));
                prop_assert_eq!([tokens(before), tokens(after)].concat(), tokens(&text));
            }

            #[test]
            fn the_second_rule_folds_each_token_of_the_first(text in prop_oneof![MARKED, TRICKY, any::<String>()]) {
                let folded = tokens(&text).into_iter().map(|token| accents::fold(&token).collect::<String>());
                let folded: Vec<_> = folded.filter(|token| !token.is_empty()).collect();
                prop_assert_eq!(TokenRule::V2.tokens(&text), folded.clone());
                prop_assert_eq!(TokenRule::V2.tokens(&folded.join(" ")), folded);
            }

            #[test]
            fn composed_and_decomposed_text_agree(text in TRICKY) {
                use unicode_normalization::UnicodeNormalization;
                prop_assert_eq!(tokens(&text.nfc().collect::<String>()), tokens(&text));
                prop_assert_eq!(tokens(&text.nfd().collect::<String>()), tokens(&text));
            }
        }

    /// A few letters, such as Thai's and Lao's AM, begin with a mark once they are taken apart.
    #[test]
    fn a_match_reads_any_character_after_a_separator_as_a_document_does() {
        for text in (char::MIN..=char::MAX).map(|c| format!("a {c}b")) {
            let kept: Vec<_> = tokens_keeping(&text, &[]).into_iter().map(|(token, _)| token).collect();
            assert_eq!(kept, tokens(&text), "{text:?}");
        }
    }

    #[test]
    fn a_token_of_the_third_rule_is_left_alone_in_a_request() {
        for c in char::MIN..=char::MAX {
            for token in TokenRule::V3.tokens(&format!("{c} a{c}e и{c}\u{306} 東{c}")) {
                assert_eq!(respelled(&token), None, "with {c:?}");
                assert_eq!([tokens(&token), TokenRule::V3.tokens(&token)], [[&*token]; 2], "with {c:?}");
            }
        }
    }

    /// Receipts and messages carry a search as its tokens, which are analyzed again on arrival.
    /// That must not change them.
    #[test]
    fn a_token_analyzes_to_itself() {
        for c in char::MIN..=char::MAX {
            for token in tokens(&format!("{c} a{c}e {c}\u{301} 가{c} 東{c}")) {
                assert_eq!(tokens(&token), [token.as_str()], "with {c:?}");
                let folded = TokenRule::V2.fold(&token);
                if folded != token && !folded.is_empty() {
                    assert_eq!(
                        [tokens(&folded), TokenRule::V2.tokens(&folded)],
                        [[&*folded]; 2],
                        "with {c:?}"
                    );
                }
            }
        }
    }
}
