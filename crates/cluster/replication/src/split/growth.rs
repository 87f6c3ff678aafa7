//! On the leader, begins the splits of the collections that split by themselves.

use std::collections::BTreeMap;
use std::sync::Arc;

use tideline_model::{CollectionId, Result};
use tideline_state::{ClusterState, Collection, Command};
use tokio::time::{Instant, sleep};

use crate::Replicas;

/// No split begins by itself while so many are under way.
const SPLITS_AT_ONCE: usize = 4;
/// A collection that could not be split, as for lack of room, is left alone for so many intervals.
const INTERVALS_AFTER_A_FAILURE: u32 = 12;

impl Replicas {
    pub(crate) async fn keep_growing_collections(self: Arc<Self>) {
        let mut put_off = BTreeMap::<CollectionId, Instant>::new();
        loop {
            sleep(self.settings.growth_interval).await;
            put_off.retain(|_, until| *until > Instant::now());
            for _ in 0..SPLITS_AT_ONCE {
                let state = self.log.cluster_state();
                let Some((collection, shards)) = self.next_to_grow(&state, &put_off) else { break };
                if let Err(error) = self.grow(&state, collection, shards).await {
                    self.env.failures.report("grow", &error);
                    let pause = self.settings.growth_interval * INTERVALS_AFTER_A_FAILURE;
                    put_off.insert(collection.id, Instant::now() + pause);
                }
            }
        }
    }

    /// A split makes each write need two majorities, so none begins while one of the collection's nodes is away, or while
    /// an operator has paused the moves.
    fn next_to_grow<'a>(
        &self,
        state: &'a ClusterState,
        put_off: &BTreeMap<CollectionId, Instant>,
    ) -> Option<(&'a Collection, u32)> {
        if self.log.status().leader != Some(self.peers.me()) || state.repair_pause().is_some() {
            return None;
        }
        let is_healthy = |collection: &Collection| {
            let mut holders = collection.shards.iter().flat_map(|shard| shard.holders());
            holders.all(|it| it.durable.is_some() && self.log.seems_alive(it.node))
        };
        let with_shards = |it: &'a Arc<Collection>| {
            Some((&**it, state.shards_to_grow_to(it, self.settings.split_above_bytes)?))
        };
        let mut due = state.collections().filter_map(with_shards);
        let next = due.find(|(it, _)| !put_off.contains_key(&it.id) && is_healthy(it))?;
        let under_way = state.collections().filter(|it| it.splitting_into().is_some());
        (under_way.count() < SPLITS_AT_ONCE).then_some(next)
    }

    async fn grow(&self, state: &ClusterState, collection: &Collection, shards: u32) -> Result<()> {
        let step = state.plan_split(collection, shards, self.peers.spare_room_everywhere().await)?;
        self.log.commit(Command::Split(step)).await??;
        tracing::info!(collection = &*collection.name, shards, "splitting a collection that has grown");
        Ok(())
    }
}
