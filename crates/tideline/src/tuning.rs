use std::num::{NonZeroU64, NonZeroUsize};
use std::time::Duration;

use tideline_node::Settings;

/// The flags that `serve` and `node` share. None of them can change an answer.
#[derive(clap::Args)]
pub struct Tuning {
    /// How many cores to use [default: all]
    #[arg(long, env = "TIDELINE_THREADS")]
    pub threads: Option<NonZeroUsize>,
    /// Under a load that would make searches take longer than this, refuse some [default: 1000]
    #[arg(long, env = "TIDELINE_LATENCY_GOAL_MS")]
    latency_goal_ms: Option<NonZeroU64>,
    /// For tests: checkpoint, merge and compact every few writes
    #[arg(long, env = "TIDELINE_SMALL_THRESHOLDS", hide = true)]
    small_thresholds: bool,
}

impl Tuning {
    pub fn threads(&self) -> usize {
        self.threads.or_else(|| std::thread::available_parallelism().ok()).map_or(1, usize::from)
    }

    pub fn settings(&self) -> Settings {
        let mut settings = if self.small_thresholds { Settings::small() } else { Settings::default() };
        settings.replication.cores = self.threads();
        if let Some(goal) = self.latency_goal_ms {
            settings.search.latency_goal = Duration::from_millis(goal.get());
        }
        settings
    }
}
