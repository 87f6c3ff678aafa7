//! Takes the batches of a restore, for a whole collection or for one lost shard.

use std::sync::Arc;

use axum::body::Bytes;
use tideline_archive::ChainHead;
use tideline_archive::wire::{BatchReply, BatchRequest, LostShard, Message};
use tideline_model::{Error, ErrorCode, Result, Write};
use tideline_replication::StoredBatch;
use tideline_runtime::{Charge, Purpose};
use tideline_scheduler::{Demand, Lane};
use tideline_state::{ChainLink, Collection, ShardRef};

use super::{Archiving, Errand, refusal};

impl Archiving {
    /// `held` is what admitted the request. It is let go before any wait for another node or batch, which may need it.
    pub async fn restore(&self, name: &str, batch: Bytes, held: impl Send) -> Result<BatchReply> {
        let message = Message::of_batch(&batch).map_err(refusal)?;
        if let Some(shard) = message.header.lost_shard {
            drop(held);
            return self.refill(name, shard, batch).await;
        }
        let stored = if message.header.location.is_some() {
            drop((held, message));
            let collection = self.node.collection(name).await?;
            let holders =
                collection.shards.iter().flat_map(|shard| &shard.replicas).map(|it| it.node).collect();
            self.send(holders, name, Errand::StoreBatch(batch)).await?
        } else {
            drop(batch);
            let stored = self.store(name, message).await?;
            drop(held);
            stored
        };
        self.node.replication.writer.commit_batch(stored).await.map(|()| BatchReply::default())
    }

    pub(super) async fn admit_and_store(&self, name: &str, batch: Bytes) -> Result<StoredBatch> {
        let message = Message::of_batch(&batch).map_err(refusal)?;
        let demand = Demand::Write { bytes: message.weight().map_err(refusal)? };
        let _permit = self.node.searcher.admission.admit(demand).await?;
        self.store(name, message).await
    }

    async fn store(&self, name: &str, message: Message<BatchRequest>) -> Result<StoredBatch> {
        let BatchRequest { after, through, .. } = &message.header;
        let (after, chain) = (ChainLink { number: after.0, chain: after.1.parse()? }, through.1.parse()?);
        let _stream = self.streams.acquire().await.expect("the semaphore is never closed");
        let collection = self.node.collection(name).await?;
        let (writes, memory) = self.decode(&collection, message).await?;
        let writes = writes.into_iter().map(|(at, write)| (at.number, write)).collect();
        self.node.replication.writer.store_batch(&collection, after, (writes, memory), chain).await
    }

    async fn decode(
        &self,
        collection: &Arc<Collection>,
        mut message: Message<BatchRequest>,
    ) -> Result<(Vec<(ChainHead, Write)>, Charge)> {
        let [wanted, least] = message.memory_bytes().map_err(refusal)?;
        let reserve = |bytes| self.node.env.memory.reserve(bytes, Purpose::Write);
        let memory = reserve(wanted).or_else(|_| reserve(least))?;
        message
            .read_bodies(&self.archives, &collection.name)
            .await
            .map_err(|it| self.on_node(refusal(it)))?;
        let collection = collection.clone();
        let decode = move || message.into_writes(&collection.name, &collection.schema).map_err(refusal);
        Ok((self.node.env.compute_in(Lane::Long, decode).await?, memory))
    }

    async fn refill(&self, name: &str, lost: LostShard, batch: Bytes) -> Result<BatchReply> {
        let (collection, LostShard { index, archive_ends_with: end, .. }) =
            (self.node.collection(name).await?, lost);
        let shard =
            collection.shards.get(index as usize).ok_or_else(|| Error::invalid("there is no such shard"))?;
        let reply: BatchReply = self.send(vec![shard.replicas[0].node], name, Errand::Refill(batch)).await?;
        // The first batch is empty, so nothing has changed yet. Any later writes may still be in the replicas' parts.
        let needed = shard.trimmed.number;
        if end < needed && reply.lost_shard_has.is_some() {
            let message = format!(
                "shard {index} needs the writes up to {needed}, and the archive ends with {end}. \
                 Use a newer archive, or drop the collection and restore all of it"
            );
            return Err(Error::new(ErrorCode::Conflict, message));
        }
        Ok(reply)
    }

    pub(super) async fn refill_here(&self, name: &str, batch: Bytes) -> Result<BatchReply> {
        let (collection, message) =
            (self.node.collection(name).await?, Message::of_batch(&batch).map_err(refusal)?);
        let lost = message.header.lost_shard.filter(|it| it.index < collection.shard_count());
        let LostShard { index, has, .. } = lost.ok_or_else(|| Error::invalid("there is no such shard"))?;
        let (shard, last_write) =
            (collection.shard_id(index), collection.shards[index as usize].last_write());
        let [_, least] = message.memory_bytes().map_err(refusal)?;
        let ((writes, mut memory), mut own) = (self.decode(&collection, message).await?, Vec::new());
        // The replica reserves for itself what it makes of the changes.
        memory.resize(least);
        for (ChainHead { number, chain }, mut write) in writes {
            write.changes.retain(|change| number <= last_write && collection.shard_of(change.id()) == shard);
            own.extend((!write.changes.is_empty()).then_some((ChainLink { number, chain }, write)));
        }
        let shard = ShardRef { collection: collection.id, shard };
        Ok(BatchReply { lost_shard_has: self.node.replication.replicas.refill(shard, has, own).await? })
    }
}
