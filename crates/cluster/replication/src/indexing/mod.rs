//! Decodes and indexes parts, within the node's limit on memory.
//!
//! A write can be refused for lack of memory only while its parts are being stored. Once it is committed,
//! every replica that stored it must apply it, however short of memory the node is. Otherwise a full node
//! could never restart. Only under a lowered limit does a write wait for room: see `lowered_limit`.

pub(crate) mod prepared;
pub(crate) mod removals;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tideline_index::{PreparedWrite, ShardStore as Index, memory_to_prepare, prepare};
use tideline_model::{Change, Result, Schema};
use tideline_runtime::{BULK_BYTES, Charge, Memory, Purpose};
use tideline_scheduler::{RequestContext, charged};
use tideline_state::{ChainLink, ShardRef};

use self::removals::RemovalAccounts;
use crate::parts::{Part, PartInFile, Piece, ShardChanges};
use crate::{Replicas, lowered_limit};

/// Deletes and purges that need no more memory than this are taken by a full node too. See `removals`.
const SMALL_REMOVAL_BYTES: u64 = 4 << 20;
/// The memory for a small part's place in the cache of prepared parts, besides its changes.
const BYTES_PER_CACHED_PART: u64 = 512;

/// Where a part came from, which decides whether it may be refused.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Source {
    /// From a coordinator that has not committed the write yet.
    Coordinator,
    /// From this node's own log of parts, so the node has accepted it before.
    Disk,
    /// From a peer, after the commit. This node missed the part when it was first sent, or refused it.
    Peer,
}

/// A part's changes, together with the memory that was reserved to index them.
pub(crate) struct DecodedPart {
    schema: Arc<Schema>,
    shares: Vec<ShardChanges>,
    part_bytes: u64,
    memory: Charge,
}

/// A part's changes, checked against the schema and ready to be applied.
pub(crate) struct ReadyPart {
    pub shares: ReadyChanges,
    pub memory: Charge,
    /// The request that is charged for applying it. The log doesn't say who wrote a part, so one that is
    /// replayed from the disk or from a peer is charged to no user.
    pub request: Arc<RequestContext>,
}

pub(crate) enum ReadyChanges {
    /// The changes of each write, indexed as a segment of their own.
    Indexed(Vec<(Option<ChainLink>, PreparedWrite)>),
    /// Changes that are too few to be worth a segment of their own. They are indexed later, together with the
    /// writes around them.
    Small(Vec<ShardChanges>),
}

impl DecodedPart {
    /// Whether indexing this is bulk work. Even a part of few bytes can be, for example if it consists of
    /// very many short ids.
    pub fn is_bulk(&self) -> bool {
        self.part_bytes >= BULK_BYTES || self.memory.bytes() >= 8 * BULK_BYTES
    }

    /// Whether it holds documents or patches, and not only removals.
    pub fn has_content(&self) -> bool {
        let mut changes = self.shares.iter().flat_map(|share| &share.changes);
        changes.any(|change| change.document().is_some() || change.patch().is_some())
    }

    pub fn ids_with_content(&self) -> tideline_state::IdHashes {
        let changes = self.shares.iter().flat_map(|share| &share.changes);
        let changes = changes.filter(|change| change.document().is_some() || change.patch().is_some());
        tideline_state::IdHashes::of_all(changes.map(|change| change.id()))
    }

    /// What this counts in the cache of prepared parts. A small part takes many times its size there, and its
    /// memory may have been granted without a look at the limit.
    pub fn cached_bytes(&self) -> u64 {
        match self.memory.bytes() {
            bytes @ ..=SMALL_REMOVAL_BYTES => bytes + BYTES_PER_CACHED_PART,
            _ => self.part_bytes,
        }
    }
}

/// What decides whether a part's changes get their memory.
struct Budget {
    memory: Memory,
    removals: RemovalAccounts,
    /// The index of the part's replica, if that is open.
    index: Option<Arc<Index>>,
    source: Source,
    /// Whether the replica is rejoining under a lower limit than its parts were accepted under.
    is_limit_lowered: bool,
}

impl Budget {
    /// Reserves the memory for decoding a large part. What its changes need is known only afterwards.
    fn reserve_to_decode(&self, part: &Part) -> Result<Charge> {
        match self.source == Source::Disk || part.size() <= SMALL_REMOVAL_BYTES {
            true => Ok(self.memory.charge(part.size())),
            false => self.memory.reserve(part.size(), Purpose::Write),
        }
    }

    fn reserve(&self, schema: &Schema, shares: &[ShardChanges]) -> Result<Charge> {
        let Self { memory, removals, index, source, is_limit_lowered } = self;
        let to_fold = |changes| index.as_ref().map_or(0, |index| index.memory_to_fold(changes));
        let bytes =
            shares.iter().map(|it| memory_to_prepare(schema, &it.changes) + to_fold(&it.changes)).sum();
        let changes = || shares.iter().flat_map(|share| &share.changes);
        let only_removes = changes().all(|change| matches!(change, Change::Delete(_) | Change::Purge(_)));
        let all_have_effect = || {
            let view = index.as_ref().map(|index| index.view(index.applied()));
            view.is_some_and(|view| changes().all(|change| view.would_remove(change)))
        };
        let is_welcome = only_removes && (removals.has_spare_room(memory) || all_have_effect());
        if let Some(index) = index
            && *source == Source::Coordinator
            && changes().any(|change| change.patch().is_some())
        {
            let room = memory.reserve(index.memory_to_settle(), Purpose::Maintenance);
            drop(room.map_err(|error| error.within("saving the shard's patches"))?);
        }
        match source {
            Source::Disk if only_removes && bytes <= SMALL_REMOVAL_BYTES => Ok(memory.charge(bytes)),
            Source::Disk if *is_limit_lowered => lowered_limit::reserve(memory, bytes),
            Source::Disk => Ok(memory.charge(bytes)),
            _ if is_welcome && bytes <= SMALL_REMOVAL_BYTES => Ok(memory.charge(bytes)),
            Source::Coordinator if !only_removes => removals.reserve_growth(memory, bytes),
            Source::Coordinator if !is_welcome => memory
                .reserve(bytes, Purpose::Growth)
                .map_err(|error| error.within("some of the ids to remove don't exist")),
            Source::Coordinator | Source::Peer => memory.reserve(bytes, Purpose::Maintenance),
        }
    }
}

