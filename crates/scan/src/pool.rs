//! A fixed set of threads that give each search a short turn, round robin.
//!
//! The queue holds tickets, each good for one turn of a job. A job has one ticket, and gains more
//! only while threads are idle: a lone search uses every core, and a busy node spends nothing on
//! parallelism. Whoever gives up a job's last ticket finishes it.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};

use crate::job::Job;

pub struct Pool(Arc<Shared>);

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    filled: Condvar,
}

#[derive(Default)]
struct Queue {
    /// Bounded by the engine's `max_searches`, and one more for each thread.
    tickets: VecDeque<Arc<Job>>,
    idle_threads: usize,
    closed: bool,
}

impl Pool {
    pub fn start(threads: usize) -> Self {
        let shared = Arc::<Shared>::default();
        for _ in 0..threads {
            let shared = shared.clone();
            let thread = std::thread::Builder::new().name("scan".into());
            thread.spawn(move || shared.work()).expect("a node can start its threads");
        }
        Self(shared)
    }

    pub fn submit(&self, job: Job) {
        self.0.queue.lock().tickets.push_back(Arc::new(job));
        self.0.filled.notify_one();
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.0.queue.lock().closed = true;
        self.0.filled.notify_all();
    }
}

impl Shared {
    fn work(&self) {
        while let Some(job) = self.next_ticket() {
            // Where a panic unwinds, the job's other threads must not answer without this slice.
            let turns_left = catch_unwind(AssertUnwindSafe(|| job.take_turn())).unwrap_or_else(|_| {
                job.abandon();
                0
            });
            if turns_left > 0 {
                self.requeue(job, turns_left);
            } else if let Some(job) = Arc::into_inner(job) {
                _ = catch_unwind(AssertUnwindSafe(|| job.finish()));
            }
        }
    }

    fn next_ticket(&self) -> Option<Arc<Job>> {
        let mut queue = self.queue.lock();
        while queue.tickets.is_empty() && !queue.closed {
            queue.idle_threads += 1;
            self.filled.wait(&mut queue);
            queue.idle_threads -= 1;
        }
        queue.tickets.pop_front()
    }

    fn requeue(&self, job: Arc<Job>, turns_left: usize) {
        let mut queue = self.queue.lock();
        let spare_threads = queue.idle_threads.saturating_sub(queue.tickets.len());
        for _ in 0..spare_threads.min(turns_left - 1) {
            queue.tickets.push_back(job.clone());
            self.filled.notify_one();
        }
        queue.tickets.push_back(job);
    }
}
