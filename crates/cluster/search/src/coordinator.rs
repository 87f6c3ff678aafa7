//! One search, step by step: a snapshot, statistics, a proven ranking, then the winners' documents.

use std::collections::BTreeMap;
use std::future::pending;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tideline_model::{
    AccessFilter, Answer, Details, Digest, DocId, Document, Error, ErrorCode, Filter, Held, LeftOut, NodeId,
    Query, RankKey, Ranking, Result, Room, Rrf, Scope, Search, ShardId, ShardQuery, Snapshot,
    StatedStatistics, Statistics, TextQuery, Value,
};
use tideline_protocol::{
    Gather, Ranked, Ranker, RankingGoal, RoundPlan, ShardRequest, ShardTarget, Task, fuse,
};
use tideline_scheduler::{Phase, timed};
use tideline_state::{ClusterState, Collection};
use tideline_transport::encode;

use crate::layout::Layout;
use crate::rota::Work;
use crate::rounds::HIT_BYTES;
use crate::terms::bytes_for_terms;
use crate::trace::Trace;
use crate::turns::{decode_answers, validate};
use crate::{Asker, Searcher};

/// Each shard's encoded values of a `related`.
pub(crate) type Dealt = BTreeMap<ShardId, Bytes>;

/// Lists of versions take at most about this many times the bytes of their message.
const LIFETIMES_GROWTH: usize = 8;

/// The first try may leave the statistics to one node. After that they are summed here, and as they
/// are a function of the snapshot, only a bug or damage makes them fail.
const STATISTICS_TRIES: u32 = 4;

/// Fusing up to this many hits takes a fraction of a millisecond, so it needs no turn of the scheduler.
const QUICK_FUSION_HITS: usize = 2048;

/// The sort value of `after` is held in hex: in the query, in the query of a page, and in its task.
const AFTER_COPIES: usize = 6;

pub(crate) struct Coordinator<'a> {
    pub searcher: &'a Searcher,
    pub trace: &'a Trace,
    /// In a search of several collections this is the first, and stands only for what they must agree in.
    pub collection: Arc<Collection>,
    pub several: Option<Arc<Layout>>,
    pub snapshot: Snapshot,
    /// Admitted. It applies to every round.
    pub scope: Option<Scope>,
    /// A random number that breaks ties between replicas, the same way in each round.
    pub random: u64,
    /// Set for a rerun of a snapshot that has lost documents to purges.
    pub salvage: Option<&'a Salvage>,
    /// The filter that the asker's key forces, in a search of several collections.
    pub access_filter: Option<&'a AccessFilter>,
    pub left_out: LeftOut,
    pub is_rerun: bool,
    /// Whether the asker has a filter or scopes.
    pub is_confined: bool,
    /// The snapshot's hash chain, if a batch has found it for all its searches.
    pub known_chain: Option<Digest>,
    /// Where the search reserves the memory that it works in.
    pub room: Room,
    pub early_ranking: Mutex<Option<EarlyRanking>>,
    /// The values of the search's `related` for each shard, if its filter only names them.
    pub dealt: Dealt,
}

/// What a receipt remembers of a snapshot that its shards no longer know, because of a purge.
pub struct Salvage {
    /// The purged documents counted in these, so text can't be scored without them.
    pub statistics: Option<StatedStatistics>,
}

/// A ranking that was made while the log was being read, and holds at the snapshot which that gave.
pub(crate) struct EarlyRanking {
    pub query: ShardQuery,
    pub ranked: Result<Ranked>,
}

pub(crate) struct Winners {
    /// Under rank fusion, the digest of the whole ranking.
    pub fused: Option<Digest>,
    pub keys: Vec<RankKey>,
    pub count: Option<u64>,
    pub statistics: Option<StatedStatistics>,
}

