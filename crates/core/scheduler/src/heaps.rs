//! Has threads give up the pages of their heaps between two pieces of work.
//!
//! The allocator keeps a heap for each thread. What others free there goes back to the system only when its owner next
//! looks, and a pool's thread that gets a little work now and then never does. So each such thread kept several
//! megabytes, and a bulk load starts hundreds of them.

use std::cell::Cell;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

static RELEASE: OnceLock<fn()> = OnceLock::new();
static TIMES_ASKED: AtomicU64 = AtomicU64::new(0);

thread_local! {
    /// What [`TIMES_ASKED`] was when this thread last gave up its pages.
    static RELEASED_AT: Cell<u64> = const { Cell::new(0) };
}

/// Says how a thread gives up its pages. Only the first call has an effect, and without one no thread does.
pub fn release_heaps_with(release: fn()) {
    _ = RELEASE.set(release);
}

/// Each thread then gives up its pages when it next runs out of work.
pub fn ask_to_release_heaps() {
    TIMES_ASKED.fetch_add(1, Relaxed);
}

#[inline]
pub(crate) fn is_asked_to_release_heap() -> bool {
    RELEASED_AT.get() != TIMES_ASKED.load(Relaxed)
}

#[inline]
pub fn release_heap_if_asked() {
    if is_asked_to_release_heap() {
        release_heap();
    }
}

/// It takes some tens of microseconds.
pub fn release_heap() {
    RELEASED_AT.set(TIMES_ASKED.load(Relaxed));
    RELEASE.get().inspect(|release| release());
}
