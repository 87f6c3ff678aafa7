use anyhow::Result;
use tideline_client::ClusterBody;

use crate::via::Via;

#[derive(clap::Args)]
pub struct Arguments {
    /// Print what GET /v1/cluster returns
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    via: Via,
}

pub async fn run(Arguments { json, via }: Arguments) -> Result<()> {
    let cluster = via.client()?.cluster().await?;
    if json {
        println!("{}", serde_json::to_string_pretty(&cluster)?);
        return Ok(());
    }
    println!("As {} knows it, at log position {}", cluster.node, cluster.position);
    if let Some(reason) = &cluster.waiting_for {
        println!("{} is not ready: {reason}", cluster.node);
    }
    print_table(["NODE", "URL", "ZONE", "ROLE", "STATE", "REPLICAS"], node_rows(&cluster));
    print_table(["COLLECTION", "SHARD", "LAST WRITE", "REPLICAS", "MOVING"], shard_rows(&cluster));
    Ok(())
}

fn node_rows(cluster: &ClusterBody) -> impl Iterator<Item = [String; 6]> {
    cluster.nodes.iter().map(|node| {
        let role = match (cluster.leader.as_ref() == Some(&node.name), node.voter) {
            (true, _) => "leader",
            (false, true) => "voter",
            (false, false) => "follower",
        };
        let state = match (node.alive, node.draining) {
            (false, _) => "silent",
            (true, true) => "draining",
            (true, false) => "up",
        };
        [&node.name, &node.url, &node.zone, role, state, &node.replicas.to_string()].map(str::to_owned)
    })
}

fn shard_rows(cluster: &ClusterBody) -> impl Iterator<Item = [String; 5]> {
    cluster.shards.iter().map(|shard| {
        let replicas = shard.replicas.iter().map(|replica| &*replica.node).collect::<Vec<_>>().join(" ");
        let moving = shard.moving.as_ref().map(|moving| format!("{} to {}", moving.from, moving.to));
        let (number, last_write) = (shard.shard.to_string(), shard.last_write.to_string());
        [shard.collection.clone(), number, last_write, replicas, moving.unwrap_or_default()]
    })
}

fn print_table<const N: usize>(heading: [&str; N], rows: impl Iterator<Item = [String; N]>) {
    let rows: Vec<_> = std::iter::once(heading.map(str::to_owned)).chain(rows).collect();
    let widths: [usize; N] = std::array::from_fn(|i| rows.iter().map(|row| row[i].len()).max().unwrap_or(0));
    println!();
    for row in rows {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        println!("{}", cells.collect::<String>().trim_end());
    }
}
