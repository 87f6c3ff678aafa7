//! The async runtime of the process, and the tasks that look after its memory.

use std::mem::ManuallyDrop;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tideline_node::Node;
use tideline_runtime::{Memory, free_recycled_blocks, joined, prefer_huge_pages_for_heap, stop_recycling};
use tideline_scheduler::{ask_to_release_heaps, release_heap_if_asked, release_heaps_with};
use tokio::runtime::Runtime;

/// The blocking pool has more threads than all of a node's bounded kinds of heavy work can use
/// together, so the log always finds a free one.
const BLOCKING_THREADS_A_CORE: usize = 4;
const SPARE_BLOCKING_THREADS: usize = 40;
/// An async thread takes every so many of its tasks from the queue that all share, which holds new connections, finished
/// scans and its own overflow. By default those get a small part of its time, and in an overload wait for seconds.
const SHARED_QUEUE_EVERY: u32 = 2;
const RETURN_MEMORY_EVERY: Duration = Duration::from_secs(5);
const RETURN_SHORT_MEMORY_EVERY: Duration = Duration::from_millis(100);
/// Up to this limit, what a node frees within a second can be more than all that it keeps in reserve.
const SMALL_LIMIT_BYTES: u64 = 256 << 20;
/// Under a limit of at least the first, the heap has huge pages for this fraction of the limit, and at most the second.
const HUGE_HEAP_DIVISOR: u64 = 32;
const LEAST_LIMIT_FOR_HUGE_HEAP_BYTES: u64 = 2 << 30;
const MOST_HUGE_HEAP_BYTES: u64 = 256 << 20;

/// Like [`block_on`], for a node. If its limit is small, the allocator returns each page as soon as it is free.
/// It would otherwise keep the page for a second, and no reservation covers that.
#[allow(unsafe_code)]
pub fn block_on_within(
    threads: usize,
    limit_bytes: u64,
    task: impl Future<Output = Result<()>>,
) -> Result<()> {
    if limit_bytes <= SMALL_LIMIT_BYTES {
        stop_recycling();
        // Without a delay, the allocator no longer looks for pages that were waiting.
        release_free_pages_now();
        // SAFETY: no other thread may use the allocator meanwhile, and none has been started yet.
        unsafe { libmimalloc_sys::mi_option_set(libmimalloc_sys::mi_option_purge_delay, 0) }
    }
    if limit_bytes >= LEAST_LIMIT_FOR_HUGE_HEAP_BYTES {
        prefer_huge_pages_for_heap((limit_bytes / HUGE_HEAP_DIVISOR).min(MOST_HUGE_HEAP_BYTES) as usize);
    }
    // The scheduler's threads use the runtime's timers until the process ends, and one that is shut down panics.
    // What is still in progress then is abandoned as safely as in a crash.
    ManuallyDrop::new(start_runtime(Some(threads))?).block_on(task)
}

/// Runs `task` on `threads` async threads, or on one for each core.
pub fn block_on(threads: Option<usize>, task: impl Future<Output = Result<()>>) -> Result<()> {
    let runtime = start_runtime(threads)?;
    let outcome = runtime.block_on(task);
    // A command's end must not wait for blocking work, such as a read of its input.
    runtime.shutdown_background();
    outcome
}

fn start_runtime(threads: Option<usize>) -> Result<Runtime> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    if let Some(threads) = threads {
        builder
            .worker_threads(threads)
            .max_blocking_threads(SPARE_BLOCKING_THREADS + BLOCKING_THREADS_A_CORE * threads);
    }
    builder.global_queue_interval(SHARED_QUEUE_EVERY).on_thread_park(release_heap_if_asked);
    let runtime = builder.enable_all().build()?;
    runtime.spawn(return_free_memory());
    release_heaps_with(release_pages_of_this_thread);
    Ok(runtime)
}

/// Returns free memory to the system periodically. The allocator does that only while it is in use,
/// so a node that goes idle after a load or a start would otherwise keep it.
async fn return_free_memory() {
    loop {
        tokio::time::sleep(RETURN_MEMORY_EVERY).await;
        release_free_pages().await;
    }
}

/// Returns free memory quickly while the node is near its limit. The allocator keeps freed memory
/// for a second in case it is needed again. During a load that is hundreds of megabytes, which
/// would count against the limit and make the node refuse writes that it has room for.
pub async fn return_memory_promptly_when_short(memory: Memory) {
    loop {
        tokio::time::sleep(RETURN_SHORT_MEMORY_EVERY).await;
        if memory.needed_bytes() > memory.limit_bytes() / 5 * 3 {
            release_free_pages().await;
        }
    }
}

/// Charges the cluster state's window of recent ids. Measuring the process counts it against writes in any case, but
/// only a charge takes it out of the room for clients.
pub async fn keep_charging_recent_ids(node: Arc<Node>) {
    let (mut changes, mut charge) = (node.log.changes(), node.env.memory.charge(0));
    loop {
        charge.resize(changes.borrow_and_update().recent_id_bytes());
        if changes.changed().await.is_err() {
            return;
        }
    }
}

/// Hands all pages of this thread's heap to the allocator. Any thread can then fill them, and whichever frees a page's
/// last block frees the page.
#[allow(unsafe_code)]
fn release_pages_of_this_thread() {
    free_recycled_blocks();
    // SAFETY: it is this thread's own heap, and the thread is not within the allocator.
    unsafe { libmimalloc_sys::mi_theap_quiescent_abandon(libmimalloc_sys::mi_theap_get_default()) }
}

async fn release_free_pages() {
    joined(tokio::task::spawn_blocking(release_free_pages_now)).await;
}

#[allow(unsafe_code)]
pub fn release_free_pages_now() {
    ask_to_release_heaps();
    free_recycled_blocks();
    // SAFETY: `mi_collect` has no preconditions, and any thread may call it at any time.
    unsafe { libmimalloc_sys::mi_collect(true) }
}

#[cfg(test)]
mod tests {
    use tokio::runtime::Handle;

    use super::*;

    #[cfg(target_os = "linux")]
    #[test]
    fn idle_bulk_threads_keep_no_memory_that_others_have_freed() {
        const THREADS: usize = 48;
        let used_mib = || {
            let status = std::fs::read_to_string("/proc/self/status").unwrap();
            let kib = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
            kib.trim_end_matches("kB").trim().parse::<usize>().unwrap() >> 10
        };
        let (before_mib, all_run) = (used_mib(), Arc::new(std::sync::Barrier::new(THREADS)));
        let decode = |_| {
            let all_run = all_run.clone();
            let blocks = move || (all_run.wait(), Vec::from_iter((10..80).map(|kib| vec![1u8; kib << 10]))).1;
            joined(tideline_runtime::spawn_sized(tideline_runtime::BULK_BYTES, blocks))
        };
        let work = async {
            drop(futures::future::join_all((0..THREADS).map(decode)).await);
            release_free_pages_now();
            let kept_mib = used_mib().saturating_sub(before_mib);
            assert!(kept_mib < THREADS, "{kept_mib} MiB are kept of the 3 that each thread took");
            Ok(())
        };
        block_on(Some(1), work).unwrap();
    }

    #[test]
    fn a_scan_can_wait_for_a_timer_after_its_node_has_stopped() {
        let mut handle = None;
        block_on_within(1, u64::MAX, async {
            handle = Some(Handle::current());
            Ok(())
        })
        .unwrap();
        let waited = handle.unwrap().block_on(async {
            tokio::time::timeout(Duration::from_millis(200), std::future::pending::<()>()).await
        });
        assert!(waited.is_err());
    }
}
