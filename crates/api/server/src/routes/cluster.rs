//! The routes under `/v1/cluster`, with which operators inspect the cluster and change its members.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use tideline_api::{
    ClusterBody, Done, GoOnWithout, LocalReplica, MoveBody, NodeBody, NodeUsageBody, PauseRepairs,
    ReplicaBody, ReplicaState, ReplicasBody, ShardBody, SplitProgress, UsageBody, ZoneBody, parse,
};
use tideline_model::{Error, NodeId};
use tideline_replication::{NodeUsage, ReplicaPhase, ReplicaStatus};
use tideline_state::{ClusterState, Collection, Command, ReplicaAssignment, Safeguard};

use super::Shared;
use super::health::waiting_for;
use crate::auth::Caller;
use crate::extract::{Path, QueryString};
use crate::reply::{HandlerResult, json};

const MOST_ABSENT_NODES: usize = 10_000;
/// A forgotten pause must not leave shards short of replicas for good.
const LONGEST_PAUSE_SECONDS: u64 = 7 * 24 * 3600;

/// Show nodes, shards and replicas
#[utoipa::path(get, path = "/v1/cluster", responses((status = 200, body = ClusterBody)))]
pub async fn status(State(app): Shared) -> HandlerResult {
    // Only a leader keeps track of who is silent, so without one the nodes are asked.
    let answering = match app.node.log.status().leader {
        None => Some(app.node.replication.replicas.usage_everywhere().await),
        Some(_) => None,
    };
    let cluster_state = app.node.log.cluster_state();
    let log = app.node.log.status();
    let is_alive = |id| answering.as_ref().map_or(!log.silent.contains(&id), |all| all.contains_key(&id));
    let held = cluster_state.replicas_by_node();
    let nodes = cluster_state.nodes().map(|node| NodeBody {
        name: node.spec.name.clone(),
        url: node.spec.url.clone(),
        machine: node.spec.machine.clone(),
        zone: node.spec.zone.clone(),
        voter: log.voters.contains(&node.spec.id),
        alive: is_alive(node.spec.id),
        draining: node.draining,
        full: log.full.contains(&node.spec.id),
        disk_failing: log.failing.contains(&node.spec.id),
        supports_version: node.supported_version().0,
        replicas: held.get(&node.spec.id).copied().unwrap_or(0),
    });
    let zones = app.node.log.zone_losses().into_iter().map(|loss| ZoneBody {
        can_be_lost: loss.is_tolerated(),
        stops_the_log: loss.stops_the_log,
        stopped_shards: loss.stopped_shards,
        name: loss.zone,
    });
    let replicas = app.node.replication.replicas.status().replicas.into_iter();
    let splits = cluster_state
        .collections()
        .filter_map(|it| split_progress(&cluster_state, it).map(|split| (it.name.to_string(), split)));
    let unconfirmed = Safeguard::ALL.into_iter().filter(|&it| app.node.log.awaits_confirmation(it));
    Ok(json(&ClusterBody {
        node: app.name.clone(),
        waiting_for: waiting_for(&app.node).map(|reason| reason.message),
        position: cluster_state.position().0,
        version: cluster_state.version().0,
        leader: log.leader.map(|leader| name_of(&cluster_state, leader)),
        nodes: nodes.collect(),
        shards: shards(&cluster_state),
        replicas: replicas.filter_map(|replica| local_replica(&cluster_state, replica)).collect(),
        zones: zones.collect(),
        splits: splits.collect(),
        unconfirmed: unconfirmed.map(|it| it.name().into()).collect(),
        repairs_paused_seconds: cluster_state.repair_pause().map_or(0, |pause| pause.seconds),
    }))
}

