//! How far a node that has just started has come in warming its page cache.
//!
//! It reads all its large replicas once to hash them, which leaves them in the cache if they fit. Searches on a cold
//! node wait for the disk, so until then it says that it can take only a part of its share.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Even a cold node keeps this much of its share, since its searches bring in what they need most.
const LEAST_WARMTH: f32 = 0.1;
/// By then they have done so, however long the hashing takes.
const WARM_AFTER: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(crate) struct Warmth(Mutex<Option<Progress>>);

struct Progress {
    began: Instant,
    all_bytes: u64,
    unread_bytes: u64,
}

/// What one replica has yet to read. It counts as read once this is dropped.
pub(crate) struct Unread<'a> {
    warmth: &'a Warmth,
    bytes: u64,
}

impl Warmth {
    pub fn expect(&self, bytes: u64) -> Unread<'_> {
        let mut progress = self.0.lock();
        let progress =
            progress.get_or_insert(Progress { began: Instant::now(), all_bytes: 0, unread_bytes: 0 });
        progress.all_bytes += bytes;
        progress.unread_bytes += bytes;
        Unread { warmth: self, bytes }
    }

    pub fn level(&self) -> f32 {
        let Some(progress @ Progress { unread_bytes: 1.., .. }) = &*self.0.lock() else { return 1.0 };
        let by_bytes = 1.0 - progress.unread_bytes as f32 / progress.all_bytes as f32;
        let by_time = progress.began.elapsed().as_secs_f32() / WARM_AFTER.as_secs_f32();
        by_bytes.max(by_time).clamp(LEAST_WARMTH, 1.0)
    }
}

impl Unread<'_> {
    pub fn reduce(&mut self, bytes: u64) {
        let bytes = bytes.min(self.bytes);
        self.bytes -= bytes;
        self.warmth.0.lock().iter_mut().for_each(|progress| progress.unread_bytes -= bytes);
    }
}

impl Drop for Unread<'_> {
    fn drop(&mut self) {
        self.reduce(self.bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_node_warms_by_what_it_has_read_or_else_by_the_time() {
        let warmth = Warmth::default();
        assert_eq!(warmth.level(), 1.0);
        let (mut large, small) = (warmth.expect(300), warmth.expect(100));
        assert_eq!(warmth.level(), LEAST_WARMTH);
        large.reduce(100);
        drop(small);
        assert_eq!(warmth.level(), 0.5);
        tokio::time::sleep(WARM_AFTER * 3 / 4).await;
        assert_eq!(warmth.level(), 0.75);
        large.reduce(1000);
        assert_eq!(warmth.level(), 1.0);
    }
}
