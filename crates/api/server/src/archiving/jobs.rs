//! Work that may take longer than any request, and that stops when nobody asks after it any more.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use parking_lot::Mutex;
use tideline_archive::wire::JOB_LEASE;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::task::AbortOnDropHandle;

/// A request waits so long for its job. The rest of the lease is for the next request to arrive.
const WAIT: Duration = Duration::from_secs(2);

pub struct Jobs<T>(Mutex<BTreeMap<u64, Job<T>>>);

struct Job<T> {
    lease_end: Arc<Mutex<Instant>>,
    task: AbortOnDropHandle<Option<T>>,
}

impl<T> Job<T> {
    fn is_leased(&self) -> bool {
        Instant::now() < *self.lease_end.lock()
    }
}

impl<T: Send + 'static> Jobs<T> {
    pub fn new() -> Self {
        Self(Mutex::default())
    }

    pub fn start(&self, number: u64, work: impl Future<Output = T> + Send + 'static) {
        let lease_end = Arc::new(Mutex::new(Instant::now() + JOB_LEASE));
        let task = AbortOnDropHandle::new(tokio::spawn(while_leased(lease_end.clone(), work)));
        let mut jobs = self.0.lock();
        jobs.retain(|_, job| job.is_leased());
        jobs.insert(number, Job { lease_end, task });
    }

    /// Renews the job's lease, and waits a little for its result. It returns `None` if the job has been stopped.
    pub async fn ask_after(&self, number: u64) -> Option<Poll<T>> {
        let mut job = self.0.lock().remove(&number).filter(Job::is_leased)?;
        *job.lease_end.lock() = Instant::now() + JOB_LEASE;
        match timeout(WAIT, &mut job.task).await {
            Ok(ended) => ended.ok()?.map(Poll::Ready),
            Err(_) => {
                self.0.lock().insert(number, job);
                Some(Poll::Pending)
            }
        }
    }
}

async fn while_leased<T>(lease_end: Arc<Mutex<Instant>>, work: impl Future<Output = T>) -> Option<T> {
    let mut work = pin!(work);
    // The clock is read before each step, since a process that wakes from a pause may see its sockets before its timers.
    let mut leased = poll_fn(|context| {
        let is_over = Instant::now() >= *lease_end.lock();
        if is_over { Poll::Ready(None) } else { work.as_mut().poll(context).map(Some) }
    });
    loop {
        let end = *lease_end.lock();
        if let Ok(outcome) = timeout_at(end, &mut leased).await {
            return outcome;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_job_may_take_an_hour_if_somebody_keeps_asking() {
        let jobs = Jobs::new();
        jobs.start(1, sleep(Duration::from_secs(3600)));
        while jobs.ask_after(1).await.expect("the job goes on").is_pending() {
            sleep(JOB_LEASE / 2).await;
            jobs.start(2, sleep(Duration::ZERO));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_job_stops_one_lease_after_the_last_request() {
        let (jobs, (held, dropped), began) = (Jobs::new(), oneshot::channel(), Instant::now());
        jobs.start(1, async {
            sleep(2 * JOB_LEASE).await;
            held.send(())
        });
        assert_eq!(jobs.ask_after(1).await, Some(Poll::Pending));
        assert!(dropped.await.is_err());
        assert_eq!((began.elapsed(), jobs.ask_after(1).await), (JOB_LEASE, None));
    }
}
