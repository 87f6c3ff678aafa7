//! Drives the coordinator's state machines with frames and ticks.

mod without_rota;

use std::collections::BTreeMap;
use std::future::pending;
use std::mem::{replace, take};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tideline_consensus::Log;
use tideline_model::{CutoffChange, Error, ErrorCode, Held, NodeId, Result, Room};
use tideline_protocol::{
    AttemptFault, AttemptId, Frame, Gather, Order, Reply, ReplyBatch, Rota, Round, RoundId, RoundPlan,
    ShardTarget, Spent, TICK,
};
use tideline_scheduler::{Phase, RequestContext};
use tideline_state::Collection;
use tideline_transport::{Network, encode};
use tokio::sync::mpsc;
use tokio::time::{Instant, MissedTickBehavior, interval_at, timeout};

use crate::accounting::{client_of, explain_round};
use crate::health::Peers;
use crate::own_frames::OwnFrames;
use crate::retry_budget::RetryBudget;
use crate::rota::{Rotas, Work, draw_for};
use crate::stragglers::{Hedge, Stragglers};
use crate::ticks::{Seat, Ticks};
use crate::trace::Trace;
use crate::{Settings, coordinators};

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
pub(crate) const HIT_BYTES: usize = 128;
/// A round goes in ticks if it asks more than one in this many of a large cluster's nodes. The few packets of another
/// are not worth a wait.
const NODES_PER_PROMPT_REQUEST: usize = 8;
/// How many coordinators a search is offered to.
const COORDINATORS_TRIED: usize = 3;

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
    /// The link to the node broke.
    Unreachable(NodeId),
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
    pub latency_goal: Duration,
    network: Arc<dyn Network>,
    own: OwnFrames,
    ticks: Arc<Ticks>,
    log: Arc<Log>,
    peers: Peers,
    pub rotas: Rotas,
    pub traffic: coordinators::Traffic,
    /// No scan begins early before this time.
    pub early_from: Mutex<Instant>,
    budget: RetryBudget,
    inboxes: Mutex<BTreeMap<RoundId, Inbox>>,
}

/// A round under way. Dropping it cancels whatever it still waits for.
struct Running<'a, R: Round> {
    rounds: &'a Rounds,
    trace: &'a Trace,
    stragglers: Stragglers,
    round: R,
    work: Work,
    /// Whether it has asked every shard, and whether it has asked pilots before that.
    has_asked: bool,
    has_asked_pilots: bool,
    /// Its place in the ticks, if its orders go in them.
    seat: Option<Seat<'a>>,
    context: Arc<RequestContext>,
    began: Instant,
    /// When it came to know its snapshot, or after that its pilots' cutoff. Any time before the first counts as a wait
    /// for the log.
    confirmed_at: Instant,
    /// The times of the attempt that ended last.
    last_spent: Spent,
    has_backed_up_lone_node: bool,
    /// The memory of the requests that it has sent, each of which has a copy of the task.
    held: Held,
    /// Set once memory was lacking, which ends the round.
    shortage: Option<Error>,
}

impl Rounds {
    /// `boot_id` tells this start of the node from all others.
    pub fn new(
        boot_id: u64,
        network: Arc<dyn Network>,
        log: Arc<Log>,
        own: OwnFrames,
        settings: &Settings,
    ) -> Self {
        Self {
            boot_id,
            begun: AtomicU64::new(0),
            me: network.me(),
            rotas: Rotas::new(network.me()),
            ticks: Ticks::start(network.clone(), settings.longest_tick),
            latency_goal: settings.latency_goal,
            network,
            own,
            log,
            peers: Peers::default(),
            traffic: Default::default(),
            early_from: Mutex::new(Instant::now()),
            budget: RetryBudget::default(),
            inboxes: Mutex::default(),
        }
    }

    pub fn new_id(&self) -> RoundId {
        RoundId { boot_id: self.boot_id, number: self.begun.fetch_add(1, Ordering::Relaxed) }
    }

    /// Puts each target's best replica first. Returns the nodes to [check](Self::check).
    pub fn prefer_replicas(
        &self,
        collection: &Collection,
        targets: &mut [ShardTarget],
        work: Work,
        is_overloaded: bool,
        random: u64,
    ) -> Vec<NodeId> {
        let seems_alive = |node| self.log.seems_alive(node);
        let (plan, revised) =
            self.rotas.plan(collection, work, |node| seems_alive(node) && !self.peers.is_unfit(node));
        revised.into_iter().for_each(|rota| self.send_rota(rota));
        let (healths, to_check) = self.peers.healths(plan.nodes(), seems_alive, is_overloaded);
        plan.order(targets, work, &healths, self.nearness(random), random);
        self.probe(&to_check);
        to_check
    }

