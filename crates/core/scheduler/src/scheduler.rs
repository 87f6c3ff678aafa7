//! A node's threads for CPU work. They take turns from a [`WorkQueue`], and charge each turn to it.

use std::cell::RefCell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::cores::{CoreShare, IdleShare};
use crate::fair_queue::{Length, MAX_LEAD};
use crate::heaps::{is_asked_to_release_heap, release_heap};
use crate::lane::{BATCH_DELAY, Lane};
use crate::priority::{ARE_TURNS_WAITING, lower_thread_priority};
use crate::turn::{EndedTurn, Turn, Work};
use crate::{Claim, Phase, RequestContext, WorkQueue, charged};

/// If turns wait and no thread of the short lane has begun one for this long, a standby thread runs them.
/// A turn that should be short can take longer, as when it sorts 10,000 hits.
const STANDBY_DELAY: Duration = Duration::from_millis(20);
/// A simulated thread that wakes lets a millisecond pass after this many turns, however cheap they
/// are, so that messages can reach a search while it scans.
const PAUSED_TURNS: u32 = 3;
const SHORT_THREADS: &str = "turns";
const LONG_THREADS: &str = "long-turns";
/// After this long without work, a spare thread ends, and any other looks whether it should give up its pages.
const IDLE_TIME: Duration = Duration::from_secs(4);
/// For each core, so many threads may have handed it over. Any further one keeps its core while it waits.
const WAITING_THREADS_PER_CORE: usize = 16;

thread_local! {
    /// The pool of which this thread holds a core.
    static OWN_POOL: RefCell<Option<Arc<Pool>>> = const { RefCell::new(None) };
}

/// Clones share the same threads, which end when the last clone is dropped.
#[derive(Clone)]
pub struct Scheduler(Arc<Lanes>);

struct Lanes([Arc<Pool>; 2]);

/// A set of threads and their queue.
struct Pool {
    name: &'static str,
    /// How many threads should be active.
    cores: usize,
    state: Mutex<State>,
    has_work: Condvar,
    /// Wakes the standby thread, when there are more turns than idle threads.
    has_excess_work: Condvar,
    /// Wakes a spare thread, to take over a core.
    has_free_core: Condvar,
    /// What each turn is taken to cost, if the threads are only tasks on a simulated clock.
    simulated_cost: Option<Duration>,
    /// This field and the next change only under the lock, but can be read without it.
    idle_threads: AtomicUsize,
    is_backlogged: AtomicBool,
}

#[derive(Default)]
struct State {
    queue: WorkQueue<Task>,
    /// Counts the turns that threads other than the standby thread have begun.
    turns_begun: u64,
    /// The threads that run turns or wait for one. For the rest of its turn, a thread that has come back from
    /// the disk is one too many.
    active_threads: usize,
    /// The threads that have handed over their core.
    waiting_threads: usize,
    core_share: CoreShare,
    idle_share: IdleShare,
    /// A simulated turn lasts its cost, and this many times that in addition.
    simulated_loss: u32,
    is_closed: bool,
}

struct Task {
    context: Arc<RequestContext>,
    lane: Lane,
    queued_at: Instant,
    work: Work,
}

impl Scheduler {
    /// Starts the threads for so many cores.
    pub fn new(threads: usize) -> Self {
        let short = Pool::new(SHORT_THREADS, threads, None);
        let long = Pool::new(LONG_THREADS, threads + Lane::SPARE_LONG_THREADS, None);
        let start =
            |pool: &Arc<Pool>| (0..pool.cores).all(|_| pool.start_thread(pool.name, Pool::run_thread));
        let have_started =
            start(&short) && start(&long) && short.start_thread("standby-turns", Pool::run_standby_thread);
        assert!(have_started, "a node can start its threads");
        Self(Arc::new(Lanes([short, long])))
    }

    /// A scheduler for simulations. It has the same policy but no real threads, so it behaves the same on
    /// every run. Each turn takes `turn_cost` of simulated time.
    pub fn simulated(threads: usize, turn_cost: Duration) -> Self {
        Self(Arc::new(Lanes([(); 2].map(|()| Pool::new(SHORT_THREADS, threads, Some(turn_cost))))))
    }

