//! The apostrophes that keep a spreadsheet from running a text as a formula. The console's `export.js` has the same rule.

use std::borrow::Cow;

/// The fullwidth characters start a formula in East Asian editions of spreadsheets.
const SIGNS: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];
/// A spreadsheet that expects another separator overlooks a field's quotes, and begins a cell after each of these.
const BREAKS: [char; 4] = [';', '\t', '\r', '\n'];
const GUARD: char = '\'';

/// Puts an apostrophe wherever a cell could begin with a formula. One that could be taken for such a guard gets one too.
pub(super) fn escape_formula(text: &str) -> Cow<'_, str> {
    let inner = edit_after_breaks(text, |piece| needs_guard(piece).then(|| format!("{GUARD}{piece}")));
    match inner.trim_start_matches(is_skipped).starts_with(|it| it == GUARD || SIGNS.contains(&it)) {
        true => format!("{GUARD}{inner}").into(),
        false => inner,
    }
}

/// Undoes [`escape_formula`].
pub(crate) fn unescape_formula(cell: &str) -> Cow<'_, str> {
    let unguarded = |piece: &str| piece.strip_prefix(GUARD).filter(|it| needs_guard(it)).map(str::to_owned);
    edit_after_breaks(without_first_guard(cell), unguarded)
}

/// The exports of 0.7.0 have no other.
pub(crate) fn without_first_guard(cell: &str) -> &str {
    cell.strip_prefix(GUARD).filter(|text| escape_formula(text).starts_with(GUARD)).unwrap_or(cell)
}

/// A quote is doubled in the file, and two at the start of a cell read as nothing.
fn needs_guard(piece: &str) -> bool {
    piece.trim_start_matches(GUARD).trim_start_matches(|it| is_skipped(it) || it == '"').starts_with(SIGNS)
}

fn edit_after_breaks(text: &str, edit: impl Fn(&str) -> Option<String>) -> Cow<'_, str> {
    let mut pieces = text.split_inclusive(BREAKS);
    let mut edited = Cow::from(pieces.next().unwrap_or_default());
    pieces.for_each(|piece| edited.to_mut().push_str(edit(piece).as_deref().unwrap_or(piece)));
    edited
}

/// Some spreadsheets skip blanks and invisible characters before they look for a formula.
fn is_skipped(c: char) -> bool {
    c.is_whitespace() || c.is_control() || has_no_width(c)
}

/// The soft hyphen, the spaces and joiners of no width, the marks of direction, and the byte order mark.
fn has_no_width(c: char) -> bool {
    matches!(c, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{206f}' | '\u{feff}')
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_short_text_comes_back_from_its_guards() {
        let pieces = ["", "a", "=", "'", "\"", ";", "\n", " "];
        for number in 0..8_usize.pow(6) {
            let text = String::from_iter((0..6).map(|place| pieces[(number >> (3 * place)) % 8]));
            assert_eq!(unescape_formula(&escape_formula(&text)), text);
        }
    }
}
