use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// What a collection's documents look like. Attributes can be added later, and nothing else changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Schema {
    /// `None` for a collection without vectors.
    pub dimensions: Option<u32>,
    pub metric: Metric,
    pub attributes: BTreeMap<String, AttributeKind>,
    /// The attribute that segments are ordered by. Its values are the scopes that a search may name.
    pub cluster_by: Option<String>,
}

impl Schema {
    pub const MAX_DIMENSIONS: u32 = 8192;
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Metric {
    Dot,
    #[default]
    Cosine,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AttributeKind {
    Keyword,
    Integer,
    Boolean,
    Keywords,
    Date,
    /// Searched by `match`. It is in no score and no statistic.
    Text,
}
