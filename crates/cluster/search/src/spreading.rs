//! Decides whether a scan is spread over all nodes, or goes to as few as it can.
//!
//! Spread out, the scans of a shard meet and share their passes. But each further node costs its frames, its own
//! best hits and its own coding of the query, and a weighted sum then needs a round of statistics.

use tideline_index::{Cluster, View};
use tideline_model::{Filter, Ranking, ShardQuery};

use crate::coordinator::Coordinator;
use crate::rota::Work;

/// From this size, a vector scan of a twentieth of a shard saves more by sharing a pass than its extra frames cost.
const LARGE_SHARD_ROWS: u64 = 1 << 18;

impl Coordinator<'_> {
    pub fn work_of(&self, query: &ShardQuery) -> Work {
        let has_vector = matches!(query.ranking, Ranking::Vector(_) | Ranking::Sum { .. });
        let any_shard =
            || self.searcher.worker.any_shard(self.collection.id).filter(|_| self.several.is_none());
        // Only a large cluster has nodes that hold none of the shards. No shard speaks for those of other collections.
        let is_long = has_vector && any_shard().is_none_or(|shard| self.is_worth_spreading(query, &shard));
        if is_long { Work::Long } else { Work::Short }
    }

    /// Ids are hashed, so every shard has about as many rows as this one.
    fn is_worth_spreading(&self, query: &ShardQuery, shard: &View) -> bool {
        let (searcher, rows) = (self.searcher, shard.rows());
        let shards = u64::from(self.collection.shard_count());
        let nodes = shards.min(searcher.log.router().grid().nodes().len() as u64);
        let is_tiny = rows * shards < nodes * searcher.rows_worth_a_request;
        let is_done_alone = || {
            self.holds_every_shard()
                && self.rows_in_matter(query, shard).unwrap_or(rows) * shards < searcher.rows_scanned_alone
        };
        !is_tiny && (query.filter.is_none() || rows >= LARGE_SHARD_ROWS) && !is_done_alone()
    }

    fn holds_every_shard(&self) -> bool {
        let me = self.searcher.network.me();
        self.collection.shards.iter().all(|shard| shard.replicas.iter().any(|it| it.node == me))
    }

    /// `None` unless the scope or the filter keeps the search to one value of `cluster_by`.
    fn rows_in_matter(&self, query: &ShardQuery, shard: &View) -> Option<u64> {
        let cluster_by = self.collection.schema.cluster_by.as_ref()?;
        let is_on_it = |it: &&Filter| matches!(it, Filter::In { attribute, .. } if attribute == cluster_by);
        let required = match &query.filter {
            Some(Filter::And(clauses)) => &clauses[..],
            filter => filter.as_slice(),
        };
        let named = || required.iter().filter(is_on_it).find_map(Cluster::named_by);
        Some(shard.known_rows_in(&self.scope.as_ref().and_then(Cluster::of_scope).or_else(named)?))
    }
}
