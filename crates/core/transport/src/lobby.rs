//! Bounds the memory of all connections to a port that have not yet proved who they are.
//!
//! A fixed number of places would let strangers take them all and keep everyone else out. So a
//! newcomer always gets in, and the address that holds the most loses its largest connection.
//!
//! A burst of honest clients must not evict its own members. So what counts against newcomers is only
//! what they have sent, and a [`Porch`](crate::Porch) lets them fill only a part of the lobby.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// The connection that makes way is chosen among so many of the oldest. That is done for each new connection
/// of a flood, and a look at all would keep the others locked out.
pub(crate) const CANDIDATES: usize = 64;

/// The connections of one port that have shown no key or certificate.
pub struct Lobby {
    pub(crate) limit_bytes: u64,
    /// For how long a connection is a newcomer.
    pub(crate) grace: Duration,
    seats: Mutex<Seats>,
}

#[derive(Default)]
struct Seats {
    entered: u64,
    bytes: u64,
    /// In the order in which they came.
    guests: BTreeMap<u64, Guest>,
}

struct Guest {
    address: IpAddr,
    seat_bytes: u64,
    /// What it has been charged on top of its seat.
    grown_bytes: u64,
    is_new_until: Instant,
    evicted: CancellationToken,
}

/// One connection's place in the lobby, until it leaves or this is dropped.
pub struct Seat {
    lobby: Arc<Lobby>,
    number: u64,
    evicted: CancellationToken,
}

impl Lobby {
    pub fn new(limit_bytes: u64, grace: Duration) -> Arc<Self> {
        Arc::new(Self { limit_bytes, grace, seats: Mutex::default() })
    }

    /// What all its connections are taken to hold.
    pub(crate) fn bytes(&self) -> u64 {
        self.seats.lock().bytes
    }

    /// The address of each connection that is still a newcomer.
    pub(crate) fn newcomers(&self) -> Vec<IpAddr> {
        let (seats, now) = (self.seats.lock(), Instant::now());
        let newcomers = seats.guests.values().rev().take_while(|guest| now < guest.is_new_until);
        newcomers.map(|guest| guest.address).collect()
    }

    /// Evicts one of the oldest connections, and returns whether there was one.
    pub(crate) fn evict_oldest(&self, may_be_new: bool) -> bool {
        let (mut seats, now) = (self.seats.lock(), Instant::now());
        let oldest = seats.guests.iter().take_while(|(_, guest)| may_be_new || now >= guest.is_new_until);
        let chosen = first_to_go(oldest.map(|(&number, guest)| (number, guest.address)));
        chosen.and_then(|number| seats.remove(number)).map(|guest| guest.evicted.cancel()).is_some()
    }

    /// Seats a connection that is taken to hold `seat_bytes`, and evicts others if there is no room.
    pub fn enter(self: &Arc<Self>, address: IpAddr, seat_bytes: u64) -> Seat {
        let evicted = CancellationToken::new();
        let mut seats = self.seats.lock();
        seats.shrink_to(self.limit_bytes.saturating_sub(seat_bytes));
        seats.entered += 1;
        seats.bytes += seat_bytes;
        let (number, is_new_until) = (seats.entered, Instant::now() + self.grace);
        let guest = Guest { address, seat_bytes, grown_bytes: 0, is_new_until, evicted: evicted.clone() };
        seats.guests.insert(number, guest);
        Seat { lobby: self.clone(), number, evicted }
    }
}

/// Of the first few of these numbered connections, the address with the most loses its oldest.
pub(crate) fn first_to_go(oldest_first: impl Iterator<Item = (u64, IpAddr)> + Clone) -> Option<u64> {
    let candidates = oldest_first.take(CANDIDATES);
    let counts = count(candidates.clone().map(|(_, address)| address));
    candidates.max_by_key(|(number, address)| (counts[address], Reverse(*number))).map(|(number, _)| number)
}

pub(crate) fn count(addresses: impl Iterator<Item = IpAddr>) -> BTreeMap<IpAddr, usize> {
    let mut counts = BTreeMap::new();
    addresses.for_each(|address| *counts.entry(address).or_default() += 1);
    counts
}

