//! `related`: the documents that pass a filter, with their families, threads or duplicates.
//!
//! A family's members lie on any shards, so no shard can decide this filter alone. The values that
//! the inner filter's documents hold are first collected from all shards, and put into the filter.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::nesting::nested;
use crate::{Counts, Filter};

/// Holds for a document that passes `to`, or has the same value of the keyword `by` as one that does.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Related {
    pub by: String,
    #[serde(deserialize_with = "nested")]
    pub to: Filter,
    /// The values of `by` among all documents that pass `to`. `None` until they are collected.
    pub values: Option<Arc<Counts>>,
}

impl Related {
    /// In one filter. Each takes a round of its own.
    pub const MAX_CLAUSES: usize = 256;
    /// The distinct values of all that are in one filter, and their bytes.
    pub const MAX_VALUES: usize = 4_000_000;
    pub const MAX_BYTES: usize = 256 << 20;
}

impl Filter {
    pub fn related(by: impl Into<String>, to: Filter) -> Self {
        Filter::Related(Box::new(Related { by: by.into(), to, values: None }))
    }

    /// Every `related` in it, also those within others.
    pub fn all_related(&self) -> Vec<&Related> {
        match self {
            Filter::And(parts) | Filter::Or(parts) => parts.iter().flat_map(Filter::all_related).collect(),
            Filter::Not(part) => part.all_related(),
            Filter::Related(related) => [related.to.all_related(), vec![related]].concat(),
            _ => Vec::new(),
        }
    }

    /// A `related` that lacks its values and holds no other that does, so they can be collected now.
    pub fn next_uncollected(&mut self) -> Option<&mut Related> {
        match self {
            Filter::And(parts) | Filter::Or(parts) => parts.iter_mut().find_map(Filter::next_uncollected),
            Filter::Not(part) => part.next_uncollected(),
            Filter::Related(related) => {
                if related.to.all_related().iter().any(|inner| inner.values.is_none()) {
                    return related.to.next_uncollected();
                }
                related.values.is_none().then_some(related)
            }
            _ => None,
        }
    }

    /// The fingerprint of all values that have been collected into it.
    pub fn related_fingerprint(&self) -> u64 {
        let collected = self.all_related().into_iter().filter_map(|related| related.values.as_deref());
        collected.map(Counts::fingerprint).fold(0, u64::wrapping_add)
    }
}
