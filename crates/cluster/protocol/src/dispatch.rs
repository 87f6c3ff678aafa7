//! Gets each shard of a round answered by one of its replicas, or says why that can't be done.
//!
//! It sends one request to each node, probes the nodes that stay quiet, and moves shards to other replicas
//! when a node refuses, loses a frame or goes silent. It can also ask a second replica while the first is still
//! at work, and then listens to whichever sends data first.
//!
//! A scan may begin before its snapshot is known. Each shard that turns out to have scanned too old or too new a
//! one is then asked again. It may also hold most shards back, until its pilots have found a cutoff for them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use tideline_model::{
    CollectionId, CutoffChange, Error, ErrorCode, Lineage, NodeId, Profile, RankKey, Result, Scope, ShardId,
    Snapshot,
};

use crate::replicas::{Replicas, exhausted};
use crate::shard_map::ShardMap;
use crate::{
    AttemptFault, AttemptId, NodeRequest, Order, Pruning, Reply, Requester, RoundId, Scoring, ShardRequest,
};

/// How often both ends are told that time has passed. They count ticks and never read a clock, so a node that
/// was itself paused doesn't wake up and blame its peers for the delay.
pub const TICK: Duration = Duration::from_millis(50);
/// A node that has been quiet for this many ticks is probed. A node answers probes while it scans, so a long
/// scan is not mistaken for silence.
const PROBE_TICKS: u32 = 2;
/// Each answered probe doubles the wait before the next, up to this. Otherwise a node with a long queue would
/// get more probes, which would make the queue longer still.
const SLOWEST_PROBE_TICKS: u32 = 8;
/// An attempt is abandoned when its node has been quiet for this many ticks, counted as if the first probe
/// had been sent after [`PROBE_TICKS`]. This doubles each time that the same replica is tried again.
const SILENCE_TICKS: u32 = 8;
/// For how many quiet ticks [`Dispatch::hear_elsewhere`] can stand in for an attempt's own replies. Only a probe finds
/// out that one of those was lost.
const SPARED_TICKS: u32 = 6;
/// With [`Dispatch::set_long_timeouts`], a round waits this many times as long.
const LONG_TIMEOUT_FACTOR: u32 = 4;
/// Even a node that keeps replying is probed this often, because that renews the attempt's lease.
pub(crate) const RENEWAL_TICKS: u32 = 16;

/// The coordinator's end of a round. Replies and ticks go in, and orders come out of its [`Dispatch`].
pub trait Round {
    type Output;

    fn dispatch(&mut self) -> &mut Dispatch;

    fn receive(&mut self, from: NodeId, attempt: AttemptId, reply: Reply);

    fn tick(&mut self) {
        self.dispatch().tick();
    }

    /// Acts on everything that has come in since the last call. Returns `Some` when the round is over.
    fn advance(&mut self) -> Option<Result<Self::Output>>;

    fn add_costs_to(&self, profile: &mut Profile);

    /// Returns the cutoff if it has risen since the last call, for the search's profile. The caller fills in the time.
    fn take_rise(&mut self) -> Option<CutoffChange> {
        None
    }
}

/// What a round asks, and of which replicas. Most fields are passed on in each [`NodeRequest`].
#[derive(Clone, Debug)]
pub struct RoundPlan {
    pub round: RoundId,
    pub lineage: Lineage,
    pub is_watched: bool,
    pub collection: CollectionId,
    pub snapshot: Snapshot,
    pub scope: Option<Scope>,
    /// An encoded [`Task`](crate::Task).
    pub task: Bytes,
    pub targets: Vec<ShardTarget>,
}

/// One shard of a round, and the nodes that could answer for it.
#[derive(Clone, Debug)]
pub struct ShardTarget {
    pub request: ShardRequest,
    /// The shard's replicas, with the preferred one first.
    pub replicas: Vec<NodeId>,
}

