//! What a node needs from its machine: a disk, memory, threads to block on, and random numbers.
//!
//! Cluster code reaches all of these only through [`Env`], and measures time only through `tokio::time`.
//! That is what allows the simulation to run the same code on one thread, and to replay a run exactly from its seed.

mod account;
mod bulk;
mod disk;
mod failures;
mod maps;
mod memory;
mod memory_disk;
mod pages;
mod pools;
mod reading;
mod real_disk;
mod recent_searches;
mod recycling;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
pub use tideline_scheduler::Chore;
use tideline_scheduler::{Lane, RequestContext, Scheduler, SpareTime};
use tokio::sync::watch;

pub use account::{ByteAccount, Charge};
pub use bulk::{BULK_BYTES, expect_searches, keep_a_bulk_thread, spawn_sized};
pub use disk::{Disk, File, is_shortage};
pub use failures::Failures;
pub use maps::{Maps, SMALL_FILE_BYTES};
pub use memory::{Memory, available_memory_bytes};
pub use memory_disk::{DiskFault, MemoryDisk};
pub use pages::{aligned_bytes, prefer_huge_pages, prefer_huge_pages_for_heap};
pub use pools::Purpose;
pub use reading::{
    DiskReads, FileRange, OpenFile, SimulatedCache, read_in_passing, read_many, read_many_here,
    with_neighbours,
};
pub use real_disk::RealDisk;
pub use recent_searches::{RecentSearches, SearchSummary};
pub use recycling::{Recycling, free_recycled_blocks, stop_recycling};
pub use tideline_scheduler::give_way;

/// Work on more bytes than this may outlast a short turn of the scheduler, so it goes in the long lane.
const SHORT_TURN_BYTES: u64 = 256 << 10;

/// One node's environment, which is either the real machine or a simulated one. Clones share everything.
#[derive(Clone)]
pub struct Env {
    pub disk: Arc<dyn Disk>,
    /// The node's account of memory. It has no limit until one is set.
    pub memory: Memory,
    /// What splits and merges owe the requests. See [`Self::in_spare_time`].
    pub spare_time: Arc<SpareTime>,
    /// Where background tasks report their errors.
    pub failures: Failures,
    /// The searches that the node has answered lately.
    pub recent_searches: RecentSearches,
    rng: Arc<Mutex<ChaCha8Rng>>,
    /// Runs the CPU work of requests. Without one, that work runs on the threads for blocking work.
    scheduler: Option<Scheduler>,
    simulated: bool,
    /// While this is true, simulated work waits as if every thread were busy.
    threads_are_taken: Arc<watch::Sender<bool>>,
    threads_are_prompt: Arc<AtomicBool>,
}

impl Env {
    /// The real machine, with the folder `data` as the root of the disk.
    pub fn real(data: impl Into<PathBuf>) -> std::io::Result<Self> {
        Ok(Self::new(Arc::new(RealDisk::open(data.into())?), ChaCha8Rng::from_os_rng(), false))
    }

    /// An environment that starts no threads, and derives all its random numbers from `seed`.
    pub fn simulated(disk: Arc<dyn Disk>, seed: u64) -> Self {
        Self::new(disk, ChaCha8Rng::seed_from_u64(seed), true)
    }

    fn new(disk: Arc<dyn Disk>, rng: ChaCha8Rng, simulated: bool) -> Self {
        let rng = Arc::new(Mutex::new(rng));
        Self {
            disk,
            memory: Memory::default(),
            spare_time: Arc::default(),
            failures: Failures::default(),
            recent_searches: RecentSearches::default(),
            rng,
            scheduler: None,
            simulated,
            threads_are_taken: Arc::default(),
            threads_are_prompt: Arc::default(),
        }
    }

    pub fn with_scheduler(self, scheduler: Scheduler) -> Self {
        Self { scheduler: Some(scheduler), ..self }
    }

    /// Simulates that every thread is busy, or that they are free again. Work waits while they are busy.
    pub fn take_threads(&self, are_taken: bool) {
        self.threads_are_taken.send_replace(are_taken);
    }

    /// Ends the delay of up to 39 ms that one call in 16 of simulated work has. It is for tests of shorter times.
    pub fn make_threads_prompt(&self) {
        self.threads_are_prompt.store(true, Relaxed);
    }

