//! What each user's searches have cost and waited lately, so that the heaviest can be shed first. No IO.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use super::fading::{FadingMean, FadingSum};
use crate::Account;

/// For how long a user's CPU time is remembered.
const CPU_MEMORY: Duration = Duration::from_secs(5);
/// A user is heavy with this many times the CPU time of a typical one.
const HEAVY_FACTOR: f64 = 2.0;

pub(super) struct Usage {
    goal: Duration,
    /// By key and user.
    users: BTreeMap<(u64, u64), User>,
    users_after_pruning: usize,
    /// The mean over all searches of the CPU time that the search's user had had.
    typical_cpu_seconds: FadingMean,
}

struct User {
    /// On all nodes together, divided by the key's weight.
    cpu_seconds: FadingSum,
    wait_seconds: FadingMean,
}

impl Usage {
    pub fn new(goal: Duration, now: Instant) -> Self {
        let typical_cpu_seconds = FadingMean::new(CPU_MEMORY, now);
        Self { goal, users: BTreeMap::new(), users_after_pruning: 0, typical_cpu_seconds }
    }

    /// Takes the CPU time and the wait of a search that has ended.
    pub fn note_search(&mut self, account: Account, cpu: Duration, wait: Duration, now: Instant) {
        let user = self.users.entry((account.key, account.user)).or_insert_with(|| User {
            cpu_seconds: FadingSum::new(CPU_MEMORY, now),
            wait_seconds: FadingMean::new(self.goal, now),
        });
        user.cpu_seconds.add(cpu.as_secs_f64() / f64::from(account.weight.max(1)), now);
        user.wait_seconds.add(wait.min(self.goal).as_secs_f64(), now);
        self.typical_cpu_seconds.add(user.cpu_seconds.value(now), now);
        // Clients can make up any number of names.
        if self.users.len() > 2 * self.users_after_pruning {
            self.users.retain(|_, user| now < user.cpu_seconds.updated_at + 2 * CPU_MEMORY);
            self.users_after_pruning = self.users.len();
        }
    }

    /// The mean wait of this user's searches. Under fair shares it can be long while most others' is short.
    /// One slow search is little evidence, so it counts only half.
    pub fn mean_wait(&self, account: Account, now: Instant) -> Duration {
        Duration::from_secs_f64(self.user(account).map_or(0.0, |user| user.wait_seconds.value(1.0, now)))
    }

    pub fn is_heavy(&self, account: Account, now: Instant) -> bool {
        let typical = self.typical_cpu_seconds.value(0.0, now);
        self.user(account).is_some_and(|user| user.cpu_seconds.value(now) > HEAVY_FACTOR * typical)
    }

    fn user(&self, account: Account) -> Option<&User> {
        self.users.get(&(account.key, account.user))
    }
}
