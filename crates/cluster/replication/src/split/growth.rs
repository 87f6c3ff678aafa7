//! The splits of the collections that split by themselves. The leader begins one, and any node gives it up before it
//! gets a write refused there.

use std::collections::BTreeMap;
use std::sync::Arc;

use tideline_model::{CollectionId, Result, Version};
use tideline_state::{ClusterState, Collection, Command, SplitStep};
use tokio::time::{Instant, sleep};

use crate::Replicas;

/// No split begins by itself while so many are under way.
const SPLITS_AT_ONCE: usize = 4;
/// A collection that could not be split, as for lack of room, is left alone for so many intervals.
const INTERVALS_AFTER_A_FAILURE: u32 = 12;
/// After a split has been given up, that pause is doubled each time, up to so many times.
const MOST_DOUBLINGS: u32 = 8;

/// The leader's last try to split a collection.
struct Try {
    shards: u32,
    /// How many splits into so many shards have begun.
    begun: u32,
    /// When it failed, or was last seen under way.
    ended_at: Instant,
}

impl Replicas {
    pub(crate) async fn keep_growing_collections(self: Arc<Self>) {
        let mut tries = BTreeMap::<CollectionId, Try>::new();
        loop {
            sleep(self.settings.growth_interval).await;
            let state = self.log.cluster_state();
            tries.retain(|&id, last| {
                let Ok(collection) = state.collection_by_id(id) else { return false };
                if collection.splitting_into().is_some() {
                    last.ended_at = Instant::now();
                }
                collection.shard_count() < last.shards
            });
            drop(state);
            for _ in 0..SPLITS_AT_ONCE {
                let state = self.log.cluster_state();
                let Some((collection, shards)) = self.next_to_grow(&state, &tries) else { break };
                let outcome = self.grow(&state, collection, shards).await;
                let begun =
                    tries.get(&collection.id).map_or(0, |last| last.begun) + u32::from(outcome.is_ok());
                tries.insert(collection.id, Try { shards, begun, ended_at: Instant::now() });
                outcome.unwrap_or_else(|error| self.env.failures.report("grow", &error));
            }
        }
    }

    fn is_put_off(&self, last: &Try) -> bool {
        let intervals = INTERVALS_AFTER_A_FAILURE << last.begun.saturating_sub(1).min(MOST_DOUBLINGS);
        last.ended_at.elapsed() < self.settings.growth_interval * intervals
    }

    /// A split makes each write need two majorities, so none begins while one of the collection's nodes is away, or while
    /// an operator has paused the moves.
    fn next_to_grow<'a>(
        &self,
        state: &'a ClusterState,
        tries: &BTreeMap<CollectionId, Try>,
    ) -> Option<(&'a Collection, u32)> {
        let leads = self.log.status().leader == Some(self.peers.me());
        if !leads || state.repair_pause().is_some() || state.version() < Version::V8 {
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
        let next = due
            .find(|(it, _)| !tries.get(&it.id).is_some_and(|last| self.is_put_off(last)) && is_healthy(it))?;
        let under_way = state.collections().filter(|it| it.splitting_into().is_some());
        (under_way.count() < SPLITS_AT_ONCE).then_some(next)
    }

    async fn grow(&self, state: &ClusterState, collection: &Collection, shards: u32) -> Result<()> {
        let step = state.plan_growth(collection, shards, self.peers.spare_room_everywhere().await)?;
        self.log.commit(Command::Split(step)).await??;
        tracing::info!(collection = &*collection.name, shards, "splitting a collection that has grown");
        Ok(())
    }

    /// A split stores each write twice, so a load can use up the room that it was planned with.
    pub(crate) async fn keep_splits_out_of_the_way(self: Arc<Self>) {
        let mut had_memory_at = Instant::now();
        loop {
            sleep(self.settings.maintenance_interval).await;
            let state = self.log.cluster_state();
            let growing = Vec::from_iter(state.collections().filter(|it| it.is_growing()).cloned());
            if growing.is_empty() {
                let placed_at = state.placed_at();
                drop(state);
                if self.log.changes().wait_for(|state| state.placed_at() != placed_at).await.is_err() {
                    return;
                }
                had_memory_at = Instant::now();
                continue;
            }
            if !self.is_memory_filled() {
                had_memory_at = Instant::now();
            }
            for collection in growing.iter().filter(|it| self.takes_part_in_split(it)) {
                if let Some(reason) = self.reason_to_give_up(collection, had_memory_at).await {
                    self.give_up_growth(&state, collection.id, reason).await;
                }
            }
        }
    }

    fn takes_part_in_split(&self, collection: &Collection) -> bool {
        collection.children().any(|(_, child)| child.holder(self.peers.me()).is_some())
            || self.divisions.are_under_way_for(collection.id)
    }

    /// Each of these comes well before writes would be refused.
    async fn reason_to_give_up(
        &self,
        collection: &Collection,
        had_memory_at: Instant,
    ) -> Option<&'static str> {
        let most_writes = self.settings.keep_for_copies.writes;
        if self.spare_room().await.disk_bytes == 0 {
            Some("writes need the disk")
        } else if had_memory_at.elapsed() > self.settings.growth_interval {
            Some("writes need the memory")
        } else if collection
            .children()
            .any(|(_, it)| it.role.is_unchained() && it.pending.len() as u64 > most_writes)
        {
            Some("writes are filling queues that can't be trimmed yet")
        } else {
            None
        }
    }

    /// Does nothing if somebody has asked for the split.
    pub(super) async fn give_up_growth(&self, state: &ClusterState, collection: CollectionId, reason: &str) {
        let Some(growing) = state.collection_by_id(collection).ok().filter(|it| it.is_growing()) else {
            return;
        };
        match self.log.commit(Command::Split(SplitStep::GiveUp { collection, seen: state.position() })).await
        {
            Ok(Ok(_)) => {
                tracing::warn!(collection = &*growing.name, reason, "gave up a split that began by itself")
            }
            Ok(Err(_)) => {}
            Err(error) => self.env.failures.report("grow", &error),
        }
    }
}
