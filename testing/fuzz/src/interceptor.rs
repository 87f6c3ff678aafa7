//! Records the frames that a node sends, and can deliver a forged reply ahead of each real one.

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use tideline_model::NodeId;
use tideline_protocol::{Frame, Reply};
use tideline_transport::{LocalNetwork, Network, decode, encode};

const FRAMES_KEPT: usize = 150;

#[derive(Default)]
pub struct Interceptor {
    frames: Mutex<Vec<Bytes>>,
    forged_reply: Mutex<Option<Reply>>,
}

impl Interceptor {
    pub fn take_frames(&self) -> Vec<Bytes> {
        std::mem::take(&mut self.frames.lock())
    }

    /// While this is set, it is delivered just ahead of each real reply.
    pub fn forged_reply(&self) -> MutexGuard<'_, Option<Reply>> {
        self.forged_reply.lock()
    }

    pub fn deliver(&self, network: &LocalNetwork, to: NodeId, frame: Bytes) {
        let forged = self.forged_reply().clone();
        if let (Some(mut forged), Some(Frame::Reply(attempt, _))) = (forged, decode(&frame)) {
            if let Reply::Ended(_, _, ending) = &mut forged {
                ending.attempt = attempt;
            }
            network.send(to, encode(&Frame::Reply(attempt, forged)));
        }
        network.send(to, frame.clone());
        let mut frames = self.frames.lock();
        frames.push(frame);
        frames.truncate(FRAMES_KEPT);
    }
}
