//! The file `log/snapshot`, which holds Raft's snapshot of the state machine.
//!
//! It is one [`frame`] with two stored values: Raft's metadata, and then the [`Contents`]. The metadata can
//! be read without decoding the contents, which may be large.

use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tideline_codec::stored::{self, Stored};
use tideline_codec::v1;
use tideline_state::{ClusterState, IdempotencyTable};

use crate::frame;
use crate::types::{RaftSnapshot, SnapshotMeta};

/// Wraps openraft's metadata, so that this crate can implement [`Stored`] for it.
#[derive(Deserialize)]
struct Head(SnapshotMeta);

impl Stored for Head {
    type V1 = v1::log::SnapshotMeta;
}

/// The result of applying all commands up to the snapshot.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Contents {
    #[serde(rename = "ledger")]
    pub cluster_state: ClusterState,
    pub keys: IdempotencyTable,
}

impl Stored for Contents {
    type V1 = v1::log::State;
}

pub fn seal(meta: &SnapshotMeta, contents: &Contents) -> Vec<u8> {
    // The parts are freed before the payload is copied once more.
    let payload = [stored::encode(meta), stored::encode(contents)].concat();
    frame::seal(0, &payload)
}

/// Checks the file and reads its metadata. Returns `None` if it is damaged.
pub fn open_raft_snapshot(file: Bytes) -> Option<RaftSnapshot> {
    let (Head(meta), _) = stored::decode_first(frame::open(0, &file)?.0).ok()?;
    Some(RaftSnapshot { meta, snapshot: file })
}

pub fn read_contents(file: &[u8]) -> io::Result<Contents> {
    let (payload, _) =
        frame::open(0, file).ok_or_else(|| io::Error::other("the log's snapshot is damaged"))?;
    stored::decode_first::<Head>(payload)
        .and_then(|(_, contents)| stored::decode(contents))
        .map_err(|error| io::Error::other(format!("the log's snapshot can't be decoded: {error}")))
}
