//! The async runtime of the process, and the tasks that give free memory back to the system.

use std::time::Duration;

use anyhow::Result;
use tideline_runtime::{Memory, joined};

/// More than a node's bounded kinds of heavy work take together, so the log always finds a thread.
const BLOCKING_THREADS_A_CORE: usize = 4;
const SPARE_BLOCKING_THREADS: usize = 40;
const RETURN_MEMORY_EVERY: Duration = Duration::from_secs(5);
const RETURN_SHORT_MEMORY_EVERY: Duration = Duration::from_millis(100);

/// Runs `task` on `threads` async threads, or on one for each core.
pub fn block_on(threads: Option<usize>, task: impl Future<Output = Result<()>>) -> Result<()> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    if let Some(threads) = threads {
        builder
            .worker_threads(threads)
            .max_blocking_threads(SPARE_BLOCKING_THREADS + BLOCKING_THREADS_A_CORE * threads);
    }
    let runtime = builder.enable_all().build()?;
    runtime.spawn(return_free_memory());
    let outcome = runtime.block_on(task);
    // A merge or a copy that is under way is as safe to abandon now as in a crash.
    runtime.shutdown_background();
    outcome
}

/// The allocator gives memory back only while it is being used, so a node that falls idle after a
/// load or a start would keep what those freed.
async fn return_free_memory() {
    loop {
        tokio::time::sleep(RETURN_MEMORY_EVERY).await;
        release_free_pages().await;
    }
}

/// The allocator keeps what is freed for a second, in case it is needed again. Under a load that is hundreds of
/// megabytes, which would count against the limit and get writes refused that there is room for.
pub async fn return_memory_promptly_when_short(memory: Memory) {
    loop {
        tokio::time::sleep(RETURN_SHORT_MEMORY_EVERY).await;
        if memory.used_bytes() > memory.limit_bytes() / 5 * 3 {
            release_free_pages().await;
        }
    }
}

#[allow(unsafe_code)]
async fn release_free_pages() {
    // SAFETY: any thread may call it at any time.
    joined(tokio::task::spawn_blocking(|| unsafe { libmimalloc_sys::mi_collect(true) })).await;
}