    pub fn random(&self) -> u64 {
        self.rng.lock().next_u64()
    }

    /// For how long the mean async thread has been at work or waiting for a core. Simulated work takes no time.
    pub fn async_busy_time(&self) -> std::time::Duration {
        let metrics = tokio::runtime::Handle::current().metrics();
        let threads = if self.simulated { 0 } else { metrics.num_workers() };
        (0..threads).map(|thread| metrics.worker_total_busy_duration(thread) / threads as u32).sum()
    }

    /// Runs CPU work on about `bytes` bytes as one turn of the scheduler, and charges the current request for
    /// it. The work is skipped if the caller stops waiting before its turn comes.
    pub async fn compute<T: Send + 'static>(
        &self,
        bytes: u64,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.compute_in(if bytes > SHORT_TURN_BYTES { Lane::Long } else { Lane::Short }, work).await
    }

    /// Like [`Self::compute`], for work whose duration can't be told from a number of bytes.
    pub async fn compute_in<T: Send + 'static>(
        &self,
        lane: Lane,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let Some(scheduler) = &self.scheduler else { return self.blocking(work).await };
        self.simulate_thread_delay().await;
        scheduler.run(lane, work).await
    }

    /// Like [`Self::compute`], for short work that waits for [`read_many`]. No thread is held meanwhile.
    pub async fn compute_parking<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> T {
        self.simulate_thread_delay().await;
        let Some(scheduler) = &self.scheduler else { return work.await };
        scheduler.run_parking(Lane::Short, work).await
    }

    /// Like [`Self::blocking`], but charges these requests for the work. See [`Scheduler::run_for`].
    pub async fn blocking_for<T: Send + 'static>(
        &self,
        requests: Vec<Arc<RequestContext>>,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let Some(scheduler) = self.scheduler.clone() else { return self.blocking(work).await };
        self.blocking(move || scheduler.run_for(&requests, work)).await
    }

    /// Runs disk IO, or maintenance that no request pays for, off the async threads. Once this future has
    /// been polled, `work` may run to its end even if the caller stops waiting.
    pub async fn blocking<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.blocking_on(0, work).await
    }

    /// Like [`Self::blocking`], for work on about `bytes` bytes. Large work runs at a lower priority than searches.
    pub async fn blocking_on<T: Send + 'static>(
        &self,
        bytes: u64,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.simulate_thread_delay().await;
        if self.simulated { work() } else { joined(spawn_sized(bytes, work)).await }
    }

    /// Like [`Self::blocking_on`], for work that should take the time that requests leave, and hardly more. It
    /// must be short, or call [`give_way`] often.
    pub async fn in_spare_time<T: Send + 'static>(
        &self,
        chore: Chore,
        bytes: u64,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.simulate_thread_delay().await;
        if self.simulated {
            work()
        } else {
            joined(bulk::spawn_in_spare_time(self.spare_time.clone(), chore, bytes, work)).await
        }
    }

    /// Whether searches are running, and would miss any memory that other work takes from the page cache.
    pub fn is_cache_scarce(&self) -> bool {
        !self.simulated && reading::is_cache_scarce()
    }

    /// Makes simulated work start promptly most of the time and late now and then, as on a real thread pool.
    /// That gives other tasks, and crashes, the chance to come in between.
    async fn simulate_thread_delay(&self) {
        if !self.simulated {
            return;
        }
        _ = self.threads_are_taken.subscribe().wait_for(|are_taken| !are_taken).await;
        let draw = self.random();
        let is_late = draw.is_multiple_of(16) && !self.threads_are_prompt.load(Relaxed);
        let delay_ms = if is_late { (draw >> 8) % 40 } else { 0 };
        match delay_ms {
            0 => tokio::task::yield_now().await,
            _ => tokio::time::sleep(std::time::Duration::from_millis(delay_ms)).await,
        }
    }
}

/// The user and system time of all this process's threads.
pub fn process_cpu_time() -> std::time::Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

/// Waits for a task that nobody aborts, and returns its result. If the task panicked, so does the caller.
pub async fn joined<T>(task: tokio::task::JoinHandle<T>) -> T {
    match task.await {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down and is about to drop this task too.
        Err(_) => std::future::pending().await,
    }
}
