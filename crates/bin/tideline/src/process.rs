//! What every subcommand needs of its process: a log, a runtime, and a way to end.

use std::io::IsTerminal;
use std::time::Duration;

use anyhow::Result;
use tideline_runtime::{Memory, joined};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

/// More than a node's bounded kinds of heavy work take together, so the log always finds a thread.
const BLOCKING_THREADS_A_CORE: usize = 4;
const SPARE_BLOCKING_THREADS: usize = 40;
const DEFAULT_LOG_LEVELS: &str = "info,openraft=off";
const RETURN_MEMORY_EVERY: Duration = Duration::from_secs(5);
const RETURN_SHORT_MEMORY_EVERY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

pub fn prepare(format: LogFormat) {
    abort_on_panic();
    _ = tideline_transport::tls::cryptography().install_default();
    tideline_launcher::raise_open_file_limit();
    let levels = EnvFilter::try_from_env("TIDELINE_LOG").unwrap_or_else(|_| DEFAULT_LOG_LEVELS.into());
    // By default a line that can't be written, as on a full disk, is reported with a panicking print.
    let log = tracing_subscriber::fmt().log_internal_errors(false);
    let log = log.with_env_filter(levels).with_writer(std::io::stderr);
    match format {
        LogFormat::Text => log.with_ansi(std::io::stderr().is_terminal()).init(),
        LogFormat::Json => log.json().flatten_event(true).with_span_list(false).init(),
    }
}

/// A panic is a broken invariant. The cluster is built to outlive a dead node, but not one that
/// goes on answering with one of its tasks gone.
fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
}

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

/// Catches SIGINT and SIGTERM from this call on. The future ends at the first of them.
pub fn stop_signal() -> Result<impl Future<Output = ()> + Send + 'static> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}
