//! Restores the writes of an archive under their original numbers, many in each commit.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tideline_model::{
    Change, CollectionId, Digest, DocId, Error, ErrorCode, Result, ShardId, Snapshot, Version, Write,
};
use tideline_runtime::Charge;
use tideline_scheduler::Lane;
use tideline_state::{
    ChainLink, ClusterState, Collection, Command, Commit, IdempotencyHash, RestoreBatch, ShardState,
};
use tokio::time::timeout;

use super::conditions::Conditions;
use super::group::Group;
use crate::Writer;
use crate::messages::WantedIds;
use crate::parts::{Part, ShardChanges, Split, by_shard, memory_to_split};

/// A batch that waits for its turn gives up if no other is committed for so long.
const TURN_PATIENCE: Duration = Duration::from_secs(30);

/// Consecutive writes of an archive, divided among the shards of the new collection.
struct ArchivedWrites {
    /// The collection's hash chain after these writes.
    head: ChainLink,
    purges: bool,
    /// For each shard, its changes from each of them, and the digests of those.
    shards: BTreeMap<ShardId, (Vec<ShardChanges>, ShareDigests)>,
}

type ShareDigests = Vec<(Snapshot, Digest)>;

/// What the commit of a batch needs to know of its writes.
#[derive(Serialize, Deserialize)]
struct BatchSummary {
    /// The collection's hash chain before the batch, and after it.
    after: ChainLink,
    head: ChainLink,
    /// For each part. A shard's own chain can be worked out only once the batch before has been committed.
    shares: Vec<(ShardId, ShareDigests)>,
    /// Only the archive's last batch has these.
    erasures: Option<Erasures>,
    last_purge: Option<Snapshot>,
}

/// A batch whose parts are on their replicas. Any node can commit it.
#[derive(Serialize, Deserialize)]
pub struct StoredBatch {
    collection: CollectionId,
    /// There is none if the collection has all its writes already.
    news: Option<(Commit, BatchSummary)>,
}

/// What consecutive writes of an archive say about erased content.
#[derive(Default, Serialize, Deserialize)]
struct Erasures {
    /// The ids whose content is erased in one of them, and that no later one purges.
    unexplained: BTreeSet<DocId>,
    purged: BTreeMap<ShardId, BTreeSet<DocId>>,
}

impl Writer {
    /// Appends those of `writes` that the collection doesn't have yet. They must bring its hash chain to
    /// `chain`, so a batch that is damaged or out of order changes nothing.
    pub async fn restore(
        self: &Arc<Self>,
        collection: &str,
        writes: Vec<(Snapshot, Write)>,
        chain: Digest,
    ) -> Result<()> {
        let collection = self.log.read_index().await?.collection(collection)?.clone();
        let (id, group) = (collection.id, &mut Group::none());
        let first = writes.first().map_or(Snapshot(0), |(number, _)| *number);
        if let Some((split, summary, key, _memory)) =
            self.split_batch(&collection, ChainLink::default(), writes, chain).await?
        {
            let command = self.command_for(&collection, summary).await?;
            let _permit = self.coordinating.of(split.bytes()).try_acquire(split.bytes())?;
            self.store_and_commit(id, &split, key, command, &Conditions::default(), group).await?;
        }
        self.note_commit(id, first, group).await.map(drop)
    }

    /// The first half of [`Self::restore`], for the writes that follow `after`. It is nearly all the work, and doesn't
    /// wait until the collection has got that far, so many nodes can store batches at once. The writes come with their
    /// memory, most of which is given back before the replicas need theirs.
    pub async fn store_batch(
        self: &Arc<Self>,
        collection: &Arc<Collection>,
        after: ChainLink,
        (writes, mut decoded): (Vec<(Snapshot, Write)>, Charge),
        chain: Digest,
    ) -> Result<StoredBatch> {
        let mut batch = StoredBatch { collection: collection.id, news: None };
        if let Some((split, summary, key, _memory)) =
            self.split_batch(collection, after, writes, chain).await?
        {
            decoded.resize(decoded.bytes().min(split.bytes()));
            self.env.memory.refresh();
            let (_permit, cluster_state) =
                (self.coordinating.of(split.bytes()).try_acquire(split.bytes())?, self.log.cluster_state());
            let expires = cluster_state.expiry_after(self.settings.part_lifetime);
            let commit =
                self.store(&cluster_state, collection.id, &split, key, expires, &mut Group::none()).await?;
            batch.news = Some((commit, summary));
        }
        Ok(batch)
    }

