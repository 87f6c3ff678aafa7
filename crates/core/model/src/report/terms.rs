//! The search-term report, which the parties to a case exchange to agree on search terms. It gives
//! the number of hits of each term.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Error, ErrorCode, Filter, Match, Period, Result, Value};

/// A request to count the documents that each of a list of search terms finds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TermReport {
    pub terms: Vec<Match>,
    /// Only a document that passes this filter can be a hit. The other members of its family need
    /// not pass.
    pub filter: Option<Filter>,
    /// The `keyword` attribute whose value a document shares with the rest of its family.
    pub family: Option<String>,
    pub split: Option<Split>,
}

/// Asks for the figures to be repeated for each value of an attribute.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Split {
    pub by: String,
    /// The period to group by. It is required for a `date`, and not allowed for any other type.
    pub per: Option<Period>,
}

/// The figures of a term report: for all documents, and for each group of its split.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TermTable {
    pub whole: GroupCounts,
    /// The figures for each value. A document counts under each of its own values, or under `None`
    /// if it has none.
    pub split: BTreeMap<Option<Value>, GroupCounts>,
}

/// The figures for some group of documents.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupCounts {
    /// How many of the group's documents pass the report's filter.
    pub documents: u64,
    /// One row for each term, followed by one for all terms together.
    pub rows: Vec<TermCounts>,
}

/// One row of a term report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "[u64; 3]", into = "[u64; 3]")]
pub struct TermCounts {
    pub hits: u64,
    /// The hits, together with every document that is in the family of a hit.
    pub with_families: u64,
    /// The hits that no other term has. In the row for all terms, the documents that exactly one
    /// term hits.
    pub unique_hits: u64,
}

impl TermReport {
    /// The limit on the total length of all terms, as they are written.
    pub const MAX_BYTES: usize = 1 << 20;
    pub const MAX_SPLIT_VALUES: usize = 10_000;
    /// The limit on the number of terms times the number of a split's values.
    pub const MAX_CELLS: usize = 500_000;

    /// Fails if a split has too many values.
    pub fn check_split_values(&self, values: usize) -> Result<()> {
        let most = Self::MAX_SPLIT_VALUES.min(Self::MAX_CELLS / self.terms.len().max(1));
        if values > most {
            let why =
                format!("split: with {} terms, the attribute may have up to {most} values", self.terms.len());
            return Err(Error::new(ErrorCode::TooLarge, why));
        }
        Ok(())
    }

    /// Calls `read` on every term. All failures are joined into one error, so that a user can
    /// correct a whole list at once.
    pub fn each_term<T, U>(terms: &[T], read: impl Fn(&T) -> Result<U>) -> Result<Vec<U>> {
        let mut read_terms = Vec::new();
        let mut faults = Vec::new();
        for (index, term) in terms.iter().enumerate() {
            match read(term) {
                Ok(term) => read_terms.push(term),
                Err(error) => faults.push(format!("terms[{index}]: {error}")),
            }
        }
        if faults.is_empty() { Ok(read_terms) } else { Err(Error::invalid(faults.join("\n"))) }
    }
}

impl Split {
    /// The group that a value belongs to: its period if it is a date, and otherwise the value
    /// itself.
    pub fn group_of(&self, value: Value) -> Value {
        match (value, self.per) {
            (Value::Date(date), Some(period)) => Value::Keyword(period.name(date)),
            (value, _) => value,
        }
    }
}

impl TermTable {
    pub fn new(terms: usize) -> Self {
        Self { whole: GroupCounts::new(terms), split: BTreeMap::new() }
    }

    pub fn group(&mut self, value: Option<Value>) -> &mut GroupCounts {
        let terms = self.whole.rows.len() - 1;
        self.split.entry(value).or_insert_with(|| GroupCounts::new(terms))
    }

    pub fn add(&mut self, other: TermTable) {
        self.whole.add(&other.whole);
        for (value, counts) in other.split {
            self.group(value).add(&counts);
        }
    }

    /// Removes the groups in which every figure is 0.
    pub fn finished(mut self) -> Self {
        self.split
            .retain(|_, group| group.documents > 0 || group.rows.iter().any(|row| row.with_families > 0));
        self
    }
}

impl GroupCounts {
    pub fn new(terms: usize) -> Self {
        Self { documents: 0, rows: vec![TermCounts::default(); terms + 1] }
    }

    pub fn add(&mut self, other: &GroupCounts) {
        self.documents += other.documents;
        for (sum, row) in self.rows.iter_mut().zip(&other.rows) {
            sum.hits += row.hits;
            sum.with_families += row.with_families;
            sum.unique_hits += row.unique_hits;
        }
    }
}

impl From<[u64; 3]> for TermCounts {
    fn from([hits, with_families, unique_hits]: [u64; 3]) -> Self {
        Self { hits, with_families, unique_hits }
    }
}

impl From<TermCounts> for [u64; 3] {
    fn from(counts: TermCounts) -> Self {
        [counts.hits, counts.with_families, counts.unique_hits]
    }
}
