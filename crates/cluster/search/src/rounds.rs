//! Drives the coordinator's state machines with frames and ticks.

use std::collections::BTreeMap;
use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tideline_consensus::Log;
use tideline_model::{CutoffChange, Error, ErrorCode, Held, NodeId, Result, Room};
use tideline_protocol::{
    AttemptFault, AttemptId, Gather, Hedge, Order, Reply, ReplyBatch, Round, RoundId, RoundPlan, ShardTarget,
    Spent, TICK,
};
use tideline_scheduler::{Phase, RequestContext};
use tideline_state::Collection;
use tideline_transport::Network;
use tokio::sync::mpsc;
use tokio::time::{Instant, MissedTickBehavior, interval_at, timeout};

use crate::accounting::{client_of, explain_round};
use crate::backups::Backups;
use crate::choice::{Holders, Strategy};
use crate::crowding::Crowding;
use crate::health::Peers;
use crate::outbox::Outbox;
use crate::retry_budget::RetryBudget;
use crate::routes::Route;
use crate::stragglers::Stragglers;
use crate::trace::Trace;

/// A frame that finds its round's inbox full is lost, like any other.
const INBOX_EVENTS: usize = 65_536;
const EVENTS_A_STEP: usize = 256;
const CHECK_LIMIT: Duration = Duration::from_secs(2);
/// A node that was asked alone gets at least this long before a second replica is asked too.
const LEAST_WAIT_FOR_LONE_NODE: Duration = Duration::from_secs(1);
/// A reply is held this many times: as it came, and decoded. The first is soon dropped, which leaves
/// room for what is made of the second.
const REPLY_COPIES: usize = 2;
/// What a hit takes beside its id while it is proved, fused and answered.
const HIT_BYTES: usize = 128;

enum Event {
    Reply {
        from: NodeId,
        attempt: AttemptId,
        reply: Reply,
        bytes: usize,
    },
    Batch {
        from: NodeId,
        attempt: AttemptId,
        batch: ReplyBatch,
        bytes: usize,
    },
    /// The last link of that route to the node broke.
    Unreachable(NodeId, Route),
    RelayLost(NodeId),
    /// There was no memory for a reply.
    NoRoom(Error),
    /// The node had no memory for the attempt's request.
    RequestRefused(NodeId, AttemptId, Error),
}

/// Where a round's replies wait, and the memory that they have taken.
struct Inbox {
    events: mpsc::Sender<Event>,
    held: Held,
}

/// The rounds that this node coordinates.
pub(crate) struct Rounds {
    boot_id: u64,
    begun: AtomicU64,
    me: NodeId,
    outbox: Outbox,
    log: Arc<Log>,
    peers: Peers,
    /// No scan begins early before this time.
    pub early_from: Mutex<Instant>,
    budget: RetryBudget,
    nodes_per_backup: usize,
    crowding: Mutex<Crowding>,
    inboxes: Mutex<BTreeMap<RoundId, Inbox>>,
}

/// A round under way. Dropping it cancels whatever it still waits for.
struct Running<'a, R: Round> {
    rounds: &'a Rounds,
    trace: &'a Trace,
    stragglers: Stragglers<'a>,
    round: R,
    /// One for each attempt. All frames of an attempt take one route, so a probe's answer can't overtake an ending.
    paths: Vec<Path>,
    context: Arc<RequestContext>,
    began: Instant,
    /// When it came to know its snapshot. Any time before that counts as a wait for the log.
    confirmed_at: Instant,
    /// How long its first requests may have waited, or `None` if it asked too few nodes for that to be considered.
    epoch_ms: Option<u8>,
    /// The times of the attempt that ended last.
    last_spent: Spent,
    /// `None` if this round sends no backup requests, or has already decided about them.
    backups: Option<Backups>,
    has_backed_up_lone_node: bool,
    /// The memory of the requests that it has sent, each of which has a copy of the task.
    held: Held,
    /// Set once memory was lacking, which ends the round.
    shortage: Option<Error>,
}