impl<'a> Coordinator<'a> {
    pub async fn begin(
        searcher: &'a Searcher,
        trace: &'a Trace,
        name: &str,
        snapshot: Option<Snapshot>,
    ) -> Result<Self> {
        let cluster_state = timed(Phase::Snapshot, searcher.log.read_index()).await?;
        Self::in_cluster_state(searcher, trace, &cluster_state, name, snapshot)
    }

    /// Begins a search, and checks that its asker may see the snapshot.
    pub async fn begin_for(
        searcher: &'a Searcher,
        trace: &'a Trace,
        name: &str,
        search: &Search,
        asker: &'a Asker,
        salvage: Option<&'a Salvage>,
    ) -> Result<Self> {
        let mut coordinator = if salvage.is_none() {
            Box::pin(Self::begin_search(searcher, trace, name, search)).await?
        } else {
            Box::pin(Self::begin(searcher, trace, name, search.snapshot)).await?
        };
        coordinator.confine(asker.grant.as_ref(), asker.left_out.clone()).await?;
        coordinator.salvage = salvage;
        coordinator.is_rerun = asker.is_rerun;
        coordinator.is_confined = asker.grant.is_some();
        coordinator.require_known_snapshot().await?;
        coordinator.require_own_bounds(search.filter.as_ref())?;
        Ok(coordinator)
    }

    /// For a caller that knows `cluster_state` to be fresh enough.
    pub fn in_cluster_state(
        searcher: &'a Searcher,
        trace: &'a Trace,
        cluster_state: &ClusterState,
        name: &str,
        snapshot: Option<Snapshot>,
    ) -> Result<Self> {
        *trace.position.lock() = cluster_state.position();
        let collection = cluster_state.collection(name)?.clone();
        let snapshot = cluster_state.snapshot_for(&collection, snapshot)?;
        Ok(Self::new(searcher, trace, collection, snapshot))
    }

    pub fn new(
        searcher: &'a Searcher,
        trace: &'a Trace,
        collection: Arc<Collection>,
        snapshot: Snapshot,
    ) -> Self {
        trace.profile().shards = collection.shard_count();
        let random = searcher.env.random();
        Self {
            searcher,
            trace,
            collection,
            several: None,
            snapshot,
            scope: None,
            random,
            salvage: None,
            access_filter: None,
            left_out: LeftOut::default(),
            is_rerun: false,
            is_confined: false,
            known_chain: None,
            room: searcher.env.memory.room_for_one_search(),
            early_ranking: Mutex::default(),
            dealt: Dealt::new(),
        }
    }

    /// The same request's coordinator for the whole of the newest snapshot.
    pub fn at_newest(&self) -> Self {
        let collection = self.collection.clone();
        Self {
            snapshot: collection.last_write,
            collection,
            several: self.several.clone(),
            scope: None,
            salvage: None,
            known_chain: None,
            room: self.room.clone(),
            early_ranking: Mutex::default(),
            dealt: Dealt::new(),
            left_out: LeftOut::default(),
            ..*self
        }
    }

    /// A coordinator for one search of this one's batch. It prefers the same replicas, so that they share passes.
    pub fn for_search_of_batch<'b>(&'b self, trace: &'b Trace) -> Coordinator<'b> {
        trace.profile().shards = self.collection.shard_count();
        let room = self.searcher.env.memory.room_for_one_search();
        Coordinator {
            trace,
            room,
            snapshot: self.snapshot,
            known_chain: self.known_chain,
            ..self.at_newest()
        }
    }

    pub async fn answer(&mut self, search: Search) -> Result<Answer> {
        let search = validate(&self.searcher.env, &self.collection.schema, search).await?;
        self.answer_validated(search).await
    }

    pub async fn answer_validated(&mut self, mut search: Search) -> Result<Answer> {
        self.scope.clone_from(&search.scope);
        self.left_out.narrow_search(&mut search);
        if let Some(outcome) = self.answer_by_naming(&search).await {
            return outcome;
        }
        let mut _related = None;
        while _related.is_none()
            && let Some(mut filter) =
                search.filter.as_ref().filter(|it| !it.all_related().is_empty()).cloned()
        {
            match self.collect_related(Some(&mut filter)).await {
                Ok(memory) => (_related, search.filter) = (memory, Some(filter)),
                Err(failure) => self.follow_split(failure).await?,
            }
        }
        if let Some(outcome) = self.answer_by_dealing(&search).await {
            return outcome;
        }
        self.answer_with_values(search).await
    }

