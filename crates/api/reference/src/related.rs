//! Collects the values that a `related` filter needs, in one pass over the snapshot.

use std::collections::BTreeMap;
use std::sync::Arc;

use tideline_model::{Related, Report, Search, Subject};

use crate::{Analyzed, passes};

/// Collects the values that one `related` filter refers to, one document at a time.
pub struct RelatedCollector<'a> {
    related: &'a mut Related,
    holders: BTreeMap<Vec<u8>, u64>,
}

impl<'a> RelatedCollector<'a> {
    /// A collector for the next `related` in the search that still lacks its values, or `None` if
    /// none does. Inner ones come first, since outer ones depend on them.
    pub fn next_in(search: &'a mut Search) -> Option<Self> {
        let related = search.filter.as_mut()?.next_uncollected()?;
        Some(Self { related, holders: BTreeMap::new() })
    }

    /// Like [`Self::next_in`], for the filter of a term report.
    pub fn next_in_report(report: &'a mut Report) -> Option<Self> {
        let Subject::Terms(terms) = &mut report.subject else { return None };
        Some(Self { related: terms.filter.as_mut()?.next_uncollected()?, holders: BTreeMap::new() })
    }

    pub fn add(&mut self, document: &Analyzed) {
        self.add_keys(self.key_in(document));
    }

    /// The key of the value that the document contributes, if it does. Several threads can ask this at once.
    pub fn key_in(&self, document: &Analyzed) -> Option<Vec<u8>> {
        let value = document.document.attributes.get(&self.related.by)?;
        passes(&self.related.to, document).then(|| value.key())
    }

    pub fn add_keys(&mut self, keys: impl IntoIterator<Item = Vec<u8>>) {
        keys.into_iter().for_each(|key| *self.holders.entry(key).or_default() += 1);
    }

    /// Stores the collected values in the filter that this collector was made for.
    pub fn finish(self) {
        self.related.values = Some(Arc::new(self.holders.into_iter().collect()));
    }
}
