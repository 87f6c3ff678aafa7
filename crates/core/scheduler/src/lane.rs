//! The kinds of turn, which decide on which threads and how soon a turn runs.

use std::time::Duration;

/// A turn of the batch lane queues as if its request had come this much later. A backlog then consists of
/// batches, which it fills, and cheap requests get past it.
pub(crate) const BATCH_DELAY: Duration = Duration::from_millis(300);

/// A turn can't be interrupted, so long ones have threads of their own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// For work that takes a few milliseconds at most, or that stops when [`Turn::is_over`].
    Short,
    /// For short turns that get cheaper by waiting, since they serve all who have come meanwhile. They
    /// run on the same threads as the short lane, but let younger turns of that lane go first.
    Batch,
    /// For longer work, such as indexing a large write. Its threads have a low priority.
    Long,
}

impl Lane {
    /// The long lane has this many more threads than there are cores. Writes depend on it, so work that can
    /// take minutes must run in short turns instead.
    pub const SPARE_LONG_THREADS: usize = 4;
}