impl Guest {
    fn bytes(&self) -> u64 {
        self.seat_bytes + self.grown_bytes
    }

    /// What counts against it when some connection has to go.
    fn blame(&self, now: Instant) -> u64 {
        if now < self.is_new_until { self.grown_bytes } else { self.bytes() }
    }
}

impl Seats {
    /// Of equals, the oldest goes first.
    fn next_to_evict(&self) -> Option<u64> {
        let now = Instant::now();
        let mut by_address = BTreeMap::<IpAddr, u64>::new();
        self.guests.values().for_each(|it| *by_address.entry(it.address).or_default() += it.blame(now));
        let ranked = self.guests.iter().map(|(&n, it)| (by_address[&it.address], it.blame(now), Reverse(n)));
        ranked.max().map(|(_, _, Reverse(number))| number)
    }

    fn shrink_to(&mut self, limit_bytes: u64) {
        while self.bytes > limit_bytes
            && let Some(guest) = self.next_to_evict().and_then(|number| self.remove(number))
        {
            guest.evicted.cancel();
        }
    }

    fn remove(&mut self, number: u64) -> Option<Guest> {
        self.guests.remove(&number).inspect(|guest| self.bytes -= guest.bytes())
    }
}

impl Seat {
    /// Resolves if the connection has lost its seat, and must be closed.
    pub fn evicted(&self) -> impl Future<Output = ()> + use<> {
        self.evicted.clone().cancelled_owned()
    }

    pub fn bytes(&self) -> u64 {
        self.lobby.seats.lock().guests.get(&self.number).map_or(0, Guest::bytes)
    }

    /// Adds to what the connection is taken to hold. That may evict it or others.
    pub fn grow(&self, bytes: u64) {
        let mut seats = self.lobby.seats.lock();
        let Some(guest) = seats.guests.get_mut(&self.number) else { return };
        guest.grown_bytes += bytes;
        seats.bytes += bytes;
        seats.shrink_to(self.lobby.limit_bytes);
    }

    /// Takes back some of what it has grown by.
    pub fn shrink(&self, bytes: u64) {
        let mut seats = self.lobby.seats.lock();
        let Some(guest) = seats.guests.get_mut(&self.number) else { return };
        let bytes = bytes.min(guest.grown_bytes);
        guest.grown_bytes -= bytes;
        seats.bytes -= bytes;
    }

    /// Gives the seat up, because the connection has proved who it is.
    pub fn leave(&self) {
        self.lobby.seats.lock().remove(self.number);
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.leave();
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test]
    async fn a_flood_from_one_address_evicts_only_its_own_oldest_connections() {
        let lobby = Lobby::new(100, Duration::ZERO);
        let peer = lobby.enter([10, 0, 0, 1].into(), 10);
        let flood = Vec::from_iter((0..1000).map(|_| lobby.enter([10, 0, 0, 2].into(), 10)));
        let seated = || flood.iter().filter(|seat| !seat.evicted.is_cancelled()).count();
        assert_eq!(seated(), 9);
        assert!(flood[990].evicted.is_cancelled() && !flood[991].evicted.is_cancelled());
        flood[999].grow(40);
        assert_eq!((seated(), lobby.seats.lock().bytes), (8, 90));
        assert!(!peer.evicted.is_cancelled() && flood[999].evicted.is_cancelled());
        drop((peer, flood));
        assert_eq!(lobby.seats.lock().bytes, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn newcomers_outlast_idle_connections_and_a_greedy_one_from_their_own_address() {
        let lobby = Lobby::new(1000, Duration::from_secs(1));
        let _idle = Vec::from_iter((0..100).map(|host| lobby.enter([10, 0, 1, host].into(), 10)));
        sleep(Duration::from_secs(1)).await;
        let burst = Vec::from_iter((0..50).map(|_| lobby.enter([10, 0, 0, 1].into(), 10)));
        burst[..9].iter().for_each(|seat| seat.grow(1));
        let greedy = lobby.enter([10, 0, 0, 1].into(), 10);
        (0..1000).for_each(|_| greedy.grow(1));
        assert!(greedy.evicted.is_cancelled() && burst.iter().all(|seat| !seat.evicted.is_cancelled()));
    }
}
