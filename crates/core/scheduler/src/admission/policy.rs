//! Decides whether a request runs, waits or is refused. No IO: the caller brings the time.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tokio::time::Instant;

use super::load::Load;
use super::occupancy::Occupancy;
use crate::Account;
use crate::fair_queue::{FairQueue, Length, MAX_LEAD, Place};

/// The wait for admission that a burst may cause without any refusal, as a share of the latency goal.
const MAX_WAIT_SHARE: f64 = 0.7;
/// If no search ends for a whole goal, the cluster has stalled, and its backlog is no sign of an overload.
/// For so many goals after that, searches may wait for so many.
const STALL_MEMORY_GOALS: u32 = 6;
const STALL_MAX_WAIT_GOALS: f64 = 3.0;
/// It is an overload, not a stall, if searches come so many times faster than they were ending, or if
/// refusals have left less calm than this.
const FLOOD_RATIO: f64 = 1.5;
const STALL_CALM: f64 = 0.9;
/// A search that has run for this many goals is waiting for something else, such as a lost shard, or is
/// long by nature. It no longer keeps others out.
const LEASE_GOALS: u32 = 2;
/// So many searches may always run in the whole cluster, however slow they are.
const LEAST_SEARCHES: usize = 16;
/// And up to so many, however few have been ending. Beyond that, a coordinator runs no more than end
/// within a lease. Otherwise hundreds of coordinators would each take in a flood before any saw it wait.
const BURST_SEARCHES: f64 = 2000.0;
/// So many small writes may run on a coordinator, times how much longer searches could wait, within these
/// bounds. The upper one keeps a flood of large writes waiting, which costs nothing, and out of the memory.
const WRITES_AT_THE_TARGET: f64 = 3.0;
const LEAST_WRITES: f64 = 16.0;
const MOST_WRITES: f64 = 2048.0;
/// A write counts as one more small one for each of these.
const SMALL_WRITE_BYTES: u64 = 64 << 10;
/// A write has no deadline, and a client that is kept waiting sends less than one that is refused.
const WRITE_QUEUE_TIMEOUT: Duration = Duration::from_secs(20);
/// Each holds a connection, and searches must still find some.
const MAX_WAITING_WRITES: f64 = 1024.0;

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
    /// No two on a coordinator have the same.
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
    /// They share the least number of searches.
    pub coordinators: usize,
    goal: Duration,
    reads: Queue<W>,
    writes: Queue<W>,
    running: BTreeMap<u64, Request>,
    /// When each search stops counting as running, if it has not ended by then.
    leases: VecDeque<(Instant, u64)>,
    /// Since when some search has always been running, and none has ended.
    quiet_since: Instant,
    /// When a stall was last seen, and how many searches a second ended before it.
    stall: Option<(Instant, f64)>,
}

struct Queue<W> {
    running: Occupancy,
    waiting: Occupancy,
    waiters: FairQueue<(Request, W)>,
    /// Since when someone has always been waiting.
    backlogged_since: Option<Instant>,
}

impl Request {
    fn size(self) -> u32 {
        match self.demand {
            Demand::Read => 1,
            Demand::Write { bytes } => {
                u16::try_from(1 + bytes / SMALL_WRITE_BYTES).unwrap_or(u16::MAX).into()
            }
        }
    }
}

impl<W> Policy<W> {
    pub fn new(goal: Duration, now: Instant) -> Self {
        let queue = || Queue {
            running: Occupancy::default(),
            waiting: Occupancy::default(),
            waiters: FairQueue::default(),
            backlogged_since: None,
        };
        Self {
            load: Load::new(goal, now),
            coordinators: 1,
            goal,
            reads: queue(),
            writes: queue(),
            running: BTreeMap::new(),
            leases: VecDeque::new(),
            quiet_since: now,
            stall: None,
        }
    }

    pub fn decide(&self, request: Request, now: Instant) -> Decision {
        if self.may_run(request, now) {
            Decision::Run
        } else if self.may_wait(request, now) {
            Decision::Wait
        } else {
            Decision::Refuse
        }
    }

    fn may_run(&self, Request { account, demand, .. }: Request, now: Instant) -> bool {
        let limit = match demand {
            Demand::Read => self.search_limit(account, now),
            // Much of a write's cost is outside any scheduler, so writes give way sooner than searches.
            Demand::Write { .. } => {
                (WRITES_AT_THE_TARGET * self.load.headroom(now)).clamp(LEAST_WRITES, MOST_WRITES)
            }
        };
        self.queue(demand).running.has_room(account, limit)
    }

    fn search_limit(&self, account: Account, now: Instant) -> f64 {
        let ending_in_a_lease = self.load.served_per_second(now) * (self.goal * LEASE_GOALS).as_secs_f64();
        let most = ending_in_a_lease.max(BURST_SEARCHES / self.coordinators as f64);
        self.load.search_limit(account, now).min(most).max(self.least_searches() as f64)
    }

    fn least_searches(&self) -> usize {
        (LEAST_SEARCHES / self.coordinators).max(1)
    }

