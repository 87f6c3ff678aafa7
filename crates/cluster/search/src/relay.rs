//! Passes frames on between coordinators and the nodes that they ask. A relay keeps nothing of a
//! search, so one that fails only loses frames. `routes` chooses it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tideline_model::NodeId;
use tideline_protocol::{Frame, Multicast};
use tideline_transport::{Network, encode};
use tokio::time::Instant;

use crate::routes::Route;

/// A coordinator that still waits for anything has renewed its leases well within this time.
const USER_MEMORY: Duration = Duration::from_secs(5);

/// Where a frame came from, and so where its reply goes.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    pub node: NodeId,
    pub route: Route,
}

pub(crate) struct Relay {
    network: Arc<dyn Network>,
    /// When each coordinator last sent orders through this node.
    users: Mutex<BTreeMap<NodeId, Instant>>,
}

impl Origin {
    pub fn reply(self, network: &dyn Network, frame: &Frame) {
        match self.route {
            Route::Direct => network.send(self.node, encode(frame)),
            Route::Via(relay) => network.send(relay, relayed(network.me(), self.node, frame)),
        }
    }
}

impl Relay {
    pub fn new(network: Arc<dyn Network>) -> Self {
        Self { network, users: Mutex::default() }
    }

    pub fn multicast(&self, coordinator: NodeId, multicast: Multicast) {
        self.users.lock().insert(coordinator, Instant::now());
        for (node, attempt, order) in multicast.into_orders() {
            self.network.send(node, relayed(coordinator, node, &Frame::Order(attempt, order)));
        }
    }

    /// Forwards a frame. It is copied, since it would otherwise keep its whole batch in memory while it waits.
    pub fn pass(&self, to: NodeId, frame: &[u8]) {
        self.network.send(to, Bytes::copy_from_slice(frame));
    }

    /// Tells the coordinators that use this relay that `peer` is unreachable, so that they don't wait for it.
    pub fn link_lost(&self, peer: NodeId) {
        let mut users = self.users.lock();
        users.retain(|&user, used_at| user != peer && used_at.elapsed() < USER_MEMORY);
        let to_tell = Vec::from_iter(users.keys().copied());
        drop(users);
        to_tell.into_iter().for_each(|user| self.network.send(user, encode(&Frame::Unreachable(peer))));
    }
}

fn relayed(from: NodeId, to: NodeId, frame: &Frame) -> Bytes {
    [encode(&Frame::Relayed { from, to }), encode(frame)].concat().into()
}