/// The state of one shard in the round.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Assignment {
    request: ShardRequest,
    replicas: Replicas,
    /// The node and number of the shard's latest attempt. Replies from any other attempt are ignored, except
    /// those of `backup`.
    asked: Option<(NodeId, u32)>,
    /// An attempt on another replica that races `asked`. The first data from either ends the race.
    backup: Option<(NodeId, u32)>,
    /// The snapshot of the ending that an early request brought, until that has been judged.
    early_snapshot: Option<Snapshot>,
    /// It has answered and is asked again, so it is late only some time after the others are.
    is_rescanned: bool,
}

/// An attempt that some shard has yet to answer.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Attempt {
    node: NodeId,
    /// The shards that have not answered yet, in ascending order, which is how they usually answer.
    open: VecDeque<ShardId>,
    /// It began later than the others, so it is not late when they are.
    is_backup: bool,
    age_ticks: u32,
    quiet_ticks: u32,
    /// The ticks since its last reply that don't count as quiet, because its node replied to other rounds.
    spared_ticks: u32,
    /// How many quiet ticks pass before the first probe.
    probe_ticks: u32,
    timeout_ticks: u32,
}

impl Attempt {
    /// How long ago the first unanswered probe was sent, or `None` if none is outstanding.
    fn probed_ticks(&self) -> Option<u32> {
        self.quiet_ticks.checked_sub(self.probe_ticks)
    }

    fn is_unresponsive(&self) -> bool {
        self.probed_ticks() >= Some(PROBE_TICKS)
    }
}

/// Keeps track of which replica is being asked for each shard. It sends nothing itself: the caller collects
/// the orders with [`Self::take_orders`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Dispatch {
    round: RoundId,
    /// The request that every node gets, without its list of shards.
    ask: NodeRequest,
    shards: ShardMap<Assignment>,
    /// The shards that need a new attempt.
    unasked: BTreeSet<ShardId>,
    /// The shards that are not asked before [`Self::release`].
    held_back: Vec<ShardId>,
    attempts: BTreeMap<u32, Attempt>,
    attempts_made: u32,
    has_long_timeouts: bool,
    gives_one_turn: bool,
    /// A refusal that every replica would repeat, and that therefore ends the round.
    fatal: Option<Error>,
    orders: Vec<(NodeId, AttemptId, Order)>,
    faults: Vec<(NodeId, AttemptFault)>,
    /// How many shards were asked again because an attempt brought no answer.
    failovers: u32,
    /// How many shards were asked again through no fault of their replicas.
    rescans: u32,
    /// The attempts with lower numbers were made before the snapshot was known.
    early_attempts: u32,
}

impl Dispatch {
    pub(crate) fn new(plan: RoundPlan, pruning: Pruning) -> Self {
        let RoundPlan { round, lineage, is_watched, collection, snapshot, scope, task, targets } = plan;
        let assign = |ShardTarget { request, replicas }| {
            (
                request.shard,
                Assignment {
                    request,
                    replicas: Replicas::new(replicas),
                    asked: None,
                    backup: None,
                    early_snapshot: None,
                    is_rescanned: false,
                },
            )
        };
        let shards = ShardMap::new(targets.into_iter().map(assign).collect());
        Self {
            round,
            ask: NodeRequest {
                lineage,
                is_watched,
                collection,
                snapshot,
                scope,
                task,
                pruning,
                shard_requests: Vec::new(),
                client: Requester::default(),
                scoring: None,
                is_early: false,
            },
            unasked: shards.shards().collect(),
            held_back: Vec::new(),
            shards,
            attempts: BTreeMap::new(),
            attempts_made: 0,
            has_long_timeouts: false,
            gives_one_turn: false,
            fatal: None,
            orders: Vec::new(),
            faults: Vec::new(),
            failovers: 0,
            rescans: 0,
            early_attempts: 0,
        }
    }

    /// Says that the plan's snapshot may be too old. The round then can't end before [`Self::confirm`]. This is
    /// only for scans, since no other reply names its snapshot.
    pub fn begin_early(&mut self) {
        assert_eq!(self.attempts_made, 0, "a round is early from its start");
        self.ask.is_early = true;
        self.early_attempts = u32::MAX;
    }