    /// For a search in which each `related` has its values, or names them.
    pub async fn answer_with_values(&mut self, mut search: Search) -> Result<Answer> {
        let takes_fingerprint = self.is_confined && search.needs_fingerprint();
        let wants_count = search.count;
        search.count |= takes_fingerprint && search.collapse.is_some();
        let search = Arc::new(search);
        loop {
            match self.answer_collected(&search).await {
                Ok((answer, fused)) => {
                    let fingerprint = takes_fingerprint.then(|| search.fingerprint_of(answer.count, fused));
                    let must_fit = !self.left_out.is_empty()
                        && search.needs_fingerprint()
                        && search.fingerprint.is_some();
                    if must_fit && fingerprint != search.fingerprint {
                        return Err(self.hidden_since());
                    }
                    self.keep_summaries(&search);
                    let count = answer.count.filter(|_| wants_count);
                    return Ok(Answer { fingerprint, count, ..answer });
                }
                Err(failure) => self.follow_split(failure).await?,
            }
        }
    }

    /// For a search in which each `related` has its values. It also returns [`Winners::fused`].
    async fn answer_collected(&self, search: &Arc<Search>) -> Result<(Answer, Option<Digest>)> {
        // Side by side, the scan and the facets would each evaluate the filter. Afterwards the shards remember its result.
        let is_costly = |it: &Filter| !it.matches().is_empty() || !it.all_related().is_empty();
        let facets_wait = search.filter.as_ref().is_some_and(is_costly);
        let facets_if = async |is_due| if is_due { self.facets(search).await } else { Ok(BTreeMap::new()) };
        let (chain, Winners { keys, count, statistics, fused }, mut facets) =
            futures::try_join!(self.chain(), self.winners(search), facets_if(!facets_wait))?;
        let (keys, sorts) = match search.query.sort() {
            Some(sort) => keys.iter().map(|key| sort.hit_of(key)).collect::<Result<_>>()?,
            None => (keys, Vec::new()),
        };
        if search.after.is_some() {
            // Counts take no notice of `after`.
            self.trace.profile().hits_without_cutoff = None;
        }
        if search.include.attributes {
            self.keep(self.room.hold(Document::ATTRIBUTE_MAP_BYTES * keys.len())?);
        }
        let hits = async {
            match search.include.passage {
                true => Box::pin(self.hits_with_passages(keys, search)).await,
                false => self.hits(keys, search).await,
            }
        };
        let (hits, mut later_facets) = futures::try_join!(hits, facets_if(facets_wait))?;
        facets.append(&mut later_facets);
        let details = Details { sorts, facets };
        let token_rule = self.collection.schema.token_rule;
        let answer = Answer {
            snapshot: self.snapshot,
            chain,
            token_rule,
            hits,
            count,
            details,
            statistics,
            ..Answer::default()
        };
        Ok((answer, fused))
    }

    pub async fn winners(&self, search: &Search) -> Result<Winners> {
        match &search.query {
            Query::Rrf(rrf) => Box::pin(self.fused(rrf, search)).await,
            Query::Ranked(ranking) => {
                let _after =
                    self.room.hold(AFTER_COPIES * search.after_sort.as_ref().map_or(0, Value::bytes))?;
                let query = shard_query(ranking.clone(), search.k, search);
                let after = search.after.as_ref().map(|after| match search.query.sort() {
                    Some(sort) => sort.rank_key_of_hit(search.after_sort.as_ref(), &after.id),
                    None => after.clone(),
                });
                let query = ShardQuery { after, ..query };
                match &search.collapse {
                    Some(by) => Box::pin(self.collapsed(by, query)).await,
                    None => self.page(query).await,
                }
            }
        }
    }

