//! Answers the requests of other nodes.
//!
//! A replica that is still rejoining supplies what it has, just like one that serves. Otherwise the replicas
//! of a cluster whose nodes had all restarted would wait for each other for ever.

use std::ops::RangeBounds;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, join, join_all, try_join_all};
use tideline_consensus::LocalReplicas;
use tideline_index::FileListing;
use tideline_model::{CollectionId, Digest, Error, ErrorCode, NodeId, Result, ShardId, Snapshot};
use tideline_runtime::{Charge, Purpose};
use tideline_scheduler::{Lane, RequestContext};
use tideline_state::{Incarnation, LogPlace, ShardRef, Size};
use tideline_transport::{decode, encode};
use tokio::time::{Instant, sleep_until, timeout};

use crate::Replication;
use crate::indexing::{DecodedPart, Source};
use crate::messages::{Request, Store, Supply};
use crate::parts::{Lease, Part, PartStore};
use crate::space::{free_bytes, require_bytes, require_free_space};

/// How long a write waits for replicas that lag before it is refused. A burst or a late thread is over by then.
const LAG_PATIENCE: Duration = Duration::from_millis(250);
/// No file is nearly this large. With so much free, a write need not look at the files of other
/// collections, of which a node may have tens of thousands.
const AMPLE_BYTES: u64 = 8 << 30;

impl Replication {
    /// Answers a call to `Service::Replication` or `Service::Copy`.
    pub async fn handle(self: &std::sync::Arc<Self>, from: NodeId, request: Bytes) -> Option<Bytes> {
        Some(match self.transcode(request.len() as u64, move || decode(&request)).await? {
            Request::Store(stores) => self.with_position(&self.store_all(stores).await),
            Request::Part(name) => {
                self.supply(async |parts| Ok(parts.get(name).await?.map(|it| it.bytes))).await
            }
            Request::PieceOfPart { name, offset, bytes } => {
                let bytes = bytes.min(self.settings.piece_bytes);
                self.supply(async |parts| parts.piece(name, offset, bytes).await).await
            }
            Request::Announce(bytes) => encode(&self.reserve_for_message(bytes).map(drop)),
            Request::Status => encode(&self.status().replicas),
            Request::PastPurges(shards) => encode(&self.past_purges(shards)),
            Request::Serving(shards) => {
                encode(&Vec::from_iter(shards.into_iter().filter(|&it| self.serves(it))))
            }
            Request::PauseWrites(shard, pause) => {
                self.replica(shard).inspect(|replica| replica.pause_writes(pause));
                encode(&())
            }
            Request::Note(writes, news) => {
                news.iter().for_each(|news| self.log.take_news(news));
                self.with_position(&self.store_notes(writes).await)
            }
            Request::Usage => encode(&self.usage()),
            Request::Export { shard, through } => encode(&self.export(from, shard, through).await),
            Request::Divide { child, through } => encode(&self.export_child(from, child, through).await),
            Request::ReadParents => encode(&self.read_parents()),
            Request::Workload => encode(&self.take_workload()),
            Request::SpareRoom => encode(&self.spare_room().await),
            Request::Chunk { shard, file, offset } => {
                let chunk = self.chunk(from, shard, file, offset).await;
                // The chunk is memory-mapped, so encoding it is what reads it from the disk.
                self.env.blocking(move || encode(&chunk)).await
            }
            Request::Purges(question) => {
                let ids = self.read_purges(question, from).await;
                self.env.compute_in(Lane::Long, move || encode(&ids)).await
            }
            Request::AllPurges(range) => {
                let purges = self.read_all_purges(range, from).await;
                self.env.compute_in(Lane::Long, move || encode(&purges)).await
            }
            Request::Homes(shard, needs, ids, asker) => {
                encode(&self.read_homes(shard, needs, ids, asker).await)
            }
            Request::Scopes(shard, writes, question) => {
                encode(&self.read_about_scopes(shard, writes, question, from).await)
            }
            Request::Errand(errand) => self.errand_handler.get()?(errand).await?,
            Request::Chains(range) => encode(&self.read_chains(range, from).await),
            Request::History(range) => {
                let context = RequestContext::new(range.account);
                let answer = async {
                    let page = self.read_history(range, from).await;
                    self.env.compute_in(Lane::Long, move || encode(&page)).await
                };
                context.scope(answer).await
            }
        })
    }

    /// Stores the parts of several writes. Each write succeeds or fails alone, but they reach the disk
    /// together and so share a sync.
    pub(crate) async fn store_all(&self, stores: Vec<Store>) -> Vec<Result<Incarnation>> {
        let store_parts = |store: Store| RequestContext::new(store.account).scope(self.store_parts(store));
        join_all(stores.into_iter().map(store_parts)).await
    }

