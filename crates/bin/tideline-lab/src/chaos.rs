//! `tideline chaos`: its options, and how a run's load, faults and check fit together.
//! `docs/reference/faults.md` explains it.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use tideline_chaos::{DiskLosses, Load, LoadOptions, Upgrade, inject_faults};
use tideline_cli::{server_program, stop_signal};
use tideline_client::Secret;
use tideline_launcher::{LocalCluster, Security, write_new_secret};
use tokio::sync::oneshot;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a local cluster, inject faults while it is under load, and check the record
    Run {
        #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u16).range(3..))]
        nodes: u16,
        /// A new folder for the cluster and the record [default: a temporary folder, which is kept
        /// if the run fails]
        #[arg(long)]
        folder: Option<PathBuf>,
        /// Start the nodes with this program of an earlier release, and upgrade them during the faults
        #[arg(long, value_name = "PROGRAM")]
        upgrade_from: Option<PathBuf>,
        #[command(flatten)]
        extras: Extras,
        #[command(flatten)]
        load: LoadArguments,
    },
    /// Record a load on a running cluster whose faults are injected by something else. SIGINT ends
    /// the load early and starts the audit
    Record {
        /// The URLs of all nodes, separated by commas
        #[arg(long, required = true, value_delimiter = ',')]
        url: Vec<String>,
        /// The file to write the record to
        record: PathBuf,
        #[command(flatten)]
        load: LoadArguments,
    },
    /// Check a record against the promises
    Check { record: PathBuf },
}

#[derive(clap::Args)]
pub struct LoadArguments {
    /// The seed that chooses the requests and the faults. Their timing still varies from run to run
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How many seconds the load lasts before the audit
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// How many actions start each second. Each makes one or a few requests
    #[arg(long, default_value_t = 150, value_parser = clap::value_parser!(u32).range(1..=1000))]
    rate: u32,
}

#[derive(clap::Args)]
pub struct Extras {
    // Gains: keys, holds and purges are checked under faults too; no gain was measured. Off so that earlier
    // seeds keep their load. Turn it on after a change to access or retention. No journal entry is about it;
    // see docs/reference/faults.md, and journal/fault-runs.md for the runs without it.
    /// Require API keys, and add drills: keys that are confined and revoked, legal holds that are
    /// released, and purges of live documents
    #[arg(long)]
    drills: bool,
    // Gains: it meets the faults behind journal/bugs/log-and-replicas/bug-a5-two-old-disks.md; no gain
    // was measured. Off because it changes the faults and replicas of earlier seeds. Turn it on after a
    // change to recovery.
    /// Also take a disk while a node that lost one is not yet ready: that node's own or, with five
    /// nodes or more, another's. Collections then have five replicas
    #[arg(long, conflicts_with = "upgrade_from")]
    overlap_disk_losses: bool,
    // Gains: it finds a node that catches up only when the load stops; no gain was measured. Off so that
    // earlier seeds keep their load. Turn it on after a change to copies or replay. No journal entry is about
    // it; journal/rejoin.md has copying under load.
    /// Keep the load going after the faults, and require that every node recovers under it
    #[arg(long)]
    recover_under_load: bool,
    // Gains: conditions are checked under faults too. Off so that earlier seeds keep their load, and because a
    // cluster of an earlier release refuses them. Turn it on after a change to writes or to the checks before a
    // commit. See journal/conditional-writes-under-faults.md.
    /// Add races of conditional writes, of which at most one may change the document
    #[arg(long, conflicts_with = "upgrade_from")]
    races: bool,
    // Gains: splits are checked under faults too. Off so that earlier seeds keep their load, and because a cluster of
    // an earlier release refuses them. Turn it on after a change to splits, moves or copies. See journal/splits.md.
    /// Split the collections into more shards again and again, and cancel some of the splits
    #[arg(long, conflicts_with = "upgrade_from")]
    splits: bool,
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Run { nodes, folder: Some(folder), upgrade_from, extras, load } => {
            run_locally(nodes, &folder, upgrade_from, extras, load).await
        }
        Command::Run { nodes, folder: None, upgrade_from, extras, load } => {
            let folder = tempfile::Builder::new().prefix("tideline-chaos-").tempdir()?;
            let outcome = run_locally(nodes, folder.path(), upgrade_from, extras, load).await;
            outcome.inspect_err(|_| eprintln!("the logs and the record are in {}", folder.keep().display()))
        }
        Command::Record { url, record, load: LoadArguments { seed, seconds, rate } } => {
            let stop = stop_signal()?;
            let load = Load::prepare(&url, seed, &record, LoadOptions::default()).await?;
            load.run(rate, async { _ = tokio::time::timeout(Duration::from_secs(seconds), stop).await }).await
        }
        Command::Check { record } => check(&record),
    }
}

