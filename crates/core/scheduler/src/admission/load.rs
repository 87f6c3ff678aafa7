//! What a coordinator has measured of its own searches: how many end, and how long they wait. No IO.
//!
//! A search's wait is all of its time but its own work, wherever that was spent: in a scheduler, on an
//! async thread or in a link. All coordinators see about the same waits, so they need no protocol to
//! agree that the cluster is full.

use std::time::Duration;

use tokio::time::Instant;

use super::base_wait::{BaseWait, Wait};
use super::fading::{FadingMean, FadingSum};

/// The mean wait includes an imagined search of this weight that did not wait, so that it returns to
/// zero when no search ends.
const PRIOR_SEARCHES: f64 = 0.05;
/// A mean over a whole goal would admit a sudden overload in full until most of its searches were late. So a
/// second mean remembers only this share of the goal. It includes this many imagined searches that did not
/// wait, so that it counts only where many searches end.
const LATEST_WAIT_MEMORY: f64 = 0.3;
const LATEST_PRIOR_SEARCHES: f64 = 4.0;
/// A slow search waits this many semideviations longer than the mean. Only waits above the mean count towards
/// a semideviation, so a queue that grows raises it and one that drains does not.
const SLOW_SEMIDEVIATIONS: f64 = 2.5;
/// The semideviation includes this many imagined searches at the mean, since a few waits say little about it.
const SEMIDEVIATION_PRIOR_SEARCHES: f64 = 20.0;
/// The bounds of [`Load::tail_factor`]. Beyond the upper one, the slow searches are waiting for something else,
/// such as a paused node, and a lower limit would not help them.
pub(super) const LEAST_TAIL_FACTOR: f64 = 1.5;
const MOST_TAIL_FACTOR: f64 = 3.0;
/// For this many goals after a load has begun, so many more searches may end in a goal than have been counted.
/// A coordinator that sees a dozen a second often counts only half of that at first.
const YOUNG_LOAD_GOALS: u32 = 5;
const UNCOUNTED_SEARCHES: f64 = 8.0;
/// A load begins with the first answer after a pause of this many goals.
const PAUSE_GOALS: u32 = 2;
/// For how many latency goals refusals are remembered. All else is remembered for one.
const REFUSAL_MEMORY_GOALS: f64 = 1.5;

pub(super) struct Load {
    goal: Duration,
    served: FadingSum,
    load_began: Instant,
    refused: FadingSum,
    wait_seconds: FadingMean,
    latest_wait_seconds: FadingMean,
    /// The squares of the seconds by which waits were above the mean.
    semivariance: FadingMean,
    base_wait: BaseWait,
}

impl Load {
    pub fn new(goal: Duration, now: Instant) -> Self {
        Self {
            goal,
            served: FadingSum::new(goal, now),
            load_began: now,
            refused: FadingSum::new(goal.mul_f64(REFUSAL_MEMORY_GOALS), now),
            wait_seconds: FadingMean::new(goal, now),
            latest_wait_seconds: FadingMean::new(goal.mul_f64(LATEST_WAIT_MEMORY), now),
            semivariance: FadingMean::new(goal, now),
            base_wait: BaseWait::new(goal, now),
        }
    }

    pub fn note_served(&mut self, now: Instant) {
        if now > self.served.updated_at + self.goal * PAUSE_GOALS {
            self.load_began = now;
        }
        self.served = self.served.skip_long_pause(now);
        self.served.add(1.0, now);
    }

    pub fn note_refused(&mut self, now: Instant) {
        self.refused.add(1.0, now);
    }

    pub fn note_wait(&mut self, wait: Wait, is_concurrency_low: bool, now: Instant) {
        self.base_wait.note(wait, is_concurrency_low, now);
        let wait = wait.all;
        // One search that was stuck for a minute must not outweigh hundreds that were prompt.
        let seconds = wait.min(self.goal).as_secs_f64();
        self.wait_seconds.add(seconds, now);
        self.latest_wait_seconds.add(seconds, now);
        self.semivariance.add((seconds - self.mean_wait(now).as_secs_f64()).max(0.0).powi(2), now);
    }

