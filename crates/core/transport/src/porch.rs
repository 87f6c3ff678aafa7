//! Where accepted connections wait for a seat in the [`Lobby`].
//!
//! Only so many newcomers fit in the lobby, and an idle one keeps its seat for its whole grace. If the
//! others waited in the kernel, they would be accepted in order, and each would wait for all the idle ones
//! before it. So all are accepted at once, and wait here, where they have no buffers. One that has sent
//! nothing needs no seat. The others are seated by a fair share for each address, and the newest first.
//!
//! In a flood, newcomers can't each have their grace, or most would never be read. So once many have used it
//! to show no key, each new one takes the place of an old one at once.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use crate::lobby::{CANDIDATES, count, first_to_go};
use crate::{Lobby, Seat};

const LOOK_EVERY: Duration = Duration::from_millis(5);
/// The most that a waiting connection holds, with its task.
const WAITER_BYTES: u64 = 2 << 10;
/// The seats of newcomers may take so many eighths of the lobby, which leaves room for what they send.
const NEWCOMERS_EIGHTHS: u64 = 4;
/// One more eighth is kept for addresses that have no newcomer.
const FIRST_COMERS_EIGHTHS: u64 = 5;
/// Fewer silent connections than this are no flood. So many more come before a client's turn to be sent away.
const LEAST_FLOOD: usize = 4 * CANDIDATES;

/// The connections of one port that have been accepted, and have no seat yet.
pub struct Porch {
    lobby: Arc<Lobby>,
    seat_bytes: u64,
    most_waiters: usize,
    waiters: Mutex<Waiters>,
}

#[derive(Default)]
struct Waiters {
    entered: u64,
    /// Those that have sent nothing, in the order in which they came.
    silent: BTreeMap<u64, Waiter>,
    /// Those that need a seat, in the order in which they began to send.
    asking: BTreeMap<u64, Waiter>,
    /// Whether a task is seating them.
    is_served: bool,
    /// How many idle ones have been closed without a break, and when the last was.
    dismissed: Option<(usize, Instant)>,
}

struct Waiter {
    address: IpAddr,
    came: Instant,
    /// Dropping this sends the connection away.
    seat: oneshot::Sender<Seat>,
}

/// One connection's place on the porch, until it is seated or this is dropped.
pub struct Ticket {
    porch: Arc<Porch>,
    number: u64,
    seat: oneshot::Receiver<Seat>,
}

impl Porch {
    /// Waiting connections may hold `limit_bytes` together, and each gets a seat of `seat_bytes`.
    pub fn new(limit_bytes: u64, lobby: Arc<Lobby>, seat_bytes: u64) -> Arc<Self> {
        let most_waiters = (limit_bytes / WAITER_BYTES).max(1) as usize;
        Arc::new(Self { lobby, seat_bytes, most_waiters, waiters: Mutex::default() })
    }

    /// Takes a connection in. It has to wait only while the porch is full of others that are not known to be idle.
    pub async fn enter(self: &Arc<Self>, address: IpAddr) -> Ticket {
        while self.waiters.lock().len() >= self.most_waiters && !self.send_one_away() {
            sleep(LOOK_EVERY).await;
        }
        let (sender, seat) = oneshot::channel();
        let mut waiters = self.waiters.lock();
        let number = waiters.next_number();
        waiters.silent.insert(number, Waiter { address, came: Instant::now(), seat: sender });
        Ticket { porch: self.clone(), number, seat }
    }

    /// Closes one connection, here or in the lobby, if some have had their time and have shown no key.
    pub fn make_way(&self) {
        if !self.send_one_away() {
            let mut waiters = self.waiters.lock();
            if self.lobby.evict_oldest(waiters.is_flood(self.lobby.grace)) {
                waiters.note_dismissal(self.lobby.grace);
            }
        }
    }

