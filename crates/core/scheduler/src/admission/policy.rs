//! Decides whether a request runs, waits or is refused. No IO: the caller brings the time.
//!
//! There are three rules for searches. A *concurrency limit* keeps those that run from making each other
//! late, and the rest wait. One that has waited too long to be in time is *overdue*, and lets the others go
//! first for a while. As in CoDel (Nichols and Jacobson, 2012), a queue that soon drains is a burst, and is served in
//! full. One that stays is an overload, and starts *shedding*, in which a search that can't run at once is
//! refused. A queue or a refusal of a user who is far heavier than the others does not count against those.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tokio::time::Instant;

use super::base_wait::Wait;
use super::batches::Batches;
use super::floods::{Floods, InFlight};
use super::lateness::Lateness;
use super::load::{LEAST_TAIL_FACTOR, Load};
use super::occupancy::Occupancy;
use super::small_writes::SmallWrites;
use super::threads::Threads;
use super::usage::Usage;
use crate::Account;
use crate::fair_queue::{FairQueue, Length, MAX_LEAD, Place};

/// How much of the latency goal the slow ones among the running searches may spend in queues. Shedding leaves
/// more slack, since a lasting overload must also survive a node that fails.
const QUEUEING_TARGET: f64 = 0.9;
const QUEUEING_TARGET_WHILE_SHEDDING: f64 = 0.7;
/// While the async threads are behind, refusals may soon take half of their time from the searches that run.
const QUEUEING_TARGET_WHILE_BEHIND: f64 = 0.55;
/// While the mean search queues for more than this share of the goal, the cluster has no time to spare.
/// `journal/a-split-in-spare-time.md` has the runs with other values.
const BUSY_QUEUEING: f64 = 0.2;
/// One coordinator of many sees few searches, so its rate is often low by chance, and a queue would form behind a
/// limit that followed it. Until there are signs of an overload, the limit allows for this many standard deviations.
const CHANCE_DEVIATIONS: f64 = 0.6;
/// So many searches may always run in the whole cluster, however slow they are.
const LEAST_SEARCHES: usize = 16;
/// No more than so many run in the whole cluster, unless more than that end within the target. Otherwise
/// hundreds of coordinators would each take in a flood before any of them had measured a wait.
const UNPROVEN_SEARCHES: f64 = 1600.0;
/// A search that has run for this many goals is waiting for something else, such as a lost shard, or is
/// long by nature. It no longer counts against the limit.
pub(super) const LEASE_GOALS: u32 = 2;
/// Leases last this much longer in an overload in which no search ends. Each coordinator then lets a few in for
/// each lease, and hundreds of coordinators would pile up seconds of work.
const LEASE_EXTENSION_GOALS: u32 = 6;

/// While shedding, late searches are given up if more are running than are served in this many goals.
const MOST_BACKLOG_GOALS: f64 = 1.5;

/// A queue is an overload once the backlog's lateness, times how long the queue has lasted, passes this. Both
/// count in goals. So a large excess is shed at once, and a small one only if it stays.
const LATENESS_TOLERANCE: f64 = 0.5;
/// The cluster is full once the mean search queues for this share of the goal, or as long as the limit allows.
const FULL_QUEUEING: f64 = 0.4;
/// A few waiting searches may only be behind one that is costly. So a queue is not judged until its searches
/// but the first, times the goals that it has lasted, come to this.
const LEAST_EVIDENCE: f64 = 1.5;
/// If no search ends for a whole goal, the cluster has stalled. So it has after this share of a goal, if so many
/// would usually have ended meanwhile.
const SHORT_STALL_GOALS: f64 = 0.4;
const SHORT_STALL_SEARCHES: f64 = 10.0;
/// For this many goals after a stall, a backlog of up to as many goals' work is no overload.
const STALL_GRACE_GOALS: u32 = 4;
/// Shedding ends after this many goals without a refusal.
const SHEDDING_HOLD_GOALS: u32 = 2;
/// A search is overdue once it has waited this many goals. It is then refused if shedding has begun, and
/// otherwise only at the timeout.
const OVERDUE_GOALS: f64 = 0.25;
/// An overdue search is passed only until it has waited this many goals. A pool of clients sends a new search for
/// each answer, so the others would never run out.
const PASSED_FOR_GOALS: f64 = 1.5;
/// Once that has happened, a backlog that can be served in time is served in order, until no search has been
/// overdue for this many goals.
const IN_ORDER_GOALS: u32 = 2;
const QUEUE_TIMEOUT_GOALS: f64 = 5.0;
/// A user is heavy only with this many searches in flight. One costly search can give anybody far more CPU time
/// than most have had.
const HEAVY_SEARCHES: u32 = 3;
/// So many searches of a flood may wait, even while shedding. A client that resends at once would otherwise keep the
/// coordinators busy with refusals.
const MAX_WAITING_OF_FLOOD: u32 = 1024;

