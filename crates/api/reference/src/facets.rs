//! Computes facets: counts the matching documents by the values of an attribute.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tideline_model::{Bucket, Document, Facet, Value};

use crate::filter::values;

/// Counts every value of every requested facet, one matching document at a time.
#[derive(Clone, Debug)]
pub(crate) struct Facets<'a> {
    wanted: &'a BTreeMap<String, Facet>,
    counts: BTreeMap<(&'a str, Value), u64>,
}

impl<'a> Facets<'a> {
    pub fn new(wanted: &'a BTreeMap<String, Facet>) -> Self {
        Self { wanted, counts: BTreeMap::new() }
    }

    /// Counts one matching document. It counts once for each distinct value, even if its list
    /// repeats a keyword.
    pub fn add(&mut self, document: &Document) {
        for (name, facet) in self.wanted {
            for value in BTreeSet::from_iter(values(document, name)) {
                let bucket = match (facet, value) {
                    (Facet::Per(period), Value::Date(date)) => Value::Keyword(period.name(date)),
                    (_, value) => value,
                };
                *self.counts.entry((name, bucket)).or_default() += 1;
            }
        }
    }

    pub fn merge(&mut self, other: Facets) {
        for ((name, value), count) in other.counts {
            let (name, _) = self.wanted.get_key_value(name).expect("both count the same facets");
            *self.counts.entry((name, value)).or_default() += count;
        }
    }

    pub fn finish(&self) -> BTreeMap<String, Vec<Bucket>> {
        self.wanted.iter().map(|(name, &facet)| (name.clone(), self.buckets(name, facet))).collect()
    }

    fn buckets(&self, name: &str, facet: Facet) -> Vec<Bucket> {
        let own = self.counts.iter().filter(|((attribute, _), _)| *attribute == name);
        let mut buckets: Vec<_> =
            own.map(|((_, value), &count)| Bucket { value: value.clone(), count }).collect();
        if let Facet::Top(top) = facet {
            // The sort is stable, so equal counts stay in the order of their values.
            buckets.sort_by_key(|bucket| Reverse(bucket.count));
            buckets.truncate(top as usize);
        }
        buckets
    }
}
