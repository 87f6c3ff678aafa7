//! Fetches the last version of each of many ids, at both ends. A load compares its records with them.

use std::collections::BTreeMap;

use bytes::Bytes;
use tideline_index::View;
use tideline_model::{DocId, LastVersion, Pacer, PastQuery, Result, ShardId};
use tideline_protocol::Task;
use tideline_state::ClusterState;
use tideline_transport::encode;

use crate::coordinator::Coordinator;
use crate::trace::Trace;
use crate::{Options, Searcher};

/// A shard answers for only as many ids as fit in `Settings::fetch_bytes`, and the others are sent again.
const IDS_A_SHARD_AND_ROUND: usize = 1024;
/// The effort of finding and reading a short version, in the units of [`Pacer::spend`].
const ID_EFFORT: usize = 5000;

/// The last versions at one snapshot. They come in pages, since they may be much larger than their ids.
pub struct LastVersions<'a> {
    searcher: &'a Searcher,
    cluster_state: &'a ClusterState,
    collection: &'a str,
    ids: &'a [DocId],
    past: Option<PastQuery>,
    /// The places in `ids` for which each shard has yet to answer. The next one is last.
    wanted: BTreeMap<ShardId, Vec<usize>>,
}

impl Searcher {
    /// The last version of each id, up to the newest snapshot in `cluster_state`.
    pub fn last_versions<'a>(
        &'a self,
        cluster_state: &'a ClusterState,
        collection: &'a str,
        ids: &'a [DocId],
    ) -> Result<LastVersions<'a>> {
        let placed = cluster_state.collection(collection)?;
        let mut wanted = BTreeMap::<ShardId, Vec<usize>>::new();
        for (place, id) in ids.iter().enumerate().rev() {
            wanted.entry(placed.shard_of(id)).or_default().push(place);
        }
        Ok(LastVersions { searcher: self, cluster_state, collection, ids, past: None, wanted })
    }
}

impl LastVersions<'_> {
    /// Asks for each version's past too.
    pub fn with_past(self, query: PastQuery) -> Self {
        Self { past: Some(query), ..self }
    }

    /// Some more versions, in no order, each with the place of its id.
    pub async fn next(&mut self) -> Result<Option<Vec<(usize, LastVersion)>>> {
        if self.wanted.is_empty() {
            return Ok(None);
        }
        let Self { searcher, cluster_state, collection, ids, .. } = *self;
        let parts = Vec::from_iter(self.wanted.iter().map(|(&shard, places)| {
            (shard, places.iter().rev().take(IDS_A_SHARD_AND_ROUND).map(|&it| ids[it].clone()).collect())
        }));
        let task = Task::LastVersionsWith(self.past.clone().map(Box::new));
        let trace = Trace::default();
        let work = async {
            let coordinator =
                Coordinator::in_cluster_state(searcher, &trace, cluster_state, collection, None)?;
            coordinator.gather::<Vec<LastVersion>>(&task, parts.into_iter()).await
        };
        let mut found = Vec::new();
        for (shard, page) in searcher.supervise(&trace, Options::default(), work).await? {
            let places = self.wanted.entry(shard).or_default();
            found.extend(places.drain(places.len().saturating_sub(page.len())..).rev().zip(page));
        }
        self.wanted.retain(|_, places| !places.is_empty());
        Ok(Some(found))
    }
}

/// The encoded last versions of the first of `ids`: at least one, and about `bytes` at most.
pub(crate) async fn page(
    view: View,
    past: Option<Box<PastQuery>>,
    ids: Vec<DocId>,
    bytes: usize,
    mut pace: Pacer,
) -> Result<Bytes> {
    let (mut page, mut size) = (Vec::new(), 0);
    for id in &ids {
        let mut version = view.last_version(id)?;
        if let (LastVersion::Kept(kept), Some(query)) = (&mut version, &past) {
            kept.past = view.past_of(&kept.upserted, query, &mut pace).await?;
            if query.lists_superseded {
                kept.past.superseded = Some(view.superseded_by(&kept.upserted, &mut pace).await?);
            }
        }
        size += version.bytes();
        pace.spend(ID_EFFORT + version.bytes()).await;
        page.push(version);
        if size >= bytes {
            break;
        }
    }
    Ok(encode(&page))
}
