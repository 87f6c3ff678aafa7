//! Keeps threads of low priority to a tenth of a core while requests wait for their turns.
//!
//! Niceness alone doesn't. Linux regards a core that runs such a thread as busy, and can leave the threads
//! of searches queued behind each other on another core for seconds. So long work also [pauses](give_way).

use std::cell::Cell;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crate::turn::thread_cpu;

/// A pause ends at the latest when the thread has had a core for only one part in this many of the time.
const LEAST_SHARE_DIVISOR: u32 = 10;
/// How often a thread of low priority looks whether turns are waiting, both while it works and while it pauses.
const CHECK_EVERY: Duration = Duration::from_millis(2);
/// For how long one call of [`note_busy_cluster`] counts.
const BUSY_FOR_MS: u64 = 100;

/// Whether the last short turn that began in this process left others waiting.
pub(crate) static ARE_TURNS_WAITING: AtomicBool = AtomicBool::new(false);
/// Until when the cluster counts as busy, in milliseconds since `STARTED`.
static BUSY_UNTIL_MS: AtomicU64 = AtomicU64::new(0);
static STARTED: LazyLock<Instant> = LazyLock::new(Instant::now);

thread_local! {
    static IS_IN_SPARE_TIME: Cell<bool> = const { Cell::new(false) };
    /// The time of the thread's last check and its CPU time then, or `None` if its priority is not low.
    static LAST_CHECK: Cell<Option<(Instant, Duration)>> = const { Cell::new(None) };
}

/// Leaves this thread a tenth of an ordinary thread's share of a busy core. That is little enough for
/// searches not to notice, and enough that they can't starve it. Only Linux has a priority for each thread.
pub fn lower_thread_priority() {
    #[cfg(target_os = "linux")]
    {
        // A thread inherits the niceness of the one that started it, so this counts from the main thread's.
        use rustix::process::{getpid, getpriority_process, setpriority_process};
        _ = getpriority_process(Some(getpid())).and_then(|usual| setpriority_process(None, usual + 10));
    }
    LAST_CHECK.set(Some((Instant::now(), thread_cpu())));
}

/// Pauses a thread of low priority while turns are waiting, and does nothing on any other thread.
///
/// Long work should call this often, but never while it holds a lock that a search may need.
pub fn give_way() {
    pause_while(|| ARE_TURNS_WAITING.load(Relaxed) || lacks_spare_time());
}

/// Runs work that also [gives way](give_way) while the searches that this node coordinates are queueing anywhere.
/// That includes the async threads and other nodes, of which this node's turns say nothing.
pub fn in_spare_time<T>(work: impl FnOnce() -> T) -> T {
    // Without this first call, the time for which the thread has been idle would count as the work's pause.
    give_way();
    IS_IN_SPARE_TIME.set(true);
    let outcome = work();
    give_way();
    IS_IN_SPARE_TIME.set(false);
    outcome
}

pub(crate) fn note_busy_cluster() {
    BUSY_UNTIL_MS.fetch_max(STARTED.elapsed().as_millis() as u64 + BUSY_FOR_MS, Relaxed);
}

fn lacks_spare_time() -> bool {
    IS_IN_SPARE_TIME.get() && (STARTED.elapsed().as_millis() as u64) < BUSY_UNTIL_MS.load(Relaxed)
}

fn pause_while(is_core_wanted: impl Fn() -> bool) {
    let is_due = |(checked_at, _): &(Instant, _)| checked_at.elapsed() >= CHECK_EVERY;
    let Some((checked_at, cpu)) = LAST_CHECK.get().filter(is_due) else { return };
    let resume_by = checked_at + thread_cpu().saturating_sub(cpu) * LEAST_SHARE_DIVISOR;
    while is_core_wanted() && Instant::now() < resume_by {
        std::thread::sleep(CHECK_EVERY);
    }
    LAST_CHECK.set(Some((Instant::now(), thread_cpu())));
}

#[cfg(test)]
mod tests {
    use super::*;

    fn use_a_core_for(time: Duration) {
        let until = thread_cpu() + time;
        while thread_cpu() < until {}
    }

    #[test]
    fn a_busy_cluster_pauses_only_work_in_spare_time_and_that_still_ends() {
        let work = || {
            BUSY_UNTIL_MS.store(u64::MAX, Relaxed);
            let began = Instant::now();
            lower_thread_priority();
            in_spare_time(|| use_a_core_for(2 * CHECK_EVERY));
            assert!(began.elapsed() >= 2 * CHECK_EVERY * LEAST_SHARE_DIVISOR);
            assert!(!lacks_spare_time());
        };
        std::thread::spawn(work).join().unwrap();
    }

    #[test]
    fn only_a_thread_of_low_priority_pauses_and_it_goes_on_although_turns_still_wait() {
        let work = || {
            use_a_core_for(2 * CHECK_EVERY);
            pause_while(|| unreachable!("the thread has an ordinary priority"));

            let began = Instant::now();
            lower_thread_priority();
            use_a_core_for(2 * CHECK_EVERY);
            pause_while(|| true);
            assert!(began.elapsed() >= 2 * CHECK_EVERY * LEAST_SHARE_DIVISOR);
        };
        std::thread::spawn(work).join().unwrap();
    }
}
