//! What a throttle knows of the searches so far: rates, how long they take, and when they came. No IO.
//!
//! All times here count in goals, and all rates in searches for each goal.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

/// How far back the rates of the moment look, the usual rate, the times that searches took, and the demand.
const RATE_MEMORY: f64 = 0.25;
const USUAL_MEMORY: f64 = 1.5;
const TIME_MEMORY: f64 = 0.5;
const DEMAND_MEMORY: f64 = 4.0;
/// Under this share of the usual rate, the cluster is taken to stand still.
const STALLED_SHARE: f64 = 0.4;
/// A slow search takes this many standard deviations more than the mean.
const SLOW_DEVIATIONS: f64 = 2.0;
/// How fast the quickest time is forgotten, as a corpus grows or a network turns slow.
const QUICKEST_RISE: f64 = 0.02;
/// No queue is suspected up to this many times the quickest time, plus the next, nor beyond the last.
const UNAVOIDABLE_FACTOR: f64 = 1.4;
const UNAVOIDABLE_MARGIN: f64 = 0.05;
const MOST_UNAVOIDABLE: f64 = 0.75;
const OVERTAKEN_FACTOR: f64 = 2.0;
/// Searches that come closer together than this share a mark.
const GRAIN: f64 = 0.005;
const MARKS: usize = 2048;
/// A tally's times count in these. They are whole numbers, so that no report can hold a NaN.
const UNIT: f64 = 0.001;
/// A search that took longer says nothing more about the others.
const LONGEST_TIME: f64 = 1.5;

/// What has happened since the last tally.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Tally {
    pub offered: u32,
    /// Those that were not refused at once.
    pub taken: u32,
    pub begun: u32,
    /// For having been overtaken.
    pub set_aside: u32,
    pub ended: u32,
    /// Sums over those that were served: of 1, the time at work, and its square.
    pub moments: [u64; 3],
}

#[derive(Default)]
pub(super) struct History {
    now: f64,
    pub offered: f64,
    /// Over several bursts and the lulls between them.
    pub demand: f64,
    pub ended: f64,
    set_aside: f64,
    /// The rate of endings over a longer time.
    pub usual: f64,
    pub since_beginning: f64,
    since_serving: f64,
    /// Those of the tallies, fading.
    moments: [f64; 3],
    /// The lowest that the mean time has been, and when that was last looked at.
    quickest: Option<(f64, f64)>,
    /// A time, and how many had been taken in before it.
    marks: VecDeque<(f64, u64)>,
    taken: u64,
}

impl Tally {
    /// A search that fails has no time: it may have waited for a node that is down, or have been refused at once.
    pub fn of_ending(time: Option<f64>) -> Self {
        let time = time.map(|time| (time.min(LONGEST_TIME) / UNIT).max(1.0) as u64);
        Self { ended: 1, moments: time.map_or([0; 3], |time| [1, time, time * time]), ..Self::default() }
    }

    pub fn add(&mut self, more: Self) {
        self.offered += more.offered;
        self.taken += more.taken;
        self.ended += more.ended;
        self.begun += more.begun;
        self.set_aside += more.set_aside;
        self.moments = std::array::from_fn(|power| self.moments[power] + more.moments[power]);
    }
}

impl History {
    /// Returns the time that has passed. Callers read the clock before they take a lock, so it may seem to go back.
    pub fn add(&mut self, now: f64, tally: Tally) -> f64 {
        let passed = (now - self.now).max(0.0);
        self.now += passed;
        let [moment, usual, times] = [RATE_MEMORY, USUAL_MEMORY, TIME_MEMORY].map(|it| (-passed / it).exp());
        self.offered = self.offered * moment + f64::from(tally.offered) / RATE_MEMORY;
        self.demand =
            self.demand * (-passed / DEMAND_MEMORY).exp() + f64::from(tally.offered) / DEMAND_MEMORY;
        self.ended = self.ended * moment + f64::from(tally.ended) / RATE_MEMORY;
        self.set_aside = self.set_aside * moment + f64::from(tally.set_aside) / RATE_MEMORY;
        self.usual = self.usual * usual + f64::from(tally.ended) / USUAL_MEMORY;
        let more = |power: usize| tally.moments[power] as f64 * UNIT.powi(power as i32);
        self.moments = std::array::from_fn(|power| self.moments[power] * times + more(power));
        self.since_beginning = if tally.begun > 0 { 0.0 } else { self.since_beginning + passed };
        self.since_serving = if tally.moments[0] > 0 { 0.0 } else { self.since_serving + passed };
        self.mark(tally.taken);
        passed
    }

