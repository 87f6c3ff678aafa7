//! Notices a user who sends far more at once than the cluster can answer, and sets that user's limit. No IO.
//!
//! Fair shares cover only the CPU time in turns. Links and async threads serve whatever comes first, so hundreds of one
//! user's searches make everyone wait there, and admission would then refuse everyone. Nor does such a user show by
//! CPU time, which is known only once a search has been answered. `journal/floods.md` has the measurements.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use super::fading::FadingSum;
use crate::Account;

/// So many searches in flight are no flood: in the whole cluster, and on each node.
const LEAST_IN_CLUSTER: f64 = 32.0;
const LEAST_ON_NODE: f64 = 8.0;
/// A flood harms nobody unless so many searches of other users end in a goal.
const LEAST_COMPANY: f64 = 3.0;
/// A flood is over once none of its searches has had to wait for this many goals.
const HOLD_GOALS: u32 = 2;
/// With this headroom of the other users, a flood may run as many searches as it has had answered in a goal.
const FULL_HEADROOM: f64 = 3.0;

/// How many searches run or wait on this node.
#[derive(Clone, Copy)]
pub(super) struct InFlight {
    pub running: u32,
    pub waiting: u32,
}

pub(super) struct Floods {
    goal: Duration,
    /// By key and user.
    users: BTreeMap<(u64, u64), User>,
    users_after_pruning: usize,
    ended: FadingSum,
}

struct User {
    ended: FadingSum,
    floods_until: Instant,
}

impl Floods {
    pub fn new(goal: Duration, now: Instant) -> Self {
        Self { goal, users: BTreeMap::new(), users_after_pruning: 0, ended: FadingSum::new(goal, now) }
    }

    pub fn note_ended(&mut self, account: Account, now: Instant) {
        self.ended.add(1.0, now);
        self.user_mut(account, now).ended.add(1.0, now);
    }

    /// A user floods who has more searches in flight than end in a goal, and than all others have together.
    /// So many `nodes` coordinate.
    pub fn judge(&mut self, account: Account, own: InFlight, of_all: u32, nodes: usize, now: Instant) {
        let (in_flight, ended) = (own.running + own.waiting, self.ended_of(account, now));
        let begins = 2 * in_flight > of_all && f64::from(in_flight) > ended.max(least(nodes));
        let goes_on = own.waiting > 0 && self.is_from(account, now);
        if (begins || goes_on) && self.ended.value(now) - ended >= LEAST_COMPANY {
            self.user_mut(account, now).floods_until = now + self.goal * HOLD_GOALS;
        }
    }

    pub fn is_from(&self, account: Account, now: Instant) -> bool {
        self.user(account).is_some_and(|user| now < user.floods_until)
    }

    /// How many searches of a flood may run. It follows their own rate, since they may be far costlier than others.
    pub fn limit(&self, account: Account, headroom: f64, nodes: usize, now: Instant) -> f64 {
        self.ended_of(account, now).max(least(nodes)) * (headroom / FULL_HEADROOM).min(1.0)
    }

    fn ended_of(&self, account: Account, now: Instant) -> f64 {
        self.user(account).map_or(0.0, |user| user.ended.value(now))
    }

    fn user(&self, account: Account) -> Option<&User> {
        self.users.get(&(account.key, account.user))
    }

    fn user_mut(&mut self, account: Account, now: Instant) -> &mut User {
        // Clients can make up any number of names.
        if self.users.len() > 2 * self.users_after_pruning {
            self.users
                .retain(|_, it| now < it.floods_until.max(it.ended.updated_at) + self.goal * HOLD_GOALS);
            self.users_after_pruning = self.users.len();
        }
        let new = || User { ended: FadingSum::new(self.goal, now), floods_until: now };
        self.users.entry((account.key, account.user)).or_insert_with(new)
    }
}

fn least(nodes: usize) -> f64 {
    (LEAST_IN_CLUSTER / nodes as f64).max(LEAST_ON_NODE)
}
