//! `tideline status`, which prints tables of the cluster's nodes and shards, and of the replicas
//! that are not serving.

use std::collections::BTreeMap;

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use tideline_api::{ClusterBody, LocalReplica, NodeUsageBody, ReplicaState, ReplicasBody, ShardBody};

use super::usage::{disk_reads, memory};
use crate::connection::ConnectionArguments;
use crate::table::{print_json, print_table};

/// More shards than this are summed up by collection, and longer tables are cut short.
const MOST_ROWS: usize = 100;
const ROWS_OF_A_SUMMARY: usize = 20;

#[derive(clap::Args)]
pub struct Arguments {
    /// List every shard, and every replica that is not serving, even if there are over 100
    #[arg(long)]
    all: bool,
    /// Print the JSON of GET /v1/cluster instead of tables
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(Arguments { all, json, connection }: Arguments) -> Result<()> {
    let nodes = connection.failover()?;
    let ask = || nodes.with_retries(|node| async move { node.cluster().await });
    let mut cluster = ask().await?;
    if cluster.waiting_for.as_deref() == Some(tideline_state::HAS_BEEN_REMOVED) {
        // What a removed node knows is out of date. It refuses this route, which so leads to a member.
        nodes.ask_each(|node| async move { node.usage().await }).await?;
        cluster = ask().await?;
    }
    if json {
        return Ok(print_json(&cluster)?);
    }
    let (replicas, usage) = tokio::try_join!(
        nodes.ask_each(|node| async move { node.replicas().await }),
        nodes.ask_each(|node| async move { node.usage().await }),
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
    for what in &cluster.unconfirmed {
        println!("A forced recovery awaits `tideline cluster confirm {what}`: see the runbook");
    }
    print_zones(&cluster);
    cluster.splits.iter().for_each(|(name, split)| println!("{}", super::split::describe(name, split)));
    if cluster.repairs_paused_seconds > 0 {
        let left = humantime::format_duration(Duration::from_secs(cluster.repairs_paused_seconds));
        println!("Repairs are paused for another {left}");
    }
    println!();
    let heading = ["NODE", "URL", "ZONE", "ROLE", "STATE", "REPLICAS", "MEMORY", "DISK READS/SEARCH"];
    print_table(heading, node_rows(&cluster, &replicas, &usage.nodes))?;
    if all || cluster.shards.len() <= MOST_ROWS {
        let heading = ["COLLECTION", "SHARD", "LAST WRITE", "REPLICAS", "MOVING"];
        print_section(heading, shard_rows(&cluster).collect(), all)?;
    } else {
        print_summary(&cluster)?;
    }
    print_section(["COLLECTION", "SHARD", "ON", "NOT SERVING"], trouble_rows(&replicas), all)
}

fn print_section<const N: usize>(heading: [&str; N], rows: Vec<[String; N]>, all: bool) -> Result<()> {
    let count = rows.len();
    let shown = if all || count <= MOST_ROWS { count } else { ROWS_OF_A_SUMMARY };
    if count > 0 {
        println!();
        print_table(heading, rows.into_iter().take(shown))?;
    }
    if shown < count {
        println!("and {} more, which --all lists", count - shown);
    }
    Ok(())
}

/// Prints a row for each collection. Those that need attention come first, and then those with the most shards.
fn print_summary(cluster: &ClusterBody) -> Result<()> {
    let silent = BTreeSet::from_iter(cluster.nodes.iter().filter(|node| !node.alive).map(|node| &node.name));
    let counts = |shards: &[ShardBody]| {
        let short = shards.iter().filter(|shard| shard.replicas.iter().any(|it| silent.contains(&it.node)));
        [short.count(), shards.iter().filter(|shard| shard.moving.is_some()).count(), shards.len()]
    };
    let mut collections = Vec::from_iter(cluster.shards.chunk_by(|a, b| a.collection == b.collection));
    collections.sort_by_cached_key(|shards| Reverse(counts(shards)));
    let ([short, moving, shards], count) = (counts(&cluster.shards), collections.len());
    println!(
        "\nCollections: {count}. Shards: {shards}, of which {short} have a silent replica and {moving} are moving"
    );
    let row = |shards: &[ShardBody]| {
        let [short, moving, count] = counts(shards).map(|count| count.to_string());
        let last_write = shards.iter().map(|shard| shard.last_write).max().unwrap_or(0);
        [shards[0].collection.clone(), count, last_write.to_string(), short, moving]
    };
    let heading = ["COLLECTION", "SHARDS", "LAST WRITE", "WITH A SILENT REPLICA", "MOVING"];
    print_section(heading, collections.into_iter().map(row).collect(), false)
}

fn print_zones(cluster: &ClusterBody) {
    if !cluster.zones.is_empty() && cluster.zones.iter().all(|zone| zone.can_be_lost) {
        let is_placed = |zone: &String| cluster.zones.iter().any(|known| known.name == *zone);
        match cluster.nodes.iter().find(|node| node.voter && !is_placed(&node.zone)) {
            None => println!("Any one zone can be lost"),
            Some(node) => println!("Any one zone can be lost, if the voters in {} are spread too", node.zone),
        }
    }
    for zone in cluster.zones.iter().filter(|zone| !zone.can_be_lost) {
        let stopped = match zone.stopped_shards {
            _ if zone.stops_the_log => "the voters".to_owned(),
            1 => "1 shard".to_owned(),
            count => format!("{count} shards"),
        };
        println!("Zone {:?} can't be lost: {stopped} would have no majority", zone.name);
    }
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
        let state = &match (node.disk_failing, node.full) {
            (true, _) => format!("{state}, disk failing"),
            (false, true) => format!("{state}, full"),
            (false, false) => state.to_owned(),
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

fn trouble_rows(replicas: &ReplicasBody) -> Vec<[String; 4]> {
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
    let mut all =
        Vec::from_iter(replicas.nodes.iter().flat_map(|(node, its)| its.iter().map(move |it| (node, it))));
    // Lost replicas come first, so that a table that is cut short still shows them.
    all.sort_by_key(|(_, replica)| !matches!(replica.state, ReplicaState::Lost { .. }));
    all.into_iter().filter_map(|(node, replica)| row(node, replica)).collect()
}
