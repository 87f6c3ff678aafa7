//! Threads that give way to all others, so that loading and merging leave searches their cores.

use std::ops::Deref;
use std::sync::LazyLock;

use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;

/// Work on fewer bytes ends before its priority could matter, and someone may be waiting for it.
pub const BULK_BYTES: u64 = 1 << 20;

/// Only its pool for blocking work is used. A thread may lower its priority but not raise it again,
/// so these can't be the ordinary ones.
static POOL: LazyLock<Runtime> = LazyLock::new(|| {
    let pool = Builder::new_current_thread().thread_name("bulk").on_thread_start(give_way).build();
    pool.expect("a runtime without drivers needs nothing of the system")
});

/// A tenth of an ordinary thread's share of a busy core: enough that searches can't stop a checkpoint.
/// Only Linux has a priority for each thread.
fn give_way() {
    #[cfg(target_os = "linux")]
    let _ = rustix::process::nice(10);
}

/// Like `spawn_blocking`, but at a low priority if it is work on many `bytes`.
pub fn spawn_sized<T: Send + 'static>(
    bytes: u64,
    work: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    if bytes < BULK_BYTES { tokio::task::spawn_blocking(work) } else { POOL.spawn_blocking(work) }
}

/// To unmap a buffer or a removed file is to free its pages, and the last to let go of it may be a search.
pub(crate) struct Map<M: Deref<Target = [u8]> + Send + 'static>(pub Option<M>);

impl<M: Deref<Target = [u8]> + Send> AsRef<[u8]> for Map<M> {
    fn as_ref(&self) -> &[u8] {
        self.0.as_deref().unwrap_or_default()
    }
}

impl<M: Deref<Target = [u8]> + Send> Drop for Map<M> {
    fn drop(&mut self) {
        if let Some(map) = self.0.take_if(|map| map.len() as u64 >= BULK_BYTES) {
            POOL.spawn_blocking(|| drop(map));
        }
    }
}
