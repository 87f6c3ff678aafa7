//! Takes calls and frames round a broken link, below the code that sends them.
//!
//! A link that is in use is checked every few seconds, and as soon as a call on it is slow or fails. If a ping gets
//! through a third node before one gets through directly, all traffic to that peer takes that *detour*, until a
//! direct ping works again. A wrong verdict costs only time, since any message may be late or repeated.
//!
//! A wrong MTU loses only large packets. So a link whose calls fail or stay slow must also pass a large ping, and so
//! must one that has a detour.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{Either, join_all, ready, select, select_ok};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tideline_model::NodeId;
use tideline_transport::{Handler, Network, NoReply, Service, decode, encode};
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep, timeout};

use crate::link::{CHECK_INTERVAL, Link, LinkState, Route};
use crate::relay::Relay;
use crate::tunnel::{Message, PIECE_BYTES, Tunnel};

/// A call waits this long before its link is checked, and a direct ping this long before relays are tried too.
const PATIENCE: Duration = Duration::from_millis(250);
const PING_TIMEOUT: Duration = Duration::from_secs(2);
/// It fills even a jumbo frame.
const LARGE_PING_BYTES: usize = 10_000;
/// A large ping shares its connection with writes, so it gets longer before relays are tried too.
const LARGE_PING_PATIENCE: Duration = Duration::from_secs(1);
/// How many relays one check tries. The next one draws others.
const RELAYS_TRIED: usize = 3;

pub struct Detours {
    tunnel: Tunnel,
    is_allowed: AtomicBool,
    has_large_pings: AtomicBool,
    pub(crate) nodes: Mutex<Vec<NodeId>>,
    /// The nodes that are not chosen as relays, because nothing has been heard of them lately.
    pub(crate) silent: Mutex<BTreeSet<NodeId>>,
    links: Mutex<BTreeMap<NodeId, Arc<Link>>>,
}

impl Detours {
    pub(crate) fn new(relay: Arc<Relay>) -> Self {
        let (is_allowed, has_large_pings, nodes, silent, links) = Default::default();
        Self { tunnel: Tunnel::new(relay), is_allowed, has_large_pings, nodes, silent, links }
    }

    /// Until this is called everything goes direct, because nodes below cluster version 7 lack [`Service::Detour`].
    pub fn allow(&self) {
        self.is_allowed.store(true, Relaxed);
    }

    /// Nodes below cluster version 8 answer no large ping.
    pub fn allow_large_pings(&self) {
        self.has_large_pings.store(true, Relaxed);
    }

    /// A network that takes these detours. It must be made on the node's runtime.
    pub fn network(self: &Arc<Self>) -> Arc<dyn Network> {
        tokio::spawn(self.clone().keep_checking_detours());
        Arc::new(DetouredNetwork { detours: self.clone(), runtime: Handle::current() })
    }

    /// Even an unused detour must end when it is no longer needed, or the next request would depend on its relay.
    async fn keep_checking_detours(self: Arc<Self>) {
        loop {
            sleep(CHECK_INTERVAL).await;
            let check = async |peer| Some(self.check(peer, &*self.link(peer)?, Instant::now()).await);
            join_all(self.broken_links().into_iter().map(check)).await;
        }
    }

    /// The peers that are reached through a relay.
    pub fn broken_links(&self) -> Vec<NodeId> {
        let links = self.links.lock().clone();
        links
            .into_iter()
            .filter(|(_, link)| link.state.lock().route.relay().is_some())
            .map(|it| it.0)
            .collect()
    }

    /// Answers a call to [`Service::Detour`]. What has reached its destination goes to `handler`.
    pub async fn handle(&self, handler: Arc<dyn Handler>, from: NodeId, request: Bytes) -> Option<Bytes> {
        if request.is_empty() {
            return Some(request);
        }
        match decode(&request)? {
            Message::Forward(call) => {
                // Whoever would get no answer to a ping of its own gets none through a relay.
                if let Some(caller) = call.caller() {
                    handler.call(caller, Service::Detour, Bytes::new()).await?;
                }
                self.tunnel.relay.handle(from, call).await
            }
            Message::Piece(piece) => self.tunnel.receive(handler, piece).await,
            Message::LargePing(padding) => Some(padding),
            Message::Frames { from, via, frames } => {
                // The replies probably need the same way back, and should not wait for a check.
                if let Some(link) = self.link(from)
                    && let mut state = link.state.lock()
                    && (state.route == Route::Unknown || state.route == Route::Direct && state.is_stale())
                {
                    state.route = Route::Via(via);
                }
                frames.into_iter().for_each(|frame| handler.frame(from, frame));
                Some(Bytes::new())
            }
        }
    }

    /// Has the link checked at its next use. Returns whether its frames go direct, so that they may have been lost.
    pub fn note_lost_stream(&self, peer: NodeId) -> bool {
        let Some(link) = self.link(peer) else { return true };
        let mut state = link.state.lock();
        if state.route == Route::Direct {
            state.known_at = None;
        }
        state.route.relay().is_none()
    }