struct Path {
    node: NodeId,
    /// `None` once it has broken.
    route: Option<Route>,
}

impl Rounds {
    /// `boot_id` tells this start of the node from all others.
    pub fn new(
        boot_id: u64,
        network: Arc<dyn Network>,
        log: Arc<Log>,
        nodes_per_backup: usize,
        longest_epoch: Duration,
    ) -> Self {
        Self {
            boot_id,
            begun: AtomicU64::new(0),
            me: network.me(),
            outbox: Outbox::new(network, log.clone()),
            log,
            peers: Peers::default(),
            early_from: Mutex::new(Instant::now()),
            budget: RetryBudget::default(),
            nodes_per_backup,
            crowding: Mutex::new(Crowding::new(longest_epoch, Instant::now())),
            inboxes: Mutex::default(),
        }
    }

    pub fn new_id(&self) -> RoundId {
        RoundId { boot_id: self.boot_id, number: self.begun.fetch_add(1, Ordering::Relaxed) }
    }

    /// Puts each target's healthiest and least loaded replica first. Returns the nodes to [check](Self::check).
    pub fn prefer_replicas(
        &self,
        targets: &mut [ShardTarget],
        strategy: Strategy,
        is_overloaded: bool,
        random: u64,
    ) -> Vec<NodeId> {
        let holders = Holders::of(targets);
        let seems_alive = |node| self.log.seems_alive(node);
        let (statuses, to_check) = self.peers.statuses(&holders.nodes, seems_alive, is_overloaded, random);
        holders.choose(targets, &statuses, strategy, self.me, random);
        self.avoid_relays_that_are_down();
        self.probe(&to_check);
        to_check
    }

    fn avoid_relays_that_are_down(&self) {
        let is_down = |&relay: &NodeId| self.peers.is_silent(relay) || !self.log.seems_alive(relay);
        let grid = self.log.router().grid();
        let down = grid.neighbours().chain(grid.hubs().iter().copied()).filter(is_down).collect();
        self.outbox.routes().set_relays_down(down);
    }

    /// Learns whether a node that has failed is fit for searches, by a round that no search waits for.
    /// That it answers probes says little: it may be rejoining, or have seconds of writes to catch up with.
    pub async fn check(self: Arc<Self>, node: NodeId, plan: RoundPlan) {
        if !self.peers.await_probe_reply(node).await {
            return self.peers.checked(node, None);
        }
        if !self.peers.has_open_circuit(node) {
            return self.peers.checked(node, Some(Duration::ZERO));
        }
        // Asking a slow node again would tell nothing, and add to its queue.
        let trace = Trace { tolerates_slow_nodes: true, ..Trace::default() };
        let began = Instant::now();
        let answers =
            timeout(CHECK_LIMIT, self.run(&trace, &Room::default(), Gather::new(plan), Strategy::FewNodes))
                .await;
        self.peers.checked(node, matches!(answers, Ok(Ok(_))).then(|| began.elapsed()));
    }

    /// Sends the probes that no search waits for: to those of `nodes` that are silent, and along routes that failed.
    fn probe(&self, nodes: &[NodeId]) {
        let silent = Vec::from_iter(nodes.iter().copied().filter(|&node| self.peers.is_silent(node)));
        let mut routes = self.outbox.routes();
        let now = Instant::now();
        let [trial, nobodys] = [self.new_id(), self.new_id()].map(|round| AttemptId { round, number: 0 });
        let trials =
            routes.trials(trial.round, now).into_iter().filter(|&(node, _)| self.log.seems_alive(node));
        let mut probes = Vec::from_iter(trials.map(|(node, route)| (route, node, trial, Order::Probe)));
        for node in silent {
            routes.still_silent(node, now);
            probes.push((routes.route_to(node), node, nobodys, Order::Probe));
        }
        drop(routes);
        self.outbox.send(probes, 0);
    }

