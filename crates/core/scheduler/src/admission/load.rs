//! What a coordinator has seen lately, and how many requests it should have running by that. No IO.
//!
//! The one signal is how long its own searches have waited, wherever that was: in a scheduler, on an
//! async thread or in a link. So coordinators need no protocol to agree that the cluster is full.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use crate::Account;

/// How much of the latency goal searches may spend in queues during a burst, and in a lasting overload.
const BURST_TARGET: f64 = 0.6;
const OVERLOAD_TARGET: f64 = 0.35;
/// However slow the network, they may queue for this much of it, or sweeps would not fill.
const LEAST_TARGET: f64 = 0.2;
/// An overload counts as lasting once this many searches are refused for each one that is served.
const LASTING_REFUSAL_RATIO: f64 = 1.0 / 3.0;
/// For how long served searches are remembered, and refused ones, in latency goals.
const MEMORY: f64 = 0.5;
const REFUSAL_MEMORY: f64 = 1.5;
/// The weight of an imagined search that did not wait. It reopens admission when no search ends.
const PRIOR_SEARCHES: f64 = 0.25;
/// The base wait rises by this share of the way to each new one, and at most to this share of the goal.
const BASE_WAIT_STEP: f64 = 0.01;
const LONGEST_BASE_WAIT: f64 = 0.6;
/// For how long a user's CPU time is remembered.
const USAGE_MEMORY: Duration = Duration::from_secs(5);

/// A sum in which each term fades exponentially.
#[derive(Clone, Copy)]
struct Fading {
    sum: f64,
    at: Instant,
}

impl Fading {
    fn value(self, now: Instant, memory: Duration) -> f64 {
        self.sum * (-now.saturating_duration_since(self.at).div_duration_f64(memory)).exp()
    }

    fn add(&mut self, term: f64, now: Instant, memory: Duration) {
        *self = Self { sum: self.value(now, memory) + term, at: now.max(self.at) };
    }
}

#[derive(Clone, Copy)]
struct User {
    /// CPU seconds of all nodes, divided by the key's weight.
    usage: Fading,
    /// Under fair shares, a heavy user's searches can wait long while most others' don't.
    waits: Waits,
}

/// How many waits were measured, and their sum in seconds.
#[derive(Clone, Copy)]
struct Waits {
    count: Fading,
    sum: Fading,
}

impl Waits {
    fn add(&mut self, wait: Duration, now: Instant, memory: Duration) {
        self.count.add(1.0, now, memory);
        self.sum.add(wait.as_secs_f64(), now, memory);
    }

    /// As if there had also been so many searches that did not wait.
    fn mean(self, prior: f64, now: Instant, memory: Duration) -> Duration {
        Duration::from_secs_f64(self.sum.value(now, memory) / (self.count.value(now, memory) + prior))
    }
}

pub(super) struct Load {
    goal: Duration,
    memory: Duration,
    served: Fading,
    refused: Fading,
    waits: Waits,
    /// What searches wait even when few are running, as on a slow network. No limit can shorten it.
    base_wait: Duration,
    users: BTreeMap<(u64, u64), User>,
    users_after_pruning: usize,
    /// How many searches came, and the sum of what their users had used by then.
    arrivals: Fading,
    usage_of_arrivals: Fading,
}

impl Load {
    pub fn new(goal: Duration, now: Instant) -> Self {
        let zero = Fading { sum: 0.0, at: now };
        Self {
            goal,
            memory: goal.mul_f64(MEMORY),
            served: zero,
            refused: zero,
            waits: Waits { count: zero, sum: zero },
            base_wait: goal.mul_f64(LONGEST_BASE_WAIT),
            users: BTreeMap::new(),
            users_after_pruning: 0,
            arrivals: zero,
            usage_of_arrivals: zero,
        }
    }

    pub fn note_arrival(&mut self, account: Account, now: Instant) {
        // After a goal in which nothing came or ended, an overload before it is over.
        if now > self.arrivals.at.max(self.served.at) + self.goal {
            self.waits.sum.sum = 0.0;
            self.refused.sum = 0.0;
        }
        self.arrivals.add(1.0, now, self.memory);
        self.usage_of_arrivals.add(self.usage_of(account, now), now, self.memory);
    }

    pub fn note_served(&mut self, now: Instant) {
        self.served = Fading { sum: self.served_lately(now) + 1.0, at: now };
    }

    pub fn note_refused(&mut self, now: Instant) {
        self.refused.add(1.0, now, self.goal.mul_f64(REFUSAL_MEMORY));
    }

