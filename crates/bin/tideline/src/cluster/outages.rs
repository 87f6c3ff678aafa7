//! The commands for machines that are away for a while: `pause-repairs`, `resume-repairs` and `go-on-without`.

use std::time::Duration;

use anyhow::{Context, Result};
use humantime::{format_duration, parse_duration};

use crate::connection::ConnectionArguments;

#[derive(clap::Args)]
pub struct PauseRepairs {
    /// For how long from now on, such as 45m or 2h, up to a week
    #[arg(value_parser = parse_duration)]
    time: Duration,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
pub struct ResumeRepairs {
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
pub struct GoOnWithout {
    /// All the nodes that `tideline status` says the cluster is waiting for, as 4 or n4
    #[arg(required = true, value_delimiter = ',', value_parser = node_number)]
    nodes: Vec<u32>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn pause_repairs(PauseRepairs { time, connection }: PauseRepairs) -> Result<()> {
    let seconds = time.as_secs().max(1);
    connection.failover()?.with_retries(|node| async move { node.pause_repairs(seconds).await }).await?;
    println!("Repairs are paused for {}", format_duration(Duration::from_secs(seconds)));
    Ok(())
}

pub async fn resume_repairs(ResumeRepairs { connection }: ResumeRepairs) -> Result<()> {
    connection.failover()?.with_retries(|node| async move { node.pause_repairs(0).await }).await?;
    println!("Repairs are not paused");
    Ok(())
}

pub async fn go_on_without(GoOnWithout { nodes, connection }: GoOnWithout) -> Result<()> {
    let absent = &nodes;
    connection
        .failover()?
        .with_retries(|node| async move { node.go_on_without(absent.clone()).await })
        .await?;
    println!("The cluster serves. The absent nodes rejoin when they are started");
    Ok(())
}

fn node_number(text: &str) -> Result<u32> {
    text.strip_prefix('n').unwrap_or(text).parse().context("give the node's number, as in 4 or n4")
}
