//! Chooses the kind of a new attribute. It is the kind that at least half of the values look like, even if
//! others don't fit it. The import then stops at the first of those, where falling back on a keyword would make
//! ranges and privilege screens miss without a word.

use std::collections::BTreeSet;

use serde_json::Value;
use tideline_model::{AttributeKind, Date};

use crate::read::cells::dates::{self, Written};
use crate::read::cells::numbers::{self, Number};
use crate::read::cells::{self, MAX_TYPED_BYTES, Spelling, names};
use crate::read::fields::Raw;

/// A column with a longer string is proposed as `text`, so that it can be searched by its words.
const MAX_KEYWORD_BYTES: usize = 1024;
/// The numbers that a spreadsheet gives to the days from 1954 to 2064.
const SPREADSHEET_DAYS: std::ops::Range<f64> = 20_000.0..60_000.0;

/// What a cell may be.
#[derive(Default)]
pub struct Shape {
    pub date: Option<Written>,
    pub number: [Option<Number>; 2],
}

/// The ways in which a value can look. One value may count for several.
#[derive(Clone, Copy)]
enum Look {
    /// Anything but a placeholder.
    Any,
    List,
    /// It is known to be no date, number or boolean.
    String,
    Long,
    Semicolon,
    /// A `;` before a blank, which is not how an export writes a list.
    SpacedSemicolon,
    HasDigit,
    Yes,
    No,
    /// A yes or no that is hardly ever anything else.
    BooleanWord,
    Date,
    /// Eight or fourteen digits that may be a date.
    PackedDate,
    SpreadsheetDay,
    Number,
    /// A number in a string, in a format that has numbers of its own.
    NumberInString,
    /// A number with more than digits, such as `1.2` or `1 200`.
    MarkedNumber,
    /// Digits that an integer would not keep, such as `007`.
    Code,
}

#[derive(Default)]
pub struct KindEvidence {
    counts: [u64; Look::Code as usize + 1],
    /// The lengths of the numbers.
    widths: BTreeSet<usize>,
}

impl KindEvidence {
    /// `None` for a placeholder, which says nothing.
    pub fn observe(&mut self, raw: &Raw, has_types: bool) -> Option<Shape> {
        let mut shape = Shape::default();
        match raw {
            Raw::Cell(cell) if cells::is_placeholder(cell) => return None,
            Raw::Cell(cell) if dates::is_zero(cell) && !numbers::is_digits(cell) => {
                return None;
            }
            Raw::Cell(cell) => {
                self.note(Look::Semicolon, cell.contains(';'));
                self.note(Look::Long, cell.len() > MAX_KEYWORD_BYTES);
                if cell.len() <= MAX_TYPED_BYTES {
                    self.observe_boolean(cell);
                    shape = self.observe_digits(cell, has_types);
                }
            }
            Raw::Exported(cell) => self.observe_exported(cell),
            Raw::Json(Value::String(string)) => {
                self.note(Look::Long, string.len() > MAX_KEYWORD_BYTES);
                let may_be_date = string.len() <= MAX_TYPED_BYTES && !numbers::is_digits(string);
                shape.date = may_be_date.then(|| Written::of(string)).flatten();
                self.note(Look::Date, shape.date.is_some());
            }
            Raw::Json(Value::Bool(flag)) => self.observe_boolean(&flag.to_string()),
            Raw::Json(Value::Number(number)) => {
                self.observe_boolean(&number.to_string());
                self.note(Look::Number, true);
            }
            Raw::List(_) | Raw::Json(_) => self.note(Look::List, true),
        }
        self.note(Look::Any, true);
        Some(shape)
    }

    /// An export spells each kind in one way, so any other cell is a string, whatever it looks like.
    fn observe_exported(&mut self, cell: &str) {
        let is_boolean = cell.parse::<bool>().is_ok();
        let is_integer = cell.parse::<i64>().is_ok_and(|number| number.to_string() == cell);
        let is_date =
            cell.len() <= MAX_TYPED_BYTES && Date::parse(cell).is_ok_and(|date| date.to_string() == cell);
        if is_boolean {
            self.observe_boolean(cell);
        }
        self.note(Look::Number, is_integer);
        self.note(Look::Date, is_date);
        self.note(Look::SpacedSemicolon, cell.contains("; ") && !cell.contains('"'));
        self.note(Look::String, !is_boolean && !is_integer && !is_date);
        self.note(Look::Semicolon, cell.contains(';'));
        self.note(Look::Long, cell.len() > MAX_KEYWORD_BYTES);
    }

    fn observe_boolean(&mut self, cell: &str) {
        if let Some(is_yes) = cells::parse_boolean(cell) {
            self.note(if is_yes { Look::Yes } else { Look::No }, true);
            self.note(Look::BooleanWord, cells::boolean_word(cell).is_some());
        }
    }

