//! Lets long work pause after any short step, and continue later on another thread.
//!
//! The work is written as an `async` function, only so that the compiler saves its state. It never
//! waits for anything. Instead it reports its effort to a [`Pacer`], which makes it yield now and
//! then. Effort is estimated and not timed, so the pauses fall in the same places on every run.

use std::pin::{Pin, pin};
use std::task::{Context, Poll, Waker};

use crate::{Error, ErrorCode, Result, Room};

/// The effort of one step. One unit of effort is roughly a nanosecond.
const STEP_EFFORT: usize = 200_000;

/// Counts the effort since the last pause, and makes the work yield when that is a full step.
pub struct Pacer {
    effort: usize,
    /// Where the work reserves whatever memory grows with its input.
    pub room: Room,
}

impl Pacer {
    pub fn within(room: &Room) -> Self {
        Self { effort: 0, room: room.clone() }
    }

    /// See [`Room::without_limit`].
    pub fn without_limit() -> Self {
        Self::within(&Room::without_limit())
    }

    /// Records about `effort` nanoseconds of work. The future yields once if that completes a step.
    #[inline]
    pub fn spend(&mut self, effort: usize) -> impl Future<Output = ()> + use<> {
        self.effort = self.effort.saturating_add(effort);
        let mut must_pause = self.effort >= STEP_EFFORT;
        if must_pause {
            self.effort = 0;
        }
        std::future::poll_fn(move |context| {
            if !std::mem::take(&mut must_pause) {
                return Poll::Ready(());
            }
            // An async task that awaits the work itself gives way to other tasks here, and then goes on.
            context.waker().wake_by_ref();
            Poll::Pending
        })
    }
}

/// Work that runs one step at a time. It may wait for nothing but its [`Pacer`]. Dropping it
/// cancels it.
pub struct Steps<T>(Pin<Box<dyn Future<Output = T> + Send>>);

impl<T> Steps<T> {
    pub fn new(work: impl Future<Output = T> + Send + 'static) -> Self {
        Self(Box::pin(work))
    }

    /// Runs one step. After the last step this returns the result, and must not be called again.
    pub fn step(&mut self) -> Option<T> {
        step(self.0.as_mut())
    }
}

/// Runs all the steps of `work` on this thread. It fails with `incomplete` soon after
/// `is_cancelled` returns true.
pub fn run_steps<T>(work: impl Future<Output = Result<T>>, is_cancelled: &dyn Fn() -> bool) -> Result<T> {
    let mut work = pin!(work);
    while !is_cancelled() {
        if let Some(result) = step(work.as_mut()) {
            return result;
        }
    }
    Err(Error::new(ErrorCode::Incomplete, "the search was cancelled"))
}

fn step<F: Future + ?Sized>(work: Pin<&mut F>) -> Option<F::Output> {
    match work.poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(result) => Some(result),
        Poll::Pending => None,
    }
}
