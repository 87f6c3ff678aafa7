//! Decides whether a round asks second replicas for the shards that have yet to answer.
//!
//! A round that asks a hundred nodes ends with the slowest of them, which takes several times as long as the
//! median one. Usually that node's frames have waited for a core somewhere on their way. So once most nodes have
//! answered, another replica will often be quicker than the wait. The cost is the work that is then done twice.

use std::time::Duration;

use tideline_protocol::Spent;

use crate::choice::Strategy;

/// The times that the nodes of one round have reported so far.
#[derive(Default)]
pub(crate) struct Backups {
    answers: u32,
    time_on_nodes: Duration,
}

impl Backups {
    /// Returns `None` for a round that must send no backups. In an overload there is no capacity for them, and a
    /// vector scan on any replica but the preferred one would have no other scans to share its cost.
    pub fn for_round(strategy: Strategy, is_overloaded: bool) -> Option<Self> {
        (strategy == Strategy::FewNodes && !is_overloaded).then(Self::default)
    }

    pub fn note(&mut self, spent: Spent) {
        self.answers += 1;
        self.time_on_nodes += Duration::from_micros(spent.elapsed_us);
    }

    /// Whether the round has so far spent most of its time in the network. Otherwise a backup would have to
    /// do the long work from its start, and would seldom win.
    pub fn would_pay(&self, elapsed: Duration) -> bool {
        2 * self.time_on_nodes < elapsed * self.answers
    }
}
