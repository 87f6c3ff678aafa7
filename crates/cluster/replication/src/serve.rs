//! Answering other nodes. Replicas that are still rejoining give what they have too, or a cluster
//! whose nodes all died would wait for ever.

use bytes::Bytes;
use futures::future::{join, join_all, try_join_all};
use tideline_index::Listing;
use tideline_model::{Digest, Error, ErrorCode, NodeId, Result, Snapshot};
use tideline_scheduler::{Lane, RequestContext};
use tideline_state::{Incarnation, ShardKey};
use tideline_transport::{decode, encode};
use tokio::time::{sleep_until, timeout};

use crate::Replication;
use crate::indexing::Source;
use crate::messages::{Request, Store, Supply};
use crate::parts::{Lease, Part};
use crate::room::require_room;

impl Replication {
    /// Answers a call to `Service::Replication` or `Service::Copy`.
    pub async fn handle(&self, from: NodeId, request: Bytes) -> Option<Bytes> {
        Some(match self.transcode(request.len() as u64, move || decode(&request)).await? {
            Request::Store(stores) => encode(&self.keep_all(stores).await),
            Request::Part(name) => {
                let supply = self.supply_part(name).await;
                let bytes = if let Supply::Here(part) = &supply { part.len() as u64 } else { 0 };
                self.transcode(bytes, move || encode(&supply)).await
            }
            Request::Status => encode(&self.status().replicas),
            Request::Export { shard, through } => encode(&self.export(from, shard, through).await),
            Request::Chunk { shard, file, offset } => {
                let chunk = self.chunk(from, shard, file, offset).await;
                // Encoding is what reads its pages from the disk.
                self.host.blocking(move || encode(&chunk)).await
            }
            Request::History(stretch) => {
                let answer = async {
                    let page = self.read_history(stretch, from).await;
                    self.host.compute_in(Lane::Long, move || encode(&page)).await
                };
                RequestContext::new(stretch.account).scope(answer).await
            }
        })
    }

    /// Each write succeeds or fails alone, but they reach the disk together and so share a sync.
    pub(crate) async fn keep_all(&self, stores: Vec<Store>) -> Vec<Result<Incarnation>> {
        let keep =
            |store: Store| RequestContext::new(store.account.unwrap_or_default()).scope(self.keep(store));
        join_all(stores.into_iter().map(keep)).await
    }

    /// Syncs the parts, and indexes those of a large write. A bulk load thus waits for its own
    /// indexing, and searches don't.
    async fn keep(&self, Store { schema, expires, parts, is_small, .. }: Store) -> Result<Incarnation> {
        let all_bytes = parts.iter().map(Part::size).sum();
        let _loan = self.storing.lend(all_bytes)?;
        let incarnation = self.await_incarnation().await?;
        let mut replicas = parts.iter().filter_map(|part| self.replica(part.shard));
        if let Some(lagging) = replicas.find(|replica| replica.lags_by(self.settings.max_lag)) {
            return Err(lagging.reason_for_lag());
        }
        let admit = |part: &Part| self.admit(schema.clone(), part.clone(), Source::Coordinator, all_bytes);
        let admitted = try_join_all(parts.iter().map(admit)).await?;
        let bulk = parts.iter().zip(&admitted).filter(|(_, admitted)| admitted.is_bulk());
        try_join_all(bulk.map(|(part, _)| self.await_room_to_checkpoint(part, all_bytes))).await?;
        let index = |(part, admitted): (&Part, _)| {
            self.prepared.fill(part.name, part.size(), self.make_ready(admitted, is_small))
        };
        let indexed = try_join_all(parts.iter().zip(admitted).map(index));
        let (stored, indexed) = join(self.parts().put(parts.clone(), Lease::Until(expires)), indexed).await;
        stored.and(indexed).map(|_| incarnation)
    }

    /// Only a checkpoint lets parts go. So if they took the room that it needs, the disk would stay full for good.
    async fn await_room_to_checkpoint(&self, part: &Part, all_bytes: u64) -> Result<()> {
        let Some(replica) = self.replica(part.shard) else { return Ok(()) };
        let unsaved_bytes = replica.await_checkpoints(&self.settings).await + part.size();
        let (disk, bytes) =
            (self.host.disk.clone(), self.settings.checkpoint_floor_bytes() + unsaved_bytes + all_bytes);
        self.host.blocking(move || require_room(&*disk, bytes)).await
    }

    async fn await_incarnation(&self) -> Result<Incarnation> {
        let mut roster = self.roster.subscribe();
        let registered =
            async { roster.wait_for(|roster| roster.incarnation.is_some()).await.ok()?.incarnation };
        let incarnation = timeout(self.settings.patience, registered).await.ok().flatten();
        incarnation.ok_or_else(|| Error::new(ErrorCode::ShardUnavailable, "the node is starting"))
    }

    async fn supply_part(&self, name: Digest) -> Supply<Bytes> {
        let Some(parts) = self.parts.get() else { return Supply::Unknown };
        match parts.get(name).await {
            Ok(Some(part)) => Supply::Here(part.bytes),
            Ok(None) => Supply::Absent,
            Err(_) => Supply::Unknown,
        }
    }

    async fn export(&self, to: NodeId, key: ShardKey, through: Snapshot) -> Supply<Listing> {
        let Some(replica) = self.replica(key) else { return Supply::Unknown };
        let index = match replica.index_through(through) {
            Supply::Here(index) => index,
            Supply::Unknown => return Supply::Unknown,
            Supply::Absent => return Supply::Absent,
        };
        if index.durable() < through
            && let Err(error) = self.checkpoint(&index).await
        {
            self.host.failures.report("checkpoint", &error.within(key));
            return Supply::Unknown;
        }
        replica.grown.notify_one();
        let export = self.host.blocking(move || index.export()).await;
        let listing = export.listing().clone();
        self.exports.pin(to, key, export);
        Supply::Here(listing)
    }

    async fn chunk(&self, to: NodeId, key: ShardKey, file: Digest, offset: u64) -> Result<Bytes> {
        let chunk = self.exports.pinned(to, key)?.read(file, offset, self.settings.chunk_bytes as usize)?;
        sleep_until(self.exports.book(chunk.len() as u64)).await;
        Ok(chunk)
    }
}
