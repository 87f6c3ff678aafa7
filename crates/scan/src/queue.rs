//! What a pool's threads do next.
//!
//! The queue holds tickets, each good for one turn, and they are drawn round robin. A job has one
//! ticket, and gains more only while threads are idle: a lone search uses every core, and a busy node
//! spends nothing on parallelism. A shard's circuit has one ticket, which goes back to the queue as
//! soon as it is drawn. If the circuit is not due, the ticket is held aside instead, for a thread that
//! has nothing else to do and a core that nothing else wants.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::allowance::Allowance;
use crate::circuit::Circuit;
use crate::job::Job;

/// How often held circuits are looked at again.
pub const REVIEW_INTERVAL: Duration = Duration::from_millis(2);

/// A job, and the place in its plan of the slice that it waits for.
pub type Ride = (Arc<Job>, usize);

pub enum Turn {
    Job(Arc<Job>),
    Sweep(Vec<Ride>),
    /// It counts against the allowance until it ends.
    ThinSweep(Vec<Ride>),
}

enum Ticket {
    Turn(Turn),
    Circuit(usize),
}

pub struct Queue {
    /// Bounded by the engine's `max_searches`, times a few for each thread.
    tickets: VecDeque<Ticket>,
    /// By the shard's identity. Each has someone waiting, and either one ticket or a place in `held`.
    circuits: BTreeMap<usize, Circuit<Ride>>,
    held: VecDeque<usize>,
    reviewed_at: Instant,
    /// Whether the last search to board found no other. Then none is likely to come.
    is_lonely: bool,
    pub allowance: Allowance,
}

impl Queue {
    pub fn new(threads: usize, now: Instant) -> Self {
        let (tickets, circuits, held) = Default::default();
        Self {
            tickets,
            circuits,
            held,
            reviewed_at: now,
            is_lonely: true,
            allowance: Allowance::new(threads, now),
        }
    }

    pub fn add(&mut self, job: Arc<Job>) {
        self.tickets.push_back(Ticket::Turn(Turn::Job(job)));
    }

    pub fn board(&mut self, job: &Arc<Job>, now: Instant) {
        self.is_lonely = self.circuits.is_empty();
        for (place, slice) in job.plan().slices.iter().enumerate() {
            let shard = job.shards.views[job.shards.owner(slice.segment)].shard_identity();
            let circuit = self.circuits.entry(shard).or_insert_with(|| {
                self.tickets.push_back(Ticket::Circuit(shard));
                Circuit::default()
            });
            circuit.wait_for(slice, (job.clone(), place), now);
        }
    }

    pub fn has_circuits(&self) -> bool {
        !self.circuits.is_empty()
    }

    /// About how many turns could be drawn at once.
    pub fn turns_ready(&self, now: Instant) -> usize {
        let thin =
            self.held.front().map_or(0, |shard| self.circuits[shard].stops().min(self.allowance.room(now)));
        self.tickets.len() + thin
    }

    pub fn draw(&mut self, now: Instant) -> Option<Turn> {
        if now >= self.reviewed_at + REVIEW_INTERVAL {
            self.reviewed_at = now;
            self.tickets.extend(self.held.drain(..).map(Ticket::Circuit));
        }
        while let Some(ticket) = self.tickets.pop_front() {
            match ticket {
                Ticket::Turn(turn) => return Some(turn),
                Ticket::Circuit(shard) if self.is_lonely || self.circuits[&shard].is_due(now) => {
                    return Some(Turn::Sweep(self.move_on(shard)));
                }
                Ticket::Circuit(shard) => self.held.push_back(shard),
            }
        }
        let shard = self.held.pop_front_if(|_| self.allowance.room(now) > 0)?;
        self.allowance.begin_thin_sweep();
        Some(Turn::ThinSweep(self.move_on(shard)))
    }

    fn move_on(&mut self, shard: usize) -> Vec<Ride> {
        let circuit = self.circuits.get_mut(&shard).expect("a circuit lasts as long as its ticket");
        let mut groups = circuit.next_stop();
        if circuit.stops() == 0 {
            self.circuits.remove(&shard);
        } else {
            self.tickets.push_back(Ticket::Circuit(shard));
        }
        let rides = groups.pop().unwrap_or_default();
        self.tickets.extend(groups.into_iter().map(|rides| Ticket::Turn(Turn::Sweep(rides))));
        rides
    }
}
