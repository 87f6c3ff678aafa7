//! What the third token rule reads single characters as, in the steps that `respelling.rs` lists.

use unicode_normalization::UnicodeNormalization;
use unicode_properties::{GeneralCategoryGroup, UnicodeGeneralCategory};

use super::foldings;

/// Stands between tokens in a respelling.
pub const BREAK: char = '\u{1f}';

/// What `c` is read as, unless that is `c` itself. The caller knows the first rule's invisible characters.
pub fn read_as(c: char) -> Option<String> {
    use GeneralCategoryGroup::{Letter, Number, Symbol};
    let is_word_character = |c: char| matches!(c.general_category_group(), Letter | Number);
    let or_break = |c| if is_word_character(c) && !is_apostrophe(c) { c } else { BREAK };
    match c {
        _ if is_ignored(c) => Some(String::new()),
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