    /// Syncs one write's parts, and at the same time indexes them if the write is large. A bulk load thus
    /// waits for its own indexing, and searches don't have to.
    async fn store_parts(
        &self,
        Store { schema, expires, parts, is_small, .. }: Store,
    ) -> Result<Incarnation> {
        let all_bytes = parts.iter().map(Part::size).sum();
        let _permit = self.storing.try_acquire(all_bytes)?;
        let incarnation = self.await_incarnation().await?;
        self.reopen_regained_shards(&parts).await?;
        self.await_readable(&parts).await?;
        let deadline = Instant::now() + LAG_PATIENCE;
        for replica in parts.iter().filter_map(|part| self.replica(part.shard)) {
            replica.await_end_of_pause(deadline).await?;
            replica.await_lag_within(self.settings.max_lag, deadline).await?;
        }
        let decode_part =
            |part: &Part| self.decode_part(schema.clone(), part.clone(), Source::Coordinator, all_bytes);
        let decoded = try_join_all(parts.iter().map(decode_part)).await?;
        if let Some(part) = parts.first().filter(|_| decoded.iter().any(DecodedPart::has_content)) {
            self.require_room_to_erase(part.shard.collection, all_bytes).await?;
        }
        let bulk = parts.iter().zip(&decoded).filter(|(_, decoded)| decoded.is_bulk());
        try_join_all(bulk.map(|(part, _)| self.await_space_to_checkpoint(part, all_bytes))).await?;
        // `erasing` waits only for the parts that came before a purge. A coordinator that still wants this sends it anew.
        let state = self.log.cluster_state();
        let sent_at = tideline_model::Snapshot(expires.0.saturating_sub(self.settings.part_lifetime));
        for (part, decoded) in parts.iter().zip(&decoded) {
            if state.shard(part.shard).is_some_and(|shard| shard.last_purge > sent_at)
                && let Ok(collection) = state.collection_by_id(part.shard.collection)
                && state.recalls_purge(collection, Some(&decoded.ids_with_content()), sent_at)
            {
                let code = tideline_model::ErrorCode::ShardUnavailable;
                return Err(tideline_model::Error::new(code, "a purge has overtaken this part"));
            }
        }
        let index = |(part, decoded): (&Part, DecodedPart)| {
            self.prepared.fill(part.name, decoded.cached_bytes(), self.make_ready(decoded, is_small))
        };
        let indexed = try_join_all(parts.iter().zip(decoded).map(index));
        let (stored, indexed) = join(self.parts().put(parts.clone(), Lease::Until(expires)), indexed).await;
        stored.and(indexed).map(|_| incarnation)
    }

    /// Checks that the disk would still have room for a checkpoint after taking this part. Only a checkpoint
    /// allows parts to be deleted, so if parts took the room that it needs, the disk would stay full for good.
    async fn await_space_to_checkpoint(&self, part: &Part, all_bytes: u64) -> Result<()> {
        let Some(replica) = self.replica(part.shard) else { return Ok(()) };
        let unsaved_bytes = replica.await_checkpoints(&self.settings).await + part.size();
        let disk = self.env.disk.clone();
        let bytes = self.settings.checkpoint_min_free_bytes() + unsaved_bytes + all_bytes;
        self.env.blocking(move || require_free_space(&*disk, bytes)).await
    }

    /// Checks that the node's largest file could still be rewritten after taking `bytes` more for the
    /// collection. Otherwise writes could fill the disk so far that a purge would never be erased.
    async fn require_room_to_erase(&self, collection: CollectionId, bytes: u64) -> Result<()> {
        let disk = self.env.disk.clone();
        let free_bytes = self.env.blocking(move || free_bytes(&*disk)).await?;
        let [first, last] = [0, u32::MAX].map(|shard| ShardRef { collection, shard: ShardId(shard) });
        let own_bytes = self.bytes_to_rewrite(first..=last) + bytes;
        require_bytes(free_bytes, self.space.room_to_keep(own_bytes))?;
        if free_bytes >= self.space.room_to_keep(own_bytes + AMPLE_BYTES) {
            return Ok(());
        }
        let any_bytes = self.bytes_to_rewrite(..);
        // If something else has taken the room already, refusing would stop all collections and erase nothing.
        if !self.space.could_erase(any_bytes, free_bytes) && self.is_erasing().await {
            return Ok(());
        }
        require_bytes(free_bytes, self.space.room_to_keep(any_bytes + bytes))
    }

    /// How much disk writes can still take before they are refused.
    async fn bytes_for_writes(&self) -> u64 {
        self.free_disk_bytes().await.saturating_sub(self.space.room_to_keep(self.bytes_to_rewrite(..)))
    }

    async fn has_disk_for_writes(&self) -> bool {
        self.free_disk_bytes().await > self.space.room_to_keep(AMPLE_BYTES)
            || self.bytes_for_writes().await > 0
    }

    async fn free_disk_bytes(&self) -> u64 {
        let disk = self.env.disk.clone();
        self.env.blocking(move || free_bytes(&*disk)).await.unwrap_or(u64::MAX)
    }

    /// Of these shards, those whose replicas here would gain nothing if the parts up to their last purge were kept.
    fn past_purges(&self, mut shards: Vec<ShardRef>) -> Vec<ShardRef> {
        shards
            .retain(|&it| self.replica(it).is_some_and(|it| it.has_applied_last_purge() || it.lacks_room()));
        shards
    }

