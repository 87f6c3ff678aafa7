//! `tideline status`, which prints tables of the cluster's nodes and shards, and of the replicas
//! that are not serving.

use std::collections::BTreeMap;

use anyhow::Result;
use tideline_api::{ClusterBody, LocalReplica, NodeUsageBody, ReplicaState, ReplicasBody};

use super::usage::{disk_reads, memory};
use crate::connection::ConnectionArguments;
use crate::table::{print_json, print_table};

#[derive(clap::Args)]
pub struct Arguments {
    /// Print the JSON of GET /v1/cluster instead of tables
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(Arguments { json, connection }: Arguments) -> Result<()> {
    let nodes = connection.failover()?;
    let cluster = nodes.with_retries(|node| async move { node.cluster().await }).await?;
    if json {
        return Ok(print_json(&cluster)?);
    }
    let (replicas, usage) = tokio::try_join!(
        nodes.with_retries(|node| async move { node.replicas().await }),
        nodes.with_retries(|node| async move { node.usage().await }),
    )?;
    match cluster.position {
        // An empty cluster state is at version 1, which would look like a cluster that needs the migration.
        0 => println!("{} has not heard of a cluster's log yet", cluster.node),
        at => println!(
            "As {} knows it, at log position {at} and cluster version {}",
            cluster.node, cluster.version
        ),
    }
    print_upgrade(&cluster);
    if let Some(reason) = &cluster.waiting_for {
        println!("{} is not ready. It waits for: {reason}", cluster.node);
    }
    println!();
    let heading = ["NODE", "URL", "ZONE", "ROLE", "STATE", "REPLICAS", "MEMORY", "DISK READS/SEARCH"];
    print_table(heading, node_rows(&cluster, &replicas, &usage.nodes))?;
    if !cluster.shards.is_empty() {
        println!();
        print_table(["COLLECTION", "SHARD", "LAST WRITE", "REPLICAS", "MOVING"], shard_rows(&cluster))?;
    }
    let troubles: Vec<_> = trouble_rows(&replicas).collect();
    if !troubles.is_empty() {
        println!();
        print_table(["COLLECTION", "SHARD", "ON", "NOT SERVING"], troubles)?;
    }
    Ok(())
}

/// Lists the nodes that still have to be upgraded, if some nodes run a newer program than others.
fn print_upgrade(cluster: &ClusterBody) {
    let newest = cluster.nodes.iter().map(|node| node.supports_version).max().unwrap_or(0);
    let older = cluster.nodes.iter().filter(|node| node.supports_version < newest);
    let names: Vec<&str> = older.map(|node| node.name.as_str()).collect();
    if !names.is_empty() {
        println!("Still to be upgraded to version {newest}: {}", names.join(", "));
    }
}

fn node_rows(
    cluster: &ClusterBody,
    replicas: &ReplicasBody,
    usage: &BTreeMap<String, NodeUsageBody>,
) -> impl Iterator<Item = [String; 8]> {
    cluster.nodes.iter().map(|node| {
        let role = match (cluster.leader.as_ref() == Some(&node.name), node.voter) {
            (true, _) => "leader",
            (false, true) => "voter",
            (false, false) => "follower",
        };
        // `alive` is not kept up to date while there is no leader, so the node must also have
        // answered just now.
        let state = match (node.alive && replicas.nodes.contains_key(&node.name), node.draining) {
            (false, _) => "silent",
            (true, true) => "draining",
            (true, false) => "up",
        };
        let [memory, reads] = [memory, disk_reads].map(|show| usage.get(&node.name).map_or("-".into(), show));
        [&node.name, &node.url, &node.zone, role, state, &node.replicas.to_string(), &memory, &reads]
            .map(str::to_owned)
    })
}

fn shard_rows(cluster: &ClusterBody) -> impl Iterator<Item = [String; 5]> {
    cluster.shards.iter().map(|shard| {
        let replicas = shard.replicas.iter().map(|replica| &*replica.node).collect::<Vec<_>>().join(" ");
        let moving = shard.moving.as_ref().map(|moving| match &moving.from {
            Some(from) => format!("{from} to {}", moving.to),
            None => format!("adding {}", moving.to),
        });
        let number = shard.shard.to_string();
        let last_write = shard.last_write.to_string();
        [shard.collection.clone(), number, last_write, replicas, moving.unwrap_or_default()]
    })
}

fn trouble_rows(replicas: &ReplicasBody) -> impl Iterator<Item = [String; 4]> {
    let row = |node: &String, replica: &LocalReplica| {
        let why = match &replica.state {
            ReplicaState::Serving => return None,
            ReplicaState::Rejoining if replica.lag_writes == 0 => {
                "rejoining: being checked, or waiting to copy".into()
            }
            ReplicaState::Rejoining => format!("rejoining, with {} writes to replay", replica.lag_writes),
            ReplicaState::Copying { from, copied_bytes, total_bytes } => {
                format!("copying from {from}: {copied_bytes} of {total_bytes} bytes")
            }
            ReplicaState::Lost { cause } => format!("lost: {cause}"),
        };
        Some([replica.collection.clone(), replica.shard.to_string(), node.clone(), why])
    };
    replicas
        .nodes
        .iter()
        .flat_map(move |(node, its)| its.iter().filter_map(move |replica| row(node, replica)))
}