/// So many small writes may run on a coordinator, times the searches' headroom, within the two bounds. The
/// upper bound keeps a flood of large writes waiting in their senders' memory, and not in ours.
const WRITES_AT_THE_TARGET: f64 = 2.3;
const LEAST_WRITES: f64 = 16.0;
const MOST_WRITES: f64 = 2048.0;
/// Small writes that have waited may run up to this share of the number of searches. They pass the same queues, so
/// under a fixed limit their rate would fall just as the waits rise, although the cluster still serves every search.
const SMALL_WRITES_PER_SEARCH: f64 = 0.25;
/// A write counts as one more small write for each of these.
const SMALL_WRITE_BYTES: u64 = 64 << 10;
/// A write has no deadline, and a loader that is kept waiting sends less than one that is refused.
const WRITE_QUEUE_TIMEOUT: Duration = Duration::from_secs(20);
/// Each may hold a connection, and some must be left for searches.
const MAX_WAITING_WRITES: f64 = 1024.0;
/// A burst of small ones may fill one HTTP/2 connection.
const MAX_WAITING_SMALL_WRITES: f64 = 4096.0;

/// What a request wants to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Demand {
    /// A search, a rerun, or a page of an export or a backup.
    Read,
    Write {
        bytes: u64,
    },
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Request {
    pub account: Account,
    pub demand: Demand,
    /// Unique on its coordinator.
    pub number: u64,
}

pub(super) enum Decision {
    Run,
    Wait,
    Refuse,
}

/// `W` is whatever wakes a request that waits.
pub(super) struct Policy<W> {
    pub load: Load,
    pub usage: Usage,
    pub threads: Threads,
    pub small_writes: SmallWrites,
    pub batches: Batches,
    pub floods: Floods,
    /// How many nodes share the limits that are set for the whole cluster.
    pub coordinators: usize,
    /// How many nodes coordinate. Those of a small cluster share only [`LEAST_SEARCHES`].
    pub nodes: usize,
    /// Whether other nodes admit the searches that arrive here.
    pub hands_over: bool,
    goal: Duration,
    lateness: Lateness,
    reads: Queue<W>,
    /// A loader's writes would fill a common queue, and keep the same user's small ones waiting for seconds.
    small: Queue<W>,
    large: Queue<W>,
    running: BTreeMap<u64, Request>,
    /// When each search stops counting as running, if it has not ended by then.
    leases: VecDeque<(Instant, u64)>,
    last_ended: Instant,
    /// When a search last ended, or none was running.
    last_progress: Instant,
    last_stall: Option<Stall>,
    in_order_until: Instant,
    /// Heavy users are judged by the first, and the others by the second, which leaves the heavy ones out.
    of_all: Pressure,
    of_ordinary: Pressure,
}

/// The signs of an overload among the searches of some users.
struct Pressure {
    /// The numbers of the searches that wait.
    waiting: BTreeSet<u64>,
    /// Since when some have been waiting.
    backlogged_since: Option<Instant>,
    shedding_until: Instant,
}

#[derive(Clone, Copy)]
struct Stall {
    seen_at: Instant,
    /// The rate before it. For a while after it, the measured rate is too low.
    served_per_goal: f64,
}

struct Queue<W> {
    running: Occupancy,
    waiting: Occupancy,
    waiters: FairQueue<(Request, W)>,
    /// These let other waiters pass. Served in order, they would make all behind them late too.
    overdue: FairQueue<(Request, W)>,
}

impl Request {
    pub fn is_small_write(self) -> bool {
        self.demand != Demand::Read && self.size() == 1
    }

    /// How much it counts against its concurrency limit.
    fn size(self) -> u32 {
        match self.demand {
            Demand::Read => 1,
            Demand::Write { bytes } => {
                u16::try_from(1 + bytes / SMALL_WRITE_BYTES).unwrap_or(u16::MAX).into()
            }
        }
    }
}

