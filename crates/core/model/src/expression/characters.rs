//! The classes of characters that the syntax distinguishes. They use the pinned Unicode tables, so
//! that an expression means the same whichever toolchain built the program.

use unicode_properties::{GeneralCategoryGroup, UnicodeGeneralCategory};

use crate::analyzer;

/// This is a fixed list, because `char::is_whitespace` changes with the toolchain's version of
/// Unicode.
pub(super) fn is_space(c: char) -> bool {
    c.is_ascii_whitespace() || matches!(c, '\u{a0}' | '\u{2000}'..='\u{200a}' | '\u{202f}' | '\u{3000}')
}

/// Whether `c` is a letter. A combining mark counts as part of the letter that it follows.
pub(super) fn is_letter(c: char) -> bool {
    matches!(c.general_category_group(), GeneralCategoryGroup::Letter | GeneralCategoryGroup::Mark)
}

/// Whether `c` is a letter or a number, in any script.
pub(super) fn is_word_character(c: char) -> bool {
    c.is_ascii_alphanumeric()
        || !c.is_ascii() && (is_letter(c) || c.general_category_group() == GeneralCategoryGroup::Number)
}

/// Whether `c` is a digit, or the wildcard `=` that stands for one.
pub(super) fn is_digit_like(c: char) -> bool {
    c == '=' || analyzer::is_digit(c)
}
