//! Parts: how a write is split into them, how a node stores them, and for how long.
//!
//! A *part* is one shard's share of a write, encoded. It is named by the hash of its bytes, so any node can
//! check a part wherever it came from.

mod abandoned;
mod children;
mod files;
mod large;
mod lease;
mod note;
mod reader;
mod store;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub(crate) use abandoned::{Uncommitted, worth_expiring};
use bytes::Bytes;
pub(crate) use files::{
    FOLDER, KEPT, PartDraft, PartFiles, Purges, Record, kept_files_on, owner_of, records_on,
};
pub(crate) use large::{PartInFile, Piece};
pub use lease::Lease;
pub(crate) use note::Note;
use serde::{Deserialize, Serialize};
pub(crate) use store::PartStore;
use tideline_codec::stored::{self, Stored};
use tideline_codec::v1;
use tideline_model::scope_chain::{ScopeKeys, Step, Tracer};
use tideline_model::{
    Author, Change, CollectionUid, Digest, DocId, Error, Operation, PatchGroup, Result, Schema, ShardId,
    Snapshot, Value, Write,
};
pub(crate) use tideline_state::LogPlace;
use tideline_state::{AttributeBits, ChainLink, Collection, IdHashes, IdempotencyHash, ShardRef};

/// The memory in which one attribute of one patch is hashed into its scope's chain.
const BYTES_PER_EVENT: usize = 128;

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
    /// The shard's last write when the part was made, which tells a salvage what an unconfirmed part came after.
    /// Programs up to 0.5.0 left it out.
    follows: Option<Snapshot>,
    /// The part's collection, from cluster version 5 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    uid: Option<CollectionUid>,
    /// The name that the part had, if a purge has erased some of its content in a kept file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    first_name: Option<Digest>,
}

/// What a part says. The fields are explained in [`Content`].
pub(crate) struct DecodedContent {
    pub shares: Vec<ShardChanges>,
    pub follows: Option<Snapshot>,
    pub uid: Option<CollectionUid>,
    /// The name by which the log, commit notes and checkpoints know the part.
    pub first_name: Digest,
}

/// The stored form of [`ShardChanges`], in which an edit that many patches have in common is written only once.
#[derive(Serialize, Deserialize)]
struct StoredChanges {
    restores: Option<ChainLink>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    author: Option<Author>,
    changes: Vec<Change>,
    #[serde(default)]
    patches: Vec<PatchGroup>,
}

impl From<ShardChanges> for StoredChanges {
    fn from(ShardChanges { restores, author, mut changes }: ShardChanges) -> Self {
        Self { restores, author, patches: PatchGroup::extract(&mut changes), changes }
    }
}

impl From<StoredChanges> for ShardChanges {
    fn from(StoredChanges { restores, author, mut changes, patches }: StoredChanges) -> Self {
        changes.extend(patches.into_iter().flat_map(PatchGroup::into_changes));
        Self { restores, author, changes }
    }
}

impl Stored for Content {
    type V1 = v1::data::Part;
}

/// One write's changes to one shard. A part normally holds one of these, but a part of a restore holds one
/// for each archived write.
#[derive(Default)]
pub(crate) struct ShardChanges {
    /// For a restored write, its original number and the collection's hash chain after it. A new write gets
    /// both from the log.
    pub restores: Option<ChainLink>,
    pub author: Option<Author>,
    pub changes: Vec<Change>,
}

/// A write, divided into parts for the shards that it touches.
#[derive(Clone, Default)]
pub(crate) struct Split {
    pub digest: Digest,
    pub purges: bool,
    /// This and the next five fields are explained in [`tideline_state::Commit`].
    pub ids: Option<IdHashes>,
    pub patched: Option<AttributeBits>,
    pub list_growth: usize,
    pub fingerprint: Option<Digest>,
    pub answer: Option<tideline_state::KeptAnswer>,
    pub inherited_keys: Vec<(IdempotencyHash, Snapshot)>,
    /// The parts in the order of their shards, each with the digest of its changes and a summary of their ids.
    pub parts: Vec<(Part, Digest)>,
    pub steps: Option<Arc<Steps>>,
}

/// What the hash chains of a collection's scopes need to know of a write.
pub(crate) struct Steps {
    pub keys: Arc<ScopeKeys>,
    schema: Arc<Schema>,
    pub of_shards: Vec<(ShardId, Vec<Step>)>,
}

impl Steps {
    /// It is `None` if the collection has no such chains.
    pub fn new(collection: &Collection) -> Option<Self> {
        let keys = collection.scope_chains.as_ref()?.keys.clone();
        Some(Self { keys, schema: collection.schema.clone(), of_shards: Vec::new() })
    }

    pub fn add(&mut self, shard: ShardId, changes: &[Change], digests: &[Digest]) {
        let (mut tracer, cluster_by) =
            (Tracer::new(&self.keys), self.schema.cluster_by.as_deref().unwrap_or_default());
        // The write has no number yet, but will come after all that the keys know of.
        let step = |(change, &digest)| {
            Step::new(change, cluster_by, tracer.traces(Snapshot(u64::MAX), change, Some(digest)))
        };
        self.of_shards.push((shard, changes.iter().zip(digests).map(step).collect()));
    }
}

