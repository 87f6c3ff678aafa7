//! Spares a search's later pages the collecting and sending of its `related` values.
//!
//! The values follow from the snapshot, the scope and the filter. So a coordinator that has collected many keeps their
//! summaries, and a later page only names them. The shards remember which documents passed, and the proof still checks
//! the fingerprint. If a shard has forgotten, the page is searched as a first one is.

use parking_lot::Mutex;
use tideline_model::{Answer, CountsSummary, Digest, Filter, Recent, Related, Result, Search};
use tideline_transport::encode;

use crate::coordinator::Coordinator;

const MEMORY_BYTES: usize = 1 << 20;

/// The summaries for each `related` of recent filters. They hold nothing but hashes and counts.
pub(crate) struct RelatedSummaries(Mutex<Recent<Digest, Vec<CountsSummary>>>);

impl Default for RelatedSummaries {
    fn default() -> Self {
        Self(Mutex::new(Recent::new(MEMORY_BYTES)))
    }
}

impl Coordinator<'_> {
    /// The outcome of a later page, if it could do with naming its values.
    pub async fn answer_by_naming(&mut self, search: &Search) -> Option<Result<Answer>> {
        // Under `collapse` the shards get another filter for each page.
        let filter =
            search.filter.as_ref().filter(|_| search.after.is_some() && search.collapse.is_none())?;
        let summaries = self.searcher.related_summaries.0.lock().get(self.key_of(filter)?)?;
        let mut named = search.clone();
        named.filter.as_mut()?.name_related(&mut summaries.into_iter());
        self.answer_unless_lacking(named).await
    }

    /// The outcome of a search that only names its values, unless a shard lacks those.
    pub async fn answer_unless_lacking(&mut self, named: Search) -> Option<Result<Answer>> {
        let outcome = Box::pin(self.answer_with_values(named)).await;
        let is_forgotten = outcome.as_ref().is_err_and(|it| it.message == Related::lacks_values().message);
        (!is_forgotten).then_some(outcome)
    }

    /// Keeps the summaries of the values that a search was proven with, unless those are too few to be worth the risk of
    /// a second try.
    pub fn keep_summaries(&self, search: &Search) {
        let Some(filter) = &search.filter else { return };
        let summaries = Vec::from_iter(filter.all_related().into_iter().filter_map(Related::summary));
        let values: usize = summaries.iter().map(|summary| summary.values).sum();
        if values > self.searcher.tally_sizes.commonest as usize
            && let Some(key) = self.key_of(filter)
        {
            let bytes = size_of_val(&summaries[..]);
            self.searcher.related_summaries.0.lock().insert(key, summaries, bytes);
        }
    }

    /// Stands for all that decides the filter's values. What purges have left of a snapshot is not decided by these.
    fn key_of(&self, filter: &Filter) -> Option<Digest> {
        let Self { searcher, collection, snapshot, scope, .. } = self;
        if filter.all_related().is_empty() || self.salvage.is_some() || self.several.is_some() {
            return None;
        }
        let mut uncollected = filter.clone();
        uncollected.name_related(&mut std::iter::empty());
        let history = (searcher.log.lineage(), collection.id, collection.uid, snapshot);
        Some(Digest::of(&encode(&(history, scope, uncollected.local_digest()))))
    }
}