    /// Queues one turn for a request. `work` runs even if the request has ended, so it should check that first.
    pub fn spawn(
        &self,
        context: Arc<RequestContext>,
        lane: Lane,
        work: impl FnOnce(&mut Turn) + Send + 'static,
    ) {
        let pool = self.pool(lane);
        let mut state = pool.state.lock();
        state.push(context, lane, Box::new(work));
        let idle_threads = pool.idle_threads.load(Relaxed);
        if state.queue.len() > idle_threads {
            pool.has_excess_work.notify_one();
        }
        if idle_threads == 0 {
            return;
        }
        match pool.simulated_cost {
            None => {
                drop(state);
                pool.has_work.notify_one();
            }
            Some(turn_cost) => {
                pool.idle_threads.fetch_sub(1, Relaxed);
                tokio::spawn(pool.clone().run_simulated_thread(turn_cost));
            }
        }
    }

    /// Runs `work` as one turn of the current request. It is skipped if the caller has stopped
    /// waiting by then, as it does at the request's deadline.
    pub async fn run<T: Send + 'static>(&self, lane: Lane, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (sender, result) = oneshot::channel();
        self.spawn(RequestContext::current(), lane, move |turn| {
            if !sender.is_closed() {
                let result = catch_unwind(AssertUnwindSafe(work));
                turn.count_time();
                _ = sender.send(result);
            }
        });
        match result.await {
            Ok(result) => result.unwrap_or_else(|panic| resume_unwind(panic)),
            // A simulated thread's runtime is shutting down, and is about to drop this task too.
            Err(_) => std::future::pending().await,
        }
    }

    /// Runs work that costs less than a change of threads. It runs at once on the caller's thread, and is
    /// charged like a turn. While other turns have to wait long, it queues among them instead.
    pub async fn run_tiny<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let pool = self.pool(Lane::Short);
        if pool.is_backlogged.load(Relaxed) || pool.simulated_cost.is_some() {
            return self.run(Lane::Short, work).await;
        }
        let result = charged(work);
        let context = RequestContext::current();
        pool.state.lock().charge(&context);
        result
    }

    /// Runs `work` at once on the caller's thread, and then charges these requests for it in equal parts.
    ///
    /// This is for work that other users may be waiting for, such as applying committed writes. If it queued
    /// as the turn of a user who is over their share, it would hold everyone up.
    pub fn run_for<T>(&self, requests: &[Arc<RequestContext>], work: impl FnOnce() -> T) -> T {
        let Some(first) = requests.first().cloned() else { return work() };
        let pool = self.pool(Lane::Short);
        let mut turn = match pool.simulated_cost {
            None => Turn::real(first),
            Some(cost) => Turn::simulated(first, cost, cost),
        };
        let result = work();
        turn.share_among(requests.iter().map(|request| &**request));
        let mut state = pool.state.lock();
        requests.iter().for_each(|request| state.charge(request));
        result
    }

    /// How many turns could begin at once. It may be out of date by the time that it returns.
    pub fn idle_threads(&self, lane: Lane) -> usize {
        let pool = self.pool(lane);
        match pool.idle_threads.load(Relaxed) {
            0 => 0,
            idle => idle.saturating_sub(pool.state.lock().queue.len()),
        }
    }

    /// How many cores short turns have had at their disposal lately.
    pub fn cores(&self) -> f32 {
        let pool = self.pool(Lane::Short);
        pool.cores as f32 * pool.state.lock().core_share.value(Instant::now())
    }

    /// For which share of the time the threads of short turns have lately had none.
    pub fn idle_share(&self) -> f32 {
        let pool = self.pool(Lane::Short);
        pool.state.lock().idle_share.value(pool.cores, Instant::now())
    }

    /// Makes simulated turns last `times` their cost, as if other programs had the rest of the cores.
    pub fn slow_down(&self, times: u32) {
        self.0.0.iter().for_each(|pool| pool.state.lock().simulated_loss = times - 1);
    }

    pub fn waiting_turns(&self) -> usize {
        self.0.0.iter().map(|pool| pool.state.lock().queue.len()).sum()
    }

    fn pool(&self, lane: Lane) -> &Arc<Pool> {
        &self.0.0[usize::from(lane == Lane::Long)]
    }
}

impl Drop for Lanes {
    fn drop(&mut self) {
        for pool in &self.0 {
            pool.state.lock().is_closed = true;
            pool.has_work.notify_all();
            pool.has_excess_work.notify_all();
        }
    }
}

