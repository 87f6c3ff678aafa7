//! Turning parts into segments, within the node's memory.
//!
//! A write is admitted when its parts are stored, and only then can it be refused. Once committed, it is applied
//! by every replica that stored it, however short of memory: or else a full node could not restart.

use std::sync::Arc;

use tideline_index::{PreparedWrite, memory_to_prepare, prepare};
use tideline_model::{Change, Result, Schema};
use tideline_runtime::{BULK_BYTES, Charge, Purpose};
use tideline_state::ChainLink;

use crate::Replication;
use crate::parts::{Part, ShardChanges};

/// Deletes and purges that need no more memory than this are never refused for want of it.
const SMALL_REMOVAL_BYTES: u64 = 4 << 20;

/// How a part came here.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Source {
    /// From a coordinator, which has yet to commit it.
    Coordinator,
    /// From the node's own log of parts, so it has been admitted before.
    Disk,
    /// From a peer, after its commit. This node missed it, or refused it.
    Peer,
}

/// A part's changes, and the memory to index them.
pub(crate) struct DecodedPart {
    schema: Arc<Schema>,
    shares: Vec<ShardChanges>,
    part_bytes: u64,
    memory: Charge,
}

/// A part's shares, checked and ready to be applied.
pub(crate) struct ReadyPart {
    pub shares: ReadyChanges,
    pub memory: Charge,
}

pub(crate) enum ReadyChanges {
    Indexed(Vec<(Option<ChainLink>, PreparedWrite)>),
    /// Too small to be worth a segment of their own. They are indexed with the writes around them.
    Small(Vec<ShardChanges>),
}

impl DecodedPart {
    /// A part of few bytes can still be much work, such as one of many ids.
    pub fn is_bulk(&self) -> bool {
        self.part_bytes >= BULK_BYTES || self.memory.bytes() >= 8 * BULK_BYTES
    }
}

impl Replication {
    /// Decodes one of some parts that have `all_bytes` together. Fails with `memory_full`.
    pub(crate) async fn decode_part(
        &self,
        schema: Arc<Schema>,
        part: Part,
        source: Source,
        all_bytes: u64,
    ) -> Result<DecodedPart> {
        let memory = self.env.memory.clone();
        let decode_part = move || {
            let shares = part.shares()?;
            let bytes = shares.iter().map(|share| memory_to_prepare(&schema, &share.changes)).sum();
            let mut changes = shares.iter().flat_map(|share| &share.changes);
            let only_removes = changes.all(|change| matches!(change, Change::Delete(_) | Change::Purge(_)));
            let memory = match source {
                Source::Disk => memory.charge(bytes),
                _ if only_removes && bytes <= SMALL_REMOVAL_BYTES => memory.charge(bytes),
                Source::Coordinator if !only_removes => memory.reserve(bytes, Purpose::Growth)?,
                Source::Coordinator | Source::Peer => memory.reserve(bytes, Purpose::Maintenance)?,
            };
            Ok(DecodedPart { schema, shares, part_bytes: part.size(), memory })
        };
        self.transcode(all_bytes, decode_part).await
    }

    pub(crate) async fn make_ready(&self, decoded: DecodedPart, is_small: bool) -> Result<ReadyPart> {
        if !is_small || decoded.is_bulk() {
            return self.index(decoded).await;
        }
        let DecodedPart { schema, shares, memory, .. } = decoded;
        shares.iter().try_for_each(|share| schema.check_changes(&share.changes))?;
        Ok(ReadyPart { shares: ReadyChanges::Small(shares), memory })
    }

    async fn index(&self, decoded: DecodedPart) -> Result<ReadyPart> {
        let is_bulk = decoded.is_bulk();
        let DecodedPart { schema, shares, part_bytes, mut memory } = decoded;
        let index_share = move |share: ShardChanges| {
            schema.check_changes(&share.changes)?;
            Ok((share.restores, prepare(&schema, &share.changes)))
        };
        let index = move || {
            let shares = shares.into_iter().map(index_share).collect::<Result<Vec<_>>>()?;
            memory.resize(shares.iter().map(|(_, prepared)| prepared.heap_bytes()).sum());
            Ok(ReadyPart { shares: ReadyChanges::Indexed(shares), memory })
        };
        self.env.compute(if is_bulk { BULK_BYTES } else { part_bytes }, index).await
    }
}
