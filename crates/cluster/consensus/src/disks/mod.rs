//! What a node's two disks say about themselves, and what the node does about it.
//!
//! The *data disk* holds the log and the replicas, and may come back empty, old or mixed up with another. The *marks*
//! lie outside it, and show when that has happened. Each disk has one record:
//!
//! | record | file | what it says |
//! |---|---|---|
//! | [`DataRecord`] | `identity` | The node and the cluster that the data belongs to. |
//! | | `log/` | Where the log ends, and how it was founded. |
//! | | `followed`, `parts/` | Which history of the log the replicas come from, and its newest commits. |
//! | [`MarksRecord`] | `founded` | That the cluster exists, and its last change of voters. |
//! | | `seen` | How far the node has seen the log committed. |
//! | | `held` | Where the node's own log ended. |
//!
//! [`judge`] maps the records, and what the node has heard from its cluster, to a [`DiskVerdict`]. `marking` keeps the
//! marks up to date.

mod check;
mod cluster_record;
mod data;
mod log_end;
mod marks;
mod verdict;

use std::io;

use serde::Serialize;
use tideline_codec::stored::{Stored, decode, encode};
use tideline_runtime::Disk;

pub(crate) use check::DiskCheck;
pub use cluster_record::ClusterRecord;
pub use data::{DataRecord, Followed, Identity, LogRecord, ReplicasRecord, Settled};
pub(crate) use marks::Marks;
pub use marks::{Mark, MarksRecord};
pub use verdict::{DiskVerdict, Heard, Refusal, judge};

use crate::frame;

/// The value in a file of one [`frame`], unless the file is damaged.
fn value_in<T: Stored>(file: &[u8]) -> Option<T> {
    decode(frame::open(0, file)?.0).ok()
}

fn write_value(disk: &dyn Disk, path: &str, value: &impl Serialize) -> io::Result<()> {
    disk.replace(path, &frame::seal(0, &encode(value)))
}
