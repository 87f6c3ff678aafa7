//! A node's part in a text scan that knows neither its snapshot nor the statistics of the corpus yet.

use tideline_index::View;
use tideline_model::{Result, ShardHits, ShardQuery};
use tideline_protocol::{Guess, NodeRequest};
use tideline_runtime::Env;
use tideline_scheduler::charged;
use tideline_state::ClusterState;

/// Counting the terms of no more hits than this, in small shards, takes less time than a change of threads.
const QUICK_HITS: usize = 128;
/// The same for shards of any size. The scan has just read the blocks of postings that hold these hits.
const FEW_HITS: usize = 16;

/// Moves an early request on to the latest write that this node knows of in any of its shards. A replica hears of
/// its own writes long before a coordinator does, so this is likelier to be what the search will need.
pub(crate) fn move_to_latest_writes(ask: &mut NodeRequest, cluster_state: &ClusterState) {
    let Ok(collection) = cluster_state.collection_by_id(ask.collection) else { return };
    for request in &mut ask.shard_requests {
        let Some(shard) = collection.shard(request.shard) else { continue };
        request.needs = request.needs.max(shard.needed_for(collection.last_write));
        ask.snapshot = ask.snapshot.max(request.needs.min(collection.last_write));
    }
}

/// Returns the `results` of scanning `views` with the guess in `query`, and for each what its hits' scores are made of.
pub(crate) async fn with_guesses(
    env: &Env,
    views: Vec<View>,
    results: Vec<ShardHits>,
    query: &ShardQuery,
    are_views_small: bool,
) -> Result<(Vec<ShardHits>, Vec<Guess>)> {
    let hits = results.iter().map(|it| it.hits.len()).sum::<usize>();
    let is_quick = hits <= if are_views_small { QUICK_HITS } else { FEW_HITS };
    let text = query.ranking.text().cloned().unwrap_or_default();
    let statistics = query.statistics.clone();
    let count = move || {
        let guess = |(view, result): (&View, &ShardHits)| {
            Ok(Guess {
                statistics: statistics.clone(),
                counts: if result.hits.is_empty() {
                    Vec::new()
                } else {
                    view.term_counts(&text, &result.hits)?
                },
                visible: Vec::new(),
            })
        };
        let guesses = views.iter().zip(&results).map(guess).collect::<Result<_>>()?;
        Ok((results, guesses))
    };
    if is_quick { charged(count) } else { env.compute(0, count).await }
}
