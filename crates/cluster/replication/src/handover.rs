//! The target of a move fetches the shard's [`Unclaimed`] parts from its replicas, before the report that ends the
//! move. Those are nearly always of writes that were never acknowledged, so no failure keeps a move from ending.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tideline_model::{Digest, Error, ErrorCode, NodeId, Result, Snapshot};
use tideline_state::{CheckpointProgress, ClusterState, ShardRef};
use tokio::time::{Instant, timeout};

use crate::Replication;
use crate::messages::{Request, Supply};
use crate::parts::{Part, Unclaimed, beyond_budget};
use crate::space::free_bytes;
use crate::unclaimed::Batch;

/// There is usually nothing to fetch. A report waits this long for that answer, and so saves the move a round.
const REPORT_PATIENCE: Duration = Duration::from_millis(50);
/// After this no further part is asked for.
const LONGEST: Duration = Duration::from_secs(60);
const TRIES: usize = 2;

/// For each replica that is moving here, by its shard and its `since`, whether its handover has ended.
#[derive(Default)]
pub(crate) struct Handovers(BTreeMap<(ShardRef, Snapshot), Arc<AtomicBool>>);

impl Handovers {
    /// Begins the handovers that are due, and takes the replicas out of `news` whose handover has not ended.
    pub async fn hold_back(
        &mut self,
        node: &Arc<Replication>,
        cluster_state: &ClusterState,
        news: &mut Vec<CheckpointProgress>,
    ) {
        let is_moving_here = |&(shard, since): &(ShardRef, Snapshot)| {
            let moving = cluster_state.shard(shard).and_then(|shard| shard.moving);
            moving.is_some_and(|moving| moving.to.node == node.me() && moving.to.since == since)
        };
        self.0.retain(|key, _| is_moving_here(key));
        let mut begun = Vec::new();
        for key in news.iter().map(|it| (it.shard, it.since)).filter(is_moving_here) {
            self.0.entry(key).or_insert_with(|| {
                let has_ended = Arc::default();
                begun.push(tokio::spawn(node.clone().take_over(key.0, Arc::clone(&has_ended))));
                has_ended
            });
        }
        let _ = timeout(REPORT_PATIENCE, join_all(begun)).await;
        news.retain(|it| self.0.get(&(it.shard, it.since)).is_none_or(|it| it.load(Ordering::Acquire)));
    }
}

impl Replication {
    async fn take_over(self: Arc<Self>, shard: ShardRef, has_ended: Arc<AtomicBool>) {
        let deadline = Instant::now() + LONGEST;
        let replicas = self.log.cluster_state().shard(shard).map(|it| it.replicas.clone());
        let peers = replicas.into_iter().flatten().map(|replica| replica.node);
        let mut peers = Vec::from_iter(peers.filter(|&peer| self.log.seems_alive(peer)));
        for _ in 0..TRIES {
            let offers = join_all(peers.iter().map(|&peer| self.ask_for_offer(peer, shard))).await;
            for (peer, offer) in std::mem::take(&mut peers).into_iter().zip(offers) {
                if let Err(error) = async { self.fetch_unclaimed(peer, shard, offer?, deadline).await }.await
                {
                    tracing::debug!(%error, %shard, %peer, "can't take over the unclaimed parts");
                    peers.push(peer);
                }
            }
        }
        has_ended.store(true, Ordering::Release);
        self.progressed.notify_one();
    }

    async fn ask_for_offer(&self, peer: NodeId, shard: ShardRef) -> Result<Vec<(Digest, Unclaimed)>> {
        let reply = timeout(self.settings.readiness_timeout, self.ask(peer, Request::Unclaimed(shard), 0));
        reply.await.ok().flatten().unwrap_or_else(|| Err(unavailable("no reply")))
    }

    /// Fetches the offered parts that this node lacks and has room for.
    async fn fetch_unclaimed(
        &self,
        peer: NodeId,
        shard: ShardRef,
        mut offer: Vec<(Digest, Unclaimed)>,
        deadline: Instant,
    ) -> Result<()> {
        if offer.is_empty() {
            return Ok(());
        }
        let disk = self.env.disk.clone();
        let free_bytes = self.env.blocking(move || free_bytes(&*disk)).await?;
        let mut all = self.parts().unclaimed();
        offer.retain(|(name, about)| !all.contains_key(name) && about.fits_memory(&self.settings));
        all.extend(offer.iter().copied());
        let beyond = BTreeSet::from_iter(beyond_budget(&all, free_bytes, &self.settings));
        let (mut batch, mut outcome) = (Batch::default(), Ok(()));
        for (name, about) in offer.into_iter().filter(|(name, _)| !beyond.contains(name)) {
            let _turn = self.taking_over.acquire_many((about.bytes >> 10) as u32).await;
            let index = self.replica(shard).and_then(|it| it.serving_index());
            let Some(index) = index.filter(|_| Instant::now() < deadline) else {
                outcome = Err(unavailable("it takes too long, or the replica has stopped"));
                break;
            };
            let _memory = self.env.memory.charge(about.bytes);
            match self.ask::<Supply<Bytes>>(peer, Request::Part(name), about.bytes).await {
                Some(Supply::Here(bytes)) => {
                    if let Some(rest) = self.rest_of(Part { shard, name, bytes }, about, index).await {
                        batch.add(self, rest, about).await?;
                    }
                }
                // A purge may just have replaced it, and the next offer then has its rest.
                Some(_) => outcome = Err(unavailable("a part is missing")),
                None => {
                    outcome = Err(unavailable("no reply"));
                    break;
                }
            }
        }
        batch.store(self).await.and(outcome)
    }
}

fn unavailable(why: &str) -> Error {
    Error::new(ErrorCode::ShardUnavailable, why)
}
