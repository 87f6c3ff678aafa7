//! What the characters in a cell mean, for each kind of attribute. A cell is a field of a DAT or CSV file, or a
//! string of JSONL or Parquet. See journal/kinds-of-columns.md.

pub mod addresses;
pub mod dates;
pub mod lists;
pub mod names;
pub mod numbers;

use std::borrow::Cow;
use std::fmt;

use anyhow::{Context, Result, ensure};
use jiff::tz::TimeZone;
use tideline_api::Attribute;
use tideline_model::AttributeKind;
use unicode_normalization::UnicodeNormalization;

use self::dates::{Beside, DateNumbers, DateOrder};
use self::lists::Backslashes;
use self::numbers::Thousands;

/// No date or number is longer.
pub const MAX_TYPED_BYTES: usize = 80;
/// What databases, spreadsheets and people write for a value that is not there.
const PLACEHOLDERS: [&str; 14] =
    ["n/a", "#n/a", "na", "n.a.", "<na>", "null", "(null)", "<null>", "\\n", "none", "nan", "nat", "-", "--"];

/// How the cells of a column are written. Flags say so for all columns, and a profile adds what a column shows.
/// A cell whose meaning depends on something that is left open is [`Ambiguous`].
#[derive(Clone, Debug, Default)]
pub struct Spelling {
    pub date_order: Option<DateOrder>,
    /// The first of the hundred years that a year of two digits may stand for.
    pub first_year: Option<i16>,
    pub date_numbers: Option<DateNumbers>,
    /// The zone of a time that names none.
    pub time_zone: Option<TimeZone>,
    pub thousands: Option<Thousands>,
    pub list_separator: Option<char>,
    pub backslashes: Option<Backslashes>,
    /// Whether every list is written as `[a, b]`.
    pub has_brackets: bool,
    pub has_addresses: bool,
    /// Whether its name leaves open that an entry with an address is something else, such as a folder.
    pub may_have_other_things: bool,
    /// Whether the profile chose the attribute's kind. A cell that doesn't fit then casts doubt on that choice.
    pub is_kind_proposed: bool,
    /// Whether the attribute may be a `keyword` only because earlier files had one entry in each cell.
    pub may_have_lists: bool,
}

/// A cell that can be read in two ways. Others of its column will be too, so it ends the import even if bad
/// records may be set aside. The message names the flag that settles it.
#[derive(Debug)]
pub struct Ambiguous(pub String);