    /// Commits a batch once the one before it has been. If it fails with a retryable error, it must be stored again.
    pub async fn commit_batch(
        self: &Arc<Self>,
        StoredBatch { collection: id, news }: StoredBatch,
    ) -> Result<()> {
        let Some((commit, summary)) = news else { return self.note_restored(id).await };
        let (collection, head) = (self.await_turn(id, summary.after.number).await?, summary.head);
        if collection.reached().number < head.number {
            let command = self.command_for(&collection, summary).await?;
            if let Err(refusal) = self.log.commit(command(commit)).await? {
                return Err(Error { code: ErrorCode::ShardUnavailable, ..refusal.into() });
            }
        }
        self.note_restored(id).await
    }

    /// Waits until the collection has the write `after`, for as long as other batches are being committed.
    async fn await_turn(&self, id: CollectionId, after: Snapshot) -> Result<Arc<Collection>> {
        let mut collection = self.log.read_index().await?.collection_by_id(id)?.clone();
        while collection.reached().number < after {
            let has_moved = |state: &Arc<ClusterState>| {
                !state.collection_by_id(id).is_ok_and(|it| it.reached() <= collection.reached())
            };
            if timeout(TURN_PATIENCE, self.log.changes().wait_for(has_moved)).await.is_err() {
                return Err(Error::new(
                    ErrorCode::Overloaded,
                    format!("the writes up to {after} have yet to be restored"),
                ));
            }
            collection = self.log.cluster_state().collection_by_id(id)?.clone();
        }
        Ok(collection)
    }

    /// Makes the parts of those writes that the collection lacks, if there are any.
    async fn split_batch(
        &self,
        collection: &Arc<Collection>,
        after: ChainLink,
        mut writes: Vec<(Snapshot, Write)>,
        chain: Digest,
    ) -> Result<Option<(Split, BatchSummary, IdempotencyHash, Charge)>> {
        let not_restored =
            || Error::new(ErrorCode::Conflict, format!("{} is not being restored", collection.name));
        let last_write = collection.restored_through().ok_or_else(not_restored)?;
        if writes.iter().any(|(number, _)| *number > last_write) {
            return Err(Error::invalid(format!("writes: the archive ends with write {last_write}")));
        }
        let current = collection.reached();
        let after = if after.number > current.number { after } else { current };
        writes.retain(|(number, _)| *number > after.number);
        if writes.is_empty() {
            return Ok(None);
        }
        self.await_laggards(&collection.name, writes.iter().map(|it| it.1.total_bytes() as u64).sum()).await;
        let mut documents = writes.iter().flat_map(|(_, write)| &write.changes).filter_map(Change::document);
        if documents.any(|document| document.salt.is_some()) {
            self.log.require_version(Version::V7, "an archive with salted documents").await?;
        }
        if writes.iter().flat_map(|(_, write)| &write.changes).any(Change::has_kin) {
            self.log.require_version(Version::V8, "an archive with the hashes of purged families").await?;
        }
        let memory =
            self.reserve_to_split(writes.iter().map(|(_, write)| memory_to_split(collection, write)).sum())?;
        let is_last = collection.awaited_end().is_some_and(|end| end.chain == chain);
        let (salt, restored) = (self.salt(), collection.clone());
        let divide = move || {
            let erasures = is_last.then(|| Erasures::of(&writes, &restored));
            let last_purge = writes.iter().rfind(|(_, write)| write.purges()).map(|(number, _)| *number);
            let (split, head, shares) = ArchivedWrites::new(&restored, after, writes)?.split(&restored, salt);
            Ok::<_, Error>((split, BatchSummary { after, head, shares, erasures, last_purge }))
        };
        let (split, summary) = self.env.compute_in(Lane::Long, divide).await?;
        if summary.head.chain != chain {
            return Err(discontinuity());
        }
        Ok(Some((split, summary, IdempotencyHash::drawn(salt), memory)))
    }

