//! Answering other nodes. Replicas that are still rejoining give what they have too, or a cluster
//! whose nodes all died would wait for ever.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::{join, join_all, try_join_all};
use tideline_host::BULK_BYTES;
use tideline_index::{Listing, prepare};
use tideline_ledger::{Incarnation, ShardKey};
use tideline_model::{Digest, Error, ErrorCode, NodeId, Result, Schema, Snapshot};
use tideline_wire::{decode, encode};
use tokio::time::{sleep_until, timeout};

use crate::Replication;
use crate::messages::{Request, Supply};
use crate::parts::{Indexed, Lease, Part, Share};

impl Replication {
    /// Answers a call to `Service::Replication` or `Service::Copy`.
    pub async fn handle(&self, from: NodeId, request: Bytes) -> Option<Bytes> {
        Some(match self.transcode(request.len() as u64, move || decode(&request)).await? {
            Request::Store { schema, expires, parts } => encode(&self.keep(schema, expires, parts).await),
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
                let page = self.read_history(stretch, from).await;
                self.host.blocking(move || encode(&page)).await
            }
        })
    }

    /// Syncs the parts and indexes them. A bulk load thus waits for its own indexing, and searches don't.
    pub(crate) async fn keep(
        &self,
        schema: Arc<Schema>,
        expires: Snapshot,
        parts: Vec<Part>,
    ) -> Result<Incarnation> {
        let _loan = self.storing.lend(parts.iter().map(Part::size).sum())?;
        let incarnation = self.await_incarnation().await?;
        let mut replicas = parts.iter().filter_map(|part| self.replica(part.shard));
        if let Some(lagging) = replicas.find(|replica| replica.lags_by(self.settings.max_lag)) {
            return Err(lagging.reason_for_lag());
        }
        let bulk =
            parts.iter().filter(|part| part.size() >= BULK_BYTES).filter_map(|part| self.replica(part.shard));
        join_all(bulk.map(|replica| replica.await_checkpoints(&self.settings))).await;
        let index = |part: &Part| {
            self.prepared.fill(part.name, part.size(), self.index_part(schema.clone(), part.clone()))
        };
        let indexed = try_join_all(parts.iter().map(index));
        let (stored, indexed) = join(self.parts().put(parts.clone(), Lease::Until(expires)), indexed).await;
        stored.and(indexed).map(|_| incarnation)
    }

    pub(crate) async fn index_part(&self, schema: Arc<Schema>, part: Part) -> Result<Indexed> {
        let index = move |share: Share| {
            schema.check_changes(&share.changes)?;
            Ok((share.restores, prepare(&schema, &share.changes)))
        };
        let turns = if part.size() < BULK_BYTES { &self.turns.indexing } else { &self.turns.bulk_indexing };
        self.in_turn(turns, part.size(), move || part.shares()?.into_iter().map(index).collect()).await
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
        parts.get(name).await.map_or(Supply::Absent, |part| Supply::Here(part.bytes))
    }

    async fn export(&self, to: NodeId, key: ShardKey, through: Snapshot) -> Supply<Listing> {
        let Some(replica) = self.replica(key) else { return Supply::Unknown };
        let index = match replica.index_through(through) {
            Supply::Here(index) => index,
            Supply::Unknown => return Supply::Unknown,
            Supply::Absent => return Supply::Absent,
        };
        if index.durable() < through && self.checkpoint(&index).await.is_err() {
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