    /// The size of the largest file of these replicas, and of all that they have yet to save.
    fn bytes_to_rewrite(&self, shards: impl RangeBounds<ShardRef>) -> u64 {
        let (mut largest_bytes, mut unsaved_bytes) = (0, 0);
        for index in self.replica_table.borrow().replicas.range(shards).filter_map(|it| it.1.index()) {
            largest_bytes = index.largest_file_bytes().max(largest_bytes);
            unsaved_bytes += index.unsaved_bytes();
        }
        largest_bytes + unsaved_bytes
    }

    /// Whether this node has yet to erase a purge, even one that has only just been acknowledged.
    async fn is_erasing(&self) -> bool {
        let Ok(cluster_state) = self.log.read_index().await else { return false };
        cluster_state.collections().any(|collection| collection.erasing().contains(&self.me()))
    }

    pub(crate) async fn await_incarnation(&self) -> Result<Incarnation> {
        let mut replica_table = self.replica_table.subscribe();
        let registered = async {
            replica_table
                .wait_for(|replica_table| replica_table.incarnation.is_some())
                .await
                .ok()?
                .incarnation
        };
        let incarnation = timeout(self.settings.readiness_timeout, registered).await.ok().flatten();
        incarnation.ok_or_else(|| Error::new(ErrorCode::ShardUnavailable, "the node is starting"))
    }

    /// Encodes a `Supply<Bytes>` of what `read` finds.
    async fn supply(&self, read: impl AsyncFnOnce(&PartStore) -> Result<Option<Bytes>>) -> Bytes {
        let Some(parts) = self.parts.get() else { return encode(&Supply::<Bytes>::Unknown) };
        let supply = Supply::from(read(parts).await);
        let bytes = if let Supply::Here(part) = &supply { part.len() as u64 } else { 0 };
        self.transcode(bytes, move || encode(&supply)).await
    }

    /// Reserves the memory for receiving parts whole. They are there once in the message and once decoded.
    pub(crate) fn reserve_for_message(&self, bytes: u64) -> Result<Charge> {
        let reserved = self.env.memory.reserve(bytes.saturating_mul(2), Purpose::Write);
        reserved.map_err(|error| error.within("receiving the write"))
    }

    /// Pins a checkpoint that includes the write `through` for the peer `to`, and returns the list of its files.
    async fn export(&self, to: NodeId, shard_ref: ShardRef, through: Snapshot) -> Supply<FileListing> {
        let Some(replica) = self.replica(shard_ref) else { return Supply::Unknown };
        let index = match replica.index_through(through) {
            Supply::Here(index) => index,
            Supply::Unknown => return Supply::Unknown,
            Supply::Absent => return Supply::Absent,
        };
        // It is about to be found to be of a history that the log has lost.
        let is_ahead =
            self.log.cluster_state().shard(shard_ref).is_some_and(|it| it.last_write() < index.applied());
        if is_ahead && self.quarantine.holds(shard_ref) {
            return Supply::Unknown;
        }
        if index.durable() < through
            && let Err(error) = self.checkpoint(&index).await
        {
            self.env.failures.report("checkpoint", &error.within(shard_ref));
            return Supply::Unknown;
        }
        replica.grown.notify_one();
        let export = self.env.blocking(move || index.export()).await;
        let listing = export.listing().clone();
        self.exports.pin(to, shard_ref, export.into());
        Supply::Here(listing)
    }

    async fn chunk(&self, to: NodeId, shard_ref: ShardRef, file: Digest, offset: u64) -> Result<Bytes> {
        let chunk =
            self.exports.pinned(to, shard_ref)?.read(file, offset, self.settings.chunk_bytes as usize)?;
        sleep_until(self.exports.book(chunk.len() as u64)).await;
        Ok(chunk)
    }
}

impl LocalReplicas for Replication {
    fn newest_note(&self) -> Option<LogPlace> {
        self.newest_note()
    }

    fn serves(&self, shard: ShardRef) -> bool {
        self.replica(shard).is_some_and(|replica| replica.serving_index().is_some())
    }

    fn has_room_for(&self, shard: ShardRef) -> BoxFuture<'_, bool> {
        let is_stuck = move || self.replica(shard).is_some_and(|replica| replica.lacks_room());
        Box::pin(async move { self.has_disk_for_writes().await && !is_stuck() })
    }

    fn workloads(&self) -> tideline_state::Workloads {
        self.work.of_all.lock().clone()
    }

    /// Writes keep a tenth of the disk that replicas and writes share, and a twentieth of the memory limit.
    fn spare_room(&self) -> BoxFuture<'_, Size> {
        Box::pin(async {
            let (free_bytes, memory) = (self.bytes_for_writes().await, &self.env.memory);
            let stored_bytes: u64 = self.replicas().iter().map(|replica| replica.stored_bytes()).sum();
            Size {
                disk_bytes: free_bytes.saturating_sub(free_bytes / 10 + stored_bytes / 10),
                memory_bytes: (memory.limit_bytes() / 10 * 7).saturating_sub(memory.needed_bytes()),
            }
        })
    }
}