impl<W> Queue<W> {
    /// The waiters who could go next, in the order of their claims, each with whether it is overdue.
    fn foremost(&self, passed_for: Duration, now: Instant) -> impl Iterator<Item = (Request, Place, bool)> {
        let fresh = self.waiters.peek_item().map(|(place, it)| (it.0, place, false));
        let overdue = self.overdue.peek_item().map(|(place, it)| (it.0, place, true));
        let has_waited_enough = overdue.is_some_and(|(_, place, _)| now > place.since + passed_for);
        if has_waited_enough { [overdue, fresh] } else { [fresh, overdue] }.into_iter().flatten()
    }

    /// Makes the next waiters overdue, for as long as they have waited more than `longest_wait`.
    fn set_overdue_aside(&mut self, longest_wait: Duration, now: Instant) {
        while let Some((account, place)) = self.waiters.peek()
            && now > place.since + longest_wait
            && let Some(waiter) = self.waiters.remove(account, place)
        {
            self.overdue.insert(account, place, waiter);
        }
    }
}

impl<W> Policy<W> {
    pub fn new(goal: Duration, now: Instant) -> Self {
        let queue = || Queue {
            running: Occupancy::default(),
            waiting: Occupancy::default(),
            waiters: FairQueue::default(),
            overdue: FairQueue::default(),
        };
        let pressure = || Pressure { waiting: BTreeSet::new(), backlogged_since: None, shedding_until: now };
        Self {
            load: Load::new(goal, now),
            usage: Usage::new(goal, now),
            threads: Threads::new(goal, now),
            small_writes: SmallWrites::new(goal, now),
            batches: Batches::new(goal, now),
            floods: Floods::new(goal, now),
            coordinators: 1,
            nodes: 1,
            hands_over: false,
            goal,
            lateness: Lateness::new(goal, now),
            reads: queue(),
            small: queue(),
            large: queue(),
            running: BTreeMap::new(),
            leases: VecDeque::new(),
            last_ended: now,
            last_progress: now,
            last_stall: None,
            in_order_until: now,
            of_all: pressure(),
            of_ordinary: pressure(),
        }
    }

    /// Decides on a search that has just had its first turn of an async thread, after `thread_wait`.
    pub fn decide_on_arrival(&mut self, request: Request, thread_wait: Duration, now: Instant) -> Decision {
        self.threads.note_wait(thread_wait, now);
        let is_overloaded = self.threads.are_overloaded(self.is_shedding(request.account, now), now);
        if is_overloaded && !self.reads.running.has_room(request.account, LEAST_SEARCHES as f64) {
            return Decision::Refuse;
        }
        if self.hands_over { Decision::Run } else { self.decide(request, now) }
    }

    pub fn decide(&self, request: Request, now: Instant) -> Decision {
        if self.may_run(request, Duration::ZERO, now) {
            Decision::Run
        } else if self.may_wait(request, now) {
            Decision::Wait
        } else {
            Decision::Refuse
        }
    }

    fn may_run(
        &self,
        request @ Request { account, demand, .. }: Request,
        waited: Duration,
        now: Instant,
    ) -> bool {
        let limit = match demand {
            Demand::Read => self.search_limit(account, now),
            _ if request.is_small_write() && self.small_writes.is_late_by_split(waited, now) => MOST_WRITES,
            // Much of a write's cost is outside any scheduler, so writes give way sooner than searches.
            Demand::Write { .. } => {
                let headroom = self.load.headroom(self.load.mean_wait(now), QUEUEING_TARGET);
                let gets_share = request.is_small_write() && self.small_writes.gets_share(waited, now);
                let searches = if gets_share { self.reads.running.total() } else { 0 };
                let share = f64::from(searches) * SMALL_WRITES_PER_SEARCH;
                (WRITES_AT_THE_TARGET * headroom).max(share).clamp(LEAST_WRITES, MOST_WRITES)
            }
        };
        self.queue(request).running.has_room(account, limit)
    }

