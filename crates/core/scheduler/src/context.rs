//! What travels with a request on each node: who pays for it, its deadline, and its times so far.
//!
//! It is a task-local value, so code in between need not pass it on.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::Mutex;
use pin_project_lite::pin_project;
use serde::{Deserialize, Serialize};
use tideline_model::Digest;
use tokio::time::Instant;

use crate::{Phase, RequestMemory};

tokio::task_local! {
    static CURRENT: Arc<RequestContext>;
}

/// Who is charged for a request. Only hashes of the names travel between nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Account {
    pub key: u64,
    pub user: u64,
    /// The key's weight.
    pub weight: u32,
}

impl Account {
    pub fn new(key: &str, user: &str, weight: u32) -> Self {
        Self { key: hash(key), user: hash(user), weight }
    }
}

impl Default for Account {
    /// The account of work that no client has asked for.
    fn default() -> Self {
        Self { key: 0, user: 0, weight: 1 }
    }
}

fn hash(name: &str) -> u64 {
    let digest = Digest::of(name.as_bytes());
    u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has more than eight bytes"))
}

#[derive(Debug)]
pub struct RequestContext {
    pub account: Account,
    /// When the request reached its coordinator, by this node's clock.
    pub arrived: Instant,
    pub memory: Arc<RequestMemory>,
    deadline: Mutex<Option<Instant>>,
    /// Set once the request has been admitted as a write. The searches that it makes on the way, such as
    /// the one for a patch by filter, are then never shed.
    pub(crate) is_write: AtomicBool,
    is_small_write: AtomicBool,
    pub(crate) is_expected_long: AtomicBool,
    nanoseconds: [AtomicU64; Phase::ALL.len()],
    /// The request's CPU time on this node, and the part of that which the scheduler has yet to charge.
    local_cpu_ns: AtomicU64,
    uncharged_ns: AtomicU64,
    disk_reads: AtomicU64,
    idle_share: Mutex<Option<f32>>,
}

impl RequestContext {
    pub fn new(account: Account) -> Arc<Self> {
        Self::aged(account, Duration::ZERO)
    }

    /// The context of a request that reached its coordinator, another node, `age` ago.
    pub fn aged(account: Account, age: Duration) -> Arc<Self> {
        let now = Instant::now();
        let arrived = now.checked_sub(age).unwrap_or(now);
        Arc::new(Self {
            account,
            arrived,
            memory: Arc::default(),
            deadline: Mutex::default(),
            is_write: AtomicBool::new(false),
            is_small_write: AtomicBool::new(false),
            is_expected_long: AtomicBool::new(false),
            local_cpu_ns: AtomicU64::new(0),
            nanoseconds: Default::default(),
            uncharged_ns: AtomicU64::new(0),
            disk_reads: AtomicU64::new(0),
            idle_share: Mutex::default(),
        })
    }

    /// Queues its further turns with its user's long requests, although it has not had much time yet.
    pub fn expect_long(&self) {
        self.is_expected_long.store(true, Relaxed);
    }

    /// The context of the running task. Outside any request, this makes a new one for the default account.
    pub fn current() -> Arc<Self> {
        CURRENT.try_with(Arc::clone).unwrap_or_else(|_| Self::new(Account::default()))
    }

    /// Makes this the current context of `work`.
    pub fn scope<F: Future>(self: Arc<Self>, work: F) -> impl Future<Output = F::Output> {
        CURRENT.scope(self, work)
    }

    pub(crate) fn sync_scope<T>(self: Arc<Self>, work: impl FnOnce() -> T) -> T {
        CURRENT.sync_scope(self, work)
    }

    /// Whether the request has been admitted as a write.
    pub fn is_write(&self) -> bool {
        self.is_write.load(Relaxed)
    }

    /// For work on behalf of a request that another node has admitted as a write.
    pub fn set_is_write(&self, is_write: bool) {
        self.is_write.store(is_write, Relaxed);
    }

    /// Whether its work may use the [reserve](crate::WorkQueue) of the small writes.
    pub fn is_small_write(&self) -> bool {
        self.is_small_write.load(Relaxed)
    }

    pub fn set_is_small_write(&self, is_small_write: bool) {
        self.is_small_write.store(is_small_write, Relaxed);
    }

