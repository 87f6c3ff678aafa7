//! Restores one shard, all of whose replicas are lost, while the rest of its collection stays as it is.
//!
//! The writes go to one replica, and the others then copy that. As after any start, it serves only if its content
//! has the hash chain that the log has for the shard. So no archive can make it give a wrong answer.

use std::pin::pin;

use anyhow::{Result, bail, ensure};
use futures::TryStreamExt;
use tideline_client::Failover;
use tideline_model::Snapshot;

use crate::batch::Batch;
use crate::partition::Partition;
use crate::plan::{Progress, plan, repeat};
use crate::reader::Reader;
use crate::store::Archive;
use crate::take::RestoreOptions;
use crate::wire::LostShard;

/// How often the replica may restart, and so lose its last writes, before the command gives up.
const MOST_PASSES: usize = 8;

struct Refill<'a> {
    nodes: &'a Failover,
    reader: Reader,
    partition: Partition,
    batch_weight: u64,
    progress: Progress,
    /// The last write that the replica has, or `None` if it is not lost.
    has: Option<Snapshot>,
}

/// Returns `false` if the shard is not lost. Only the trust and the progress of `options` matter.
pub async fn restore_lost_shard(
    nodes: &Failover,
    collection: &str,
    index: u32,
    archive: &Archive,
    options: RestoreOptions,
) -> Result<bool> {
    let (reader, plan) = (archive.reader(collection).await?, plan(nodes, collection, archive).await?);
    ensure!(index < plan.shards, "{collection} has only the shards 0 to {}", plan.shards - 1);
    options.trust.require(nodes, &reader).await?;
    let (end, live) =
        (reader.seal().last_write, repeat(nodes, |node| async move { node.seal(collection).await }).await?);
    let is_past =
        end <= live.last_write && !live.lost.iter().any(|&(first, last)| (first..=last).contains(&end));
    ensure!(
        reader.seal().created == live.created && is_past,
        "{} holds another history of {collection} than the cluster",
        archive.location
    );
    let partition = Partition { modulus: plan.shards, residue: index };
    let mut refill = Refill {
        nodes,
        reader,
        partition,
        batch_weight: plan.run_bytes,
        progress: options.progress,
        has: None,
    };
    refill.send(&Batch::default()).await?;
    if refill.has.is_none() {
        return Ok(false);
    }
    for _ in 0..MOST_PASSES {
        if refill.pass().await? {
            // The replica takes another batch only after it has tried to serve.
            refill.send(&Batch::default()).await?;
            ensure!(
                refill.has.is_none(),
                "shard {index} is still lost: it has had writes that the archive lacks, which ends with write {end}. \
                 Use a newer archive, or drop the collection and restore all of it"
            );
        }
        if refill.has.is_none() {
            return Ok(true);
        }
    }
    bail!("shard {index} kept losing what it was sent: run the command again to go on")
}

impl Refill<'_> {
    /// Sends all that the replica lacks. Returns `false` if that didn't take one of the batches.
    async fn pass(&mut self) -> Result<bool> {
        let (mut writes, mut batch) = (pin!(self.reader.writes()), Batch::default());
        let (had, all, mut seen) = (self.has, self.reader.changes(), 0);
        while let Some(mut write) = writes.try_next().await? {
            seen += write.changes;
            write.blocks.retain(|(place, _)| self.reader.runs()[*place].partition.overlaps(self.partition));
            if Some(write.at.number) <= had {
                batch = Batch::after(write.at);
            } else if !write.blocks.is_empty()
                && let Some(full) = batch.push_within(write, self.batch_weight)
            {
                if !self.send(&full).await? {
                    return Ok(false);
                }
                (self.progress.0)(seen as f64 / all as f64, 0);
            }
        }
        self.send(&batch).await
    }

    /// Returns whether the batch was taken.
    async fn send(&mut self, batch: &Batch) -> Result<bool> {
        let (seal, has) = (self.reader.seal(), self.has.unwrap_or_default());
        let shard = LostShard { index: self.partition.residue, has, archive_ends_with: seal.last_write };
        let message = batch.message(&self.reader, false, Some(shard)).await?;
        let reply = repeat(self.nodes, |node| message.send(node, &seal.collection)).await?;
        self.has = reply.lost_shard_has.map(|[_, now]| now);
        Ok(reply.lost_shard_has.is_some_and(|[before, _]| before == has))
    }
}