    /// Counts a request from another coordinator.
    pub fn note_request(&self) {
        self.crowding.lock().note_request(Instant::now());
    }

    /// The epoch for a new round that asks so many nodes. A round with no more nodes than there are hubs gets none,
    /// since its few packets are not worth a wait.
    fn choose_epoch(&self, nodes: usize) -> Option<u8> {
        if !(1..nodes).contains(&self.log.router().grid().hubs().len()) {
            return None;
        }
        self.note_request();
        let now = Instant::now();
        let epoch_ms = self.crowding.lock().epoch_ms(now);
        if epoch_ms > 0 {
            let trial = AttemptId { round: self.new_id(), number: 0 };
            let hubs = self.outbox.routes().hubs_to_probe(trial.round, now);
            self.outbox.send(hubs.into_iter().map(|hub| (Route::Direct, hub, trial, Order::Probe)), 0);
        }
        Some(epoch_ms)
    }

    /// Returns the round's output, and the memory that was reserved for it as the replies came.
    pub async fn run<R: Round>(
        &self,
        trace: &Trace,
        room: &Room,
        round: R,
        strategy: Strategy,
    ) -> Result<(R::Output, Held)> {
        self.run_early(trace, room, round, strategy, pending()).await
    }

    /// Like [`Self::run`], for a round that may have [begun early](tideline_protocol::Dispatch::begin_early). Its
    /// snapshot is then the newest of the collection that `confirmation` gives.
    pub async fn run_early<R: Round>(
        &self,
        trace: &Trace,
        room: &Room,
        mut round: R,
        strategy: Strategy,
        confirmation: impl Future<Output = Result<Arc<Collection>>>,
    ) -> Result<(R::Output, Held)> {
        let mut confirmation = pin!(confirmation);
        let (sender, mut inbox) = mpsc::channel(INBOX_EVENTS);
        let id = round.dispatch().round();
        self.inboxes.lock().insert(id, Inbox { events: sender, held: room.held() });
        self.budget.earn(round.dispatch().shard_count());
        let mut running = Running {
            rounds: self,
            trace,
            stragglers: Stragglers::new(&self.peers),
            round,
            paths: Vec::new(),
            context: RequestContext::current(),
            began: Instant::now(),
            confirmed_at: Instant::now(),
            epoch_ms: None,
            last_spent: Spent::default(),
            backups: Backups::for_round(strategy, trace.tolerates_slow_nodes),
            has_backed_up_lone_node: false,
            held: room.held(),
            shortage: None,
        };
        let mut ticks = interval_at(Instant::now() + TICK, TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut events = Vec::new();
        loop {
            if let Some(outcome) = running.round.advance() {
                let held = self.inboxes.lock().remove(&id).map(|inbox| inbox.held).unwrap_or_default();
                return Ok((outcome?, held));
            }
            running.consider_backups();
            running.flush();
            if let Some(error) = running.shortage.take() {
                return Err(error);
            }
            // Replies first, so that no node is called silent while its reply waits in the inbox.
            tokio::select! {
                biased;
                collection = &mut confirmation, if running.round.dispatch().is_early() => running.confirm(&*collection?),
                _ = inbox.recv_many(&mut events, EVENTS_A_STEP) => events.drain(..).for_each(|it| running.take(it)),
                _ = ticks.tick() => running.tick(),
            }
        }
    }

    pub fn deliver(&self, from: NodeId, attempt: AttemptId, reply: Reply, bytes: usize) {
        if !matches!(reply, Reply::Spent(_)) {
            self.peers.heard_from(from);
        }
        if let Some(inbox) = self.inboxes.lock().get_mut(&attempt.round) {
            let needed = match &reply {
                Reply::Hits(_, hits, _) | Reply::Ended(_, hits, _) => {
                    REPLY_COPIES * bytes + HIT_BYTES * hits.len()
                }
                Reply::Answer(..) => REPLY_COPIES * bytes,
                _ => 0,
            };
            inbox.receive(needed, Event::Reply { from, attempt, reply, bytes });
        } else if let Reply::Running(_) = reply {
            self.outbox.routes().probe_answered(from, attempt.round, Instant::now());
        }
    }

    pub fn deliver_batch(&self, from: NodeId, attempt: AttemptId, batch: ReplyBatch, bytes: usize) {
        self.peers.heard_from(from);
        if let Some(inbox) = self.inboxes.lock().get_mut(&attempt.round) {
            let needed = REPLY_COPIES * bytes + HIT_BYTES * batch.hits();
            inbox.receive(needed, Event::Batch { from, attempt, batch, bytes });
        }
    }

    pub fn request_refused(&self, from: NodeId, attempt: AttemptId, error: Error) {
        self.peers.heard_from(from);
        self.tell(attempt.round, Event::RequestRefused(from, attempt, error));
    }

    /// Ends the round, because this node or a relay had no memory for one of its frames.
    pub fn no_room(&self, round: RoundId, error: Error) {
        self.tell(round, Event::NoRoom(error));
    }

    fn tell(&self, round: RoundId, event: Event) {
        if let Some(inbox) = self.inboxes.lock().get(&round) {
            inbox.events.try_send(event).ok();
        }
    }

    pub fn link_lost(&self, peer: NodeId) {
        self.outbox.routes().relay_lost(peer, Instant::now());
        self.tell_all(|| Event::RelayLost(peer));
        self.unreachable(peer, Route::Direct);
    }

    pub fn unreachable(&self, node: NodeId, route: Route) {
        if self.outbox.routes().route_to(node) == route {
            self.record_fault(node, Some(route), &AttemptFault::Unreachable);
        }
        self.tell_all(|| Event::Unreachable(node, route));
    }

    fn tell_all(&self, event: impl Fn() -> Event) {
        for inbox in self.inboxes.lock().values() {
            inbox.events.try_send(event()).ok();
        }
    }

    /// A relay's silence looks like that of the node behind it, so a fault counts against the route and the node.
    fn record_fault(&self, node: NodeId, route: Option<Route>, fault: &AttemptFault) {
        if let (Some(route), AttemptFault::Slow | AttemptFault::Silent | AttemptFault::Unreachable) =
            (route, fault)
        {
            let may_go_direct = *fault != AttemptFault::Slow && self.peers.is_silent(node);
            self.outbox.routes().failed(node, route, may_go_direct, Instant::now());
        }
        self.peers.record_fault(node, fault);
    }
}

impl Inbox {
    /// Only the shards know how large their replies will be, so each is reserved as it arrives.
    fn receive(&mut self, needed_bytes: usize, event: Event) {
        self.events.try_send(self.held.add(needed_bytes).map_or_else(Event::NoRoom, |()| event)).ok();
    }
}

impl<R: Round> Running<'_, R> {
    fn take(&mut self, event: Event) {
        match event {
            Event::NoRoom(error) => self.shortage = Some(error),
            Event::RequestRefused(from, attempt, error) => {
                for shard in self.round.dispatch().open_shards(from, attempt.number) {
                    self.receive(from, attempt, Reply::Refused(shard, error.clone()));
                }
            }
            Event::Unreachable(node, route) => {
                if self.latest_route_to(node) == Some(route) {
                    self.round.dispatch().link_lost(node);
                }
            }
            Event::RelayLost(relay) => {
                let broken = self.paths.iter_mut().filter(|path| path.route == Some(Route::Via(relay)));
                let behind = Vec::from_iter(broken.filter_map(|path| path.route.take().map(|_| path.node)));
                self.round.dispatch().relay_lost(&behind);
            }
            Event::Reply { reply: Reply::Spent(spent), .. } => {
                self.context.add(Phase::Cpu, Duration::from_micros(spent.cpu_us));
                self.context.add_disk_reads(spent.disk_reads);
                self.last_spent = spent;
                self.backups.iter_mut().for_each(|backups| backups.note(spent));
            }
            Event::Reply { from, attempt, reply, bytes } => {
                self.trace.profile().bytes_received += bytes as u64;
                self.receive(from, attempt, reply);
            }
            Event::Batch { from, attempt, batch, bytes } => {
                self.trace.profile().bytes_received += bytes as u64;
                batch.unpack(attempt, |reply| self.receive(from, attempt, reply));
            }
        }
    }

