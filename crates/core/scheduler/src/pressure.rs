//! How long requests have lately waited for this machine's cores and disk.
//!
//! It is measured where the work is done, since most nodes of a large cluster coordinate no searches.

use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::admission::FadingMean;

const MEMORY: Duration = Duration::from_millis(500);
/// A mean includes this many imagined waits of 0, so that it falls when requests stop, and one wait says little.
const PRIOR_WAITS: f64 = 2.0;
/// One wait counts as at most this many times what makes the full pressure.
const LONGEST_WAIT_FACTOR: f64 = 4.0;

/// Something that a request waits for.
#[derive(Clone, Copy, Debug)]
pub enum Wait {
    /// All turns and reads of one scan.
    Scan,
    /// One batch of reads.
    Read,
    Sync,
}

impl Wait {
    /// The mean seconds at which the pressure begins, and at which it is full.
    fn scale(self) -> Range<f64> {
        match self {
            Self::Scan => 0.015..0.07,
            Self::Read => 0.004..0.016,
            Self::Sync => 0.015..0.06,
        }
    }
}

/// From 0 while requests hardly wait, to 1 well before any would be refused. It rises gradually, so that a chore
/// settles at a pace. With a threshold it would run in bursts, each of which makes searches late.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Pressure {
    pub on_cores: f64,
    pub on_disk: f64,
}

#[derive(Default)]
pub(crate) struct Waits([Mutex<Option<FadingMean>>; 3]);

impl Waits {
    pub fn note(&self, kind: Wait, wait: Duration, now: Instant) {
        let seconds = wait.as_secs_f64().min(LONGEST_WAIT_FACTOR * kind.scale().end);
        self.0[kind as usize].lock().get_or_insert_with(|| FadingMean::new(MEMORY, now)).add(seconds, now);
    }

    pub fn pressure(&self, now: Instant) -> Pressure {
        let of = |kind: Wait| {
            let mean = self.0[kind as usize].lock().map_or(0.0, |it| it.value(PRIOR_WAITS, now));
            let Range { start, end } = kind.scale();
            ((mean - start) / (end - start)).clamp(0.0, 1.0)
        };
        Pressure { on_cores: of(Wait::Scan), on_disk: of(Wait::Read).max(of(Wait::Sync)) }
    }
}
