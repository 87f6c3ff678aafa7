//! Keeps a bulk load to the pace of its slowest live replica.
//!
//! A write needs only a majority, so nothing else makes a loader wait for the third replica, whose peers must keep
//! every part that it lacks. A coordinator therefore watches each node to which it sends large writes, in rounds. The node
//! gets [`SLACK`] to apply what was committed when the round began. If it needs longer, new large writes wait for it.
//!
//! They wait only for a node that answers, advances and gains on the load, and they are never refused for it.
//! `journal/a-load-at-the-pace-of-its-slowest-replica.md` has the other designs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tideline_model::{NodeId, Snapshot, Version};
use tideline_runtime::BULK_BYTES;
use tideline_state::{ClusterState, ShardRef};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::Writer;
use crate::messages::Request;

/// This is longer than a replica puts off applying a write.
const SLACK: Duration = Duration::from_millis(1500);
/// After this long the load goes on for another round.
const LONGEST_WAIT: Duration = Duration::from_secs(9);
/// Such a round has only this much slack. So a load keeps a sixteenth of its rate at the least.
const LEAST_SLACK: Duration = Duration::from_millis(600);
/// Waiting is of no use to a node that has applied nothing for this long.
const STUCK_AFTER: Duration = Duration::from_secs(4);
/// Within one [`LONGEST_WAIT`], the bytes of this many of the largest small writes are no load.
const TRICKLE_WRITES: u64 = 32;
const ASK_EVERY: Duration = Duration::from_millis(200);
/// For how long a node that can't keep up even with that rate is left to itself.
const HOPELESS_FOR: Duration = Duration::from_secs(180);

/// A write for each of some shards.
type Marks = BTreeMap<ShardRef, Snapshot>;

#[derive(Default)]
pub(crate) struct Laggards {
    /// The nodes that are being watched, each with the shards for its next round.
    watched: Mutex<BTreeMap<NodeId, BTreeSet<ShardRef>>>,
    /// The nodes that large writes wait for, each with the shards on which it is behind.
    awaited: watch::Sender<BTreeMap<NodeId, Marks>>,
    /// Since when writes have been let through all the same, and their bytes.
    trickle: Mutex<Option<(Instant, u64)>>,
    delayed_writes: AtomicU64,
}

/// What a watched node last said.
struct Progress {
    /// How far it has got with the shards whose goals it has not reached.
    behind: Marks,
    advanced_at: Instant,
}

impl Progress {
    fn note(&mut self, behind: Marks) {
        if behind.is_empty() || self.behind.iter().any(|(shard, applied)| behind.get(shard) != Some(applied))
        {
            self.advanced_at = Instant::now();
        }
        self.behind = behind;
    }

    fn is_recent(&self) -> bool {
        self.advanced_at.elapsed() < STUCK_AFTER
    }
}

impl Laggards {
    fn set_awaited(&self, node: NodeId, behind: Option<Marks>) {
        self.awaited.send_if_modified(|awaited| match behind {
            Some(behind) => awaited.insert(node, behind).is_some(),
            None => awaited.remove(&node).is_some(),
        });
    }
}

impl Writer {
    /// How many writes have waited for a replica that was behind.
    pub fn delayed_writes(&self) -> u64 {
        self.laggards.delayed_writes.load(Relaxed)
    }

    /// Delays a large write of so many bytes while it would add to a load that a replica is behind.
    pub(crate) async fn await_laggards(&self, collection: &str, bytes: u64) {
        let Ok(collection) = self.log.cluster_state().collection(collection).cloned() else { return };
        // A load may fill many collections in turn. But a few documents for another collection are no part of it.
        let adds_to = |(&node, behind): (&NodeId, &Marks)| {
            behind.keys().any(|shard| shard.collection == collection.id)
                || bytes >= BULK_BYTES && collection.shards.iter().any(|shard| shard.holder(node).is_some())
        };
        let mut awaited = self.laggards.awaited.subscribe();
        if awaited.borrow().iter().any(adds_to) && !self.is_trickle(bytes) {
            self.laggards.delayed_writes.fetch_add(1, Relaxed);
            _ = timeout(LONGEST_WAIT, awaited.wait_for(|all| !all.iter().any(adds_to))).await;
        }
    }

