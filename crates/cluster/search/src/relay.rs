//! Passes frames on between coordinators and the nodes that they ask. No search depends on
//! what a relay keeps, so one that fails only loses frames. `routes` chooses it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tideline_model::NodeId;
use tideline_protocol::{Frame, Multicast, Order, Reply};
use tideline_transport::encode;
use tokio::time::Instant;

use crate::epochs::Epochs;
use crate::routes::Route;

/// A coordinator that still waits for anything has renewed its leases well within this time.
const USER_MEMORY: Duration = Duration::from_secs(5);
/// A reply may wait for its attempt's age divided by this, up to the limit.
const AGE_PER_EPOCH: u32 = 8;
const LONGEST_REPLY_EPOCH: Duration = Duration::from_millis(40);

/// Where a frame came from, and so where its reply goes.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    pub node: NodeId,
    pub route: Route,
    /// How long the replies may wait for others.
    pub epoch_ms: u8,
}

pub(crate) struct Relay {
    epochs: Arc<Epochs>,
    /// When each coordinator last sent orders through this node.
    users: Mutex<BTreeMap<NodeId, Instant>>,
}

impl Origin {
    pub fn direct(node: NodeId) -> Self {
        Self { node, route: Route::Direct, epoch_ms: 0 }
    }

    /// The origin for a reply to an attempt of this age. Long scans end at scattered times, so their replies meet
    /// only if they wait longer, which they can afford.
    pub fn after(self, age: Duration) -> Self {
        let affordable = (age / AGE_PER_EPOCH).min(LONGEST_REPLY_EPOCH).as_millis() as u8;
        Self { epoch_ms: if self.epoch_ms == 0 { 0 } else { self.epoch_ms.max(affordable) }, ..self }
    }

    /// Sends a frame, which may first wait for others if its kind allows that.
    pub fn reply(self, epochs: &Epochs, frame: &Frame) {
        let Route::Via(relay) = self.route else { return epochs.send(self.node, encode(frame)) };
        let (epoch_ms, is_last) = match frame {
            Frame::Batch(..) | Frame::Reply(_, Reply::Ended(..) | Reply::Answer(..)) => (self.epoch_ms, true),
            Frame::Reply(_, Reply::Spent(_) | Reply::Hits(..) | Reply::Progress(..) | Reply::Running(_)) => {
                (self.epoch_ms, false)
            }
            // A refusal starts an exchange of its own, which the round would then wait for.
            _ => (0, false),
        };
        let is_last = is_last && epoch_ms > 0;
        let header = Frame::Relayed { from: epochs.me(), to: self.node, epoch_ms, is_last };
        epochs.reply(relay, encode_both(&header, frame), duration(epoch_ms));
    }
}

impl Relay {
    pub fn new(epochs: Arc<Epochs>) -> Self {
        Self { epochs, users: Mutex::default() }
    }

    pub fn multicast(&self, coordinator: NodeId, multicast: Multicast) {
        self.users.lock().insert(coordinator, Instant::now());
        let epoch_ms = multicast.epoch_ms;
        let asker = matches!(multicast.order, Order::Ask(_)).then_some(coordinator);
        let frames = multicast.into_orders().map(|(to, attempt, order)| {
            if order == Order::Cancel {
                self.epochs.give_up(to, Some(coordinator));
            }
            let header = Frame::Relayed { from: coordinator, to, epoch_ms, is_last: false };
            (to, encode_both(&header, &Frame::Order(attempt, order)))
        });
        self.epochs.pass_orders(asker, frames, duration(epoch_ms));
    }

    /// Forwards a frame. It is copied, since it would otherwise keep its whole batch in memory while it waits.
    pub fn pass(&self, from: NodeId, to: NodeId, frame: &[u8], epoch_ms: u8, is_last: bool) {
        self.epochs.pass_reply(from, to, Bytes::copy_from_slice(frame), duration(epoch_ms), is_last);
    }

    /// Tells the coordinators that use this relay that `peer` is unreachable, so that they don't wait for it.
    pub fn link_lost(&self, peer: NodeId) {
        self.epochs.give_up(peer, None);
        let mut users = self.users.lock();
        users.retain(|&user, used_at| user != peer && used_at.elapsed() < USER_MEMORY);
        let to_tell = Vec::from_iter(users.keys().copied());
        drop(users);
        to_tell.into_iter().for_each(|user| self.epochs.send(user, encode(&Frame::Unreachable(peer))));
    }
}

fn duration(epoch_ms: u8) -> Duration {
    Duration::from_millis(epoch_ms.into())
}

fn encode_both(header: &Frame, frame: &Frame) -> Bytes {
    [encode(header), encode(frame)].concat().into()
}