    /// Short work prefers the nodes for which this is greatest.
    fn nearness(&self, random: u64) -> impl Fn(NodeId) -> u8 {
        // One zone holds every shard, so it makes the smallest cover. A large cluster's coordinators have work enough.
        let grid = self.log.router().grid();
        let near = match grid.nodes() {
            [] => self.me,
            nodes => nodes[(random >> 8) as usize % nodes.len()],
        };
        move |node| u8::from(grid.are_in_one_zone([node, near].into_iter())) + u8::from(node == near)
    }

    /// Sends it to all nodes that may be coordinating.
    fn send_rota(&self, rota: Rota) {
        let (cluster_state, frame) = (self.log.cluster_state(), encode(&Frame::Rota(rota)));
        let live = cluster_state.nodes().map(|it| &it.spec).filter(|it| self.log.seems_alive(it.id));
        let audience =
            coordinators::pick(live, self.size_of_large_cluster().map_or(usize::MAX, coordinators::most));
        audience
            .into_iter()
            .filter(|&node| node != self.me)
            .for_each(|node| self.network.send(node, frame.clone()));
    }

    pub fn take_rota(&self, author: NodeId, rota: &Rota) {
        if let Ok(collection) = self.log.cluster_state().collection_by_id(rota.collection)
            && let Some(newer) = self.rotas.receive(author, collection, rota)
        {
            self.network.send(author, encode(&Frame::Rota(newer)));
        }
    }

    /// The nodes that should coordinate a search, best first, which is this one if it is among them. There are none
    /// if every node coordinates its own, or if this one is cut off from the log and can't know. It also
    /// returns how many they were drawn from.
    pub fn coordinators(&self, random: u64) -> (Vec<NodeId>, usize) {
        let Some(nodes) = self.size_of_large_cluster().filter(|_| self.log.is_ready()) else {
            return (Vec::new(), 0);
        };
        let cluster_state = self.log.cluster_state();
        let live = cluster_state.nodes().filter(|it| !it.draining && self.log.seems_alive(it.spec.id));
        let mut picked = coordinators::pick(live.map(|it| &it.spec), self.traffic.coordinators_wanted(nodes));
        self.probe(&picked);
        let first = random as usize % picked.len().max(1);
        picked.rotate_left(first);
        picked.retain(|&node| node == self.me || !self.peers.is_silent(node));
        let shares = self.rotas.paces.lock().shares(&picked, Work::Coordination, Instant::now());
        let is_slow = |(&node, share): (&NodeId, f32)| (draw_for(node, random) >= share).then_some(node);
        let slow = Vec::from_iter(picked.iter().zip(shares).filter_map(is_slow));
        picked.sort_by_key(|node| (*node != self.me, slow.contains(node)));
        let count = picked.len();
        picked.truncate(COORDINATORS_TRIED);
        (picked, count)
    }

    /// A cluster is large if its log needs a grid.
    fn size_of_large_cluster(&self) -> Option<usize> {
        let nodes = self.log.router().grid().nodes().len();
        (nodes > 0).then_some(nodes)
    }

    /// Learns whether a node that has failed is fit for searches, by a round that no search waits for.
    /// That it answers probes says little: it may be rejoining, or have seconds of writes to catch up with.
    pub async fn check(self: Arc<Self>, node: NodeId, plan: RoundPlan, room: Room) {
        if self.peers.checked(node, self.time_check(node, plan, &room).await) {
            self.rotas.review_soon();
        }
    }

    async fn time_check(&self, node: NodeId, plan: RoundPlan, room: &Room) -> Option<Duration> {
        if !self.peers.await_probe_reply(node).await {
            return None;
        }
        if !self.peers.has_open_circuit(node) {
            return Some(Duration::ZERO);
        }
        // Asking a slow node again would tell nothing, and add to its queue.
        let trace = Trace { tolerates_slow_nodes: true, ..Trace::default() };
        let began = Instant::now();
        let answers = timeout(CHECK_LIMIT, self.run(&trace, room, Gather::new(plan), Work::Short)).await;
        matches!(answers, Ok(Ok(_))).then(|| began.elapsed())
    }

