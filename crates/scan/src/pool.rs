//! Fixed sets of threads that take short turns at searches, as their `Queue` gives them out.
//! Whoever lets go of a job last finishes it.
//!
//! Heavy jobs take their own turns on a second set of threads. Those turns can be long, or wait for
//! the disk, and the operating system then shares the cores better than a queue could.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tideline_host::CoreClock;

use crate::job::{Job, Next};
use crate::queue::{Queue, REVIEW_INTERVAL, Ride, Turn};
use crate::sweep::sweep;

/// A thread that finds more to do wakes this many others, which do the same.
const WAKING_FAN_OUT: usize = 2;
/// With no core to spare, waking a thread costs more than most turns do. So each one that is awake may
/// have this many light turns waiting. A heavy turn can be long, so none waits for one.
const LIGHT_BACKLOG: usize = 8;
/// A thread tells the allowance how it has fared no more often than this.
const LAP: Duration = Duration::from_millis(2);

pub struct Pools(Arc<Shared>);

struct Shared {
    light: Pool,
    heavy: Pool,
}

struct Pool {
    state: Mutex<State>,
    filled: Condvar,
}

struct State {
    queue: Queue,
    threads: usize,
    backlog: usize,
    idle_threads: usize,
    /// Drawn so far.
    turns: u64,
    /// Whether an idle thread will wake by itself, to look at the circuits.
    is_watched: bool,
    closed: bool,
}

impl Pools {
    pub fn start(threads: usize) -> Self {
        let shared =
            Arc::new(Shared { light: Pool::new(threads, LIGHT_BACKLOG), heavy: Pool::new(threads, 0) });
        for (name, is_light) in [("scan", true), ("scan-heavy", false)] {
            for _ in 0..threads {
                let (shared, thread) = (shared.clone(), std::thread::Builder::new().name(name.into()));
                thread.spawn(move || shared.work(is_light)).expect("a node can start its threads");
            }
        }
        Self(shared)
    }

    pub fn submit(&self, job: Job) {
        tideline_host::expect_searches();
        self.0.enqueue(Arc::new(job));
    }
}

impl Drop for Pools {
    fn drop(&mut self) {
        for pool in [&self.0.light, &self.0.heavy] {
            pool.state.lock().closed = true;
            pool.filled.notify_all();
        }
    }
}

impl Shared {
    fn enqueue(&self, job: Arc<Job>) {
        if job.is_heavy() { &self.heavy } else { &self.light }.add(job);
    }

    /// With no light circuit to share, a heavy job rides among the heavy ones. There sweeps queue
    /// behind rescoring, and fill up meanwhile; on threads of their own they would run half empty.
    fn board(&self, job: Arc<Job>) {
        let rides_heavy = job.is_heavy() && !self.light.state.lock().queue.has_circuits();
        if rides_heavy { &self.heavy } else { &self.light }.board(job);
    }

    fn work(&self, is_light: bool) {
        let pool = if is_light { &self.light } else { &self.heavy };
        let (mut clock, mut lapped_at) = (CoreClock::of_this_thread(), Instant::now());
        while let Some(turn) = pool.next_turn() {
            let (began, is_thin) = (Instant::now(), matches!(turn, Turn::ThinSweep(_)));
            match turn {
                Turn::Job(job) => match guard(&job, || job.take_turn()) {
                    None | Some(Next::Turns(0)) => let_go(job),
                    Some(Next::Turns(turns)) => pool.requeue(job, turns),
                    Some(Next::Ride) => self.board(job),
                },
                Turn::Sweep(rides) | Turn::ThinSweep(rides) => self.sweep(rides),
            }
            let now = Instant::now();
            if now >= lapped_at + LAP {
                lapped_at = now;
                let time = clock.lap();
                pool.state.lock().queue.allowance.observe(time, now);
            }
            if is_thin {
                pool.state.lock().queue.allowance.end_thin_sweep(now - began, now);
            }
        }
    }

