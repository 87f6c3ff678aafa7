//! What the third token rule does before a text is cut into tokens: it reads the text as it looks on the page.
//!
//! 1. A word that is hyphenated at the end of a line is joined.
//! 2. Whatever shows nothing is dropped, and so is an accent that was set apart from its letter.
//! 3. A letter that looks like an apostrophe separates, as an apostrophe does.
//! 4. A symbol that stands for letters, such as a radical or `№`, becomes those letters.

use std::ops::Range;

use super::unicode;

/// The soft hyphen, and what OCR writes for it.
const LINE_END_HYPHENS: [char; 2] = ['\u{ad}', '¬'];
/// A word is joined over this much white space at most, so that no search for one looks far.
const MAX_GAP_BYTES: usize = 256;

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
