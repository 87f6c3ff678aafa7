//! Parts: how they are made, how a node keeps them, and for how long.

mod files;
mod lease;
mod prepared;
mod store;

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tideline_ledger::{Collection, ShardKey};
use tideline_model::{Change, Digest, Error, Result, ShardId, Write};
use tideline_wire::{decode, encode};

pub use lease::Lease;
pub(crate) use prepared::PreparedCache;
pub(crate) use store::PartStore;

/// One shard's share of a write.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Part {
    pub shard: ShardKey,
    /// The hash of `bytes`.
    pub name: Digest,
    /// `(salt: u128, Vec<Change>)` in postcard. The salt is drawn for each request, so no two commits
    /// share a part, and one that has been committed and trimmed can be collected at once.
    pub bytes: Bytes,
}

/// A write, divided among the shards that it touches.
pub(crate) struct Split {
    pub digest: Digest,
    /// In the shards' order, each with the digest of its changes.
    pub parts: Vec<(Part, Digest)>,
}

impl Split {
    pub fn new(collection: &Collection, write: Write, salt: u128) -> Self {
        let mut shares = BTreeMap::<ShardId, Vec<Change>>::new();
        for change in write.changes {
            shares.entry(change.id().shard(collection.shard_count())).or_default().push(change);
        }
        let (mut parts, mut all_digests) = (Vec::new(), Vec::new());
        for (shard, changes) in shares {
            let digests: Vec<Digest> = changes.iter().map(Change::digest).collect();
            all_digests.extend(&digests);
            let shard = ShardKey { collection: collection.id, shard };
            let bytes = encode(&(salt, changes));
            parts.push((Part { shard, name: Digest::of(&bytes), bytes }, Digest::of_set(digests)));
        }
        Self { digest: Digest::of_set(all_digests), parts }
    }
}

impl Part {
    pub fn size(&self) -> u64 {
        self.bytes.len() as u64
    }

    pub fn is_intact(&self) -> bool {
        Digest::of(&self.bytes) == self.name
    }

    pub fn changes(&self) -> Result<Vec<Change>> {
        let decoded = self.is_intact().then(|| decode::<(u128, Vec<Change>)>(&self.bytes)).flatten();
        Ok(decoded.ok_or_else(|| Error::corrupt(format!("part {} is damaged", self.name)))?.1)
    }
}
