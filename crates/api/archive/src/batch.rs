//! A batch of a restore: some consecutive writes, as the blocks of all partitions that hold them.
//!
//! The command makes it from the heads alone. The node that takes it decodes the blocks and joins the writes.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tideline_client::Client;
use tideline_model::{Change, Schema, Write};

use crate::allowed::AllowedArchives;
use crate::block::{Block, CHANGE_WEIGHT, ChainHead, EncodedBlocks};
use crate::merge::CheckedWrite;
use crate::reader::Reader;
use crate::wire::{BatchReply, BatchRequest, LostShard, Message};

const MOST_WRITES: usize = 2048;
const READS_AT_ONCE: usize = 32;
/// A batch whose blocks repeat so much of their edits is encoded anew, with each edit once.
const MOST_REPEATED_BYTES: u64 = 4 << 20;
/// No change of a write was admitted with less memory than this, besides twice its content.
const LEAST_BYTES_PER_CHANGE: u64 = 128;

/// The writes that follow `after`.
#[derive(Default)]
pub(crate) struct Batch {
    after: ChainHead,
    pub writes: Vec<CheckedWrite>,
    /// For each run, the blocks that hold them.
    blocks: BTreeMap<usize, Vec<Arc<Block>>>,
    weight: u64,
}

impl Batch {
    pub fn after(after: ChainHead) -> Self {
        Self { after, ..Self::default() }
    }

    pub fn end(&self) -> ChainHead {
        self.writes.last().map_or(self.after, |write| write.at)
    }

    pub fn push(&mut self, write: CheckedWrite) {
        for (place, block) in &write.blocks {
            if self.lacks(*place, block) {
                self.weight += block.weight;
                self.blocks.entry(*place).or_default().push(block.clone());
            }
        }
        self.writes.push(write);
    }

    fn lacks(&self, place: usize, block: &Arc<Block>) -> bool {
        self.blocks.get(&place).and_then(|blocks| blocks.last()).is_none_or(|last| !Arc::ptr_eq(last, block))
    }

    /// Adds the next write. If that doesn't fit, it begins a new batch, and this returns the full one.
    pub fn push_within(&mut self, write: CheckedWrite, most_weight: u64) -> Option<Self> {
        let new = write.blocks.iter().filter(|(place, block)| self.lacks(*place, block));
        let more: u64 = new.map(|(_, block)| block.weight).sum();
        let is_full = more > 0 && self.weight + more > most_weight || self.writes.len() == MOST_WRITES;
        let full =
            (is_full && !self.writes.is_empty()).then(|| std::mem::replace(self, Self::after(self.end())));
        self.push(write);
        full
    }

    pub fn halves(&self) -> [Self; 2] {
        let (first, second) = self.writes.split_at(self.writes.len() / 2);
        [(self.after, first), (first[first.len() - 1].at, second)].map(|(after, writes)| {
            let mut half = Self::after(after);
            writes.iter().for_each(|write| half.push(write.clone()));
            half
        })
    }

    /// The batch as it is sent. It has the bodies, unless the nodes read those themselves.
    pub async fn message(
        &self,
        reader: &Reader,
        is_read_by_nodes: bool,
        lost_shard: Option<LostShard>,
    ) -> Result<Message<BatchRequest>> {
        if self.writes.iter().map(|write| write.repeated_bytes).sum::<u64>() < MOST_REPEATED_BYTES {
            return self.as_stored(reader, is_read_by_nodes, lost_shard).await;
        }
        let (stored, reader) = (self.as_stored(reader, false, lost_shard).await?, reader.clone());
        let encode = move || {
            let (mut header, schema) = (stored.header.clone(), reader.schema());
            header.files.truncate(1);
            header.shares_edits = true;
            let writes = stored.into_writes(&reader.seal().collection, schema)?;
            let EncodedBlocks { heads, bodies } =
                EncodedBlocks::sharing_edits(writes, schema.cluster_by.as_deref());
            Ok(Message { header, attachments: vec![heads.into(), bodies.into()] })
        };
        tokio::task::spawn_blocking(encode).await?
    }

    async fn as_stored(
        &self,
        reader: &Reader,
        is_read_by_nodes: bool,
        lost_shard: Option<LostShard>,
    ) -> Result<Message<BatchRequest>> {
        let attach = |(&place, blocks): (&usize, &Vec<Arc<Block>>)| {
            let blocks = Vec::from_iter(blocks.iter().map(|block| Block::clone(block)));
            async move {
                let bodies = if is_read_by_nodes {
                    Bytes::new()
                } else {
                    reader.joined_bodies(place, &blocks).await?
                };
                let heads = Vec::from_iter(blocks.into_iter().map(|block| block.encoded)).concat();
                anyhow::Ok(vec![heads.into(), bodies])
            }
        };
        let attachments =
            stream::iter(Vec::from_iter(self.blocks.iter().map(attach))).buffered(READS_AT_ONCE);
        let [after, through] = [self.after, self.end()].map(|it| (it.number, it.chain.to_string()));
        let files = self
            .blocks
            .iter()
            .map(|(&place, blocks)| (reader.bodies_name(place), blocks[0].bodies.start))
            .collect();
        let location = is_read_by_nodes.then(|| reader.archive.address()).transpose()?;
        let header = BatchRequest {
            after,
            through,
            files,
            location,
            is_encrypted: reader.is_encrypted(),
            lost_shard,
            shares_edits: false,
        };
        Ok(Message { header, attachments: attachments.try_concat().await? })
    }
}

