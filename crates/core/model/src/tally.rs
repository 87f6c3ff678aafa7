//! The messages with which shards count documents by value, for facets, `related` and `explain`.

use serde::{Deserialize, Serialize};

use crate::{Counts, Expandable, Filter, Period, Ranking, TextQuery};

/// Asks a shard to count the matching documents by value.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TallyQuery {
    pub filter: Option<Filter>,
    pub matching: Matching,
    /// What to count. The shard answers each column with one [`Tally`].
    pub columns: Vec<TallyColumn>,
    /// Whether to count the documents that purges have left of the snapshot, instead of failing.
    /// Only a rerun does this, and its receipt then checks the result.
    pub is_salvage: bool,
    /// Whether each shard of a group answers the columns by itself, in the group's order. Otherwise a node may add up
    /// some of them, and answers the columns for each sum.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub by_shard: bool,
}

/// Describes which documents a ranking matches: those that hold a term of its text, and, if it has
/// a vector, those that have a vector. A ranking with neither matches every document.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Matching {
    pub text: Option<TextQuery>,
    pub vector: bool,
}

/// One thing that a [`TallyQuery`] counts by.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TallyColumn {
    pub source: TallySource,
    /// If set, dates are counted by this period, under the keywords that name the periods.
    pub period: Option<Period>,
    pub selection: TallySelection,
}

/// Where the values that are counted come from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TallySource {
    /// The values of this attribute.
    Attribute(String),
    /// The tokens that fit a pattern. They are counted as if they were keywords.
    Tokens(Expandable),
}

/// Which of its values a shard sends. It never sends a value whose count is 0.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TallySelection {
    /// One page: the first keys above `key`. The shard sends at most `limit`, and at least one if
    /// there is any.
    After { key: Vec<u8>, limit: u32 },
    /// At most this many of the values with the highest counts.
    Commonest(u32),
    /// Only the values that are among these keys. The counts in this table are ignored.
    Only(Counts),
}

/// A shard's counts for one column.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    pub counts: Counts,
    /// This is 0 if nothing was left out for lack of room. Otherwise, under `Commonest`, it is an
    /// upper bound on the count of every value that was left out.
    pub withheld: u64,
}

impl Tally {
    /// Whether the next page would start later than this one did. If a faulty peer sent a page that
    /// doesn't, the coordinator would ask for it again for ever.
    pub fn makes_progress(&self, asked: &TallySelection) -> bool {
        match asked {
            TallySelection::After { key, .. } => self.withheld == 0 || self.counts.last_key() > Some(key),
            TallySelection::Commonest(_) | TallySelection::Only(_) => true,
        }
    }
}

impl From<&Ranking> for Matching {
    fn from(ranking: &Ranking) -> Self {
        let vector = matches!(ranking, Ranking::Vector(_) | Ranking::Sum { .. });
        Self { text: ranking.text().cloned(), vector }
    }
}
