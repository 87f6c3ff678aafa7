//! Archives, which hold a collection's whole history in a folder or on S3, in a format that is
//! meant to outlive this program.
//!
//! [`backup`] and [`restore`] work on a live cluster, through its HTTP API. [`verify`] checks a
//! receipt against an archive, and needs no cluster. `format.rs` describes the files, and
//! `docs/guides/reruns.md` explains what each operation proves.

mod backup;
mod binary;
mod block;
mod encryption;
mod folder;
mod format;
mod keys;
mod manifest;
mod merge;
mod partition;
mod reader;
mod restore;
mod s3;
mod spill;
mod store;
mod verify;
mod versions;

pub use backup::{BackupSummary, backup};
pub use block::{Block, ChainHead, EncodedBlocks, Head, WriteHeads};
pub use encryption::{Identities, Recipients};
pub use keys::KeyCounts;
pub use merge::CheckedWrite;
pub use partition::Partition;
pub use reader::{Reader, RunSummary};
pub use restore::{RestoreOptions, RestoreSummary, restore};
pub use store::Archive;
pub use verify::verify;

const ATTEMPTS: usize = 40;

/// Retries a request for about a minute, which is longer than an election or a node's restart
/// takes.
pub async fn with_retries<T, F>(send: impl Fn() -> F) -> tideline_client::Result<T>
where
    F: Future<Output = tideline_client::Result<T>>,
{
    tideline_client::retry(|_| send(), |failures, _| failures < ATTEMPTS).await
}