    /// Makes room on the porch. Those that need a seat keep waiting unless the lobby is filling with idle
    /// connections. Otherwise they are a burst of honest clients, whose turn will come.
    fn send_one_away(&self) -> bool {
        let (mut waiters, grace) = (self.waiters.lock(), self.lobby.grace);
        if waiters.remove_silent(grace) {
            return true;
        }
        let is_overdue = waiters.asking.values().next().is_some_and(|oldest| oldest.came.elapsed() >= grace);
        if !waiters.is_flood(grace) && is_overdue && self.has_many_idle_guests() {
            waiters.dismissed = Some((LEAST_FLOOD, Instant::now()));
        }
        waiters.is_flood(grace) && self.displace_for_oldest(&mut waiters)
    }

    fn has_many_idle_guests(&self) -> bool {
        let newcomers_bytes = self.lobby.newcomers().len() as u64 * self.seat_bytes;
        self.lobby.bytes().saturating_sub(newcomers_bytes) > self.lobby.limit_bytes / 4
    }

    /// Returns whether any needed a seat.
    fn displace_for_oldest(&self, waiters: &mut Waiters) -> bool {
        waiters.asking.pop_first().map(|(_, oldest)| self.displace_for(oldest, waiters)).is_some()
    }

    /// Seats a connection in the place of an older one, although that may not have had its grace.
    fn displace_for(&self, waiter: Waiter, waiters: &mut Waiters) {
        while !self.has_free_seat() && self.lobby.evict_oldest(true) {
            waiters.note_dismissal(self.lobby.grace);
        }
        self.seat(waiter);
    }

    fn has_free_seat(&self) -> bool {
        self.lobby.bytes() <= self.lobby.limit_bytes / 8 * NEWCOMERS_EIGHTHS
    }

    /// Whether so many newcomers leave room for one more, if they may take `eighths` of the lobby.
    fn has_room(&self, newcomers: usize, eighths: u64) -> bool {
        newcomers as u64 * self.seat_bytes <= self.lobby.limit_bytes / 8 * eighths
    }

    /// Puts a silent connection among those that need a seat, and returns its new number.
    fn ask(self: &Arc<Self>, number: u64) -> u64 {
        let mut waiters = self.waiters.lock();
        let Some(waiter) = waiters.silent.remove(&number) else { return number };
        if waiters.is_flood(self.lobby.grace) || !waiters.is_served && self.has_free_seat() {
            self.displace_for_oldest(&mut waiters);
            self.displace_for(waiter, &mut waiters);
            return number;
        }
        let number = waiters.next_number();
        waiters.asking.insert(number, Waiter { came: Instant::now(), ..waiter });
        if !std::mem::replace(&mut waiters.is_served, true) {
            tokio::spawn(self.clone().keep_seating());
        }
        number
    }

    async fn keep_seating(self: Arc<Self>) {
        while self.seat_those_that_fit() {
            sleep(LOOK_EVERY).await;
        }
    }

    /// Returns whether some still need a seat.
    fn seat_those_that_fit(&self) -> bool {
        let mut waiters = self.waiters.lock();
        let newcomers = self.lobby.newcomers();
        for (seated, (ahead, Reverse(number))) in (newcomers.len()..).zip(waiters.in_turn(&newcomers)) {
            if !self.has_room(seated, if ahead == 0 { FIRST_COMERS_EIGHTHS } else { NEWCOMERS_EIGHTHS }) {
                break;
            }
            self.seat(waiters.asking.remove(&number).expect("it was listed under this lock"));
        }
        waiters.is_served = !waiters.asking.is_empty();
        waiters.is_served
    }

    fn seat(&self, waiter: Waiter) {
        _ = waiter.seat.send(self.lobby.enter(waiter.address, self.seat_bytes));
    }
}

impl Waiters {
    fn len(&self) -> usize {
        self.silent.len() + self.asking.len()
    }

    fn next_number(&mut self) -> u64 {
        self.entered += 1;
        self.entered
    }

    /// If each silent one had its `grace`, a flood would fill the kernel's backlog, which drops clients too. So they
    /// lose it once many have stayed silent through theirs, as a burst of slow clients doesn't.
    fn remove_silent(&mut self, grace: Duration) -> bool {
        let is_flood = self.silent.len() >= LEAST_FLOOD && self.dismissals(grace) >= self.silent.len() / 4;
        let overdue = self.silent.iter().take_while(|(_, waiter)| is_flood || waiter.came.elapsed() >= grace);
        let Some(number) = first_to_go(overdue.map(|(&number, waiter)| (number, waiter.address))) else {
            return false;
        };
        self.silent.remove(&number);
        self.note_dismissal(grace);
        true
    }