/// Show the state of every replica
///
/// Every node is asked about its own replicas. A node that doesn't answer within a second is left
/// out.
#[utoipa::path(get, path = "/v1/cluster/replicas", responses((status = 200, body = ReplicasBody)))]
pub async fn replicas(State(app): Shared) -> HandlerResult {
    let reports = app.node.replication.peers.replicas_everywhere().await;
    let cluster_state = app.node.log.cluster_state();
    let nodes = reports.into_iter().map(|(node, replicas)| {
        let replicas = replicas.into_iter().filter_map(|replica| local_replica(&cluster_state, replica));
        (name_of(&cluster_state, node), replicas.collect())
    });
    Ok(json(&ReplicasBody { nodes: nodes.collect() }))
}

/// Show each node's traffic, latency, memory and disk
///
/// Each node is asked for its own. One that doesn't answer within a second is left out.
#[utoipa::path(get, path = "/v1/cluster/usage", responses((status = 200, body = UsageBody)))]
pub async fn usage(State(app): Shared) -> HandlerResult {
    let reports = app.node.replication.replicas.usage_everywhere().await;
    let cluster_state = app.node.log.cluster_state();
    let named = |(node, usage)| (name_of(&cluster_state, node), usage_body(&cluster_state, usage));
    Ok(json(&UsageBody { nodes: reports.into_iter().map(named).collect() }))
}

/// Drain a node
///
/// The node's replicas, and its vote if it has one, move to other nodes in the background.
#[utoipa::path(put, path = "/v1/cluster/nodes/{node}/drain", params(("node" = String, Path)),
    responses((status = 200, body = Done)))]
pub async fn drain(State(app): Shared, Path(node): Path<String>) -> HandlerResult {
    app.node.drain_node(&node, true).await?;
    Ok(json(&Done {}))
}

/// Stop draining a node
#[utoipa::path(delete, path = "/v1/cluster/nodes/{node}/drain", params(("node" = String, Path)),
    responses((status = 200, body = Done)))]
pub async fn stop_draining(State(app): Shared, Path(node): Path<String>) -> HandlerResult {
    app.node.drain_node(&node, false).await?;
    Ok(json(&Done {}))
}

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct RemovalParameters {
    /// Removes a node that is down although it kept quarantined files, which no purge reaches afterwards.
    disk_is_gone: Option<bool>,
}

/// Remove a node permanently
///
/// This fails with `conflict` while the node still holds a replica, so drain it first, or keeps quarantined files.
#[utoipa::path(delete, path = "/v1/cluster/nodes/{node}", params(("node" = String, Path), RemovalParameters),
    responses((status = 200, body = Done)))]
pub async fn remove_node(
    State(app): Shared,
    Path(node): Path<String>,
    QueryString(RemovalParameters { disk_is_gone }): QueryString<RemovalParameters>,
) -> HandlerResult {
    if disk_is_gone != Some(true) {
        app.node.require_no_silent_quarantine(&node).await?;
    }
    app.node.remove_node(&node).await?;
    Ok(json(&Done {}))
}

/// Pause repairs
///
/// For that long, no replica moves because its node is silent, or to spread or balance the cluster.
/// Drains go on, and so does the repair of a shard that has lost its majority.
#[utoipa::path(put, path = "/v1/cluster/repair-pause", request_body = PauseRepairs,
    responses((status = 200, body = Done)))]
pub async fn pause_repairs(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> HandlerResult {
    let (PauseRepairs { seconds }, _share) = app.other_bodies.read(body, parse).await?;
    if seconds > LONGEST_PAUSE_SECONDS {
        return Err(
            Error::invalid(format!("seconds: must be at most {LONGEST_PAUSE_SECONDS}, a week")).into()
        );
    }
    caller.confirm(&app).await?;
    app.node.log.commit(Command::PauseRepairs { seconds, replaces: None }).await?.map_err(Error::from)?;
    Ok(json(&Done {}))
}

/// Go on without nodes that are absent after a restart
///
/// Send this to any node. It answers once the cluster serves. It gives up no data, unless machines
/// were put back from copies. It fails with `conflict` if an absent node is not named, if too many
/// voters are absent, or if a node knows of a write that the voters lack.
#[utoipa::path(post, path = "/v1/cluster/go-on-without", request_body = GoOnWithout,
    responses((status = 200, body = Done)))]
