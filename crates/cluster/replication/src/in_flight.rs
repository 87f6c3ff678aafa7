//! Limits on the memory that writes in progress may hold.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tideline_model::{Error, ErrorCode, NodeId, Result};
use tideline_runtime::{ByteAccount, Charge};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// What each request counts besides its own bytes, so that the number of small requests is bounded too.
pub(crate) const OVERHEAD_BYTES: u64 = 64 << 10;
/// What any peer may have in flight, however much the others hold.
const LEAST_SHARE_BYTES: u64 = 16 * OVERHEAD_BYTES;

/// Limits the total size of the requests in progress. A request that is alone is accepted whatever its size.
pub(crate) struct InFlightLimit {
    limit_bytes: u64,
    in_flight: ByteAccount,
}

/// Limits the bytes on their way to peers. No peer may hold more than is still free of the total, so peers
/// that have stopped answering can't take it all and starve the others.
pub(crate) struct PeerLimits {
    for_one_bytes: u64,
    for_all_bytes: u64,
    all: ByteAccount,
    each: Mutex<BTreeMap<NodeId, ByteAccount>>,
}

/// Limits the bytes on their way to each peer, for requests that can't be refused and so wait for their turn.
/// A peer that has stopped answering holds up only its own.
pub(crate) struct PeerTurns {
    for_one_bytes: u64,
    each: Mutex<BTreeMap<NodeId, Turns>>,
}

/// Limits the total size of the requests in progress. The others wait for their turn.
#[derive(Clone)]
pub(crate) struct Turns {
    limit_bytes: u32,
    free: Arc<Semaphore>,
}

impl Turns {
    pub fn new(limit_bytes: u64) -> Self {
        let limit_bytes = limit_bytes.try_into().unwrap_or(u32::MAX);
        Self { limit_bytes, free: Arc::new(Semaphore::new(limit_bytes as usize)) }
    }

    /// Waits until a request of `bytes` fits. One that is larger than the limit goes alone.
    pub async fn acquire(&self, bytes: u64) -> OwnedSemaphorePermit {
        let bytes = bytes.min(self.limit_bytes.into()) as u32;
        self.free.clone().acquire_many_owned(bytes).await.expect("it is never closed")
    }
}

impl InFlightLimit {
    pub fn new(limit_bytes: u64) -> Self {
        Self { limit_bytes, in_flight: ByteAccount::default() }
    }

    /// Counts a request of `bytes` until the charge is dropped, or fails with `overloaded`.
    pub fn try_acquire(&self, bytes: u64) -> Result<Charge> {
        charge_request(&self.in_flight, bytes, self.limit_bytes)
    }
}

impl PeerLimits {
    pub fn new(for_one_bytes: u64, for_all_bytes: u64) -> Self {
        Self { for_one_bytes, for_all_bytes, all: ByteAccount::default(), each: Mutex::default() }
    }

    /// Counts a request of `bytes` to `peer` until the charges are dropped, or fails with `overloaded`.
    pub fn try_acquire(&self, peer: NodeId, bytes: u64) -> Result<[Charge; 2]> {
        let mut each = self.each.lock();
        let free_bytes = self.for_all_bytes.saturating_sub(self.all.bytes());
        let limit_bytes = free_bytes.max(LEAST_SHARE_BYTES).min(self.for_one_bytes);
        let to_peer = charge_request(each.entry(peer).or_default(), bytes, limit_bytes)?;
        let to_all = self.all.charge(to_peer.bytes());
        Ok([to_peer, to_all])
    }
}

impl PeerTurns {
    pub fn new(for_one_bytes: u64) -> Self {
        Self { for_one_bytes, each: Mutex::default() }
    }

    /// Waits until a request of `bytes` to `peer` fits. One that is larger than the limit goes alone.
    pub async fn acquire(&self, peer: NodeId, bytes: u64) -> OwnedSemaphorePermit {
        let turns = self.each.lock().entry(peer).or_insert_with(|| Turns::new(self.for_one_bytes)).clone();
        turns.acquire(bytes).await
    }
}

fn charge_request(account: &ByteAccount, request_bytes: u64, limit_bytes: u64) -> Result<Charge> {
    let bytes = request_bytes + OVERHEAD_BYTES;
    let charge = account.charge_if(bytes, |in_flight| in_flight == 0 || in_flight + bytes <= limit_bytes);
    charge.ok_or_else(|| Error::new(ErrorCode::Overloaded, "too many writes are in progress"))
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_request_waits_only_for_those_to_its_own_peer_and_a_huge_one_goes_alone() {
        let turns = PeerTurns::new(100);
        let take = |peer, bytes| turns.acquire(NodeId(peer), bytes).now_or_never();
        let first = take(1, 60).unwrap();
        assert_eq!([40, 41, 1000].map(|bytes| take(1, bytes).is_some()), [true, false, false]);
        assert!(take(2, 100).is_some());
        drop(first);
        assert!(take(1, 1000).is_some());
    }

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
