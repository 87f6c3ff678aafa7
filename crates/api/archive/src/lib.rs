//! Archives: a collection's whole history, in a folder or on S3, in a form that outlives this program.
//!
//! [`backup`] and [`restore`] work on a live cluster through its HTTP API. [`verify`] needs none.
//! The format is in `format`, and `docs/guides/reruns.md` says what each of them proves.

mod backup;
mod format;
mod replay;
mod restore;
mod store;
mod verdict;
mod verify;

pub use backup::{BackupSummary, backup};
pub use restore::restore;
pub use store::Archive;
pub use verdict::Verdict;
pub use verify::verify;

const ATTEMPTS: usize = 40;

/// Repeats a request for about a minute, which outlasts an election or a node's restart.
pub async fn with_retries<T, F>(send: impl Fn() -> F) -> tideline_client::Result<T>
where
    F: Future<Output = tideline_client::Result<T>>,
{
    tideline_client::retry(|_| send(), |failures, _| failures < ATTEMPTS).await
}
