//! The storage of one replica of one shard: every change ever made to it, searchable at every
//! snapshot. The entry point is [`ShardStore`].
//!
//! [`prepare`] indexes a write into a small segment in memory, and [`ShardStore::apply`] makes it
//! visible. [`ShardStore::checkpoint`] moves the segments in memory to a file, and
//! [`ShardStore::merge_once`] merges files. [`ShardStore::view`] gives a [`View`] of any snapshot.
//! There is no write-ahead log here: after a restart, the caller applies again the writes that came
//! after [`ShardStore::durable`]. All calls are synchronous, and this crate starts no threads.
//!
//! A segment stores only changes and their numbers, and its file is never modified. That a version
//! has been replaced follows from the next change to the same id, so it is worked out again
//! whenever the shard opens. The same goes for the effect of patches on a version's attributes.
//!
//! # What a checksum covers, and when
//!
//! | data | held | checked |
//! |---|---|---|
//! | manifest, ids, numbers, attribute columns | on the heap | as it is read, at open |
//! | the rows of patches | on the heap if a file has few, and otherwise while they are needed | as it is read |
//! | codes, terms and long lists of a segment with live documents | on the heap | as it is read, at open |
//! | those of a segment with none | on the heap while old snapshots use them | as it is read |
//! | f32 vectors, stored text, short lists, positions, ids of deletes that removed nothing | mapped | each row or page, on each read |
//! | every byte of every file | | by [`ShardStore::scrub`] and by [`CheckpointImport`], past the page cache |
//!
//! A checksum is always verified on a copy of the data, never on the memory map, which could change
//! afterwards. For a vector that is being scored, the copy is the one in the CPU's registers.
//! Damage to a file therefore can't change an answer, whenever it happens. A file that is truncated
//! or becomes unreadable while it is mapped kills the process, and is reported at the next open or
//! read. Faults in the memory itself are left to the hardware.

mod copy;
mod cost;
mod deleted;
mod file_check;
mod filter;
mod folder;
mod hidden;
mod last_versions;
mod past_patches;
mod policy;
mod purge;
mod report;
mod segment;
mod selection;
mod settings;
mod shard;
mod sorted;
mod sweep;
mod tally;
mod term_counts;
mod text_cost;
mod values;
mod view;

pub use copy::{CheckpointExport, CheckpointImport};
pub use cost::{RewriteCost, memory_to_prepare};
pub use folder::{FileListing, SegmentFile};
pub use report::{TermCounter, TermHits};
pub use segment::{CommittedWrite, PreparedWrite, prepare};
pub use selection::Selection;
pub use settings::Settings;
pub use shard::{RemovalBytes, ShardStore};
pub use sorted::SortedPage;
pub use view::{SegmentView, View};