pub async fn go_on_without(State(app): Shared, body: Body) -> HandlerResult {
    let (GoOnWithout { nodes }, _share) = app.other_bodies.read(body, parse).await?;
    if !(1..=MOST_ABSENT_NODES).contains(&nodes.len()) {
        return Err(Error::invalid(format!("nodes: must name from 1 to {MOST_ABSENT_NODES}")).into());
    }
    app.node.log.go_on_without(nodes.into_iter().map(NodeId).collect()).await?;
    Ok(json(&Done {}))
}

/// Found a cluster
///
/// Send this to the first seed, once, when the cluster is new. Any other node, and one
/// that belongs to a cluster already, refuses with `conflict`.
#[utoipa::path(post, path = "/v1/cluster/found", responses((status = 200, body = Done)))]
pub async fn found(State(app): Shared) -> HandlerResult {
    app.node.log.found().await?;
    tracing::info!("an operator had this node found its cluster");
    Ok(json(&Done {}))
}

/// Force recovery without the voters that are gone
///
/// Lets this voter resume from the best log among a bare majority of the voters. If one of those
/// has an old disk, acknowledged writes may be lost. A node that is neither ready nor recovering
/// refuses with `conflict`, and one that reaches too few others to confirm the root key with `no_quorum`.
#[utoipa::path(post, path = "/v1/cluster/force-recovery", responses((status = 200, body = Done)))]
pub async fn force_recovery(State(app): Shared, Extension(caller): Extension<Caller>) -> HandlerResult {
    const ASK_WITHIN: std::time::Duration = std::time::Duration::from_secs(3);
    app.node.log.require_forcible().await?;
    if let Caller::Root(hash) = caller {
        app.node.log.require_unreplaced(hash, ASK_WITHIN).await?;
    }
    tracing::warn!("an operator forced the log's recovery");
    app.node.log.force_recovery();
    Ok(json(&Done {}))
}

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Issued {
    /// The highest number that `cluster add` has given to a node. Purges wait for each one up to it that the log lacks.
    /// `holds` needs it.
    last_node: Option<u16>,
}

/// Confirm the holds or the access after a forced recovery
///
/// A force may lose legal holds, revocations and purges. Nothing is purged or dropped until `holds` is
/// confirmed, and only the root and monitor keys are let in until `access` is.
#[utoipa::path(put, path = "/v1/cluster/confirmed/{what}",
    params(("what" = String, Path, description = "`holds` or `access`"), Issued), responses((status = 200, body = Done)))]
pub async fn confirm(
    State(app): Shared,
    Path(what): Path<String>,
    QueryString(issued): QueryString<Issued>,
) -> HandlerResult {
    let safeguard = Safeguard::ALL.into_iter().find(|it| it.name() == what);
    let safeguard = safeguard.ok_or_else(|| Error::invalid("what: must be holds or access"))?;
    let log = &app.node.log;
    let cluster_state = log.read_index().await?;
    if safeguard == Safeguard::Holds && issued.last_node.is_none() && log.awaits_confirmation(safeguard) {
        let message = "last_node: give the highest number that any node of the cluster has had. One may have joined in the \
                       lost stretch, and purges must wait for it too";
        return Err(Error::invalid(message).into());
    }
    let issued = (1..=issued.last_node.unwrap_or(0)).map(|number| NodeId(number.into()));
    let forgotten = cluster_state.unreported_among(issued);
    if !forgotten.is_empty() {
        log.commit(Command::NoteForgotten(forgotten)).await?.map_err(Error::from)?;
    }
    if log.awaits_confirmation(safeguard) {
        log.commit(Command::Confirm(safeguard, log.lineage())).await?.map_err(Error::from)?;
    }
    Ok(json(&Done {}))
}