    /// Sets the deadline. A request that makes several searches sets it anew for each.
    pub fn set_timeout(&self, timeout: Duration) {
        *self.deadline.lock() = Instant::now().checked_add(timeout);
    }

    pub fn time_left(&self) -> Option<Duration> {
        self.deadline.lock().map(|deadline| deadline.saturating_duration_since(Instant::now()))
    }

    pub fn add(&self, phase: Phase, time: Duration) {
        self.nanoseconds[phase as usize].fetch_add(time.as_nanos() as u64, Relaxed);
    }

    /// Adds CPU time that was spent on this node. The scheduler charges it at the end of the request's next turn.
    pub(crate) fn add_cpu(&self, time: Duration) {
        self.add(Phase::Cpu, time);
        self.local_cpu_ns.fetch_add(time.as_nanos() as u64, Relaxed);
        self.uncharged_ns.fetch_add(time.as_nanos() as u64, Relaxed);
    }

    pub(crate) fn local_cpu(&self) -> Duration {
        Duration::from_nanos(self.local_cpu_ns.load(Relaxed))
    }

    pub(crate) fn take_uncharged(&self) -> Duration {
        Duration::from_nanos(self.uncharged_ns.swap(0, Relaxed))
    }

    pub fn add_disk_reads(&self, count: u64) {
        self.disk_reads.fetch_add(count, Relaxed);
    }

    /// How many of the request's reads have missed the page cache.
    pub fn disk_reads(&self) -> u64 {
        self.disk_reads.load(Relaxed)
    }

    /// Takes the [idle share](crate::Scheduler::idle_share) of a node that the request has waited for.
    pub fn note_idle_share(&self, share: f32) {
        let mut least = self.idle_share.lock();
        *least = Some(least.unwrap_or(share).min(share));
    }

    /// That of the busiest such node, or 0 if none has told.
    pub fn idle_share(&self) -> f32 {
        self.idle_share.lock().unwrap_or_default()
    }

    pub fn time_in(&self, phase: Phase) -> Duration {
        Duration::from_nanos(self.nanoseconds[phase as usize].load(Relaxed))
    }

    /// The phases that the request has spent any time in.
    pub fn phases(&self) -> impl Iterator<Item = (Phase, Duration)> {
        let all = Phase::ALL.into_iter().map(|(phase, _)| (phase, self.time_in(phase)));
        all.filter(|(_, time)| !time.is_zero())
    }
}

/// Carries the current context into a future that is to be spawned.
pub fn inherit<F: Future>(work: F) -> impl Future<Output = F::Output> {
    RequestContext::current().scope(work)
}

/// Adds the time that `work` takes to a phase of the current request, also if it is dropped halfway.
pub fn timed<F: Future>(phase: Phase, work: F) -> impl Future<Output = F::Output> {
    Timed { work, phase, timer: None }
}

pin_project! {
    /// An `async fn` would hold `work` twice, as its argument and while it awaits it. Phases nest, so a search would
    /// copy many times as many bytes.
    struct Timed<F> {
        #[pin]
        work: F,
        phase: Phase,
        timer: Option<Timer>,
    }
}

impl<F: Future> Future for Timed<F> {
    type Output = F::Output;

    fn poll(self: Pin<&mut Self>, cx: &mut Context) -> Poll<F::Output> {
        let this = self.project();
        let start =
            || Timer { context: RequestContext::current(), phase: *this.phase, began: Instant::now() };
        this.timer.get_or_insert_with(start);
        let polled = this.work.poll(cx);
        this.timer.take_if(|_| polled.is_ready());
        polled
    }
}

/// Runs work that is too short to be worth a turn on the caller's thread, and counts its time.
pub fn charged<T>(work: impl FnOnce() -> T) -> T {
    let began = Instant::now();
    let result = work();
    let took = began.elapsed();
    _ = CURRENT.try_with(|context| {
        context.add(Phase::Work, took);
        context.add_cpu(took);
    });
    result
}

struct Timer {
    context: Arc<RequestContext>,
    phase: Phase,
    began: Instant,
}

impl Drop for Timer {
    fn drop(&mut self) {
        self.context.add(self.phase, self.began.elapsed());
    }
}
