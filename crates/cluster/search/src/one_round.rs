//! Lets a keyword search wait for the network once. Its scan guesses the statistics, and begins while the log is
//! still being read. `docs/explanation/safety/searches.md` says why the answer is the same.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use tideline_model::{Error, ErrorCode, NodeId, Query, Ranking, Result, Search, ShardQuery};
use tideline_protocol::{Ranker, RankingGoal, Round, ShardTarget, Task, TermRepeats};
use tideline_scheduler::{Phase, timed};
use tideline_state::{ClusterState, Collection, ShardState};
use tokio::time::Instant;

use crate::Searcher;
use crate::coordinator::{Coordinator, EarlyRanking, shard_query};
use crate::rota::Work;
use crate::trace::Trace;

/// Each hit comes with a count for each term, so a longer query takes the round of statistics.
const MOST_GUESSED_TERMS: usize = 32;
/// A filter with more values than this is slow to validate and to apply.
const QUICK_FILTER_BYTES: usize = 16 << 10;
/// If more than one shard in this many must scan again, that takes nearly as long as asking all, and the early
/// scan was a waste. That happens when writes are many or the log is slow, so the node then begins none for a while.
const SHARDS_PER_RESCAN: u32 = 16;
const PAUSE_AFTER_MANY_RESCANS: Duration = Duration::from_secs(5);

impl<'a> Coordinator<'a> {
    /// Like [`Self::begin`], and meanwhile ranks the search if it can be done in one round. This returns nothing,
    /// not even an error, before the log has been read.
    pub async fn begin_search(
        searcher: &'a Searcher,
        trace: &'a Trace,
        name: &str,
        search: &Search,
    ) -> Result<Self> {
        let known = searcher.log.cluster_state();
        let would_pay = !trace.tolerates_slow_nodes && trace.began >= *searcher.rounds.early_from.lock();
        let Some(hasty) = (would_pay && may_begin_early(search))
            .then(|| Self::in_cluster_state(searcher, trace, &known, name, None).ok())
            .flatten()
            .filter(|hasty| known.nodes().nth(hasty.collection.replicas as usize).is_some())
        else {
            return Self::begin(searcher, trace, name, search.snapshot).await;
        };
        let read = timed(Phase::Snapshot, searcher.log.read_index()).shared();
        let (confirmed, early) = futures::join!(read.clone(), Box::pin(hasty.rank_early(search, read)));
        let coordinator = Self::in_cluster_state(searcher, trace, &*confirmed?, name, None)?;
        *coordinator.early_ranking.lock() = early;
        Ok(coordinator)
    }

    /// Scans by this node's own cluster state, which may be out of date. Returns `None` if the search must start
    /// again from the state that `read` gives.
    async fn rank_early(
        mut self,
        search: &Search,
        read: impl Future<Output = Result<Arc<ClusterState>>>,
    ) -> Option<EarlyRanking> {
        let search = self.collection.schema.validate_search(search.clone()).ok()?;
        let Query::Ranked(ranking) = &search.query else { return None };
        let query = shard_query(ranking.clone(), search.k, &search);
        self.scope = search.scope;
        let lineage = self.searcher.log.lineage();
        let mut ranker = self.guessing_ranker(&query, self.targets(self.every_shard(), Work::Short)).ok()?;
        ranker.dispatch().begin_early();
        let is_confirmed = AtomicBool::new(false);
        let confirmation = async {
            let now = read.await?.collection(&self.collection.name)?.clone();
            if lineage != self.searcher.log.lineage() || !has_only_been_written(&self.collection, &now) {
                return Err(Error::new(ErrorCode::Conflict, "the collection changed while the log was read"));
            }
            is_confirmed.store(true, Relaxed);
            Ok(now)
        };
        let ranked = self.scan(ranker, Work::Short, confirmation).await;
        if self.trace.profile().rescans * SHARDS_PER_RESCAN > self.collection.shard_count() {
            *self.searcher.rounds.early_from.lock() = Instant::now() + PAUSE_AFTER_MANY_RESCANS;
        }
        is_confirmed.load(Relaxed).then_some(EarlyRanking { query, ranked })
    }

    /// Returns a round that needs no statistics first, or gives the targets back if that is impossible or wouldn't pay.
    pub fn guessing_ranker(
        &self,
        query: &ShardQuery,
        targets: Vec<ShardTarget>,
    ) -> Result<Ranker, Vec<ShardTarget>> {
        // Every field is named, so that a new one is considered here. Whatever makes a shard decide anything by
        // its scores, other than how many hits to send, needs exact ones.
        let ShardQuery { ranking: Ranking::Text(text), after: None, filter, limit, statistics: _, count: _ } =
            query
        else {
            return Err(targets);
        };
        let nodes = nodes_asked(&targets);
        // Whoever watches a search wants to see its cutoffs, and guessed scores give none.
        let may_guess = !self.trace.is_watched && text.terms.len() <= MOST_GUESSED_TERMS
            && filter.as_ref().is_none_or(|filter| filter.all_related().is_empty())
            && self.left_out.is_empty()
            // A node's shards are a sample of the others only within one collection.
            && self.several.is_none()
            // A node that scans every shard knows the statistics.
            && nodes > 1
            && *limit as usize <= nodes * self.searcher.guessed_hits_a_node;
        if !may_guess {
            return Err(targets);
        }
        let goal = RankingGoal { k: *limit, sums: None, side: query.ranking.side() };
        let ranker = Ranker::new(self.plan(&Task::Scan(query.clone()), targets), goal);
        Ok(self.with_pilots(ranker.guessing(TermRepeats::of(text)), query))
    }
}

fn nodes_asked(targets: &[ShardTarget]) -> usize {
    foldhash::HashSet::<&NodeId>::from_iter(targets.iter().filter_map(|it| it.replicas.first())).len()
}

/// A shard that was written meanwhile scans twice, one time after the other. So only a short scan begins early, and only
/// if no other round of the search must wait for the log anyway.
fn may_begin_early(search: &Search) -> bool {
    matches!(search.query, Query::Ranked(Ranking::Text(_)))
        && search.snapshot.is_none()
        && search.after.is_none()
        && search.collapse.is_none()
        && search.facets.is_empty()
        && search.filter.as_ref().is_none_or(|it| it.is_simple() && it.value_bytes() <= QUICK_FILTER_BYTES)
        && search.is_quick_to_validate()
}

/// Whether `now` is the collection `before`, with the same schema and replicas, and at most some later writes.
fn has_only_been_written(before: &Collection, now: &Collection) -> bool {
    let is_kept = |(was, is): (&Arc<ShardState>, &Arc<ShardState>)| {
        let has_same_past = || was.head() == is.head() || is.last_write() > before.last_write;
        let has_same_nodes =
            || was.replicas.iter().map(|it| it.node).eq(is.replicas.iter().map(|it| it.node));
        Arc::ptr_eq(was, is) || has_same_past() && has_same_nodes()
    };
    (before.id, before.uid, before.shard_count()) == (now.id, now.uid, now.shard_count())
        && before.schema == now.schema
        && before.last_write <= now.last_write
        && before.shards.iter().zip(&now.shards).all(is_kept)
}
