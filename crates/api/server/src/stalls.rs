//! Notices when the node has stood still, as in a pause, and records how far the log got meanwhile.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use parking_lot::Mutex;
use tideline_model::{CollectionId, Snapshot};
use tideline_node::Node;
use tokio::time::{Instant, sleep};

const BEAT: Duration = Duration::from_millis(200);
/// No client is expected to give up on a request sooner than this.
const SHORTEST_STALL: Duration = Duration::from_secs(1);
/// By this long after a stall, the node has read the requests that were waiting in its sockets.
const READ_WITHIN: Duration = Duration::from_secs(5);
/// A stall counts for a beat longer than it lasted. This is less, so it covers what a waiting request takes for earlier.
const MOMENT_AFTER_STALL: Duration = Duration::from_millis(150);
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
    /// The collections that had a purge between the two.
    purged: BTreeSet<CollectionId>,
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
        state
            .stalls_for(request_read_at)
            .filter(|stall| stall.before < position && stall.after.is_none_or(|after| position <= after))
            .map(|stall| stall.before)
            .min()
    }

    /// Whether the request has only just been read. If it may have waited before, its client may give up at any time.
    pub fn is_fresh(&self, request_read_at: Instant) -> bool {
        let age = request_read_at.elapsed();
        age <= MOMENT_AFTER_STALL
            || age <= SHORTEST_STALL && self.0.lock().stalls_for(request_read_at).next().is_none()
    }

    /// The positions before and, if known, after each stall through which a request may have waited, and in which the
    /// collection may have had a purge.
    pub fn with_purges(
        &self,
        collection: CollectionId,
        request_read_at: Instant,
    ) -> Vec<(Snapshot, Option<Snapshot>)> {
        let state = &mut *self.0.lock();
        let stalls = state.stalls_for(request_read_at);
        let stalls = stalls.filter(|stall| stall.after.is_none() || stall.purged.contains(&collection));
        stalls.map(|stall| (stall.before, stall.after)).collect()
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
            let is_open = |stall: &Stall| stall.after.is_none() && stall.ended + BEAT <= began;
            let is_due = self.0.lock().stalls.iter().any(is_open);
            if is_due && let Ok(cluster_state) = node.log.read_index().await {
                for stall in self.0.lock().stalls.iter_mut().filter(|stall| is_open(stall)) {
                    stall.after = Some(cluster_state.position());
                    let purged = cluster_state.collections().filter(|it| it.last_purge() > stall.before);
                    stall.purged = purged.map(|it| it.id).collect();
                }
            }
        }
    }
}

impl State {
    /// The stalls through which a request may have waited. One may have ended since the last beat.
    fn stalls_for(&mut self, request_read_at: Instant) -> impl Iterator<Item = &Stall> {
        self.beat(self.beat.1);
        self.stalls.iter().filter(move |stall| request_read_at < stall.ended + READ_WITHIN)
    }

    fn beat(&mut self, position: Snapshot) {
        let now = Instant::now();
        let (last, before) = std::mem::replace(&mut self.beat, (now, position));
        if position > before {
            self.advances.push_front((now, position));
            self.advances.truncate(ADVANCES_KEPT);
        }
        if now - last > SHORTEST_STALL {
            self.stalls.push_front(Stall { ended: now, before, after: None, purged: BTreeSet::new() });
            self.stalls.truncate(STALLS_KEPT);
        }
    }
}