    /// Gives an early round its snapshot, and the last write to each shard up to that.
    pub fn confirm(&mut self, snapshot: Snapshot, last_write_to: impl Fn(ShardId) -> Snapshot) {
        assert!(std::mem::take(&mut self.ask.is_early), "only an early round is confirmed, and only once");
        self.ask.snapshot = snapshot;
        self.early_attempts = self.attempts_made;
        for shard in Vec::from_iter(self.shards.shards()) {
            self.shards[shard].request.needs = last_write_to(shard);
            self.judge_early_ending(shard);
        }
    }

    /// Whether the round is still waiting for its snapshot.
    pub fn is_early(&self) -> bool {
        self.ask.is_early
    }

    /// The snapshots at which the shard may have been scanned. Nothing was written to it between them.
    pub(crate) fn snapshots_of(&self, shard: ShardId) -> RangeInclusive<Snapshot> {
        assert!(!self.is_early(), "nothing is proved before the snapshot is known");
        let last = self.ask.snapshot;
        if self.early_attempts == 0 { last..=last } else { self.shards[shard].request.needs.min(last)..=last }
    }

    /// The nodes that would be asked first.
    pub(crate) fn first_replicas(&self) -> BTreeSet<NodeId> {
        self.unasked.iter().filter_map(|&shard| Some(self.shards[shard].replicas.next()?.0)).collect()
    }

    /// Asks only the `pilots` for now.
    pub(crate) fn hold_back_all_but(&mut self, pilots: &BTreeSet<NodeId>) {
        assert_eq!(self.attempts_made, 0, "pilots have the first attempts");
        let is_other =
            |&shard: &ShardId| self.shards[shard].replicas.next().is_some_and(|it| !pilots.contains(&it.0));
        self.held_back = self.unasked.extract_if(.., is_other).collect();
    }

    /// Whether most nodes have yet to be asked, because the round waits for its pilots.
    pub fn awaits_pilots(&self) -> bool {
        !self.held_back.is_empty()
    }

    /// Has the shards that are held back ask another replica first, if the first has failed since the round was planned.
    pub fn avoid(&mut self, has_failed: impl Fn(NodeId) -> bool) {
        self.held_back.iter().for_each(|&shard| self.shards[shard].replicas.avoid(&has_failed));
    }

    /// How many of the first so many attempts may yet end in good time.
    pub(crate) fn at_work_among_first(&self, attempts: u32) -> u32 {
        let begun = self.attempts.range(..attempts).filter(|(_, it)| !it.is_unresponsive()).count() as u32;
        begun + attempts.saturating_sub(self.attempts_made)
    }

    /// Asks the shards that were held back. If there is a `cutoff`, all later requests have that one and no other.
    pub(crate) fn release(&mut self, cutoff: Option<RankKey>) {
        if cutoff.is_some() {
            self.ask.pruning = Pruning::Advised { cutoff, shards: self.shard_count(), is_streamed: false };
        }
        self.unasked.extend(self.held_back.drain(..));
    }

    /// Sets how later requests are to be scored.
    pub(crate) fn set_scoring(&mut self, scoring: Scoring) {
        self.ask.scoring = Some(scoring);
    }

    pub(crate) fn rescans(&self) -> u32 {
        self.rescans
    }

    pub fn round(&self) -> RoundId {
        self.round
    }

    pub fn shard_count(&self) -> u32 {
        self.shards.shards().len() as u32
    }

    pub fn failovers(&self) -> u32 {
        self.failovers
    }

    /// Makes the round wait longer for quiet nodes. The caller does this when so many nodes have seemed
    /// silent that they are more likely to be busy.
    pub fn set_long_timeouts(&mut self, has_long_timeouts: bool) {
        self.has_long_timeouts = has_long_timeouts;
    }

    /// Asks no replica again that has been silent or has refused. That suits a caller which has another way to its end.
    /// All of its work starts again then, so probes don't slow down while that could still be in time.
    pub fn give_one_turn(&mut self) {
        self.gives_one_turn = true;
    }

