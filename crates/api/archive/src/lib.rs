//! Archives, which hold a collection's whole history in a folder or on S3, in a format that is
//! meant to outlive this program.
//!
//! [`backup`] and [`restore`] work on a live cluster, through its HTTP API. [`verify`] checks a
//! receipt against an archive, and needs no cluster. `manifest.rs` describes the files, and
//! `docs/guides/reruns.md` explains what each operation proves.

mod access;
mod allowed;
mod backup;
mod batch;
mod binary;
mod block;
mod check;
mod closing;
mod copier;
mod copy;
mod draft;
mod dropped;
mod earlier;
mod encryption;
mod ending;
mod fill;
mod folder;
mod follow;
mod from_version_7;
mod headroom;
mod inheritance;
mod keys;
mod manifest;
mod merge;
mod multipart;
mod names;
mod outdated;
mod ownership;
mod partition;
mod plan;
mod promotion;
mod purge_pause;
mod reader;
mod reading_key;
mod record;
mod refill;
mod renewal;
mod restore;
mod root;
mod s3;
mod sequel;
mod series;
mod shelf;
mod spill;
mod standing;
mod store;
mod succession;
mod take;
mod trust;
mod verify;
mod versions;
pub mod wire;

pub use access::{AccessBackup, AccessSaved, AccessTaken, restore_access};
pub use allowed::AllowedArchives;
pub use anyhow::Error;
pub use backup::{BackupOptions, BackupSummary, NotErased, backup};
pub use binary::{Input, Output};
pub use block::{Block, ChainHead, EncodedBlocks, Head, WriteHeads};
pub use check::Damaged;
pub use closing::{Closed, close, open};
pub use copy::RunWriter;
pub use dropped::{require_purges_of_dropped, undone_purge};
pub use encryption::{Identities, Recipients};
pub use ending::{Endings, dropped_names};
pub use follow::{Followed, FollowedAccess, SecondSite};
pub use keys::KeyCounts;
pub use manifest::Manifest;
pub use merge::CheckedWrite;
pub use partition::Partition;
pub use plan::{Progress, with_retries};
pub use promotion::{Enlisted, TakenOver, left_from_drills, promote};
pub use reader::{Reader, RunSummary, Unchecked};
pub use refill::restore_lost_shard;
pub use renewal::renew;
pub use restore::{RestoreSummary, restore, restore_ending};
pub use root::{ArchiveRequest, KnownArchives};
pub use standing::{Yielded, take_archive_over};
pub use store::{Archive, COLLECTIONS_AT_ONCE, is_of_store, normalized};
pub use take::RestoreOptions;
pub use trust::{Trust, agrees_with};
pub use verify::verify;