impl State {
    fn push(&mut self, context: Arc<RequestContext>, lane: Lane, work: Work) {
        let delay = if lane == Lane::Batch { BATCH_DELAY } else { Duration::ZERO };
        let since = context.arrived + delay;
        let task = Task { context: context.clone(), lane, queued_at: Instant::now(), work };
        self.queue.push(&context, length_of(&context), since, task);
    }

    fn charge(&mut self, context: &RequestContext) {
        let cost = context.take_uncharged();
        self.queue.charge(context.account, length_of(context), Claim::Share, cost, cost);
    }

    fn settle(&mut self, EndedTurn { context, cpu, elapsed, next }: EndedTurn, claim: Claim) {
        self.idle_share.note_turn(elapsed);
        self.core_share.note_turn(cpu, elapsed, self.active_threads.max(1));
        self.queue.charge(context.account, length_of(&context), claim, context.take_uncharged(), cpu);
        if let Some((lane, work)) = next {
            self.push(context, lane, work);
        }
    }
}

impl Task {
    /// Releases the lock while the turn runs.
    fn run(self, claim: Claim, state: &mut MutexGuard<'_, State>) {
        let Self { context, lane, work, .. } = self;
        if lane != Lane::Long {
            ARE_TURNS_WAITING.store(!state.queue.is_empty(), Relaxed);
        }
        let ended = MutexGuard::unlocked(state, || {
            let mut turn = Turn::real(context.clone());
            // The program ends at a panic. Where one unwinds instead, it must not cost a thread.
            _ = catch_unwind(AssertUnwindSafe(|| context.sync_scope(|| work(&mut turn))));
            turn.end()
        });
        state.settle(ended, claim);
    }
}

fn length_of(context: &RequestContext) -> Length {
    let is_long = context.local_cpu() > MAX_LEAD || context.is_expected_long.load(Relaxed);
    if is_long { Length::Long } else { Length::Short }
}

impl Pool {
    fn new(name: &'static str, threads: usize, simulated_cost: Option<Duration>) -> Arc<Self> {
        assert!(threads > 0, "work needs a thread");
        Arc::new(Self {
            name,
            cores: threads,
            state: Mutex::new(State { active_threads: threads, ..State::default() }),
            has_free_core: Condvar::new(),
            has_work: Condvar::new(),
            has_excess_work: Condvar::new(),
            simulated_cost,
            idle_threads: AtomicUsize::new(if simulated_cost.is_some() { threads } else { 0 }),
            is_backlogged: AtomicBool::new(false),
        })
    }

    fn next_task(&self, state: &mut State) -> Option<(Task, Claim)> {
        let Some((task, claim)) = state.queue.pop() else {
            self.is_backlogged.store(false, Relaxed);
            return None;
        };
        let waited = task.queued_at.elapsed();
        // A turn that has passed the others says nothing about their wait.
        if claim == Claim::Share {
            let delay = if task.lane == Lane::Batch { BATCH_DELAY } else { Duration::ZERO };
            self.is_backlogged.store(waited > MAX_LEAD + delay, Relaxed);
        }
        task.context.add(Phase::Queue, waited);
        Some((task, claim))
    }

    /// Returns whether the system allowed another thread.
    fn start_thread(self: &Arc<Self>, name: &str, run: fn(Arc<Self>)) -> bool {
        let pool = self.clone();
        std::thread::Builder::new().name(name.into()).spawn(move || run(pool)).is_ok()
    }

    /// Has another thread take the place of this one. Returns whether that was possible.
    fn leave_core(self: &Arc<Self>) -> bool {
        let mut state = self.state.lock();
        if state.waiting_threads >= self.cores * WAITING_THREADS_PER_CORE {
            return false;
        }
        if state.active_threads > self.cores {
            state.active_threads -= 1;
        } else if !self.has_free_core.notify_one() && !self.start_thread(self.name, Self::run_thread) {
            return false;
        }
        state.waiting_threads += 1;
        true
    }

