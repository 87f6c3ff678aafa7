//! The record by which the log orders one write, and the small summaries of the write that it carries.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tideline_model::scope_chain::Link;
use tideline_model::{CollectionId, Digest, DocId, NodeId, ShardId, Snapshot, Value};

use crate::{IdHashes, Incarnation};

/// A write whose parts are stored on their replicas. A *part* is one shard's share of a write.
///
/// The default has no parts and has expired, so it can never take effect.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Commit {
    pub collection: CollectionId,
    /// A second commit with the same key gets the outcome of the first.
    pub key: IdempotencyHash,
    /// See [`crate::ClusterState::inherited_keys`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub inherited_keys: Vec<(IdempotencyHash, Snapshot)>,
    /// The digest of the whole write, which extends the collection's hash chain.
    pub digest: Digest,
    /// The commit is refused once [`crate::ClusterState::has_expired`] holds for this, because the replicas
    /// may then have deleted the parts.
    pub expires: Snapshot,
    /// One entry for each shard that the write touches, in the order of the shards.
    pub parts: Vec<PartCopies>,
    /// The documents that the write names, from version 5 on, unless they are too many.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ids: Option<IdHashes>,
    pub purges: bool,
    /// A write needs these if its collection's scopes have hash chains.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scopes: Option<Arc<ScopeLinks>>,
    /// If the write has preconditions, the snapshot at which they were checked. The commit is refused if one
    /// of its documents may have changed since.
    pub checked_at: Option<Snapshot>,
    /// The attributes that the preconditions depend on, if they are known. A rival write that only patches
    /// other attributes then causes no refusal.
    pub checked_attributes: Option<BTreeSet<String>>,
    /// The commit is refused if one of its documents may have been purged after this snapshot. A patch that
    /// came after its document's purge would never be erased.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unpurged_at: Option<Snapshot>,
    /// The commit is refused if its collection has had a later purge, of any id. This needs version 8.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_purge: Option<Snapshot>,
    /// The commit is refused once this has been revoked. This needs version 8.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub credential: Option<Credential>,
    /// The position at which the write was found not to be late. It is refused if a [`crate::TakeBack`] may concern it since.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub guarded_at: Option<Snapshot>,
    /// The most keywords that the write can put into any one list, from version 8 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub list_growth: Option<usize>,
    /// The commit is refused if other writes may have taken this room. This needs version 8.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub list_room: Option<Box<ListRoom>>,
    /// If the write consists only of patches, the attributes that they change.
    pub patched: Option<AttributeBits>,
    /// What is remembered with the idempotency key, in place of `digest`, to recognise a retry. A write with
    /// salts needs this, because each try gets new ones and so has another digest.
    pub fingerprint: Option<Digest>,
    /// What is remembered with the idempotency key for every try to answer, from version 7 on. A commit that has this
    /// and no parts only takes its key, and gets the number of the collection's last write.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub answer: Option<KeptAnswer>,
    /// Overrides [`crate::ShardState::MAX_PENDING`], so that a simulation can reach that limit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_pending: Option<usize>,
}

/// What a write's patches need of the lists that they add to. See the module `list_room`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ListRoom {
    pub(crate) checked_at: Snapshot,
    pub(crate) names: BTreeSet<String>,
    /// No list can lack the room while the collection's sum is at most this.
    pub(crate) growth_through: u64,
}

/// A request that makes some writes late, if they are dated before it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TakeBack {
    /// A purge of this scope begins. It is `Outdated` if another has begun since the position `seen`.
    Scope { scope: Value, seen: Snapshot },
    /// These documents are to keep their protections as they are.
    Affirm(IdHashes),
}

/// What allows a change.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Credential {
    /// The API key with this hash.
    Key(Digest),
    /// This group's grant, as it was at this position.
    Grant(Arc<str>, Snapshot),
    /// The root key with this hash.
    Root(Digest),
}