    fn direct(&self) -> &dyn Network {
        &*self.tunnel.relay.network
    }

    /// The link to `to`, unless there can be no way round it.
    fn link(&self, to: NodeId) -> Option<Arc<Link>> {
        let may_detour =
            self.is_allowed.load(Relaxed) && to != self.direct().me() && self.nodes.lock().len() > 2;
        may_detour.then(|| self.links.lock().entry(to).or_default().clone())
    }

    pub(crate) async fn call(
        &self,
        to: NodeId,
        service: Service,
        request: Bytes,
        limit: Duration,
    ) -> Result<Bytes, NoReply> {
        let Some(link) = self.link(to) else { return self.direct().call(to, service, request, limit).await };
        let (began, relay) = (Instant::now(), link.state.lock().route.relay());
        let call_by = |relay| self.call_by(relay, to, &link, service, request.clone(), limit).boxed();
        let by_any_route = async {
            match select(call_by(relay), self.other_route(to, &link, relay, began).boxed()).await {
                Either::Left((Ok(reply), _)) => Ok(reply),
                Either::Left((Err(failure), search)) => {
                    drop(search);
                    match self.check_closely(to, &link, Instant::now()).await {
                        route if is_other(route, relay) => {
                            call_by(route.relay()).await.or(Err(NoReply::Lost))
                        }
                        _ => Err(failure),
                    }
                }
                Either::Right((other, first)) => {
                    let either = select_ok([first, call_by(other)]).await;
                    either.map(|(reply, _)| reply).or(Err(NoReply::Lost))
                }
            }
        };
        timeout(limit, by_any_route).await.unwrap_or(Err(NoReply::Lost))
    }

    async fn call_by(
        &self,
        relay: Option<NodeId>,
        to: NodeId,
        link: &Link,
        service: Service,
        request: Bytes,
        limit: Duration,
    ) -> Result<Bytes, NoReply> {
        if let Some(via) = relay {
            return self
                .tunnel
                .send_in_pieces(via, to, Some(service), request, limit)
                .await
                .ok_or(NoReply::Lost);
        }
        let reply = self.direct().call(to, service, request, limit).await;
        reply.inspect(|_| self.learn(to, link, Route::Direct))
    }

    /// Waits until a check finds another way than the one that a call has taken, and returns its relay.
    async fn other_route(
        &self,
        to: NodeId,
        link: &Link,
        taken: Option<NodeId>,
        began: Instant,
    ) -> Option<NodeId> {
        let (mut since, mut pause) = (began, PATIENCE);
        loop {
            sleep(pause).await;
            let route = match pause == PATIENCE {
                true => self.check(to, link, since).await,
                false => self.check_closely(to, link, since).await,
            };
            if is_other(route, taken) {
                return route.relay();
            }
            (since, pause) = (Instant::now(), CHECK_INTERVAL);
        }
    }

    /// Returns the route as it is known after the time `since`. A peer that is down is not looked for at every call.
    async fn check(&self, to: NodeId, link: &Link, since: Instant) -> Route {
        let known = || {
            let state = link.state.lock();
            let stands = state.known_at > Some(since) || state.route == Route::Unknown && !state.is_stale();
            stands.then_some(state.route)
        };
        if self.silent.lock().contains(&to) {
            self.learn(to, link, Route::Unknown);
        }
        if let Some(route) = known() {
            return route;
        }
        let _turn = link.check.lock().await;
        if let Some(route) = known() {
            return route;
        }
        let last_relay = link.state.lock().route.relay();
        let is_large = last_relay.is_some() && self.has_large_pings.load(Relaxed);
        let route = self.find_route(to, last_relay, is_large).await;
        self.learn(to, link, route);
        route
    }

    /// Like [`Self::check`], but a link that passes small packets is also tried with large ones.
    async fn check_closely(&self, to: NodeId, link: &Link, since: Instant) -> Route {
        let route = self.check(to, link, since).await;
        if route != Route::Direct || !self.has_large_pings.load(Relaxed) {
            return route;
        }
        let _turn = link.check.lock().await;
        if link.state.lock().tried_large_at.is_none_or(|at| at.elapsed() >= CHECK_INTERVAL) {
            if let route @ Route::Via(_) = self.find_route(to, None, true).await {
                self.learn(to, link, route);
            }
            link.state.lock().tried_large_at = Some(Instant::now());
        }
        link.state.lock().route
    }

    fn learn(&self, peer: NodeId, link: &Link, route: Route) {
        let mut state = link.state.lock();
        match (state.route, route) {
            (Route::Via(_), Route::Direct) => tracing::info!(%peer, "the direct link to a peer works again"),
            (Route::Direct | Route::Unknown, Route::Via(relay)) => {
                tracing::info!(%peer, %relay, "a peer answers only through another node")
            }
            _ => {}
        }
        state.learn(route);
    }

