//! What each node says of its load and its resources. It is only shown to operators, and decides nothing.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tideline_model::{CollectionId, NodeId};
use tideline_runtime::Purpose;
use tokio::time::{Instant, sleep, timeout};

use crate::Replicas;
use crate::messages::Request;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeUsage {
    /// These five describe the searches that clients sent to this node in the last minute.
    pub searches_per_second: f64,
    pub failures_per_second: f64,
    pub median_latency: Option<Duration>,
    pub p99_latency: Option<Duration>,
    #[serde(default)]
    pub disk_reads_per_search: Option<f64>,
    /// Since the process started.
    pub cpu_time: Duration,
    pub cores: u32,
    pub memory_used_bytes: u64,
    pub memory_limit_bytes: u64,
    pub disk_free_bytes: Option<u64>,
    /// The size of the node's replicas of each collection.
    pub collection_bytes: Vec<(CollectionId, u64)>,
}

/// Well within the time after which the log forgets that a node is full.
const ROOM_INTERVAL: Duration = Duration::from_secs(1);

impl Replicas {
    /// Tells the log for as long as some replica here can't take writes, so that nobody counts on it when asking
    /// whether a zone can be lost.
    pub(crate) async fn keep_noting_lack_of_room(self: Arc<Self>) {
        loop {
            sleep(ROOM_INTERVAL).await;
            self.log
                .check_disk(self.part_log.parts_if_open().map_or(Duration::ZERO, |parts| parts.stuck_for()));
            let worst = self.replicas().into_iter().max_by_key(|replica| replica.lacks_room());
            let Some(shard) = worst.map(|replica| replica.shard_ref) else { continue };
            // Columns would give way to a write, but searches may keep them until one comes.
            let lacks_memory = !self.is_beyond_by_columns(self.env.memory.most_for_growth())
                && self.env.memory.reserve(1, Purpose::Growth).is_err();
            if lacks_memory || !self.watch_disk(self.has_room_for(shard)).await {
                self.log.note_full();
            }
        }
    }

    /// Waits for the disk's answer, and tells the log if it hangs. On a network volume, any call can.
    async fn watch_disk<T>(&self, question: impl Future<Output = T>) -> T {
        let (asked, mut question) = (Instant::now(), pin!(question));
        loop {
            match timeout(ROOM_INTERVAL, &mut question).await {
                Ok(answer) => return answer,
                Err(_) => self.log.check_disk(asked.elapsed()),
            }
        }
    }

    /// A node is left out if it doesn't answer promptly.
    pub async fn usage_everywhere(&self) -> BTreeMap<NodeId, NodeUsage> {
        self.peers.ask_every_node(|| Request::Usage).await
    }

    pub(crate) fn usage(&self) -> NodeUsage {
        let mut collection_bytes = BTreeMap::new();
        for replica in self.replicas() {
            *collection_bytes.entry(replica.shard_ref.collection).or_default() += replica.stored_bytes();
        }
        let traffic = self.env.recent_searches.summary();
        NodeUsage {
            searches_per_second: traffic.searches_per_second,
            failures_per_second: traffic.failures_per_second,
            median_latency: traffic.median,
            p99_latency: traffic.p99,
            disk_reads_per_search: traffic.disk_reads,
            cpu_time: tideline_runtime::process_cpu_time(),
            cores: std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32),
            memory_used_bytes: self.env.memory.used_bytes(),
            memory_limit_bytes: self.env.memory.limit_bytes(),
            disk_free_bytes: self.env.disk.free_bytes().ok(),
            collection_bytes: collection_bytes.into_iter().collect(),
        }
    }
}