/// What a write adds to its scopes' hash chains, and what that was worked out from.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ScopeLinks {
    pub links: Vec<Link>,
    /// How many attributes the collection had. A version's digest has a field for each.
    pub attributes: usize,
    /// The snapshot at which the ids' homes were looked up.
    pub homes_at: Snapshot,
    /// The ids to which the write gives a first or another home. `None` stands for all of [`Commit::ids`].
    pub rehomed: Option<IdHashes>,
    /// Whether one of those had a home before.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub moves: bool,
    /// If the write is too large for [`Commit::ids`], those of its ids that had no home, unless they are too many as well.
    /// Only a write that `moves` can give the others a new one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub homeless: Option<IdHashes>,
    /// Whether it has the links of scopes that were given up too, which programs before version 7 leave out.
    #[serde(default)]
    pub has_all_scopes: bool,
    /// See [`tideline_model::scope_chain::ScopeKeys::own_salts_from`]. This needs version 8.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_own_salts: bool,
}

/// Describes one part of a write, and says which nodes have it on their disks.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PartCopies {
    pub shard: ShardId,
    /// The hash of the part's bytes, by which replicas look it up.
    pub name: Digest,
    pub bytes: u64,
    /// The [`Digest::of_set`] of the part's changes, which extends the shard's hash chain.
    pub changes: Digest,
    /// The documents that the part changes, below version 5. [`Commit::ids`] takes its place.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ids: Option<IdBits>,
    /// The nodes that confirmed that they had synced the part, each with the incarnation in which it did so.
    pub holders: Vec<(NodeId, Incarnation)>,
}

/// A summary of a set of document ids, in which each id sets one of 128 bits. Two sets that have no bit in
/// common have no id in common.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IdBits(#[serde(with = "serde_bytes")] [u8; 16]);

impl IdBits {
    pub fn of<'a>(ids: impl IntoIterator<Item = &'a DocId>) -> Self {
        let bit = |id: &DocId| 1 << (Digest::of(id.as_str().as_bytes()).0[31] % 128);
        Self(ids.into_iter().fold(0u128, |bits, id| bits | bit(id)).to_le_bytes())
    }

    /// Whether a write with these bits may have changed one of `others`. A batch of a restore sets no bit.
    pub(crate) fn may_cover(self, others: Self) -> bool {
        self == Self::default() || u128::from_le_bytes(self.0) & u128::from_le_bytes(others.0) != 0
    }
}

/// A Bloom filter of attribute names. It may seem to hold a name that it doesn't, but never the reverse.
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

impl std::ops::BitOr for AttributeBits {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self([self.0[0] | other.0[0], self.0[1] | other.0[1]])
    }
}

/// An idempotency key, hashed with its collection to a fixed size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct IdempotencyHash(#[serde(with = "serde_bytes")] pub [u8; 16]);

impl IdempotencyHash {
    /// The hash of a key that the client chose.
    pub fn chosen(collection: CollectionId, key: &str) -> Self {
        Self(shorten(Digest::of_fields([&collection.0.to_le_bytes(), key.as_bytes()])))
    }

    /// A random key, for a write that came without one. It makes the retries inside the cluster safe too.
    pub fn drawn(random: u128) -> Self {
        Self(random.to_le_bytes())
    }
}

/// The answer to a request, in a form that only the request's own handler reads.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeptAnswer(pub Arc<serde_bytes::ByteBuf>);

impl KeptAnswer {
    pub const MAX_BYTES: usize = 256 << 10;

    pub fn new(bytes: Vec<u8>) -> Self {
        Self(Arc::new(bytes.into()))
    }

    pub(crate) fn bytes_of(answer: &Option<Self>) -> usize {
        answer.as_ref().map_or(0, |it| it.0.len())
    }
}

/// What the log remembers of one idempotency key, on its way to or from an archive, or to a retry.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeptKey {
    pub hash: IdempotencyHash,
    /// The first half of the write's fingerprint or digest.
    #[serde(with = "serde_bytes")]
    pub digest: [u8; 16],
    pub number: Snapshot,
    pub ticks_left: u64,
    /// The first 8 bytes of the collection's hash chain after the write, by which a restore knows whether its
    /// archive holds that write. Keys have it from version 5 on, unless it is zero.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub chain: Option<std::num::NonZero<u64>>,
    /// See [`Commit::answer`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub answer: Option<KeptAnswer>,
}

/// The first half of a digest. Voters hold a whole day's keys in memory, and 128 bits are enough.
pub(crate) fn shorten(digest: Digest) -> [u8; 16] {
    *digest.0.first_chunk().expect("a digest has 32 bytes")
}
