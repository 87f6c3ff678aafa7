//! The adversary's attribute values, and the filters that test them.

use std::collections::BTreeMap;
use std::ops::Bound;

use tideline_model::{AttributeKind, Filter, Value};

use super::Adversary;

pub(super) const ATTRIBUTES: [(&str, AttributeKind); 8] = [
    ("matter", AttributeKind::Keyword),
    ("custodian", AttributeKind::Keyword),
    ("date", AttributeKind::Integer),
    ("privileged", AttributeKind::Boolean),
    ("family", AttributeKind::Keyword),
    ("tags", AttributeKind::Keywords),
    ("sent", AttributeKind::Date),
    ("subject", AttributeKind::Text),
];
/// The attributes that a collection has only after they have been added to it.
pub(super) const ADDED: [(&str, AttributeKind); 5] = [
    ("thread", AttributeKind::Keyword),
    ("issues", AttributeKind::Keywords),
    ("reviewed", AttributeKind::Date),
    ("note", AttributeKind::Text),
    ("responsive", AttributeKind::Boolean),
];
const KEYWORDS: [&str; 6] = ["m1", "m2", "m3", "", "m10", "ünï"];
/// More keywords, for `tags` and `family`. Some differ only in case, and some are prefixes of
/// others.
const MORE_KEYWORDS: [&str; 8] = ["hot", "Hot", "hot\0", "Straße", "a@firm.com", "A@FIRM.COM", "m1 ", "*"];
const INTEGERS: [i64; 9] = [0, 1, 2, 3, 5, 9, -1, i64::MIN, i64::MAX];
const DAYS: [&str; 7] =
    ["2001-12-07", "2001-12-31", "2002-01-01", "2000-02-29", "1969-12-31", "0000-01-01", "9999-12-31"];
const TIMES: [&str; 4] = ["", "T00:00:00.001Z", "T13:14:00+05:30", "T23:59:59.999Z"];
const LIKES: [&str; 10] = ["m?", "M1*", "*", "", "ÜN?", "*@firm.com", "stras*", "?*t*", "d*1", "*?*?*"];
const SUBJECTS: [&str; 5] = ["", "the bid", "Re: price fixing", "rigged bids, draft 42", "Café"];

impl Adversary {
    /// One or two attributes to add, which the collection may have already.
    pub fn attributes_to_add(&mut self) -> BTreeMap<String, AttributeKind> {
        let drawn = [*self.rng.pick(&ADDED), *self.rng.pick(&ADDED)];
        drawn.into_iter().map(|(name, kind)| (name.to_owned(), kind)).collect()
    }

    /// Adds attributes to the schema. From now on, documents have them and filters test them.
    pub fn add_attributes(&mut self, attributes: &BTreeMap<String, AttributeKind>) {
        self.schema = self.schema.with_attributes(attributes).expect("each name has one kind");
    }

    /// A validated value for the attribute `name`, or `None` in place of an empty list.
    pub fn value(&mut self, name: &str) -> Option<Value> {
        let value = match self.schema.attributes[name] {
            AttributeKind::Keywords => {
                Value::Keywords((0..self.rng.below(5)).map(|_| self.keyword(name).to_owned()).collect())
            }
            _ => self.member(name),
        };
        self.schema.validate_value(name, value).expect("it is of the attribute's type")
    }

    /// A validated filter that tests one attribute or the id.
    pub(super) fn comparison(&mut self) -> Filter {
        if self.schema.attributes.len() > ATTRIBUTES.len() && self.rng.percent(20) {
            return self.comparison_of_added();
        }
        let filter = match self.rng.below(10) {
            0..5 => {
                let names =
                    ["matter", "matter", "matter", "custodian", "date", "privileged", "tags", "sent", "_id"];
                let name = *self.rng.pick(&names);
                let count = *self.rng.pick(&[0, 1, 1, 1, 1, 2, 3, 4]);
                Filter::In {
                    attribute: name.to_owned(),
                    values: (0..count).map(|_| self.member(name)).collect(),
                }
            }
            5 => {
                let a = *self.rng.pick(&INTEGERS);
                let b = *self.rng.pick(&INTEGERS);
                let (min, max) = if self.rng.percent(90) { (a.min(b), a.max(b)) } else { (a, b) };
                Filter::Range { attribute: "date".to_owned(), min, max }
            }
            6..8 => {
                let name = *self.rng.pick(&["sent", "sent", "custodian", "_id"]);
                let lower = self.bound(name);
                // Avoid a range without any bound, because it comes back from JSON as a different
                // variant.
                let upper = match (&lower, self.bound(name)) {
                    (Bound::Unbounded, Bound::Unbounded) => Bound::Included(self.member(name)),
                    (_, upper) => upper,
                };
                Filter::Between { attribute: name.to_owned(), lower, upper }
            }
            8 => Filter::Exists(self.rng.pick(&ATTRIBUTES).0.to_owned()),
            _ => Filter::Like {
                attribute: (*self.rng.pick(&["custodian", "tags", "_id"])).to_owned(),
                pattern: (*self.rng.pick(&LIKES)).to_owned(),
            },
        };
        self.schema.validate_filter(filter).expect("it fits the schema")
    }

    fn comparison_of_added(&mut self) -> Filter {
        let added: Vec<_> =
            ADDED.into_iter().filter(|(name, _)| self.schema.attributes.contains_key(*name)).collect();
        let filter = match *self.rng.pick(&added) {
            (name, AttributeKind::Text) => Filter::Exists(name.to_owned()),
            (name, _) => Filter::In { attribute: name.to_owned(), values: [self.member(name)].into() },
        };
        self.schema.validate_filter(filter).expect("it fits the schema")
    }

    /// One value, or one keyword of a list, as a client would write it.
    fn member(&mut self, name: &str) -> Value {
        match self.schema.attributes.get(name) {
            None => Value::Keyword(self.id().to_string()),
            Some(AttributeKind::Keyword | AttributeKind::Keywords) => {
                Value::Keyword(self.keyword(name).to_owned())
            }
            Some(AttributeKind::Integer) => Value::Integer(*self.rng.pick(&INTEGERS)),
            Some(AttributeKind::Boolean) => Value::Boolean(self.rng.percent(30)),
            Some(AttributeKind::Text) => Value::Keyword((*self.rng.pick(&SUBJECTS)).to_owned()),
            Some(AttributeKind::Date) => {
                Value::Keyword([*self.rng.pick(&DAYS), *self.rng.pick(&TIMES)].concat())
            }
        }
    }

    fn keyword(&mut self, name: &str) -> &'static str {
        let is_varied = matches!(name, "tags" | "family") && self.rng.percent(60);
        let words: &[&'static str] = if is_varied { &MORE_KEYWORDS } else { &KEYWORDS };
        words[self.rng.below(words.len() as u64) as usize]
    }

    fn bound(&mut self, name: &str) -> Bound<Value> {
        match self.rng.below(3) {
            0 => Bound::Included(self.member(name)),
            1 => Bound::Excluded(self.member(name)),
            _ => Bound::Unbounded,
        }
    }
}