    /// Forgives the quiet of each attempt whose frames are known to be on their way.
    pub fn excuse(&mut self, is_delayed: impl Fn(NodeId) -> bool) {
        for attempt in self.attempts.values_mut() {
            if attempt.probed_ticks().is_some() && is_delayed(attempt.node) {
                attempt.quiet_ticks = 0;
            }
        }
    }

    /// Puts off the probes of the nodes that have replied to any round since the last tick. Those are alive, so a busy
    /// coordinator sends few probes, and seldom takes a late answer to one for a fault.
    pub fn hear_elsewhere(&mut self, has_replied: impl Fn(NodeId) -> bool) {
        for attempt in self.attempts.values_mut().filter(|it| it.quiet_ticks + 1 == it.probe_ticks) {
            if attempt.spared_ticks < SPARED_TICKS && has_replied(attempt.node) {
                attempt.quiet_ticks -= 1;
                attempt.spared_ticks += 1;
            }
        }
    }

    /// Returns the orders that should be sent now.
    pub fn take_orders(&mut self) -> Vec<(NodeId, AttemptId, Order)> {
        std::mem::take(&mut self.orders)
    }

    /// Returns what has gone wrong at which node, so that later searches can avoid it.
    pub fn take_faults(&mut self) -> Vec<(NodeId, AttemptFault)> {
        std::mem::take(&mut self.faults)
    }

    /// The shards that have yet to answer.
    pub fn awaited(&self) -> Vec<ShardId> {
        let open = self.attempts.values().flat_map(|attempt| &attempt.open);
        open.chain(&self.unasked).copied().collect::<BTreeSet<_>>().into_iter().collect()
    }

    pub fn link_lost(&mut self, node: NodeId) {
        self.abandon(|_, attempt| attempt.node == node, &AttemptFault::Unreachable);
    }

    /// The shards that `node` has yet to answer in this attempt.
    pub fn open_shards(&self, node: NodeId, number: u32) -> Vec<ShardId> {
        let attempt = self.attempts.get(&number).filter(|attempt| attempt.node == node);
        attempt.into_iter().flat_map(|attempt| &attempt.open).copied().collect()
    }

    /// Moves the shards that are still waiting for their first replica to their second, if the first has left a probe
    /// unanswered or `is_slow`. That can't change the answer. It happens to each shard only once, so it can't keep a
    /// round from ending either. No work is given up for a replica that `is_absent`.
    pub fn hedge(&mut self, is_slow: impl Fn(NodeId) -> bool, is_absent: impl Fn(NodeId) -> bool) {
        let is_late = |it: &Attempt| {
            let mut open = it.open.iter().map(|&shard| &self.shards[shard]);
            let has_had_time = it.age_ticks >= SILENCE_TICKS || !open.clone().any(|it| it.is_rescanned);
            !it.is_backup
                && (it.is_unresponsive() || is_slow(it.node) && has_had_time)
                && open.all(|it| it.replicas.untried_spare().is_some_and(|node| !is_absent(node)))
        };
        let late = BTreeSet::from_iter(self.attempts.iter().filter(|it| is_late(it.1)).map(|it| *it.0));
        self.abandon(|number, _| late.contains(&number), &AttemptFault::Slow);
    }

    /// Asks the second replica of each shard that is still waiting for its first, and goes on waiting for both.
    /// That is for a node which may be stuck, or may be at long work that should not be thrown away.
    pub fn send_backups(&mut self) {
        let mut batches = BTreeMap::<NodeId, Vec<ShardId>>::new();
        for &shard in self.attempts.values().filter(|it| !it.is_backup).flat_map(|it| &it.open) {
            let assignment = &self.shards[shard];
            if let Some(spare) = assignment.replicas.untried_spare().filter(|_| assignment.backup.is_none()) {
                batches.entry(spare).or_default().push(shard);
            }
        }
        batches.into_iter().for_each(|(node, shards)| self.open(node, shards, 0, true));
    }

    /// Orders every node to stop.
    pub fn cancel(&mut self) {
        self.order_all(&Order::Cancel);
        self.attempts.clear();
    }

