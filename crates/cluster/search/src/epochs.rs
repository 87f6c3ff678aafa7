//! Holds frames back for a few milliseconds, so that those of several searches share a packet.
//!
//! A packet costs both its nodes several times as much as a frame in it. The coordinator says how long the frames
//! of an attempt may wait, which is its *epoch*, and they wait in up to three places:
//!
//! - A relay sends orders on at most once in an epoch, to all its nodes together.
//! - A node keeps its replies until it has no work left, or for half an epoch.
//! - The relay keeps those until each node that it asked for that coordinator has replied, or for half an epoch.
//!
//! Frames to one node stay in order: one that may not wait takes the earlier ones with it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tideline_model::NodeId;
use tideline_transport::Network;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

/// Frames of this size together are worth a packet of their own. It also bounds the memory that they hold.
const FULL_BYTES: usize = 32 << 10;

pub(crate) struct Epochs {
    network: Arc<dyn Network>,
    state: Mutex<State>,
    /// Signalled when the timer must be set anew.
    has_news: Notify,
}

#[derive(Default)]
struct State {
    queues: BTreeMap<NodeId, Queue>,
    /// When requests were last sent on, or next will be.
    beat: Option<Instant>,
    /// What the timer is set to.
    alarm: Option<Instant>,
    /// For each coordinator, the nodes whose replies to it are expected here.
    awaited: BTreeMap<NodeId, BTreeSet<NodeId>>,
}

struct Queue {
    frames: Vec<Bytes>,
    bytes: usize,
    due: Instant,
    /// Whether it has nothing but this node's own replies.
    is_own: bool,
}

impl Epochs {
    pub fn start(network: Arc<dyn Network>) -> Arc<Self> {
        let epochs = Arc::new(Self { network, state: Mutex::default(), has_news: Notify::new() });
        tokio::spawn(epochs.clone().keep_sending());
        epochs
    }

    pub fn me(&self) -> NodeId {
        self.network.me()
    }

    /// Sends a frame that may not wait.
    pub fn send(&self, to: NodeId, frame: Bytes) {
        if to != self.me() {
            self.release(&mut self.state.lock(), to);
        }
        self.network.send(to, frame);
    }

    /// As a relay, sends orders on. If they are requests, `asker` is the coordinator that awaits their replies.
    pub fn pass_orders(
        &self,
        asker: Option<NodeId>,
        frames: impl Iterator<Item = (NodeId, Bytes)>,
        epoch: Duration,
    ) {
        let beat = (!epoch.is_zero()).then(|| self.next_beat(epoch));
        for (to, frame) in frames {
            let Some(beat) = beat.filter(|_| to != self.me()) else {
                self.send(to, frame);
                continue;
            };
            let mut state = self.state.lock();
            if let Some(asker) = asker {
                state.awaited.entry(asker).or_default().insert(to);
            }
            self.hold(&mut state, to, frame, beat, false);
        }
    }

    /// Sends one of this node's own replies to its relay.
    pub fn reply(&self, relay: NodeId, frame: Bytes, epoch: Duration) {
        if epoch.is_zero() || relay == self.me() {
            return self.send(relay, frame);
        }
        self.hold(&mut self.state.lock(), relay, frame, Instant::now() + epoch / 2, true);
    }

    /// Says that this node has no work left, so that no further reply of its own is worth waiting for.
    pub fn fall_idle(&self) {
        self.release_all(&mut self.state.lock(), |queue| queue.is_own);
    }

    /// As a relay, sends a node's reply on. `is_last` says that the node has no more for that attempt.
    pub fn pass_reply(
        &self,
        from: NodeId,
        coordinator: NodeId,
        frame: Bytes,
        epoch: Duration,
        is_last: bool,
    ) {
        if epoch.is_zero() || coordinator == self.me() {
            return self.send(coordinator, frame);
        }
        let mut state = self.state.lock();
        self.hold(&mut state, coordinator, frame, Instant::now() + epoch / 2, false);
        let awaited = state.awaited.entry(coordinator).or_default();
        if is_last && awaited.remove(&from) && awaited.is_empty() {
            self.release(&mut state, coordinator);
        }
    }

    /// Stops waiting for a node's reply, to one coordinator or to any.
    pub fn give_up(&self, node: NodeId, coordinator: Option<NodeId>) {
        let mut state = self.state.lock();
        let concerned = state.awaited.iter_mut().filter(|(its, _)| coordinator.is_none_or(|it| it == **its));
        concerned.for_each(|(_, awaited)| _ = awaited.remove(&node));
    }

