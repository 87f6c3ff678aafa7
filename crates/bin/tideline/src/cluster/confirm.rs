//! `tideline cluster confirm`, which ends what a forced recovery has suspended.

use std::path::{Path, PathBuf};

use anyhow::Result;
use tideline_launcher::ClusterFolder;

use crate::connection::ConnectionArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// `holds` allows purges and drops again, and `access` lets API keys and people in again
    #[arg(value_parser = ["holds", "access"])]
    what: String,
    /// The cluster's folder, which knows of the nodes that the log has lost [default: tideline-cluster, if that exists]
    #[arg(long)]
    folder: Option<PathBuf>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(Arguments { what, folder, connection }: Arguments) -> Result<()> {
    let folder = folder.as_deref().or(Some(Path::new("tideline-cluster")).filter(|it| it.exists()));
    let (what, last_node) = (&what, folder.map(ClusterFolder::open).transpose()?.map(|it| it.last_node()));
    connection.failover()?.with_retries(|node| async move { node.confirm(what, last_node).await }).await?;
    println!("Confirmed: {what}");
    if what == "holds" && last_node.is_none() {
        eprintln!(
            "If a node joined in the lost stretch, repeat this with --folder, so that purges wait for it."
        );
    }
    Ok(())
}
