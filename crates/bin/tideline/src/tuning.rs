//! The flags that set a node's threads, memory, latency goal and patience with a zone.

use std::num::{NonZeroU64, NonZeroUsize};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use tideline_node::Settings;
use tideline_runtime::{Env, Memory, available_memory_bytes};

use crate::process::{release_free_pages_now, return_memory_promptly_when_short};

const LEAST_MEMORY_LIMIT: ByteSize = ByteSize::mb(16);

/// The flags that `serve` and `node` share. None of them can change an answer.
#[derive(clap::Args)]
pub struct Tuning {
    /// How many cores to use [default: all]
    #[arg(long, env = "TIDELINE_THREADS")]
    pub threads: Option<NonZeroUsize>,
    /// The most memory to use, such as 16GiB, not counting the page cache [default: the control
    /// group's limit, or all memory]
    #[arg(long, env = "TIDELINE_MEMORY_LIMIT", value_name = "SIZE", value_parser = parse_memory_limit)]
    memory_limit: Option<u64>,
    /// The latency to aim for. When the load would make searches take longer, some are refused
    /// [default: 1000]
    #[arg(long, env = "TIDELINE_LATENCY_GOAL_MS")]
    latency_goal_ms: Option<NonZeroU64>,
    /// How long a whole silent zone is waited for, such as 90s or 2h, before its replicas are
    /// rebuilt in the others [default: 30m]
    #[arg(long, env = "TIDELINE_ZONE_WAIT", value_name = "TIME", value_parser = humantime::parse_duration)]
    zone_wait: Option<Duration>,
    // Gains: a test meets checkpoints, merges, compaction and copies within seconds. Off because that work is
    // then done far more often than it pays; the cost wasn't measured. Turn it on only in tests and fault
    // runs. See journal/simulation.md and journal/fault-runs.md.
    /// For tests: checkpoint, merge and compact every few writes
    #[arg(long, env = "TIDELINE_SMALL_THRESHOLDS", hide = true)]
    small_thresholds: bool,
    // Gains: it shows that no answer depends on a cutoff, and what cutoffs save. Off because a top 10 on 24
    // nodes then took 38.4 ms of CPU instead of 28.7. Turn it on only to test or measure that. See
    // journal/cutoff-measurements.md.
    /// For tests: drop every cutoff that a coordinator sends
    #[arg(long, hide = true)]
    lose_cutoffs: bool,
}

impl Tuning {
    pub fn threads(&self) -> usize {
        self.threads.or_else(|| std::thread::available_parallelism().ok()).map_or(1, usize::from)
    }

    /// The node's environment on this machine, with the tasks that measure and limit its memory. It
    /// must be called inside the async runtime.
    pub fn env(&self, data: &Path) -> Result<Env> {
        let env = Env::real(data).with_context(|| format!("can't open {}", data.display()))?;
        env.memory.set_limit(self.memory_limit());
        if self.memory_limit.is_none() {
            tokio::spawn(follow_available_memory(env.memory.clone()));
        }
        tideline_runtime::keep_a_bulk_thread();
        tokio::spawn(env.memory.clone().keep_measuring(release_free_pages_now));
        tokio::spawn(return_memory_promptly_when_short(env.memory.clone()));
        Ok(env)
    }

    pub fn memory_limit(&self) -> u64 {
        self.memory_limit.or_else(available_memory_bytes).unwrap_or(u64::MAX)
    }

    pub fn engine(&self) -> tideline_scan::Engine {
        let settings = tideline_scan::Settings { threads: self.threads(), ..Default::default() };
        tideline_scan::Engine::with_settings(settings.with_latency_goal(self.settings().search.latency_goal))
    }

    pub fn settings(&self) -> Settings {
        let mut settings = if self.small_thresholds { Settings::small() } else { Settings::default() };
        settings.replication.cores = self.threads();
        settings.log.zone_wait = self.zone_wait.unwrap_or(settings.log.zone_wait);
        settings.log.fit_memory(self.memory_limit());
        settings.replication.fit_memory(self.memory_limit());
        settings.search.fit_memory(self.memory_limit());
        settings.search.loses_cutoffs = self.lose_cutoffs;
        if let Some(goal) = self.latency_goal_ms {
            settings.search.latency_goal = Duration::from_millis(goal.get());
        }
        settings
    }
}

fn parse_memory_limit(text: &str) -> Result<u64, String> {
    match text.parse::<ByteSize>()? {
        limit if limit < LEAST_MEMORY_LIMIT => {
            Err("no node runs in so little; give a unit, as in 16GiB".into())
        }
        limit => Ok(limit.as_u64()),
    }
}

/// A container can be resized while it runs. The node's queues were sized at its start, so it takes no more than it had then.
async fn follow_available_memory(memory: Memory) {
    let at_start = memory.limit_bytes();
    loop {
        tokio::time::sleep(Duration::from_secs(2)).await;
        if let Some(bytes) = available_memory_bytes() {
            memory.set_limit(bytes.min(at_start));
        }
    }
}
