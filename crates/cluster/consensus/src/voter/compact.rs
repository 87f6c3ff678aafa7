//! Bounds the memory that a voter's log and idempotency keys take, and hands the keys out.
//!
//! openraft compacts by the number of entries alone, but all of them are in memory, and one that names
//! hundreds of shards is hundreds of times as large as most.

use std::sync::Arc;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use tideline_model::{Error, ErrorCode, NodeId, Result, Snapshot};
use tideline_runtime::Purpose;
use tideline_state::{Command, Health, KeptKey};
use tokio::time::{Instant, sleep, timeout};

use super::{Voter, metrics};
use crate::message::{AnswerWanted, FoundAnswer, KeysWanted};
use crate::state_machine::{LIMIT_PER_KEY_BYTE, Raft, fit_in};
use crate::store::Image;

/// The least time between two looks at the log's size, since each reads every entry.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// How large the log may grow on a disk that has little room left.
const TIGHT_LOG_BYTES: usize = 1 << 20;
/// A log that has had no new entry for this long is compacted from this size on, since a start reads and rewrites all of it.
const QUIET_AFTER: Duration = Duration::from_secs(5);
const QUIET_LOG_BYTES: usize = 4 << 20;
/// Keys get a write refused from the memory limit divided by this, if the process has no room for the next Raft snapshot.
const LIMIT_PER_KEY_BYTE_OF_A_SNAPSHOT: u64 = 16;
/// While that is made, the newest keys are copied, and all are encoded twice. That takes up to so many times their size.
const SNAPSHOT_BYTES_PER_KEY_BYTE: u64 = 2;
const WEIGH_KEYS_EVERY: Duration = Duration::from_millis(500);

impl Voter {
    /// Returns `None` if this node doesn't run Raft, or is behind the asker.
    pub async fn keys(&self, wanted: KeysWanted) -> Option<Vec<KeptKey>> {
        self.raft()?.with_state_machine(move |it| Box::pin(async move { it.keys(wanted) })).await.ok()?
    }

    pub async fn kept_answer(&self, wanted: AnswerWanted) -> Option<FoundAnswer> {
        self.raft()?.with_state_machine(move |it| Box::pin(async move { it.answer(&wanted) })).await.ok()
    }

    /// Fails with `memory_full` if the commands would add keys, and the keys have filled a voter. None may
    /// be forgotten early, so writes must wait until some expire. Purges and look-ups of keys go on.
    pub(super) async fn require_room_for_keys(&self, raft: &Raft, commands: &[Arc<Command>]) -> Result<()> {
        let memory = &self.context.env.memory;
        let any = |is: fn(&Command) -> bool| commands.iter().any(|it| is(it.without_ticket()));
        let room = if any(|it| matches!(it, Command::RestoreKeys { .. })) {
            // Not even a drop frees keys. If an archive's took all the room for documents, then its own
            // restore and every other write would be refused for a day.
            memory.reserve(memory.limit_bytes() / LIMIT_PER_KEY_BYTE, Purpose::Growth)
        } else if any(|it| matches!(it, Command::Commit(commit) if commit.expires > Snapshot(0))) {
            memory.reserve(0, Purpose::Maintenance)
        } else {
            return Ok(());
        };
        if let Some(&(node, _)) = self.context.full_of_keys.recent().first() {
            let name = self
                .context
                .tail
                .cluster_state()
                .node(node)
                .map_or(node.to_string(), |it| it.spec.name.clone());
            let message =
                format!("node {name} holds the keys of too many recent writes for its memory limit");
            return Err(Error::new(ErrorCode::MemoryFull, message));
        }
        let Some(full) = room.err() else { return Ok(()) };
        let key_bytes = raft.with_state_machine(|it| Box::pin(async { it.key_bytes() })).await;
        if key_bytes.is_ok_and(|bytes| bytes > memory.limit_bytes() / LIMIT_PER_KEY_BYTE) {
            let node = &self.context.config.me.name;
            return Err(full.within(format_args!("node {node} holds the keys of too many recent writes")));
        }
        Ok(())
    }

