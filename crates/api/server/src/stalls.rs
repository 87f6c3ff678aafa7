//! Notices when the node has stood still, as in a pause, and records how far the log got meanwhile.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tideline_model::Snapshot;
use tideline_node::Node;
use tokio::time::{Instant, sleep};

const BEAT: Duration = Duration::from_millis(200);
/// No client is expected to give up on a request sooner than this.
pub const SHORTEST_STALL: Duration = Duration::from_secs(1);
/// By this long after a stall, the node has read the requests that were waiting in its sockets.
const READ_WITHIN: Duration = Duration::from_secs(5);
const STALLS_KEPT: usize = 64;
/// They reach back further than our clients repeat a request.
const ADVANCES_KEPT: usize = 2048;

pub struct Stalls(Mutex<State>);

struct State {
    /// When the node was last seen to run, and its position then.
    beat: (Instant, Snapshot),
    stalls: VecDeque<Stall>,
    /// The last beats that found a new position, the newest first.
    advances: VecDeque<(Instant, Snapshot)>,
}

struct Stall {
    ended: Instant,
    before: Snapshot,
    /// It is `None` until the node has read the log again.
    after: Option<Snapshot>,
    may_hide_a_purge: bool,
}

impl Stalls {
    pub fn new() -> Self {
        Self(Mutex::new(State {
            beat: (Instant::now(), Snapshot(0)),
            stalls: VecDeque::new(),
            advances: VecDeque::new(),
        }))
    }

    /// If the command at `position` came during a stall through which a request may have waited, the position before that.
    pub fn hiding(&self, position: Snapshot, request_read_at: Instant) -> Option<Snapshot> {
        let state = &mut *self.0.lock();
        state.beat(state.beat.1);
        let stalls = state.stalls.iter().filter(|stall| request_read_at < stall.ended + READ_WITHIN);
        stalls
            .filter(|stall| stall.before < position && stall.after.is_none_or(|after| position <= after))
            .map(|stall| stall.before)
            .min()
    }

    /// The position before the first stall that may have had a purge, and through which a request may have waited.
    pub fn before_purges(&self, request_read_at: Instant) -> Option<Snapshot> {
        let state = &mut *self.0.lock();
        state.beat(state.beat.1);
        let stalls =
            state.stalls.iter().filter(|it| it.may_hide_a_purge && request_read_at < it.ended + READ_WITHIN);
        stalls.map(|stall| stall.before).min()
    }

    /// For how long the node has surely had the command at `position`.
    pub fn age_of(&self, position: Snapshot) -> Duration {
        let first = self.0.lock().advances.iter().copied().rfind(|&(_, reached)| reached >= position);
        first.map_or(Duration::ZERO, |(at, _)| at.elapsed())
    }

    pub async fn watch(&self, node: &Node) -> ! {
        tokio::select! {
            never = self.keep_beating(node) => never,
            never = self.keep_reading(node) => never,
        }
    }

    async fn keep_beating(&self, node: &Node) -> ! {
        loop {
            let position = node.log.cluster_state().position();
            self.0.lock().beat(position);
            sleep(BEAT).await;
        }
    }

    async fn keep_reading(&self, node: &Node) -> ! {
        loop {
            sleep(BEAT).await;
            let began = Instant::now();
            let is_open = |stall: &Stall| stall.after.is_none() && stall.ended <= began;
            let is_due = self.0.lock().stalls.iter().any(is_open);
            if is_due && let Ok(cluster_state) = node.log.read_index().await {
                for stall in self.0.lock().stalls.iter_mut().filter(|stall| is_open(stall)) {
                    stall.after = Some(cluster_state.position());
                    stall.may_hide_a_purge =
                        cluster_state.collections().any(|it| it.last_purge() > stall.before);
                }
            }
        }
    }
}

impl State {
    fn beat(&mut self, position: Snapshot) {
        let now = Instant::now();
        let (last, before) = std::mem::replace(&mut self.beat, (now, position));
        if position > before {
            self.advances.push_front((now, position));
            self.advances.truncate(ADVANCES_KEPT);
        }
        if now - last > SHORTEST_STALL {
            self.stalls.push_front(Stall { ended: now, before, after: None, may_hide_a_purge: true });
            self.stalls.truncate(STALLS_KEPT);
        }
    }
}
