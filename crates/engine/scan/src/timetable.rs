//! Decides when the next shared pass begins. It does no IO, and the caller supplies the time.
//!
//! A pass fetches every row from memory, however few searches it serves. If passes began whenever a core was free,
//! fetching would use all the cores at any load. So while searches overlap, new ones are *held*, which limits
//! fetching to a share of the cores. `journal/fuller-passes.md` has the measurements.

use std::time::Duration;

use tokio::time::Instant;

use crate::settings::Settings;

/// Fetching rows costs about as much as scoring them for this many searches.
const FETCH_COST_IN_SEARCHES: f64 = 16.0;
/// The share of the threads' time that may go to fetching rows before searches are held. A smaller one saves only
/// time that would be idle, since on a full node the queue fills the passes, and it multiplies the latency.
const FETCH_SHARE: f64 = 1.0 / 4.0;
/// That is not so if others want the cores too, such as the async threads or another node. The system gives turns their
/// part at once, so no queue forms, and thin passes take time that is not idle. So the share falls with this power of the part
/// of their cores that turns really get, to a least share. See `journal/bursts-of-deep-searches.md`.
const SCARCITY_POWER: i32 = 3;
const LEAST_FETCH_SHARE: f64 = 1.0 / 64.0;
/// The longest hold needs this many searches to have been here at once lately. With fewer, a wait would bring little
/// company, so holds are shorter in proportion.
const CROWD: usize = 32;
/// The most searches that were here at once are remembered for at least this long, and at most twice as long.
const PEAK_MEMORY: Duration = Duration::from_millis(500);

pub struct Timetable {
    threads: usize,
    fetch_share: f64,
    longest_hold: Duration,
    /// Until this time, the sweeps so far have used up the CPU budget that `fetch_share` allows.
    budget_free_at: Instant,
    /// The most searches at once in the period before this one and in this one, and when this one began.
    peaks: [usize; 2],
    period_began: Instant,
}

impl Timetable {
    pub fn new(settings: &Settings, now: Instant) -> Self {
        let Settings { threads, longest_hold, .. } = *settings;
        Self {
            threads,
            fetch_share: FETCH_SHARE,
            longest_hold,
            budget_free_at: now,
            peaks: [0; 2],
            period_began: now,
        }
    }

    /// When a pass should begin for a search that has just come, and with which `searches` are here.
    pub fn departure(&mut self, searches: usize, now: Instant) -> Instant {
        if now > self.period_began + PEAK_MEMORY {
            self.peaks = [if now > self.period_began + 2 * PEAK_MEMORY { 0 } else { self.peaks[1] }, 0];
            self.period_began = now;
        }
        let peak = self.peaks[0].max(self.peaks[1]);
        self.peaks[1] = self.peaks[1].max(searches);
        // If each client waits for one answer before it sends its next search, no more searches can come
        // once all of the clients' are here. Holding them would then gain nothing.
        if searches == peak {
            return now;
        }
        self.budget_free_at.clamp(now, now + self.longest_hold * peak.min(CROWD) as u32 / CROWD as u32)
    }

    /// The most searches that have lately been here at once.
    pub fn peak(&self, now: Instant) -> usize {
        if now > self.period_began + 2 * PEAK_MEMORY { 0 } else { self.peaks[0].max(self.peaks[1]) }
    }

    /// `cores` is `None` if a lack of them is to hold nobody. Nor does it without a crowd, since the threads then mostly
    /// take the cores from each other, as they help with a few searches.
    pub fn note_cores(&mut self, cores: Option<f32>, now: Instant) {
        let part = cores
            .filter(|_| self.peak(now) >= CROWD / 2)
            .map_or(1.0, |it| f64::from(it) / self.threads as f64);
        self.fetch_share = (FETCH_SHARE * part.powi(SCARCITY_POWER)).max(LEAST_FETCH_SHARE);
    }

    pub fn note_sweep(&mut self, searches: usize, began: Instant, now: Instant) {
        let fetching = FETCH_COST_IN_SEARCHES / (FETCH_COST_IN_SEARCHES + searches as f64);
        let cost = (now - began).mul_f64(fetching / (self.fetch_share * self.threads as f64));
        self.budget_free_at = (self.budget_free_at.max(began) + cost).min(now + self.longest_hold);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// A timetable for four threads that has seen `peak` searches at once, and a pass for up to 16 that took `cpu`.
    fn after_a_pass(peak: usize, cpu: Duration) -> (Timetable, Instant) {
        let began = Instant::now();
        let mut timetable =
            Timetable::new(&Settings { threads: 4, longest_hold: 256 * MS, ..Settings::small() }, began);
        assert_eq!(timetable.departure(peak, began), began, "an idle node starts at once");
        (0..4).for_each(|_| timetable.note_sweep(peak.min(16), began, began + cpu / 4));
        (timetable, began + cpu / 4)
    }

    fn hold(peak: usize, cpu: Duration, searches: usize) -> Duration {
        let (mut timetable, now) = after_a_pass(peak, cpu);
        timetable.departure(searches, now) - now
    }

    #[test]
    fn clients_that_are_all_here_are_not_held() {
        assert_eq!([1, 2, 50].map(|clients| hold(clients, 800 * MS, clients)), [Duration::ZERO; 3]);
    }

    #[test]
    fn a_hold_grows_with_the_company_that_it_can_expect() {
        assert_eq!(
            [2, 8, 32, 64].map(|peak| hold(peak, 1600 * MS, 1)),
            [16 * MS, 64 * MS, 256 * MS, 256 * MS]
        );
    }

    #[test]
    fn a_cheap_pass_is_soon_repeated() {
        assert_eq!(hold(48, 8 * MS, 1), 2 * MS);
    }

    #[test]
    fn a_crowds_passes_are_rarer_when_others_want_the_cores_too() {
        let hold = |(peak, cores)| {
            let (mut timetable, now) = after_a_pass(peak, Duration::ZERO);
            timetable.note_cores(Some(cores), now);
            timetable.note_sweep(16, now, now + 16 * MS);
            (timetable.departure(1, now) - now).as_millis()
        };
        assert_eq!([(48, 4.0), (48, 2.0), (48, 0.0), (12, 2.0)].map(hold), [8, 64, 128, 8]);
    }

    #[test]
    fn a_node_that_has_fallen_idle_starts_at_once() {
        let (mut timetable, now) = after_a_pass(64, 800 * MS);
        assert_eq!(timetable.departure(1, now + 256 * MS), now + 256 * MS);
    }
}
