//! What only old snapshots need: their hash chain, and a way around purged documents.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tideline_index::View;
use tideline_model::{
    Digest, DocId, Error, ErrorCode, Filter, NoAdvice, Result, ShardHits, ShardQuery, Snapshot,
    StatedStatistics, Statistics, TextQuery,
};
use tideline_protocol::Task;
use tideline_runtime::Env;
use tideline_scan::Engine;
use tideline_scheduler::Lane;

use crate::coordinator::{Coordinator, Salvage, Winners};
use crate::{Searched, Searcher};

/// A salvage first asks each shard for this many times its even share of the hits, and some more.
const SHARE_FACTOR: u32 = 2;
const SPARE_HITS: u32 = 64;
/// The memory that a shard needs for each change to an id while it lists the id's versions.
pub(crate) const LISTED_CHANGE_BYTES: usize = 64;
const LOST_PURGE: &str = "a document of the newest snapshot was erased by a purge that the log lacks: repeat that purge. \
                          See \"After a forced recovery\" in the runbook";

/// When a collection had any of some documents.
#[derive(Debug, Default)]
pub struct Lifetimes {
    /// The newest snapshot that was looked at.
    pub snapshot: Snapshot,
    /// How many of the ids ever had a document.
    pub documents: u64,
    /// Each stretch's first snapshot, and the first after it if it has ended. They ascend, and none touch.
    pub stretches: Vec<Stretch>,
}

impl Lifetimes {
    /// Takes in those of other documents.
    pub fn add(&mut self, other: Self) {
        self.snapshot = self.snapshot.max(other.snapshot);
        self.documents += other.documents;
        self.stretches = united([&self.stretches[..], &other.stretches].concat());
    }
}

pub(crate) type Stretch = (Snapshot, Option<Snapshot>);

#[derive(Serialize, Deserialize)]
pub(crate) struct Remains {
    found: ShardHits,
    share: Statistics,
    purged: u64,
}

impl Coordinator<'_> {
    /// The cluster state has only the newest chain. Each older one is with the shards that its write touched.
    pub async fn chain(&self) -> Result<Digest> {
        if let Some(chain) = self.known_chain {
            return Ok(chain);
        }
        if self.snapshot >= self.collection.last_write {
            return Ok(self.collection.chain);
        }
        Ok(self.last_link().await?.unwrap_or_default().1)
    }

    /// The last write up to the snapshot, and the chain after it.
    async fn last_link(&self) -> Result<Option<(Snapshot, Digest)>> {
        let links =
            Box::pin(self.gather::<Option<(Snapshot, Digest)>>(&Task::Chain, self.every_shard())).await?;
        Ok(links.into_values().flatten().max())
    }

    /// Refuses a number that a restore may have lost without a record. A rerun is checked by its receipt's chain instead.
    pub async fn require_known_snapshot(&mut self) -> Result<()> {
        let (asked, collection) = (self.snapshot, self.collection.clone());
        let is_vague = !self.is_rerun && Some(asked) <= collection.vague_through();
        let Some(origin) = collection.origin.as_ref().filter(|it| is_vague && asked > it.created) else {
            return Ok(());
        };
        let mut write = Some(origin.last_write).filter(|&last| last <= asked);
        while write.is_none() {
            match self.last_link().await {
                Ok(link) => write = Some(link.map_or(origin.created, |(number, _)| number)),
                Err(failure) => self.follow_split(failure).await?,
            }
        }
        let Some(write) = write.filter(|&write| write < asked) else { return Ok(()) };
        let message = format!(
            "snapshot {asked} is no write of {}, whose old archive doesn't say if a restore has lost one with that \
             number: the write before it is {write}",
            collection.name
        );
        Err(Error::new(ErrorCode::SnapshotPurged, message))
    }

    /// Refuses a range of `_written` by a lost number. A rerun gives its receipt's answer all the same.
    pub fn require_own_bounds(&self, filter: Option<&Filter>) -> Result<()> {
        let filter = filter.filter(|_| !self.is_rerun);
        filter.map_or(Ok(()), |_| {
            self.searcher.log.cluster_state().require_own_bounds(&self.collection, filter)
        })
    }

    pub async fn salvaged(&self, query: ShardQuery, salvage: &Salvage) -> Result<Winners> {
        let unscorable =
            || Error::new(ErrorCode::SnapshotPurged, "the statistics of the snapshot are lost to a purge");
        let fits = |text: &TextQuery, sums: &StatedStatistics| {
            sums.holding.len() == text.terms.len()
                && sums.holding.iter().flatten().all(|&holding| holding <= sums.documents)
        };
        let known = |text| salvage.statistics.clone().filter(|sums| fits(text, sums)).ok_or_else(unscorable);
        let statistics = query.ranking.text().map(known).transpose()?;
        let k = query.limit;
        let mut limit = k.min(SHARE_FACTOR * k / self.shard_count() + SPARE_HITS);
        loop {
            let statistics_used = statistics.as_ref().map(StatedStatistics::for_scoring).unwrap_or_default();
            let task = Task::Salvage(ShardQuery { statistics: statistics_used, limit, ..query.clone() });
            let remains = self.gather::<Remains>(&task, self.every_shard()).await?;
            let Remains { found, share, purged } = joined(remains.into_values(), k);
            if statistics.as_ref().is_some_and(|sums| !sums.is_consistent_with(&share, purged)) {
                return Err(unscorable());
            }
            let last = found.hits.get(k as usize - 1);
            if limit == k || found.floor.as_ref().is_none_or(|floor| last.is_some_and(|last| last <= floor)) {
                return Ok(Winners { keys: found.hits, count: found.count, statistics, fused: None });
            }
            limit = k;
        }
    }

    pub async fn versions(&self, ids: &[DocId]) -> Result<Vec<Vec<Stretch>>> {
        self.ask_about(&Task::Lifetimes, ids).await
    }

    pub async fn lifetimes(&self, ids: &[DocId]) -> Result<Lifetimes> {
        let each = self.versions(ids).await?;
        let documents = each.iter().filter(|stretches| !stretches.is_empty()).count() as u64;
        Ok(Lifetimes { snapshot: self.snapshot, documents, stretches: united(each.concat()) })
    }
}