    fn mark(&mut self, taken: u32) {
        if taken > 0 && self.marks.back().is_none_or(|&(at, _)| self.now >= at + GRAIN) {
            if self.marks.len() == MARKS {
                self.marks.pop_front();
            }
            self.marks.push_back((self.now, self.taken));
        }
        self.taken += u64::from(taken);
    }

    /// How long ago the `nth` youngest was taken in, or the oldest that is remembered. The 0th has yet to come.
    pub fn age_of(&self, nth: u32) -> f64 {
        let before = self.taken.saturating_sub(nth.into());
        let mark = self.marks.partition_point(|&(_, taken)| taken <= before).saturating_sub(1);
        self.marks.get(mark).filter(|_| nth > 0).map_or(0.0, |(at, _)| self.now - at)
    }

    pub fn is_stalled(&self) -> bool {
        self.ended <= STALLED_SHARE * self.usual
    }

    pub fn mean_time(&self) -> f64 {
        self.mean_and_deviation().0
    }

    pub fn slow_time(&self) -> f64 {
        let (mean, deviation) = self.mean_and_deviation();
        mean + SLOW_DEVIATIONS * deviation
    }

    /// The age from which a search has been overtaken by those that are served in time, if any are.
    pub fn overtaken_age(&self) -> Option<f64> {
        let slow = self.slow_time();
        (slow < 1.0).then_some(self.since_serving + OVERTAKEN_FACTOR * slow + UNAVOIDABLE_MARGIN)
    }

    /// About how many of those at work have yet to be overtaken, and will be.
    pub fn soon_overtaken(&self) -> f64 {
        self.overtaken_age().map_or(0.0, |age| self.set_aside * age)
    }

    fn mean_and_deviation(&self) -> (f64, f64) {
        let [count, times, squares] = self.moments;
        if times.min(count) < f64::EPSILON {
            return (1.0, 0.0);
        }
        (times / count, (squares / count - (times / count).powi(2)).max(0.0).sqrt())
    }

    /// It `may_rise` only while the throttle isn't what keeps a queue, or that would come to look unavoidable.
    pub fn learn_quickest(&mut self, may_rise: bool) {
        let (time, at) = self.quickest.unwrap_or((1.0, 0.0));
        let rise = if may_rise { QUICKEST_RISE * (self.now - at).min(TIME_MEMORY) } else { 0.0 };
        self.quickest = Some(((time + rise).min(self.mean_time()), self.now));
    }

    /// About what a search takes with no queue at all. Fewer at work would not make it shorter.
    pub fn unavoidable_time(&self) -> f64 {
        let quickest = self.quickest.map_or(1.0, |(time, _)| time);
        (UNAVOIDABLE_FACTOR * quickest + UNAVOIDABLE_MARGIN).min(MOST_UNAVOIDABLE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_count_is_read_as_an_age() {
        let mut history = History::default();
        assert_eq!(history.age_of(1), 0.0);
        for (at, taken) in [(1.0, 1), (2.0, 2), (2.001, 1), (2.5, 0), (3.0, 1), (4.0, 0)] {
            history.add(at, Tally { taken, ..Tally::default() });
        }
        assert_eq!([0, 1, 2, 4, 5, 6].map(|nth| history.age_of(nth)), [0.0, 1.0, 2.0, 2.0, 3.0, 3.0]);
    }

    #[test]
    fn no_age_is_negative_when_the_clock_seems_to_go_back() {
        let mut history = History::default();
        history.add(2.0, Tally { taken: 1, ..Tally::default() });
        assert_eq!((history.add(1.0, Tally::default()), history.age_of(1)), (0.0, 0.0));
    }
}