    /// How many searches are served within one goal. A stall or an idle time says nothing about what the
    /// cluster can do afterwards, so a long pause lowers this no further.
    pub fn served_per_goal(&self, now: Instant) -> f64 {
        self.served.skip_long_pause(now).value(now)
    }

    /// The same, for a judgement that must not rest on a count that is low by chance.
    pub fn generous_served_per_goal(&self, now: Instant) -> f64 {
        let is_young = now < self.load_began + self.goal * YOUNG_LOAD_GOALS;
        self.served_per_goal(now) + if is_young { UNCOUNTED_SEARCHES } else { 0.0 }
    }

    /// How many searches were refused for each one that was served.
    pub fn refusal_ratio(&self, now: Instant) -> f64 {
        self.refused.value(now) / REFUSAL_MEMORY_GOALS / (self.served_per_goal(now) + 1.0)
    }

    /// It rises quickly and falls slowly.
    pub fn mean_wait(&self, now: Instant) -> Duration {
        let latest = self.latest_wait_seconds.value(LATEST_PRIOR_SEARCHES, now);
        Duration::from_secs_f64(self.wait_seconds.value(PRIOR_SEARCHES, now).max(latest))
    }

    /// How many times longer a slow search queues than the mean one. It depends on the mix of searches, since
    /// cheap ones pass the queues in which shared scans wait.
    pub fn tail_factor(&self, now: Instant) -> f64 {
        let queueing = self.mean_wait(now).saturating_sub(self.base_wait.value()).as_secs_f64();
        let semideviation = self.semivariance.value(SEMIDEVIATION_PRIOR_SEARCHES, now).sqrt();
        let factor = 1.0 + SLOW_SEMIDEVIATIONS * semideviation / queueing.max(f64::EPSILON);
        factor.clamp(LEAST_TAIL_FACTOR, MOST_TAIL_FACTOR)
    }

    /// How many times longer the queues behind `wait` could be before they take `target_share` of the time
    /// that the base wait leaves of the goal. It is infinite if there are no queues.
    pub fn headroom(&self, wait: Duration, target_share: f64) -> f64 {
        let queueing = wait.saturating_sub(self.base_wait.trusted());
        self.queueing_target(target_share).div_duration_f64(queueing)
    }

    /// How many searches should be running, for the same wait and target.
    ///
    /// By Little's law, searches end within a time if no more are running than end in that time. The rate
    /// of a cluster that is not full understates what it can do, which the headroom makes up for. It never lowers
    /// the result: the waits that were measured are of searches that began earlier, and following them
    /// would leave the cluster half empty after each burst.
    ///
    /// The count of searches is taken to be so many standard `deviations` too low by chance, unless the wait
    /// is beyond its target. Hundreds of coordinators would otherwise let far too many in together.
    pub fn concurrency_for(&self, wait: Duration, target_share: f64, deviations: f64, now: Instant) -> f64 {
        let ending = self.ending_within(target_share, now);
        let headroom = self.headroom(wait, target_share);
        let allowance = if headroom > 1.0 { deviations * ending.sqrt() } else { 0.0 };
        (ending + allowance).max(1.0) * headroom.max(1.0)
    }

    /// How many searches end within [`Self::target_wait`].
    pub fn ending_within(&self, share: f64, now: Instant) -> f64 {
        self.served_per_goal(now) * self.target_wait(share).div_duration_f64(self.goal)
    }

    /// The wait at which queues take `share` of the time that the base wait leaves of the goal.
    pub fn target_wait(&self, share: f64) -> Duration {
        self.base_wait.value() + self.queueing_target(share)
    }

    fn queueing_target(&self, share: f64) -> Duration {
        (self.goal - self.base_wait.value()).mul_f64(share)
    }
}
