//! Lets a request wait between two turns, for the disk or for a message, without holding a thread.

use std::sync::Arc;

use async_task::Runnable;
use tokio::runtime::Handle;

use crate::{Lane, RequestContext, Scheduler, Turn};

impl Scheduler {
    /// Gives `then` a turn once `until` is ready. It may use the timers of `runtime`.
    ///
    /// The future is polled in turns of the request, so a read that ends wakes a thread of the scheduler directly.
    pub fn park<T: Send + 'static>(
        &self,
        context: Arc<RequestContext>,
        lane: Lane,
        runtime: Handle,
        until: impl Future<Output = T> + Send + 'static,
        then: impl FnOnce(T, &mut Turn) + Send + 'static,
    ) {
        let (scheduler, request) = (self.clone(), context.clone());
        let waiting = async move {
            let output = until.await;
            scheduler.spawn(request, lane, move |turn| then(output, turn));
        };
        self.poll_in_turns(context, lane, runtime, waiting).detach();
    }

    /// Like [`Self::run`], for work that waits now and then. Each stretch between two waits is a turn.
    /// Dropping the future stops the work at its next wait.
    pub async fn run_parking<T: Send + 'static>(
        &self,
        lane: Lane,
        work: impl Future<Output = T> + Send + 'static,
    ) -> T {
        match self.poll_in_turns(RequestContext::current(), lane, Handle::current(), work).fallible().await {
            Some(output) => output,
            // A simulated thread's runtime is shutting down, and is about to drop this task too.
            None => std::future::pending().await,
        }
    }

    fn poll_in_turns<T: Send + 'static>(
        &self,
        context: Arc<RequestContext>,
        lane: Lane,
        runtime: Handle,
        work: impl Future<Output = T> + Send + 'static,
    ) -> async_task::Task<T> {
        let scheduler = self.clone();
        let schedule = move |runnable: Runnable| {
            // A simulated thread is a task, which must start on this node's runtime whoever wakes it.
            let _entered = runtime.enter();
            let runtime = runtime.clone();
            scheduler.spawn(context.clone(), lane, move |_| {
                let _entered = runtime.enter();
                runnable.run();
            });
        };
        let (runnable, task) = async_task::Builder::new().propagate_panic(true).spawn(|()| work, schedule);
        runnable.schedule();
        task
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};
    use std::time::Duration;

    use tokio::sync::oneshot;

    use super::*;
    use crate::hand_over_core;

    #[tokio::test]
    async fn the_only_thread_serves_others_while_a_request_is_parked() {
        for scheduler in [Scheduler::new(1), Scheduler::simulated(1, Duration::from_micros(10))] {
            let ((wake, woken), (reply, answer)) = (oneshot::channel(), oneshot::channel());
            let until = async {
                tokio::time::sleep(Duration::from_millis(1)).await;
                woken.await.unwrap()
            };
            let then = |number: u32, _: &mut Turn| reply.send(number + 1).unwrap();
            scheduler.park(RequestContext::current(), Lane::Short, Handle::current(), until, then);
            scheduler.run_parking(Lane::Short, async { wake.send(1).unwrap() }).await;
            assert_eq!(answer.await, Ok(2));
        }
    }

    #[test]
    fn turns_that_have_handed_over_their_core_wait_side_by_side() {
        let scheduler = Scheduler::new(1);
        for _ in 0..20 {
            let (all_wait, (done, ends)) = (Arc::new(Barrier::new(8)), mpsc::channel());
            for _ in 0..8 {
                let (all_wait, done) = (all_wait.clone(), done.clone());
                scheduler.spawn(RequestContext::current(), Lane::Short, move |turn| {
                    hand_over_core(|| all_wait.wait());
                    turn.continue_with(Lane::Short, move |_| done.send(()).unwrap());
                });
            }
            (0..8).for_each(|_| ends.recv_timeout(Duration::from_secs(60)).unwrap());
        }
    }
}