impl Split {
    pub fn new(collection: &Collection, write: Write, salt: u128) -> Self {
        let purges = write.purges();
        let ids = IdHashes::of(write.changes.iter().map(Change::id));
        let mut parts = Vec::new();
        let mut all_digests = Vec::new();
        let mut steps = Steps::new(collection);
        let patched = patched_attributes(&write);
        let list_growth = write.changes.iter().map(list_growth).max().unwrap_or(0);
        let author = write.author.clone();
        for (shard, changes) in by_shard(collection, write) {
            let digests: Vec<Digest> = changes.iter().map(Change::digest).collect();
            all_digests.extend(&digests);
            steps.iter_mut().for_each(|steps| steps.add(shard, &changes, &digests));
            let share = ShardChanges { restores: None, author: author.clone(), changes };
            parts.extend(children::parts(collection, salt, &share, &digests));
            let part = Part::new(collection, shard, salt, vec![share]);
            parts.push((part, Digest::of_set(digests)));
        }
        parts.sort_by_key(|(part, _)| part.shard);
        let steps = steps.map(Arc::new);
        Self {
            digest: Digest::of_set(all_digests),
            ids,
            purges,
            patched,
            list_growth,
            parts,
            steps,
            ..Self::default()
        }
    }

    pub fn bytes(&self) -> u64 {
        self.parts.iter().map(|(part, _)| part.size()).sum()
    }
}

/// About how much memory the edits of a write's patches take once it is split and sent. An edit is encoded in
/// the part of each shard that it touches, and each part again for each replica.
pub(crate) fn memory_to_split(collection: &Collection, write: &Write) -> u64 {
    let copies = 1 + collection.shards.first().map_or(0, |shard| shard.holders().count());
    let children = collection.splitting_into().unwrap_or(0) as usize;
    let parts = |patches: usize| patches.min(collection.shards.len()) + patches.min(children);
    let edit_of = |change: &Change| change.patch().map(|patch| Arc::as_ptr(&patch.edit));
    let runs = write.changes.chunk_by(|a, b| edit_of(a) == edit_of(b));
    let bytes = |run: &[Change]| Some(run[0].patch()?.edit.bytes() * parts(run.len()));
    let traced = write.patches().filter(|_| collection.scope_chains.is_some());
    let events: usize = traced.map(|patch| patch.edit.operations().count()).sum();
    (copies * runs.filter_map(bytes).sum::<usize>() + events * BYTES_PER_EVENT) as u64
}

/// Returns the attributes that the write patches, or `None` if it does anything but patch.
fn patched_attributes(write: &Write) -> Option<AttributeBits> {
    let mut names = BTreeSet::new();
    for change in &write.changes {
        names.extend(change.patch()?.edit.operations().map(|(name, _)| name));
    }
    Some(AttributeBits::of(names))
}

/// The most keywords that the change can put into one list.
fn list_growth(change: &Change) -> usize {
    let length = |value: &Value| if let Value::Keywords(list) = value { list.len() } else { 0 };
    let upserted = change.document().into_iter().flat_map(|it| it.attributes.values()).map(length);
    let patched = change.patch().into_iter().flat_map(|it| it.edit.operations()).map(|it| match &**it.1 {
        Operation::Set(value) => length(value),
        Operation::Amend { add, .. } => add.len(),
        Operation::Unset => 0,
    });
    upserted.chain(patched).max().unwrap_or(0)
}

pub(crate) fn by_shard(collection: &Collection, write: Write) -> BTreeMap<ShardId, Vec<Change>> {
    let mut shares = BTreeMap::<ShardId, Vec<Change>>::new();
    for change in write.changes {
        shares.entry(collection.shard_of(change.id())).or_default().push(change);
    }
    shares
}

impl Part {
    pub fn new(collection: &Collection, shard: ShardId, salt: u128, shares: Vec<ShardChanges>) -> Self {
        let shares = shares.into_iter().map(StoredChanges::from).collect();
        let follows = collection.shard(shard).map(|shard| shard.last_write());
        let content = Content { salt, shares, follows, uid: collection.uid, first_name: None };
        Self::of(ShardRef { collection: collection.id, shard }, &content)
    }

    fn of(shard: ShardRef, content: &Content) -> Self {
        let bytes = Bytes::from(stored::encode(content));
        Self { shard, name: Digest::of(&bytes), bytes }
    }

    pub fn size(&self) -> u64 {
        self.bytes.len() as u64
    }

    pub fn is_intact(&self) -> bool {
        Digest::of(&self.bytes) == self.name
    }

    /// The part with the content of these documents erased. The digests of its changes stay the same, and so does
    /// the hash chain.
    pub fn without(&self, ids: &BTreeSet<DocId>) -> Result<Self> {
        let content = self.content()?;
        let erase = |change: Change| if ids.contains(change.id()) { change.erased(None) } else { change };
        let shares = content.shares.into_iter().map(ShardChanges::from).map(|share| {
            StoredChanges::from(ShardChanges {
                changes: share.changes.into_iter().map(erase).collect(),
                ..share
            })
        });
        let first_name = content.first_name.or(Some(self.name));
        Ok(Self::of(self.shard, &Content { shares: shares.collect(), first_name, ..content }))
    }

    pub fn decode(&self) -> Result<DecodedContent> {
        let Content { shares, follows, uid, first_name, .. } = self.content()?;
        let shares = shares.into_iter().map(ShardChanges::from).collect();
        Ok(DecodedContent { shares, follows, uid, first_name: first_name.unwrap_or(self.name) })
    }

    fn content(&self) -> Result<Content> {
        if !self.is_intact() {
            return Err(Error::corrupt(format!("part {} is damaged", self.name)));
        }
        stored::decode(&self.bytes)
            .map_err(|error| Error::corrupt(format!("part {} can't be decoded: {error}", self.name)))
    }
}
