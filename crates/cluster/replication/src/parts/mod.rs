//! Parts: how a write is split into them, how a node stores them, and for how long.
//!
//! A *part* is one shard's share of a write, encoded. It is named by the hash of its bytes, so any node can
//! check a part wherever it came from.

mod abandoned;
mod files;
mod lease;
mod reader;
mod store;
mod unclaimed;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tideline_codec::stored::{self, Stored};
use tideline_codec::v1;
use tideline_model::{Change, Digest, DocId, Error, PatchGroup, Result, ShardId, Snapshot, Version, Write};
use tideline_state::{AttributeBits, ChainLink, Collection, IdBits, IdHashes, IdempotencyHash, ShardRef};

pub(crate) use abandoned::{Uncommitted, worth_expiring};
pub(crate) use files::{FOLDER, KEPT, Record, records_on};
pub use lease::Lease;

pub(crate) use store::PartStore;
pub(crate) use unclaimed::{Settled, Unclaimed, beyond_budget};

/// One shard's share of a write, as it is sent and stored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Part {
    pub shard: ShardRef,
    /// The hash of `bytes`.
    pub name: Digest,
    /// The encoded [`Content`].
    pub bytes: Bytes,
}

/// What the bytes of a part encode.
#[derive(Serialize, Deserialize)]
struct Content {
    /// A random number for each request. It ensures that no two commits share a part, so a part can be
    /// deleted as soon as its write is trimmed.
    salt: u128,
    shares: Vec<StoredChanges>,
    /// The shard's last write when the part was made. By this a salvage tells a repeat from an earlier write with
    /// the same changes. Programs up to 0.5.0 leave it out.
    follows: Option<Snapshot>,
}

/// The stored form of [`ShardChanges`], in which an edit that many patches have in common is written only once.
#[derive(Serialize, Deserialize)]
struct StoredChanges {
    restores: Option<ChainLink>,
    changes: Vec<Change>,
    #[serde(default)]
    patches: Vec<PatchGroup>,
}

impl From<ShardChanges> for StoredChanges {
    fn from(ShardChanges { restores, mut changes }: ShardChanges) -> Self {
        Self { restores, patches: PatchGroup::extract(&mut changes), changes }
    }
}

impl From<StoredChanges> for ShardChanges {
    fn from(StoredChanges { restores, mut changes, patches }: StoredChanges) -> Self {
        changes.extend(patches.into_iter().flat_map(PatchGroup::into_changes));
        Self { restores, changes }
    }
}

impl Stored for Content {
    type V1 = v1::data::Part;
}

/// One write's changes to one shard. A part normally holds one of these, but a part of a restore holds one
/// for each archived write.
pub(crate) struct ShardChanges {
    /// For a restored write, its original number and the collection's hash chain after it. A new write gets
    /// both from the log.
    pub restores: Option<ChainLink>,
    pub changes: Vec<Change>,
}

/// A write, divided into parts for the shards that it touches.
#[derive(Default)]
pub(crate) struct Split {
    pub digest: Digest,
    pub purges: bool,
    /// This and the next three fields are explained in [`tideline_state::Commit`].
    pub ids: Option<IdHashes>,
    pub patched: Option<AttributeBits>,
    pub fingerprint: Option<Digest>,
    pub inherited_keys: Vec<(IdempotencyHash, Snapshot)>,
    /// The parts in the order of their shards, each with the digest of its changes and a summary of their ids.
    pub parts: Vec<(Part, (Digest, Option<IdBits>))>,
}

impl Split {
    pub fn new(collection: &Collection, write: Write, salt: u128, version: Version) -> Self {
        let purges = write.purges();
        let has_hashes = version >= Version::V5;
        let ids = has_hashes.then(|| IdHashes::of(write.changes.iter().map(Change::id))).flatten();
        let mut parts = Vec::new();
        let mut all_digests = Vec::new();
        let patched = patched_attributes(&write);
        for (shard, changes) in by_shard(collection, write) {
            let digests: Vec<Digest> = changes.iter().map(Change::digest).collect();
            all_digests.extend(&digests);
            let bits = (!has_hashes).then(|| IdBits::of(changes.iter().map(Change::id)));
            let part = Part::new(collection, shard, salt, vec![ShardChanges { restores: None, changes }]);
            parts.push((part, (Digest::of_set(digests), bits)));
        }
        Self { digest: Digest::of_set(all_digests), ids, purges, patched, parts, ..Self::default() }
    }

