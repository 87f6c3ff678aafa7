//! One shard's storage: every change ever made to it, searchable at every snapshot.
//!
//! A write is [`prepare`]d into a small segment in memory and made visible by [`ShardStore::apply`].
//! [`ShardStore::checkpoint`] moves what is in memory to one file, and [`ShardStore::merge_once`] joins files.
//! There is no write-ahead log: after a restart the caller applies again whatever came after
//! [`ShardStore::durable`]. Everything is synchronous, and nothing here starts a thread.
//!
//! Segments hold only changes and their numbers. That a version was removed follows from the next
//! change to its id, so it is worked out when the shard opens and no file is ever amended. The same goes
//! for what patches have made of a version's attributes.
//!
//! # What a checksum covers, and when
//!
//! | data | held | checked |
//! |---|---|---|
//! | manifest, ids, numbers, attribute columns, patches | on the heap | as it is read, at open |
//! | codes, terms and long lists of a segment with live documents | on the heap | as it is read, at open |
//! | those of a segment with none | on the heap while old snapshots use them | as it is read |
//! | f32 vectors, stored text, short lists, positions | mapped | each row or page, on each read |
//! | every byte of every file | | by [`ShardStore::scrub`] and by [`CheckpointImport`], past the page cache |
//!
//! What is checked is always a copy, never the map; for a vector that is scored, a copy in registers.
//! So damage to a file cannot change an answer, whenever it happens. A file that is cut short or
//! unreadable while it is mapped kills the process, and is reported at the next open or read. Faults of
//! the memory itself are left to the hardware.

mod bases;
mod copy;
mod cost;
mod filter;
mod folder;
mod history;
mod patched;
mod policy;
mod purge;
mod report;
mod rewrite;
mod scrub;
mod segment;
mod selection;
mod settings;
mod shard;
mod sorted;
mod tally;
mod values;
mod view;

pub use bases::Bases;
pub use copy::{CheckpointExport, CheckpointImport};
pub use cost::{RewriteCost, memory_to_prepare};
pub use folder::{FileListing, SegmentFile};
pub use report::{TermCounter, TermHits};
pub use segment::{CommittedWrite, PreparedWrite, prepare};
pub use selection::Selection;
pub use settings::Settings;
pub use shard::ShardStore;
pub use sorted::SortedPage;
pub use view::{SegmentView, View};
