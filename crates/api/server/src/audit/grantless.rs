//! Limits the lines of people who have a valid token but no grant.
//!
//! Some identity providers let anyone join. Without a limit such a person could fill the log's disk,
//! and the node would then refuse everyone.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

const PERIOD: Duration = Duration::from_secs(3600);
const LINES_PER_PERSON: u64 = 100;
const MAX_LINES: u64 = 2000;
/// In each period, all of them together get one line for so much of the log's room.
const ROOM_BYTES_PER_LINE: u64 = 1 << 20;

#[derive(Default)]
pub(super) struct GrantlessQuota {
    period_began: Option<Instant>,
    lines_left: u64,
    lines_by_person: BTreeMap<String, u64>,
}

impl GrantlessQuota {
    /// Counts a line for this person, or returns false if they get no more for now.
    pub fn take(&mut self, name: &str, room_bytes: impl FnOnce() -> u64) -> bool {
        if self.period_began.is_none_or(|began| began.elapsed() >= PERIOD) {
            let lines_left = (room_bytes() / ROOM_BYTES_PER_LINE).min(MAX_LINES);
            *self = Self { period_began: Some(Instant::now()), lines_left, ..Self::default() };
        }
        if self.lines_left == 0 || self.lines_by_person.get(name) == Some(&LINES_PER_PERSON) {
            return false;
        }
        self.lines_left -= 1;
        *self.lines_by_person.entry(name.to_owned()).or_default() += 1;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn many_people_together_get_fewer_lines_as_the_room_shrinks() {
        let mut quota = GrantlessQuota::default();
        for (room_bytes, lines) in [(1 << 40, 2000), (50 << 20, 50), (1 << 19, 0)] {
            assert_eq!((0..5000).filter(|it| quota.take(&it.to_string(), || room_bytes)).count(), lines);
            tokio::time::advance(PERIOD).await;
        }
    }
}
