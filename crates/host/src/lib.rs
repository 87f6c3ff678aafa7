//! What a node needs of its machine: a disk, memory, threads to block on, and chance.
//!
//! Cluster code reaches these only through [`Host`], and time only through `tokio::time`, so the
//! simulation can run the same code on one thread and replay it from a seed.

mod account;
mod bulk;
mod core_time;
mod disk;
mod failures;
mod maps;
mod memory;
mod memory_disk;
mod pages;
mod real_disk;

use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub use account::{Account, Charge};
pub use bulk::{BULK_BYTES, expect_searches, spawn_sized};
pub use core_time::{CoreClock, CoreTime};
pub use disk::{Disk, File, is_shortage};
pub use failures::Failures;
pub use maps::{Maps, SMALL_FILE_BYTES};
pub use memory::{Memory, Purpose, available_memory_bytes};
pub use memory_disk::{Fault, MemoryDisk};
pub use pages::{aligned_bytes, prefer_huge_pages, read_ahead};
pub use real_disk::RealDisk;

#[derive(Clone)]
pub struct Host {
    pub disk: Arc<dyn Disk>,
    /// It has no limit until one is set.
    pub memory: Memory,
    pub failures: Failures,
    chance: Arc<Mutex<ChaCha8Rng>>,
    simulated: bool,
}

impl Host {
    /// This machine, with `data` as the root of the disk.
    pub fn real(data: impl Into<PathBuf>) -> std::io::Result<Self> {
        Ok(Self::new(Arc::new(RealDisk::open(data.into())?), ChaCha8Rng::from_os_rng(), false))
    }

    /// A host that starts no thread and draws only from `seed`.
    pub fn simulated(disk: Arc<dyn Disk>, seed: u64) -> Self {
        Self::new(disk, ChaCha8Rng::seed_from_u64(seed), true)
    }

    fn new(disk: Arc<dyn Disk>, chance: ChaCha8Rng, simulated: bool) -> Self {
        let chance = Arc::new(Mutex::new(chance));
        Self { disk, memory: Memory::default(), failures: Failures::default(), chance, simulated }
    }

    pub fn random(&self) -> u64 {
        self.chance.lock().next_u64()
    }

    /// Runs disk IO or long computation off the async threads. Once polled, `work` may go on to
    /// its end even if the caller stops waiting.
    pub async fn blocking<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.blocking_on(0, work).await
    }

    /// Likewise, for work on about so many bytes. If they are many, it gives way to searches.
    pub async fn blocking_on<T: Send + 'static>(
        &self,
        bytes: u64,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if self.simulated {
            // Mostly prompt and now and then slow, so that other tasks and crashes come between.
            let draw = self.random();
            let delay_ms = if draw.is_multiple_of(16) { (draw >> 8) % 40 } else { 0 };
            match delay_ms {
                0 => tokio::task::yield_now().await,
                _ => tokio::time::sleep(std::time::Duration::from_millis(delay_ms)).await,
            }
            return work();
        }
        joined(spawn_sized(bytes, work)).await
    }
}

/// What a task that nobody aborts returns. Its panic becomes the caller's.
pub async fn joined<T>(task: tokio::task::JoinHandle<T>) -> T {
    match task.await {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down and is about to drop this task too.
        Err(_) => std::future::pending().await,
    }
}