    fn receive(&mut self, from: NodeId, attempt: AttemptId, reply: Reply) {
        if matches!(reply, Reply::Ended(..) | Reply::Answer(..) | Reply::Refused(..)) {
            self.stragglers.answered(from, attempt.number);
        }
        self.round.receive(from, attempt, reply);
    }

    fn confirm(&mut self, collection: &Collection) {
        let snapshot = collection.last_write;
        self.round
            .dispatch()
            .confirm(snapshot, |shard| collection.shards[shard.index() as usize].needed_for(snapshot));
        self.confirmed_at = Instant::now();
    }

    fn consider_backups(&mut self) {
        // Each hub has its own beat, so until then the last nodes may only be waiting for theirs.
        let epochs = Duration::from_millis(2 * u64::from(self.epoch_ms.unwrap_or(0)));
        if self.stragglers.awaits_few(self.rounds.nodes_per_backup)
            && self.began.elapsed() >= epochs
            && self.backups.take().is_some_and(|backups| backups.would_pay(self.began.elapsed()))
        {
            self.round.dispatch().send_backups();
        }
    }

    fn tick(&mut self) {
        let budget = &self.rounds.budget;
        let before = self.round.dispatch().failovers();
        self.round.dispatch().set_long_timeouts(
            budget.is_spent() || self.trace.tolerates_slow_nodes || self.stragglers.awaits_most(),
        );
        self.round.dispatch().excuse(|node, number| {
            let route = self.paths.get(number as usize).and_then(|path| path.route);
            route.is_some_and(|route| self.rounds.outbox.is_moving_backlog(node, route))
        });
        self.round.tick();
        // Work moves off a slow node only if there is capacity to spare, but off an unresponsive node in any case.
        let may_move_any = budget.allows_a_hedge() && !self.trace.tolerates_slow_nodes;
        if let Some(hedge) =
            self.stragglers.hedge(&self.rounds.log.router().grid()).filter(|_| !budget.is_spent())
        {
            let is_absent = |node| self.rounds.peers.is_silent(node) && !self.rounds.log.seems_alive(node);
            self.round.dispatch().hedge(if may_move_any { hedge } else { Hedge::Unresponsive }, is_absent);
        }
        budget.spend(self.round.dispatch().failovers() - before);
        // The wait for a stuck node looks like an overload, so only the budget limits this.
        if budget.allows_a_hedge() && !self.has_backed_up_lone_node && self.is_lone_node_late() {
            self.has_backed_up_lone_node = true;
            budget.spend(self.round.dispatch().awaited().len() as u32);
            self.round.dispatch().send_backups();
        }
    }