fn usage_body(cluster_state: &ClusterState, usage: NodeUsage) -> NodeUsageBody {
    let milliseconds = |latency: Duration| latency.as_micros() as f64 / 1e3;
    // A collection may have been dropped since the node answered.
    let named = |(id, bytes)| Some((cluster_state.collection_by_id(id).ok()?.name.to_string(), bytes));
    NodeUsageBody {
        searches_per_second: usage.searches_per_second,
        failures_per_second: usage.failures_per_second,
        median_ms: usage.median_latency.map(milliseconds),
        p99_ms: usage.p99_latency.map(milliseconds),
        disk_reads_per_search: usage.disk_reads_per_search,
        cpu_seconds: usage.cpu_time.as_secs_f64(),
        cores: usage.cores,
        memory_used_bytes: usage.memory_used_bytes,
        memory_limit_bytes: usage.memory_limit_bytes,
        disk_free_bytes: usage.disk_free_bytes,
        collection_bytes: usage.collection_bytes.into_iter().filter_map(named).collect(),
    }
}

/// Describes a replica, or returns `None` if its shard doesn't serve, because of a drop or a split.
fn local_replica(cluster_state: &ClusterState, replica: ReplicaStatus) -> Option<LocalReplica> {
    cluster_state.shard(replica.shard).filter(|shard| shard.role.is_serving())?;
    let state = match replica.phase {
        ReplicaPhase::Starting | ReplicaPhase::Serving => ReplicaState::Serving,
        ReplicaPhase::Rejoining => ReplicaState::Rejoining,
        ReplicaPhase::Copying { from, copied_bytes, total_bytes } => {
            ReplicaState::Copying { from: name_of(cluster_state, from), copied_bytes, total_bytes }
        }
        ReplicaPhase::Lost(error) => ReplicaState::Lost { cause: error.message },
    };
    Some(LocalReplica {
        collection: cluster_state.collection_by_id(replica.shard.collection).ok()?.name.to_string(),
        shard: replica.shard.shard.index(),
        state,
        applied: replica.applied.0,
        lag_writes: replica.lag.writes,
    })
}

/// How far the collection's split has got, if one is under way.
pub fn split_progress(cluster_state: &ClusterState, collection: &Collection) -> Option<SplitProgress> {
    let shards = collection.splitting_into()?;
    let replicas = collection.children().map(|(_, child)| child.replicas.len() as u32).sum::<u32>();
    let nodes = BTreeSet::from_iter(collection.awaited_by_split());
    Some(SplitProgress {
        shards,
        replicas,
        ready_replicas: replicas - collection.awaited_by_split().count() as u32,
        waiting_for: nodes
            .into_iter()
            .filter_map(|id| Some(cluster_state.node(id)?.spec.name.clone()))
            .collect(),
    })
}

fn shards(cluster_state: &ClusterState) -> Vec<ShardBody> {
    let replica = |replica: &ReplicaAssignment| ReplicaBody {
        node: name_of(cluster_state, replica.node),
        checkpoint: replica.durable.map(|durable| durable.0),
    };
    let shards = cluster_state.collections().flat_map(|collection| {
        collection.shards_with_refs().map(move |(key, shard)| ShardBody {
            collection: collection.name.to_string(),
            shard: key.shard.index(),
            last_write: shard.last_write().0,
            replicas: shard.replicas.iter().map(replica).collect(),
            moving: shard.moving.map(|moving| MoveBody {
                from: moving.from.map(|node| name_of(cluster_state, node)),
                to: name_of(cluster_state, moving.to.node),
            }),
        })
    });
    shards.collect()
}

/// A node's name, or its number if it has none yet. A voter can be known before it has registered
/// in the cluster state.
fn name_of(cluster_state: &ClusterState, node: NodeId) -> String {
    cluster_state.node(node).map_or_else(|| format!("#{node}"), |node| node.spec.name.clone())
}
