//! Keeps a node whose memory limit has been lowered from loading more than that.
//!
//! A node opens all that it has accepted under the same limit, whatever the estimates say, or a full node could
//! never restart. So the file `memory-limit` says, in decimal bytes, under which limit it has held its replicas.
//! With a lower one it opens only those that fit. The others stay closed and untouched, and keep trying.
//!
//! The copy of a shard was accepted under a peer's limit. If it may not fit, it too is opened only if it does.
//! The file `large-copies` lists those that have not yet been.
//!
//! A folder without the file counts as having had the present limit.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tideline_model::Result;
use tideline_runtime::{Charge, Disk, Memory, Purpose};
use tideline_state::{ShardRef, Size};
use tideline_transport::{decode, encode};
use tokio::sync::{Mutex as AsyncMutex, MutexGuard};
use tokio::time::{sleep, timeout};

use crate::{ReplicaPhase, Replicas};

const FILE: &str = "memory-limit";
const LARGE_COPIES_FILE: &str = "large-copies";
/// A limit counts as the same unless it has fallen by more than this part. A machine's memory, which is the
/// default, differs a little from one kernel to the next.
const TOLERANCE_DIVISOR: u64 = 64;
/// Replicas may take this much, however low the limit is.
const LEAST_BYTES: u64 = 256 << 10;
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A replica that can't be opened holds a large copy up for no longer than this.
const LONGEST_WAIT_FOR_OTHERS: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(crate) struct LoweredLimit {
    /// It holds from the start until every replica has been found to fit.
    applies: AtomicBool,
    /// Replicas that opened side by side could each take half of the room, and all fail.
    turn: AsyncMutex<()>,
    pub large_copies: AsyncMutex<BTreeSet<ShardRef>>,
}

impl LoweredLimit {
    pub fn applies(&self) -> bool {
        self.applies.load(Relaxed)
    }

    pub fn set(&self, applies: bool) {
        self.applies.store(applies, Relaxed);
    }

    /// Waits for a replica's turn to open. It returns `None` if replicas may open without one, and need not fit.
    pub async fn turn(&self) -> Option<MutexGuard<'_, ()>> {
        match self.applies() {
            true => Some(self.turn.lock().await),
            false => None,
        }
    }
}

/// The memory of one replica while it opens.
pub(crate) struct OpeningRoom {
    memory: Memory,
    charge: Mutex<Option<Charge>>,
    wanted_bytes: Mutex<[u64; 2]>,
}

impl OpeningRoom {
    pub fn new(memory: Memory) -> Self {
        Self { memory, charge: Mutex::default(), wanted_bytes: Mutex::default() }
    }

    /// Replaces the reservation by one for what the replica holds and for its next step, or fails with
    /// `memory_full`.
    pub fn reserve(&self, [held_bytes, step_bytes]: [u64; 2]) -> Result<()> {
        *self.wanted_bytes.lock() = [held_bytes, step_bytes];
        let mut charge = self.charge.lock();
        *charge = None;
        *charge = Some(reserve(&self.memory, held_bytes + step_bytes)?);
        Ok(())
    }

    /// The last reservation that was asked for.
    pub fn wanted_bytes(&self) -> [u64; 2] {
        *self.wanted_bytes.lock()
    }
}

/// Reserves memory for a replica that has yet to be found to fit.
pub(crate) fn reserve(memory: &Memory, bytes: u64) -> Result<Charge> {
    match memory.used_bytes() + bytes <= LEAST_BYTES {
        true => Ok(memory.charge(bytes)),
        false => memory.reserve(bytes, Purpose::Maintenance).or_else(|_| {
            memory.refresh();
            memory.reserve(bytes, Purpose::Maintenance)
        }),
    }
}

/// Whether `limit_bytes` is lower than the recorded limit. A higher one is recorded instead.
pub(crate) fn is_lowered(disk: &dyn Disk, limit_bytes: u64) -> bool {
    let read = || str::from_utf8(&disk.read(FILE).ok()??).ok()?.trim().parse().ok();
    let recorded_bytes: u64 = read().unwrap_or(0);
    if limit_bytes > recorded_bytes {
        record(disk, limit_bytes);
    }
    limit_bytes < recorded_bytes - recorded_bytes / TOLERANCE_DIVISOR
}

pub(crate) fn large_copies(disk: &dyn Disk) -> BTreeSet<ShardRef> {
    let read = || decode(&disk.read(LARGE_COPIES_FILE).ok()??);
    read().unwrap_or_default()
}

/// Returns whether it could. A full disk must not keep the node from starting.
fn record(disk: &dyn Disk, limit_bytes: u64) -> bool {
    let written = disk.replace(FILE, format!("{limit_bytes}\n").as_bytes());
    written.inspect_err(|error| tracing::debug!(%error, "can't record the memory limit")).is_ok()
}

impl Replicas {
    /// Reserves the memory for a copy of `disk_bytes`, by what its shard's replicas last reported. Without room for
    /// that, the replica opens only if it fits, also after a restart.
    pub(crate) async fn reserve_for_copy(
        &self,
        shard: ShardRef,
        disk_bytes: u64,
        size: Size,
    ) -> Option<Charge> {
        let bytes = size.memory_bytes + disk_bytes.saturating_sub(size.disk_bytes);
        let charge = self.env.memory.reserve_for_copy(bytes).ok();
        self.mark_as_large_copy(shard, charge.is_none()).await;
        charge
    }

    pub(crate) async fn mark_as_large_copy(&self, shard: ShardRef, is_large: bool) {
        let mut copies = self.lowered_limit.large_copies.lock().await;
        let has_changed = if is_large { copies.insert(shard) } else { copies.remove(&shard) };
        if has_changed {
            let (disk, bytes) = (self.env.disk.clone(), encode(&*copies));
            if let Err(error) = self.env.blocking(move || disk.replace(LARGE_COPIES_FILE, &bytes)).await {
                tracing::debug!(%error, "can't record the large copies");
            }
        }
    }

    /// Waits for a replica's turn to open. It returns `None` if the replica may open without one, and need not fit.
    pub(crate) async fn turn_to_open(&self, shard: ShardRef) -> Option<MutexGuard<'_, ()>> {
        let limit = &self.lowered_limit;
        if limit.large_copies.lock().await.contains(&shard) {
            _ = timeout(LONGEST_WAIT_FOR_OTHERS, self.await_accepted_replicas()).await;
            return Some(limit.turn.lock().await);
        }
        limit.turn().await
    }

    /// Waits until the replicas that need not fit are open, since a large copy may have only what they leave.
    async fn await_accepted_replicas(&self) {
        loop {
            let copies = self.lowered_limit.large_copies.lock().await.clone();
            if self.has_started_replicas()
                && self.replicas().iter().all(|it| copies.contains(&it.shard_ref) || !it.is_yet_to_open())
            {
                return;
            }
            sleep(CHECK_INTERVAL).await;
        }
    }

    /// Makes a lowered limit the node's own, once all of its replicas serve within it.
    pub(crate) async fn adopt_lowered_limit(self: Arc<Self>) {
        while self.lowered_limit.applies() {
            sleep(CHECK_INTERVAL).await;
            if self.has_started_replicas()
                && self.replicas().iter().all(|it| it.phase() == ReplicaPhase::Serving)
            {
                let (disk, limit_bytes) = (self.env.disk.clone(), self.env.memory.limit_bytes());
                if self.env.blocking(move || record(&*disk, limit_bytes)).await {
                    self.lowered_limit.set(false);
                }
            }
        }
    }
}
