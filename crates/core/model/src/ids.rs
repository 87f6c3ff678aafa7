//! The identifiers of documents, shards, nodes, collections and snapshots. Each has its own type,
//! so that they can't be confused.

use std::fmt;

use compact_str::CompactString;
use serde::{Deserialize, Serialize};

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

number! {
    /// A position in the cluster's log. It is both the number of a write and the name of the state
    /// just after that write.
    Snapshot(u64)
}
number! {
    /// The log position at which a collection was created. A collection that is dropped and created
    /// again under the same name therefore gets a new id.
    CollectionId(u64)
}
number! {
    /// Counts the forced recoveries of the log. A forced recovery may lose the newest records,
    /// after which one position can name two different things. Nodes of different lineages must
    /// therefore not work together.
    Lineage(u32)
}
number! {
    /// A node's number, from 1. It stays the same across restarts and replaced disks.
    NodeId(u32)
}

/// Names a shard within its collection. An id stands for the same documents for good.
///
/// The shards that a collection is created with are named by their indexes, from 0. Those that a split makes also
/// have, in the upper 16 bits, the number of shards that the split leads to. People are shown only the index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId(pub u32);

impl ShardId {
    const INDEX_BITS: u32 = 16;

    /// The shard with this index after a split into `shards`.
    pub fn after_split(index: u32, shards: u32) -> Self {
        assert!(index < shards && shards < 1 << Self::INDEX_BITS, "there is no shard {index} of {shards}");
        Self(shards << Self::INDEX_BITS | index)
    }

    /// The remainder that the hashes of its ids leave, when they are divided by the number of shards.
    pub fn index(self) -> u32 {
        self.0 % (1 << Self::INDEX_BITS)
    }

    /// That number of shards, if a split made this one.
    pub fn split_into(self) -> Option<u32> {
        Some(self.0 >> Self::INDEX_BITS).filter(|&shards| shards > 0)
    }

    /// The index of the shard that holds every version of the document `id`. Stored data depends on this
    /// function, so it must never change.
    pub fn index_of(id: &str, shards: u32) -> u32 {
        let hash = blake3::hash(id.as_bytes());
        let head = hash.as_bytes().first_chunk().expect("a hash has 32 bytes");
        (u64::from_le_bytes(*head) % u64::from(shards)) as u32
    }
}

impl fmt::Display for ShardId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.index().fmt(f)
    }
}

/// Only openraft's test suite needs this. It panics if the number is too large.
#[doc(hidden)]
impl From<u64> for NodeId {
    fn from(number: u64) -> Self {
        Self(number.try_into().expect("a node's number has 32 bits"))
    }
}

/// A collection's random id. Unlike a [`CollectionId`], it is not given out again by a log that has gone
/// back, or by another cluster. It is shown as 32 hex digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CollectionUid(#[serde(with = "serde_bytes")] pub [u8; 16]);

impl std::str::FromStr for CollectionUid {
    type Err = std::num::ParseIntError;

    fn from_str(digits: &str) -> Result<Self, Self::Err> {
        u128::from_str_radix(digits, 16).map(|it| Self(it.to_be_bytes()))
    }
}

impl fmt::Display for CollectionUid {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

/// A document's id. Ids are ordered by their UTF-8 bytes, and that order breaks ties between equal
/// scores.
///
/// An id of up to 24 bytes is stored inline, which matters because a deep search creates and drops
/// tens of thousands of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DocId(CompactString);

impl DocId {
    pub const MAX_BYTES: usize = 256;

    #[inline]
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// An upper bound on the id's length as a JSON string, without the quotes.
    pub fn json_bytes(&self) -> usize {
        let escaped = |byte| match byte {
            0..b' ' => r"\u0000".len(),
            b'"' | b'\\' => 2,
            _ => 1,
        };
        self.0.bytes().map(escaped).sum()
    }

    /// This document's shard in a collection that was created with so many, and has not been split. Code that
    /// serves a collection must ask it instead, by `Collection::shard_of`.
    pub fn shard(&self, shards: u32) -> ShardId {
        ShardId(ShardId::index_of(&self.0, shards))
    }
}

impl From<&str> for DocId {
    #[inline]
    fn from(id: &str) -> Self {
        Self(id.into())
    }
}

impl From<String> for DocId {
    fn from(id: String) -> Self {
        id.as_str().into()
    }
}

impl fmt::Display for DocId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
