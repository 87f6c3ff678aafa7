//! Restores the writes of an archive under their original numbers, many in each commit.

use std::collections::BTreeMap;
use std::sync::Arc;

use tideline_model::{Change, Digest, Error, ErrorCode, Result, ShardId, Snapshot, Write};
use tideline_scheduler::Lane;
use tideline_state::{ChainLink, Collection, Command, IdempotencyHash, RestoreBatch};

use crate::Replication;
use crate::group::Group;
use crate::parts::{Part, ShardChanges, Split, by_shard};

/// Consecutive writes of an archive, divided among the shards of the new collection.
struct ArchivedWrites {
    /// The collection's hash chain after these writes.
    head: ChainLink,
    purges: bool,
    /// For each shard, its own hash chain after these writes, and its changes from each of them.
    shards: BTreeMap<ShardId, (ChainLink, Vec<ShardChanges>)>,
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
        let last_write = collection.origin.as_ref().ok_or_else(not_restored)?.last_write;
        if writes.iter().any(|(number, _)| *number > last_write) {
            return Err(Error::invalid(format!("writes: the archive ends with write {last_write}")));
        }
        writes.retain(|(number, _)| *number > collection.last_write);
        if writes.is_empty() {
            return Ok(());
        }
        let id = collection.id;
        let after = collection.chain;
        let salt = self.salt();
        let divide =
            move || Ok::<_, Error>(ArchivedWrites::new(&collection, writes)?.split(&collection, salt));
        let (split, head, shard_heads) = self.env.compute_in(Lane::Long, divide).await?;
        if head.chain != chain {
            return Err(Error::new(
                ErrorCode::Conflict,
                "these writes do not continue the collection's hash chain",
            ));
        }
        let _permit = self.coordinating.try_acquire(split.bytes())?;
        let command =
            |commit| Command::Restore(RestoreBatch { commit, after, head, shard_heads: shard_heads.clone() });
        self.store_and_commit(id, &split, IdempotencyHash::drawn(salt), command, None, Group::none())
            .await
            .map(drop)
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
        for (shard, changes) in by_shard(collection, write) {
            let start = || (collection.shards[shard.0 as usize].head(), Vec::new());
            let (head, shares) = self.shards.entry(shard).or_insert_with(start);
            *head = ChainLink {
                number,
                chain: head.chain.then(number, Digest::of_set(changes.iter().map(Change::digest))),
            };
            shares.push(ShardChanges { restores: Some(self.head), changes });
        }
    }

    /// Returns the parts, the collection's new hash chain, and the new chain of each part's shard. The
    /// cluster state takes these chains as they are, since it can't compute them from a commit that stands
    /// for many writes.
    fn split(self, collection: &Collection, salt: u128) -> (Split, ChainLink, Vec<ChainLink>) {
        let part = |(shard, (head, shares)): (ShardId, (ChainLink, Vec<ShardChanges>))| {
            ((Part::new(collection, shard, salt, shares), Default::default()), head)
        };
        let (parts, shard_heads) = self.shards.into_iter().map(part).unzip();
        (Split { purges: self.purges, parts, ..Split::default() }, self.head, shard_heads)
    }
}