    /// Makes this thread a spare one. Returns whether it was given a core again, and has to go on.
    fn wait_as_spare(&self, state: &mut MutexGuard<'_, State>) -> bool {
        state.active_threads -= 1;
        // This thread may have been woken for a turn, or have queued a continuation.
        if !state.queue.is_empty() {
            self.has_work.notify_one();
        }
        // This condition variable never wakes a thread without cause, or reports a timeout to one that it chose.
        !self.has_free_core.wait_for(state, IDLE_TIME).timed_out()
    }

    fn run_thread(self: Arc<Self>) {
        if self.name == LONG_THREADS {
            lower_thread_priority();
        }
        OWN_POOL.set(Some(self.clone()));
        let mut state = self.state.lock();
        loop {
            // Much of an ordinary search runs on the async threads, outside this queue. The system would give a
            // greedy user's turns half of each core, however much those threads need.
            if self.name == SHORT_THREADS && state.queue.is_next_greedy() {
                MutexGuard::unlocked(&mut state, std::thread::yield_now);
            }
            if state.active_threads > self.cores {
                if !self.wait_as_spare(&mut state) {
                    return;
                }
            } else if let Some((task, claim)) = self.next_task(&mut state) {
                state.turns_begun += 1;
                task.run(claim, &mut state);
            } else if state.is_closed {
                return;
            } else if is_asked_to_release_heap() {
                MutexGuard::unlocked(&mut state, release_heap);
            } else {
                self.idle_threads.fetch_add(1, Relaxed);
                self.has_work.wait_for(&mut state, IDLE_TIME);
                self.idle_threads.fetch_sub(1, Relaxed);
            }
        }
    }

    /// Runs turns only while all the other threads are stuck in theirs.
    fn run_standby_thread(self: Arc<Self>) {
        let mut state = self.state.lock();
        while !state.is_closed {
            if state.queue.is_empty() {
                self.has_excess_work.wait(&mut state);
            }
            let turns_begun = state.turns_begun;
            MutexGuard::unlocked(&mut state, || std::thread::sleep(STANDBY_DELAY));
            while state.turns_begun == turns_begun
                && self.idle_threads.load(Relaxed) == 0
                && let Some((task, claim)) = self.next_task(&mut state)
            {
                task.run(claim, &mut state);
            }
            // The last turn may have queued its continuation, which wakes no thread by itself.
            if !state.queue.is_empty() {
                self.has_work.notify_one();
            }
        }
    }

    /// A task that stands in for a thread. It ends when there is no more work.
    async fn run_simulated_thread(self: Arc<Self>, turn_cost: Duration) {
        // Timers count in whole milliseconds, so cheaper turns are added up.
        const TICK: Duration = Duration::from_millis(1);
        let mut unspent = Duration::ZERO;
        for turns in 0.. {
            let Some((Task { context, work, .. }, claim)) = self.next_task(&mut self.state.lock()) else {
                break;
            };
            let length = turn_cost * (1 + self.state.lock().simulated_loss);
            let mut turn = Turn::simulated(context.clone(), length, turn_cost);
            context.sync_scope(|| work(&mut turn));
            unspent += if turns < PAUSED_TURNS { length.max(TICK) } else { length };
            if unspent >= TICK {
                tokio::time::sleep(std::mem::take(&mut unspent)).await;
            } else {
                tokio::task::yield_now().await;
            }
            self.state.lock().settle(turn.end(), claim);
        }
        self.idle_threads.fetch_add(1, Relaxed);
    }
}

/// Runs `wait`, which blocks on the disk. If this is a thread of a scheduler, another one runs turns in its place.
///
/// This is for reads that are found deep in a stack. Those that can be named ahead [park](Scheduler::park) instead,
/// which needs no thread, and lets them share one wait.
pub fn hand_over_core<T>(wait: impl FnOnce() -> T) -> T {
    let pool = OWN_POOL.take();
    let left = pool.as_ref().filter(|pool| pool.leave_core());
    let result = wait();
    if let Some(pool) = left {
        let mut state = pool.state.lock();
        state.waiting_threads -= 1;
        state.active_threads += 1;
    }
    OWN_POOL.set(pool);
    result
}

#[cfg(test)]
#[test]
fn a_request_that_is_expected_to_be_long_queues_as_long_from_the_start() {
    let context = RequestContext::new(crate::Account::default());
    assert_eq!(length_of(&context), Length::Short);
    context.expect_long();
    assert_eq!(length_of(&context), Length::Long);
}
