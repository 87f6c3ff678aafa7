//! How much of a node's memory one request holds. That tells whether a retry could find more room.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

#[derive(Debug, Default)]
pub struct RequestMemory {
    search_bytes: AtomicU64,
    body_bytes: AtomicU64,
}

/// Bytes that count in [`RequestMemory::search_bytes`] until this is dropped.
struct Counted(Arc<RequestMemory>, u64);

impl RequestMemory {
    /// What it has reserved for its searches, or is about to.
    pub fn search_bytes(&self) -> u64 {
        self.search_bytes.load(Relaxed)
    }

    pub fn count_for_search(self: &Arc<Self>, bytes: u64) -> impl Send + Sync + use<> {
        self.search_bytes.fetch_add(bytes, Relaxed);
        Counted(self.clone(), bytes)
    }

    /// What its body counts for among all that clients hold.
    pub fn body_bytes(&self) -> u64 {
        self.body_bytes.load(Relaxed)
    }

    pub fn set_body_bytes(&self, bytes: u64) {
        self.body_bytes.store(bytes, Relaxed);
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.0.search_bytes.fetch_sub(self.1, Relaxed);
    }
}
