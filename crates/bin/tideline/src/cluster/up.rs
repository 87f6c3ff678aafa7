//! `tideline cluster up`, which runs a cluster on this machine.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, ensure};
use tideline_cli::stop_signal;
use tideline_launcher::{LocalCluster, LocalNode, Security};
use tokio::signal::unix::{SignalKind, signal};

const REMINDER_INTERVAL: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
pub struct Arguments {
    /// The number of nodes. If the folder has fewer, the missing ones are added
    #[arg(long, default_value = "3")]
    nodes: NonZeroUsize,
    /// The folder for every node's configuration, log and data
    #[arg(long, env = "TIDELINE_DATA", default_value = "tideline-cluster")]
    data: PathBuf,
    // Gains: keys, HTTPS and the audit log, at a cost below the noise. Off because this cluster listens only
    // on loopback, and every client would need the key and the certificate. Turn it on to try keys, or if
    // others use the machine. journal/access.md has that cost.
    /// Create the cluster with API keys and HTTPS
    #[arg(long)]
    secure: bool,
}

pub async fn run(Arguments { nodes, data, secure }: Arguments) -> Result<()> {
    let security = if secure { Security::KeysAndTls } else { Security::Loopback };
    crate::migrate::local_cluster(&data)?;
    let mut stop = pin!(stop_signal()?);
    let program = std::env::current_exe()?;
    let mut cluster = LocalCluster::spawn(&program, &data, nodes.get(), security, &[])?;
    // A node may be waiting for an operator's command, so the others must stay up however long that takes.
    let say = |node: &LocalNode, reason: &str| {
        tracing::warn!(node = node.name, url = node.url, "not ready: {reason}")
    };
    tokio::select! {
        ready = cluster.wait_for_members(REMINDER_INTERVAL, say) => ready?,
        () = &mut stop => return Ok(()),
    };
    println!("Tideline {}, with its data in {}", env!("CARGO_PKG_VERSION"), data.display());
    for node in cluster.nodes() {
        println!("  {}  {}  pid {}", node.name, node.url, node.pid);
    }
    ensure!(!cluster.nodes().is_empty(), "every node in {} has been removed", data.display());
    if cluster.nodes()[0].url.starts_with("https:") {
        super::setup::explain_keys(&data);
    } else {
        ensure!(!secure, "the cluster in {} was founded without keys", data.display());
    }
    let urls: Vec<_> = cluster.nodes().iter().map(|node| node.url.as_str()).collect();
    println!("Next, open {} for the console, or in another terminal:", urls[0]);
    println!("  export TIDELINE_URL={}\n  tideline status", urls.join(","));
    supervise(cluster, stop).await
}

/// Logs each node that exits, without restarting it, and stops the others when `stop` resolves.
pub async fn supervise(mut cluster: LocalCluster, stop: impl Future<Output = ()>) -> Result<()> {
    let mut stop = pin!(stop);
    let mut deaths = signal(SignalKind::child())?;
    loop {
        for (node, status) in cluster.reap() {
            let command: Vec<_> = node.command.iter().map(|word| word.to_string_lossy()).collect();
            let again = command.join(" ");
            tracing::warn!(node = node.name, log = %node.log.display(), "ended with {status}; `{again}` restarts it");
        }
        tokio::select! {
            _ = deaths.recv() => {}
            () = &mut stop => break,
        }
    }
    cluster.stop().await;
    Ok(())
}
