//! A network that loses, delays, repeats and reorders, forges cutoffs and rotas, and may be cut one way.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use tideline_corpus::SeededRng;
use tideline_model::{Digest, NodeId, RankKey, Score};
use tideline_protocol::{Frame, Order, Pruning, Reply, Rota, Scoring};
use tideline_transport::{Handler, NoReply, Service, decode, encode};

use crate::machine::Machine;
use crate::port::{Body, Outbox, Packet, Port};

/// The longest delay of a straggling packet, which is long enough to outlast elections and restarts.
const STRAGGLER_MS: u64 = 8_000;
/// A packet costs its receiver as much time as this many more bytes.
const PACKET_BYTES: u64 = 200;

/// How badly the network behaves. Each field but `jitter_ms` is the number of packets in 1,000 that it happens to.
#[derive(Clone, Copy, Debug, Default)]
pub struct NetworkConditions {
    pub lost: u64,
    pub repeated: u64,
    pub straggling: u64,
    pub forged: u64,
    pub jitter_ms: u64,
}

pub struct SimulatedNetwork {
    pub conditions: NetworkConditions,
    /// Pairs of a sender and a receiver between which every packet is lost.
    pub cut: BTreeSet<(NodeId, NodeId)>,
    /// A larger reply of the log never arrives, as on a link that is too slow for the call's timeout.
    pub max_log_reply_bytes: usize,
    /// If set, each node takes in only so many bytes in a millisecond in which it runs. That stands for the time of
    /// its async threads, which is otherwise free here.
    pub intake_bytes_a_ms: Option<u64>,
    pub trace: Digest,
    intakes: BTreeMap<NodeId, Intake>,
    rng: SeededRng,
    outbox: Outbox,
    /// By arrival time, then by the order of sending.
    in_flight: BTreeMap<(u64, u64), Packet>,
    sent: u64,
}

/// The packets that have reached a node and wait in its sockets.
#[derive(Default)]
struct Intake {
    /// How many bytes it has taken in so far.
    bytes: u64,
    /// It has had the time to take in up to this many.
    allowed_bytes: u64,
    waiting: VecDeque<Packet>,
}

impl SimulatedNetwork {
    pub fn new(rng: SeededRng) -> Self {
        Self {
            conditions: NetworkConditions::default(),
            cut: BTreeSet::new(),
            max_log_reply_bytes: usize::MAX,
            intake_bytes_a_ms: None,
            intakes: BTreeMap::new(),
            trace: Digest::default(),
            rng,
            outbox: Outbox::default(),
            in_flight: BTreeMap::new(),
            sent: 0,
        }
    }

    pub fn port(&self, me: NodeId) -> Port {
        Port::new(me, self.outbox.clone())
    }

    pub fn step(&mut self, now_ms: u64, step_ms: u64, machines: &BTreeMap<NodeId, Machine>) {
        let outgoing = std::mem::take(&mut *self.outbox.lock());
        for packet in outgoing {
            self.route(now_ms, packet, machines);
        }
        while let Some(due) = self.in_flight.first_entry().filter(|first| first.key().0 <= now_ms) {
            let packet = due.remove();
            let facts = [now_ms, packet.from.0.into(), packet.to.0.into()].map(u64::to_le_bytes);
            self.trace = Digest::of_fields([&self.trace.0[..], facts.as_flattened()]);
            match self.intake_bytes_a_ms {
                None => self.deliver(&machines[&packet.to], packet),
                Some(_) => self.intakes.entry(packet.to).or_default().waiting.push_back(packet),
            }
        }
        for packet in self.take_in(step_ms, machines) {
            self.deliver(&machines[&packet.to], packet);
        }
    }

    /// The waiting packets that their nodes have time for in this step. Time that a node doesn't use is gone.
    fn take_in(&mut self, step_ms: u64, machines: &BTreeMap<NodeId, Machine>) -> Vec<Packet> {
        let mut taken = Vec::new();
        for (_, intake) in self.intakes.iter_mut().filter(|(id, _)| !machines[id].paused) {
            intake.allowed_bytes =
                intake.allowed_bytes.min(intake.bytes) + step_ms * self.intake_bytes_a_ms.unwrap_or(0);
            while let Some(packet) = intake.waiting.pop_front_if(|_| intake.bytes < intake.allowed_bytes) {
                intake.bytes += PACKET_BYTES + packet.body.bytes();
                taken.push(packet);
            }
        }
        taken
    }