    pub(crate) fn tick(&mut self) {
        for attempt in self.attempts.values_mut() {
            attempt.age_ticks += 1;
            attempt.quiet_ticks += 1;
        }
        let factor = if self.has_long_timeouts { LONG_TIMEOUT_FACTOR } else { 1 };
        let is_silent = |_, it: &Attempt| it.probed_ticks() >= Some(it.timeout_ticks * factor - PROBE_TICKS);
        self.abandon(is_silent, &AttemptFault::Silent);
        for (&number, attempt) in &self.attempts {
            if attempt.probed_ticks().is_some_and(|ticks| ticks.is_multiple_of(PROBE_TICKS * factor))
                || attempt.age_ticks.is_multiple_of(RENEWAL_TICKS)
            {
                self.orders.push((attempt.node, AttemptId { round: self.round, number }, Order::Probe));
            }
        }
    }

    /// Records a reply, and returns it if it carries data from a shard's latest attempt.
    pub(crate) fn receive(&mut self, from: NodeId, id: AttemptId, reply: Reply) -> Option<Reply> {
        if id.round != self.round {
            return None;
        }
        if let Some(attempt) = self.attempts.get_mut(&id.number).filter(|attempt| attempt.node == from) {
            (attempt.quiet_ticks, attempt.spared_ticks) = (0, 0);
            let stays_alert = self.gives_one_turn && attempt.age_ticks < SILENCE_TICKS;
            if matches!(reply, Reply::Running(_)) && !stays_alert {
                attempt.probe_ticks = SLOWEST_PROBE_TICKS.min(2 * attempt.probe_ticks);
            }
        }
        if let Reply::Hits(shard, ..) | Reply::Ended(shard, ..) | Reply::Answer(shard, _) = reply {
            self.end_race(shard, (from, id.number));
        }
        let is_backup =
            |shard: &ShardId| self.shards.get(*shard).is_some_and(|it| it.backup == Some((from, id.number)));
        let is_latest =
            |shard: &ShardId| self.shards.get(*shard).is_some_and(|it| it.asked == Some((from, id.number)));
        match &reply {
            Reply::Progress(shard, _) | Reply::Hits(shard, ..) if is_latest(shard) => return Some(reply),
            Reply::Ended(shard, _, ending) if is_latest(shard) && id.number < self.early_attempts => {
                if self.close(id.number, *shard) {
                    self.shards[*shard].early_snapshot = Some(ending.basis.snapshot);
                    self.judge_early_ending(*shard);
                }
                return Some(reply);
            }
            Reply::Ended(shard, ..) | Reply::Answer(shard, _) if is_latest(shard) => {
                self.close(id.number, *shard);
                return Some(reply);
            }
            Reply::Refused(shard, error) if is_latest(shard) || is_backup(shard) => {
                self.refused(id.number, *shard, error)
            }
            Reply::Running(running) => {
                let open = &self.attempts.get(&id.number).filter(|attempt| attempt.node == from)?.open;
                let lost: Vec<ShardId> = open.iter().filter(|it| !running.contains(it)).copied().collect();
                lost.into_iter().for_each(|shard| self.fail_over(id.number, shard, &AttemptFault::Lost));
            }
            _ => {}
        }
        None
    }

    /// Starts attempts for all shards that need one, with one request for each node. Fails if some shard has
    /// no replica left to ask.
    pub(crate) fn ask(&mut self) -> Result<()> {
        if let Some(error) = self.fatal.clone() {
            return Err(error);
        }
        let mut batches = BTreeMap::<NodeId, (Vec<ShardId>, u32)>::new();
        let mut exhausted_shards = Vec::new();
        for shard in std::mem::take(&mut self.unasked) {
            let next = self.shards[shard].replicas.next();
            let Some((node, turns)) = next.filter(|&(_, turns)| turns == 0 || !self.gives_one_turn) else {
                exhausted_shards.push(shard);
                continue;
            };
            let (shards, most_turns) = batches.entry(node).or_default();
            shards.push(shard);
            *most_turns = turns.max(*most_turns);
        }
        if let Some(first) = exhausted_shards.first() {
            return Err(exhausted(self.shards[*first].replicas.verdict(), exhausted_shards));
        }
        batches.into_iter().for_each(|(node, (shards, turns))| self.open(node, shards, turns, false));
        Ok(())
    }

