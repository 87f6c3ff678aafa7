//! Frees the parts whose commit never came: those of refused and repeated writes, and of coordinators that died.
//!
//! A node may delete such a part only once the cluster state would refuse its commit. Left alone, that takes
//! many positions of the log, and the log stands still when nothing is written. So the node asks the log to
//! expire the part early.
//!
//! That also expires every write in flight that began earlier, whose coordinator then has to store it again.
//! It then chooses a later expiry, which the parts of quicker writes can't bring about.
//! The clock therefore decides only how much work is wasted, and never what is safe.

use tideline_model::Snapshot;
use tideline_state::{ClusterState, ShardRef};
use tokio::time::Instant;

use crate::Settings;

/// The disk counts as short when the uncommitted parts, times this, exceed the space that is left for writes.
const SHORT_DISK_RATIO: u64 = 4;
/// Each part takes about a quarter of this in the catalog, however small it is. Memory counts as short when
/// that is over a quarter of [`Settings::memory_bytes`].
const MEMORY_BYTES_PER_PART: u64 = 1024;

/// A stored part that no commit names so far.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Uncommitted {
    pub shard: ShardRef,
    pub expires: Snapshot,
    /// A position that the log had reached before the part was stored.
    pub stored_after: Snapshot,
    pub bytes: u64,
    /// The time by which its coordinator will have stopped waiting for a call of this size.
    pub overdue_at: Instant,
}

/// Returns the position to propose in a `Command::Expire`, if some part has waited long enough.
///
/// An overdue part normally gets a long grace period, which outlasts the slowest write anywhere in the
/// cluster. It gets none if disk or memory is short, or if its shard has had a purge. It may then hold
/// purged documents, even if it came later, since a client may have sent an old write again.
///
/// A part that is stored again with a later expiry is no such repeat, since the log answers those before it
/// looks at the expiry. It loses its grace only to a later purge, or else a slow write would never get through.
pub(crate) fn worth_expiring(
    parts: &[Uncommitted],
    cluster_state: &ClusterState,
    free_bytes: u64,
    now: Instant,
    settings: &Settings,
) -> Option<Snapshot> {
    let bytes: u64 = parts.iter().map(|part| part.bytes).sum();
    let is_disk_short = bytes * SHORT_DISK_RATIO > free_bytes.saturating_sub(settings.reserve_bytes);
    let is_memory_short = parts.len() as u64 * MEMORY_BYTES_PER_PART > settings.memory_bytes;
    let may_hold_purged = |part: &Uncommitted| {
        let is_stored_again = part.expires > cluster_state.expiry_after(settings.part_lifetime);
        // Each further expiry adds a lifetime, so the expiry alone may make a part look younger than it is.
        let began = part.expires.0.saturating_sub(2 * settings.part_lifetime).min(part.stored_after.0);
        let harmless_through = Snapshot(if is_stored_again { began } else { 0 });
        // No purge reaches the child of a split that has been cancelled.
        let may_be_cancelled = part.shard.shard.split_into().is_some();
        cluster_state.shard(part.shard).map_or(may_be_cancelled, |it| it.last_purge > harmless_through)
    };
    let is_due = |part: &&Uncommitted| match is_disk_short || is_memory_short || may_hold_purged(part) {
        true => now >= part.overdue_at,
        false => now >= part.overdue_at + settings.abandoned_part_grace,
    };
    let latest = parts.iter().filter(is_due).map(|part| part.expires).max();
    latest.filter(|&expires| !cluster_state.has_expired(expires))
}
