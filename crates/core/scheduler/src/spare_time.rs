//! Keeps work that nobody waits for to a share of the node's cores and disk, which falls as requests wait longer.
//!
//! A thread's priority says nothing to the disk or the network, and a node may run many such jobs at once. So all jobs of
//! one [`Chore`] pay for their time together, with pauses. They pay in time and not in bytes, since no node knows how
//! fast its disk is. `journal/a-split-that-pays-for-its-time.md` has the measurements.

use std::cell::RefCell;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::busy_cluster::is_cluster_busy;
use crate::pressure::{Pressure, Wait, Waits};
use crate::turn::thread_cpu;

/// A job pays after this much work.
const PAY_EVERY: Duration = Duration::from_millis(5);
/// How often a job that pauses looks whether it still has to.
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// A peer may be waiting for the job, with a timeout.
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// One stall of the disk must not stop a chore for minutes.
const LONGEST_DEBT: Duration = Duration::from_secs(10);
/// What a byte of a copy costs each end on the async threads and in the kernel, where no priority applies.
const CPU_PER_SENT_BYTE: Duration = Duration::from_nanos(3);

static CORES: LazyLock<u32> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, |it| it.get() as u32));
static WAITS: LazyLock<Waits> = LazyLock::new(Waits::default);

thread_local! {
    static JOB: RefCell<Option<Job>> = const { RefCell::new(None) };
}

/// A kind of work that nobody waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Chore {
    /// Dividing a shard, and copying its children.
    Split,
    Merge,
}

/// Some work, as the time for which it had all cores, and the disk.
#[derive(Clone, Copy, Default)]
struct Cost {
    cores: Duration,
    disk: Duration,
}

impl Chore {
    /// Among how much time the work must be spread. At the full pressure a split keeps a tenth of the cores or the disk.
    /// Merges keep a quarter of the disk, since searches get slower without them. Their priority is all that they need for
    /// the cores, of which they never take more than a quarter.
    fn time_for(self, cost: Cost, pressure: Pressure) -> Duration {
        let (per_core_time, per_disk_time) = match self {
            Self::Split => (10.0, 10.0),
            Self::Merge => (0.0, 4.0),
        };
        cost.cores.mul_f64(per_core_time * pressure.on_cores)
            + cost.disk.mul_f64(per_disk_time * pressure.on_disk)
    }
}

/// What one node's chores owe.
#[derive(Default)]
pub struct SpareTime {
    /// For each chore, when its pauses will have paid for its work so far.
    paid_at: Mutex<[Option<Instant>; 2]>,
    hurries: AtomicUsize,
    paused_ns: AtomicU64,
}

/// No chore pauses while one of these exists.
pub struct Hurry(Arc<SpareTime>);

impl Drop for Hurry {
    fn drop(&mut self) {
        self.0.hurries.fetch_sub(1, Relaxed);
    }
}

struct Job {
    chore: Chore,
    node: Arc<SpareTime>,
    /// When it last paid, and the thread's CPU time then.
    paid: (Instant, Duration),
    /// What it has cost since then, besides that thread's CPU time.
    unpaid: Cost,
}

impl SpareTime {
    /// Runs a job of the chore on this thread. It must be short, or [give way](crate::give_way) often.
    pub fn run<T>(self: Arc<Self>, chore: Chore, work: impl FnOnce() -> T) -> T {
        let mut job =
            Job { chore, node: self, paid: (Instant::now(), thread_cpu()), unpaid: Cost::default() };
        job.pay();
        JOB.set(Some(job));
        let outcome = work();
        // The next job pauses for the rest, so that a short one pauses only once.
        JOB.take().as_mut().map(Job::charge);
        outcome
    }

    /// For as long as something urgent has to wait for a chore.
    pub fn hurry(self: &Arc<Self>) -> Hurry {
        self.hurries.fetch_add(1, Relaxed);
        Hurry(self.clone())
    }

    pub fn is_hurried(&self) -> bool {
        self.hurries.load(Relaxed) > 0
    }

    /// For how long all jobs together have paused.
    pub fn paused_time(&self) -> Duration {
        Duration::from_nanos(self.paused_ns.load(Relaxed))
    }

    /// Gives work that `began` then so much of the chore's time, and returns when that is over.
    fn add_debt(&self, chore: Chore, time: Duration, began: Instant, now: Instant) -> Instant {
        let paid_at = &mut self.paid_at.lock()[chore as usize];
        let from = paid_at.map_or(began, |it| it.max(began));
        *paid_at.insert((from + time).min(now + LONGEST_DEBT))
    }
}

impl Job {
    /// It is `None` if the job is in nobody's way.
    fn pressure(&self) -> Option<Pressure> {
        let local = WAITS.pressure(Instant::now());
        let pressure = if is_cluster_busy() { Pressure { on_cores: 1.0, ..local } } else { local };
        let any_work = Cost { cores: PAY_EVERY, disk: PAY_EVERY };
        Some(pressure).filter(|&it| !self.chore.time_for(any_work, it).is_zero() && !self.node.is_hurried())
    }

    /// Returns until when the job should pause.
    fn charge(&mut self) -> Option<Instant> {
        let (began, cpu) = std::mem::replace(&mut self.paid, (Instant::now(), thread_cpu()));
        let mut cost = std::mem::take(&mut self.unpaid);
        cost.cores += self.paid.1.saturating_sub(cpu) / *CORES;
        Some(self.node.add_debt(self.chore, self.chore.time_for(cost, self.pressure()?), began, self.paid.0))
    }

    fn pay(&mut self) {
        let Some(paid_at) = self.charge().filter(|&it| it > self.paid.0) else { return };
        let began = self.paid.0;
        let end = paid_at.min(began + LONGEST_PAUSE);
        while Instant::now() < end && self.pressure().is_some() {
            std::thread::sleep(LOOK_EVERY.min(end - Instant::now()));
        }
        self.paid.0 = Instant::now();
        self.node.paused_ns.fetch_add((self.paid.0 - began).as_nanos() as u64, Relaxed);
    }
}

/// Pauses if this thread runs a job that is in the way.
pub(crate) fn pay_if_due() {
    JOB.with_borrow_mut(|job| {
        job.iter_mut().filter(|it| it.paid.0.elapsed() >= PAY_EVERY).for_each(Job::pay)
    });
}

/// The chore whose job this thread is running.
pub fn current_chore() -> Option<Chore> {
    JOB.with_borrow(|job| job.as_ref().map(|it| it.chore))
}

/// Charges the job that this thread is running, if any, for bytes that it sends or has received.
pub fn note_sent_bytes(bytes: usize) {
    let cpu = CPU_PER_SENT_BYTE * u32::try_from(bytes).unwrap_or(u32::MAX);
    JOB.with_borrow_mut(|job| job.iter_mut().for_each(|it| it.unpaid.cores += cpu / *CORES));
}

/// A job is charged for its wait, which is for the disk. Any other wait adds to the pressure.
pub(crate) fn note_wait(kind: Wait, wait: Duration) {
    JOB.with_borrow_mut(|job| match job {
        Some(job) => job.unpaid.disk += wait,
        None => WAITS.note(kind, wait, Instant::now()),
    });
}

#[cfg(test)]
mod tests;