async fn run_locally(
    nodes: u16,
    folder: &Path,
    upgrade_from: Option<PathBuf>,
    extras: Extras,
    load: LoadArguments,
) -> Result<()> {
    let LoadArguments { seed, seconds, rate } = load;
    let duration = Duration::from_secs(seconds);
    let stop = stop_signal()?;
    let program = std::path::absolute(server_program()?)?;
    ensure!(
        upgrade_from.is_none() || nodes >= Upgrade::MIN_NODES,
        "an upgrade needs {} nodes",
        Upgrade::MIN_NODES
    );
    let first_program = upgrade_from.as_ref().unwrap_or(&program);
    let (cluster, root_key) = spawn(first_program, folder, nodes.into(), extras.drills)?;
    let mut cluster = cluster.once_ready().await?;
    let urls: Vec<_> = cluster.nodes().iter().map(|node| node.url.clone()).collect();
    let record = folder.join("record.zst");
    let (heal, healed) = oneshot::channel::<()>();
    let losses = if extras.overlap_disk_losses { DiskLosses::Overlapping } else { DiskLosses::OneAtATime };
    let replicas = losses.replicas(nodes.into());
    let options = LoadOptions {
        root_key,
        replicas,
        outlasts_faults: extras.recover_under_load,
        races: extras.races,
        splits: extras.splits,
    };
    let load = Load::prepare(&urls, seed, &record, options).await?;
    let mut upgrade = match upgrade_from {
        Some(_) => Some(Upgrade::new(&cluster, program, load.collection_names(), duration).await?),
        None => None,
    };
    let load = tokio::spawn(load.run(rate, async { _ = healed.await }));
    let finish = async {
        let injected = inject_faults(&mut cluster, seed, duration, losses, upgrade.as_mut()).await?;
        println!("seed {seed}: {} faults, {injected:?}", injected.values().sum::<u64>());
        if let Some(upgrade) = &upgrade {
            println!(
                "all nodes are upgraded; the old version was seen to hold {} times before that",
                upgrade.version_checks()
            );
        }
        drop(heal);
        load.await??;
        cluster.wait_ready().await
    };
    let outcome = tokio::select! {
        outcome = finish => outcome,
        () = stop => anyhow::bail!("interrupted"),
    };
    drop(cluster);
    outcome.and_then(|()| check(&record))
}

/// Starts a cluster, and returns its root key if it is to require keys. It has no TLS either way.
fn spawn(
    program: &Path,
    folder: &Path,
    nodes: usize,
    with_keys: bool,
) -> Result<(LocalCluster, Option<Secret>)> {
    if !with_keys {
        return Ok((LocalCluster::spawn(program, folder, nodes, Security::Loopback, &[])?, None));
    }
    std::fs::create_dir_all(folder)?;
    // The cluster's own clients look for the key in this file.
    let root_key = write_new_secret(&folder.join("root.key"))?;
    let flags = ["--root-key-hash", &root_key.hash().to_string()];
    let cluster = LocalCluster::spawn(program, folder, nodes, Security::Loopback, &flags)?;
    Ok((cluster, Some(root_key)))
}

fn check(record: &Path) -> Result<()> {
    let report = tideline_chaos::check(record)?;
    println!("{report}");
    ensure!(report.breaches.is_empty(), "a promise was broken");
    Ok(())
}
