//! The part of a search that travels to the shards which cut its excerpts.

use serde::{Deserialize, Serialize};

use crate::{Match, Search, TextQuery, TokenRule};

/// What a shard must know of a search to cut the excerpts of its hits.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExcerptQuery {
    pub(crate) text: Option<TextQuery>,
    /// See [`Filter::matches`](crate::Filter::matches).
    pub(crate) matches: Vec<(Match, bool)>,
    pub(crate) rule: TokenRule,
}

impl ExcerptQuery {
    /// The search must have been validated for a collection with this `rule`.
    pub fn new(search: &Search, rule: TokenRule) -> Self {
        let matches = search.filter.iter().flat_map(|filter| filter.matches());
        let matches = matches.map(|(expression, is_wanted)| (expression.clone(), is_wanted)).collect();
        Self { text: search.query.text().cloned(), matches, rule }
    }
}
