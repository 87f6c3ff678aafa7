//! Lets the searches of a large cluster share packets.
//!
//! A packet wakes a node, which costs several times as much as a frame in it. So a coordinator sends each node one
//! bundle in each *tick*, with the requests, cutoffs and probes of all its rounds (`orders`), and the node sends one
//! back (`replies`). Frames only wait here. Each round still has its own snapshot, from its own read of the log.
//!
//! Orders to one node stay in order, and so do replies: a frame that may not wait takes the earlier ones with it.

mod orders;
mod replies;

use std::mem::take;

use bytes::Bytes;
use tideline_model::NodeId;
use tideline_protocol::Frame;
use tideline_transport::{Network, encode};

pub(crate) use orders::{Seat, Ticks};
pub(crate) use replies::{Origin, Replies};

/// Frames of this size together are worth a packet of their own. It also keeps a bundle below the size for which
/// the receiver must reserve memory.
const FULL_BYTES: usize = 96 << 10;

/// The frames that wait for one peer. They are sent under their owner's lock, so that no later one overtakes them.
#[derive(Default)]
struct Bundle {
    frames: Vec<Bytes>,
    bytes: usize,
}

impl Bundle {
    fn add(&mut self, network: &dyn Network, to: NodeId, frame: Bytes) {
        if self.bytes + frame.len() > FULL_BYTES {
            self.send(network, to);
        }
        self.bytes += frame.len();
        self.frames.push(frame);
        if self.bytes > FULL_BYTES {
            self.send(network, to);
        }
    }

    /// A single frame goes as it is.
    fn send(&mut self, network: &dyn Network, to: NodeId) {
        let Self { mut frames, .. } = take(self);
        if frames.len() > 1 {
            network.send(to, encode(&Frame::Bundle(frames)));
        } else if let Some(frame) = frames.pop() {
            network.send(to, frame);
        }
    }
}

#[cfg(test)]
mod testing {
    use std::sync::Arc;

    use parking_lot::Mutex;
    use tideline_transport::{LocalHub, decode};
    use tokio::time::Instant;

    use super::*;

    pub const PEER: NodeId = NodeId(1);

    /// When each packet was sent, in milliseconds, and the first byte of each of its frames.
    pub type Sent = Arc<Mutex<Vec<(u128, Vec<u8>)>>>;

    pub fn network() -> (Arc<dyn Network>, Sent) {
        let (sent, began) = (Sent::default(), Instant::now());
        let seen = sent.clone();
        let network = LocalHub::default().join(NodeId(0)).intercepted(move |_, _, packet| {
            let frames =
                if let Some(Frame::Bundle(frames)) = decode(&packet) { frames } else { vec![packet] };
            seen.lock().push((began.elapsed().as_millis(), frames.iter().map(|frame| frame[0]).collect()));
        });
        (network, sent)
    }
}