    /// A search waits if it can expect to run within the patience. The rate that tells this is too low
    /// at the start of a burst, so it counts only once a backlog has lasted.
    fn may_wait(&self, Request { account, demand, .. }: Request, now: Instant) -> bool {
        let queue = self.queue(demand);
        if demand != Demand::Read {
            return queue.waiting.has_room(account, MAX_WAITING_WRITES);
        }
        let queue_timeout = self.queue_timeout(now);
        let backlogged = queue.backlogged_since.map_or(Duration::ZERO, |since| now - since);
        let rate = self.load.served_per_second(now).max(self.rate_before_stall(now).unwrap_or(0.0));
        backlogged < queue_timeout.min(self.goal) / 2
            || queue.waiting.has_room(account, rate * queue_timeout.as_secs_f64())
    }

    /// A burst or a stall is best waited out. In a lasting overload, waiting would only make every
    /// answer later, so patience falls to nothing as refusals become common.
    fn queue_timeout(&self, now: Instant) -> Duration {
        let goals = if self.rate_before_stall(now).is_some() { STALL_MAX_WAIT_GOALS } else { MAX_WAIT_SHARE };
        self.goal.mul_f64(goals * self.load.calm(now))
    }

    fn rate_before_stall(&self, now: Instant) -> Option<f64> {
        self.stall.filter(|&(seen, _)| now < seen + self.goal * STALL_MEMORY_GOALS).map(|(_, rate)| rate)
    }

    fn look_for_stall(&mut self, now: Instant) {
        if self.reads.running.total() == 0 {
            self.quiet_since = now;
        } else if now > self.quiet_since + self.goal {
            let rate = self.load.served_per_second(self.quiet_since);
            if self.load.arrivals_per_second(now) < FLOOD_RATIO * rate && self.load.calm(now) > STALL_CALM {
                self.stall = Some((now, rate));
            }
        }
    }

    /// After this long, a request that still waits is refused.
    pub fn longest_wait(&self, demand: Demand, now: Instant) -> Duration {
        if demand == Demand::Read { self.queue_timeout(now) } else { WRITE_QUEUE_TIMEOUT }
    }

    /// Takes the wait of a search that is about to end.
    pub fn note_wait(&mut self, wait: Duration, now: Instant) {
        self.quiet_since = now;
        let ran_with_few = self.reads.running.total() as usize <= self.least_searches();
        self.load.note_wait(wait, ran_with_few, now);
    }

    pub fn begin(&mut self, request: Request, now: Instant) {
        self.queue_mut(request.demand).running.add(request.account, request.size());
        self.running.insert(request.number, request);
        if request.demand == Demand::Read {
            self.leases.push_back((now + self.goal * LEASE_GOALS, request.number));
        }
    }

    pub fn end(&mut self, number: u64) {
        if let Some(request) = self.running.remove(&number) {
            self.queue_mut(request.demand).running.remove(request.account, request.size());
        }
    }

    pub fn enqueue(&mut self, request: Request, waker: W, now: Instant) -> Place {
        let queue = self.queue_mut(request.demand);
        queue.backlogged_since.get_or_insert(now);
        queue.waiting.add(request.account, 1);
        queue.waiters.push(request.account, Length::Short, now, (request, waker))
    }

    /// `None` if it has been let in meanwhile.
    pub fn dequeue(&mut self, request: Request, place: Place) -> Option<(Request, W)> {
        let queue = self.queue_mut(request.demand);
        let waiter = queue.waiters.remove(request.account, place)?;
        queue.waiting.remove(request.account, 1);
        queue.backlogged_since.take_if(|_| queue.waiters.len() == 0);
        Some(waiter)
    }

    /// Begins a request that has been waiting, if there is room for the one whose turn it is.
    pub fn admit_next(&mut self, now: Instant) -> Option<W> {
        self.look_for_stall(now);
        while let Some((_, number)) = self.leases.pop_front_if(|(end, _)| *end <= now) {
            self.end(number);
        }
        let (next, place) = [Demand::Read, Demand::Write { bytes: 0 }].into_iter().find_map(|demand| {
            let (account, place) = self.queue(demand).waiters.peek()?;
            let next = Request { account, demand, number: 0 };
            self.may_run(next, now).then_some((next, place))
        })?;
        let (request, waker) = self.dequeue(next, place)?;
        self.queue_mut(request.demand).waiters.charge(
            request.account,
            Length::Short,
            MAX_LEAD * request.size(),
        );
        self.begin(request, now);
        Some(waker)
    }

    pub fn waiting(&self, demand: Demand) -> usize {
        self.queue(demand).waiting.total() as usize
    }

    fn queue(&self, demand: Demand) -> &Queue<W> {
        if demand == Demand::Read { &self.reads } else { &self.writes }
    }

    fn queue_mut(&mut self, demand: Demand) -> &mut Queue<W> {
        if demand == Demand::Read { &mut self.reads } else { &mut self.writes }
    }
}