    /// One proven page of a ranking or of a sorted listing.
    pub async fn page(&self, query: ShardQuery) -> Result<Winners> {
        match &query.ranking {
            Ranking::Sorted(sort) => Box::pin(self.sorted(&sort.clone(), query)).await,
            _ => self.ranked(query).await,
        }
    }

    /// Proves the text and the vector ranking to the depth of the window, and fuses them. `after` and the
    /// count apply to the fused list.
    async fn fused(&self, rrf: &Rrf, search: &Search) -> Result<Winners> {
        let side = |ranking| self.ranked(shard_query(ranking, rrf.window, search));
        let text = side(Ranking::Text(rrf.text.clone()));
        let (text, vector) = futures::try_join!(text, side(Ranking::Vector(rrf.vector.clone())))?;
        let constant = rrf.constant;
        let is_quick = text.keys.len() + vector.keys.len() <= QUICK_FUSION_HITS;
        let is_confined = self.is_confined;
        let fusion = move || {
            let keys = fuse(constant, text.keys, vector.keys);
            (is_confined.then(|| Digest::of(&tideline_transport::encode(&keys))), keys)
        };
        let (fused, mut keys) = if is_quick { fusion() } else { self.searcher.env.compute(0, fusion).await };
        let count = search.count.then_some(keys.len() as u64);
        if let Some(by) = &search.collapse {
            keys = Box::pin(self.firsts_of_groups(by, &keys, search)).await?;
        }
        keys.retain(|key| search.after.as_ref().is_none_or(|after| key > after));
        keys.truncate(search.k as usize);
        Ok(Winners { keys, count, statistics: text.statistics, fused })
    }

    pub async fn ranked(&self, query: ShardQuery) -> Result<Winners> {
        if let Some(salvage) = self.salvage {
            return Box::pin(self.salvaged(query, salvage)).await;
        }
        for tries in 0..STATISTICS_TRIES {
            match self.rank(&query, tries == 0).await? {
                Ranked::Proven { hits, count, sums } => {
                    return Ok(Winners {
                        fused: None,
                        keys: hits,
                        count,
                        statistics: query.ranking.text().map(|_| sums.into()),
                    });
                }
                Ranked::WrongStatistics => self.trace.profile().repairs += self.shard_count(),
            }
        }
        tracing::error!(collection = %self.collection.name, "replicas disagree on their statistics");
        Err(Error::new(
            ErrorCode::Incomplete,
            "the shards' statistics did not add up, so the search was cut off",
        ))
    }

    /// Only a first try may do without a round of statistics.
    async fn rank(&self, query: &ShardQuery, is_first_try: bool) -> Result<Ranked> {
        if let Some(early) = self.early_ranking.lock().take_if(|early| early.query == *query) {
            return early.ranked;
        }
        let work = self.work_of(query);
        let mut targets = self.targets(self.every_group(), work);
        if is_first_try {
            match self.guessing_ranker(query, targets) {
                Ok(ranker) => {
                    let _encoded = self.room.hold(query.filter.as_ref().map_or(0, Filter::value_bytes))?;
                    return self.scan(ranker, work, pending()).await;
                }
                Err(unused) => targets = unused,
            }
        }
        let related = query.filter.as_ref().map_or(0, Filter::related_fingerprint);
        // With `related`, the coordinator must supply the sums, so that the proof checks its values.
        let may_leave_sums = is_first_try && related == 0;
        let sums = match query.ranking.text() {
            None => Some(Statistics::default()),
            Some(_) if may_leave_sums && is_for_one_node(&targets) => None,
            Some(text) => {
                let sums = Box::pin(self.statistics(text)).await?;
                // The round may have shown some replicas to be down.
                targets = self.targets(self.every_group(), work);
                Some(sums)
            }
        };
        let sums = sums.map(|sums| Statistics { related, ..sums });
        let task = match sums.clone() {
            Some(statistics) => Task::Scan(ShardQuery { statistics, ..query.clone() }),
            None => Task::ScanWhole(query.clone()),
        };
        let goal = RankingGoal { k: query.limit, sums, side: query.ranking.side() };
        let _encoded = self.room.hold(task.value_bytes() + bytes_for_terms(&task, targets.len()))?;
        let ranker = Ranker::new(self.plan(&task, targets), goal).streaming_cutoffs();
        self.scan(self.with_pilots(ranker, query), work, pending()).await
    }