    async fn find_route(&self, to: NodeId, last_relay: Option<NodeId>, is_large: bool) -> Route {
        let (request, patience) = &match is_large {
            true => (encode(&Message::LargePing(vec![0; LARGE_PING_BYTES].into())), LARGE_PING_PATIENCE),
            false => (Bytes::new(), PATIENCE),
        };
        let ping = self.direct().call(to, Service::Detour, request.clone(), PING_TIMEOUT);
        let mut direct = pin!(ping.map(|reply| reply.ok().map(|_| Route::Direct)));
        let direct = match timeout(*patience, &mut direct).await {
            Ok(Some(route)) => return route,
            // A ping may be waiting behind frames that are getting through.
            _ if self.direct().is_moving_backlog(to) => return Route::Direct,
            Ok(None) => None,
            Err(_) => Some(direct.left_future()),
        };
        let ping_via = |via| async move {
            let reply =
                self.tunnel.relay.call_via(via, to, Service::Detour, request.clone(), PING_TIMEOUT).await;
            reply.map(|_| Route::Via(via))
        };
        let relayed = self.relays_to_try(to, last_relay).into_iter().map(|via| ping_via(via).right_future());
        let pings = FuturesUnordered::from_iter(direct.into_iter().chain(relayed));
        pings.filter_map(ready).next().await.unwrap_or(Route::Unknown)
    }

    fn relays_to_try(&self, to: NodeId, last_relay: Option<NodeId>) -> Vec<NodeId> {
        let unfit = [to, self.direct().me()].into_iter().chain(last_relay).chain(self.broken_links());
        let unfit = BTreeSet::from_iter(unfit.chain(self.silent.lock().iter().copied()));
        let mut others = Vec::from_iter(self.nodes.lock().iter().copied().filter(|it| !unfit.contains(it)));
        let mut relays = Vec::from_iter(last_relay);
        while relays.len() < RELAYS_TRIED && !others.is_empty() {
            relays.push(others.swap_remove(self.tunnel.relay.env.random() as usize % others.len()));
        }
        relays
    }

    fn check_if_stale(
        self: &Arc<Self>,
        to: NodeId,
        link: &Arc<Link>,
        state: &mut LinkState,
        runtime: &Handle,
    ) {
        if !state.is_stale() || std::mem::replace(&mut state.is_being_checked, true) {
            return;
        }
        let (detours, link) = (self.clone(), link.clone());
        runtime.spawn(async move {
            detours.check(to, &link, Instant::now()).await;
            let mut state = link.state.lock();
            state.is_being_checked = false;
            detours.start_draining(to, &link, &mut state, &Handle::current());
        });
    }

    fn start_draining(
        self: &Arc<Self>,
        to: NodeId,
        link: &Arc<Link>,
        state: &mut LinkState,
        runtime: &Handle,
    ) {
        if !std::mem::replace(&mut state.is_being_drained, true) {
            runtime.spawn(self.clone().drain(to, link.clone()));
        }
    }

    /// Sends the queued frames in order, or drops them if there is no detour. After a failure it looks for another.
    async fn drain(self: Arc<Self>, to: NodeId, link: Arc<Link>) {
        loop {
            let (via, frames) = {
                let mut state = link.state.lock();
                let via = state.route.relay();
                let frames = state.take(if via.is_some() { PIECE_BYTES } else { usize::MAX });
                state.is_being_drained = via.is_some() && !frames.is_empty();
                let Some(via) = via.filter(|_| state.is_being_drained) else { return };
                (via, frames)
            };
            let began = Instant::now();
            let sent = match &frames[..] {
                [large] if large.len() > PIECE_BYTES => {
                    self.tunnel.send_in_pieces(via, to, None, large.clone(), PING_TIMEOUT).left_future()
                }
                _ => self.tunnel.send_frames(via, to, frames).right_future(),
            };
            if sent.await.is_none() {
                self.check(to, &link, began).await;
            }
        }
    }
}

fn is_other(route: Route, taken: Option<NodeId>) -> bool {
    route != Route::Unknown && route.relay() != taken
}

struct DetouredNetwork {
    detours: Arc<Detours>,
    /// Frames are also sent from threads that belong to no runtime.
    runtime: Handle,
}

#[async_trait]
impl Network for DetouredNetwork {
    fn me(&self) -> NodeId {
        self.detours.direct().me()
    }

    fn introduce(&self, node: NodeId, address: &str) {
        self.detours.direct().introduce(node, address);
    }

    async fn call(
        &self,
        to: NodeId,
        service: Service,
        request: Bytes,
        limit: Duration,
    ) -> Result<Bytes, NoReply> {
        self.detours.call(to, service, request, limit).await
    }

    fn send(&self, to: NodeId, frame: Bytes) {
        if let Some(link) = self.detours.link(to) {
            let mut state = link.state.lock();
            self.detours.check_if_stale(to, &link, &mut state, &self.runtime);
            state.queue(&frame);
            if state.route.relay().is_some() {
                return self.detours.start_draining(to, &link, &mut state, &self.runtime);
            }
        }
        self.detours.direct().send(to, frame);
    }

    fn is_moving_backlog(&self, peer: NodeId) -> bool {
        self.detours.direct().is_moving_backlog(peer)
    }
}
