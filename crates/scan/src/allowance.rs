//! How many cores thin sweeps may use: those that nothing else wants.
//!
//! A sweep with few riders costs each of them several times what a full one does. That is free while
//! cores are idle, and is taken from other searches once they are not. A queue can't tell which, since
//! the node's async threads and other processes want the cores too. So the pool's threads report how
//! long they had to wait for one, and the allowance shrinks while that is long and grows while it isn't.

use std::time::{Duration, Instant};

use tideline_host::CoreTime;

/// Even an idle core takes a while to wake, so a thread may wait this long each time that it starts.
const TOLERATED_PER_START: Duration = Duration::from_micros(250);
/// And this share of the time that it runs, and the pool this share of the time that passes.
const TOLERATED_SHARE: f64 = 0.2;
/// Waiting this much more or less than that, for each core allowed, halves or doubles the allowance.
const RESPONSE: Duration = Duration::from_millis(8);
const MIN_CORES: f64 = 1.0 / 32.0;

pub struct Allowance {
    threads: usize,
    /// Below 1, a rest follows each sweep.
    cores: f64,
    updated_at: Instant,
    sweeping: usize,
    resting_until: Instant,
}

impl Allowance {
    pub fn new(threads: usize, now: Instant) -> Self {
        Self { threads, cores: threads as f64, updated_at: now, sweeping: 0, resting_until: now }
    }

    /// From 1 to the pool's threads.
    pub fn cores(&self) -> usize {
        self.cores.ceil() as usize
    }

    /// How many more thin sweeps may begin.
    pub fn room(&self, now: Instant) -> usize {
        if now < self.resting_until { 0 } else { self.cores().saturating_sub(self.sweeping) }
    }

    pub fn begin_thin_sweep(&mut self) {
        self.sweeping += 1;
    }

    pub fn end_thin_sweep(&mut self, took: Duration, now: Instant) {
        self.sweeping -= 1;
        self.resting_until = now + took.mul_f64((1.0 / self.cores - 1.0).max(0.0));
    }

    /// The pool has had nothing to do for a while, and then a thread woke so `late`. If that was
    /// prompt, the cores are idle: clients who take turns may all be waiting for a sweep.
    pub fn observe_lull(&mut self, late: Duration, now: Instant) {
        if late < TOLERATED_PER_START {
            (self.cores, self.resting_until) = ((2.0 * self.cores).min(self.threads as f64), now);
        }
    }

    pub fn observe(&mut self, CoreTime { ran, waited, starts }: CoreTime, now: Instant) {
        let passed = now.saturating_duration_since(std::mem::replace(&mut self.updated_at, now));
        let tolerated = TOLERATED_PER_START.mul_f64(starts as f64) + (ran + passed).mul_f64(TOLERATED_SHARE);
        let spare = tolerated.as_secs_f64() - waited.as_secs_f64();
        let doublings = spare / (RESPONSE.as_secs_f64() * self.cores.max(1.0));
        self.cores = (self.cores * doublings.max(-1.0).exp2()).clamp(MIN_CORES, self.threads as f64);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn thin_sweeps_give_way_while_threads_wait_for_cores() {
        let mut now = Instant::now();
        let mut allowance = Allowance::new(8, now);
        let mut fare = |allowance: &mut Allowance, waited| {
            for _ in 0..200 {
                now += MS;
                allowance.observe(CoreTime { ran: 2 * MS, waited, starts: 1 }, now);
            }
            allowance.begin_thin_sweep();
            allowance.end_thin_sweep(MS, now);
            [allowance.room(now), allowance.room(now + 40 * MS)]
        };
        assert_eq!(fare(&mut allowance, MS / 10), [8, 8]);
        assert_eq!(fare(&mut allowance, 4 * MS), [0, 1]);
        assert_eq!(fare(&mut allowance, MS / 10), [8, 8]);
    }
}