    pub(crate) fn is_answered(&self) -> bool {
        self.attempts.is_empty() && self.unasked.is_empty() && !self.awaits_pilots() && !self.is_early()
    }

    pub(crate) fn is_running(&self, attempt: u32) -> bool {
        self.attempts.contains_key(&attempt)
    }

    pub(crate) fn stream_cutoffs(&mut self) {
        self.ask.pruning = Pruning::Advised { cutoff: None, shards: self.shard_count(), is_streamed: true };
    }

    /// Sends the cutoff, which may have `risen`, to every node that is scanning, and includes it in any later request.
    pub(crate) fn advise(&mut self, risen: Option<RankKey>, is_last: bool) {
        if let Pruning::Advised { cutoff, is_streamed: is_streamed @ true, .. } = &mut self.ask.pruning {
            *cutoff = risen.clone().or(cutoff.take());
            *is_streamed = !is_last;
            let order =
                if is_last { Some(Order::LastCutoff(cutoff.clone())) } else { risen.map(Order::Cutoff) };
            order.iter().for_each(|order| self.order_all(order));
        }
    }

    /// Asks shards again whose results failed the proof. All later requests have this `pruning`.
    pub(crate) fn repair(&mut self, shards: &[ShardId], pruning: Pruning) {
        self.ask.pruning = pruning;
        shards.iter().for_each(|&shard| self.strike_latest(shard, &AttemptFault::Lost));
    }

    /// Like [`Self::repair`], for shards whose guess was too far off. That is not held against their replicas.
    pub(crate) fn rescan(&mut self, shards: &[ShardId], pruning: Pruning) {
        self.ask.pruning = pruning;
        shards.iter().for_each(|&shard| self.ask_again(shard));
    }

    /// Asks the shard again at once if the proof would reject its snapshot, so that this need not wait for the others.
    fn judge_early_ending(&mut self, shard: ShardId) {
        if !self.is_early()
            && let Some(scanned) = self.shards[shard].early_snapshot.take()
            && !self.snapshots_of(shard).contains(&scanned)
        {
            self.ask_again(shard);
        }
    }

    /// Queues a shard that has answered for a new attempt, on the same replica.
    fn ask_again(&mut self, shard: ShardId) {
        let assignment = &mut self.shards[shard];
        assignment.asked.take().into_iter().for_each(|(node, _)| assignment.replicas.prefer(node));
        assignment.is_rescanned = true;
        self.unasked.insert(shard);
        self.rescans += 1;
    }

    /// Starts an attempt on `node`. `turns` says how often the node has already failed these shards, and
    /// lengthens the timeout.
    fn open(&mut self, node: NodeId, mut shards: Vec<ShardId>, turns: u32, is_backup: bool) {
        shards.sort_unstable();
        let number = self.attempts_made;
        self.attempts_made += 1;
        let mut ask = NodeRequest { shard_requests: Vec::with_capacity(shards.len()), ..self.ask.clone() };
        if let Pruning::Advised { is_streamed, .. } = &mut ask.pruning {
            // The pilots are too few for their reports to lead to a cutoff.
            *is_streamed &= !self.awaits_pilots();
        }
        for shard in &shards {
            let assignment = &mut self.shards[*shard];
            let slot = if is_backup { &mut assignment.backup } else { &mut assignment.asked };
            *slot = Some((node, number));
            ask.shard_requests.push(assignment.request.clone());
        }
        let open = shards.into();
        let timeout_ticks = SILENCE_TICKS << turns;
        self.attempts.insert(
            number,
            Attempt {
                node,
                open,
                is_backup,
                age_ticks: 0,
                quiet_ticks: 0,
                spared_ticks: 0,
                probe_ticks: PROBE_TICKS,
                timeout_ticks,
            },
        );
        self.orders.push((node, AttemptId { round: self.round, number }, Order::Ask(ask)));
    }

