//! What the third token rule does before a text is cut into tokens: it reads the text as it looks on the page.
//!
//! 1. A word that is hyphenated at the end of a line is joined.
//! 2. Whatever shows nothing is dropped, and so is an accent that was set apart from its letter.
//! 3. A letter that looks like an apostrophe separates, as an apostrophe does.
//! 4. A symbol that stands for letters, such as a radical or `№`, becomes those letters.

use std::ops::Range;

use unicode_normalization::UnicodeNormalization;
use unicode_properties::{GeneralCategoryGroup, UnicodeGeneralCategory};

use super::{foldings, unicode};

/// Stands between tokens in a respelling.
pub const BREAK: char = '\u{1f}';
/// The soft hyphen, and what OCR writes for it.
const LINE_END_HYPHENS: [char; 2] = ['\u{ad}', '¬'];
/// A word is joined over this much white space at most, so that no search for one looks far.
const MAX_GAP_BYTES: usize = 256;

/// What `c` is read as, unless that is `c` itself. The caller caches it.
pub fn of(c: char) -> Option<String> {
    use GeneralCategoryGroup::{Letter, Number, Symbol};
    let is_word_character = |c: char| matches!(c.general_category_group(), Letter | Number);
    let or_break = |c| if is_word_character(c) && !is_apostrophe(c) { c } else { BREAK };
    match c {
        _ if unicode::is_invisible(c) || is_ignored(c) => Some(String::new()),
        '゛' => Some("\u{3099}".into()),
        '゜' => Some("\u{309a}".into()),
        _ if c.nfkc().any(is_apostrophe) => Some(c.nfkc().map(or_break).collect()),
        _ if c.general_category_group() != Symbol || is_raised(c) => None,
        _ if !c.nfkc().any(is_word_character) => foldings::listed(c).map(str::to_owned),
        _ if c.nfkc().count() == 1 => Some(c.nfkc().collect()),
        // `№5` is two words.
        _ => Some([BREAK].into_iter().chain(c.nfkc().map(or_break)).chain([BREAK]).collect()),
    }
}

/// What is dropped besides the first rule's invisible characters.
fn is_ignored(c: char) -> bool {
    let is_default_ignorable = matches!(u32::from(c), 0x200b | 0x2065 | 0xfff0..=0xfff8 | 0xe0000..=0xe0fff);
    // PDFium writes this in place of a hyphen and the line end after it.
    let is_lost_hyphen = c == '\u{fffe}';
    // `´` is missing, since it is typed for an apostrophe.
    let is_loose_accent = matches!(u32::from(c), 0xa8 | 0xaf | 0xb8 | 0x2c6 | 0x2c7 | 0x2d8..=0x2dd);
    let is_loose_arabic_mark = matches!(u32::from(c), 0xfc5e..=0xfc63 | 0xfe70..=0xfe74 | 0xfe76..=0xfe7f);
    is_default_ignorable || is_lost_hyphen || is_loose_accent || is_loose_arabic_mark
}

/// The modifier letters that look like apostrophes, primes and quotes, and the saltillo.
fn is_apostrophe(c: char) -> bool {
    matches!(u32::from(c), 0x2b9..=0x2bf | 0x2c8 | 0x2ca | 0x2cb | 0x2ee | 0xa78b | 0xa78c)
}

/// The symbols that decompose into raised letters. They are notes on a word, and `Acme™ Widget` is still a phrase of two.
fn is_raised(c: char) -> bool {
    matches!(u32::from(c), 0x2120 | 0x2122 | 0x3196..=0x319f | 0x1f16a..=0x1f16c)
}

/// The respelled characters of `text[bytes]`, each with the bytes that it came from.
pub fn characters(text: &str, bytes: Range<usize>) -> impl Iterator<Item = (Range<usize>, char)> {
    let mut joined_until = 0;
    text[bytes.clone()].char_indices().flat_map(move |(offset, c)| {
        let place = bytes.start + offset..bytes.start + offset + c.len_utf8();
        if LINE_END_HYPHENS.contains(&c)
            && let Some(gap) = line_break_bytes(&text[place.end..])
        {
            joined_until = place.end + gap;
        }
        let respelled = if place.start < joined_until { Some("") } else { unicode::respelling_of(c) };
        let characters = respelled.unwrap_or_default().chars().chain(respelled.is_none().then_some(c));
        characters.map(move |c| (place.clone(), c))
    })
}

/// Whether respelling may change the text.
pub fn may_be_respelled(text: &str) -> bool {
    !text.is_ascii()
        && text.chars().any(|c| LINE_END_HYPHENS.contains(&c) || unicode::respelling_of(c).is_some())
}

/// Whether `before` ends with a hyphen and white space, so that its last word may go on.
pub fn may_go_on(before: &str) -> bool {
    let mut near = before.chars().rev().take(MAX_GAP_BYTES + 1);
    near.find(|&c| !is_white_space(c)).is_some_and(|c| LINE_END_HYPHENS.contains(&c))
}

/// The length of the white space that `text` begins with, if that has a line end and is not too long.
fn line_break_bytes(text: &str) -> Option<usize> {
    let near = &text[..text.ceil_char_boundary(MAX_GAP_BYTES + 1)];
    let gap = &near[..near.len() - near.trim_start_matches(is_white_space).len()];
    (gap.len() <= MAX_GAP_BYTES && gap.contains(is_line_end)).then_some(gap.len())
}

fn is_line_end(c: char) -> bool {
    matches!(c, '\n'..='\r' | '\u{85}' | '\u{2028}' | '\u{2029}')
}

fn is_white_space(c: char) -> bool {
    is_line_end(c) || matches!(c, ' ' | '\t' | '\u{a0}')
}
