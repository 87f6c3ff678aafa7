//! One turn of a request on one of the scheduler's threads, and what it is charged.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

use crate::{Lane, Phase, RequestContext};

/// Work that can pause does so after this long, which is thus about how long the next request waits for a
/// thread. Changing turns costs only a few microseconds.
const TURN_TIME: Duration = Duration::from_micros(500);

pub(crate) type Work = Box<dyn FnOnce(&mut Turn) + Send>;

pub struct Turn {
    context: Arc<RequestContext>,
    clock: Clock,
    /// The CPU time counted so far, for whichever requests.
    cpu: Duration,
    elapsed: Duration,
    next: Option<(Lane, Work)>,
}

/// What the scheduler has to do for a turn that is over.
pub(crate) struct EndedTurn {
    pub context: Arc<RequestContext>,
    /// All of the turn's CPU time, including what it spent for other requests.
    pub cpu: Duration,
    pub elapsed: Duration,
    pub next: Option<(Lane, Work)>,
}

enum Clock {
    Real {
        began: Instant,
        lapped_at: Instant,
        cpu_at_lap: Duration,
    },
    /// How long the turn is taken to last, and what it is taken to cost, until that has been charged.
    Simulated {
        length: Duration,
        cost: Duration,
    },
}

impl Turn {
    pub(crate) fn real(context: Arc<RequestContext>) -> Self {
        let now = Instant::now();
        Self {
            context,
            clock: Clock::Real { began: now, lapped_at: now, cpu_at_lap: thread_cpu() },
            cpu: Duration::ZERO,
            elapsed: Duration::ZERO,
            next: None,
        }
    }

    pub(crate) fn simulated(context: Arc<RequestContext>, length: Duration, cost: Duration) -> Self {
        Self {
            context,
            clock: Clock::Simulated { length, cost },
            cpu: Duration::ZERO,
            elapsed: Duration::ZERO,
            next: None,
        }
    }

    /// Whether work that can stop should do so now, and [continue](Self::continue_with) in a later turn.
    pub fn is_over(&self) -> bool {
        match self.clock {
            Clock::Real { began, .. } => began.elapsed() >= TURN_TIME,
            Clock::Simulated { .. } => true,
        }
    }

    /// Queues `work` for the same request once this turn has been charged. That wakes no other thread.
    /// The work stays on the same set of threads, so `lane` only decides its place in their queue.
    pub fn continue_with(&mut self, lane: Lane, work: impl FnOnce(&mut Turn) + Send + 'static) {
        self.next = Some((lane, Box::new(work)));
    }

    /// Splits the time since the turn began, or since the last call, equally among these requests.
    pub fn share_among<'a>(&mut self, requests: impl ExactSizeIterator<Item = &'a RequestContext>) {
        let (elapsed, cpu) = self.clock.lap();
        self.cpu += cpu;
        self.elapsed += elapsed;
        let count = requests.len() as u32;
        for request in requests {
            request.add(Phase::Work, elapsed / count);
            request.add_cpu(cpu / count);
        }
    }

    /// Gives the rest of the time to the turn's own request.
    pub(crate) fn end(mut self) -> EndedTurn {
        self.count_time();
        EndedTurn { context: self.context, cpu: self.cpu, elapsed: self.elapsed, next: self.next }
    }

    /// Call before handing over a result, so that whoever takes it sees all of the request's time.
    pub fn count_time(&mut self) {
        let context = self.context.clone();
        self.share_among([&*context].into_iter());
    }
}

impl Clock {
    /// The time that has passed since the last lap, and how much of it this thread had a core.
    fn lap(&mut self) -> (Duration, Duration) {
        match self {
            Clock::Real { lapped_at, cpu_at_lap, .. } => {
                let now = Instant::now();
                let cpu = thread_cpu();
                (
                    now - std::mem::replace(lapped_at, now),
                    cpu.saturating_sub(std::mem::replace(cpu_at_lap, cpu)),
                )
            }
            Clock::Simulated { length, cost } => (std::mem::take(length), std::mem::take(cost)),
        }
    }
}

pub(crate) fn thread_cpu() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}
