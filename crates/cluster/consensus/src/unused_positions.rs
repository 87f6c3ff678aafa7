//! Where a log goes on after a force or a restore, which can't know how far the lost history got.
//!
//! It skips to the time of day, counted in steps that are shorter than any command takes. So no log is ever ahead of
//! the clock, however often it has skipped, and the next skip passes them all.

use std::time::{Duration, SystemTime};

use tideline_model::Snapshot;

const TIME_PER_POSITION: Duration = Duration::from_micros(10);
/// The beginning of 2025. A clock that shows less is wrong.
const EARLIEST: u64 = 173_568_960_000_000;
/// However wrong a clock is, numbers stay well within those that JavaScript and an archive's names can hold.
const LATEST: u128 = 1 << 52;
/// No history has this many commands.
const LONGEST_HISTORY: u64 = 1_000_000_000_000;

/// A position beyond so many lost `histories`, which went on from `known` one after another.
/// If the clock is plainly wrong, this can only assume that none of them had a right one.
pub fn position_beyond(known: Snapshot, histories: u32, now: SystemTime) -> Snapshot {
    let time = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    let by_clock = (time.as_micros() / TIME_PER_POSITION.as_micros()).min(LATEST) as u64;
    let by_count = known.0.saturating_add(u64::from(histories) * LONGEST_HISTORY);
    Snapshot(if by_clock > known.0.max(EARLIEST) { by_clock } else { by_count })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_secs(seconds)
    }

    /// A known issue: see docs/known-issues.md.
    #[test]
    #[should_panic(expected = "lost numbers are still to come")]
    fn a_skip_passes_a_lost_one_whose_clock_was_fast() {
        let skip = |seconds: u64| position_beyond(Snapshot(50), 1, at(1_800_000_000 + seconds));
        assert!(skip(1) > skip(20), "lost numbers are still to come");
    }

    #[test]
    fn a_skip_passes_all_earlier_ones_and_needs_no_clock_to_pass_a_plain_history() {
        let (known, today) = (Snapshot(50), 1_800_000_000);
        let restored = position_beyond(known, 1, at(today));
        let forced = position_beyond(restored, 3, at(today + 1));
        assert!(restored < forced && forced < position_beyond(known, 1, at(today + 2)));
        for (known, wrong) in [(known, 0), (known, 60), (forced, today)] {
            assert_eq!(position_beyond(known, 2, at(wrong)).0, known.0 + 2 * LONGEST_HISTORY);
        }
        let farthest = position_beyond(known, 1, at(1 << 50));
        assert!(position_beyond(farthest, 256, at(today)).0 < 1 << 53);
    }
}
