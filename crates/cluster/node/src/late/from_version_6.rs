//! What the guard can learn from shards while some of them run 0.8.0. They tell of purges, but of no protections.

use tideline_model::{DocId, Lives, Presence, Result, Snapshot};
use tideline_state::ClusterState;

use super::LateGuard;

pub(super) async fn lives(
    guard: &LateGuard,
    state: &ClusterState,
    ids: &[DocId],
    since: Snapshot,
) -> Result<Vec<Lives>> {
    let purged = guard.replication.history.purged_after(state.collection(&guard.name)?, since).await?;
    let (_, presence) = guard.searcher.presence(state, &guard.name, ids, None).await?;
    let lives = |(id, presence)| {
        let (has_earlier, has_document) = (purged.contains(id), presence == Presence::Passes);
        let last_purge = has_earlier.then(|| state.position());
        Lives { last_purge, has_earlier, has_version: has_document, has_document, decisions: Vec::new() }
    };
    Ok(ids.iter().zip(presence).map(lives).collect())
}
