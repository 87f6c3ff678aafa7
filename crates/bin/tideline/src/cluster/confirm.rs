//! `tideline cluster confirm`, which ends what a forced recovery has suspended.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use tideline_launcher::ClusterFolder;
use tideline_model::NodeId;

use crate::connection::ConnectionArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// `holds` allows purges and drops again, and `access` lets API keys and people in again
    #[arg(value_parser = ["holds", "access"])]
    what: String,
    /// The cluster's folder, which knows of the nodes that the log has lost [default: tideline-cluster, if that exists]
    #[arg(long)]
    folder: Option<PathBuf>,
    /// In place of the folder: the highest number that any node of the cluster has ever had
    #[arg(long, value_name = "NUMBER", conflicts_with = "folder")]
    last_node: Option<u32>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(Arguments { what, folder, last_node, connection }: Arguments) -> Result<()> {
    let folder = folder.as_deref().or(Some(Path::new("tideline-cluster")).filter(|it| it.exists()));
    let of_folder = folder.map(ClusterFolder::open).transpose()?.map(|it| it.last_node());
    let (what, last_node) = (&what, last_node.map(NodeId).max(of_folder));
    ensure!(
        what != "holds" || last_node.is_some(),
        "give the cluster's --folder, or else --last-node. A node may have joined in the lost stretch, and purges must wait \
         for it too"
    );
    connection.failover()?.with_retries(|node| async move { node.confirm(what, last_node).await }).await?;
    println!("Confirmed: {what}");
    Ok(())
}