    /// Notes whenever the keys have filled this node, so that its polls tell the leader. It can't refuse any itself. The
    /// leader also notes the voters that could not take them all in a snapshot.
    pub(super) async fn keep_weighing_keys(&self, raft: &Raft) {
        let memory = &self.context.env.memory;
        loop {
            sleep(WEIGH_KEYS_EVERY).await;
            let smaller = self.smaller_voters(raft);
            if smaller.is_empty() && memory.used_bytes() < memory.limit_bytes() / LIMIT_PER_KEY_BYTE {
                continue;
            }
            let bytes = raft.with_state_machine(|it| Box::pin(async { it.key_bytes() })).await.unwrap_or(0);
            let outgrown = smaller.into_iter().filter(|&(_, limit_bytes)| !fit_in(bytes, limit_bytes));
            self.context.full_of_keys.note(outgrown.map(|(node, _)| (node, Duration::ZERO)));
            let are_over = |divisor| bytes > memory.limit_bytes() / divisor;
            if are_over(LIMIT_PER_KEY_BYTE) && memory.reserve(0, Purpose::Maintenance).is_err()
                || are_over(LIMIT_PER_KEY_BYTE_OF_A_SNAPSHOT)
                    && memory.process_lacks(SNAPSHOT_BYTES_PER_KEY_BYTE * bytes)
            {
                self.context.full_of_keys.note([(self.context.me, Duration::ZERO)]);
            }
        }
    }

    /// On the leader, the voters with a lower memory limit than its own. One that is down can't say that it is full.
    fn smaller_voters(&self, raft: &Raft) -> Vec<(NodeId, u64)> {
        let (state, own_bytes) = (self.context.tail.cluster_state(), self.context.env.memory.limit_bytes());
        let voters = Vec::from_iter(metrics(raft).membership_config.voter_ids().filter(|_| raft.is_leader()));
        let limits = voters.into_iter().filter_map(|node| Some((node, state.node(node)?.memory_limit())));
        limits.filter(|&(node, limit_bytes)| node != self.context.me && limit_bytes < own_bytes).collect()
    }

    /// Asks for a snapshot or a purge whenever the entries take too much memory or disk. It returns if Raft stops.
    pub(super) async fn keep_compacting(&self, raft: &Raft) {
        let (mut changes, mut tip, mut tip_since) = (raft.data_metrics(), self.store.tip(), Instant::now());
        while timeout(QUIET_AFTER, changes.changed()).await.unwrap_or(Ok(())).is_ok() {
            sleep(CHECK_INTERVAL).await;
            if std::mem::replace(&mut tip, self.store.tip()) != tip {
                tip_since = Instant::now();
            }
            let mut max_bytes = self.max_log_bytes().await;
            let mut kept_bytes = max_bytes;
            if tip_since.elapsed() >= QUIET_AFTER {
                max_bytes = max_bytes.min(QUIET_LOG_BYTES.max(self.snapshot_bytes()));
                kept_bytes = kept_bytes.min(TIGHT_LOG_BYTES);
            }
            if self.store.read(|image| image.bytes_after_snapshot()) > max_bytes {
                _ = raft.trigger().snapshot().await;
            }
            let kept_bytes = kept_bytes.max(self.awaited_bytes(raft));
            if let Some(index) = self.store.read(|image| image.excess_behind_snapshot(kept_bytes)) {
                _ = raft.trigger().purge_log(index).await;
            }
        }
    }

    /// How much of the log a leader keeps for a live member that is behind its snapshot. Less than the snapshot's
    /// size may be gone by the time that it has arrived, so that the member would get one after another.
    fn awaited_bytes(&self, raft: &Raft) -> usize {
        let now = metrics(raft);
        let is_alive =
            |node| self.context.liveness.announcement().is_some_and(|it| it.health(node) == Health::Alive);
        let mut members = now.replication.iter().flatten();
        if !members.any(|(&node, matched)| *matched < now.snapshot && is_alive(node)) {
            return 0;
        }
        self.snapshot_bytes().min(self.context.config.settings.raft_snapshot_bytes)
    }

    fn snapshot_bytes(&self) -> usize {
        self.store.read(|image| image.snapshot.as_ref().map_or(0, |it| it.snapshot.len()))
    }

    /// The journal takes its room twice, because of the spare file. If that gets writes refused, the log stops
    /// growing, and would never become due for compaction.
    async fn max_log_bytes(&self) -> usize {
        let usual = self.context.config.settings.raft_snapshot_bytes;
        let is_long = |image: &Image| {
            image.excess_behind_snapshot(TIGHT_LOG_BYTES).is_some()
                || image.bytes_after_snapshot() > TIGHT_LOG_BYTES
        };
        let is_tight =
            usual > TIGHT_LOG_BYTES && self.store.read(is_long) && self.store.is_in_the_way().await;
        if is_tight { TIGHT_LOG_BYTES } else { usual }
    }
}
