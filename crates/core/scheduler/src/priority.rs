//! Keeps threads of low priority to a tenth of a core while requests wait for their turns.
//!
//! Niceness alone doesn't. Linux regards a core that runs such a thread as busy, and can leave the threads
//! of searches queued behind each other on another core for seconds. So long work also [pauses](give_way).

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crate::pressure::Wait;
use crate::spare_time::{self, current_chore, pay_if_due};
use crate::turn::thread_cpu;

/// A pause ends at the latest when the thread has had a core for only one part in this many of the time.
const LEAST_SHARE_DIVISOR: u32 = 10;
/// How often a thread of low priority looks whether turns are waiting, both while it works and while it pauses.
const CHECK_EVERY: Duration = Duration::from_millis(2);

/// Whether the last short turn that began in this process left others waiting.
pub(crate) static ARE_TURNS_WAITING: AtomicBool = AtomicBool::new(false);

thread_local! {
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

/// Pauses a thread of low priority while turns are waiting, and a [chore](crate::Chore) while it is in the way. It
/// does nothing on any other thread.
///
/// Long work should call this often, but never while it holds a lock that a search may need.
pub fn give_way() {
    pause_while(|| ARE_TURNS_WAITING.load(Relaxed));
    pay_if_due();
}

/// Says that the caller has just waited so long, which chores take into account. Checkpoints and other large work
/// always wait long, so they say nothing about the requests.
pub fn note_wait(kind: Wait, wait: Duration) {
    if LAST_CHECK.get().is_none() || current_chore().is_some() {
        spare_time::note_wait(kind, wait);
    }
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
