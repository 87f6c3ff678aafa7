//! The record by which the log orders one write, and the small summaries of the write that it carries.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tideline_model::{CollectionId, Digest, DocId, NodeId, ShardId, Snapshot};

use crate::Incarnation;

/// A write whose parts are stored. The default has none, and has expired.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Commit {
    pub collection: CollectionId,
    pub key: IdempotencyHash,
    /// The whole write's digest.
    pub digest: Digest,
    /// Once [`crate::ClusterState::has_expired`] holds for this, holders may have collected the parts.
    pub expires: Snapshot,
    /// One for each shard that the write touches, in the shards' order.
    pub parts: Vec<PartCopies>,
    pub purges: bool,
    /// The snapshot at which its ids were found fit to change. Refused if one may have changed since.
    pub checked_at: Option<Snapshot>,
    /// The only attributes that that finding rests on, if they are known. Patches of others don't refuse it.
    pub checked_attributes: Option<BTreeSet<String>>,
    /// For a write that has nothing but patches: the attributes that they name.
    pub patched: Option<AttributeBits>,
    /// What its key remembers in place of `digest`. A write with patches needs one, since each try has new salts.
    pub fingerprint: Option<Digest>,
    /// The length at which a shard's queue refuses it, if not [`crate::ShardState::MAX_PENDING`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_pending: Option<usize>,
}

/// One shard's share of a write, and who has it on disk.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PartCopies {
    pub shard: ShardId,
    /// The hash of the part's bytes.
    pub name: Digest,
    pub bytes: u64,
    /// [`Digest::of_set`] of its changes, which extends the shard's chain.
    pub changes: Digest,
    pub ids: IdBits,
    pub holders: Vec<(NodeId, Incarnation)>,
}

/// A set of ids, as one hashed bit for each. Sets that share no bit share no id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IdBits(#[serde(with = "serde_bytes")] [u8; 16]);

impl IdBits {
    pub fn of<'a>(ids: impl IntoIterator<Item = &'a DocId>) -> Self {
        let bit = |id: &DocId| 1 << (Digest::of(id.as_str().as_bytes()).0[31] % 128);
        Self(ids.into_iter().fold(0u128, |bits, id| bits | bit(id)).to_le_bytes())
    }

    pub(crate) fn overlaps(self, other: Self) -> bool {
        u128::from_le_bytes(self.0) & u128::from_le_bytes(other.0) != 0
    }
}

/// A set of attributes' names, as a Bloom filter: it may seem to hold a name that it doesn't.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AttributeBits([u64; 2]);

impl AttributeBits {
    const BITS_PER_NAME: usize = 4;

    pub fn of<'a>(names: impl IntoIterator<Item = &'a str>) -> Self {
        let mut words = [0; 2];
        for name in names {
            for byte in &Digest::of(name.as_bytes()).0[..Self::BITS_PER_NAME] {
                words[usize::from(byte / 64 % 2)] |= 1 << (byte % 64);
            }
        }
        Self(words)
    }

    pub(crate) fn may_hold(self, name: &str) -> bool {
        Self::of([name]).0.into_iter().zip(self.0).all(|(wanted, held)| wanted & held == wanted)
    }
}

/// An idempotency key, hashed with its collection to a fixed size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct IdempotencyHash(#[serde(with = "serde_bytes")] [u8; 16]);

impl IdempotencyHash {
    pub fn chosen(collection: CollectionId, key: &str) -> Self {
        Self(shorten(Digest::of_fields([&collection.0.to_le_bytes(), key.as_bytes()])))
    }

    /// For a write that came without a key, so that retries within the cluster are safe too.
    pub fn drawn(random: u128) -> Self {
        Self(random.to_le_bytes())
    }
}

pub(crate) fn shorten(digest: Digest) -> [u8; 16] {
    *digest.0.first_chunk().expect("a digest has 32 bytes")
}
