//! What a shard is asked when documents are counted by value, and what it answers.

use serde::{Deserialize, Serialize};

use crate::{Counts, Expandable, Filter, Period, Ranking, TextQuery};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TallyQuery {
    pub filter: Option<Filter>,
    pub matching: Matching,
    /// Each is answered with one [`Tally`].
    pub columns: Vec<TallyColumn>,
    /// Count what purges have left of the snapshot, for a rerun that its receipt will check.
    pub is_salvage: bool,
}

/// The documents that a ranking matches: those that hold a term of the text, and those with a vector
/// if it has one. With neither, it is all of them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Matching {
    pub text: Option<TextQuery>,
    pub vector: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TallyColumn {
    pub source: TallySource,
    /// For dates, which are then counted under the keywords that name their periods.
    pub period: Option<Period>,
    pub selection: TallySelection,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TallySource {
    /// The values of this attribute.
    Attribute(String),
    /// The tokens that fit a pattern, which are counted as keywords.
    Tokens(Expandable),
}

/// Which of a shard's values it sends. It never sends one that no counted document holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TallySelection {
    /// The first keys above `key`: at least one, and at most `limit`.
    After { key: Vec<u8>, limit: u32 },
    /// At most so many of those with the highest counts.
    Commonest(u32),
    /// Those among these keys, whose own counts mean nothing.
    Only(Counts),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    pub counts: Counts,
    /// 0 if the selection left nothing out for want of room. Otherwise, under `Commonest`, no value
    /// that was left out has a higher count than this.
    pub withheld: u64,
}

impl Tally {
    /// A page that stops before it has passed its start would be asked for again without end.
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
