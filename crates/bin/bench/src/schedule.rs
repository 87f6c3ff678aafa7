//! The times at which requests are due. They are fixed in advance, so a slow cluster can't slow its
//! own load down.

use std::time::Duration;

use tideline_corpus::SeededRng;

/// One second of every cycle is a burst. The other seconds are quieter, so that the mean equals the
/// requested rate.
const CYCLE_SECONDS: f64 = 5.0;
const BURST_FACTOR: f64 = 1.5;
const QUIET_FACTOR: f64 = (CYCLE_SECONDS - BURST_FACTOR) / (CYCLE_SECONDS - 1.0);
const BURST_STARTS_AT_SECONDS: f64 = 2.0;

/// Poisson arrivals over `length`, at a mean of `rate` a second.
pub fn arrivals(rate: f64, length: Duration, mut rng: SeededRng) -> Vec<Duration> {
    // Arrivals are drawn at the rate of a burst, and some of those outside bursts are then
    // dropped.
    let mut arrivals = Vec::new();
    let mut seconds = 0.0;
    loop {
        seconds += rng.exponential() / (rate * BURST_FACTOR);
        if rate <= 0.0 || seconds >= length.as_secs_f64() {
            return arrivals;
        }
        let is_burst = (seconds % CYCLE_SECONDS).floor() == BURST_STARTS_AT_SECONDS;
        if is_burst || rng.fraction() < QUIET_FACTOR / BURST_FACTOR {
            arrivals.push(Duration::from_secs_f64(seconds));
        }
    }
}

/// How the deepest searches of a mix come together, as when a reviewer exports several lists.
#[derive(Clone, Copy, Debug)]
pub struct Bursts {
    /// Half of those searches are held back until there are this many, and are then all due at once.
    pub size: usize,
    pub are_from_one_user: bool,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_mean_is_the_rate_and_bursts_are_above_it() {
        let arrivals = arrivals(10_000.0, Duration::from_secs(10), SeededRng::new(&[1]));
        assert!(arrivals.len().abs_diff(100_000) < 1_000);
        assert!(arrivals.iter().filter(|due| due.as_secs() == 2).count().abs_diff(15_000) < 500);
    }
}
