//! A node's part in a text scan that knows neither its snapshot nor the statistics of the corpus yet.

use tideline_protocol::NodeRequest;
use tideline_state::ClusterState;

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