    /// Whether the write is among the few that may pass. The replica may be behind for another reason than a load.
    fn is_trickle(&self, bytes: u64) -> bool {
        let (most_bytes, mut trickle) =
            (TRICKLE_WRITES * self.settings.small_write_bytes, self.laggards.trickle.lock());
        trickle.take_if(|(since, _)| since.elapsed() > LONGEST_WAIT);
        let (_, passed_bytes) = trickle.get_or_insert((Instant::now(), 0));
        let fits = *passed_bytes + bytes <= most_bytes;
        *passed_bytes += if fits { bytes } else { 0 };
        fits
    }

    /// Notes that the node is sent a large write's parts for these shards.
    pub(super) fn watch_for_lag(
        self: &Arc<Self>,
        state: &ClusterState,
        node: NodeId,
        shards: impl Iterator<Item = ShardRef>,
    ) {
        if state.version() < Version::V8 {
            return;
        }
        let mut watched = self.laggards.watched.lock();
        let begin = || {
            tokio::spawn(self.clone().keep_watching(node));
            BTreeSet::new()
        };
        watched.entry(node).or_insert_with(begin).extend(shards);
    }

    async fn keep_watching(self: Arc<Self>, node: NodeId) {
        let mut progress = Progress { behind: Marks::new(), advanced_at: Instant::now() };
        let mut last_lag_bytes = None;
        // By then the first writes are likely to be committed.
        sleep(ASK_EVERY).await;
        while let Some(goals) = self.goals_of_next_round(node, &progress.behind) {
            sleep(if last_lag_bytes.is_some() { LEAST_SLACK } else { SLACK }).await;
            self.hold_load_for(node, &goals, &mut progress).await;
            self.laggards.set_awaited(node, None);
            let lag_bytes = (!progress.behind.is_empty()).then(|| self.bytes_after(&progress.behind));
            if lag_bytes.zip(last_lag_bytes).is_some_and(|(now, before)| now >= before) {
                tracing::warn!(%node, "a node is too slow for a bulk load, which no longer waits for it");
                sleep(HOPELESS_FOR).await;
                last_lag_bytes = None;
            } else {
                last_lag_bytes = lag_bytes.filter(|_| progress.is_recent());
            }
        }
    }

    /// The last writes of the shards that have been loaded since the last call, and of those that are still `behind`. If
    /// there are none, the node is no longer watched.
    fn goals_of_next_round(&self, node: NodeId, behind: &Marks) -> Option<Marks> {
        let (state, mut watched) = (self.log.cluster_state(), self.laggards.watched.lock());
        let shards = watched.remove(&node)?.into_iter().chain(behind.keys().copied());
        let goals = Marks::from_iter(shards.filter_map(|it| Some((it, state.shard(it)?.last_write()))));
        (!goals.is_empty()).then(|| watched.insert(node, BTreeSet::new())).map(|_| goals)
    }

    /// Holds large writes back until the node has reached the goals, or its time is up. A node that doesn't answer is
    /// not waited for, and nor is a replica that has to copy.
    async fn hold_load_for(&self, node: NodeId, goals: &Marks, progress: &mut Progress) {
        let deadline = Instant::now() + LONGEST_WAIT;
        loop {
            let asking = self.peers.ask::<Vec<_>>(node, Request::Applied(goals.keys().copied().collect()), 0);
            let mut behind =
                Marks::from_iter(timeout(SLACK, asking).await.ok().flatten().unwrap_or_default());
            behind.retain(|&shard, applied| {
                let trimmed = self.log.cluster_state().shard(shard).map(|it| it.trimmed.number);
                trimmed
                    .zip(goals.get(&shard))
                    .is_some_and(|(trimmed, &goal)| (trimmed..goal).contains(applied))
            });
            progress.note(behind);
            if progress.behind.is_empty() || Instant::now() >= deadline {
                return;
            }
            self.laggards.set_awaited(node, progress.is_recent().then(|| progress.behind.clone()));
            sleep(ASK_EVERY).await;
        }
    }

    fn bytes_after(&self, applied: &Marks) -> u64 {
        let state = self.log.cluster_state();
        applied.iter().filter_map(|(&shard, &it)| Some(state.shard(shard)?.backlog_after(it).bytes)).sum()
    }
}
