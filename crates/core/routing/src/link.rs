//! What a node knows of its link to one peer, and the frames that wait for a way there.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tideline_model::NodeId;
use tokio::time::Instant;

/// What is known of a link that is in use is never much older than this.
pub(crate) const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// A queue that holds this much drops further frames, as any network may.
const MAX_QUEUED_BYTES: usize = 64 << 20;
/// During a check, frames that have gone direct are kept up to this size, to be repeated if the link proves broken.
const MAX_KEPT_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Route {
    #[default]
    Direct,
    Via(NodeId),
    /// Nothing has reached the peer, so it is probably down. Messages go direct.
    Unknown,
}

impl Route {
    pub fn relay(self) -> Option<NodeId> {
        if let Self::Via(relay) = self { Some(relay) } else { None }
    }
}

#[derive(Default)]
pub(crate) struct Link {
    pub state: Mutex<LinkState>,
    /// Held during a check, whose result all who wait for it share.
    pub check: tokio::sync::Mutex<()>,
}

#[derive(Default)]
pub(crate) struct LinkState {
    pub route: Route,
    pub known_at: Option<Instant>,
    /// When the last check with a large ping ended.
    pub tried_large_at: Option<Instant>,
    /// Whether a task is making the periodic check.
    pub is_being_checked: bool,
    /// Whether a task is sending the queue through a relay.
    pub is_being_drained: bool,
    queue: VecDeque<Bytes>,
    queued_bytes: usize,
}

impl LinkState {
    pub fn is_stale(&self) -> bool {
        self.known_at.is_none_or(|at| at.elapsed() >= CHECK_INTERVAL)
    }

    pub fn learn(&mut self, route: Route) {
        (self.route, self.known_at) = (route, Some(Instant::now()));
    }

    /// Queues the frame if it has to go through a relay, or may have to.
    pub fn queue(&mut self, frame: &Bytes) {
        let is_wanted = match self.route {
            Route::Via(_) => self.queued_bytes < MAX_QUEUED_BYTES,
            _ => self.is_being_checked && self.queued_bytes + frame.len() <= MAX_KEPT_BYTES,
        };
        if is_wanted {
            self.queued_bytes += frame.len();
            self.queue.push_back(frame.clone());
        }
    }

    /// Takes the first frame, and as many more as make no more than `bytes` with it.
    pub fn take(&mut self, bytes: usize) -> Vec<Bytes> {
        let (mut frames, mut taken) = (Vec::new(), 0);
        while let Some(frame) = self.queue.pop_front_if(|it| frames.is_empty() || taken + it.len() <= bytes) {
            taken += frame.len();
            frames.push(frame);
        }
        self.queued_bytes -= taken;
        frames
    }
}