    fn next_beat(&self, epoch: Duration) -> Instant {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let beat = state.beat.map_or(now, |beat| if beat > now { beat } else { now.max(beat + epoch) });
        *state.beat.insert(beat)
    }

    fn hold(&self, state: &mut State, to: NodeId, frame: Bytes, due: Instant, is_own: bool) {
        let queue = state.queues.entry(to).or_insert(Queue { frames: Vec::new(), bytes: 0, due, is_own });
        queue.bytes += frame.len();
        queue.frames.push(frame);
        queue.due = queue.due.min(due);
        queue.is_own &= is_own;
        if queue.bytes >= FULL_BYTES {
            self.release(state, to);
        } else if state.alarm.is_none_or(|alarm| due < alarm) {
            state.alarm = Some(due);
            self.has_news.notify_one();
        }
    }

    /// The frames are sent under the lock, so that no later one can overtake them.
    fn release(&self, state: &mut State, to: NodeId) {
        let Some(queue) = state.queues.remove(&to) else { return };
        queue.frames.into_iter().for_each(|frame| self.network.send(to, frame));
        // A timer that went off for nothing would wake the node, which costs nearly as much as a packet.
        if state.queues.is_empty() && state.alarm.take().is_some() {
            self.has_news.notify_one();
        }
    }

    fn release_all(&self, state: &mut State, is_ready: impl Fn(&Queue) -> bool) {
        let ready =
            Vec::from_iter(state.queues.iter().filter(|(_, queue)| is_ready(queue)).map(|(&to, _)| to));
        ready.into_iter().for_each(|to| self.release(state, to));
    }

    async fn keep_sending(self: Arc<Self>) {
        loop {
            let alarm = {
                let (mut state, now) = (self.state.lock(), Instant::now());
                state.alarm = None;
                self.release_all(&mut state, |queue| queue.due <= now);
                state.alarm = state.queues.values().map(|queue| queue.due).min();
                state.alarm
            };
            match alarm {
                Some(alarm) => _ = timeout_at(alarm, self.has_news.notified()).await,
                None => self.has_news.notified().await,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tideline_transport::LocalHub;
    use tokio::time::sleep;

    use super::*;

    const EPOCH: Duration = Duration::from_millis(20);
    const COORDINATOR: NodeId = NodeId(9);

    /// When each frame was sent, in milliseconds, and its only byte.
    type Sent = Arc<Mutex<Vec<(u128, u8)>>>;

    fn start() -> (Arc<Epochs>, Sent) {
        let (sent, began) = (Sent::default(), Instant::now());
        let seen = sent.clone();
        let network = LocalHub::default()
            .join(NodeId(0))
            .intercepted(move |_, _, frame| seen.lock().push((began.elapsed().as_millis(), frame[0])));
        (Epochs::start(network), sent)
    }

    fn ask(epochs: &Epochs, nodes: &[u32], frame: u8) {
        epochs.pass_orders(
            Some(COORDINATOR),
            nodes.iter().map(|&node| (NodeId(node), vec![frame].into())),
            EPOCH,
        );
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_waits_only_if_another_went_within_the_epoch() {
        let (epochs, sent) = start();
        for (frame, pause_ms) in [(1, 5), (2, 5), (3, 90), (4, 50)] {
            ask(&epochs, &[1], frame);
            sleep(Duration::from_millis(pause_ms)).await;
        }
        assert_eq!(*sent.lock(), [(0, 1), (20, 2), (20, 3), (100, 4)]);
    }

    #[tokio::test(start_paused = true)]
    async fn replies_wait_for_the_last_node_but_not_for_a_silent_one() {
        for (asked, sent_at) in [(&[1, 2][..], 6), (&[1, 2, 3], 13)] {
            let (epochs, sent) = start();
            ask(&epochs, asked, 0);
            for node in [1, 2] {
                sleep(Duration::from_millis(3)).await;
                epochs.pass_reply(NodeId(node), COORDINATOR, vec![node as u8].into(), EPOCH, true);
            }
            sleep(EPOCH).await;
            assert_eq!(sent.lock()[asked.len()..], [(sent_at, 1), (sent_at, 2)]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn no_frame_overtakes_a_held_one_and_an_idle_node_holds_nothing() {
        let (epochs, sent) = start();
        epochs.reply(NodeId(1), vec![1].into(), EPOCH);
        epochs.send(NodeId(1), vec![2].into());
        epochs.reply(NodeId(1), vec![3].into(), EPOCH);
        sleep(Duration::from_millis(4)).await;
        epochs.fall_idle();
        assert_eq!(*sent.lock(), [(0, 1), (0, 2), (4, 3)]);
    }
}
