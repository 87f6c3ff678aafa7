//! Facets, which count a search's matches by attribute, and the other details that an answer can
//! carry beside its hits.

use std::collections::BTreeMap;

use chrono::{Datelike, Days, Months};
use serde::{Deserialize, Serialize};

use crate::{Date, Digest, Value};

/// How the matching documents are counted by one attribute.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Facet {
    /// This many of the most frequent values, ordered by descending count and then by ascending
    /// value.
    Top(u32),
    /// For a date: every period that has at least one document, in chronological order.
    Per(Period),
}

/// A period of the calendar, in UTC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Period {
    Year,
    Month,
    Day,
}

/// One value of a facet, and the number of matching documents that have it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bucket {
    /// The value that is counted. A period appears as a keyword with its [`Period::name`].
    pub value: Value,
    pub count: u64,
}

/// The parts of an answer that `sort` and `facets` add. The values are in the form that clients
/// get, so dates are strings.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Details {
    /// The value that each hit was sorted by. It is empty unless the search has a sort.
    pub sorts: Vec<Option<Value>>,
    pub facets: BTreeMap<String, Vec<Bucket>>,
}

impl Facet {
    pub const MAX_TOP: u32 = 10_000;

    pub fn period(self) -> Option<Period> {
        if let Facet::Per(period) = self { Some(period) } else { None }
    }
}

impl Period {
    /// The name of the period that holds `date`, such as `2001`, `2001-12` or `2001-12-07`. Names
    /// sort in chronological order.
    pub fn name(self, date: Date) -> String {
        let mut name = date.to_string();
        name.truncate(match self {
            Period::Year => "2001".len(),
            Period::Month => "2001-12".len(),
            Period::Day => "2001-12-07".len(),
        });
        name
    }

    /// The first millisecond after the period that holds `date`, or `None` if that is after the
    /// year 9999.
    pub fn end(self, date: Date) -> Option<Date> {
        let day = date.day();
        Date::start_of(match self {
            Period::Year => day.with_ordinal(1)? + Months::new(12),
            Period::Month => day.with_day(1)? + Months::new(1),
            Period::Day => day + Days::new(1),
        })
    }
}

impl Details {
    /// Combines the details with the digest of the hits, which gives the digest in a receipt.
    /// Without details, that is the digest of the hits itself. This must never change.
    pub fn digest_with(&self, hits: Digest) -> Digest {
        if self.sorts.is_empty() && self.facets.is_empty() {
            return hits;
        }
        let sorts = self.sorts.iter().map(|sort| sort.as_ref().map_or(Vec::new(), Value::tagged));
        let mut fields = vec![b"details".to_vec(), hits.0.to_vec(), digest_of(sorts)];
        for (name, buckets) in &self.facets {
            let counted = buckets.iter().flat_map(|it| [it.value.tagged(), it.count.to_le_bytes().to_vec()]);
            fields.extend([name.as_bytes().to_vec(), digest_of(counted)]);
        }
        Digest::of_fields(fields.iter().map(Vec::as_slice))
    }
}

fn digest_of(fields: impl Iterator<Item = Vec<u8>>) -> Vec<u8> {
    let fields: Vec<Vec<u8>> = fields.collect();
    Digest::of_fields(fields.iter().map(Vec::as_slice)).0.to_vec()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_period_ends_where_the_next_begins() {
        let end = |period: Period, date| period.end(Date::parse(date).unwrap());
        assert_eq!(end(Period::Day, "1969-12-31T23:59:59.999Z"), Date::parse("1970-01-01").ok());
        assert_eq!(end(Period::Month, "2000-01-31"), Date::parse("2000-02-01").ok());
        assert_eq!(end(Period::Year, "2000-02-29"), Date::parse("2001-01-01").ok());
        assert_eq!(end(Period::Day, "9999-12-31"), None);
    }
}
