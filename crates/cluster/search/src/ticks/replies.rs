//! The node's end: it keeps the replies to a coordinator's bundles until all their work is done, or until the next
//! bundle has woken it anyway. It has no timer of its own, since that would wake it once more.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tideline_model::NodeId;
use tideline_protocol::{Frame, Reply};
use tideline_transport::{Network, encode};

use super::Bundle;
use crate::own_frames::OwnFrames;

/// Where a frame came from, and so how its replies go.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    pub node: NodeId,
    pub is_bundled: bool,
}

pub(crate) struct Replies {
    network: Arc<dyn Network>,
    own: OwnFrames,
    /// Has the coordinators for which some [`Hold`] exists.
    held: Mutex<BTreeMap<NodeId, Held>>,
}

#[derive(Default)]
struct Held {
    bundle: Bundle,
    holds: usize,
}

/// Stands for work whose replies are still to come, and which those that are ready may wait for.
pub(crate) struct Hold {
    replies: Arc<Replies>,
    coordinator: NodeId,
}

impl Origin {
    pub fn direct(node: NodeId) -> Self {
        Self { node, is_bundled: false }
    }
}

impl Replies {
    pub fn new(network: Arc<dyn Network>, own: OwnFrames) -> Arc<Self> {
        Arc::new(Self { network, own, held: Mutex::default() })
    }

    pub fn hold(self: &Arc<Self>, coordinator: NodeId) -> Hold {
        self.held.lock().entry(coordinator).or_default().holds += 1;
        Hold { replies: self.clone(), coordinator }
    }

    pub fn send(&self, to: Origin, frame: Frame) {
        let Some(frame) = self.own.take(to.node, frame) else { return };
        // A refusal starts an exchange of its own, which the round would then wait for.
        let may_wait = to.is_bundled && !matches!(frame, Frame::Reply(_, Reply::Refused(..)));
        self.send_encoded(to.node, encode(&frame), may_wait);
    }

    fn send_encoded(&self, to: NodeId, frame: Bytes, may_wait: bool) {
        if let Some(Held { bundle, .. }) = self.held.lock().get_mut(&to) {
            bundle.add(&*self.network, to, frame);
            if !may_wait {
                bundle.send(&*self.network, to);
            }
            return;
        }
        self.network.send(to, frame);
    }

    pub fn release(&self, coordinator: NodeId) {
        if let Some(held) = self.held.lock().get_mut(&coordinator) {
            held.bundle.send(&*self.network, coordinator);
        }
    }

    /// Call it now and then while any attempt is running, in case that no further bundle comes.
    pub fn release_all(&self) {
        self.held.lock().iter_mut().for_each(|(&to, held)| held.bundle.send(&*self.network, to));
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        let mut all = self.replies.held.lock();
        let held = all.get_mut(&self.coordinator).expect("it stays until its last hold is dropped");
        held.holds -= 1;
        if held.holds == 0 {
            held.bundle.send(&*self.replies.network, self.coordinator);
            all.remove(&self.coordinator);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ticks::testing::{PEER, network};

    #[tokio::test(start_paused = true)]
    async fn replies_wait_only_for_work_under_way_and_none_overtakes_another() {
        let (network, sent) = network();
        let replies = Replies::new(network, OwnFrames::default());
        let send = |reply, may_wait| replies.send_encoded(PEER, vec![reply].into(), may_wait);
        send(1, true);
        let [first, second] = [(); 2].map(|()| replies.hold(PEER));
        send(2, true);
        send(3, false);
        send(4, true);
        replies.release(PEER);
        send(5, true);
        drop(first);
        send(6, true);
        drop(second);
        assert_eq!(*sent.lock(), [vec![1], vec![2, 3], vec![4], vec![5, 6]].map(|frames| (0, frames)));
    }
}
