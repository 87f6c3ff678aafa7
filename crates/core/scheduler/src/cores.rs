//! Measures how much of their cores the scheduler's threads really get, and how long they idle. No IO.
//!
//! Other programs, a host's other guests, a quota and the node's own async threads all make a turn take longer than
//! its CPU time. Only turns show that, so an idle node is presumed to recover.

use std::time::Duration;

use tokio::time::Instant;

/// For how much of each thread's time in turns the recent share is remembered.
const RECENT_MEMORY: Duration = Duration::from_millis(150);
/// A longer turn counts as this long, so that one stall says little.
const LONGEST_TURN: Duration = Duration::from_millis(50);
/// The steady share follows the recent one in this time, which evens out chance.
const STEADY_MEMORY: Duration = Duration::from_millis(1500);
/// It follows at once if the recent one falls below this part of it. Each moment of a slow node makes searches late.
const SUDDEN_FALL: f32 = 0.8;
/// Without turns, a slowdown is forgotten in this time.
const IDLE_MEMORY: Duration = Duration::from_secs(10);
/// The share of idle time is measured over at least this long.
const IDLE_PERIOD: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct IdleShare {
    period_began: Option<Instant>,
    time_in_turns: Duration,
    /// That of the period before.
    share: f32,
}

impl IdleShare {
    pub fn note_turn(&mut self, elapsed: Duration) {
        self.time_in_turns += elapsed;
    }

    /// From 0 to 1. It is 0 during the first period.
    pub fn value(&mut self, threads: usize, now: Instant) -> f32 {
        let period = now - *self.period_began.get_or_insert(now);
        if period >= IDLE_PERIOD {
            let busy_share =
                std::mem::take(&mut self.time_in_turns).div_duration_f32(period) / threads as f32;
            (self.period_began, self.share) = (Some(now), (1.0 - busy_share).max(0.0));
        }
        self.share
    }
}

#[derive(Default)]
pub(crate) struct CoreShare {
    /// The parts of the time in turns that were not CPU time.
    recent_loss: f32,
    steady_loss: f32,
    aged_at: Option<Instant>,
}

impl CoreShare {
    pub fn note_turn(&mut self, cpu: Duration, elapsed: Duration, threads: usize) {
        if !elapsed.is_zero() {
            let loss = 1.0 - cpu.div_duration_f32(elapsed).min(1.0);
            let weight = elapsed.min(LONGEST_TURN).div_duration_f32(RECENT_MEMORY) / threads as f32;
            self.recent_loss += (loss - self.recent_loss) * weight;
        }
    }

    /// From 0 to 1.
    pub fn value(&mut self, now: Instant) -> f32 {
        let passed = now - self.aged_at.replace(now).unwrap_or(now);
        let forgotten = |memory| 1.0 - (-passed.div_duration_f32(memory)).exp();
        self.steady_loss += (self.recent_loss - self.steady_loss) * forgotten(STEADY_MEMORY);
        self.steady_loss = self.steady_loss.max(1.0 - (1.0 - self.recent_loss) / SUDDEN_FALL);
        self.recent_loss *= 1.0 - forgotten(IDLE_MEMORY);
        1.0 - self.steady_loss
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_are_idle_for_the_time_outside_their_turns() {
        let (mut idle, began) = (IdleShare::default(), Instant::now());
        assert_eq!(idle.value(4, began), 0.0);
        let shares = [(1, 1), (2, 5), (3, 0)].map(|(second, seconds_in_turns)| {
            idle.note_turn(Duration::from_secs(seconds_in_turns));
            idle.value(4, began + Duration::from_secs(second))
        });
        assert_eq!(shares, [0.75, 0.0, 1.0]);
    }

    #[test]
    fn a_fall_shows_at_once_and_a_recovery_slowly() {
        let (mut share, mut now) = (CoreShare::default(), Instant::now());
        let mut after = |turns: u32, cpu_us| {
            let turn = |_| {
                share.note_turn(Duration::from_micros(cpu_us), Duration::from_millis(1), 1);
                now += Duration::from_millis(1);
                share.value(now)
            };
            (100.0 * (0..turns).map(turn).fold(0.0, |_, last| last)).round() as u32
        };
        assert!([after(1000, 1000), after(20, 250), after(1000, 1000)].iter().all(|&it| it > 97));
        assert!(after(300, 250) < 50 && after(3000, 250) < 30);
        assert!(after(300, 1000) < 40 && after(6000, 1000) > 95);
    }
}
