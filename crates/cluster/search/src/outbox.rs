//! Sends a coordinator's orders, each by its node's route, and keeps the routes up to date.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use tideline_consensus::Log;
use tideline_model::NodeId;
use tideline_protocol::{AttemptId, Frame, Multicast, Order};
use tideline_transport::{Network, encode};

use crate::routes::{Route, Routes};

pub(crate) struct Outbox {
    network: Arc<dyn Network>,
    log: Arc<Log>,
    routes: Mutex<Routes>,
}

impl Outbox {
    pub fn new(network: Arc<dyn Network>, log: Arc<Log>) -> Self {
        Self { network, log, routes: Mutex::default() }
    }

    pub fn routes(&self) -> MutexGuard<'_, Routes> {
        let mut routes = self.routes.lock();
        routes.lay_out(self.log.router().grid());
        routes
    }

    /// Whether the link to `node` is busy with earlier frames, and getting them through. A busy link to a
    /// relay doesn't count, since it says nothing of the nodes behind it.
    pub fn is_moving_backlog(&self, node: NodeId, route: Route) -> bool {
        route == Route::Direct && self.network.is_moving_backlog(node)
    }

    /// Each relay gets one frame for all like orders. A hub may hold them back for `epoch_ms`.
    pub fn send(&self, orders: impl IntoIterator<Item = (Route, NodeId, AttemptId, Order)>, epoch_ms: u8) {
        let mut multicasts = BTreeMap::<NodeId, Vec<Multicast>>::new();
        for (route, node, attempt, order) in orders {
            match route {
                Route::Direct => self.network.send(node, encode(&Frame::Order(attempt, order))),
                Route::Via(relay) => {
                    Multicast::add(multicasts.entry(relay).or_default(), node, attempt, order)
                }
            }
        }
        for (relay, multicasts) in multicasts {
            let is_hub = self.log.router().grid().hubs().contains(&relay);
            for mut multicast in multicasts {
                if is_hub {
                    multicast.epoch_ms = epoch_ms;
                }
                self.network.send(relay, encode(&Frame::Multicast(multicast)));
            }
        }
    }
}
