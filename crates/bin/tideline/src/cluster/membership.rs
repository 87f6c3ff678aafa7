//! The commands that change a cluster's members: `found`, `drain`, `remove` and `force-recovery`.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tideline_api::ClusterBody;
use tideline_state::SAFE_VOTERS;

use crate::connection::ConnectionArguments;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Found {
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
pub struct Drain {
    /// The node's name
    node: String,
    /// Stop the drain, so that the node can be given replicas again
    #[arg(long)]
    cancel: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
pub struct Remove {
    /// The node's name
    node: String,
    /// Remove a node that is down although it kept quarantined files, which no purge reaches afterwards
    #[arg(long)]
    disk_is_gone: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
pub struct ForceRecovery {
    // Gains: a cluster that has lost its majority serves again; there is nothing to measure. Off because that
    // can give up acknowledged writes. Give it only when the runbook says so, and the lost disks won't
    // return. See journal/runbook.md.
    /// Confirm that any writes which only the lost logs held are gone for good
    #[arg(long)]
    accept_data_loss: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn found(Found { connection }: Found) -> Result<()> {
    connection.patient_failover()?.first_live().await?.found_cluster().await?;
    println!("The cluster is founded. Never run this command for it again, whatever happens to its nodes");
    println!("Next: tideline status --url {}", connection.url);
    Ok(())
}

pub async fn drain(Drain { node, cancel, connection }: Drain) -> Result<()> {
    let (nodes, name) = (connection.failover()?, &node);
    let cluster = || nodes.with_retries(|node| async move { node.cluster().await });
    nodes.once(|node| async move { node.set_draining(name, !cancel).await }).await?;
    if cancel {
        println!("{node} may be given replicas again");
        return Ok(());
    }
    let mut shown = None;
    while shown != Some(0) {
        tokio::time::sleep(POLL_INTERVAL).await;
        let status = cluster().await?.nodes.into_iter().find(|status| status.name == node);
        let left = status.filter(|status| status.draining).context("the drain was called off")?.replicas;
        if shown.replace(left) != Some(left) {
            println!("{node} holds {left} replicas");
        }
    }
    while is_vote_moving(&cluster().await?, &node) {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    println!("Next: tideline cluster remove {node} --url {}", connection.url);
    Ok(())
}

/// Whether the drained node still has a vote that the leader is going to take. One of only three votes stays
/// until there is a node to give it to, or its holder is removed.
fn is_vote_moving(cluster: &ClusterBody, node: &str) -> bool {
    let voters = || cluster.nodes.iter().filter(|status| status.voter);
    let has_heir = cluster.nodes.iter().any(|status| !status.voter && status.alive && !status.draining);
    let can_move = has_heir || ![1, SAFE_VOTERS].contains(&voters().count());
    can_move && voters().any(|status| status.name == node && status.draining)
}

pub async fn remove(Remove { node, disk_is_gone, connection }: Remove) -> Result<()> {
    let name = &node;
    let nodes = connection.patient_failover()?;
    let is_last_but_one =
        nodes.with_retries(|node| async move { node.cluster().await }).await?.nodes.len() == 2;
    nodes
        .once(|node| async move {
            if disk_is_gone {
                node.remove_node_whose_disk_is_gone(name).await
            } else {
                node.remove_node(name).await
            }
        })
        .await?;
    println!("{node} is removed; stop its process");
    if is_last_but_one {
        println!(
            "One node is left, and a cluster of one takes no other. To grow again, restore a backup into a new cluster"
        );
    }
    Ok(())
}

pub async fn force_recovery(ForceRecovery { accept_data_loss, connection }: ForceRecovery) -> Result<()> {
    let client = connection.patient_failover()?.first_live().await?;
    let status = client.cluster().await?;
    let reason =
        status.waiting_for.with_context(|| format!("{} is ready, and needs no force", status.node))?;
    ensure!(
        accept_data_loss,
        "{} is waiting for {reason}. If the missing voters can come back, start them instead. If not, \
         read docs/guides/runbook.md, and add --accept-data-loss",
        status.node
    );
    client.force_recovery().await?;
    println!("{} may go on without them. Do the same for each voter that is left", status.node);
    println!("Once the voters have a leader, start the other nodes");
    Ok(())
}
