//! Format 1, which Tideline 0.1 wrote. Never change these types: postcard reads them by position, and
//! [`crate::stored`] then finds each field and variant of today's types by the name that it has here.

pub mod data;
pub mod log;
pub mod state;

use serde::{Deserialize, Serialize};

pub type Digest = [u8; 32];
pub type Snapshot = u64;
pub type CollectionId = u64;
pub type NodeId = u32;
pub type ShardId = u32;

#[derive(Serialize, Deserialize)]
pub struct Link {
    number: Snapshot,
    chain: Digest,
}
