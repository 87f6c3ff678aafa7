//! Sends a node's small calls along the grid.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tideline_model::NodeId;
use tideline_runtime::Env;
use tideline_transport::{Network, Service};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::relay::Relay;
use crate::{Detours, ForwardedCall, Grid};

/// When a call stops waiting for its first, second and third route alone, as fractions of its timeout. The last
/// route is a direct connection, and is tried late on purpose. Otherwise a cluster that is merely slow would open
/// all the connections that the grid exists to avoid.
const HEAD_STARTS: [f64; 3] = [1.0 / 16.0, 0.5, 1.0];
/// A relay that another route has overtaken is tried second for this long. A write makes two calls to each replica,
/// and so waits for a stalled relay only once.
const SECOND_CHOICE_FOR: Duration = Duration::from_secs(2);

/// Connections are opened ahead of need once the grid has stayed the same for this long.
const GRID_SETTLES_IN: Duration = Duration::from_secs(3);
const PAUSE_BETWEEN_CONNECTIONS: Duration = Duration::from_millis(100);

/// One node's view of the grid, and its share of the relaying.
pub struct Router {
    relay: Arc<Relay>,
    detours: Arc<Detours>,
    /// A cluster of up to this many nodes uses no relays.
    direct_nodes: usize,
    /// It is replaced only when it changes, so users can compare two grids by their address.
    grid: watch::Sender<Arc<Grid>>,
    /// When each relay was last overtaken.
    overtaken: Mutex<BTreeMap<NodeId, Instant>>,
}

impl Router {
    /// Every call goes direct until [`Self::set_nodes`] names more than `direct_nodes` nodes.
    pub fn new(env: Env, network: Arc<dyn Network>, direct_nodes: usize) -> Self {
        let relay = Arc::new(Relay::new(env, network));
        Self {
            detours: Arc::new(Detours::new(relay.clone())),
            relay,
            direct_nodes,
            grid: watch::Sender::default(),
            overtaken: Mutex::default(),
        }
    }

    pub fn network(&self) -> &Arc<dyn Network> {
        &self.relay.network
    }

    pub fn detours(&self) -> &Arc<Detours> {
        &self.detours
    }

    pub fn grid(&self) -> Arc<Grid> {
        self.grid.borrow().clone()
    }

    /// How many calls this node has passed on for others since it started.
    pub fn calls_relayed(&self) -> u64 {
        self.relay.calls_relayed.load(Relaxed)
    }

    /// Lays the grid out anew. `nodes` must be in ascending order, and come with their zones.
    pub fn set_nodes(&self, nodes: &[(NodeId, &str)]) {
        *self.detours.nodes.lock() = nodes.iter().map(|&(node, _)| node).collect();
        let grid = Grid::new(self.network().me(), nodes, self.direct_nodes);
        if *self.grid() != grid {
            self.grid.send_replace(Arc::new(grid));
        }
    }

    pub fn set_silent_nodes(&self, nodes: BTreeSet<NodeId>) {
        *self.detours.silent.lock() = nodes;
    }

    /// Calls `to` along the grid, or directly if there is no grid. Returns `None` if no reply comes within `limit`.
    ///
    /// The request and the reply should each be at most about a megabyte, since they share connections with
    /// searches. The handler at the destination is not told who the caller was.
    pub async fn call(&self, to: NodeId, service: Service, request: Bytes, limit: Duration) -> Option<Bytes> {
        let grid = self.grid();
        let began = Instant::now();
        if grid.nodes().is_empty() || to == self.network().me() {
            return self.detours.call(to, service, request, limit).await.ok();
        }
        let call = ForwardedCall::new(to, service, request, limit, self.relay.env.random());
        let mut routes = Vec::from_iter(grid.relays_to(to).filter(|&relay| !self.is_silent(relay)));
        routes.sort_by_key(|relay| {
            self.overtaken.lock().get(relay).is_some_and(|at| at.elapsed() < SECOND_CHOICE_FOR)
        });
        routes.push(to);
        let mut replies = FuturesUnordered::new();
        for (&via, head_start) in routes.iter().zip(HEAD_STARTS) {
            replies.push(self.send(via, &call).map(move |reply| (via, reply)));
            let next_route_at = began + limit.mul_f64(head_start);
            if let Ok(Some((via, Some(reply)))) = timeout_at(next_route_at, replies.next()).await {
                if via != routes[0] {
                    self.overtaken.lock().insert(routes[0], Instant::now());
                }
                return Some(reply);
            }
        }
        while let Some((_, reply)) = timeout_at(began + limit, replies.next()).await.ok()? {
            if reply.is_some() {
                return reply;
            }
        }
        None
    }

    /// Calls `to` through a relay that the caller has chosen, for example to get around a broken link.
    pub async fn call_via(
        &self,
        via: NodeId,
        to: NodeId,
        service: Service,
        request: Bytes,
        limit: Duration,
    ) -> Option<Bytes> {
        self.relay.call_via(via, to, service, request, limit).await
    }

    /// Handles a forwarded call that has arrived here, whether this node is its relay or its destination.
    pub async fn handle(&self, from: NodeId, call: ForwardedCall) -> Option<Bytes> {
        self.relay.handle(from, call).await
    }

    /// Opens a connection to each neighbour whenever the grid has changed, by making the cheap call `ping`.
    ///
    /// If this were left to the first searches, all the TLS handshakes of a cluster would come at once and delay them.
    pub async fn keep_connecting<Ping: Future<Output = ()>>(&self, ping: impl Fn(NodeId) -> Ping) {
        let mut grids = self.grid.subscribe();
        grids.mark_changed();
        while grids.changed().await.is_ok() {
            while timeout(GRID_SETTLES_IN, grids.changed()).await.is_ok() {}
            for node in self.grid().neighbours().filter(|&node| !self.is_silent(node)) {
                ping(node).await;
                sleep(PAUSE_BETWEEN_CONNECTIONS).await;
            }
        }
    }

    fn is_silent(&self, node: NodeId) -> bool {
        self.detours.silent.lock().contains(&node)
    }

    /// Where the grid has no relay left, a detour may still get round a broken link.
    async fn send(&self, via: NodeId, call: &ForwardedCall) -> Option<Bytes> {
        if via != call.to {
            return self.relay.send(via, call).await;
        }
        call.decode_reply(&self.detours.call(via, Service::Log, call.encode(), call.timeout).await.ok()?)
    }
}
