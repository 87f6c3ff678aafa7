//! Restores the writes of an archive under their original numbers, many in each commit.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tideline_model::{
    Change, CollectionId, Digest, DocId, Error, ErrorCode, Result, ShardId, Snapshot, Version, Write,
};
use tideline_scheduler::Lane;
use tideline_state::{ChainLink, Collection, Command, IdBits, IdempotencyHash, RestoreBatch, ShardState};

use crate::Replication;
use crate::group::Group;
use crate::messages::WantedIds;
use crate::parts::{Part, ShardChanges, Split, by_shard, memory_to_split};

/// Consecutive writes of an archive, divided among the shards of the new collection.
struct ArchivedWrites {
    /// The collection's hash chain after these writes.
    head: ChainLink,
    purges: bool,
    /// For each shard, its own hash chain after these writes, and its changes from each of them.
    shards: BTreeMap<ShardId, (ChainLink, Vec<ShardChanges>)>,
}

/// What consecutive writes of an archive say about erased content.
#[derive(Default)]
struct Erasures {
    /// The ids whose content is erased in one of them, and that no later one purges.
    unexplained: BTreeSet<DocId>,
    purged: BTreeMap<ShardId, BTreeSet<DocId>>,
}

impl Replication {
    /// Appends those of `writes` that the collection doesn't have yet. They must bring its hash chain to
    /// `chain`, so a batch that is damaged or out of order changes nothing.
    pub async fn restore(
        self: &Arc<Self>,
        collection: &str,
        mut writes: Vec<(Snapshot, Write)>,
        chain: Digest,
    ) -> Result<()> {
        let collection = self.log.read_index().await?.collection(collection)?.clone();
        let not_restored =
            || Error::new(ErrorCode::Conflict, format!("{} is not being restored", collection.name));
        let origin = collection.origin.as_ref().ok_or_else(not_restored)?;
        let last_write = origin.last_write;
        if writes.iter().any(|(number, _)| *number > last_write) {
            return Err(Error::invalid(format!("writes: the archive ends with write {last_write}")));
        }
        let (id, group) = (collection.id, &mut Group::none());
        let first = writes.first().map_or(Snapshot(0), |(number, _)| *number);
        writes.retain(|(number, _)| *number > collection.last_write);
        if writes.is_empty() {
            return self.note_commit(id, first, group).await.map(drop);
        }
        if writes.iter().any(|(_, write)| write.has_passages()) {
            self.log.require_version(Version::V5, "passages").await?;
        }
        if writes.iter().any(|(_, write)| write.author.is_some()) {
            self.log.require_version(Version::V5, "the authors of writes").await?;
        }
        let after = collection.chain;
        let split_bytes = writes.iter().map(|(_, write)| memory_to_split(&collection, write)).sum();
        let _memory = self.reserve_to_split(split_bytes)?;
        let salt = self.salt();
        let is_last = chain == origin.chain;
        let restored = collection.clone();
        let divide = move || {
            let erasures = is_last.then(|| Erasures::of(&writes, restored.shard_count()));
            Ok::<_, Error>((erasures, ArchivedWrites::new(&restored, writes)?.split(&restored, salt)))
        };
        let (erasures, (split, head, shard_heads)) = self.env.compute_in(Lane::Long, divide).await?;
        if head.chain != chain {
            return Err(Error::new(
                ErrorCode::Conflict,
                "these writes do not continue the collection's hash chain",
            ));
        }
        if let Some(erasures) = erasures {
            self.require_explained(&collection, erasures).await?;
        }
        let _permit = self.coordinating.try_acquire(split.bytes())?;
        let command =
            |commit| Command::Restore(RestoreBatch { commit, after, head, shard_heads: shard_heads.clone() });
        self.store_and_commit(id, &split, IdempotencyHash::drawn(salt), command, None, group).await?;
        self.note_commit(id, first, group).await.map(drop)
    }

    /// Makes sure that all the batches which a collection has been restored from so far are noted. A restore that is
    /// resumed skips them, although the last may have ended with `outcome_unknown`.
    pub async fn note_restored(self: &Arc<Self>, collection: CollectionId) -> Result<()> {
        self.note_commit(collection, Snapshot(0), &mut Group::none()).await.map(drop)
    }

    /// Fails if the archive's last writes would open a collection that lacks content which nobody purged.
    async fn require_explained(&self, collection: &Collection, mut last: Erasures) -> Result<()> {
        if last.unexplained.is_empty() {
            let wanted = |id, shard: &ShardState| {
                let besides = Arc::new(last.purged.remove(&id).unwrap_or_default());
                (shard.last_write() > Snapshot(0)).then_some(WantedIds::Unexplained { besides })
            };
            last.unexplained = self.ask_about_purges(collection, wanted).await?;
        }
        let Some(id) = last.unexplained.first() else { return Ok(()) };
        Err(Error::invalid(format!("writes: the content of {id} is missing, and no purge explains it")))
    }
}

impl Erasures {
    fn of(writes: &[(Snapshot, Write)], shards: u32) -> Self {
        let mut erasures = Self::default();
        for change in writes.iter().flat_map(|(_, write)| &write.changes) {
            match change {
                Change::Erased { id, .. } | Change::ErasedPatch { id, .. } => {
                    erasures.unexplained.insert(id.clone());
                }
                Change::Purge(id) => {
                    erasures.unexplained.remove(id);
                    erasures.purged.entry(id.shard(shards)).or_default().insert(id.clone());
                }
                Change::Upsert(_) | Change::Patch(_) | Change::Delete(_) => {}
            }
        }
        erasures
    }
}

impl ArchivedWrites {
    fn new(collection: &Collection, writes: Vec<(Snapshot, Write)>) -> Result<Self> {
        let head = ChainLink { number: collection.last_write, chain: collection.chain };
        let mut run = Self { head, purges: false, shards: BTreeMap::new() };
        for (number, write) in writes {
            if number <= run.head.number || write.changes.is_empty() {
                return Err(Error::invalid(format!("write {number} is empty or out of order")));
            }
            let write = collection
                .schema
                .revalidate_write(write)
                .map_err(|it| it.within(format_args!("write {number}")))?;
            run.add(collection, number, write);
        }
        Ok(run)
    }

    fn add(&mut self, collection: &Collection, number: Snapshot, write: Write) {
        self.head = ChainLink { number, chain: self.head.chain.then(number, write.digest()) };
        self.purges |= write.purges();
        let author = write.author.clone();
        for (shard, changes) in by_shard(collection, write) {
            let start = || (collection.shards[shard.0 as usize].head(), Vec::new());
            let (head, shares) = self.shards.entry(shard).or_insert_with(start);
            *head = ChainLink {
                number,
                chain: head.chain.then(number, Digest::of_set(changes.iter().map(Change::digest))),
            };
            shares.push(ShardChanges { restores: Some(self.head), author: author.clone(), changes });
        }
    }

    /// Returns the parts, the collection's new hash chain, and the new chain of each part's shard. The
    /// cluster state takes these chains as they are, since it can't compute them from a commit that stands
    /// for many writes.
    fn split(self, collection: &Collection, salt: u128) -> (Split, ChainLink, Vec<ChainLink>) {
        let part = |(shard, (head, shares)): (ShardId, (ChainLink, Vec<ShardChanges>))| {
            ((Part::new(collection, shard, salt, shares), (Digest::default(), Some(IdBits::default()))), head)
        };
        let (parts, shard_heads) = self.shards.into_iter().map(part).unzip();
        (Split { purges: self.purges, parts, ..Split::default() }, self.head, shard_heads)
    }
}
