//! Decides whether a scan sends pilots ahead. They save the other nodes CPU, and cost the search one more wait.

use tideline_model::{Ranking, ShardQuery, Version};
use tideline_protocol::{Ranker, TICK};
use tokio::time::Instant;

use crate::coordinator::Coordinator;

/// The other nodes wait for the pilots for at most this share of the latency goal.
const LONGEST_WAIT_GOALS: f32 = 0.6;
/// A longer goal doesn't make them wait longer.
const MOST_TICKS: u32 = 12;

#[derive(Clone, Copy, Debug)]
pub struct PilotSettings {
    /// A scan of fewer nodes has none.
    pub least_nodes: usize,
    // Gains: a test needs no load to have pilots. It is 0 since idle nodes have CPU to spare, so that the second wait
    // would only delay the answer. Raise it only to test or measure pilots. See journal/pilots.md.
    /// How many scans in 100 have them although no work queues on the nodes.
    pub percent_when_idle: u8,
}

impl Coordinator<'_> {
    pub fn with_pilots(&self, ranker: Ranker, query: &ShardQuery) -> Ranker {
        let (searcher, PilotSettings { least_nodes, percent_when_idle }) =
            (self.searcher, self.searcher.pilots);
        let is_busy = || searcher.rounds.rotas.paces.lock().are_nodes_busy(Instant::now());
        let would_pay = self.shard_count() as usize >= least_nodes
            && matches!(query.ranking, Ranking::Text(_) | Ranking::Vector(_) | Ranking::Sum { .. })
            // Whoever watches a search wants to see its cutoff rise.
            && !self.trace.is_watched
            && ((self.random >> 32) % 100 < percent_when_idle.into() || is_busy());
        if !would_pay || searcher.log.cluster_state().version() < Version::V8 {
            return ranker;
        }
        let ticks = searcher.rounds.latency_goal.mul_f32(LONGEST_WAIT_GOALS).div_duration_f32(TICK) as u32;
        ranker.with_pilots(least_nodes, searcher.env.random(), ticks.clamp(1, MOST_TICKS))
    }
}
