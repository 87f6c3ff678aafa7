//! Turning parts into segments, within the node's memory.
//!
//! A write is admitted when its parts are stored, and only then can it be refused. Once committed, it is applied
//! by every replica that stored it, however short of memory: or else a full node could not restart.

use std::sync::Arc;

use tideline_index::{Prepared, memory_to_prepare, prepare};
use tideline_model::{Change, Result, Schema};
use tideline_runtime::{BULK_BYTES, Charge, Purpose};
use tideline_state::Link;

use crate::Replication;
use crate::parts::{Part, Share};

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
pub(crate) struct Admitted {
    schema: Arc<Schema>,
    shares: Vec<Share>,
    part_bytes: u64,
    memory: Charge,
}

/// A part's shares, checked and ready to be applied.
pub(crate) struct Ready {
    pub shares: Shares,
    pub memory: Charge,
}

pub(crate) enum Shares {
    Indexed(Vec<(Option<Link>, Prepared)>),
    /// Too small to be worth a segment of their own. They are indexed with the writes around them.
    Small(Vec<Share>),
}

impl Admitted {
    /// A part of few bytes can still be much work, such as one of many ids.
    pub fn is_bulk(&self) -> bool {
        self.part_bytes >= BULK_BYTES || self.memory.bytes() >= 8 * BULK_BYTES
    }
}

impl Replication {
    /// Decodes one of some parts that have `all_bytes` together. Fails with `memory_full`.
    pub(crate) async fn admit(
        &self,
        schema: Arc<Schema>,
        part: Part,
        source: Source,
        all_bytes: u64,
    ) -> Result<Admitted> {
        let memory = self.host.memory.clone();
        let admit = move || {
            let shares = part.shares()?;
            let bytes = shares.iter().map(|share| memory_to_prepare(&schema, &share.changes)).sum();
            let mut changes = shares.iter().flat_map(|share| &share.changes);
            let only_removes = changes.all(|change| matches!(change, Change::Delete(_) | Change::Purge(_)));
            let memory = match source {
                Source::Disk => memory.charge(bytes),
                _ if only_removes && bytes <= SMALL_REMOVAL_BYTES => memory.charge(bytes),
                Source::Coordinator if !only_removes => memory.reserve(bytes, Purpose::Growth)?,
                Source::Coordinator | Source::Peer => memory.reserve(bytes, Purpose::Upkeep)?,
            };
            Ok(Admitted { schema, shares, part_bytes: part.size(), memory })
        };
        self.transcode(all_bytes, admit).await
    }

    pub(crate) async fn make_ready(&self, admitted: Admitted, is_small: bool) -> Result<Ready> {
        if !is_small || admitted.is_bulk() {
            return self.index(admitted).await;
        }
        let Admitted { schema, shares, memory, .. } = admitted;
        shares.iter().try_for_each(|share| schema.check_changes(&share.changes))?;
        Ok(Ready { shares: Shares::Small(shares), memory })
    }

    async fn index(&self, admitted: Admitted) -> Result<Ready> {
        let is_bulk = admitted.is_bulk();
        let Admitted { schema, shares, part_bytes, mut memory } = admitted;
        let index_share = move |share: Share| {
            schema.check_changes(&share.changes)?;
            Ok((share.restores, prepare(&schema, &share.changes)))
        };
        let index = move || {
            let shares = shares.into_iter().map(index_share).collect::<Result<Vec<_>>>()?;
            memory.resize(shares.iter().map(|(_, prepared)| prepared.heap_bytes()).sum());
            Ok(Ready { shares: Shares::Indexed(shares), memory })
        };
        self.host.compute(if is_bulk { BULK_BYTES } else { part_bytes }, index).await
    }
}
