//! The searches that a node has answered in the last minute, for the operators' overview.
//!
//! `/metrics` has counters since the start, which suit Prometheus. A person who has just opened the
//! console has no earlier reading to subtract, so the node keeps this window itself.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

const WINDOW: Duration = Duration::from_secs(60);
/// On a node that answers more searches than this in a minute, the window is shorter.
const MAX_SAMPLES: usize = 8192;

#[derive(Clone, Default)]
pub struct RecentSearches(Arc<Mutex<VecDeque<Sample>>>);

#[derive(Clone, Copy)]
struct Sample {
    ended: Instant,
    /// `None` if the search failed. A quick refusal must not make the node look fast.
    latency: Option<Duration>,
    disk_reads: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SearchSummary {
    pub searches_per_second: f64,
    pub failures_per_second: f64,
    /// Of the searches that succeeded. `None` if there were none.
    pub median: Option<Duration>,
    pub p99: Option<Duration>,
    /// The mean of a search's reads that missed the page cache, on all nodes together.
    pub disk_reads: Option<f64>,
}

impl RecentSearches {
    pub fn record_success(&self, latency: Duration, disk_reads: u64) {
        self.record(Some(latency), disk_reads);
    }

    pub fn record_failure(&self) {
        self.record(None, 0);
    }

    fn record(&self, latency: Option<Duration>, disk_reads: u64) {
        let mut samples = self.0.lock();
        if samples.len() == MAX_SAMPLES {
            samples.pop_front();
        }
        samples.push_back(Sample { ended: Instant::now(), latency, disk_reads });
    }

    pub fn summary(&self) -> SearchSummary {
        let mut samples = self.0.lock().clone();
        let now = Instant::now();
        samples.retain(|sample| now - sample.ended < WINDOW);
        let span = if samples.len() == MAX_SAMPLES { now - samples[0].ended } else { WINDOW };
        let seconds = span.max(Duration::from_millis(1)).as_secs_f64();
        let mut latencies: Vec<Duration> = samples.iter().filter_map(|sample| sample.latency).collect();
        latencies.sort_unstable();
        let percentile = |percent: usize| {
            let rank = (latencies.len() * percent).div_ceil(100);
            latencies.get(rank.checked_sub(1)?).copied()
        };
        let disk_reads: u64 = samples.iter().map(|sample| sample.disk_reads).sum();
        SearchSummary {
            searches_per_second: samples.len() as f64 / seconds,
            failures_per_second: (samples.len() - latencies.len()) as f64 / seconds,
            median: percentile(50),
            p99: percentile(99),
            disk_reads: (!latencies.is_empty()).then(|| disk_reads as f64 / latencies.len() as f64),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_summary_covers_the_last_minute() {
        let recent = RecentSearches::default();
        recent.record_success(Duration::from_secs(9), 1000);
        advance(WINDOW).await;
        assert_eq!(recent.summary().median, None);

        (1..=100).for_each(|ms| recent.record_success(Duration::from_millis(ms), ms % 2));
        (0..20).for_each(|_| recent.record_failure());
        let summary = recent.summary();
        assert_eq!(summary.searches_per_second, 2.0);
        assert_eq!(summary.failures_per_second, 20.0 / 60.0);
        assert_eq!(summary.median, Some(Duration::from_millis(50)));
        assert_eq!(summary.disk_reads, Some(0.5));
        assert_eq!(summary.p99, Some(Duration::from_millis(99)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_busy_node_keeps_few_samples_and_still_knows_its_rate() {
        let recent = RecentSearches::default();
        for _ in 0..3 * MAX_SAMPLES {
            recent.record_failure();
            advance(Duration::from_millis(1)).await;
        }
        assert_eq!(recent.summary().searches_per_second.round(), 1000.0);
    }
}
