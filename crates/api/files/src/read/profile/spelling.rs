//! Works out how one file spells one column. Another file may come from another country, so nothing carries over.

use super::kind::Shape;
use crate::read::cells::dates::DateOrder;
use crate::read::cells::numbers::Thousands;
use crate::read::cells::{Spelling, addresses, lists, names};
use crate::read::fields::Raw;

#[derive(Default)]
pub struct SpellingEvidence {
    cells: u64,
    /// For each of [`DateOrder::ALL`], whether a date rules it out.
    excluded_orders: [bool; 3],
    /// Whether a number rules out commas between thousands, and whether one rules out points.
    excluded_marks: [bool; 2],
    has_point: bool,
    bracketed: u64,
    has_bracketed_list: bool,
    is_named_for_addresses: bool,
    is_named_for_people: bool,
    has_only_addresses: bool,
    may_have_addresses: bool,
    /// How many cells have an `@`, and how many of those hold nothing but people.
    mentions: u64,
    address_lists: u64,
    has_names: bool,
    has_several_addresses: bool,
}

impl SpellingEvidence {
    pub fn new(name: &str) -> Self {
        Self {
            is_named_for_addresses: names::is_address(name),
            is_named_for_people: names::is_address(name) || names::is_author(name),
            has_only_addresses: names::is_only_address(name) || names::is_author(name),
            may_have_addresses: names::may_have_addresses(name),
            ..Self::default()
        }
    }

    pub fn observe(&mut self, raw: &Raw, shape: &Shape) {
        if let Some(orders) = shape.date.as_ref().and_then(|date| date.orders()) {
            exclude(&mut self.excluded_orders, orders);
        }
        exclude(&mut self.excluded_marks, shape.number.map(|reading| reading.is_some()));
        match raw {
            Raw::Cell(cell) => {
                self.has_point |= shape.number != [None; 2] && cell.contains('.');
                self.bracketed += u64::from(lists::has_brackets(cell));
                self.has_bracketed_list |=
                    lists::is_plainly_bracketed(cell) || (lists::has_brackets(cell) && cell.contains(", "));
                self.observe_text(cell);
            }
            Raw::List(entries) => entries.iter().for_each(|entry| self.observe_text(entry)),
            Raw::Json(_) | Raw::Exported(_) => {}
        }
    }

    fn observe_text(&mut self, text: &str) {
        self.cells += 1;
        if self.may_have_addresses && text.contains('@') {
            self.mentions += 1;
            self.address_lists += u64::from(self.is_named_for_people || addresses::is_address_list(text));
            self.has_names = self.has_names || addresses::has_names(text);
            let may_be_several = text.contains([';', '\n']) || text.find('@') != text.rfind('@');
            self.has_several_addresses = self.has_several_addresses
                || (may_be_several && addresses::in_cell(text, &Spelling::default()).len() > 1);
        }
    }

    /// What `flags` leave open is filled in, if the cells allow only one answer.
    pub fn spelling(&self, flags: &Spelling, is_comma_separated: bool) -> Spelling {
        // Where a comma begins a fraction, spreadsheets part their fields with semicolons.
        let is_english = is_comma_separated && !self.has_point && !self.excluded_marks[0];
        let thousands = only([Thousands::Comma, Thousands::Point], self.excluded_marks);
        let is_mostly_addresses = self.address_lists > 0 && self.address_lists * 2 >= self.mentions;
        Spelling {
            date_order: flags.date_order.or(only(DateOrder::ALL, self.excluded_orders)),
            thousands: flags.thousands.or(thousands).or(is_english.then_some(Thousands::Comma)),
            has_brackets: self.bracketed == self.cells && self.has_bracketed_list,
            has_addresses: self.is_named_for_addresses
                || (is_mostly_addresses && (self.has_names || self.has_several_addresses)),
            may_have_other_things: !self.has_only_addresses,
            ..flags.clone()
        }
    }

    pub fn has_lists(&self, spelling: &Spelling) -> bool {
        spelling.has_brackets || (spelling.has_addresses && self.has_several_addresses)
    }

    pub fn has_names(&self) -> bool {
        self.has_names
    }
}

/// A cell that fits no choice is a bad one, and rules nothing out.
fn exclude<const N: usize>(excluded: &mut [bool; N], fits: [bool; N]) {
    if fits.contains(&true) {
        excluded.iter_mut().zip(fits).for_each(|(is_excluded, fits)| *is_excluded |= !fits);
    }
}

fn only<T, const N: usize>(choices: [T; N], excluded: [bool; N]) -> Option<T> {
    let mut left = choices.into_iter().zip(excluded).filter(|(_, is_excluded)| !is_excluded);
    left.next().filter(|_| left.next().is_none()).map(|(choice, _)| choice)
}
