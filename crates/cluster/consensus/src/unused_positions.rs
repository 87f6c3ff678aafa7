//! Where a log goes on after a force or a restore, which can't know how far the lost history got.
//!
//! It skips to a random position, so a number's leading digits name its history, and no clock is read. The lost history
//! may have begun with such a skip from the very same state. The two then share a number only if their draws are closer
//! than they are long: for a hundred million commands each, about twice in a million times.

use tideline_model::Snapshot;
use tideline_state::ClusterState;

/// A draw takes at most one of so many shares of the room that is left, so that the room never runs out.
const SHARES: u64 = 8;
/// Beyond the end of the room numbers still stay exact in JavaScript.
const LEAST_SHARE: u64 = 1 << 36;
/// A draw leaves out the first of so many parts of its share, in which a history without a skip would go on.
const PARTS: u64 = 256;

/// A position beyond so many lost `histories`, which went on from `known` one after another.
pub fn position_beyond(known: Snapshot, histories: u32, random: u64) -> Snapshot {
    let room = ClusterState::DRAWN_POSITIONS;
    let share = |from: u64| (room.end.0.saturating_sub(from) / SHARES).max(LEAST_SHARE);
    let from = (1..histories).fold(known.max(room.start).0, |from, _| from + share(from));
    let gap = share(from) / PARTS;
    Snapshot(from + gap + random % (share(from) - gap))
}

#[cfg(test)]
mod tests {
    use tideline_model::Digest;

    use super::*;

    const LONG_HISTORY: u64 = 100_000_000;

    fn randoms(count: u64) -> impl Iterator<Item = u64> {
        (0..count).map(|it| u64::from_le_bytes(*Digest::of(&it.to_le_bytes()).0.first_chunk().unwrap()))
    }

    #[test]
    fn skips_from_one_state_leave_room_for_a_long_history_after_each() {
        let mut skips = Vec::from_iter(randoms(100).map(|it| position_beyond(Snapshot(50), 1, it).0));
        skips.sort_unstable();
        assert!(skips.windows(2).all(|pair| pair[1] - pair[0] > LONG_HISTORY));
    }

    #[test]
    fn a_skip_passes_a_plain_history_and_the_lost_forces_that_it_knows_of() {
        let by_a_clock_in_2050 = Snapshot(252_460_800_000_000);
        assert!(position_beyond(Snapshot(50), 1, 0) > by_a_clock_in_2050);
        for random in randoms(1000) {
            let lost = position_beyond(Snapshot(50), 1, random);
            assert!(position_beyond(lost, 1, 0).0 > lost.0 + LONG_HISTORY);
            assert!(position_beyond(Snapshot(50), 2, 0).0 > lost.0 + LONG_HISTORY);
        }
    }

    #[test]
    fn a_thousand_skips_stay_exact_in_javascript() {
        let last = randoms(1000).fold(Snapshot(50), |known, it| position_beyond(known, 3, it));
        assert!(last.0 < 1 << 53);
    }

    #[test]
    #[should_panic = "a known issue"]
    fn two_histories_with_different_draws_share_no_number() {
        let [one, other] = [1, 2].map(|draw| position_beyond(Snapshot(1000), 1, draw));
        assert!(one.0.abs_diff(other.0) > 100_000_000, "a known issue: see README.md");
    }
}
