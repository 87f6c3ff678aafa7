//! Polls each node's status, so that the checker can count which faults overlapped with which work.
//! No verdict depends on these observations.

use std::time::Duration;

use tideline_api::{ClusterBody, LocalReplica, ReplicaState};
use tideline_client::Client;
use tokio::time::sleep;

use crate::record::{NodeObservation, RecordEntry};
use crate::recording_client::RecordingClient;

const INTERVAL: Duration = Duration::from_millis(100);

/// Observes one node, and never returns.
pub async fn watch(caller: &RecordingClient, node: usize) {
    loop {
        let sent_us = caller.now_us();
        if let Some((heard, merges)) = look(caller.client(node)).await {
            let silent = heard.nodes.iter().filter(|node| !node.alive).map(|node| node.name.clone());
            let observation = NodeObservation {
                sent_us,
                ended_us: caller.now_us(),
                leads: heard.leader.as_ref() == Some(&heard.node),
                silent: silent.collect(),
                rejoins_moving_shard: heard.replicas.iter().any(|each| rejoins_moving_shard(&heard, each)),
                merges,
                node: heard.node,
            };
            caller.note(RecordEntry::Seen(observation)).await;
        }
        sleep(INTERVAL).await;
    }
}

async fn look(client: &Client) -> Option<(ClusterBody, u64)> {
    let (heard, metrics) = tokio::try_join!(client.cluster(), client.metrics()).ok()?;
    let merges = metrics.lines().find_map(|line| line.strip_prefix("tideline_merges_total "))?;
    Some((heard, merges.parse().ok()?))
}

/// Whether the replica is rejoining while its shard is being moved. The new replica that the move
/// itself creates doesn't count.
fn rejoins_moving_shard(heard: &ClusterBody, replica: &LocalReplica) -> bool {
    let mut shards = heard.shards.iter();
    let shard = shards.find(|shard| shard.collection == replica.collection && shard.shard == replica.shard);
    let moving = shard.and_then(|shard| shard.moving.as_ref());
    replica.state != ReplicaState::Serving && moving.is_some_and(|moving| moving.to != heard.node)
}
