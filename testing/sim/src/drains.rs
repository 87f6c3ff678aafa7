//! An operator's requests to begin and end drains, and what came of them.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::cluster::Cluster;
use crate::machine::Process;

const RETRY_MS: u64 = 1_000;

#[derive(Default)]
pub struct Drains {
    by_name: Arc<Mutex<BTreeMap<String, Requests>>>,
    next_ms: u64,
}

/// Counts of the requests to drain one node.
#[derive(Default)]
struct Requests {
    sent: u64,
    answered: u64,
    /// How many had been answered when an end was sent that was then acknowledged.
    ended: u64,
}

impl Drains {
    /// Asks `process` to begin or end the drain of the node with this name.
    pub fn send(&self, name: &str, draining: bool, process: &Process) {
        let (node, name, by_name) = (process.node.clone(), name.to_owned(), self.by_name.clone());
        let answered = {
            let mut by_name = by_name.lock();
            let requests = by_name.entry(name.clone()).or_default();
            requests.sent += u64::from(draining);
            requests.answered
        };
        process.runtime.spawn(async move {
            let outcome = node.drain_node(&name, draining).await;
            tracing::info!(name, draining, ?outcome, "a request about a drain is answered");
            by_name.lock().entry(name).and_modify(|requests| match draining {
                true => requests.answered += 1,
                false if outcome.is_ok() => requests.ended = requests.ended.max(answered),
                false => {}
            });
        });
    }

    /// Asks again for the end of each drain that is still on, unless its end has been acknowledged. So a drain that
    /// outlasts an acknowledged end stays, and fails the run.
    pub fn end_again(&mut self, cluster: &Cluster) {
        if cluster.now_ms < self.next_ms {
            return;
        }
        self.next_ms = cluster.now_ms + RETRY_MS;
        let Some(process) = cluster.machines.values().find_map(|it| it.process.as_ref()) else { return };
        for node in process.node.log.cluster_state().nodes().filter(|node| node.draining) {
            if self.by_name.lock().get(&node.spec.name).is_some_and(|it| it.ended < it.sent) {
                self.send(&node.spec.name, false, process);
            }
        }
    }
}
