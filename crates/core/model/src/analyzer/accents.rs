//! What the second token rule takes out of a token of the first. Like that rule, it uses only the
//! pinned tables of Unicode 16.0.
//!
//! 1. A Latin or Greek letter loses its accents, and `ø`, `đ`, `ħ` and `ł` their strokes.
//! 2. The vowel and reading marks of Arabic and Hebrew are dropped. Hamza and madda stay, because
//!    they make other letters.
//! 3. The tatweel, which only stretches an Arabic word, is dropped.
//!
//! Marks in other scripts stay, since they are vowels or make other letters, as in `й` and `ガ`.

use itertools::Itertools;
use unicode_normalization::UnicodeNormalization;
use unicode_properties::{GeneralCategory, GeneralCategoryGroup, UnicodeGeneralCategory};
use unicode_script::{Script, UnicodeScript};

pub const TATWEEL: char = '\u{640}';

/// The token without those marks. Nothing is left of one that had only tatweels.
pub fn fold(token: &str) -> impl Iterator<Item = char> {
    let mut base = None;
    let plain = token.nfd().filter(|&c| !is_always_dropped(c)).filter_map(move |c| {
        if c.is_ascii() || c.general_category_group() != GeneralCategoryGroup::Mark {
            base = Some(c);
            return Some(without_stroke(c));
        }
        // A mark that stood on a leading tatweel has no letter left.
        base.filter(|&base| !(is_accent(c) && loses_accents(base))).map(|_| c)
    });
    plain.nfc()
}

/// What [`fold`] makes of `c` wherever it stands, if that is one character. What becomes of a mark
/// depends on its letter.
pub fn fold_letter(c: char) -> Option<char> {
    let is_mark = c.general_category_group() == GeneralCategoryGroup::Mark;
    fold(c.encode_utf8(&mut [0; 4])).exactly_one().ok().filter(|_| !is_mark)
}

/// Whether [`fold`] may change a token because it has `c`.
pub fn may_fold(c: char) -> bool {
    let is_mark = c.general_category_group() == GeneralCategoryGroup::Mark;
    is_accent(c) || is_always_dropped(c) || !is_mark && !fold(c.encode_utf8(&mut [0; 4])).eq([c])
}

/// The blocks of combining marks that belong to no script.
pub fn is_accent(c: char) -> bool {
    matches!(u32::from(c), 0x300..=0x36f | 0x1ab0..=0x1aff | 0x1dc0..=0x1dff | 0xfe20..=0xfe2f)
}

/// A wildcard may stand for such a letter, so it counts as one.
fn loses_accents(base: char) -> bool {
    base.is_ascii_lowercase()
        || matches!(base, '*' | '?' | '%')
        || matches!(base.script(), Script::Latin | Script::Greek)
}

pub fn is_always_dropped(c: char) -> bool {
    let is_hebrew = matches!(u32::from(c), 0x591..=0x5c7 | 0xfb1e);
    let is_arabic = matches!(u32::from(c), 0x610..=0x61a | 0x64b..=0x652 | 0x656..=0x65e | 0x670 | 0x6d6..=0x6ed | 0x8ca..=0x8ff);
    c == TATWEEL || (is_hebrew || is_arabic) && c.general_category() == GeneralCategory::NonspacingMark
}

/// Unicode doesn't take these letters apart, but its default collation counts their strokes as accents.
fn without_stroke(c: char) -> char {
    match c {
        'ø' => 'o',
        'đ' => 'd',
        'ħ' => 'h',
        'ł' => 'l',
        other => other,
    }
}