    /// Checks that the batch is the collection's next, and returns what makes a command of its commit. The cluster
    /// state takes the new chains as they are, since it can't compute them from a commit that stands for many writes.
    async fn command_for(
        &self,
        collection: &Collection,
        summary: BatchSummary,
    ) -> Result<impl Fn(Commit) -> Command + use<>> {
        let BatchSummary { after, head, shares, erasures, last_purge } = summary;
        if after.chain != collection.reached().chain {
            return Err(discontinuity());
        }
        if let Some(erasures) = erasures {
            self.require_explained(collection, erasures).await?;
        }
        let extend = |link: ChainLink, (number, changes)| ChainLink {
            number,
            chain: link.chain.then(number, changes),
        };
        let new_head = |(shard, shares): (ShardId, ShareDigests)| {
            shares.into_iter().fold(collection.shards[shard.index() as usize].head(), extend)
        };
        let shard_heads = Vec::from_iter(shares.into_iter().map(new_head));
        Ok(move |commit| {
            Command::Restore(RestoreBatch {
                commit,
                after: after.chain,
                head,
                shard_heads: shard_heads.clone(),
                last_purge,
            })
        })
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
            last.unexplained = self.history.ask_about_purges(collection, wanted).await?;
        }
        let Some(id) = last.unexplained.first() else { return Ok(()) };
        Err(Error::invalid(format!("writes: the content of {id} is missing, and no purge explains it")))
    }
}

impl Erasures {
    fn of(writes: &[(Snapshot, Write)], collection: &Collection) -> Self {
        let mut erasures = Self::default();
        for change in writes.iter().flat_map(|(_, write)| &write.changes) {
            match change {
                Change::Erased { id, .. } | Change::ErasedPatch { id, .. } => {
                    erasures.unexplained.insert(id.clone());
                }
                Change::Purge(id) => {
                    erasures.unexplained.remove(id);
                    erasures.purged.entry(collection.shard_of(id)).or_default().insert(id.clone());
                }
                Change::Upsert(_) | Change::Patch(_) | Change::Delete(_) => {}
            }
        }
        erasures
    }
}

fn discontinuity() -> Error {
    Error::new(ErrorCode::Conflict, "these writes do not continue the collection's hash chain")
}

impl ArchivedWrites {
    fn new(collection: &Collection, head: ChainLink, writes: Vec<(Snapshot, Write)>) -> Result<Self> {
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
        self.purges |= write.purges();
        let (author, shares) = (write.author.clone(), by_shard(collection, write));
        let digests =
            Vec::from_iter(shares.values().map(|changes| Vec::from_iter(changes.iter().map(Change::digest))));
        self.head =
            ChainLink { number, chain: self.head.chain.then(number, Digest::of_set(digests.concat())) };
        for ((shard, changes), digests) in shares.into_iter().zip(digests) {
            let (shares, share_digests) = self.shards.entry(shard).or_default();
            shares.push(ShardChanges { restores: Some(self.head), author: author.clone(), changes });
            share_digests.push((number, Digest::of_set(digests)));
        }
    }

    /// Returns the parts, the collection's new hash chain, and the digests of each part's shares.
    fn split(self, collection: &Collection, salt: u128) -> (Split, ChainLink, Vec<(ShardId, ShareDigests)>) {
        let part = |(shard, (shares, digests))| {
            ((Part::new(collection, shard, salt, shares), Digest::default()), (shard, digests))
        };
        let (parts, shares) = self.shards.into_iter().map(part).unzip();
        (Split { purges: self.purges, parts, ..Split::default() }, self.head, shares)
    }
}
