//! What the third token rule makes of a token of the first. Like the other rules, it uses only pinned tables.
//!
//! 1. Accents are dropped from every letter but `й`, and so are the marks of Arabic and Hebrew, the tatweel and the nukta.
//! 2. A digit of any script becomes an ASCII digit.
//! 3. A letter that `foldings.txt` lists becomes what that file says.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use unicode_normalization::UnicodeNormalization;
use unicode_properties::{GeneralCategoryGroup, UnicodeGeneralCategory};

use super::{accents, is_digit};

const BREVE: char = '\u{306}';

/// What `foldings.txt` reads `c` as, if it lists it.
pub fn listed(c: char) -> Option<&'static str> {
    static TABLE: LazyLock<BTreeMap<char, String>> = LazyLock::new(|| {
        let character =
            |hex| u32::from_str_radix(hex, 16).ok().and_then(char::from_u32).expect("a code point");
        let lines = include_str!("foldings.txt").lines().filter(|line| !line.starts_with('#'));
        let mut table = BTreeMap::new();
        for (variants, plain) in lines.filter_map(|line| line.split_once(" > ")) {
            let plain: String = plain.split(' ').map(character).collect();
            table.extend(variants.split(' ').map(|variant| (character(variant), plain.clone())));
        }
        table
    });
    TABLE.get(&c).map(String::as_str)
}

/// The folded token. Nothing is left of one that had only tatweels.
pub fn fold(token: &str) -> String {
    let mut folded = String::with_capacity(token.len());
    // Decomposing can sort other marks between a letter and its breve. Each is looked at only once.
    let (mut looked_at, mut is_bare_i) = (0, false);
    let mut takes_breve = |folded: &str| {
        let last = folded[looked_at..].chars().rfind(|&c| c == BREVE || !is_mark(c));
        (looked_at, is_bare_i) = (folded.len(), last.map_or(is_bare_i, |last| last == 'и'));
        is_bare_i
    };
    for c in token.nfd() {
        match c {
            _ if c.is_ascii() => folded.push(c),
            BREVE if takes_breve(&folded) => folded.push(c),
            _ if is_dropped(c) => {}
            // A mark that stood on a leading tatweel has no letter left.
            _ if folded.is_empty() && is_mark(c) => {}
            _ if is_digit(c) => folded.push(ascii_digit(c)),
            _ => match listed(c) {
                Some(plain) => folded.push_str(plain),
                None => folded.push(c),
            },
        }
    }
    folded.nfc().collect()
}

/// Whether [`fold`] may change a token because it has `c`.
pub fn may_fold(c: char) -> bool {
    let mut alone = [0; 4];
    let alone = c.encode_utf8(&mut alone);
    is_dropped(c) || !is_mark(c) && fold(alone) != *alone
}

/// What [`fold`] makes of `c` wherever it stands, if that is one character.
pub fn fold_letter(c: char) -> Option<char> {
    let folded = fold(c.encode_utf8(&mut [0; 4]));
    folded.parse().ok()
}

fn is_mark(c: char) -> bool {
    c.general_category_group() == GeneralCategoryGroup::Mark
}

fn is_dropped(c: char) -> bool {
    let is_for_symbols = matches!(u32::from(c), 0x20d0..=0x20f0);
    let is_hamza_or_madda = matches!(u32::from(c), 0x653..=0x655 | 0x65f);
    let is_nukta = matches!(u32::from(c), 0x93c | 0x9bc | 0xa3c | 0xabc | 0xb3c | 0xc3c | 0xcbc);
    accents::is_accent(c) || accents::is_always_dropped(c) || is_for_symbols || is_hamza_or_madda || is_nukta
}

/// Unicode promises that digits come in runs of ten, from 0 to 9. Runs may follow each other directly.
fn ascii_digit(digit: char) -> char {
    let before = ('\0'..digit).rev().take_while(|&c| is_digit(c)).count();
    char::from(b'0' + (before % 10) as u8)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Folds each character alone, and looks back over all that it has for each breve.
    fn fold_slowly(token: &str) -> String {
        let mut folded = String::new();
        for c in token.nfd() {
            match c {
                BREVE if folded.trim_end_matches(|c| c != BREVE && is_mark(c)).ends_with('и') => {
                    folded.push(c)
                }
                _ if is_mark(c) && !is_dropped(c) && !folded.is_empty() => folded.push(c),
                _ => folded.extend(fold(c.encode_utf8(&mut [0; 4])).nfd()),
            }
        }
        folded.nfc().collect()
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(4000))]
        #[test]
        fn a_breve_stays_where_looking_back_would_keep_it(
            token in "[aийѝёæ٣\u{640}\u{306}\u{306}\u{301}\u{483}\u{3099}\u{93e}]{0,10}",
        ) {
            prop_assert_eq!(fold(&token), fold_slowly(&token));
        }
    }
}
