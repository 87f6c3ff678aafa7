//! Fixed sets of threads that give searches short turns, round robin.
//!
//! A queue holds tickets, each good for one turn. A job has one ticket, and gains more only while
//! threads are idle: a lone search uses every core, and a busy node spends nothing on parallelism.
//! A shard's circuit has one ticket, which goes back to the queue as soon as it is drawn, so it has
//! all the threads that nothing else wants. Whoever lets go of a job last finishes it.
//!
//! Heavy jobs take their own turns on a second set of threads. Those turns can be long, or wait for
//! the disk, and the operating system then shares the cores better than a queue could.

use std::collections::{BTreeMap, VecDeque};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};

use crate::circuit::Circuit;
use crate::job::{Job, Next};
use crate::sweep::sweep;

/// More riders gain nothing from sharing, since their queries no longer fit the first-level cache.
const MAX_RIDERS: usize = 72;

pub struct Pools(Arc<Shared>);

#[derive(Default)]
struct Shared {
    light: Pool,
    heavy: Pool,
}

#[derive(Default)]
struct Pool {
    queue: Mutex<Queue>,
    filled: Condvar,
}

#[derive(Default)]
struct Queue {
    /// Bounded by the engine's `max_searches`, times a few for each thread.
    tickets: VecDeque<Ticket>,
    /// By the shard's identity. Each has someone waiting, and one ticket.
    circuits: BTreeMap<usize, Circuit<Ride>>,
    idle_threads: usize,
    closed: bool,
}

enum Ticket {
    Job(Arc<Job>),
    Circuit(usize),
    Sweep(Vec<Ride>),
}

/// A job, and the place in its plan of the slice that it waits for.
type Ride = (Arc<Job>, usize);

impl Pools {
    pub fn start(threads: usize) -> Self {
        let shared = Arc::<Shared>::default();
        for (name, is_light) in [("scan", true), ("scan-heavy", false)] {
            for _ in 0..threads {
                let (shared, thread) = (shared.clone(), std::thread::Builder::new().name(name.into()));
                thread.spawn(move || shared.work(is_light)).expect("a node can start its threads");
            }
        }
        Self(shared)
    }

    pub fn submit(&self, job: Job) {
        self.0.enqueue(Arc::new(job));
    }
}

impl Drop for Pools {
    fn drop(&mut self) {
        for pool in [&self.0.light, &self.0.heavy] {
            pool.queue.lock().closed = true;
            pool.filled.notify_all();
        }
    }
}

impl Shared {
    fn enqueue(&self, job: Arc<Job>) {
        if job.is_heavy() { &self.heavy } else { &self.light }.add(job);
    }

    /// With no light circuit to share, a heavy job rides among the heavy ones. There sweeps queue
    /// behind rescoring, and fill up meanwhile; on threads of their own they would run half empty.
    fn board(&self, job: Arc<Job>) {
        let rides_heavy = job.is_heavy() && self.light.queue.lock().circuits.is_empty();
        if rides_heavy { &self.heavy } else { &self.light }.board(job);
    }

    fn work(&self, is_light: bool) {
        let pool = if is_light { &self.light } else { &self.heavy };
        while let Some(ticket) = pool.next_ticket() {
            match ticket {
                Ticket::Job(job) => match guard(&job, || job.take_turn(is_light)) {
                    None | Some(Next::Turns(0)) => let_go(job),
                    Some(Next::Turns(turns)) => pool.requeue(job, turns),
                    Some(Next::Ride) => self.board(job),
                    Some(Next::Patience) => self.heavy.add(job),
                },
                Ticket::Sweep(rides) => self.sweep(rides),
                Ticket::Circuit(_) => unreachable!("it is exchanged for a sweep when drawn"),
            }
        }
    }

    fn sweep(&self, rides: Vec<Ride>) {
        let (rides, unwanted): (Vec<_>, Vec<_>) =
            rides.into_iter().partition(|(job, _)| job.or_fail(job.check_wanted()).is_some());
        unwanted.into_iter().for_each(|(job, _)| let_go(job));
        let slices: Vec<_> = rides.iter().map(|(job, place)| (&**job, &job.plan().slices[*place])).collect();
        let Ok(riders) = catch_unwind(AssertUnwindSafe(|| sweep(&slices))) else {
            rides.iter().for_each(|(job, _)| job.abandon());
            return rides.into_iter().for_each(|(job, _)| let_go(job));
        };
        for ((job, _), (rider, catch)) in rides.iter().zip(riders) {
            if guard(job, || job.or_fail(rider.alight(catch))) == Some(Some(true)) {
                self.enqueue(job.clone());
            }
        }
        rides.into_iter().for_each(|(job, _)| let_go(job));
    }
}

/// Where a panic unwinds, the job's other threads must not answer without this part.
fn guard<T>(job: &Job, work: impl FnOnce() -> T) -> Option<T> {
    catch_unwind(AssertUnwindSafe(work)).map_err(|_| job.abandon()).ok()
}

fn let_go(job: Arc<Job>) {
    if let Some(job) = Arc::into_inner(job) {
        _ = catch_unwind(AssertUnwindSafe(|| job.finish()));
    }
}

impl Pool {
    fn add(&self, job: Arc<Job>) {
        self.queue.lock().tickets.push_back(Ticket::Job(job));
        self.filled.notify_one();
    }

    fn requeue(&self, job: Arc<Job>, turns: usize) {
        let mut queue = self.queue.lock();
        let spare_threads = queue.idle_threads.saturating_sub(queue.tickets.len());
        for _ in 0..spare_threads.min(turns - 1) {
            queue.tickets.push_back(Ticket::Job(job.clone()));
            self.filled.notify_one();
        }
        queue.tickets.push_back(Ticket::Job(job));
    }

    fn board(&self, job: Arc<Job>) {
        let stops = job.plan().slices.len();
        let mut queue = self.queue.lock();
        let Queue { tickets, circuits, .. } = &mut *queue;
        for (place, slice) in job.plan().slices.iter().enumerate() {
            let shard = job.shards.views[job.shards.owner(slice.segment)].shard_identity();
            let circuit = circuits.entry(shard).or_insert_with(|| {
                tickets.push_back(Ticket::Circuit(shard));
                Circuit::default()
            });
            circuit.wait_at(slice.stop, (job.clone(), place));
        }
        // Still under the lock, so that this is not the last hold on the job.
        drop(job);
        let wanted_threads = queue.idle_threads.min(stops);
        drop(queue);
        (0..wanted_threads).for_each(|_| _ = self.filled.notify_one());
    }

    fn next_ticket(&self) -> Option<Ticket> {
        let mut queue = self.queue.lock();
        while queue.tickets.is_empty() && !queue.closed {
            queue.idle_threads += 1;
            self.filled.wait(&mut queue);
            queue.idle_threads -= 1;
        }
        let shard = match queue.tickets.pop_front()? {
            Ticket::Circuit(shard) => shard,
            ticket => return Some(ticket),
        };
        let circuit = queue.circuits.get_mut(&shard).expect("a circuit lasts as long as its ticket");
        let mut rides = circuit.next_stop();
        if circuit.is_empty() {
            queue.circuits.remove(&shard);
        } else {
            queue.tickets.push_back(Ticket::Circuit(shard));
        }
        let share = rides.len().div_ceil(rides.len().div_ceil(MAX_RIDERS));
        while rides.len() > share {
            queue.tickets.push_back(Ticket::Sweep(rides.split_off(rides.len() - share)));
            self.filled.notify_one();
        }
        Some(Ticket::Sweep(rides))
    }
}
