//! A part of a segment that is read when it is first needed, and may be dropped again.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::{Mutex, RwLock};
use tideline_model::Result;

/// Holds a value, or nothing. Whoever got the value may go on using it after it has been released.
pub(super) struct Cached<T> {
    value: RwLock<Option<Arc<T>>>,
    /// Held while the value is read, so that it is read once. Only those who need the value wait for this.
    loading: Mutex<()>,
    was_asked_for: AtomicBool,
}

impl<T> Default for Cached<T> {
    fn default() -> Self {
        Self { value: RwLock::new(None), loading: Mutex::new(()), was_asked_for: AtomicBool::new(false) }
    }
}

impl<T> From<Arc<T>> for Cached<T> {
    fn from(value: Arc<T>) -> Self {
        Self { value: RwLock::new(Some(value)), ..Self::default() }
    }
}

impl<T> Cached<T> {
    /// The value if it is in memory. This doesn't count as a use.
    pub fn peek(&self) -> Option<Arc<T>> {
        self.value.read().clone()
    }

    pub fn get_or_load(&self, load: impl FnOnce() -> Result<T>) -> Result<Arc<T>> {
        self.was_asked_for.store(true, Relaxed);
        if let Some(value) = self.peek() {
            return Ok(value);
        }
        let _loading = self.loading.lock();
        let value = self.peek().map_or_else(|| load().map(Arc::new), Ok)?;
        Ok(self.value.write().insert(value).clone())
    }

    pub fn release(&self) {
        let _freed_without_the_lock = self.value.write().take();
    }

    /// Releases the value, unless it has been asked for since the last call.
    pub fn release_if_idle(&self) {
        if !self.was_asked_for.swap(false, Relaxed) {
            self.release();
        }
    }
}