    /// One search that was stuck for a minute must not outweigh hundreds that were prompt.
    pub fn note_wait(&mut self, wait: Duration, ran_with_few: bool, now: Instant) {
        if wait < self.base_wait {
            self.base_wait = wait;
        } else if ran_with_few {
            let risen = self.base_wait + (wait - self.base_wait).mul_f64(BASE_WAIT_STEP);
            self.base_wait = risen.min(self.goal.mul_f64(LONGEST_BASE_WAIT));
        }
        self.waits.add(wait.min(self.goal), now, self.memory);
    }

    pub fn note_user(&mut self, account: Account, cpu: Duration, wait: Duration, now: Instant) {
        let zero = Fading { sum: 0.0, at: now };
        let user = self.users.entry((account.key, account.user));
        let user = user.or_insert(User { usage: zero, waits: Waits { count: zero, sum: zero } });
        user.usage.add(cpu.as_secs_f64() / f64::from(account.weight.max(1)), now, USAGE_MEMORY);
        user.waits.add(wait.min(self.goal), now, self.memory);
        if self.users.len() > 2 * self.users_after_pruning {
            self.users.retain(|_, user| now < user.usage.at + 2 * USAGE_MEMORY);
            self.users_after_pruning = self.users.len();
        }
    }

    pub fn arrivals_per_second(&self, now: Instant) -> f64 {
        self.arrivals.value(now, self.memory) / self.memory.as_secs_f64()
    }

    pub fn served_per_second(&self, now: Instant) -> f64 {
        self.served_lately(now) / self.memory.as_secs_f64()
    }

    /// A stall says nothing of what the cluster can do once it is over, so only its start counts.
    fn served_lately(&self, now: Instant) -> f64 {
        self.served.value(now.min(self.served.at + self.memory), self.memory)
    }

    /// How many searches were refused for each one that was served.
    pub fn refusal_ratio(&self, now: Instant) -> f64 {
        let memory = self.goal.mul_f64(REFUSAL_MEMORY);
        self.refused.value(now, memory) / memory.as_secs_f64() / (self.served_per_second(now) + 1.0)
    }

    pub fn mean_wait(&self, now: Instant) -> Duration {
        self.waits.mean(PRIOR_SEARCHES, now, self.memory)
    }

    /// 1 while hardly any search is refused, and 0 in a lasting overload.
    pub fn calm(&self, now: Instant) -> f64 {
        (1.0 - self.refusal_ratio(now) / LASTING_REFUSAL_RATIO).max(0.0)
    }

    /// How long searches may wait beyond the base. A burst may take much of what that leaves of the
    /// goal. A lasting overload must leave time for a hedge.
    fn queueing_target(&self, now: Instant) -> Duration {
        let overload = self.goal.mul_f64(OVERLOAD_TARGET).saturating_sub(self.base_wait);
        let overload = overload.max(self.goal.mul_f64(LEAST_TARGET));
        let burst = (self.goal - self.base_wait).mul_f64(BURST_TARGET);
        overload + burst.saturating_sub(overload).mul_f64(self.calm(now))
    }

    /// How many times longer the queues could be before searches reach the target. It may be infinite.
    pub fn headroom(&self, now: Instant) -> f64 {
        self.headroom_at(self.mean_wait(now), now)
    }

    fn headroom_at(&self, wait: Duration, now: Instant) -> f64 {
        self.queueing_target(now).div_duration_f64(wait.saturating_sub(self.base_wait))
    }

    /// How many searches may be running ahead of this account's next one.
    ///
    /// By Little's law, a search ends within the target if no more are running than end in that time.
    /// That rate understates what a quiet cluster can do, and the headroom makes up for it. Users who
    /// have had more CPU than the typical sender meet the limit sooner, and so are shed first.
    pub fn search_limit(&self, account: Account, now: Instant) -> f64 {
        let ending_in_time =
            self.served_per_second(now) * (self.base_wait + self.queueing_target(now)).as_secs_f64();
        let user = self.users.get(&(account.key, account.user));
        // One slow search of a user's is no evidence.
        let own_wait = user.map_or(Duration::ZERO, |user| user.waits.mean(1.0, now, self.memory));
        let headroom = self.headroom_at(own_wait.max(self.mean_wait(now)), now);
        ending_in_time.max(1.0) * headroom * (0.5 + self.lightness(account, now))
    }

    /// From 0 for the heaviest of users to 1 for one who has used nothing. A typical one has a half.
    fn lightness(&self, account: Account, now: Instant) -> f64 {
        let typical = self.usage_of_arrivals.value(now, self.memory) / self.arrivals.value(now, self.memory);
        let lightness = typical / (typical + self.usage_of(account, now));
        if lightness.is_nan() { 0.5 } else { lightness }
    }

    fn usage_of(&self, account: Account, now: Instant) -> f64 {
        self.users.get(&(account.key, account.user)).map_or(0.0, |user| user.usage.value(now, USAGE_MEMORY))
    }
}
