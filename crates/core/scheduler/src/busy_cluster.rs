//! Whether the searches that this node coordinates are queueing, wherever in the cluster that is.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

/// For how long one call of [`note_busy_cluster`] counts.
const BUSY_FOR_MS: u64 = 100;

/// Until when the cluster counts as busy, in milliseconds since `STARTED`.
static BUSY_UNTIL_MS: AtomicU64 = AtomicU64::new(0);
static STARTED: LazyLock<Instant> = LazyLock::new(Instant::now);

pub(crate) fn note_busy_cluster() {
    BUSY_UNTIL_MS.fetch_max(STARTED.elapsed().as_millis() as u64 + BUSY_FOR_MS, Relaxed);
}

pub(crate) fn is_cluster_busy() -> bool {
    (STARTED.elapsed().as_millis() as u64) < BUSY_UNTIL_MS.load(Relaxed)
}

/// As if searches kept queueing for good.
#[cfg(test)]
pub(crate) fn stay_busy() {
    BUSY_UNTIL_MS.store(u64::MAX, Relaxed);
}
