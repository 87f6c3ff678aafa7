//! Drives the coordinator's state machines with frames and ticks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::{Mutex, MutexGuard};
use tideline_consensus::Log;
use tideline_cutoff::{AttemptId, Fault, Frame, Order, Reply, Round, RoundId, TICK, Target};
use tideline_model::{NodeId, Profile, Result, Rise, ShardId};
use tideline_wire::{Network, encode};
use tokio::sync::mpsc;
use tokio::time::{Instant, MissedTickBehavior, interval_at};

use crate::choice::{Aim, Holders};
use crate::peers::{Debts, Peers};

/// A frame that finds its round's inbox full is lost, like any other.
const INBOX_EVENTS: usize = 65_536;
const EVENTS_A_STEP: usize = 256;

enum Event {
    Reply { from: NodeId, attempt: AttemptId, reply: Box<Reply>, bytes: usize },
    LinkLost(NodeId),
}

/// The rounds that this node coordinates.
pub(crate) struct Rounds {
    life: u64,
    begun: AtomicU64,
    network: Arc<dyn Network>,
    log: Arc<Log>,
    peers: Peers,
    inboxes: Mutex<BTreeMap<RoundId, mpsc::Sender<Event>>>,
}

/// What a search's rounds leave behind, also when they are dropped halfway.
pub(crate) struct Trace {
    pub is_watched: bool,
    began: Instant,
    profile: Mutex<Profile>,
    abandoned: Mutex<BTreeSet<ShardId>>,
}

/// A round under way. Dropping it cancels whatever it still waits for.
struct Running<'a, R: Round> {
    rounds: &'a Rounds,
    trace: &'a Trace,
    debts: Debts<'a>,
    round: R,
}

impl Rounds {
    /// `life` tells this start of the node from all others.
    pub fn new(life: u64, network: Arc<dyn Network>, log: Arc<Log>) -> Self {
        Self {
            life,
            begun: AtomicU64::new(0),
            network,
            log,
            peers: Peers::default(),
            inboxes: Mutex::default(),
        }
    }

    pub fn new_id(&self) -> RoundId {
        RoundId { life: self.life, number: self.begun.fetch_add(1, Ordering::Relaxed) }
    }

    /// Puts each target's live, serving and cheapest replica first.
    pub fn prefer_replicas(&self, targets: &mut [Target], aim: Aim) {
        let (holders, seems_alive) = (Holders::of(targets), |node| self.log.seems_alive(node));
        let (standings, to_probe) = self.peers.judge(&holders.nodes, seems_alive);
        holders.choose(targets, &standings, aim, self.network.me());
        for node in to_probe {
            let nobodys = AttemptId { round: self.new_id(), number: 0 };
            self.network.send(node, encode(&Frame::Order(nobodys, Order::Probe)));
        }
    }

    pub async fn run<R: Round>(&self, trace: &Trace, mut round: R) -> Result<R::Output> {
        let (sender, mut inbox) = mpsc::channel(INBOX_EVENTS);
        self.inboxes.lock().insert(round.dispatch().round(), sender);
        let mut running = Running { rounds: self, trace, debts: self.peers.debts(), round };
        let mut ticks = interval_at(Instant::now() + TICK, TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut events = Vec::new();
        loop {
            if let Some(outcome) = running.round.advance() {
                return outcome;
            }
            running.flush();
            // Replies first, so that no node is called silent while its word waits in the inbox.
            tokio::select! {
                biased;
                _ = inbox.recv_many(&mut events, EVENTS_A_STEP) => events.drain(..).for_each(|it| running.take(it)),
                _ = ticks.tick() => running.tick(),
            }
        }
    }

    pub fn deliver(&self, from: NodeId, attempt: AttemptId, reply: Reply, bytes: usize) {
        self.peers.heard_from(from);
        let inbox = self.inboxes.lock().get(&attempt.round).cloned();
        if let Some(inbox) = inbox {
            inbox.try_send(Event::Reply { from, attempt, reply: Box::new(reply), bytes }).ok();
        }
    }

    pub fn link_lost(&self, peer: NodeId) {
        self.peers.blame(peer, &Fault::Unreachable);
        for inbox in self.inboxes.lock().values() {
            inbox.try_send(Event::LinkLost(peer)).ok();
        }
    }
}

impl<R: Round> Running<'_, R> {
    fn take(&mut self, event: Event) {
        match event {
            Event::LinkLost(node) => self.round.dispatch().link_lost(node),
            Event::Reply { from, attempt, reply, bytes } => {
                self.trace.profile().bytes_received += bytes as u64;
                if matches!(*reply, Reply::Ended(..) | Reply::Answer(..) | Reply::Refused(..)) {
                    self.debts.answered(from);
                }
                self.round.receive(from, attempt, *reply);
            }
        }
    }

    fn tick(&mut self) {
        self.round.tick();
        if self.debts.has_stragglers() {
            self.round.dispatch().hedge();
        }
    }

    fn flush(&mut self) {
        if let Some(rise) = self.round.take_rise() {
            let ms = self.trace.began.elapsed().as_secs_f32() * 1000.0;
            self.trace.profile().cutoffs.push(Rise { ms, ..rise });
        }
        for (node, fault) in self.round.dispatch().take_faults() {
            tracing::debug!(%node, ?fault, "a replica gave no answer");
            self.rounds.peers.blame(node, &fault);
        }
        for (node, attempt, order) in self.round.dispatch().take_orders() {
            match &order {
                Order::Ask(ask) => self.debts.asked(node, ask.parts.len() as u32),
                Order::Cutoff(_) => self.trace.profile().cutoffs_sent += 1,
                Order::Probe | Order::Cancel => {}
            }
            self.rounds.network.send(node, encode(&Frame::Order(attempt, order)));
        }
    }
}

impl<R: Round> Drop for Running<'_, R> {
    fn drop(&mut self) {
        let dispatch = self.round.dispatch();
        self.rounds.inboxes.lock().remove(&dispatch.round());
        self.trace.abandoned.lock().extend(dispatch.awaited());
        dispatch.cancel();
        self.flush();
        self.round.add_costs_to(&mut self.trace.profile());
    }
}

impl Default for Trace {
    fn default() -> Self {
        Self {
            is_watched: false,
            began: Instant::now(),
            profile: Mutex::default(),
            abandoned: Mutex::default(),
        }
    }
}

impl Trace {
    pub fn profile(&self) -> MutexGuard<'_, Profile> {
        self.profile.lock()
    }

    pub fn into_profile(self) -> Profile {
        self.profile.into_inner()
    }

    /// The shards that had yet to answer when their round was dropped.
    pub fn abandoned(&self) -> Vec<ShardId> {
        self.abandoned.lock().iter().copied().collect()
    }
}
