//! What these tests share: starting clusters, waiting for conditions, and retrying requests.

pub mod endless;
mod record;
mod serve;

use std::path::Path;
use std::time::{Duration, Instant};

pub use record::{Record, Workload};
pub use serve::{Raw, Serve};
use tempfile::TempDir;
use tideline_client::Failure;
use tideline_launcher::LocalCluster;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_tideline");
/// This is far longer than anything takes, so only a hang reaches it.
const TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The cluster comes last in the result, so that `let (_folder, cluster)` drops it before its
/// folder.
pub async fn cluster_of(nodes: usize) -> (TempDir, LocalCluster) {
    let folder = tempfile::tempdir().unwrap();
    let cluster = LocalCluster::start(Path::new(PROGRAM), folder.path(), nodes).await.unwrap();
    (folder, cluster)
}

pub async fn eventually<T, F: Future<Output = Option<T>>>(what: &str, mut probe: impl FnMut() -> F) -> T {
    let began = Instant::now();
    loop {
        if let Some(value) = probe().await {
            return value;
        }
        assert!(began.elapsed() < TIMEOUT, "gave up waiting for {what}");
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Repeats a request for as long as its failure is retryable.
pub async fn with_retries<T, F: Future<Output = Result<T, Failure>>>(
    mut send: impl FnMut() -> F,
) -> Result<T, Failure> {
    let began = Instant::now();
    loop {
        match send().await {
            Err(failure) if failure.is_retryable() => {
                assert!(began.elapsed() < TIMEOUT, "still {failure:?}")
            }
            outcome => return outcome,
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
