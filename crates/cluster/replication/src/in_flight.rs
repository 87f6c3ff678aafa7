//! Limits on the memory that writes in progress may hold.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use tideline_model::{Error, ErrorCode, NodeId, Result};

/// What each request counts besides its own bytes, so that the number of small requests is bounded too.
const OVERHEAD_BYTES: u64 = 64 << 10;
/// What any peer may have in flight, however much the others hold.
const LEAST_SHARE_BYTES: u64 = 16 * OVERHEAD_BYTES;

/// Limits the total size of the requests in progress. A request that is alone is accepted whatever its size.
pub(crate) struct InFlightLimit {
    limit_bytes: u64,
    used_bytes: Arc<AtomicU64>,
}

/// Limits the bytes on their way to peers. No peer may hold more than is still free of the total, so peers
/// that have stopped answering can't take it all and starve the others.
pub(crate) struct PeerLimits {
    for_one_bytes: u64,
    for_all_bytes: u64,
    all: InFlightLimit,
    each: Mutex<BTreeMap<NodeId, InFlightLimit>>,
}

/// Returns its bytes when dropped.
pub(crate) struct Permit {
    bytes: u64,
    used_bytes: Arc<AtomicU64>,
}

impl InFlightLimit {
    pub fn new(limit_bytes: u64) -> Self {
        Self { limit_bytes, used_bytes: Arc::default() }
    }

    /// Fails with `overloaded`.
    pub fn try_acquire(&self, bytes: u64) -> Result<Permit> {
        let bytes = bytes + OVERHEAD_BYTES;
        let before = self.used_bytes.fetch_add(bytes, Relaxed);
        let permit = Permit { bytes, used_bytes: self.used_bytes.clone() };
        if before > 0 && before + bytes > self.limit_bytes {
            return Err(Error::new(ErrorCode::Overloaded, "too many writes are in progress"));
        }
        Ok(permit)
    }
}

impl PeerLimits {
    pub fn new(for_one_bytes: u64, for_all_bytes: u64) -> Self {
        Self { for_one_bytes, for_all_bytes, all: InFlightLimit::new(u64::MAX), each: Mutex::default() }
    }

    /// Fails with `overloaded`.
    pub fn try_acquire(&self, peer: NodeId, bytes: u64) -> Result<[Permit; 2]> {
        let mut each = self.each.lock();
        let free_bytes = self.for_all_bytes.saturating_sub(self.all.used_bytes.load(Relaxed));
        let share = each.entry(peer).or_insert_with(|| InFlightLimit::new(0));
        share.limit_bytes = free_bytes.max(LEAST_SHARE_BYTES).min(self.for_one_bytes);
        Ok([share.try_acquire(bytes)?, self.all.try_acquire(bytes)?])
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.used_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn peers_that_take_nothing_share_one_bound_and_leave_room_for_others() {
        let limits = PeerLimits::new(1000 * OVERHEAD_BYTES, 4000 * OVERHEAD_BYTES);
        let fill = |peer| Vec::from_iter(std::iter::from_fn(|| limits.try_acquire(NodeId(peer), 0).ok()));
        let permits = Vec::from_iter((0..100).map(fill));
        assert_eq!((permits[0].len(), permits[99].len()), (1000, 16));
        assert!(permits.iter().map(Vec::len).sum::<usize>() <= 4000 + 100 * 16);
        drop(permits);
        assert_eq!(fill(99).len(), 1000);
    }
}
