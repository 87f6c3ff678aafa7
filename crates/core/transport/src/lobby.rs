//! Bounds the memory of all connections to a port that have not yet proved who they are.
//!
//! A fixed number of places would let strangers take them all and keep everyone else out. So a
//! newcomer always gets in, and the address that holds the most loses its oldest connection.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

const LOOK_EVERY: Duration = Duration::from_millis(5);

/// The connections of one port that have shown no key or certificate.
pub struct Lobby {
    limit_bytes: u64,
    seats: Mutex<Seats>,
}

#[derive(Default)]
struct Seats {
    entered: u64,
    bytes: u64,
    by_address: BTreeMap<IpAddr, Party>,
}

/// The connections from one address, in the order in which they came.
#[derive(Default)]
struct Party {
    bytes: u64,
    guests: BTreeMap<u64, Guest>,
}

struct Guest {
    bytes: u64,
    since: Instant,
    evicted: CancellationToken,
}

/// One connection's place in the lobby, until it leaves or this is dropped.
pub struct Seat {
    lobby: Arc<Lobby>,
    address: IpAddr,
    number: u64,
    evicted: CancellationToken,
}

impl Lobby {
    pub fn new(limit_bytes: u64) -> Arc<Self> {
        Arc::new(Self { limit_bytes, seats: Mutex::default() })
    }

    /// Waits while a newcomer of `bytes` would evict a connection that is younger than `age`.
    pub async fn wait_for_room(&self, bytes: u64, age: Duration) {
        let must_wait = |seats: &Seats| {
            seats.bytes + bytes > self.limit_bytes
                && seats.next_to_evict().is_some_and(|(_, _, guest)| guest.since.elapsed() < age)
        };
        while must_wait(&self.seats.lock()) {
            sleep(LOOK_EVERY).await;
        }
    }

    /// Seats a connection that is taken to hold `bytes`, and evicts others if there is no room.
    pub fn enter(self: &Arc<Self>, address: IpAddr, bytes: u64) -> Seat {
        let evicted = CancellationToken::new();
        let mut seats = self.seats.lock();
        seats.shrink_to(self.limit_bytes.saturating_sub(bytes));
        seats.entered += 1;
        seats.bytes += bytes;
        let number = seats.entered;
        let party = seats.by_address.entry(address).or_default();
        party.bytes += bytes;
        party.guests.insert(number, Guest { bytes, since: Instant::now(), evicted: evicted.clone() });
        Seat { lobby: self.clone(), address, number, evicted }
    }
}

impl Seats {
    fn next_to_evict(&self) -> Option<(IpAddr, u64, &Guest)> {
        let oldest = self.by_address.iter().filter_map(|(&address, party)| {
            party.guests.first_key_value().map(|(&number, guest)| (party.bytes, (address, number, guest)))
        });
        oldest.max_by_key(|&(bytes, (_, number, _))| (bytes, u64::MAX - number)).map(|(_, next)| next)
    }

    fn shrink_to(&mut self, limit_bytes: u64) {
        while self.bytes > limit_bytes
            && let Some((address, number, guest)) = self.next_to_evict()
        {
            guest.evicted.cancel();
            self.remove(address, number);
        }
    }

    fn remove(&mut self, address: IpAddr, number: u64) {
        let Some(party) = self.by_address.get_mut(&address) else { return };
        let Some(guest) = party.guests.remove(&number) else { return };
        party.bytes -= guest.bytes;
        self.bytes -= guest.bytes;
        if party.guests.is_empty() {
            self.by_address.remove(&address);
        }
    }
}

impl Seat {
    /// Resolves if the connection has lost its seat, and must be closed.
    pub fn evicted(&self) -> impl Future<Output = ()> + use<> {
        self.evicted.clone().cancelled_owned()
    }

    pub fn bytes(&self) -> u64 {
        let seats = self.lobby.seats.lock();
        let guest = seats.by_address.get(&self.address).and_then(|party| party.guests.get(&self.number));
        guest.map_or(0, |guest| guest.bytes)
    }

    /// Adds to what the connection is taken to hold. That may evict it or others.
    pub fn grow(&self, bytes: u64) {
        let mut seats = self.lobby.seats.lock();
        let Some(party) = seats.by_address.get_mut(&self.address) else { return };
        let Some(guest) = party.guests.get_mut(&self.number) else { return };
        guest.bytes += bytes;
        party.bytes += bytes;
        seats.bytes += bytes;
        seats.shrink_to(self.lobby.limit_bytes);
    }

    /// Gives the seat up, because the connection has proved who it is.
    pub fn leave(&self) {
        self.lobby.seats.lock().remove(self.address, self.number);
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.leave();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_flood_from_one_address_evicts_only_its_own_oldest_connections() {
        let lobby = Lobby::new(100);
        let peer = lobby.enter([10, 0, 0, 1].into(), 10);
        let flood = Vec::from_iter((0..1000).map(|_| lobby.enter([10, 0, 0, 2].into(), 10)));
        let seated = || flood.iter().filter(|seat| !seat.evicted.is_cancelled()).count();
        assert_eq!(seated(), 9);
        flood[999].grow(40);
        assert_eq!(seated(), 5);
        assert!(!peer.evicted.is_cancelled() && !flood[999].evicted.is_cancelled());
        drop((peer, flood));
        assert_eq!(lobby.seats.lock().bytes, 0);
    }
}
