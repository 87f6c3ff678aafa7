use axum::extract::State;
use tideline_api::{
    ClusterBody, Done, LocalReplica, MoveBody, NodeBody, ReplicaBody, ReplicaState, ReplicasBody, ShardBody,
};
use tideline_model::NodeId;
use tideline_replication::{Phase, ReplicaStatus};
use tideline_state::{Ledger, Replica};

use super::Shared;
use super::health::waiting_for;
use crate::extract::Path;
use crate::reply::{Reply, json};

/// Show nodes, shards and replicas
#[utoipa::path(get, path = "/v1/cluster", responses((status = 200, body = ClusterBody)))]
pub async fn status(State(app): Shared) -> Reply {
    let (ledger, log) = (app.node.log.ledger(), app.node.log.status());
    let held = ledger.replicas_by_node();
    let nodes = ledger.nodes().map(|node| NodeBody {
        name: node.spec.name.clone(),
        url: node.spec.url.clone(),
        machine: node.spec.machine.clone(),
        zone: node.spec.zone.clone(),
        voter: log.voters.contains(&node.spec.id),
        alive: !log.silent.contains(&node.spec.id),
        draining: node.draining,
        supports_version: node.supported_version().0,
        replicas: held.get(&node.spec.id).copied().unwrap_or(0),
    });
    let replicas = app.node.replication.status().replicas.into_iter();
    Ok(json(&ClusterBody {
        node: app.name.clone(),
        waiting_for: waiting_for(&app.node).map(|reason| reason.message),
        position: ledger.position().0,
        version: ledger.version().0,
        leader: log.leader.map(|leader| name_of(&ledger, leader)),
        nodes: nodes.collect(),
        shards: shards(&ledger),
        replicas: replicas.filter_map(|replica| local_replica(&ledger, replica)).collect(),
    }))
}

/// Show the state of every replica
///
/// Each node is asked for its own. One that doesn't answer within a second is left out.
#[utoipa::path(get, path = "/v1/cluster/replicas", responses((status = 200, body = ReplicasBody)))]
pub async fn replicas(State(app): Shared) -> Reply {
    let (reports, ledger) = (app.node.replication.replicas_everywhere().await, app.node.log.ledger());
    let nodes = reports.into_iter().map(|(node, replicas)| {
        let replicas = replicas.into_iter().filter_map(|replica| local_replica(&ledger, replica));
        (name_of(&ledger, node), replicas.collect())
    });
    Ok(json(&ReplicasBody { nodes: nodes.collect() }))
}

/// Drain a node
///
/// Its replicas and its vote move to other nodes in the background.
#[utoipa::path(put, path = "/v1/cluster/nodes/{node}/drain", params(("node" = String, Path)),
    responses((status = 200, body = Done)))]
pub async fn drain(State(app): Shared, Path(node): Path<String>) -> Reply {
    app.node.drain_node(&node, true).await?;
    Ok(json(&Done {}))
}

/// Stop draining a node
#[utoipa::path(delete, path = "/v1/cluster/nodes/{node}/drain", params(("node" = String, Path)),
    responses((status = 200, body = Done)))]
pub async fn stop_draining(State(app): Shared, Path(node): Path<String>) -> Reply {
    app.node.drain_node(&node, false).await?;
    Ok(json(&Done {}))
}

/// Remove a node for good
///
/// A conflict while it holds a replica.
#[utoipa::path(delete, path = "/v1/cluster/nodes/{node}", params(("node" = String, Path)),
    responses((status = 200, body = Done)))]
pub async fn remove_node(State(app): Shared, Path(node): Path<String>) -> Reply {
    app.node.remove_node(&node).await?;
    Ok(json(&Done {}))
}

/// Go on without the voters that are gone
///
/// Lets this voter resume from the best log of a bare majority. If one of them has an old disk,
/// acknowledged writes may be lost.
#[utoipa::path(post, path = "/v1/cluster/force-recovery", responses((status = 200, body = Done)))]
pub async fn force_recovery(State(app): Shared) -> Reply {
    tracing::warn!("an operator forced the log's recovery");
    app.node.log.force_recovery();
    Ok(json(&Done {}))
}

/// `None` for one whose collection has been dropped.
fn local_replica(ledger: &Ledger, replica: ReplicaStatus) -> Option<LocalReplica> {
    let state = match replica.phase {
        Phase::Starting | Phase::Serving => ReplicaState::Serving,
        Phase::Rejoining => ReplicaState::Rejoining,
        Phase::Copying { from, copied_bytes, total_bytes } => {
            ReplicaState::Copying { from: name_of(ledger, from), copied_bytes, total_bytes }
        }
        Phase::Lost(error) => ReplicaState::Lost { cause: error.message },
    };
    Some(LocalReplica {
        collection: ledger.collection_by_id(replica.shard.collection).ok()?.name.to_string(),
        shard: replica.shard.shard.0,
        state,
        applied: replica.applied.0,
        lag_writes: replica.lag.writes,
    })
}

fn shards(ledger: &Ledger) -> Vec<ShardBody> {
    let replica = |replica: &Replica| ReplicaBody {
        node: name_of(ledger, replica.node),
        checkpoint: replica.durable.map(|durable| durable.0),
    };
    let shards = ledger.collections().flat_map(|collection| {
        collection.keyed_shards().map(move |(key, shard)| ShardBody {
            collection: collection.name.to_string(),
            shard: key.shard.0,
            last_write: shard.last_write().0,
            replicas: shard.replicas.iter().map(replica).collect(),
            moving: shard.moving.map(|moving| MoveBody {
                from: name_of(ledger, moving.from),
                to: name_of(ledger, moving.to.node),
            }),
        })
    });
    shards.collect()
}

/// A voter may be known before it has put its name in the ledger.
fn name_of(ledger: &Ledger, node: NodeId) -> String {
    ledger.node(node).map_or_else(|| format!("#{node}"), |node| node.spec.name.clone())
}