impl Message<BatchRequest> {
    pub(crate) async fn send(&self, node: Client, collection: &str) -> tideline_client::Result<BatchReply> {
        let reply = node.exchange(collection, ["restore", "blocks"], self.encode()).await?;
        serde_json::from_slice(&reply).map_err(|error| tideline_client::Failure::NoAnswer(error.to_string()))
    }

    pub fn of_batch(bytes: &Bytes) -> Result<Self> {
        Self::decode(bytes, |header| 2 * header.files.len())
    }

    /// About how much memory the batch's changes take.
    pub fn weight(&self) -> Result<u64> {
        let of_file = |heads| {
            Ok(Block::list(heads)?
                .iter()
                .map(|it| it.weight.max(it.bodies.end - it.bodies.start))
                .sum::<u64>())
        };
        self.attachments.iter().step_by(2).map(of_file).sum()
    }

    /// The memory for decoding the batch and making its parts, besides that of the message. A write can't be divided,
    /// so the second figure counts the last one no higher than the node did which once accepted it.
    pub fn memory_bytes(&self) -> Result<[u64; 2]> {
        let mut changes = 0;
        for heads in self.attachments.iter().step_by(2) {
            let blocks = Block::list(heads)?.into_iter();
            changes +=
                blocks.filter(|it| it.first_write == self.header.through.0).map(|it| it.changes).sum::<u64>();
        }
        let (weight, held) = (self.weight()?, self.attachments.iter().map(|it| it.len() as u64).sum::<u64>());
        let wanted = 2 * weight - held.min(weight);
        Ok([wanted, wanted.saturating_sub(changes * (2 * CHANGE_WEIGHT - LEAST_BYTES_PER_CHANGE))])
    }

    /// Attaches the bodies, if the command has left it to the node to read them.
    pub async fn read_bodies(&mut self, archives: &AllowedArchives, collection: &str) -> Result<()> {
        let Some(location) = self.header.location.take() else { return Ok(()) };
        let (archive, is_encrypted, mut reads) =
            (&archives.open(&location)?, self.header.is_encrypted, Vec::new());
        for ((name, offset), [heads, bodies]) in
            self.header.files.iter().zip(self.attachments.as_chunks_mut().0)
        {
            ensure!(*offset <= u32::MAX.into(), "no file of bodies is so long");
            let range = *offset..offset + Block::list(heads)?.last().map_or(0, |last| last.bodies.end);
            reads.push(async move {
                let read = archive.get_range(collection, name, range, is_encrypted).await;
                read.map(|bytes| *bodies = bytes).with_context(|| format!("{collection}/{name}"))
            });
        }
        stream::iter(reads).buffer_unordered(READS_AT_ONCE).try_collect().await
    }

    /// The batch's writes, oldest first, with each document checked against its head.
    pub fn into_writes(self, collection: &str, schema: &Schema) -> Result<Vec<(ChainHead, Write)>> {
        let (BatchRequest { after, through, files, shares_edits, .. }, mut writes) =
            (self.header, BTreeMap::new());
        let (mut earlier_edits, mut first_copies) = (Vec::new(), HashMap::new());
        for ((name, _), [heads, bodies]) in files.iter().zip(self.attachments.as_chunks().0) {
            for block in Block::list(heads)? {
                if !shares_edits {
                    earlier_edits.clear();
                }
                let own = bodies
                    .get(block.bodies.start as usize..block.bodies.end as usize)
                    .context("it ends too early");
                let shares = own
                    .and_then(|own| block.writes_after(&mut earlier_edits, own, schema))
                    .with_context(|| format!("{collection}/{name}"))?;
                for (at, mut share) in
                    shares.into_iter().filter(|(at, _)| after.0 < at.number && at.number <= through.0)
                {
                    for change in &mut share.changes {
                        let Change::Patch(patch) = change else { continue };
                        patch.edit =
                            first_copies.entry(patch.edit.digest()).or_insert(patch.edit.clone()).clone();
                    }
                    let first = || (at, Write { changes: Vec::new(), author: share.author });
                    writes.entry(at.number).or_insert_with(first).1.changes.extend(share.changes);
                }
            }
        }
        Ok(writes.into_values().collect())
    }
}
