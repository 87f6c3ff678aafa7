//! Shows how busy and how full each node is.

use std::collections::BTreeMap;

use anyhow::Result;
use indicatif::HumanBytes;
use tideline_api::NodeUsageBody;

use crate::connection::ConnectionArguments;
use crate::table::{print_json, print_table};

#[derive(clap::Args)]
pub struct Arguments {
    /// Print what GET /v1/cluster/usage returns
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(Arguments { json, connection }: Arguments) -> Result<()> {
    let nodes = connection.failover()?;
    let usage = nodes.with_retries(|node| async move { node.usage().await }).await?;
    if json {
        return Ok(print_json(&usage)?);
    }
    let heading = [
        "NODE",
        "SEARCHES/S",
        "FAILURES/S",
        "MEDIAN",
        "P99",
        "MEMORY",
        "DATA",
        "FREE DISK",
        "DISK READS/SEARCH",
    ];
    print_table(heading, usage.nodes.iter().map(|(name, node)| node_row(name, node)))?;
    let mut sizes = BTreeMap::<&str, u64>::new();
    for (collection, bytes) in usage.nodes.values().flat_map(|node| &node.collection_bytes) {
        *sizes.entry(collection).or_default() += bytes;
    }
    if !sizes.is_empty() {
        println!();
        let rows = sizes.into_iter().map(|(name, bytes)| [name.to_owned(), HumanBytes(bytes).to_string()]);
        print_table(["COLLECTION", "SIZE ON THESE NODES"], rows)?;
    }
    Ok(())
}

fn node_row(name: &str, node: &NodeUsageBody) -> [String; 9] {
    let latency = |ms: Option<f64>| ms.map_or("-".to_owned(), |ms| format!("{ms:.1} ms"));
    [
        name.to_owned(),
        format!("{:.2}", node.searches_per_second),
        format!("{:.2}", node.failures_per_second),
        latency(node.median_ms),
        latency(node.p99_ms),
        memory(node),
        HumanBytes(node.collection_bytes.values().sum()).to_string(),
        node.disk_free_bytes.map_or("-".to_owned(), |bytes| HumanBytes(bytes).to_string()),
        disk_reads(node),
    ]
}

pub fn memory(node: &NodeUsageBody) -> String {
    format!("{} of {}", HumanBytes(node.memory_used_bytes), HumanBytes(node.memory_limit_bytes))
}

pub fn disk_reads(node: &NodeUsageBody) -> String {
    node.disk_reads_per_search.map_or("-".to_owned(), |reads| format!("{reads:.1}"))
}