    fn observe_digits(&mut self, cell: &str, has_types: bool) -> Shape {
        if !cell.contains(char::is_numeric) {
            return Shape::default();
        }
        let is_digits = numbers::is_digits(cell);
        let number = numbers::readings(cell);
        let is_number = number != [None; 2] || numbers::has_unit(cell);
        let date = (!is_digits || cell.len() >= 8).then(|| Written::of(cell)).flatten();
        self.note(Look::HasDigit, true);
        self.note(Look::Date, date.is_some() && !is_digits);
        self.note(Look::PackedDate, is_digits && (date.is_some() || dates::is_zero(cell)));
        if is_number {
            self.note(Look::Number, true);
            self.note(Look::NumberInString, has_types);
            self.note(Look::MarkedNumber, !numbers::is_digits(cell.trim_start_matches('-')));
            self.note(Look::Code, numbers::is_code(cell));
            self.note(Look::SpreadsheetDay, cell.parse().is_ok_and(|day| SPREADSHEET_DAYS.contains(&day)));
            self.widths.insert(cell.len());
        }
        Shape { date, number }
    }

    pub fn with_lists(mut self, has_lists: bool) -> Self {
        self.note(Look::List, has_lists);
        self
    }

    /// For a column that is just as it was exported.
    pub fn of_an_export(mut self) -> Self {
        if self.count(Look::SpacedSemicolon) > 0 {
            self.counts[Look::Semicolon as usize] = 0;
        }
        self
    }

    pub fn add(&mut self, other: Self) {
        self.counts.iter_mut().zip(other.counts).for_each(|(count, more)| *count += more);
        self.widths.extend(other.widths);
    }

    pub fn best(&self, name: &str, flags: &Spelling) -> AttributeKind {
        let may_be_typed = self.count(Look::String) == 0;
        match () {
            () if self.count(Look::List) > 0 => AttributeKind::Keywords,
            () if names::is_prose(name) => AttributeKind::Text,
            () if may_be_typed && self.is_date(name, flags) => AttributeKind::Date,
            () if may_be_typed && self.is_boolean(name) => AttributeKind::Boolean,
            () if may_be_typed && self.is_integer(name) => AttributeKind::Integer,
            () if names::is_list(name) || self.count(Look::Semicolon) > 0 => AttributeKind::Keywords,
            () if self.count(Look::Long) > 0 => AttributeKind::Text,
            () => AttributeKind::Keyword,
        }
    }

    fn is_date(&self, name: &str, flags: &Spelling) -> bool {
        let dates = self.count(Look::Date);
        let counted = match flags.date_numbers {
            Some(_) => self.count(Look::Number),
            None => self.count(Look::PackedDate) + self.count(Look::SpreadsheetDay),
        };
        // A column that is named for dates and has digits is one of dates, also in a spelling that we can't read.
        let is_unread = self.count(Look::Any) == 0 || self.count(Look::HasDigit) > self.count(Look::Number);
        self.is_most(dates)
            || (names::is_event(name)
                && !names::is_code(name)
                && !names::is_quantity(name)
                && (dates > 0 || self.is_most(counted)))
            || (names::is_date(name) && is_unread)
    }

    fn is_boolean(&self, name: &str) -> bool {
        let (yes, no) = (self.count(Look::Yes), self.count(Look::No));
        if names::is_privilege(name) && !names::is_code(name) && !names::is_quantity(name) {
            return yes + no > 0;
        }
        // `F` alone may be a sex or a grade, and ones and zeros may be counts.
        let has_both_letters =
            yes > 0 && no > 0 && yes + no == self.count(Look::Any) && self.count(Look::Number) == 0;
        has_both_letters || (self.count(Look::BooleanWord) > 0 && self.is_most(yes + no))
    }

    fn is_integer(&self, name: &str) -> bool {
        let (numbers, codes) = (self.count(Look::Number), self.count(Look::Code));
        if names::is_quantity(name) {
            return numbers + self.count(Look::HasDigit) > 0 || self.count(Look::Any) == 0;
        }
        let is_padded = codes > 0 && (self.widths.len() == 1 || codes * 2 >= numbers);
        let is_code = names::is_code(name)
            && codes + self.count(Look::NumberInString) + self.count(Look::MarkedNumber) > 0;
        // Only a keyword can serve as a family.
        self.is_most(numbers) && !is_padded && !is_code && !names::is_family(name) && !names::is_list(name)
    }

    fn is_most(&self, count: u64) -> bool {
        count > 0 && count * 2 >= self.count(Look::Any)
    }

    fn note(&mut self, look: Look, applies: bool) {
        self.counts[look as usize] += u64::from(applies);
    }

    fn count(&self, look: Look) -> u64 {
        self.counts[look as usize]
    }
}
