//! When requests are due. The times are fixed beforehand, so a slow cluster can't slow its load.

use std::time::Duration;

use tideline_corpus::SeededRng;

/// In every cycle one second is a burst. The others are quieter, so that the mean is the rate.
const CYCLE_SECONDS: f64 = 5.0;
const BURST_FACTOR: f64 = 1.5;
const QUIET_FACTOR: f64 = (CYCLE_SECONDS - BURST_FACTOR) / (CYCLE_SECONDS - 1.0);
const BURST_STARTS_AT_SECONDS: f64 = 2.0;

/// Poisson arrivals over `length`, at a mean of `rate` a second.
pub fn arrivals(rate: f64, length: Duration, mut rng: SeededRng) -> Vec<Duration> {
    // Arrivals are drawn at the burst's rate, and thinned outside bursts.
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
