use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use tideline_model::{Error, ErrorCode, NodeId, Result};

/// What a request costs beside its bytes, so that the number of small ones is bounded too.
const OVERHEAD_BYTES: u64 = 64 << 10;
/// What any peer may have, however much the others hold.
const LEAST_SHARE_BYTES: u64 = 16 * OVERHEAD_BYTES;

/// Bounds the bytes of the requests in progress. A request that is alone always fits.
pub(crate) struct InFlightLimit {
    limit_bytes: u64,
    used_bytes: Arc<AtomicU64>,
}

/// Bounds the bytes on their way to peers. None gets more than is still free, so those that take
/// nothing can't stop the others.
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
