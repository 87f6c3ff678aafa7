//! Keeps a node whose memory limit has been lowered from loading more than that.
//!
//! A node opens all that it has accepted under the same limit, whatever the estimates say, or a full node could
//! never restart. So the file `memory-limit` says, in decimal bytes, under which limit it has held its replicas.
//! With a lower one it opens only those that fit. The others stay closed and untouched, and keep trying.
//!
//! Programs before 0.4.0 left no such file. The node may have been full under this very limit, so the first start
//! refuses only what no such node could have had. If it ends before all replicas serve, it may have been killed
//! for its memory, or for any other reason. So the next takes the limit for a lowered one, but only for a while,
//! which doubles with each such end. Meanwhile the file says `unknown`, and how often that has been tried.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tideline_model::Result;
use tideline_runtime::{Charge, Disk, Memory, Purpose};
use tokio::sync::{Mutex as AsyncMutex, MutexGuard};
use tokio::time::{Instant, sleep};

use crate::{ReplicaPhase, Replication};

const FILE: &str = "memory-limit";
/// A limit counts as the same unless it has fallen by more than this part. A machine's memory, which is the
/// default, differs a little from one kernel to the next.
const TOLERANCE_DIVISOR: u64 = 64;
/// Replicas may take this much, however low the limit is.
const LEAST_BYTES: u64 = 256 << 10;
/// Reading a file that was written under some limit counts as at most that limit divided by this.
const LIMIT_PER_STEP_BYTE: u64 = 3;
const UNKNOWN: &str = "unknown ";
/// How long an unknown limit counts as lowered after one unfinished try, and at most.
const FIRST_CAUTION: Duration = Duration::from_secs(30);
const LONGEST_CAUTION: Duration = Duration::from_secs(1800);
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// How a node's limit compares with the one under which it has held its replicas.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum LimitChange {
    #[default]
    NotLowered,
    Lowered,
    Unknown,
}

#[derive(Default)]
pub(crate) struct LoweredLimit {
    /// It holds from the start until every replica has been found to fit.
    change: Mutex<LimitChange>,
    /// Replicas that opened side by side could each take half of the room, and all fail.
    turn: AsyncMutex<()>,
}

impl LoweredLimit {
    pub fn applies(&self) -> bool {
        self.change() != LimitChange::NotLowered
    }

    pub fn change(&self) -> LimitChange {
        *self.change.lock()
    }

    pub fn set(&self, change: LimitChange) {
        *self.change.lock() = change;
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
    change: LimitChange,
    charge: Mutex<Option<Charge>>,
    wanted_bytes: Mutex<[u64; 2]>,
}

impl OpeningRoom {
    pub fn new(memory: Memory, change: LimitChange) -> Self {
        Self { memory, change, charge: Mutex::default(), wanted_bytes: Mutex::default() }
    }

    /// Replaces the reservation by one for what the replica holds and for its next step, or fails with
    /// `memory_full`.
    pub fn reserve(&self, [held_bytes, step_bytes]: [u64; 2]) -> Result<()> {
        let (purpose, excused_bytes) = match self.change {
            LimitChange::Unknown => (Purpose::Necessity, self.memory.limit_bytes() / LIMIT_PER_STEP_BYTE),
            _ => (Purpose::Maintenance, 0),
        };
        let bytes = held_bytes + step_bytes.saturating_sub(excused_bytes);
        *self.wanted_bytes.lock() = [held_bytes, step_bytes];
        let mut charge = self.charge.lock();
        *charge = None;
        *charge = Some(reserve(&self.memory, bytes, purpose)?);
        Ok(())
    }

    /// The last reservation that was asked for.
    pub fn wanted_bytes(&self) -> [u64; 2] {
        *self.wanted_bytes.lock()
    }
}

/// Reserves memory for a replica that has yet to be found to fit.
pub(crate) fn reserve(memory: &Memory, bytes: u64, purpose: Purpose) -> Result<Charge> {
    match memory.used_bytes() + bytes <= LEAST_BYTES {
        true => Ok(memory.charge(bytes)),
        false => memory.reserve(bytes, purpose).or_else(|_| {
            memory.refresh();
            memory.reserve(bytes, purpose)
        }),
    }
}

/// Compares `limit_bytes` with the recorded limit. A higher one is recorded instead, and so is any limit of a
/// node that has neither a record nor data.
pub(crate) fn compare(disk: &dyn Disk, limit_bytes: u64, has_data: bool) -> LimitChange {
    let Some(recorded_bytes) = read(disk, "").or((!has_data).then_some(0)) else {
        if read(disk, UNKNOWN).is_some() {
            return LimitChange::Lowered;
        }
        record(disk, format_args!("{UNKNOWN}1"));
        return LimitChange::Unknown;
    };
    if limit_bytes > recorded_bytes {
        record(disk, limit_bytes);
    }
    match limit_bytes < recorded_bytes - recorded_bytes / TOLERANCE_DIVISOR {
        true => LimitChange::Lowered,
        false => LimitChange::NotLowered,
    }
}

/// The number in the file, if it comes after this prefix.
fn read(disk: &dyn Disk, prefix: &str) -> Option<u64> {
    str::from_utf8(&disk.read(FILE).ok()??).ok()?.strip_prefix(prefix)?.trim().parse().ok()
}

/// Returns whether it could. A full disk must not keep the node from starting.
fn record(disk: &dyn Disk, line: impl Display) -> bool {
    let written = disk.replace(FILE, format!("{line}\n").as_bytes());
    written.inspect_err(|error| tracing::debug!(%error, "can't record the memory limit")).is_ok()
}

/// Whether an unknown limit has counted as lowered for long enough. If so, it records one more try.
fn begins_another_try(disk: &dyn Disk, waited: Duration) -> bool {
    let caution =
        |tries: u64| FIRST_CAUTION.saturating_mul(2u32.saturating_pow((tries as u32).saturating_sub(1)));
    let tries = read(disk, UNKNOWN).filter(|&tries| waited >= caution(tries).min(LONGEST_CAUTION));
    tries.inspect(|tries| _ = record(disk, format_args!("{UNKNOWN}{}", tries + 1))).is_some()
}

impl Replication {
    /// Makes a lowered limit the node's own, once all of its replicas serve within it.
    pub(crate) async fn adopt_lowered_limit(self: Arc<Self>) {
        let began = Instant::now();
        while self.lowered_limit.applies() {
            sleep(CHECK_INTERVAL).await;
            let has_started_all = self.replica_table.borrow().placed_at.is_some();
            if has_started_all && self.replicas().iter().all(|it| it.phase() == ReplicaPhase::Serving) {
                let (disk, limit_bytes) = (self.env.disk.clone(), self.env.memory.limit_bytes());
                if self.env.blocking(move || record(&*disk, limit_bytes)).await {
                    self.lowered_limit.set(LimitChange::NotLowered);
                }
            } else if self.lowered_limit.change() == LimitChange::Lowered {
                let (disk, waited) = (self.env.disk.clone(), began.elapsed());
                if self.env.blocking(move || begins_another_try(&*disk, waited)).await {
                    self.lowered_limit.set(LimitChange::Unknown);
                }
            }
        }
    }
}