    /// Sends probes that no search waits for to those of `nodes` that are silent.
    fn probe(&self, nodes: &[NodeId]) {
        for &node in nodes.iter().filter(|&&node| self.peers.is_silent(node)) {
            let nobodys = AttemptId { round: self.new_id(), number: 0 };
            self.ticks.send_now(node, encode(&Frame::Order(nobodys, Order::Probe)));
        }
    }

    /// Returns the round's output, and the memory that was reserved for it as the replies came.
    pub async fn run<R: Round>(
        &self,
        trace: &Trace,
        room: &Room,
        round: R,
        work: Work,
    ) -> Result<(R::Output, Held)> {
        self.run_early(trace, room, round, work, pending()).await
    }

    /// Like [`Self::run`], for a round that may have [begun early](tideline_protocol::Dispatch::begin_early). Its
    /// snapshot is then the newest of the collection that `confirmation` gives.
    pub async fn run_early<R: Round>(
        &self,
        trace: &Trace,
        room: &Room,
        mut round: R,
        work: Work,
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
            stragglers: Stragglers::new(),
            round,
            work,
            has_asked: false,
            has_asked_pilots: false,
            seat: None,
            context: RequestContext::current(),
            began: Instant::now(),
            confirmed_at: Instant::now(),
            last_spent: Spent::default(),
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
        match reply {
            Reply::Spent(Spent { millicores: 0, .. }) => {}
            Reply::Spent(spent) => {
                self.rotas.paces.lock().note_cores(from, spent.millicores as f32 / 1e3, Instant::now())
            }
            _ => self.peers.heard_from(from),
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

    /// Ends the round, because this node had no memory for one of its frames.
    pub fn no_room(&self, round: RoundId, error: Error) {
        self.tell(round, Event::NoRoom(error));
    }

    fn tell(&self, round: RoundId, event: Event) {
        if let Some(inbox) = self.inboxes.lock().get(&round) {
            inbox.events.try_send(event).ok();
        }
    }

    pub fn link_lost(&self, peer: NodeId) {
        self.peers.record_fault(peer, &AttemptFault::Unreachable);
        for inbox in self.inboxes.lock().values() {
            inbox.events.try_send(Event::Unreachable(peer)).ok();
        }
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
            Event::Unreachable(node) => self.round.dispatch().link_lost(node),
            Event::Reply { from, attempt, reply: Reply::Spent(spent), .. } => {
                self.context.add(Phase::Cpu, Duration::from_micros(spent.cpu_us));
                self.context.add_disk_reads(spent.disk_reads);
                self.last_spent = spent;
                self.stragglers.note_spent(from, attempt.number, spent);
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

    fn tick(&mut self) {
        let budget = &self.rounds.budget;
        let before = self.round.dispatch().failovers();
        // Long queues for scans don't keep a coordinator from answering its probes.
        let expects_delays = self.trace.tolerates_slow_nodes && self.work != Work::Coordination;
        let awaits_pilots = self.round.dispatch().awaits_pilots();
        let awaits_most = awaits_pilots || self.stragglers.awaits_most();
        self.round.dispatch().set_long_timeouts(budget.is_spent() || expects_delays || awaits_most);
        if awaits_pilots && let failing @ [_, ..] = &self.rounds.peers.failing()[..] {
            self.round.dispatch().avoid(|node| failing.contains(&node));
        }
        self.round.dispatch().excuse(|node| self.rounds.network.is_moving_backlog(node));
        // One probe of a coordinator costs nothing beside the search, all of which is lost with it.
        if self.work != Work::Coordination {
            self.round.dispatch().hear_elsewhere(self.rounds.peers.heard_within(TICK));
        }
        self.round.tick();
        if let Some(hedge) = self.judge_late_nodes().filter(|_| !budget.is_spent()) {
            let is_absent = |node| self.rounds.peers.is_silent(node) && !self.rounds.log.seems_alive(node);
            // Work moves off a slow node only if there is capacity to spare, but off an unresponsive one in any case.
            self.round.dispatch().hedge(|_| hedge == Hedge::All && budget.allows_a_hedge(), is_absent);
        }
        budget.spend(self.round.dispatch().failovers() - before);
        // The wait for a stuck node looks like an overload, so only the budget limits this.
        if budget.allows_a_hedge() && !self.has_backed_up_lone_node && self.is_lone_node_late() {
            self.has_backed_up_lone_node = true;
            budget.spend(self.round.dispatch().awaited().len() as u32);
            self.round.dispatch().send_backups();
        }
    }

    /// Says which nodes this round gives up. Those that are over halfway to that get less new work.
    fn judge_late_nodes(&self) -> Option<Hedge> {
        let Self { rounds, stragglers, trace, .. } = self;
        // A coordinator is asked alone, but unlike a lone replica it has others that are as good.
        if self.work == Work::Coordination {
            return (rounds.budget.allows_a_hedge() && !trace.tolerates_slow_nodes)
                .then_some(Hedge::Unresponsive);
        }
        let (mut paces, now) = (rounds.rotas.paces.lock(), Instant::now());
        let usual = paces.usual_time(self.work, now);
        let lag = stragglers.lag(usual, rounds.latency_goal);
        if lag > 0.5 {
            stragglers.awaited().for_each(|node| paces.note_strain(node, 2.0 * lag - 1.0, now));
        }
        drop(paces);
        stragglers.hedge(&rounds.log.router().grid(), usual, lag, trace.tolerates_slow_nodes)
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
            self.rounds.peers.record_fault(node, &fault);
        }
        let orders = self.round.dispatch().take_orders();
        if !orders.is_empty() {
            self.send(orders);
        }
    }

    fn begin_timing(&mut self, orders: &[(NodeId, AttemptId, Order)]) {
        self.stragglers.asked(orders.iter().filter_map(|(node, attempt, order)| match order {
            Order::Ask(ask) => Some((*node, attempt.number, ask.shard_requests.len() as u32)),
            _ => None,
        }));
        if self.has_asked_pilots && !self.round.dispatch().is_early() {
            explain_round(&self.context, self.confirmed_at.elapsed(), take(&mut self.last_spent));
            (self.began, self.confirmed_at) = (Instant::now(), Instant::now());
        }
    }

    fn send(&mut self, mut orders: Vec<(NodeId, AttemptId, Order)>) {
        let copies =
            orders.iter().filter(|(node, ..)| *node != self.rounds.me).map(|(.., order)| match order {
                Order::Ask(ask) => ask.task.len(),
                _ => 0,
            });
        if let Err(error) = self.held.add(copies.sum()) {
            // Another try may need no second replica, so only the first requests can make a search too large.
            self.shortage = Some(match self.has_asked {
                false => error,
                true => {
                    Error::new(ErrorCode::Overloaded, "this node lacks the memory to ask another replica")
                }
            });
            orders.retain(|(.., order)| !matches!(order, Order::Ask(_)));
        }
        // Pilots take no seat in the ticks. They are few, and all other nodes wait for them.
        self.has_asked_pilots |= self.round.dispatch().awaits_pilots();
        let is_first = !self.round.dispatch().awaits_pilots() && !replace(&mut self.has_asked, true);
        if is_first {
            self.begin_timing(&orders);
        }
        let is_wide = |nodes: usize| orders.len() > (nodes / NODES_PER_PROMPT_REQUEST).max(1);
        if is_first && self.rounds.size_of_large_cluster().is_some_and(is_wide) {
            self.seat = Some(self.rounds.ticks.seat());
        }
        // Every order may wait but a later request. Those are few, and the round is already late.
        let may_wait = is_first || !orders.iter().any(|(.., order)| matches!(order, Order::Ask(_)));
        let client = client_of(&self.context);
        let frames = orders.into_iter().map(|(node, attempt, mut order)| {
            match &mut order {
                Order::Ask(ask) => ask.client = client,
                Order::Cutoff(_) | Order::LastCutoff(_) => self.trace.profile().cutoffs_sent += 1,
                Order::Probe | Order::Cancel => {}
            }
            (node, Frame::Order(attempt, order))
        });
        let Rounds { own, ticks, .. } = self.rounds;
        match self.seat.as_mut().filter(|_| may_wait) {
            Some(seat) => _ = seat.send(frames.map(|(node, frame)| (node, encode(&frame))).collect()),
            None => frames.for_each(|(node, frame)| {
                own.take(node, frame).inspect(|frame| ticks.send_now(node, encode(frame)));
            }),
        }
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
        if let Some(median) = self.stragglers.median.filter(|_| self.work != Work::Coordination) {
            self.rounds.peers.note_round(median);
            self.rounds.rotas.paces.lock().note_round(
                self.work,
                median,
                self.stragglers.timings(),
                Instant::now(),
            );
            if dispatch.failovers() > 0 {
                *self.trace.lost_to_faults.lock() += self.began.elapsed().saturating_sub(median);
            }
        }
        dispatch.cancel();
        self.flush();
        self.round.add_costs_to(&mut self.trace.profile());
    }
}
