//! Limits on the memory that writes in progress may hold.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tideline_model::{Error, ErrorCode, NodeId, Result};
use tideline_runtime::{ByteAccount, Charge};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::sleep;

/// What each request counts besides its own bytes, so that the number of small requests is bounded too.
pub(crate) const OVERHEAD_BYTES: u64 = 64 << 10;
/// What any peer may have in flight, however much the others hold.
const LEAST_SHARE_BYTES: u64 = 16 * OVERHEAD_BYTES;
/// Until a part has been decoded, it is taken to need so many times its size.
const DECODED_BYTES_PER_BYTE: u64 = 6;
const LOOK_INTERVAL: Duration = Duration::from_millis(5);

/// One limit for small writes and one for large ones, so that a load which fills its own holds up no small write.
pub(crate) struct BySize<L> {
    large_from_bytes: u64,
    small: L,
    large: L,
}

impl<L> BySize<L> {
    pub fn new(large_from_bytes: u64, limit: impl Fn() -> L) -> Self {
        Self { large_from_bytes, small: limit(), large: limit() }
    }

    pub fn of(&self, bytes: u64) -> &L {
        if bytes < self.large_from_bytes { &self.small } else { &self.large }
    }
}

/// Limits the memory of the parts that have been decoded and wait to be indexed, which is several times their size.
pub(crate) struct DecodingLimit {
    limit_bytes: u64,
    held: ByteAccount,
    line: tokio::sync::Mutex<()>,
}

impl DecodingLimit {
    pub fn new(limit_bytes: u64) -> Self {
        Self { limit_bytes, held: ByteAccount::default(), line: Default::default() }
    }

    /// Waits, in the order of arrival, until parts of so many bytes may be decoded. Those that exceed the limit go alone.
    /// The charge is an estimate, which the caller corrects.
    pub async fn acquire(&self, part_bytes: u64) -> Charge {
        let (_first, bytes) = (self.line.lock().await, part_bytes * DECODED_BYTES_PER_BYTE);
        loop {
            match self.held.charge_if(bytes, |held| held == 0 || held + bytes <= self.limit_bytes) {
                Some(charge) => return charge,
                None => sleep(LOOK_INTERVAL).await,
            }
        }
    }

    /// Takes the room for as many parts of this size as fit now, up to `most`, and returns their number.
    pub fn acquire_up_to(&self, most: usize, part_bytes: u64) -> (usize, Charge) {
        let each_bytes = (part_bytes * DECODED_BYTES_PER_BYTE).max(1);
        let count = (self.limit_bytes.saturating_sub(self.held.bytes()) / each_bytes).min(most as u64);
        (count as usize, self.held.charge(count * each_bytes))
    }
}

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
