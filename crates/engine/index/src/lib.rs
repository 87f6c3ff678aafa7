//! The storage of one replica of one shard: every change ever made to it, searchable at every
//! snapshot. The entry point is [`ShardStore`].
//!
//! [`prepare`] indexes a write into a small segment in memory, and [`ShardStore::apply`] makes it
//! visible. [`ShardStore::checkpoint`] moves the segments in memory to a file, and
//! [`ShardStore::merge_once`] merges files. [`ShardStore::view`] gives a [`View`] of any snapshot.
//! There is no write-ahead log here: after a restart, the caller applies again the writes that came
//! after [`ShardStore::durable`]. All calls are synchronous.
//!
//! A segment's file is never modified. It records which of its versions had been replaced when it was written.
//! Later replacements follow from the next change to the same id, and are worked out again whenever the shard
//! opens. The same goes for the effect of patches on a version's attributes, as far as no saved log has it.
//!
//! # What a checksum covers, and when
//!
//! | data | held | checked |
//! |---|---|---|
//! | the manifest, and each file's directory and summary | on the heap | as it is read, at open |
//! | saved logs of patches | on the heap | as it is read, at open; a damaged one is made again |
//! | ids, numbers, codes, terms and long lists of a segment with live documents | on the heap | as it is read, at open |
//! | those of a segment with none | on the heap while old snapshots use them | as it is read |
//! | an attribute's column | on the heap once it has been used | as it is read |
//! | f32 vectors, stored text, short lists, positions, digests, deletes, purges and patches | in the file | each page, on each read |
//! | every byte of every segment | | by [`ShardStore::scrub`] and by [`CheckpointImport`], past the page cache |
//!
//! A checksum is always verified on a copy of the data, never on the page cache, which could change
//! afterwards. For a vector that is being scored, the copy is the one in the CPU's registers.
//! Damage to a file therefore can't change an answer, whenever it happens. Faults in the memory itself are
//! left to the hardware.

mod census;
mod copy;
mod cost;
mod deleted;
mod documents;
mod file_check;
mod filter;
mod folder;
mod from_version_7;
mod hidden;
mod history;
mod history_files;
mod kin;
mod last_versions;
mod missing;
mod policy;
mod purge;
mod purged_mail;
mod report;
mod revisions;
mod scopes;
mod segment;
mod selection;
mod settings;
mod shard;
mod sightings;
mod sorted;
mod superseded;
mod sweep;
mod tally;
mod text_cost;
mod values;
mod view;

pub use copy::{CheckpointExport, CheckpointImport};
pub use cost::{RewriteCost, memory_to_prepare};
pub use folder::{FileListing, MANIFEST, Progress, SavedLog, SavedLogs, SegmentFile};
pub use history_files::HistoryFile;
pub use kin::ErasedKin;
pub use report::{TermCounter, TermHits};
pub use segment::{Cluster, CommittedWrite, CopySet, CopySets, Dots, Outlook, PreparedWrite, prepare};
pub use selection::{Selection, Sieve};
pub use settings::Settings;
pub use shard::{Division, HistoryEnd, RemovalBytes, ShardStore};
pub use sorted::SortedPage;
pub use tideline_container::Format;
pub use view::{SegmentView, View};