fn united(mut stretches: Vec<Stretch>) -> Vec<Stretch> {
    stretches.sort_unstable();
    let mut united: Vec<Stretch> = Vec::new();
    for (start, end) in stretches {
        match united.last_mut() {
            Some((_, last_end)) if last_end.is_none_or(|last_end| start <= last_end) => {
                *last_end = last_end.zip(end).map(|(last_end, end)| last_end.max(end));
            }
            _ => united.push((start, end)),
        }
    }
    united
}

fn joined(shards: impl Iterator<Item = Remains>, k: u32) -> Remains {
    let mut all = Remains { found: ShardHits::default(), share: Statistics::default(), purged: 0 };
    for Remains { found, share, purged } in shards {
        all.found.hits.extend(found.hits);
        all.found.floor = all.found.floor.into_iter().chain(found.floor).min();
        all.found.count = found.count.map(|count| count + all.found.count.unwrap_or(0));
        all.share.add(&share);
        all.purged += purged;
    }
    all.found.hits.sort_unstable();
    all.found.hits.truncate(k as usize);
    all
}

/// Does a shard's part of a salvage.
pub(crate) async fn scan_remains(
    env: &Env,
    engine: &Engine,
    view: View,
    query: ShardQuery,
) -> Result<Remains> {
    let text = query.ranking.text().cloned().unwrap_or_default();
    let room = env.memory.room_for_searches();
    let survey = move || {
        let (view, purged) = view.remains();
        view.statistics(&text, &room).map(|share| (view, share, purged))
    };
    let (view, share, purged) = env.compute_in(Lane::Long, survey).await?;
    Ok(Remains { found: engine.search(view, query, Arc::new(NoAdvice)).await?, share, purged })
}

impl Searcher {
    /// Says why a request for the newest snapshot has met a purged document. `began` is a position of the log
    /// from before the request chose its snapshot.
    ///
    /// If a purge has overtaken the request, the client need only send it again, so the error invites a retry.
    /// If the log has no such purge, every retry would fail too.
    pub(crate) async fn explain_purged<T>(
        &self,
        error: Error,
        collection: &str,
        asked: Option<Snapshot>,
        began: Snapshot,
    ) -> Result<T> {
        self.explain_purged_in(error, Searched::One(collection), asked, began).await
    }

    pub(crate) async fn explain_purged_in<T>(
        &self,
        error: Error,
        searched: Searched<'_>,
        asked: Option<Snapshot>,
        began: Snapshot,
    ) -> Result<T> {
        let (names, began) = match searched {
            Searched::One(name) => (vec![name], began),
            Searched::Several(all) => (all.collections.iter().map(|it| &*it.name).collect(), all.position()),
        };
        if error.code != ErrorCode::SnapshotPurged || asked.is_some() {
            return Err(error);
        }
        let is_lost = self.log.read_index().await.is_ok_and(|now| {
            names.iter().all(|name| {
                now.collection(name).is_ok_and(|collection| {
                    // A follower's purges have another site's numbers, which say nothing of when they arrived.
                    collection.followed_through().is_none()
                        && collection.id.0 <= began.0
                        && collection.shards.iter().all(|shard| shard.last_purge <= began)
                })
            })
        });
        Err(match is_lost {
            true => Error::new(ErrorCode::SnapshotPurged, LOST_PURGE),
            false => Error::new(ErrorCode::Incomplete, "the search was cut off by a purge"),
        })
    }
}