    fn route(&mut self, now_ms: u64, mut packet: Packet, machines: &BTreeMap<NodeId, Machine>) {
        let Packet { from, to, .. } = packet;
        if from == to {
            return self.schedule(now_ms, packet);
        }
        if self.cut.contains(&(from, to)) || self.happens(self.conditions.lost) {
            return;
        }
        if machines[&to].process.is_none() {
            let body = match packet.body {
                Body::Call(_, _, caller) => Body::Reply(Err(NoReply::NotSent), caller),
                Body::Frame(_) => Body::LinkLost,
                Body::Reply(..) | Body::LinkLost => return,
            };
            return self.schedule(now_ms, Packet { from: to, to: from, body });
        }
        if let Body::Frame(frame) = &mut packet.body
            && self.happens(self.conditions.forged)
        {
            self.forge(frame);
        }
        for _ in 0..1 + u8::from(self.happens(self.conditions.repeated)) {
            let longest = if self.happens(self.conditions.straggling) {
                STRAGGLER_MS
            } else {
                self.conditions.jitter_ms
            };
            let arrival_ms = now_ms + self.rng.below(longest + 1);
            self.schedule(arrival_ms, packet.clone());
        }
    }

    /// Turns a cutoff or a probe into a cutoff that the coordinator never sent, and falsifies rotas and speeds.
    fn forge(&mut self, frame: &mut Bytes) {
        let mut forged = decode(frame);
        if let Some(Frame::Bundle(mut frames)) = forged {
            frames.iter_mut().for_each(|frame| self.forge(frame));
            return *frame = encode(&Frame::Bundle(frames));
        }
        let order = match &mut forged {
            Some(Frame::Order(_, order)) => order,
            Some(Frame::Rota(rota)) => {
                self.forge_rota(rota);
                return *frame = encode(&forged.expect("it has a rota"));
            }
            Some(Frame::Reply(_, Reply::Spent(spent))) => {
                (spent.millicores, spent.cpu_us) = *self.rng.pick(&[(1, u32::MAX.into()), (u64::MAX, 0)]);
                return *frame = encode(&forged.expect("it has a reply"));
            }
            _ => return,
        };
        let scores = [f32::INFINITY, f32::MAX, 1.0, 0.1, 0.0, f32::NEG_INFINITY];
        if let Order::Ask(ask) = order
            && let Pruning::Advised { cutoff: Some(cutoff), is_streamed: false, .. } = &mut ask.pruning
        {
            // As if the pilots had misled their coordinator.
            cutoff.score = Score::new(*self.rng.pick(&scores));
            if let Some(Scoring::Shared(guess)) = &mut ask.scoring {
                guess.holding.iter_mut().for_each(|it| *it = self.rng.below(guess.documents + 1));
            }
            *frame = encode(&forged.expect("it has an order"));
        } else if let Order::Cutoff(_) | Order::LastCutoff(_) | Order::Probe = order {
            let key = RankKey { score: Score::new(*self.rng.pick(&scores)), id: "d2".into() };
            *order = if let Order::LastCutoff(_) = order {
                Order::LastCutoff(Some(key))
            } else {
                Order::Cutoff(key)
            };
            *frame = encode(&forged.expect("it has an order"));
        }
    }

    /// The result may pass for the newest rota for good, and may deal shards twice or not at all.
    fn forge_rota(&mut self, rota: &mut Rota) {
        let mut pieces = rota.pieces.to_vec();
        match self.rng.below(3) {
            0 => pieces.reverse(),
            1 => pieces.iter_mut().for_each(|it| *it = *self.rng.pick(&[0, 8, u8::MAX])),
            _ => pieces.truncate(pieces.len() / 2),
        }
        (rota.pieces, rota.edition) = (pieces.into(), *self.rng.pick(&[0, rota.edition, u64::MAX]));
    }

    fn happens(&mut self, in_a_thousand: u64) -> bool {
        in_a_thousand > 0 && self.rng.below(1000) < in_a_thousand
    }

    fn schedule(&mut self, arrival_ms: u64, packet: Packet) {
        self.sent += 1;
        self.in_flight.insert((arrival_ms, self.sent), packet);
    }

    /// All that reaches a paused process waits in its runtime, as it would in its sockets.
    fn deliver(&self, machine: &Machine, Packet { from, to, body }: Packet) {
        let Some(process) = &machine.process else { return };
        let node = process.node.clone();
        let outbox = self.outbox.clone();
        let max_log_reply_bytes = self.max_log_reply_bytes;
        process.runtime.spawn(async move {
            match body {
                Body::Call(service, request, caller) => {
                    let reply = node.call(from, service, request).await;
                    let fits = |reply: &Bytes| service != Service::Log || reply.len() <= max_log_reply_bytes;
                    let reply = reply.filter(fits).ok_or(NoReply::Lost);
                    outbox.lock().push(Packet { from: to, to: from, body: Body::Reply(reply, caller) });
                }
                Body::Reply(reply, caller) => _ = caller.send(reply),
                Body::Frame(frame) => node.frame(from, frame),
                Body::LinkLost => node.link_lost(from),
            }
        });
    }
}