    fn dismissals(&self, grace: Duration) -> usize {
        self.dismissed.filter(|(_, at)| at.elapsed() < grace).map_or(0, |(count, _)| count)
    }

    fn note_dismissal(&mut self, grace: Duration) {
        self.dismissed = Some((self.dismissals(grace) + 1, Instant::now()));
    }

    fn is_flood(&self, grace: Duration) -> bool {
        self.dismissals(grace) >= LEAST_FLOOD
    }

    /// Those that need a seat, in the order of their turns, each with how many of its address are ahead of it.
    fn in_turn(&self, newcomers: &[IpAddr]) -> Vec<(usize, Reverse<u64>)> {
        let mut counts = count(newcomers.iter().copied());
        let mut turns = Vec::from_iter(self.asking.iter().rev().map(|(&number, waiter)| {
            let count = counts.entry(waiter.address).or_default();
            *count += 1;
            (*count - 1, Reverse(number))
        }));
        turns.sort_unstable();
        turns
    }
}

impl Ticket {
    /// Waits for the connection's first bytes, and then for a seat. Returns `None` if it must be closed instead.
    pub async fn seat(mut self, first_bytes: impl Future) -> Option<Seat> {
        tokio::select! {
            biased;
            _ = &mut self.seat => return None,
            _ = first_bytes => self.number = self.porch.ask(self.number),
        }
        (&mut self.seat).await.ok()
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let mut waiters = self.porch.waiters.lock();
        waiters.silent.remove(&self.number);
        waiters.asking.remove(&self.number);
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use tokio::sync::mpsc;
    use tokio::task::JoinSet;

    use super::*;

    const GRACE: Duration = Duration::from_secs(1);
    const CLIENT: [u8; 4] = [10, 0, 0, 1];
    const OTHER: [u8; 4] = [10, 0, 0, 2];

    /// A porch for so many connections, before a lobby of 100 seats.
    fn porch_for(connections: u64) -> Arc<Porch> {
        Porch::new(connections * WAITER_BYTES, Lobby::new(1000, GRACE), 10)
    }

    /// How long a client waits for its seat behind 600 idle connections, which may have sent a byte each.
    async fn wait_behind_idle(
        porch: Arc<Porch>,
        address: impl Fn(u16) -> [u8; 4],
        have_sent: bool,
    ) -> Duration {
        let (began, mut idle) = (Instant::now(), JoinSet::new());
        for number in 0..600 {
            let ticket = porch.enter(address(number).into()).await;
            idle.spawn(ticket.seat(async move {
                if !have_sent {
                    pending().await
                }
            }));
            tokio::task::yield_now().await;
            assert!(porch.waiters.lock().len() <= porch.most_waiters && porch.lobby.bytes() <= 1000);
        }
        assert!(porch.enter(CLIENT.into()).await.seat(ready(())).await.is_some());
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn idle_connections_from_one_address_hold_up_no_client_from_another() {
        for have_sent in [false, true] {
            let waited = wait_behind_idle(porch_for(1000), |_| OTHER, have_sent).await;
            assert!(waited <= LOOK_EVERY, "the client waited {waited:?} to be accepted");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_passes_idle_connections_from_its_own_address_or_from_many() {
        for address in [|_| CLIENT, |number: u16| [10, 1, (number >> 8) as u8, number as u8]] {
            assert_eq!(wait_behind_idle(porch_for(1000), address, false).await, Duration::ZERO);
            assert!(wait_behind_idle(porch_for(1000), address, true).await <= GRACE + LOOK_EVERY);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn idle_connections_that_fill_the_porch_make_way() {
        for have_sent in [false, true] {
            assert!(wait_behind_idle(porch_for(400), |_| OTHER, have_sent).await < 2 * GRACE);
        }
    }

    /// Opens connections from ever new addresses, at twice the rate at which a porch of 400 becomes overdue.
    /// Those that aren't accepted wait in a backlog as long as the porch, which drops any further ones.
    /// Returns how many of 20 clients among them were dropped, and how many were accepted and sent away.
    async fn clients_lost_in_flood(have_sent: bool) -> (usize, usize) {
        let (porch, mut dropped, mut clients) = (porch_for(400), 0, Vec::new());
        let (backlog, mut accepted) = mpsc::channel::<(u32, Option<oneshot::Sender<()>>)>(400);
        tokio::spawn(async move {
            while let Some((address, client)) = accepted.recv().await {
                let ticket = porch.enter(address.to_be_bytes().into()).await;
                tokio::spawn(async move {
                    let first_bytes = sleep(GRACE * if have_sent || client.is_some() { 0 } else { 100 });
                    match (ticket.seat(first_bytes).await, client) {
                        (Some(_), Some(client)) => _ = client.send(()),
                        (Some(seat), None) => seat.evicted().await,
                        (None, _) => {}
                    }
                });
            }
        });
        for number in 0..8000 {
            let (served, client) = (number % 400 == 250).then(oneshot::channel).unzip();
            match backlog.try_send((number, served)) {
                Ok(()) => clients.extend(client),
                Err(_) => dropped += usize::from(client.is_some()),
            }
            if number % 4 == 3 {
                sleep(LOOK_EVERY).await;
            }
        }
        let mut sent_away = 0;
        for client in clients {
            sent_away += usize::from(client.await.is_err());
        }
        (dropped, sent_away)
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_silent_connections_keeps_no_client_out() {
        let (dropped, sent_away) = clients_lost_in_flood(false).await;
        assert_eq!(sent_away, 0);
        assert!(dropped == 0, "{dropped} clients were not accepted");
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_single_bytes_from_many_addresses_sends_no_client_away() {
        let (_, sent_away) = clients_lost_in_flood(true).await;
        assert!(sent_away == 0, "{sent_away} clients were sent away");
    }

    /// The porch and the lobby are those of a node of 256 MiB, and 20,000 strangers come each second. The client
    /// takes 50 ms to show its key, as a TLS handshake may.
    #[tokio::test(start_paused = true)]
    #[should_panic = "a known issue"]
    async fn a_fast_flood_leaves_a_client_the_time_for_its_handshake() {
        let porch = Porch::new(8 << 20, Lobby::new(16 << 20, GRACE), 64 << 10);
        let flooded = porch.clone();
        tokio::spawn(async move {
            for number in 0..u32::MAX {
                let ticket = flooded.enter(number.to_be_bytes().into()).await;
                tokio::spawn(async {
                    if let Some(seat) = ticket.seat(ready(())).await {
                        seat.evicted().await;
                    }
                });
                if number % 20 == 19 {
                    sleep(Duration::from_millis(1)).await;
                }
            }
        });
        sleep(3 * GRACE).await;
        let seat = porch.enter(CLIENT.into()).await.seat(ready(())).await.unwrap();
        let is_evicted = tokio::time::timeout(Duration::from_millis(50), seat.evicted()).await.is_ok();
        assert!(!is_evicted, "a known issue: see README.md");
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_porch_looks_only_at_its_oldest_connections_to_make_way() {
        let (porch, mut tickets) = (porch_for(1000), Vec::new());
        for number in 0..1000 {
            let address = if number < CANDIDATES { [10, 1, 0, number as u8] } else { OTHER };
            tickets.push(porch.enter(address.into()).await);
        }
        let _newest = porch.enter(CLIENT.into()).await;
        assert!(tickets.remove(0).seat(ready(())).await.is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_of_slow_clients_that_is_larger_than_the_porch_loses_none() {
        let (porch, mut clients) = (porch_for(400), JoinSet::new());
        for _ in 0..2000 {
            let ticket = porch.enter(CLIENT.into()).await;
            clients.spawn(async {
                let Some(seat) = ticket.seat(sleep(GRACE / 2)).await else { return false };
                tokio::time::timeout(GRACE / 2, seat.evicted()).await.is_err()
            });
        }
        assert!(clients.join_all().await.into_iter().all(|was_served| was_served));
    }
}