    /// If `sender` is one of two attempts that race for `shard`, it becomes the only one. So all of a shard's
    /// data comes from a single attempt, as the proof requires.
    fn end_race(&mut self, shard: ShardId, sender: (NodeId, u32)) {
        let Some(assignment) = self.shards.get(shard) else { return };
        let (node, number) = match assignment.asked.zip(assignment.backup) {
            Some((winner, loser) | (loser, winner)) if winner == sender => loser,
            _ => return,
        };
        self.shards[shard].asked = Some(sender);
        self.shards[shard].backup = None;
        if self.close(number, shard) && !self.attempts.contains_key(&number) {
            self.orders.push((node, AttemptId { round: self.round, number }, Order::Cancel));
        }
    }

    /// Marks a shard as answered, and returns whether the attempt was still waiting for it.
    fn close(&mut self, number: u32, shard: ShardId) -> bool {
        let Some(attempt) = self.attempts.get_mut(&number) else { return false };
        let was_open =
            attempt.open.binary_search(&shard).is_ok_and(|place| attempt.open.remove(place).is_some());
        if attempt.open.is_empty() {
            self.attempts.remove(&number);
        }
        was_open
    }

    fn refused(&mut self, number: u32, shard: ShardId, error: &Error) {
        match error.code {
            // It asked for an older snapshot than the round has now, so the refusal may be out of date.
            ErrorCode::SnapshotPurged if number < self.early_attempts && !self.is_early() => {
                self.fail_over(number, shard, &AttemptFault::Lost);
            }
            ErrorCode::InvalidRequest | ErrorCode::TooLarge | ErrorCode::SnapshotPurged => {
                self.fatal = Some(error.clone());
            }
            _ => self.fail_over(number, shard, &AttemptFault::Refused(error.clone())),
        }
    }

    fn abandon(&mut self, should_abandon: impl Fn(u32, &Attempt) -> bool, fault: &AttemptFault) {
        let abandoned: Vec<_> =
            self.attempts.extract_if(.., |&number, it| should_abandon(number, it)).collect();
        for (number, attempt) in abandoned {
            // A node that is merely slow is told to stop, so that it doesn't scan for nothing. An unreachable
            // node is left to its lease, since sending it a frame would only fail again.
            if *fault != AttemptFault::Unreachable {
                self.orders.push((attempt.node, AttemptId { round: self.round, number }, Order::Cancel));
            }
            self.failovers += attempt.open.len() as u32;
            attempt.open.into_iter().for_each(|shard| self.strike(number, shard, fault));
        }
    }

    fn fail_over(&mut self, number: u32, shard: ShardId, fault: &AttemptFault) {
        if self.close(number, shard) {
            self.failovers += 1;
            self.strike(number, shard, fault);
        }
    }

    /// Holds the fault against the replica that attempt `number` asked. If the shard has no other attempt, it is
    /// queued for a new one.
    fn strike(&mut self, number: u32, shard: ShardId, fault: &AttemptFault) {
        let assignment = &mut self.shards[shard];
        if assignment.backup.is_some_and(|(_, backup)| backup == number) {
            std::mem::swap(&mut assignment.asked, &mut assignment.backup);
        }
        self.strike_latest(shard, fault);
    }

    fn strike_latest(&mut self, shard: ShardId, fault: &AttemptFault) {
        let assignment = &mut self.shards[shard];
        if let Some((node, _)) = std::mem::replace(&mut assignment.asked, assignment.backup.take()) {
            assignment.replicas.strike(node, fault);
            self.faults.push((node, fault.clone()));
        }
        if assignment.asked.is_none() {
            self.unasked.insert(shard);
        }
    }

    fn order_all(&mut self, order: &Order) {
        for (&number, attempt) in &self.attempts {
            self.orders.push((attempt.node, AttemptId { round: self.round, number }, order.clone()));
        }
    }
}
