//! `tideline collection split`, which gives a collection more shards and shows how far that has got.

use std::time::Duration;

use anyhow::{Result, ensure};
use tideline_api::{SplitProgress, SplitShards};
use tideline_client::Client;

use crate::connection::ConnectionArguments;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const MOST_NAMED_NODES: usize = 8;

#[derive(clap::Args)]
pub struct Arguments {
    /// The collection's name
    name: String,
    /// How many shards it should have: a multiple of the present number, which can't be lowered again
    #[arg(required_unless_present = "cancel")]
    shards: Option<u32>,
    /// Let it go on splitting by itself as it grows. Otherwise it keeps this number
    #[arg(long)]
    automatic: bool,
    /// Scatter the replicas of a collection from before release 0.9.0, even if it keeps its number of shards
    #[arg(long)]
    scatter: bool,
    /// Return once the split has begun. It goes on in any case if this command is interrupted
    #[arg(long)]
    no_wait: bool,
    /// Give up the split that is under way, and keep the old shards
    #[arg(long, conflicts_with_all = ["shards", "no_wait", "automatic", "scatter"])]
    cancel: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let Arguments { name, shards, automatic, scatter, no_wait, cancel: _, connection } = arguments;
    let (name, nodes) = (&name, connection.failover()?);
    let mut collection = match shards {
        Some(shards) => {
            let layout = &SplitShards { shards, automatic, scatter };
            nodes.once_accepted(|node: Client| async move { node.lay_out(name, layout).await }).await?
        }
        None => nodes.once_accepted(|node: Client| async move { node.cancel_split(name).await }).await?,
    };
    let mut shown = None;
    while let Some(progress) = collection.split.filter(|progress| Some(progress.shards) == shards) {
        if shown.as_ref() != Some(&progress) {
            println!("{}", describe(name, &progress));
        }
        if no_wait {
            return Ok(());
        }
        shown = Some(progress);
        tokio::time::sleep(POLL_INTERVAL).await;
        collection = nodes.with_retries(|node| async move { node.collection(name).await }).await?;
    }
    ensure!(
        shards <= Some(collection.shards),
        "the split was cancelled, and {name} keeps its {} shards",
        collection.shards
    );
    let growth = if collection.automatic { ", and splits by itself as it grows" } else { "" };
    println!("{name} has {} shards{growth}", collection.shards);
    if scatter && shown.is_none() {
        println!("Its replicas are scattered in the background: `tideline status` shows the moves");
    }
    Ok(())
}

pub fn describe(
    name: &str,
    SplitProgress { shards, replicas, ready_replicas, waiting_for }: &SplitProgress,
) -> String {
    let nodes = match waiting_for.len() {
        0 => "a move".to_owned(),
        1..=MOST_NAMED_NODES => waiting_for.join(", "),
        count => format!("{count} nodes"),
    };
    format!(
        "Splitting {name} into {shards} shards: {ready_replicas} of {replicas} replicas are ready, waiting for {nodes}"
    )
}
