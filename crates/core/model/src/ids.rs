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
    /// A position in the log. It is both a write's number and the name of the state after it.
    Snapshot(u64)
}
number! {
    /// The log position that created a collection, so one made again under its name is another.
    CollectionId(u64)
}
number! {
    /// Rises each time that an operator forces the log to go on, perhaps without its newest records.
    /// One position may then name two things, so nodes of different lineages must not work together.
    Lineage(u32)
}
number! {
    /// A shard's place in its collection, from 0.
    ShardId(u32)
}
number! {
    /// A node, across restarts and replaced disks. From 1.
    NodeId(u32)
}

/// A document's id. Ordered by its UTF-8 bytes, which is the order of ties.
///
/// One of up to 24 bytes needs no allocation, and a deep search makes and drops tens of thousands.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DocId(CompactString);

impl DocId {
    pub const MAX_BYTES: usize = 256;

    #[inline]
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// The most that it takes as a string of JSON, without the quotes.
    pub fn json_bytes(&self) -> usize {
        let escaped = |byte| match byte {
            0..b' ' => r"\u0000".len(),
            b'"' | b'\\' => 2,
            _ => 1,
        };
        self.0.bytes().map(escaped).sum()
    }

    /// The shard that holds every version of this document. Frozen: stored data depends on it.
    pub fn shard(&self, shards: u32) -> ShardId {
        let hash = blake3::hash(self.0.as_bytes());
        let head = hash.as_bytes().first_chunk().expect("a hash has 32 bytes");
        ShardId((u64::from_le_bytes(*head) % u64::from(shards)) as u32)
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
