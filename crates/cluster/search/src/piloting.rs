//! Decides whether a scan sends pilots ahead. They save the other nodes CPU, and cost the search one more wait.

use tideline_model::{Ranking, ShardQuery, Version};
use tideline_protocol::{Ranker, TICK};
use tokio::time::Instant;

use crate::coordinator::Coordinator;

/// The other nodes wait for the pilots for at most this share of the latency goal.
const LONGEST_WAIT_GOALS: f32 = 0.6;
/// A longer goal doesn't make them wait longer.
const MOST_TICKS: u32 = 12;

/// When a scan has pilots.
#[derive(Clone, Copy, Debug)]
pub struct PilotSettings {
    // Gains: a seventh of a full node's CPU. Off because the second wait gained nothing on the one real cluster that has
    // had them, and with longer holds made it refuse searches while it idled. Turn it on once a real cluster of full
    // nodes has held a higher rate with them. See journal/pilots.md.
    pub is_on: bool,
    /// A scan of fewer nodes has none.
    pub least_nodes: usize,
    /// Nor has one of a collection that gives each node less than this to scan. They would save it too little to make
    /// up for their packets and their wait.
    pub least_bytes_a_node: u64,
    // Gains: a test needs no load to have pilots. It is 0 since idle nodes have CPU to spare, so that the second wait
    // would only delay the answer. Raise it only to test or measure pilots. See journal/pilots.md.
    /// How many scans in 100 have them although no work queues on the nodes.
    pub percent_when_idle: u8,
}

impl PilotSettings {
    /// For tests: so many scans in 100 have pilots, however small and idle the cluster is.
    pub fn force(&mut self, percent: u8) {
        *self = Self { is_on: true, least_nodes: 2, least_bytes_a_node: 0, percent_when_idle: percent };
    }
}

impl Coordinator<'_> {
    pub fn with_pilots(&self, ranker: Ranker, query: &ShardQuery) -> Ranker {
        let searcher = self.searcher;
        let PilotSettings { is_on, least_nodes, least_bytes_a_node, percent_when_idle } = searcher.pilots;
        let is_busy = || searcher.rounds.rotas.paces.lock().are_nodes_busy(Instant::now());
        let would_pay = is_on && self.shard_count() as usize >= least_nodes
            && matches!(query.ranking, Ranking::Text(_) | Ranking::Vector(_) | Ranking::Sum { .. })
            // Whoever watches a search wants to see its cutoff rise.
            && !self.trace.is_watched
            && ((self.random >> 32) % 100 < percent_when_idle.into() || is_busy());
        if !would_pay {
            return ranker;
        }
        let cluster_state = searcher.log.cluster_state();
        if cluster_state.version() < Version::V8
            || self.bytes_a_node(cluster_state.nodes().count()) < least_bytes_a_node
        {
            return ranker;
        }
        let ticks = searcher.rounds.latency_goal.mul_f32(LONGEST_WAIT_GOALS).div_duration_f32(TICK) as u32;
        ranker.with_pilots(least_nodes, searcher.env.random(), ticks.clamp(1, MOST_TICKS))
    }

    /// Ids are hashed, so every shard is about as large as the first.
    fn bytes_a_node(&self, nodes: usize) -> u64 {
        let shards = &self.collection.shards;
        let each = shards.first().and_then(|shard| shard.size).map_or(0, |size| size.disk_bytes);
        each.saturating_mul(shards.len() as u64) / nodes.min(shards.len()).max(1) as u64
    }
}
