use std::time::Duration;

use tideline_kernels::Isa;
use tideline_vectors::{BLOCK_ROWS, WIDE_ROWS};

/// In this time, a full shard at its planned load gathers about a hundred searches for a pass.
const LONGEST_HOLD: Duration = Duration::from_millis(250);

/// How an engine divides its work. No setting changes an answer.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// The cores to use. With none, the scheduler is a simulated one, and searches share no sweeps.
    pub threads: usize,
    pub isa: Isa,
    /// The rows whose vectors a thread scans before the next search has its turn. A power of two.
    pub slice_rows: u32,
    /// A node is *crowded* if so many searches for each thread have lately waited for shared sweeps at once. The slices
    /// of those are then four times as wide. With fewer searches, threads would lack work at the end of a pass.
    pub crowd_per_thread: usize,
    /// Shards with fewer rows for each thread get no wide slices. Each thread begins its first slice with a poor cutoff,
    /// which would then cost more than the others save.
    pub wide_rows_per_thread: usize,
    /// Searches running or waiting. One more is refused as `overloaded`.
    pub max_searches: usize,
    /// A `similar` that no more of a node's documents pass is found by a vector search.
    pub few_similar: u32,
    /// A slice of at most so many rows may be scored from its full vectors, without a sweep.
    pub most_unswept_rows: u32,
    /// The longest that a vector search on a busy node waits for others to share its pass.
    pub longest_hold: Duration,
    /// Whether a node that lacks cores makes its passes rarer. In a large cluster it mustn't, since every search waits
    /// for its slowest node.
    pub saves_scarce_cores: bool,
}

impl Default for Settings {
    fn default() -> Self {
        let threads = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            threads,
            slice_rows: BLOCK_ROWS,
            crowd_per_thread: 4,
            wide_rows_per_thread: 8 * WIDE_ROWS as usize,
            few_similar: 512,
            most_unswept_rows: 2048,
            ..Self::small()
        }
    }
}

impl Settings {
    /// No threads, and several slices in a few dozen documents.
    pub fn small() -> Self {
        Self {
            threads: 0,
            isa: Isa::best(),
            slice_rows: 16,
            crowd_per_thread: 1,
            wide_rows_per_thread: 0,
            max_searches: 16_384,
            few_similar: 4,
            most_unswept_rows: 0,
            longest_hold: LONGEST_HOLD,
            saves_scarce_cores: true,
        }
    }

    /// Spends at most a quarter of the latency goal on filling passes.
    pub fn with_latency_goal(self, goal: Duration) -> Self {
        Self { longest_hold: LONGEST_HOLD.min(goal / 4), ..self }
    }
}