impl fmt::Display for Ambiguous {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl std::error::Error for Ambiguous {}

/// Reads a trimmed cell of the attribute `name`. `None` if it stands for no value.
pub fn parse(
    cell: &str,
    name: &str,
    kind: AttributeKind,
    spelling: &Spelling,
    beside: Beside,
) -> Result<Option<Attribute>> {
    // In most keywords `NA` or `None` may be meant as it stands. In a family it would join all loose documents.
    let is_literal = matches!(kind, AttributeKind::Keyword | AttributeKind::Keywords | AttributeKind::Text);
    if is_placeholder(cell) && (!is_literal || spelling.has_addresses || names::is_family(name)) {
        return Ok(None);
    }
    Ok(Some(match kind {
        AttributeKind::Text => Attribute::Keyword(cell.to_owned()),
        AttributeKind::Keyword if spelling.has_addresses && cell.contains('@') => {
            if spelling.may_have_other_things && !addresses::is_address_list(cell) {
                return Ok(Some(Attribute::Keyword(keyword(cell))));
            }
            let mut found = addresses::in_cell(cell, spelling);
            ensure!(found.len() <= 1, "it has several addresses, but the attribute is not a list");
            Attribute::Keyword(found.pop().unwrap_or_else(|| keyword(cell)))
        }
        // pandas writes a column of integers as floats if it has a gap.
        AttributeKind::Keyword
            if cell.strip_suffix(".0").is_some_and(numbers::is_digits) && names::is_family(name) =>
        {
            Attribute::Keyword(cell[..cell.len() - ".0".len()].to_owned())
        }
        AttributeKind::Keyword => Attribute::Keyword(keyword(cell)),
        AttributeKind::Keywords if spelling.has_addresses => {
            Attribute::Keywords(addresses::in_cell(cell, spelling))
        }
        AttributeKind::Keywords => Attribute::Keywords(lists::parse(cell, name, spelling)?),
        AttributeKind::Integer => Attribute::Integer(numbers::parse(cell, spelling)?),
        AttributeKind::Boolean => Attribute::Boolean(parse_boolean(cell).context("it is not yes or no")?),
        AttributeKind::Date if dates::is_zero(cell) => return Ok(None),
        AttributeKind::Date => Attribute::Keyword(dates::parse(cell, spelling, beside)?.to_string()),
    }))
}

/// Without outer blanks and padding, and without the `="007"` that keeps a spreadsheet from dropping zeros.
pub fn trimmed(cell: &str) -> &str {
    let cell =
        cell.trim_matches(|it: char| it.is_whitespace() || matches!(it, '\0' | '\u{200b}' | '\u{feff}'));
    let guarded = cell.strip_prefix("=\"").and_then(|rest| rest.strip_suffix('"'));
    guarded.filter(|inner| !inner.contains('"')).unwrap_or(cell)
}

pub fn is_placeholder(cell: &str) -> bool {
    PLACEHOLDERS.iter().any(|placeholder| cell.eq_ignore_ascii_case(placeholder))
}

/// Keywords are compared by their bytes, so accents and blanks get the form that a keyboard gives them.
pub fn keyword(cell: &str) -> String {
    match cell.is_ascii() {
        true => cell.to_owned(),
        false => cell.nfc().map(|it| if it == '\u{a0}' { ' ' } else { it }).collect(),
    }
}

/// With the wide digits, narrow blanks and long minus of typeset text as their plain forms.
fn plain(cell: &str) -> Cow<'_, str> {
    match cell.is_ascii() {
        true => cell.into(),
        false => cell.nfkc().map(|it| if it == '−' { '-' } else { it }).collect(),
    }
}

/// Reads the usual spellings of yes and no, in any case.
pub fn parse_boolean(cell: &str) -> Option<bool> {
    const YES: [&str; 8] = ["1", "1.0", "-1", "t", "x", "ja", "oui", "sí"];
    const NO: [&str; 3] = ["0", "0.0", "f"];
    boolean_word(cell).or_else(|| answer(cell, &YES, &NO))
}

/// Reads only the spellings that are hardly ever anything else, unlike `1` or `F`.
pub fn boolean_word(cell: &str) -> Option<bool> {
    const YES: [&str; 6] = ["true", "yes", "y", "wahr", "vrai", "verdadero"];
    const NO: [&str; 8] = ["false", "no", "n", "falsch", "faux", "falso", "nein", "non"];
    answer(cell, &YES, &NO)
}

fn answer(cell: &str, yes: &[&str], no: &[&str]) -> Option<bool> {
    let is_among = |words: &[&str]| words.iter().any(|word| cell.eq_ignore_ascii_case(word));
    if is_among(yes) { Some(true) } else { is_among(no).then_some(false) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn whatever_a_cell_holds_a_date_that_comes_of_it_is_valid() {
        let pieces = [
            "",
            "1",
            "12/31/9999",
            "20011207",
            "0000-01-01",
            "Dec",
            "年",
            " ",
            ":",
            "23:59",
            "-",
            "+99",
            ".",
            ",",
            "e",
            "[",
            "]",
            "'",
            "\"",
            "\\",
            "<",
            "a@b.c",
            "(",
            "é",
            "T",
        ];
        let spelling = Spelling { has_addresses: true, has_brackets: true, ..Spelling::default() };
        let pairs: Vec<String> =
            pieces.iter().flat_map(|one| pieces.map(|other| format!("{one}{other}"))).collect();
        for cell in
            pairs.iter().flat_map(|pair| pairs.iter().step_by(7).map(move |end| format!("{pair}{end}")))
        {
            let read = |kind| parse(&cell, "name", kind, &spelling, Beside::default());
            // These must only not panic.
            _ = (
                read(AttributeKind::Keywords),
                read(AttributeKind::Integer),
                lists::parse(&cell, "", &spelling),
            );
            if let Ok(Some(Attribute::Keyword(date))) = read(AttributeKind::Date) {
                assert!(tideline_model::Date::parse(&date).is_ok(), "{cell}");
            }
        }
    }
}
