//! Searches for the highest rate that passes. It steps up or down by a fixed factor until one rate
//! has passed and one has failed, and then bisects.

const STRIDE: f64 = 1.3;
/// The search stops once the lowest rate that failed is within this factor of the highest that
/// passed.
const PRECISION: f64 = 1.07;
const MAX_STEPS: u32 = 14;
/// The first rate to try, as a fraction of what a closed loop achieved. It is lower because bursts
/// need headroom.
const FIRST_SHARE: f64 = 0.9;

/// The state of the search for the highest rate that the cluster can keep up.
pub struct RateSearch {
    first: f64,
    passed: Option<f64>,
    failed: Option<f64>,
    steps: u32,
}

impl RateSearch {
    pub fn around(saturated_rate: f64) -> Self {
        Self { first: saturated_rate * FIRST_SHARE, passed: None, failed: None, steps: 0 }
    }

    /// The next rate to try, which is above every rate that has passed, or `None` when the search
    /// is over.
    pub fn next_rate(&self) -> Option<f64> {
        match (self.passed, self.failed) {
            _ if self.steps == MAX_STEPS => None,
            (None, None) => Some(self.first),
            (Some(passed), None) => Some(passed * STRIDE),
            (None, Some(failed)) => Some(failed / STRIDE),
            (Some(passed), Some(failed)) => (failed / passed > PRECISION).then(|| (passed * failed).sqrt()),
        }
    }

    pub fn record(&mut self, rate: f64, passed: bool) {
        *(if passed { &mut self.passed } else { &mut self.failed }) = Some(rate);
        self.steps += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_closes_in_on_the_capacity_from_either_side() {
        for capacity in [90.0, 850.0, 1_000.0, 9_000.0] {
            let mut search = RateSearch::around(1_000.0);
            while let Some(rate) = search.next_rate() {
                search.record(rate, rate <= capacity);
            }
            assert!((capacity / PRECISION..=capacity).contains(&search.passed.unwrap()));
        }
    }
}
