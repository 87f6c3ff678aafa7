//! Long work that can stop after any short step, and go on later on another thread.
//!
//! The work is written as an `async` function, so that the compiler keeps its place. It never waits
//! for anything: it reports its effort to a [`Pacer`], which pauses it now and then. Effort is
//! estimated and not timed, so the pauses fall in the same places on every run.

use std::pin::{Pin, pin};
use std::task::{Context, Poll, Waker};

use tideline_model::{Error, ErrorCode, Result};

/// The effort of one step, in rough nanoseconds.
const STEP_EFFORT: usize = 200_000;

/// Counts the effort since the last pause.
#[derive(Default)]
pub struct Pacer {
    effort: usize,
}

impl Pacer {
    /// Notes work of about `effort` nanoseconds, and pauses if that completes a step.
    #[inline]
    pub fn spend(&mut self, effort: usize) -> impl Future<Output = ()> + use<> {
        self.effort = self.effort.saturating_add(effort);
        let mut must_pause = self.effort >= STEP_EFFORT;
        if must_pause {
            self.effort = 0;
        }
        std::future::poll_fn(
            move |_| if std::mem::take(&mut must_pause) { Poll::Pending } else { Poll::Ready(()) },
        )
    }
}

/// Work that waits for nothing but its [`Pacer`]. Dropping it cancels it.
pub struct Steps<T>(Pin<Box<dyn Future<Output = T> + Send>>);

impl<T> Steps<T> {
    pub fn new(work: impl Future<Output = T> + Send + 'static) -> Self {
        Self(Box::pin(work))
    }

    /// Takes one step. If it was the last, this returns the result and must not be called again.
    pub fn step(&mut self) -> Option<T> {
        step(self.0.as_mut())
    }
}

/// Takes all the steps of `work` on this thread. Fails with `incomplete` soon after `is_cancelled` holds.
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
