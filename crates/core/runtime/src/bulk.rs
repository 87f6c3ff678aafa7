//! Low-priority threads for bulk work, so that checkpoints and merges don't take the cores that searches need.

use std::ops::Deref;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use tideline_scheduler::{
    Chore, SpareTime, give_way, lower_thread_priority, release_heap, release_heap_if_asked,
};
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;

/// Work on at least this many bytes counts as bulk. Smaller work ends before its priority could matter, and
/// someone may be waiting for it.
pub const BULK_BYTES: u64 = 1 << 20;
/// When there has been no search for this long, bulk work may use every core again.
const SEARCHING_SECONDS: u64 = 2;
/// tokio ends a thread that has been idle for ten seconds.
const KEEP_THREAD_EVERY: Duration = Duration::from_secs(4);

static STARTED: LazyLock<Instant> = LazyLock::new(Instant::now);
/// Until when bulk work is kept to a few cores, in seconds since `STARTED`.
static SEARCHING_UNTIL: AtomicU64 = AtomicU64::new(0);

/// A separate runtime, of which only the pool for blocking work is used. A thread may lower its priority but
/// not raise it again, so bulk work can't borrow the ordinary blocking threads.
static POOL: LazyLock<Runtime> = LazyLock::new(|| {
    let pool =
        Builder::new_current_thread().thread_name("bulk").on_thread_start(lower_thread_priority).build();
    pool.expect("a runtime without drivers needs nothing of the system")
});

/// Starts a thread for bulk work and keeps it, so that the work goes on if the system later refuses threads.
/// It must be called once, inside the async runtime.
pub fn keep_a_bulk_thread() {
    // tokio panics if it is refused a thread for a pool that has none, and otherwise lets the work wait. The
    // working thread can still end while the process is paused, so another one never does.
    POOL.spawn_blocking(|| {
        loop {
            std::thread::park();
        }
    });
    POOL.spawn_blocking(|| ());
    tokio::spawn(async {
        loop {
            tokio::time::sleep(KEEP_THREAD_EVERY).await;
            POOL.spawn_blocking(|| ());
        }
    });
}

/// Says that searches are running. Bulk work that begins in the next two seconds then keeps off most cores.
pub fn expect_searches() {
    SEARCHING_UNTIL.store(STARTED.elapsed().as_secs() + SEARCHING_SECONDS, Relaxed);
}

pub(crate) fn are_searches_expected() -> bool {
    STARTED.elapsed().as_secs() < SEARCHING_UNTIL.load(Relaxed)
}

/// Which of the process's cores some bulk work may use while there are searches.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Cores {
    /// Linux regards a core that runs a low-priority thread as busy, and would queue searches behind each other on
    /// the remaining cores. So this is for work that may come on many threads, or that can't pause.
    Quarter,
    Any,
}

#[cfg(not(target_os = "linux"))]
fn choose_cores(_: Cores) -> std::io::Result<()> {
    Ok(())
}

#[cfg(target_os = "linux")]
fn choose_cores(allowed: Cores) -> std::io::Result<()> {
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

    let mut cores = sched_getaffinity(Some(rustix::process::getpid()))?;
    if allowed == Cores::Quarter && are_searches_expected() {
        let all: Vec<_> = (0..CpuSet::MAX_CPU).filter(|core| cores.is_set(*core)).collect();
        let quarter = all.len().div_ceil(4);
        // Several nodes may share a machine, so the process id decides which quarter this one takes.
        let first = std::process::id() as usize % 4 * quarter;
        cores.clear();
        all.iter().cycle().skip(first).take(quarter).for_each(|core| cores.set(*core));
    }
    Ok(sched_setaffinity(None, &cores)?)
}

/// Like tokio's `spawn_blocking`, but work on at least [`BULK_BYTES`] runs on a low-priority thread.
pub fn spawn_sized<T: Send + 'static>(
    bytes: u64,
    work: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    spawn_on(Cores::Quarter, bytes, work)
}

/// See [`crate::Env::in_spare_time`].
pub(crate) fn spawn_in_spare_time<T: Send + 'static>(
    spare_time: Arc<SpareTime>,
    chore: Chore,
    bytes: u64,
    work: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    if bytes < BULK_BYTES {
        return spawn_sized(bytes, work);
    }
    spawn_on(if chore == Chore::Split { Cores::Any } else { Cores::Quarter }, bytes, move || {
        // Without this first call, the time for which the thread has been idle would count as the work's pause.
        give_way();
        (spare_time.run(chore, work), give_way()).0
    })
}

fn spawn_on<T: Send + 'static>(
    cores: Cores,
    bytes: u64,
    work: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    if bytes < BULK_BYTES {
        return tokio::task::spawn_blocking(move || (work(), release_heap_if_asked()).0);
    }
    POOL.spawn_blocking(move || {
        let _ = choose_cores(cores);
        // This pool has a thread for each piece of work at its busiest, and then uses them in turn.
        (work(), release_heap()).0
    })
}

/// A memory map that, if it is large, is unmapped on a low-priority thread when it is dropped.
///
/// Unmapping a buffer or a deleted file frees all its pages, which takes time, and the last holder of the map
/// may be a search.
pub(crate) struct DeferredUnmap<M: Deref<Target = [u8]> + Send + 'static>(pub Option<M>);

impl<M: Deref<Target = [u8]> + Send> AsRef<[u8]> for DeferredUnmap<M> {
    fn as_ref(&self) -> &[u8] {
        self.0.as_deref().unwrap_or_default()
    }
}

impl<M: Deref<Target = [u8]> + Send> Drop for DeferredUnmap<M> {
    fn drop(&mut self) {
        if let Some(map) = self.0.take_if(|map| map.len() as u64 >= BULK_BYTES) {
            spawn_sized(BULK_BYTES, || drop(map));
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
pub(crate) mod tests {
    use super::*;

    /// Searches are expected at least until this is dropped.
    pub fn search_for_good() -> tokio::sync::MutexGuard<'static, ()> {
        static TURN: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
        let turn = futures::executor::block_on(TURN.lock());
        SEARCHING_UNTIL.store(u64::MAX, Relaxed);
        turn
    }

    #[tokio::test]
    async fn bulk_work_keeps_to_a_quarter_of_the_cores_only_while_there_are_searches() {
        let count = || rustix::thread::sched_getaffinity(None).unwrap().count();
        let _searching = search_for_good();
        assert_eq!(spawn_sized(BULK_BYTES, count).await.unwrap(), count().div_ceil(4));
        assert_eq!(spawn_sized(BULK_BYTES - 1, count).await.unwrap(), count());
        assert_eq!(
            spawn_in_spare_time(Arc::default(), Chore::Split, BULK_BYTES, count).await.unwrap(),
            count()
        );
        SEARCHING_UNTIL.store(0, Relaxed);
        assert_eq!(spawn_sized(BULK_BYTES, count).await.unwrap(), count());
    }
}
