//! What a node needs of its machine: a disk, memory, threads to block on, and chance.
//!
//! Cluster code reaches these only through [`Env`], and time only through `tokio::time`, so the
//! simulation can run the same code on one thread and replay it from a seed.

mod account;
mod bulk;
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
use tideline_scheduler::{Lane, Scheduler};
use tokio::sync::watch;

pub use account::{ByteAccount, Charge};
pub use bulk::{BULK_BYTES, expect_searches, spawn_sized};
pub use disk::{Disk, File, is_shortage};
pub use failures::Failures;
pub use maps::{Maps, SMALL_FILE_BYTES};
pub use memory::{Memory, Purpose, available_memory_bytes};
pub use memory_disk::{DiskFault, MemoryDisk};
pub use pages::{aligned_bytes, prefer_huge_pages, read_ahead};
pub use real_disk::RealDisk;

/// Work on more bytes than this can take longer than a short turn should.
const SHORT_TURN_BYTES: u64 = 256 << 10;

#[derive(Clone)]
pub struct Env {
    pub disk: Arc<dyn Disk>,
    /// It has no limit until one is set.
    pub memory: Memory,
    pub failures: Failures,
    rng: Arc<Mutex<ChaCha8Rng>>,
    scheduler: Option<Scheduler>,
    simulated: bool,
    /// Only a simulation sets it.
    threads_are_taken: Arc<watch::Sender<bool>>,
}

impl Env {
    /// This machine, with `data` as the root of the disk.
    pub fn real(data: impl Into<PathBuf>) -> std::io::Result<Self> {
        Ok(Self::new(Arc::new(RealDisk::open(data.into())?), ChaCha8Rng::from_os_rng(), false))
    }

    /// A host that starts no thread and draws only from `seed`.
    pub fn simulated(disk: Arc<dyn Disk>, seed: u64) -> Self {
        Self::new(disk, ChaCha8Rng::seed_from_u64(seed), true)
    }

    fn new(disk: Arc<dyn Disk>, rng: ChaCha8Rng, simulated: bool) -> Self {
        let rng = Arc::new(Mutex::new(rng));
        Self {
            disk,
            memory: Memory::default(),
            failures: Failures::default(),
            rng,
            scheduler: None,
            simulated,
            threads_are_taken: Arc::default(),
        }
    }

    pub fn with_scheduler(self, scheduler: Scheduler) -> Self {
        Self { scheduler: Some(scheduler), ..self }
    }

    /// Simulates that every thread is busy, or that they are free again. Meanwhile work waits for one.
    pub fn take_threads(&self, are_taken: bool) {
        self.threads_are_taken.send_replace(are_taken);
    }

    pub fn random(&self) -> u64 {
        self.rng.lock().next_u64()
    }

    /// Runs CPU work on about so many bytes as one turn of the current request, which is charged for it.
    /// It is skipped if the caller stops waiting before its turn.
    pub async fn compute<T: Send + 'static>(
        &self,
        bytes: u64,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.compute_in(if bytes > SHORT_TURN_BYTES { Lane::Long } else { Lane::Short }, work).await
    }

    /// Likewise, for work whose bytes don't tell how long it takes.
    pub async fn compute_in<T: Send + 'static>(
        &self,
        lane: Lane,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let Some(scheduler) = &self.scheduler else { return self.blocking(work).await };
        self.simulate_thread_delay().await;
        scheduler.run(lane, work).await
    }

    /// Runs disk IO, or upkeep that no request pays for, off the async threads. Once polled, `work` may go on to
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
        self.simulate_thread_delay().await;
        if self.simulated { work() } else { joined(spawn_sized(bytes, work)).await }
    }

    /// A simulated thread is mostly prompt and now and then slow, so that tasks and crashes come between.
    async fn simulate_thread_delay(&self) {
        if !self.simulated {
            return;
        }
        _ = self.threads_are_taken.subscribe().wait_for(|are_taken| !are_taken).await;
        let draw = self.random();
        let delay_ms = if draw.is_multiple_of(16) { (draw >> 8) % 40 } else { 0 };
        match delay_ms {
            0 => tokio::task::yield_now().await,
            _ => tokio::time::sleep(std::time::Duration::from_millis(delay_ms)).await,
        }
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
