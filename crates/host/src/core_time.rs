//! How long a thread has run, and how long it has waited for a core.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

/// Linux keeps the three numbers of a [`CoreTime`] for each thread, the times in nanoseconds.
const SCHEDULER_STATISTICS: &str = "/proc/thread-self/schedstat";

#[derive(Clone, Copy, Debug, Default)]
pub struct CoreTime {
    pub ran: Duration,
    /// Ready to run, while other threads had the cores.
    pub waited: Duration,
    /// How often it was given a core.
    pub starts: u64,
}

/// Follows the thread that made it.
pub struct CoreClock {
    file: Option<File>,
    last: CoreTime,
}

impl CoreClock {
    pub fn of_this_thread() -> Self {
        Self { file: File::open(SCHEDULER_STATISTICS).ok(), last: CoreTime::default() }
    }

    /// Since the last lap. Where the system doesn't tell, all is zero.
    pub fn lap(&mut self) -> CoreTime {
        let total = self.total().unwrap_or(self.last);
        let last = std::mem::replace(&mut self.last, total);
        CoreTime {
            ran: total.ran.saturating_sub(last.ran),
            waited: total.waited.saturating_sub(last.waited),
            starts: total.starts.saturating_sub(last.starts),
        }
    }

    fn total(&self) -> Option<CoreTime> {
        let mut line = [0; 64];
        let length = self.file.as_ref()?.read_at(&mut line, 0).ok()?;
        let mut numbers = str::from_utf8(&line[..length]).ok()?.split_whitespace();
        let mut next = || numbers.next()?.parse().ok();
        Some(CoreTime {
            ran: Duration::from_nanos(next()?),
            waited: Duration::from_nanos(next()?),
            starts: next()?,
        })
    }
}
