//! Measures how much CPU each collection's searches take on this node. The leader collects that for the planner.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tideline_model::{CollectionId, Version};
use tideline_state::{Workload, Workloads};
use tokio::time::{Instant, sleep};

use crate::Replication;
use crate::messages::Request;

#[derive(Default)]
pub(crate) struct WorkMeter {
    /// When the leader last asked, and the work since. Nothing is counted until it first does.
    own: Mutex<Option<(Instant, BTreeMap<CollectionId, Duration>)>>,
    /// It is empty unless this node leads, and some collection is busy.
    pub of_all: Mutex<Workloads>,
}

impl Replication {
    /// Counts CPU time that a search has spent on this node's replicas of the collection.
    pub fn note_work(&self, collection: CollectionId, cpu: Duration) {
        if let Some((_, work)) = &mut *self.work.own.lock() {
            *work.entry(collection).or_default() += cpu;
        }
    }

    /// Ends a measurement and begins the next. One that is too short to show a lasting load gives `None`.
    pub(crate) fn take_workload(&self) -> Option<Workload> {
        let (began, work) = self.work.own.lock().replace((Instant::now(), BTreeMap::new()))?;
        let capacity = began.elapsed() * self.settings.cores as u32;
        let percent = |cpu: Duration| (100.0 * cpu.div_duration_f64(capacity)) as u32;
        let busy =
            work.iter().map(|(&id, &cpu)| (id, percent(cpu))).filter(|it| it.1 >= Workload::BUSY_PERCENT);
        let workload = Workload { percent: percent(work.values().sum()), busy: busy.collect() };
        (began.elapsed() >= self.settings.workload_interval / 2).then_some(workload)
    }

    pub(crate) async fn keep_collecting_workloads(self: Arc<Self>) {
        let mut asked_at = None;
        loop {
            sleep(self.settings.workload_interval).await;
            let (position, version) = {
                let state = self.log.cluster_state();
                (state.position(), state.version())
            };
            let mut workloads = Workloads::default();
            if self.log.status().leader == Some(self.peers.me()) && version >= Version::V7 {
                let replies = self.peers.ask_every_node::<Option<Workload>>(|| Request::Workload).await;
                let by_node =
                    BTreeMap::from_iter(replies.into_iter().filter_map(|(node, it)| Some((node, it?))));
                if let Some(since) = asked_at.replace(position)
                    && by_node.values().any(|workload| !workload.busy.is_empty())
                {
                    workloads = Workloads { since, by_node };
                }
            } else {
                asked_at = None;
            }
            *self.work.of_all.lock() = workloads;
        }
    }
}
