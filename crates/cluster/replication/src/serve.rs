//! Answers the requests of other nodes.
//!
//! A replica that is still rejoining supplies what it has, just like one that serves. Otherwise the replicas
//! of a cluster whose nodes had all restarted would wait for each other for ever.

use bytes::Bytes;
use futures::future::BoxFuture;
use tideline_consensus::LocalReplicas;
use tideline_model::{NodeId, Result};
use tideline_scheduler::{Lane, RequestContext};
use tideline_state::{Incarnation, LogPlace, ShardRef, Size};
use tideline_transport::{decode, encode};

use crate::Replication;
use crate::messages::{Request, Supply};
use crate::parts::PartStore;

impl Replication {
    /// Answers a call to `Service::Replication` or `Service::Copy`.
    pub async fn handle(self: &std::sync::Arc<Self>, from: NodeId, request: Bytes) -> Option<Bytes> {
        Some(match self.peers.transcode(request.len() as u64, move || decode(&request)).await? {
            Request::Store(stores) => self.with_position(&self.intake.store_all(stores).await),
            Request::Part(name) => {
                self.supply(async |parts| Ok(parts.get(name).await?.map(|it| it.bytes))).await
            }
            Request::PieceOfPart { name, offset, bytes } => {
                let bytes = bytes.min(self.settings.piece_bytes);
                self.supply(async |parts| parts.piece(name, offset, bytes).await).await
            }
            Request::Announce(bytes) => encode(&self.replicas.reserve_for_message(bytes).map(drop)),
            Request::Status => encode(&self.replicas.status().replicas),
            Request::PastPurges(shards) => encode(&self.replicas.past_purges(shards)),
            Request::Serving(shards) => {
                encode(&Vec::from_iter(shards.into_iter().filter(|&it| self.serves(it))))
            }
            Request::Applied(shards) => {
                let applied =
                    |it| Some((it, self.replicas.digested_through(&*self.replicas.replica(it)?.index()?)));
                encode(&Vec::from_iter(shards.into_iter().filter_map(applied)))
            }
            Request::PauseWrites(shard, pause) => {
                self.replicas.replica(shard).inspect(|replica| replica.pause_writes(pause));
                encode(&())
            }
            Request::Note(writes, news) => {
                news.iter().for_each(|news| self.log.take_news(news));
                self.with_position(&self.intake.store_notes(writes).await)
            }
            Request::Usage => encode(&self.replicas.usage()),
            Request::Export { shard, through } => encode(&self.replicas.export(from, shard, through).await),
            Request::Divide { child, through } => {
                encode(&self.replicas.export_child(from, child, through).await)
            }
            Request::ReadParents => encode(&self.replicas.read_parents()),
            Request::Workload => encode(&self.take_workload()),
            Request::SpareRoom => encode(&self.replicas.spare_room().await),
            Request::Chunk { shard, file, offset } => self.replicas.chunk(from, shard, file, offset).await,
            Request::Purges(question) => {
                let ids = self.history.read_purges(question, from).await;
                self.env.compute_in(Lane::Long, move || encode(&ids)).await
            }
            Request::PurgedMail(shard, needs, query) => {
                encode(&self.history.read_purged_mail(shard, needs, query, from).await)
            }
            Request::AllPurges(range) => {
                let purges = self.replicas.read_all_purges(range, from).await;
                self.env.compute_in(Lane::Long, move || encode(&purges)).await
            }
            Request::Homes(shard, needs, ids, asker) => {
                encode(&self.history.read_homes(shard, needs, ids, asker).await)
            }
            Request::Scopes(shard, writes, question) => {
                encode(&self.history.read_about_scopes(shard, writes, question, from).await)
            }
            Request::Errand(errand) => self.errand_handler.get()?(errand).await?,
            Request::Chains(range) => encode(&self.history.read_chains(range, from).await),
            Request::History(range) => {
                let context = RequestContext::new(range.account);
                let answer = async {
                    let page = self.history.read_history(range, from).await;
                    self.env.compute_in(Lane::Long, move || encode(&page)).await
                };
                context.scope(answer).await
            }
        })
    }

    /// Encodes a `Supply<Bytes>` of what `read` finds.
    async fn supply(&self, read: impl AsyncFnOnce(&PartStore) -> Result<Option<Bytes>>) -> Bytes {
        let Some(parts) = self.part_log.parts_if_open() else { return encode(&Supply::<Bytes>::Unknown) };
        let supply = Supply::from(read(parts).await);
        let bytes = if let Supply::Here(part) = &supply { part.len() as u64 } else { 0 };
        self.peers.transcode(bytes, move || encode(&supply)).await
    }

    /// Encodes the reply to an errand.
    fn with_position(&self, outcomes: &Vec<Result<Incarnation>>) -> Bytes {
        [encode(outcomes), encode(&self.log.cluster_state().position())].concat().into()
    }
}

impl LocalReplicas for Replication {
    fn newest_note(&self) -> Option<LogPlace> {
        self.part_log.newest_note()
    }

    fn serves(&self, shard: ShardRef) -> bool {
        self.replicas.replica(shard).is_some_and(|replica| replica.serving_index().is_some())
    }

    fn has_room_for(&self, shard: ShardRef) -> BoxFuture<'_, bool> {
        Box::pin(self.replicas.has_room_for(shard))
    }

    fn workloads(&self) -> tideline_state::Workloads {
        self.work.of_all.lock().clone()
    }

    fn spare_room(&self) -> BoxFuture<'_, Size> {
        Box::pin(self.replicas.spare_room())
    }
}
