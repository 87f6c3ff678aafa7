//! The `related` filter, which selects the documents that pass an inner filter together with their
//! families, threads or duplicates.
//!
//! A family's members can be on any shards, so no shard can evaluate this filter alone. The
//! coordinator first collects the values that the inner filter's documents hold from all shards,
//! and stores them in the filter. For a later page it only *names* them, since the shards remember what passed.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::nesting::nested;
use crate::{Counts, CountsSummary, Digest, Error, Filter, Qualifier};

/// A document passes if it passes `to`, or if it has the same value of the keyword attribute `by`
/// as a document that does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Related {
    pub by: String,
    #[serde(deserialize_with = "nested")]
    pub to: Filter,
    /// The values of `by` among all documents that pass `to`. It is `None` until they have been
    /// collected.
    pub values: Option<Arc<Counts>>,
    /// Stands in for all the values, of which a shard then has none or only its own. It needs version 7. A shard that
    /// needs more fails with [`Related::lacks_values`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub named: Option<Box<CountsSummary>>,
    /// In a search of several collections these replace `values`, since no family reaches from one into another. A
    /// collection without an entry has none. See [`Filter::for_collection`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub by_collection: Option<Arc<BTreeMap<Qualifier, Arc<Counts>>>>,
}

impl Hash for Related {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (&self.by, &self.to, self.summary().map(|summary| summary.digest)).hash(state);
    }
}

impl Related {
    /// The limit on `related` clauses in one filter. Each takes a round of messages of its own.
    pub const MAX_CLAUSES: usize = 256;
    /// The limits on the number and the total size of the values that all `related` clauses of one
    /// filter collect.
    pub const MAX_VALUES: usize = 4_000_000;
    pub const MAX_BYTES: usize = 256 << 20;

    /// That of its values, if they have been collected or named.
    pub fn summary(&self) -> Option<CountsSummary> {
        let Some(by_collection) = &self.by_collection else {
            return self.named.as_deref().copied().or_else(|| self.values.as_deref().map(Counts::summary));
        };
        let each =
            Vec::from_iter(by_collection.iter().map(|(qualifier, values)| (qualifier, values.summary())));
        Some(CountsSummary {
            digest: Digest::of(&postcard::to_stdvec(&each).expect("plain data")),
            fingerprint: each.iter().map(|it| it.1.fingerprint).fold(0, u64::wrapping_add),
            values: each.iter().map(|it| it.1.values).sum(),
            is_dealt: false,
        })
    }

    /// The memory that its values take.
    pub fn value_bytes(&self) -> usize {
        let by_collection = self.by_collection.iter().flat_map(|it| it.values());
        self.values.iter().chain(by_collection).map(|values| values.bytes()).sum()
    }

    fn is_collected(&self) -> bool {
        self.values.is_some() || self.by_collection.is_some()
    }

    pub fn lacks_values() -> Error {
        Error::invalid("`related` came without its values")
    }
}

impl Filter {
    pub fn related(by: impl Into<String>, to: Filter) -> Self {
        Filter::Related(Box::new(Related {
            by: by.into(),
            to,
            values: None,
            named: None,
            by_collection: None,
        }))
    }

    /// The filter as one collection's shards run it, in which each `related` has only that collection's values.
    pub fn for_collection(&self, qualifier: Qualifier) -> Cow<'_, Self> {
        if qualifier.is_empty() || !self.differs_by_collection() {
            return Cow::Borrowed(self);
        }
        let mut own = self.clone();
        let mut rest = vec![&mut own];
        while let Some(clause) = rest.pop() {
            match clause {
                Filter::And(parts) | Filter::Or(parts) => rest.extend(parts),
                Filter::Not(part) => rest.push(part),
                Filter::Related(related) => {
                    if let Some(all) = related.by_collection.take() {
                        related.values = Some(all.get(&qualifier).cloned().unwrap_or_default());
                    }
                    rest.push(&mut related.to);
                }
                _ => {}
            }
        }
        Cow::Owned(own)
    }

    pub fn differs_by_collection(&self) -> bool {
        self.clauses().any(|clause| matches!(clause, Filter::Related(it) if it.by_collection.is_some()))
    }

    /// Every `related` in the filter, including those inside other ones.
    pub fn all_related(&self) -> Vec<&Related> {
        match self {
            Filter::And(parts) | Filter::Or(parts) => parts.iter().flat_map(Filter::all_related).collect(),
            Filter::Not(part) => part.all_related(),
            Filter::Related(related) => [related.to.all_related(), vec![related]].concat(),
            _ => Vec::new(),
        }
    }

    /// The next `related` whose values can be collected: it has none yet, and every `related`
    /// inside it has.
    pub fn next_uncollected(&mut self) -> Option<&mut Related> {
        match self {
            Filter::And(parts) | Filter::Or(parts) => parts.iter_mut().find_map(Filter::next_uncollected),
            Filter::Not(part) => part.next_uncollected(),
            Filter::Related(related) => {
                if related.to.all_related().iter().any(|inner| !inner.is_collected()) {
                    return related.to.next_uncollected();
                }
                (!related.is_collected()).then_some(related)
            }
            _ => None,
        }
    }

    /// Names the values of each `related`, in the order of [`Self::all_related`].
    pub fn name_related(&mut self, summaries: &mut impl Iterator<Item = CountsSummary>) {
        match self {
            Filter::And(parts) | Filter::Or(parts) => {
                parts.iter_mut().for_each(|it| it.name_related(summaries))
            }
            Filter::Not(part) => part.name_related(summaries),
            Filter::Related(related) => {
                related.to.name_related(summaries);
                (related.values, related.named) = (None, summaries.next().map(Box::new));
            }
            _ => {}
        }
    }

    /// The conditions on `cluster_by` that every document which passes the filter meets.
    pub fn reach(&self, cluster_by: Option<&str>) -> Filter {
        let is_on_clusters = |it: &&Filter| matches!(it, Filter::In { attribute, .. } if Some(attribute.as_str()) == cluster_by);
        Filter::And(self.conjuncts().filter(is_on_clusters).cloned().collect())
    }

    /// The [fingerprint](Counts::fingerprint) of all the values that have been collected for the
    /// filter's `related` clauses.
    pub fn related_fingerprint(&self) -> u64 {
        let summaries = self.all_related().into_iter().filter_map(Related::summary);
        summaries.map(|summary| summary.fingerprint).fold(0, u64::wrapping_add)
    }
}