    fn sweep(&self, rides: Vec<Ride>) {
        let (rides, unwanted): (Vec<_>, Vec<_>) =
            rides.into_iter().partition(|(job, _)| job.or_fail(job.check_wanted()).is_some());
        unwanted.into_iter().for_each(|(job, _)| let_go(job));
        let slices: Vec<_> = rides.iter().map(|(job, place)| (&**job, &job.plan().slices[*place])).collect();
        let Ok(riders) = catch_unwind(AssertUnwindSafe(|| sweep(&slices))) else {
            rides.iter().for_each(|(job, _)| job.abandon());
            return rides.into_iter().for_each(|(job, _)| let_go(job));
        };
        for ((job, _), (rider, catch)) in rides.iter().zip(riders) {
            if guard(job, || job.or_fail(rider.alight(catch))) == Some(Some(true)) {
                self.enqueue(job.clone());
            }
        }
        rides.into_iter().for_each(|(job, _)| let_go(job));
    }
}

/// Where a panic unwinds, the job's other threads must not answer without this part.
fn guard<T>(job: &Job, work: impl FnOnce() -> T) -> Option<T> {
    catch_unwind(AssertUnwindSafe(work)).map_err(|_| job.abandon()).ok()
}

fn let_go(job: Arc<Job>) {
    if let Some(job) = Arc::into_inner(job) {
        _ = catch_unwind(AssertUnwindSafe(|| job.finish()));
    }
}

impl State {
    fn threads_to_wake(&self, now: Instant) -> usize {
        let awake = self.threads - self.idle_threads;
        let may_wait = if awake < self.queue.allowance.cores() { 0 } else { awake * self.backlog };
        self.queue.turns_ready(now).saturating_sub(may_wait).min(self.idle_threads)
    }
}

impl Pool {
    fn new(threads: usize, backlog: usize) -> Self {
        let queue = Queue::new(threads, Instant::now());
        let state =
            State { queue, threads, backlog, idle_threads: 0, turns: 0, is_watched: false, closed: false };
        Self { state: Mutex::new(state), filled: Condvar::new() }
    }

    fn add(&self, job: Arc<Job>) {
        let mut state = self.state.lock();
        state.queue.add(job);
        if state.threads_to_wake(Instant::now()) > 0 {
            drop(state);
            self.filled.notify_one();
        }
    }

    /// The caller draws next, and wakes others if there is more.
    fn requeue(&self, job: Arc<Job>, turns: usize) {
        let mut state = self.state.lock();
        let taken = state.threads - state.idle_threads + state.queue.turns_ready(Instant::now());
        let spare_cores = state.queue.allowance.cores().saturating_sub(taken);
        (0..spare_cores.min(turns - 1)).for_each(|_| state.queue.add(job.clone()));
        state.queue.add(job);
    }

    fn board(&self, job: Arc<Job>) {
        let mut state = self.state.lock();
        state.queue.board(&job, Instant::now());
        // Still under the lock, so that this is not the last hold on the job.
        drop(job);
        if !state.is_watched && state.threads_to_wake(Instant::now()) > 0 {
            self.filled.notify_one();
        }
    }

    fn next_turn(&self) -> Option<Turn> {
        let mut state = self.state.lock();
        loop {
            let now = Instant::now();
            if let Some(turn) = state.queue.draw(now) {
                state.turns += 1;
                let helpers = state.threads_to_wake(now).min(WAKING_FAN_OUT);
                drop(state);
                (0..helpers).for_each(|_| _ = self.filled.notify_one());
                return Some(turn);
            }
            if state.closed && !state.queue.has_circuits() {
                return None;
            }
            self.idle(&mut state);
        }
    }

    fn idle(&self, state: &mut MutexGuard<State>) {
        state.idle_threads += 1;
        if state.closed || state.queue.has_circuits() && !state.is_watched {
            state.is_watched = true;
            let (deadline, turns) = (Instant::now() + REVIEW_INTERVAL, state.turns);
            self.filled.wait_until(state, deadline);
            state.is_watched = false;
            let now = Instant::now();
            if now >= deadline && state.turns == turns && state.idle_threads == state.threads {
                state.queue.allowance.observe_lull(now - deadline, now);
            }
        } else {
            self.filled.wait(state);
        }
        state.idle_threads -= 1;
    }
}