    /// How many searches may be running ahead of this account's next one.
    fn search_limit(&self, account: Account, now: Instant) -> f64 {
        let is_overloaded = self.is_shedding(account, now) || self.lateness.is_overloaded(now);
        let (target, deviations) = match (self.threads.are_behind(now), is_overloaded) {
            (true, _) => (QUEUEING_TARGET_WHILE_BEHIND, 0.0),
            (_, true) => (QUEUEING_TARGET_WHILE_SHEDDING, 0.0),
            _ => (QUEUEING_TARGET, CHANCE_DEVIATIONS),
        };
        let mean_target = target / self.load.tail_factor(now);
        // Waits are forgotten while no search ends, but an overload that has stalled is no idle time.
        let wait = self.wait_of(account, if self.is_overload_stalled(now) { self.last_ended } else { now });
        let concurrency = self.load.concurrency_for(wait, mean_target, deviations, now);
        let proven = self.load.ending_within(QUEUEING_TARGET / LEAST_TAIL_FACTOR, now);
        let most = proven.max(UNPROVEN_SEARCHES / self.coordinators as f64);
        let limit = concurrency.min(most).max(self.least_searches() as f64);
        if !self.floods.is_from(account, now) {
            return limit;
        }
        let headroom = self.load.headroom(self.load.mean_wait(now), BUSY_QUEUEING);
        let of_flood =
            self.floods.limit(account, headroom, self.nodes, now).max(self.least_searches() as f64);
        limit.min(f64::from(self.reads.running.total() - self.reads.running.of_user(account)) + of_flood)
    }

    fn look_for_flood(&mut self, Request { account, demand, .. }: Request, now: Instant) {
        let Queue { running, waiting, .. } = &self.reads;
        if demand == Demand::Read {
            let own = InFlight { running: running.of_user(account), waiting: waiting.of_user(account) };
            self.floods.judge(account, own, running.total() + waiting.total(), self.nodes, now);
        }
    }

    /// Whether searches are being shed, none has ended for a whole lease, and the last ones found the cluster busy.
    /// Refusals alone prove no overload, since searches that wait for a lost shard can cause those too.
    pub fn is_overload_stalled(&self, now: Instant) -> bool {
        now < self.of_ordinary.shedding_until
            && now >= self.last_ended + self.goal * LEASE_GOALS
            && self.is_busy(self.last_ended)
    }

    /// Whether so many searches were let in before an overload showed, as in a stall, that they make all others late.
    pub fn has_admitted_too_many(&self, now: Instant) -> bool {
        let most = MOST_BACKLOG_GOALS * self.load.served_per_goal(now).max(LEAST_SEARCHES as f64);
        now < self.of_ordinary.shedding_until && f64::from(self.reads.running.total()) > most
    }

    pub fn is_busy(&self, now: Instant) -> bool {
        self.load.mean_wait(now) > self.load.target_wait(BUSY_QUEUEING)
    }

    fn least_searches(&self) -> usize {
        (LEAST_SEARCHES / self.coordinators.max(self.nodes)).max(1)
    }

    fn may_wait(&self, request: Request, now: Instant) -> bool {
        let Request { account, demand, .. } = request;
        match demand {
            Demand::Read if self.floods.is_from(account, now) => {
                self.reads.waiting.of_user(account) < MAX_WAITING_OF_FLOOD
            }
            Demand::Read => {
                !self.is_shedding(account, now)
                    && !self.lateness.is_overloaded(now)
                    && !self.has_standing_queue(account, now)
            }
            _ if request.is_small_write() => self.small.waiting.has_room(account, MAX_WAITING_SMALL_WRITES),
            Demand::Write { .. } => self.large.waiting.has_room(account, MAX_WAITING_WRITES),
        }
    }

    fn is_heavy(&self, account: Account, now: Instant) -> bool {
        let in_flight = self.reads.running.of_user(account) + self.reads.waiting.of_user(account);
        in_flight >= HEAVY_SEARCHES && self.usage.is_heavy(account, now) || self.floods.is_from(account, now)
    }

    fn pressure_on(&self, account: Account, now: Instant) -> &Pressure {
        if self.is_heavy(account, now) { &self.of_all } else { &self.of_ordinary }
    }

    /// The pressures to which a search of this account adds.
    fn pressures_by(&mut self, account: Account, now: Instant) -> impl Iterator<Item = &mut Pressure> {
        let of_ordinary = (!self.is_heavy(account, now)).then_some(&mut self.of_ordinary);
        of_ordinary.into_iter().chain([&mut self.of_all])
    }

