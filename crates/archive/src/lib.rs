//! Archives: a collection's whole history, in a folder or on S3, in a form that outlives this program.
//!
//! [`backup`] and [`restore`] work on a live cluster through its HTTP API. [`verify`] needs none.
//! The format is in `format`, and `docs/reruns.md` says what each of them proves.

mod backup;
mod format;
mod restore;
mod store;
mod verdict;
mod verify;

use std::time::Duration;

pub use backup::{Copied, backup};
pub use restore::restore;
pub use store::Archive;
pub use verdict::Verdict;
pub use verify::verify;

const ATTEMPTS: u32 = 40;
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// Repeats a request for about a minute, which outlasts an election or a node's restart.
async fn insist<T, F>(send: impl Fn() -> F) -> tideline_client::Result<T>
where
    F: Future<Output = tideline_client::Result<T>>,
{
    let mut pause = FIRST_PAUSE;
    for _ in 1..ATTEMPTS {
        match send().await {
            Err(failure) if failure.is_retryable() => tracing::debug!(%failure, "trying again"),
            outcome => return outcome,
        }
        tokio::time::sleep(pause).await;
        pause = LONGEST_PAUSE.min(2 * pause);
    }
    send().await
}