    /// Whether a node that was asked alone has used a third of the time that there was. It may be stuck or the
    /// work may be long, so it is not given up.
    fn is_lone_node_late(&self) -> bool {
        let waited = self.began.elapsed();
        self.stragglers.awaits_lone_node()
            && waited >= LEAST_WAIT_FOR_LONE_NODE
            && self.context.time_left().is_some_and(|left| left <= 2 * waited)
    }

    fn flush(&mut self) {
        if let Some(rise) = self.round.take_rise() {
            let ms = self.trace.began.elapsed().as_secs_f32() * 1000.0;
            self.trace.profile().cutoffs.push(CutoffChange { ms, ..rise });
        }
        let mut faults = self.round.dispatch().take_faults();
        faults.dedup();
        for (node, fault) in faults {
            tracing::debug!(%node, ?fault, "a replica gave no answer");
            self.rounds.record_fault(node, self.latest_route_to(node), &fault);
        }
        let orders = self.round.dispatch().take_orders();
        if !orders.is_empty() {
            self.send(orders);
        }
    }

    fn send(&mut self, mut orders: Vec<(NodeId, AttemptId, Order)>) {
        let outbox = &self.rounds.outbox;
        let copies =
            orders.iter().filter(|(node, ..)| *node != self.rounds.me).map(|(.., order)| match order {
                Order::Ask(ask) => ask.task.len(),
                _ => 0,
            });
        if let Err(error) = self.held.add(copies.sum()) {
            // Another try may need no second replica, so only the first requests can make a search too large.
            self.shortage = Some(match self.paths.is_empty() {
                true => error,
                false => {
                    Error::new(ErrorCode::Overloaded, "this node lacks the memory to ask another replica")
                }
            });
            orders.retain(|(.., order)| !matches!(order, Order::Ask(_)));
        }
        self.stragglers.asked(orders.iter().filter_map(|(node, _, order)| match order {
            Order::Ask(ask) => Some((*node, ask.shard_requests.len() as i32)),
            _ => None,
        }));
        // Every order may wait but a later request. Those are few, and the round is already late.
        let mut epoch_ms = 0;
        if self.paths.is_empty() {
            self.epoch_ms = self.rounds.choose_epoch(orders.len());
        }
        if self.paths.is_empty() || !orders.iter().any(|(.., order)| matches!(order, Order::Ask(_))) {
            epoch_ms = self.epoch_ms.unwrap_or(0);
        }
        let mut routes = outbox.routes();
        let client = client_of(&self.context);
        for (node, _, order) in &mut orders {
            match order {
                Order::Ask(ask) => {
                    ask.client = client;
                    let route = match epoch_ms {
                        0 => routes.route_to(*node),
                        _ => routes.shared_route_to(*node, self.began),
                    };
                    self.paths.push(Path { node: *node, route: Some(route) });
                }
                Order::Cutoff(_) | Order::LastCutoff(_) => self.trace.profile().cutoffs_sent += 1,
                Order::Probe | Order::Cancel => {}
            }
        }
        drop(routes);
        // An attempt whose route has broken is left to its lease.
        let route_of = |attempt: AttemptId| self.paths.get(attempt.number as usize)?.route;
        outbox.send(
            orders.into_iter().filter_map(|(node, id, order)| Some((route_of(id)?, node, id, order))),
            epoch_ms,
        );
    }

    /// Stops using relays behind which all nodes were late. Otherwise those nodes would lose their shards.
    fn leave_late_relays(&self) {
        let late = self.stragglers.were_late().zip(&self.paths);
        let routes = late.filter_map(|(was_late, path)| Some((path.route?, was_late)));
        self.rounds.outbox.routes().leave_late_relays(routes, Instant::now());
    }

    fn latest_route_to(&self, node: NodeId) -> Option<Route> {
        self.paths.iter().rfind(|path| path.node == node)?.route
    }
}

impl<R: Round> Drop for Running<'_, R> {
    fn drop(&mut self) {
        let dispatch = self.round.dispatch();
        self.rounds.inboxes.lock().remove(&dispatch.round());
        // A round that lacks its snapshot is waiting for the log, whatever its shards do.
        if !dispatch.is_early() {
            self.trace.abandoned.lock().extend(dispatch.awaited());
            explain_round(&self.context, self.confirmed_at.elapsed(), self.last_spent);
        }
        dispatch.cancel();
        self.flush();
        self.leave_late_relays();
        if self.epoch_ms.is_some() {
            self.rounds.crowding.lock().note_round(self.began.elapsed());
        }
        self.round.add_costs_to(&mut self.trace.profile());
    }
}