    pub fn bytes(&self) -> u64 {
        self.parts.iter().map(|(part, _)| part.size()).sum()
    }
}

/// About how much memory the edits of a write's patches take once it is split and sent. An edit is encoded in
/// the part of each shard that it touches, and each part again for each replica.
pub(crate) fn memory_to_split(collection: &Collection, write: &Write) -> u64 {
    let copies = 1 + collection.shards.first().map_or(0, |shard| shard.holders().count());
    let edit_of = |change: &Change| change.patch().map(|patch| Arc::as_ptr(&patch.edit));
    let runs = write.changes.chunk_by(|a, b| edit_of(a) == edit_of(b));
    let bytes = |run: &[Change]| Some(run[0].patch()?.edit.bytes() * run.len().min(collection.shards.len()));
    (copies * runs.filter_map(bytes).sum::<usize>()) as u64
}

/// Returns the attributes that the write patches, or `None` if it does anything but patch.
fn patched_attributes(write: &Write) -> Option<AttributeBits> {
    let mut names = BTreeSet::new();
    for change in &write.changes {
        names.extend(change.patch()?.edit.operations().map(|(name, _)| name));
    }
    Some(AttributeBits::of(names))
}

pub(crate) fn is_erased(change: &Change) -> bool {
    matches!(change, Change::Erased { .. } | Change::ErasedPatch { .. })
}

pub(crate) fn by_shard(collection: &Collection, write: Write) -> BTreeMap<ShardId, Vec<Change>> {
    let mut shares = BTreeMap::<ShardId, Vec<Change>>::new();
    for change in write.changes {
        shares.entry(change.id().shard(collection.shard_count())).or_default().push(change);
    }
    shares
}

impl Part {
    pub fn new(collection: &Collection, shard: ShardId, salt: u128, shares: Vec<ShardChanges>) -> Self {
        let shares = shares.into_iter().map(StoredChanges::from).collect();
        let follows = collection.shard(shard).map(|shard| shard.last_write());
        let bytes = Bytes::from(stored::encode(&Content { salt, shares, follows }));
        Self { shard: ShardRef { collection: collection.id, shard }, name: Digest::of(&bytes), bytes }
    }

    pub fn size(&self) -> u64 {
        self.bytes.len() as u64
    }

    pub fn is_intact(&self) -> bool {
        Digest::of(&self.bytes) == self.name
    }

    /// The part with the content of these documents erased, or `None` if nothing else is left. The digests of its
    /// changes stay the same, so a salvage can still tell whether its write is saved.
    pub fn without(&self, ids: &BTreeSet<DocId>) -> Option<Self> {
        let Content { salt, shares, follows } = stored::decode(&self.bytes).ok()?;
        let erase = |change: Change| if ids.contains(change.id()) { change.erased(None) } else { change };
        let mut has_rest = false;
        let shares = shares.into_iter().map(ShardChanges::from).map(|ShardChanges { restores, changes }| {
            let changes = Vec::from_iter(changes.into_iter().map(erase));
            has_rest |= !changes.iter().all(is_erased);
            StoredChanges::from(ShardChanges { restores, changes })
        });
        let bytes = Bytes::from(stored::encode(&Content { salt, shares: shares.collect(), follows }));
        has_rest.then(|| Self { shard: self.shard, name: Digest::of(&bytes), bytes })
    }

    pub fn shares(&self) -> Result<Vec<ShardChanges>> {
        Ok(self.decode()?.0)
    }

    /// The shares, and a write that was committed before the part was made, if it names one.
    pub fn decode(&self) -> Result<(Vec<ShardChanges>, Option<Snapshot>)> {
        if !self.is_intact() {
            return Err(Error::corrupt(format!("part {} is damaged", self.name)));
        }
        let content: Content = stored::decode(&self.bytes)
            .map_err(|error| Error::corrupt(format!("part {} can't be decoded: {error}", self.name)))?;
        Ok((content.shares.into_iter().map(ShardChanges::from).collect(), content.follows))
    }
}
