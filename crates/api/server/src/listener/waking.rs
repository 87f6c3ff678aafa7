//! Measures how long a connection waits for an async thread once something has arrived on it.

use std::sync::Arc;
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A waker that stands in for a task's own, and notes the time.
#[derive(Default)]
pub(super) struct TimedWaker {
    task: AtomicWaker,
    woken_at: Mutex<Option<Instant>>,
    last_wait: Mutex<Duration>,
}

impl TimedWaker {
    /// Calls `poll` with this waker in place of that of `cx`.
    pub fn stand_in<T>(self: &Arc<Self>, cx: &Context, poll: impl FnOnce(&mut Context) -> T) -> T {
        *self.last_wait.lock() = self.woken_at.lock().take().map_or(Duration::ZERO, |at| at.elapsed());
        self.task.register(cx.waker());
        poll(&mut Context::from_waker(&Waker::from(self.clone())))
    }

    /// How long the task waited for its latest poll.
    pub fn last_wait(&self) -> Duration {
        *self.last_wait.lock()
    }
}

impl Wake for TimedWaker {
    fn wake(self: Arc<Self>) {
        self.woken_at.lock().get_or_insert_with(Instant::now);
        self.task.wake();
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_the_time_from_the_first_wake_up_counts() {
        let (timed, cx) = (Arc::new(TimedWaker::default()), Context::from_waker(Waker::noop()));
        let waker = timed.stand_in(&cx, |cx| cx.waker().clone());
        for seconds in [60, 2] {
            advance(Duration::from_secs(seconds)).await;
            waker.wake_by_ref();
        }
        assert_eq!(timed.stand_in(&cx, |_| timed.last_wait()), Duration::from_secs(2));
        assert_eq!(timed.stand_in(&cx, |_| timed.last_wait()), Duration::ZERO);
    }
}