    /// Only a ranker that begins early waits for the `confirmation`.
    pub async fn scan(
        &self,
        ranker: Ranker,
        work: Work,
        confirmation: impl Future<Output = Result<Arc<Collection>>>,
    ) -> Result<Ranked> {
        let scan = self.searcher.rounds.run_early(self.trace, &self.room, ranker, work, confirmation);
        let (ranked, held) = timed(Phase::Scan, scan).await?;
        // Only the hits stay. How many more the shards have sent differs from run to run.
        drop(held);
        if let Ranked::Proven { hits, .. } = &ranked {
            self.keep(self.room.hold(hits.iter().map(|hit| HIT_BYTES + 2 * hit.id.as_str().len()).sum())?);
        }
        Ok(ranked)
    }

    async fn statistics(&self, text: &TextQuery) -> Result<Statistics> {
        let (task, mut sums) = (Task::Statistics(text.clone()), Statistics::default());
        self.gather(&task, self.every_group()).await?.values().for_each(|share| sums.add(share));
        Ok(sums)
    }

    /// One answer from each of `shards`, which come with the ids to fetch from them.
    pub async fn gather<T: DeserializeOwned + Send + 'static>(
        &self,
        task: &Task,
        shards: impl Iterator<Item = (ShardId, Vec<DocId>)>,
    ) -> Result<BTreeMap<ShardId, T>> {
        Ok(self.gather_held(task, shards).await?.0)
    }

    /// Like [`Self::gather`], and returns the memory that is reserved for the answers.
    pub async fn gather_held<T: DeserializeOwned + Send + 'static>(
        &self,
        task: &Task,
        shards: impl Iterator<Item = (ShardId, Vec<DocId>)>,
    ) -> Result<(BTreeMap<ShardId, T>, Held)> {
        // A term report is long work, which should keep all nodes busy.
        let work = if let Task::Terms(_) = task { Work::Long } else { Work::Short };
        let targets = self.targets(shards, work);
        let _encoded = self.room.hold(task.value_bytes() + bytes_for_terms(task, targets.len()))?;
        let plan = self.plan(task, targets);
        let phase = match task {
            Task::Statistics(_) => Phase::Statistics,
            Task::Fetch(_) | Task::Excerpts(..) => Phase::Fetch,
            _ => Phase::OtherRounds,
        };
        let (answers, held) =
            timed(phase, self.searcher.rounds.run(self.trace, &self.room, Gather::new(plan), work)).await?;
        if let Task::Lifetimes | Task::Sightings(_) = task {
            let bytes: usize = answers.values().map(|bytes| bytes.len()).sum();
            self.keep(self.room.hold(bytes * LIFETIMES_GROWTH)?);
        }
        Ok((decode_answers(&self.searcher.env, answers).await?, held))
    }

    /// Keeps memory reserved until the search ends.
    pub fn keep(&self, held: Held) {
        self.trace.held.lock().push(held);
    }

    pub fn every_shard(&self) -> impl Iterator<Item = (ShardId, Vec<DocId>)> + use<> {
        let first = if self.several.is_some() { 0 } else { self.collection.shard_id(0).0 };
        without_ids(first..first + self.shard_count())
    }

    /// Like [`Self::every_shard`], with those of several collections in groups. It is only for scans, statistics and tallies.
    pub fn every_group(&self) -> impl Iterator<Item = (ShardId, Vec<DocId>)> + use<> {
        let first = self.collection.shard_id(0).0;
        without_ids(self.several.as_ref().map_or(first..first + self.shard_count(), |it| it.groups()))
    }

    pub fn shard_count(&self) -> u32 {
        self.several.as_ref().map_or(self.collection.shard_count(), |it| it.shard_count())
    }

    /// The shard of a hit's id.
    pub fn shard_of(&self, id: &DocId) -> ShardId {
        self.several.as_ref().map_or_else(|| self.collection.shard_of(id), |it| it.shard_of(id))
    }

    /// A hit's id as its shard knows it.
    pub fn own_id<'i>(&self, id: &'i DocId) -> &'i str {
        self.several.as_ref().map_or(id.as_str(), |it| it.split(id).1)
    }

    pub fn targets(
        &self,
        shards: impl Iterator<Item = (ShardId, Vec<DocId>)>,
        work: Work,
    ) -> Vec<ShardTarget> {
        let mut targets = Vec::from_iter(shards.map(|(shard, ids)| self.target(shard, ids)));
        let (rounds, is_overloaded) = (&self.searcher.rounds, self.trace.tolerates_slow_nodes);
        let to_check = match self.several {
            Some(_) => rounds.prefer_replicas_of_several(&mut targets, work, is_overloaded, self.random),
            None => rounds.prefer_replicas(&self.collection, &mut targets, work, is_overloaded, self.random),
        };
        to_check.into_iter().for_each(|node| self.check(node));
        targets
    }

    fn target(&self, shard: ShardId, ids: Vec<DocId>) -> ShardTarget {
        if let Some(layout) = &self.several {
            return layout.target(shard, &ids, self.snapshot);
        }
        let placed = self.collection.shard(shard).expect("only the collection's shards are asked");
        let replicas = placed.replicas.iter().map(|replica| replica.node).collect();
        ShardTarget {
            request: ShardRequest {
                shard,
                needs: placed.needed_for(self.snapshot),
                ids,
                ..Default::default()
            },
            replicas,
        }
    }

    /// Starts a health check. It asks `node` alone for the cheapest thing that needs its replicas to have caught up.
    fn check(&self, node: NodeId) {
        let all = self.every_shard().map(|(shard, ids)| self.target(shard, ids));
        let held = all.filter(|target| target.replicas.contains(&node));
        let alone = held.map(|target| ShardTarget { replicas: vec![node], ..target });
        let (plan, room) =
            (self.plan(&Task::Chain, alone.collect()), self.searcher.env.memory.room_for_searches());
        tokio::spawn(self.searcher.rounds.clone().check(node, plan, room));
    }

    pub fn plan(&self, task: &Task, mut targets: Vec<ShardTarget>) -> RoundPlan {
        if let Task::Scan(_) | Task::ScanWhole(_) | Task::Tally(_) = task {
            targets.iter_mut().for_each(|it| it.request.values = self.dealt.get(&it.request.shard).cloned());
        }
        let collection = if self.several.is_some() { Default::default() } else { self.collection.id };
        let snapshot = self.snapshot;
        let round = self.searcher.rounds.new_id();
        let lineage = self.searcher.log.lineage();
        RoundPlan {
            round,
            lineage,
            is_watched: self.trace.is_watched,
            collection,
            snapshot,
            scope: self.scope.clone(),
            task: encode(task),
            targets,
        }
    }
}

fn without_ids(shards: std::ops::Range<u32>) -> impl Iterator<Item = (ShardId, Vec<DocId>)> {
    shards.map(|shard| (ShardId(shard), Vec::new()))
}

fn is_for_one_node(targets: &[ShardTarget]) -> bool {
    targets.windows(2).all(|pair| pair[0].replicas.first() == pair[1].replicas.first())
}

pub(crate) fn shard_query(ranking: Ranking, limit: u32, search: &Search) -> ShardQuery {
    let statistics = Statistics::default();
    let filter = search.filter.clone();
    ShardQuery { ranking, statistics, filter, after: None, limit, count: search.count }
}
