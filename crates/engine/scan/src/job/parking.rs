//! Lets a job wait, for the disk or for a cutoff, without holding a thread.

use std::pin::Pin;

use parking_lot::Mutex;
use tideline_model::Result;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::Job;

/// What a job does with the outcome of a wait.
pub type Continuation = Box<dyn FnOnce(&Job) -> Result<()> + Send>;

/// It ends with `None` if the job was given up first.
pub type Wait = Pin<Box<dyn Future<Output = Option<Continuation>> + Send>>;

#[derive(Default)]
pub struct Parking {
    /// The waits that have yet to be handed to the scheduler.
    new: Mutex<Vec<Wait>>,
    given_up: CancellationToken,
}

impl Parking {
    pub fn take_new(&self) -> Vec<Wait> {
        std::mem::take(&mut self.new.lock())
    }

    pub fn has_new(&self) -> bool {
        !self.new.lock().is_empty()
    }

    /// Ends every wait, and any later one, without its continuation.
    pub fn give_up(&self) {
        self.given_up.cancel();
    }

    pub fn give_up_on_drop(&self) -> DropGuard {
        self.given_up.clone().drop_guard()
    }
}

impl Job {
    /// Has `then` run in a turn of this job once `until` is ready, followed by [`Self::take_turn`]. This returns
    /// at once. The job can't finish meanwhile, but its other work goes on.
    pub fn park<T: Send + 'static>(
        &self,
        until: impl Future<Output = T> + Send + 'static,
        then: impl FnOnce(&Job, T) -> Result<()> + Send + 'static,
    ) {
        let until = self.parking.given_up.clone().run_until_cancelled_owned(until);
        self.parking.new.lock().push(Box::pin(async move {
            let output = until.await?;
            Some(Box::new(move |job: &Job| then(job, output)) as Continuation)
        }));
    }

    /// Goes on after a wait. A job whose wait was cut short must not answer, since it has skipped some work.
    pub fn resume(&self, continuation: Option<Continuation>) {
        self.or_fail(continuation.map_or_else(|| Err(super::cancelled()), |then| then(self)));
    }
}
