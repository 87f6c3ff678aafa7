//! Remembers which documents the latest writes named, so that a check before a commit can't be overtaken unseen.
//!
//! A write's preconditions are checked at some snapshot, and the write is committed a little later. The commit is
//! sent back for another check if a write in between may have named one of its documents. That is decided by
//! hashes, so it can cost a needless check, but never refuses a write by itself.
//!
//! One window of a fixed size serves the whole cluster. It doesn't depend on the shards' queues, which are trimmed
//! within moments of a purge. `journal/conditional-writes.md` has the other designs.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::ByteBuf;
use tideline_model::{CollectionId, Digest, DocId, Snapshot};

use crate::{AttributeBits, ClusterState, Collection, Commit};

/// With 40 bits, a write of a million ids and a rival of a thousand collide once in a thousand times.
const HASH_BYTES: usize = 5;
/// The window holds this many ids, and so takes about 5 MiB.
const WINDOW_IDS: usize = IdHashes::MAX_IDS;
/// Each write counts as this many more ids, which leaves room for about 16,000 small ones.
const IDS_PER_WRITE: usize = 64;
/// Every command copies the cluster state. A copy shares all blocks of writes but the newest.
const WRITES_PER_BLOCK: usize = 64;

/// A short hash of each id of a write, in ascending order. Two sets that have no hash in common have no id in common.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IdHashes(#[serde(serialize_with = "write_bytes", deserialize_with = "read_bytes")] Arc<[u8]>);

fn write_bytes<S: Serializer>(bytes: &[u8], output: S) -> Result<S::Ok, S::Error> {
    output.serialize_bytes(bytes)
}

fn read_bytes<'de, D: Deserializer<'de>>(input: D) -> Result<Arc<[u8]>, D::Error> {
    Ok(ByteBuf::deserialize(input)?.into_vec().into())
}

impl IdHashes {
    /// A write with more ids has no hashes, and counts as naming every document of its collection.
    pub const MAX_IDS: usize = 1 << 20;

    /// Returns `None` if there are more than [`Self::MAX_IDS`].
    pub fn of<'a>(ids: impl ExactSizeIterator<Item = &'a DocId>) -> Option<Self> {
        // The first bytes of this digest choose the id's shard.
        let hash = |id: &DocId| *Digest::of(id.as_str().as_bytes()).0.last_chunk().expect("it has 32 bytes");
        (ids.len() <= Self::MAX_IDS).then(|| {
            let mut hashes: Vec<[u8; HASH_BYTES]> = ids.map(hash).collect();
            hashes.sort_unstable();
            Self(hashes.as_flattened().into())
        })
    }

    pub(crate) fn bytes(&self) -> usize {
        self.0.len()
    }

    fn hashes(&self) -> &[[u8; HASH_BYTES]] {
        self.0.as_chunks().0
    }

    fn overlaps(&self, other: &Self) -> bool {
        let (few, many) = if self.bytes() <= other.bytes() { (self, other) } else { (other, self) };
        few.hashes().iter().any(|hash| many.hashes().binary_search(hash).is_ok())
    }
}

/// Which writes to a document can make a check of it out of date.
#[derive(Clone, Copy)]
pub enum Concern<'a> {
    Everything,
    /// Every write but those that only patch other attributes.
    Attributes(&'a BTreeSet<String>),
    Purges,
}

/// The latest writes of all collections.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct RecentIds {
    /// Every write after this position is in `blocks`.
    after: Snapshot,
    /// The writes, oldest first. No block is empty.
    blocks: VecDeque<Arc<VecDeque<RecentWrite>>>,
    /// The sum of their [`RecentWrite::weight`]s.
    weight: usize,
    /// The position of the last tick.
    ticked_at: Snapshot,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct RecentWrite {
    number: Snapshot,
    collection: CollectionId,
    ids: Option<IdHashes>,
    patched: Option<AttributeBits>,
    purges: bool,
}

impl RecentWrite {
    fn weight(&self) -> usize {
        IDS_PER_WRITE + self.ids.as_ref().map_or(0, |ids| ids.hashes().len())
    }

    fn is_of(&self, concern: Concern<'_>) -> bool {
        match (concern, self.patched) {
            (Concern::Purges, _) => self.purges,
            (Concern::Attributes(names), Some(patched)) => names.iter().any(|name| patched.may_hold(name)),
            (Concern::Everything | Concern::Attributes(_), _) => true,
        }
    }
}

impl RecentIds {
    fn push(&mut self, write: RecentWrite) {
        // A write that fills the window by itself stays until the next one comes.
        self.forget_while(|window, _| window.weight + write.weight() > WINDOW_IDS);
        self.weight += write.weight();
        match self.blocks.back_mut().filter(|block| block.len() < WRITES_PER_BLOCK) {
            Some(block) => Arc::make_mut(block).push_back(write),
            None => self.blocks.push_back(Arc::new([write].into())),
        }
    }

    fn forget_while(&mut self, is_due: impl Fn(&Self, &RecentWrite) -> bool) {
        while self.blocks.front().is_some_and(|block| is_due(self, &block[0])) {
            let oldest = Arc::make_mut(&mut self.blocks[0]).pop_front().expect("no block is empty");
            self.blocks.pop_front_if(|block| block.is_empty());
            self.weight -= oldest.weight();
            self.after = oldest.number;
        }
    }

    fn newest_first(&self) -> impl Iterator<Item = &RecentWrite> {
        self.blocks.iter().rev().flat_map(|block| block.iter().rev())
    }
}

impl ClusterState {
    /// Whether the window has every write that the collection got after the snapshot `since`.
    pub fn knows_writes_after(&self, collection: &Collection, since: Snapshot) -> bool {
        // The writes of a restore keep their old numbers, and don't say which documents they change.
        self.recent_ids.as_ref().is_some_and(|window| window.after <= since)
            && collection.origin.as_ref().is_none_or(|origin| origin.last_write <= since)
    }

    /// Whether it is certain that no write of this concern has named one of `ids` after the snapshot `since`.
    pub fn has_spared(
        &self,
        collection: &Collection,
        ids: &IdHashes,
        concern: Concern<'_>,
        since: Snapshot,
    ) -> bool {
        let writes = self.recent_ids.iter().flat_map(|window| window.newest_first());
        let later = writes.take_while(|write| write.number > since);
        let mut rivals = later.filter(|write| write.collection == collection.id && write.is_of(concern));
        self.knows_writes_after(collection, since)
            && rivals.all(|rival| rival.ids.as_ref().is_some_and(|theirs| !theirs.overlaps(ids)))
    }

    /// Adds the write that has just got the number `at` to the window, which begins with the first of version 5.
    pub(crate) fn remember_ids(&mut self, at: Snapshot, commit: &Commit) {
        let after = Snapshot(at.0 - 1);
        let empty = || Arc::new(RecentIds { after, blocks: VecDeque::new(), weight: 0, ticked_at: after });
        let &Commit { collection, patched, purges, .. } = commit;
        let write = RecentWrite { number: at, collection, ids: commit.ids.clone(), patched, purges };
        Arc::make_mut(self.recent_ids.get_or_insert_with(empty)).push(write);
    }

    /// Forgets the writes from before the previous tick, so that the state of a quiet cluster stays small.
    pub(crate) fn age_ids(&mut self, tick_at: Snapshot) {
        if let Some(window) = self.recent_ids.as_mut().map(Arc::make_mut) {
            window.forget_while(|window, oldest| oldest.number < window.ticked_at);
            window.ticked_at = tick_at;
        }
    }
}
