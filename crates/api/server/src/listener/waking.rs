//! Measures how long a connection waits for an async thread once something has arrived on it, and spares it that
//! wait when it has only woken itself.

use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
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
    ///
    /// If the task is woken meanwhile, `poll` is called again at once, up to `repeats` times. Tokio would put
    /// the task behind all others, and wake a second thread for it.
    pub fn stand_in<T>(
        self: &Arc<Self>,
        cx: &Context,
        mut repeats: u32,
        mut poll: impl FnMut(&mut Context) -> Poll<T>,
    ) -> Poll<T> {
        *self.last_wait.lock() = self.woken_at.lock().take().map_or(Duration::ZERO, |at| at.elapsed());
        drop(self.task.take());
        let waker = Waker::from(self.clone());
        loop {
            if let ready @ Poll::Ready(_) = poll(&mut Context::from_waker(&waker)) {
                return ready;
            }
            if repeats == 0 || self.woken_at.lock().take().is_none() {
                break;
            }
            repeats -= 1;
        }
        // A wake-up notes its time before it looks for the task. So either it finds the task, or it is seen here.
        self.task.register(cx.waker());
        if self.woken_at.lock().is_some() {
            self.task.wake();
        }
        Poll::Pending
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
        let Poll::Ready(waker) = timed.stand_in(&cx, 0, |cx| Poll::Ready(cx.waker().clone())) else {
            panic!()
        };
        for seconds in [60, 2] {
            advance(Duration::from_secs(seconds)).await;
            waker.wake_by_ref();
        }
        for wait in [Duration::from_secs(2), Duration::ZERO] {
            assert_eq!(timed.stand_in(&cx, 0, |_| Poll::Ready(timed.last_wait())), Poll::Ready(wait));
        }
    }

    #[test]
    fn a_wake_up_during_a_poll_reaches_the_task_only_if_no_repeat_is_left_for_it() {
        for (wake_ups, repeats, expected) in
            [(0, 2, (1, false)), (2, 2, (3, false)), (9, 2, (3, true)), (1, 0, (1, true))]
        {
            let (timed, task) = (Arc::new(TimedWaker::default()), Arc::new(TimedWaker::default()));
            let mut polls = 0;
            _ = timed.stand_in(&Context::from_waker(&task.clone().into()), repeats, |cx| {
                polls += 1;
                if polls <= wake_ups {
                    cx.waker().wake_by_ref();
                }
                Poll::<()>::Pending
            });
            assert_eq!((polls, task.woken_at.lock().is_some()), expected);
            timed.wake();
            assert!(task.woken_at.lock().is_some(), "a later wake-up always reaches the task");
        }
    }
}
