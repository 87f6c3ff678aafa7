//! Estimates the part of the searches' mean wait that no limit can shorten. No IO.
//!
//! If admission took that for a queue, it would lower the limit, find the wait no shorter, and go on until it refused
//! nearly everything. A slow network makes all searches wait, and so shows in the quickest. A wait for company in a pass
//! is only some searches', and grows with the load as a queue does. It shows in that the cores idle meanwhile.
//! `journal/refusals-on-idle-cores.md` has the measurements.

use std::time::Duration;

use tokio::time::Instant;

use super::fading::FadingMean;

/// The base wait is at most this share of the latency goal.
const LONGEST_BASE_WAIT: f64 = 0.6;
/// The least wait rises by this share of the way to each wait that is measured at a low concurrency.
const STEP: f64 = 0.01;
/// The least of a few waits may itself be mostly queueing, as when a flood meets a node that has just
/// started. So it is trusted by half after this many searches, and more with each further one.
const SEARCHES_TO_TRUST_LEAST: f64 = 4.0;
/// All of a wait may be queueing if the nodes were idle for the first of these shares, and none is from the second on.
const IDLE_SHARES: [f32; 2] = [0.25, 0.5];

/// How long a search has waited since it was admitted.
#[derive(Clone, Copy)]
pub(super) struct Wait {
    pub all: Duration,
    /// The part during which the cores that it needed were idle.
    on_idle_cores: Duration,
}

impl Wait {
    /// `for_turns` is the part of it for turns of a scheduler. Any other part may be a queue however idle the cores are,
    /// as behind a full link.
    pub fn new(all: Duration, for_turns: Duration, idle_share: f32) -> Self {
        let [busy, idle] = IDLE_SHARES;
        let part = ((idle_share - busy) / (idle - busy)).clamp(0.0, 1.0);
        Self { all, on_idle_cores: for_turns.min(all).mul_f32(part) }
    }
}

pub(super) struct BaseWait {
    goal: Duration,
    waits_measured: f64,
    /// What the quickest searches wait even when few are running, beside any wait on idle cores.
    least: Duration,
    idle_seconds: FadingMean,
    /// That mean when the last search ended.
    on_idle_cores: Duration,
}

impl BaseWait {
    pub fn new(goal: Duration, now: Instant) -> Self {
        Self {
            goal,
            waits_measured: 0.0,
            least: goal.mul_f64(LONGEST_BASE_WAIT),
            idle_seconds: FadingMean::new(goal, now),
            on_idle_cores: Duration::ZERO,
        }
    }

    pub fn note(&mut self, wait: Wait, is_concurrency_low: bool, now: Instant) {
        self.waits_measured += 1.0;
        let rest = wait.all.saturating_sub(wait.on_idle_cores);
        if rest < self.least {
            self.least = rest;
        } else if is_concurrency_low {
            self.least = self.bounded(self.least + (rest - self.least).mul_f64(STEP));
        }
        self.idle_seconds.add(wait.on_idle_cores.min(self.goal).as_secs_f64(), now);
        self.on_idle_cores = Duration::from_secs_f64(self.idle_seconds.value(0.0, now));
    }

    pub fn value(&self) -> Duration {
        self.bounded(self.least + self.on_idle_cores)
    }

    /// The part of the value that surely is no queueing.
    pub fn trusted(&self) -> Duration {
        let trust = self.waits_measured / (self.waits_measured + SEARCHES_TO_TRUST_LEAST);
        self.bounded(self.least.mul_f64(trust) + self.on_idle_cores)
    }

    fn bounded(&self, wait: Duration) -> Duration {
        wait.min(self.goal.mul_f64(LONGEST_BASE_WAIT))
    }
}