impl Replicas {
    /// Decodes a part and reserves the memory to index it, or fails with `memory_full`. `all_bytes` is the
    /// size of all the parts that arrived together, which decides whether this is done off the async threads.
    pub(crate) async fn decode_part(
        &self,
        schema: Arc<Schema>,
        part: Part,
        source: Source,
        all_bytes: u64,
    ) -> Result<DecodedPart> {
        let budget = self.budget(part.shard, source);
        let decode_part = move || {
            let shares = budget.reserve_to_decode(&part).and_then(|_decoding| part.decode())?.shares;
            let part_bytes = part.size();
            drop(part);
            let memory = budget.reserve(&schema, &shares)?;
            Ok(DecodedPart { schema, shares, part_bytes, memory })
        };
        self.peers.transcode(all_bytes, decode_part).await
    }

    fn budget(&self, shard: ShardRef, source: Source) -> Budget {
        let index = self.replica(shard).and_then(|replica| replica.index());
        let is_rejoining = self.replica(shard).is_some_and(|it| it.serving_index().is_none());
        Budget {
            memory: self.env.memory.clone(),
            removals: self.removals.clone(),
            index,
            source,
            is_limit_lowered: is_rejoining && self.lowered_limit.applies(),
        }
    }

    /// Indexes a large committed part, with the memory for one piece at a time. The indexed pieces stay in memory
    /// up to the size of a checkpoint, and wait in files beyond that.
    pub(crate) async fn index_in_pieces(
        &self,
        schema: Arc<Schema>,
        index: Arc<Index>,
        part: PartInFile,
        source: Source,
    ) -> Result<ReadyPart> {
        let (budget, request) = (self.budget(part.shard, source), RequestContext::current());
        let (piece_bytes, most_bytes) = (self.settings.piece_bytes, self.settings.checkpoint_after.bytes);
        let part_bytes = part.size();
        let work = move || {
            let (mut memory, mut writes) = (budget.memory.charge(0), Vec::<PreparedWrite>::new());
            let shares = part.decode_in_pieces(piece_bytes as usize, &mut |Piece { share, changes }| {
                schema.check_changes(&changes)?;
                let piece = [ShardChanges { changes, ..ShardChanges::default() }];
                let _working = budget.reserve(&schema, &piece)?;
                let mut prepared = prepare(&schema, &piece[0].changes);
                drop(piece);
                if memory.bytes() + prepared.heap_bytes() > most_bytes {
                    index.spill(&mut prepared);
                }
                memory.resize(memory.bytes() + prepared.heap_bytes());
                writes.resize_with(share + 1, PreparedWrite::default);
                writes[share].add_piece(prepared);
                Ok(())
            })?;
            writes.resize_with(shares.len(), PreparedWrite::default);
            let indexed =
                shares.into_iter().zip(writes).map(|(it, write)| (it.restores, write.by(it.author)));
            let shares = ReadyChanges::Indexed(indexed.collect());
            Ok(ReadyPart { shares, memory, request })
        };
        self.indexed_parts.fetch_add(1, Relaxed);
        self.run_limited(&self.work_limits.large_parts, part_bytes, work).await
    }

    pub(crate) async fn make_ready(&self, decoded: DecodedPart, is_small: bool) -> Result<ReadyPart> {
        if !is_small || decoded.is_bulk() {
            return self.index(decoded).await;
        }
        let DecodedPart { schema, shares, memory, .. } = decoded;
        charged(|| shares.iter().try_for_each(|share| schema.check_changes(&share.changes)))?;
        Ok(ReadyPart { shares: ReadyChanges::Small(shares), memory, request: RequestContext::current() })
    }

    async fn index(&self, decoded: DecodedPart) -> Result<ReadyPart> {
        let is_bulk = decoded.is_bulk();
        let DecodedPart { schema, shares, part_bytes, mut memory } = decoded;
        let index_share = move |share: ShardChanges| {
            schema.check_changes(&share.changes)?;
            Ok((share.restores, prepare(&schema, &share.changes).by(share.author)))
        };
        let request = RequestContext::current();
        let index = move || {
            let shares = shares.into_iter().map(index_share).collect::<Result<Vec<_>>>()?;
            memory.resize(shares.iter().map(|(_, prepared)| prepared.heap_bytes()).sum());
            Ok(ReadyPart { shares: ReadyChanges::Indexed(shares), memory, request })
        };
        self.indexed_parts.fetch_add(1, Relaxed);
        self.env.compute(if is_bulk { BULK_BYTES } else { part_bytes }, index).await
    }
}
