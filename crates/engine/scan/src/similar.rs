//! A shortcut for a `similar` filter that few documents pass.
//!
//! A filter sweeps a segment's codes by itself, on one thread. A vector search shares its sweeps with other searches,
//! and uses all threads. So each `similar` is first run as a vector search whose cutoff lies just below its bound.
//! If that search's floor is no higher than the cutoff, its hits are all that pass, and their ids replace the
//! clause. Otherwise the clause stays, and `tideline-index` evaluates it.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use tideline_index::View;
use tideline_model::{
    Advisor, Filter, RankKey, Ranking, Result, Score, ShardQuery, Similar, Statistics, Value,
};

use crate::engine::Engine;

/// Advises the bound of a `similar`, and gives up once too many documents seem to reach it.
struct Bound {
    least: Score,
    limit: usize,
    reaching: AtomicUsize,
    search: Arc<dyn Advisor>,
}

impl Engine {
    /// Replaces each `similar` that few documents of these views pass. The filter passes the same ones as before.
    pub(crate) async fn list_similar(
        &self,
        views: &[View],
        filter: &mut Filter,
        search: &Arc<dyn Advisor>,
    ) -> Result<()> {
        let required = cheap_requirements(filter);
        let within = (!required.is_empty()).then_some(Filter::And(required));
        let mut rest = vec![filter];
        while let Some(clause) = rest.pop() {
            match clause {
                Filter::And(parts) | Filter::Or(parts) => rest.extend(parts),
                Filter::Not(part) => rest.push(part),
                Filter::Similar(similar) => {
                    if let Some(values) =
                        self.few_passing(views, similar, within.clone(), search.clone()).await?
                    {
                        *clause = Filter::In { attribute: Filter::ID.to_owned(), values };
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// The ids of all documents that pass both filters, unless they are many.
    async fn few_passing(
        &self,
        views: &[View],
        &Similar { ref vector, least, .. }: &Similar,
        filter: Option<Filter>,
        search: Arc<dyn Advisor>,
    ) -> Result<Option<Arc<[Value]>>> {
        let (ranking, limit) = (Ranking::Vector(vector.clone()), self.settings.few_similar);
        let query = ShardQuery {
            ranking,
            statistics: Statistics::default(),
            filter,
            after: None,
            limit,
            count: false,
        };
        let bound = Arc::new(Bound { least, limit: limit as usize, reaching: AtomicUsize::new(0), search });
        let shards = match self.scan(views.to_vec(), query, bound.clone(), false).await {
            Err(_) if bound.has_given_up() => return Ok(None),
            outcome => outcome?.0,
        };
        if shards
            .iter()
            .filter_map(|shard| shard.floor.as_ref())
            .any(|floor| *floor < RankKey::just_below(least))
        {
            return Ok(None);
        }
        let passing = shards.into_iter().flat_map(|shard| shard.hits).filter(|hit| hit.score >= least);
        Ok(Some(passing.map(|hit| Value::Keyword(hit.id.to_string())).collect()))
    }
}

/// Clauses on attributes that every passing document passes. What a `similar` says of other documents doesn't matter.
fn cheap_requirements(filter: &Filter) -> Vec<Filter> {
    let is_costly =
        |clause: &Filter| matches!(clause, Filter::Similar(_) | Filter::Match(_) | Filter::Related(_));
    match filter {
        Filter::And(parts) => parts.iter().flat_map(cheap_requirements).collect(),
        _ if filter.clauses().any(is_costly) => Vec::new(),
        _ => vec![filter.clone()],
    }
}

impl Bound {
    fn has_given_up(&self) -> bool {
        self.reaching.load(Relaxed) > self.limit
    }
}

impl Advisor for Bound {
    fn cutoff(&self) -> Option<RankKey> {
        Some(RankKey::just_below(self.least))
    }

    fn report(&self, found: &mut dyn Iterator<Item = Score>, _: f32) {
        self.reaching.fetch_add(found.filter(|&estimate| estimate >= self.least).count(), Relaxed);
    }

    fn is_cancelled(&self) -> bool {
        self.has_given_up() || self.search.is_cancelled()
    }
}