    pub fn is_shedding(&self, account: Account, now: Instant) -> bool {
        now < self.pressure_on(account, now).shedding_until
    }

    /// Whether the queue of searches is too long, for too long, to be a burst or the remains of a stall.
    fn has_standing_queue(&self, account: Account, now: Instant) -> bool {
        let pressure = self.pressure_on(account, now);
        let Some(since) = pressure.backlogged_since else { return false };
        let waiting = pressure.waiting.len() as f64;
        let lasted_goals = (now - since).div_duration_f64(self.goal);
        if (waiting - 1.0) * lasted_goals < LEAST_EVIDENCE {
            return false;
        }
        // Until the cluster is full, the rate says little about how soon it could serve the backlog.
        let mean_target = (QUEUEING_TARGET / self.load.tail_factor(now)).min(FULL_QUEUEING);
        let is_full = self.wait_of(account, now) > self.load.target_wait(mean_target);
        let backlog = f64::from(self.reads.running.total()) + waiting;
        let is_left_by_stall = self.last_stall.is_some_and(|stall| {
            now < stall.seen_at + self.goal * STALL_GRACE_GOALS
                && backlog <= stall.served_per_goal * f64::from(STALL_GRACE_GOALS)
        });
        let lateness_goals = backlog / self.load.generous_served_per_goal(now) - 1.0;
        is_full && !is_left_by_stall && lateness_goals * lasted_goals > LATENESS_TOLERANCE
    }

    /// The wait that this account's next search can expect once it runs.
    fn wait_of(&self, account: Account, now: Instant) -> Duration {
        self.load.mean_wait(now).max(self.usage.mean_wait(account, now))
    }

    fn look_for_stall(&mut self, now: Instant) {
        if self.reads.running.total() == 0 {
            self.last_progress = now;
        }
        let goals = (now - self.last_progress).div_duration_f64(self.goal);
        if goals > SHORT_STALL_GOALS {
            let served_per_goal = self.load.served_per_goal(self.last_progress);
            if goals > 1.0 || goals * served_per_goal > SHORT_STALL_SEARCHES {
                self.last_stall = Some(Stall { seen_at: now, served_per_goal });
            }
        }
    }

    /// After this long, a request that still waits is refused.
    pub fn queue_timeout(
        &self,
        request @ Request { account, demand, .. }: Request,
        now: Instant,
    ) -> Duration {
        match demand {
            Demand::Read if self.is_shedding(account, now) => self.goal.mul_f64(OVERDUE_GOALS),
            Demand::Read => self.goal.mul_f64(QUEUE_TIMEOUT_GOALS),
            _ if request.is_small_write() && self.small_writes.are_shed(now) => {
                self.goal.mul_f64(OVERDUE_GOALS)
            }
            Demand::Write { .. } => WRITE_QUEUE_TIMEOUT,
        }
    }

    /// Call for each search that is refused.
    pub fn note_refused(&mut self, account: Account, now: Instant) {
        let until = now + self.goal * SHEDDING_HOLD_GOALS;
        self.pressures_by(account, now).for_each(|pressure| pressure.shedding_until = until);
        self.load.note_refused(now);
        if !self.is_heavy(account, now) {
            self.lateness.note_refused(now);
        }
    }

    /// Takes the times that a served search has waited for room and afterwards.
    pub fn note_served(&mut self, account: Account, for_room: Duration, afterwards: Duration, now: Instant) {
        self.load.note_served(now);
        let follows_stall =
            self.last_stall.is_some_and(|it| now < it.seen_at + self.goal * STALL_GRACE_GOALS);
        if !follows_stall && !self.is_heavy(account, now) {
            let is_late = for_room + afterwards > self.goal && self.is_busy(now);
            let was_overdue = for_room > self.goal.mul_f64(OVERDUE_GOALS) && !self.is_shedding(account, now);
            self.lateness.note_answer(is_late, was_overdue, now);
        }
    }

    /// Takes the wait of a search that is about to end. Those of a flood say nothing of what others can expect.
    pub fn note_wait(&mut self, account: Account, wait: Wait, now: Instant) {
        self.look_for_stall(now);
        (self.last_ended, self.last_progress) = (now, now);
        let is_concurrency_low = self.reads.running.total() as usize <= self.least_searches();
        if !self.floods.is_from(account, now) {
            self.load.note_wait(wait, is_concurrency_low, now);
        }
    }

