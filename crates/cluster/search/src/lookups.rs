//! Small questions about ids and writes, which the write path and purges put to the shards.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryFutureExt;
use serde::de::DeserializeOwned;
use tideline_model::{
    DocId, Error, ErrorCode, Filter, Lives, LivesQuery, Presence, Result, SelfAdmissionQuery, ShardId,
    Snapshot, Standing,
};
use tideline_protocol::Task;
use tideline_state::ClusterState;

use crate::coordinator::Coordinator;
use crate::past::Stretch;
use crate::trace::Trace;
use crate::{Options, Searcher};

/// Keeps a long list of ids from filling the streams that searches share.
const IDS_A_ROUND: usize = 16_384;

/// What a write's upsert found under its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arrival {
    Inserted,
    Replaced,
}

impl Searcher {
    /// What the newest snapshot in `cluster_state` has under each id, and which snapshot that was. `filter` has been admitted.
    pub async fn presence(
        &self,
        cluster_state: &ClusterState,
        collection: &str,
        ids: &[DocId],
        filter: Option<&Filter>,
    ) -> Result<(Snapshot, Vec<Presence>)> {
        let trace = Trace::default();
        let work = async {
            let coordinator = Coordinator::in_cluster_state(self, &trace, cluster_state, collection, None)?;
            Ok((coordinator.snapshot, coordinator.ask_about(&Task::Presence(filter.cloned()), ids).await?))
        };
        let began = cluster_state.position();
        let work = work.or_else(|error| Box::pin(self.explain_purged(error, collection, None, began)));
        self.supervise(&trace, Options::default(), work).await
    }

    /// Whether each id has changed after `since`, up to the newest snapshot in `cluster_state`. `filter` has been
    /// validated.
    pub async fn standings(
        &self,
        cluster_state: &ClusterState,
        collection: &str,
        ids: &[DocId],
        since: Snapshot,
        filter: Option<&Filter>,
    ) -> Result<Vec<Standing>> {
        let trace = Trace::default();
        let work = async {
            let coordinator = Coordinator::in_cluster_state(self, &trace, cluster_state, collection, None)?;
            coordinator.ask_about(&Task::Standings(since, filter.cloned()), ids).await
        };
        self.supervise(&trace, Options::default(), work).await
    }

    /// See [`Task::LongestList`]. It is of the newest snapshot in `cluster_state`.
    pub async fn longest_lists(
        &self,
        cluster_state: &ClusterState,
        collection: &str,
        ids: &[DocId],
        names: BTreeSet<String>,
        exact_above: usize,
    ) -> Result<Vec<usize>> {
        let trace = Trace::default();
        let work = async {
            let coordinator = Coordinator::in_cluster_state(self, &trace, cluster_state, collection, None)?;
            coordinator.ask_about(&Task::LongestList(names, exact_above), ids).await
        };
        self.supervise(&trace, Options::default(), work).await
    }

    /// The lives of each id, up to the newest snapshot in `cluster_state`.
    pub async fn lives(
        &self,
        cluster_state: &ClusterState,
        collection: &str,
        ids: &[DocId],
        query: LivesQuery,
    ) -> Result<Vec<Lives>> {
        let trace = Trace::default();
        let work = async {
            let coordinator = Coordinator::in_cluster_state(self, &trace, cluster_state, collection, None)?;
            coordinator.ask_about(&Task::Lives(Box::new(query)), ids).await
        };
        self.supervise(&trace, Options::default(), work).await
    }

    /// The first of `ids` that is in a grant's filter only by the person's own patches, at the newest snapshot in
    /// `cluster_state`.
    pub async fn first_self_admitted<'a>(
        &self,
        cluster_state: &ClusterState,
        collection: &str,
        ids: &'a [DocId],
        query: SelfAdmissionQuery,
    ) -> Result<Option<&'a DocId>> {
        let trace = Trace::default();
        let work = async {
            let coordinator = Coordinator::in_cluster_state(self, &trace, cluster_state, collection, None)?;
            coordinator.ask_about::<bool>(&Task::SelfAdmitted(Box::new(query)), ids).await
        };
        let answers = self.supervise(&trace, Options::default(), Box::pin(work)).await?;
        Ok(answers.iter().position(|&is_self_admitted| is_self_admitted).map(|place| &ids[place]))
    }

    /// For each id, how the write `number` upserted it, or `None` if it didn't.
    pub async fn arrivals(
        &self,
        collection: &str,
        ids: &[DocId],
        number: Snapshot,
    ) -> Result<Vec<Option<Arrival>>> {
        let arrival = |versions: &Vec<Stretch>| match versions[..] {
            [.., (_, Some(end)), (start, _)] if start == number && end == number => Some(Arrival::Replaced),
            [.., (start, _)] if start == number => Some(Arrival::Inserted),
            _ => None,
        };
        let trace = Trace::default();
        let work =
            async { Coordinator::begin(self, &trace, collection, Some(number)).await?.versions(ids).await };
        Ok(self.supervise(&trace, Options::default(), work).await?.iter().map(arrival).collect())
    }

    /// How many changes the write `number` made.
    pub async fn write_size(&self, collection: &str, number: Snapshot) -> Result<u64> {
        let trace = Trace::default();
        let work = async {
            let coordinator = Coordinator::begin(self, &trace, collection, Some(number)).await?;
            Ok(coordinator.gather::<u64>(&Task::WriteSize, coordinator.every_shard()).await?.values().sum())
        };
        self.supervise(&trace, Options::default(), work).await
    }
}

impl Coordinator<'_> {
    /// For a task that is answered with one item for each of a part's ids. They come in the order of `ids`.
    pub async fn ask_about<T: DeserializeOwned + Send + 'static>(
        &self,
        task: &Task,
        ids: &[DocId],
    ) -> Result<Vec<T>> {
        let mut items = Vec::with_capacity(ids.len());
        for ids in ids.chunks(IDS_A_ROUND) {
            let shards: Vec<ShardId> = ids.iter().map(|id| self.collection.shard_of(id)).collect();
            let mut parts = BTreeMap::<ShardId, Vec<DocId>>::new();
            ids.iter().zip(&shards).for_each(|(id, &shard)| parts.entry(shard).or_default().push(id.clone()));
            let answers = self.gather::<Vec<T>>(task, parts.into_iter()).await?;
            let mut answers: BTreeMap<_, _> =
                answers.into_iter().map(|(shard, it)| (shard, it.into_iter())).collect();
            for shard in shards {
                let short =
                    || Error::new(ErrorCode::ShardUnavailable, format!("shard {shard} left out an id"));
                items.push(answers.get_mut(&shard).and_then(Iterator::next).ok_or_else(short)?);
            }
        }
        Ok(items)
    }
}
