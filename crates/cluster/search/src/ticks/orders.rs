//! The coordinator's end: it decides when a tick is due.
//!
//! A tick is due once half of the rounds under way have orders waiting. So one or two rounds never wait, and the more
//! there are, the more share a packet. The wait is a small part of a round's time at any rate of searches, and grows
//! as busy nodes make rounds longer. A tick is also due if there has been none for the longest time allowed.

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tideline_model::NodeId;
use tideline_transport::Network;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use super::Bundle;

pub(crate) struct Ticks {
    network: Arc<dyn Network>,
    longest: Duration,
    state: Mutex<State>,
    has_waiting_orders: Notify,
}

struct State {
    bundles: BTreeMap<NodeId, Bundle>,
    /// How many rounds have a seat, and how many have added orders to the next tick.
    seated: usize,
    waiting: usize,
    /// The number of the next tick, and the time from which it need not wait for more rounds.
    number: u64,
    due: Instant,
}

/// Held by each round under way whose orders go in ticks.
pub(crate) struct Seat<'a> {
    ticks: &'a Ticks,
    /// The number of the last tick that it has added orders to.
    last_tick: Option<u64>,
}

impl Ticks {
    pub fn start(network: Arc<dyn Network>, longest: Duration) -> Arc<Self> {
        let state = State { bundles: BTreeMap::new(), seated: 0, waiting: 0, number: 0, due: Instant::now() };
        let ticks =
            Arc::new(Self { network, longest, state: Mutex::new(state), has_waiting_orders: Notify::new() });
        tokio::spawn(ticks.clone().keep_ticking());
        ticks
    }

    pub fn seat(&self) -> Seat<'_> {
        self.state.lock().seated += 1;
        Seat { ticks: self, last_tick: None }
    }

    /// Sends an order that may not wait.
    pub fn send_now(&self, to: NodeId, frame: Bytes) {
        if let Some(bundle) = self.state.lock().bundles.get_mut(&to) {
            bundle.add(&*self.network, to, frame);
            return bundle.send(&*self.network, to);
        }
        self.network.send(to, frame);
    }

    fn tick_if_due(&self, state: &mut State) {
        let now = Instant::now();
        if state.waiting > 0 && (2 * state.waiting >= state.seated || now >= state.due) {
            take(&mut state.bundles).into_iter().for_each(|(to, mut it)| it.send(&*self.network, to));
            (state.waiting, state.number, state.due) = (0, state.number + 1, now + self.longest);
        }
    }

    async fn keep_ticking(self: Arc<Self>) {
        loop {
            let due = {
                let mut state = self.state.lock();
                self.tick_if_due(&mut state);
                (state.waiting > 0).then_some(state.due)
            };
            match due {
                Some(due) => sleep_until(due).await,
                None => self.has_waiting_orders.notified().await,
            }
        }
    }
}

impl Seat<'_> {
    /// Adds orders to the next tick, and returns whether they have to wait for it.
    pub fn send(&mut self, mut orders: Vec<(NodeId, Bytes)>) -> bool {
        let Ticks { network, state, has_waiting_orders, .. } = self.ticks;
        let own = Vec::from_iter(orders.extract_if(.., |(to, _)| *to == network.me()));
        let mut state = state.lock();
        orders.into_iter().for_each(|(to, it)| state.bundles.entry(to).or_default().add(&**network, to, it));
        state.waiting += usize::from(self.last_tick.replace(state.number) != Some(state.number));
        self.ticks.tick_if_due(&mut state);
        let waiting = state.waiting;
        drop(state);
        if waiting == 1 {
            has_waiting_orders.notify_one();
        }
        own.into_iter().for_each(|(me, frame)| network.send(me, frame));
        waiting > 0
    }
}

impl Drop for Seat<'_> {
    fn drop(&mut self) {
        let mut state = self.ticks.state.lock();
        state.seated -= 1;
        self.ticks.tick_if_due(&mut state);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;
    use crate::ticks::FULL_BYTES;
    use crate::ticks::testing::{PEER, network};

    const LONGEST: Duration = Duration::from_millis(40);

    /// Each step is a round, the order that it sends, and the milliseconds until the next step.
    async fn packets(rounds: usize, steps: &[(usize, u8, u64)]) -> Vec<(u128, Vec<u8>)> {
        let (network, sent) = network();
        let ticks = Ticks::start(network, LONGEST);
        let mut seats = Vec::from_iter((0..rounds).map(|_| ticks.seat()));
        for &(round, order, pause_ms) in steps {
            seats[round].send(vec![(PEER, vec![order].into())]);
            sleep(Duration::from_millis(pause_ms)).await;
        }
        sent.lock().clone()
    }

    #[tokio::test(start_paused = true)]
    async fn two_rounds_never_wait() {
        let sent = packets(2, &[(0, 1, 1), (1, 2, 1), (0, 3, 1)]).await;
        assert_eq!(sent, [(0, vec![1]), (1, vec![2]), (2, vec![3])]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_tick_comes_after_a_pause_or_with_half_of_the_rounds_or_in_the_longest_time() {
        let steps = [(0, 1, 1), (1, 2, 1), (1, 3, 1), (2, 4, 1), (3, 5, 1), (4, 6, 99), (5, 7, 1)];
        let expected = [(0, vec![1]), (4, vec![2, 3, 4, 5]), (44, vec![6]), (104, vec![7])];
        assert_eq!(packets(6, &steps).await, expected);
    }

    #[tokio::test(start_paused = true)]
    async fn no_order_overtakes_one_that_waits_and_a_large_one_goes_alone() {
        let (network, sent) = network();
        let ticks = Ticks::start(network, LONGEST);
        let mut seats = Vec::from_iter((0..9).map(|_| ticks.seat()));
        let mut send = |order, bytes| seats[0].send(vec![(PEER, vec![order; bytes].into())]);
        assert_eq!([send(1, 1), send(2, 1)], [false, true]);
        ticks.send_now(PEER, vec![3].into());
        send(4, 1);
        send(5, FULL_BYTES + 1);
        assert_eq!(*sent.lock(), [vec![1], vec![2, 3], vec![4], vec![5]].map(|frames| (0, frames)));
    }
}