    pub fn begin(&mut self, request: Request, now: Instant) {
        self.queue_mut(request).running.add(request.account, request.size());
        self.running.insert(request.number, request);
        if request.demand == Demand::Read {
            self.look_for_flood(request, now);
            self.leases.push_back((now + self.goal * LEASE_GOALS, request.number));
        }
    }

    pub fn end(&mut self, number: u64) -> Option<Request> {
        let request = self.running.remove(&number)?;
        self.queue_mut(request).running.remove(request.account, request.size());
        Some(request)
    }

    pub fn enqueue(&mut self, request: Request, waker: W, now: Instant) -> Place {
        self.look_for_flood(request, now);
        for pressure in self.pressures_by(request.account, now).filter(|_| request.demand == Demand::Read) {
            pressure.backlogged_since.get_or_insert(now);
            pressure.waiting.insert(request.number);
        }
        let queue = self.queue_mut(request);
        queue.waiting.add(request.account, 1);
        queue.waiters.push(request.account, Length::Short, now, (request, waker))
    }

    /// `None` if it has been let in meanwhile.
    pub fn dequeue(&mut self, request: Request, place: Place) -> Option<(Request, W)> {
        let account = request.account;
        let queue = self.queue_mut(request);
        let waiter = queue.waiters.remove(account, place).or_else(|| queue.overdue.remove(account, place))?;
        queue.waiting.remove(account, 1);
        for pressure in [&mut self.of_all, &mut self.of_ordinary] {
            pressure.waiting.remove(&waiter.0.number);
            pressure.backlogged_since.take_if(|_| pressure.waiting.is_empty());
        }
        Some(waiter)
    }

    /// Begins a request that has been waiting, if there is room for the one whose turn it is.
    pub fn admit_next(&mut self, now: Instant) -> Option<W> {
        self.look_for_stall(now);
        let extension = self.goal * if self.is_overload_stalled(now) { LEASE_EXTENSION_GOALS } else { 0 };
        while let Some((_, number)) = self.leases.pop_front_if(|(end, _)| *end + extension <= now) {
            self.end(number);
        }
        self.reads.set_overdue_aside(self.goal.mul_f64(OVERDUE_GOALS), now);
        let passed_for = self.time_to_be_passed(now);
        let queues = [&self.reads, &self.small, &self.large];
        let candidates = queues.into_iter().flat_map(|queue| queue.foremost(passed_for, now));
        let (next, place, was_overdue) =
            { candidates }.find(|&(next, place, _)| self.may_run(next, now - place.since, now))?;
        if was_overdue && now > place.since + passed_for {
            self.in_order_until = now + self.goal * IN_ORDER_GOALS;
        }
        let (request, waker) = self.dequeue(next, place)?;
        let Queue { waiters, overdue, .. } = self.queue_mut(request);
        let came_from = if was_overdue { overdue } else { waiters };
        came_from.charge(request.account, Length::Short, MAX_LEAD * request.size());
        if request.is_small_write() {
            self.small_writes.note_admitted(now - place.since, now);
        }
        self.begin(request, now);
        Some(waker)
    }

    /// How long after it came an overdue search still lets newer ones pass.
    fn time_to_be_passed(&self, now: Instant) -> Duration {
        let backlog = f64::from(self.reads.running.total() + self.reads.waiting.total());
        let is_in_order = now < self.in_order_until && backlog <= self.load.served_per_goal(now);
        if is_in_order { Duration::ZERO } else { self.goal.mul_f64(PASSED_FOR_GOALS) }
    }

    /// Small and large writes count together.
    pub fn waiting(&self, demand: Demand) -> usize {
        match demand {
            Demand::Read => self.reads.waiting.total() as usize,
            Demand::Write { .. } => (self.small.waiting.total() + self.large.waiting.total()) as usize,
        }
    }

    fn queue(&self, request: Request) -> &Queue<W> {
        match request.demand {
            Demand::Read => &self.reads,
            _ if request.is_small_write() => &self.small,
            Demand::Write { .. } => &self.large,
        }
    }

    fn queue_mut(&mut self, request: Request) -> &mut Queue<W> {
        match request.demand {
            Demand::Read => &mut self.reads,
            _ if request.is_small_write() => &mut self.small,
            Demand::Write { .. } => &mut self.large,
        }
    }
}
