//! `tideline node`, which runs one node of a cluster from its `node.toml`.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use tideline_cli::stop_signal;
use tideline_launcher::{
    Access, ClusterRecord, MAY_FOUND, Member, NodeFile, Setup, is_permit_old, read_peers, sync_name,
};
use tideline_migration::NodeFolders;
use tideline_node::{Config, FoundingPermit, Node, cluster_of, has_joined_no_cluster};
use tideline_runtime::RealDisk;
use tideline_state::{NodeSpec, SAFE_VOTERS};
use tideline_transport::TlsNetwork;

use crate::models::ModelFlags;
use crate::process::{block_on_within, keep_charging_recent_ids};
use crate::tuning::Tuning;
use crate::{http, migrate};

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's node.toml, as `cluster init` writes it
    #[arg(long, env = "TIDELINE_CONFIG")]
    config: PathBuf,
    /// The address to listen on for clients, instead of `listen` in the file
    #[arg(long, env = "TIDELINE_LISTEN")]
    listen: Option<String>,
    #[command(flatten)]
    tuning: Tuning,
    #[command(flatten)]
    models: ModelFlags,
    #[command(flatten)]
    access: Access,
}

pub fn run(Arguments { config, listen, mut tuning, models, access }: Arguments) -> Result<()> {
    let mut file = NodeFile::load(&config)?;
    file.listen = listen.unwrap_or(file.listen);
    file.access = access.or(file.access);
    tuning.threads = tuning.threads.or(file.threads);
    block_on_within(tuning.threads(), tuning.memory_limit(), start(file, &config, tuning, models))
}

async fn start(file: NodeFile, config: &Path, tuning: Tuning, models: ModelFlags) -> Result<()> {
    let stop = stop_signal()?;
    let models = models.open(file.embeddings.clone())?;
    let cant_open = |folder: &Path| format!("can't open {}", folder.display());
    let credentials = file.credentials()?;
    let (home, joined) = (config.parent().unwrap_or(Path::new("")), ClusterRecord::beside(config));
    let setup = Setup::check(home, &file.marks, &credentials.authority)?;
    let env = tuning.env(&file.data)?;
    let marks = Arc::new(RealDisk::open(file.marks.clone()).with_context(|| cant_open(&file.marks))?);
    let (id, name) = (file.node.id, file.node.name.clone());
    migrate::require_done(&NodeFolders { id, name, data: env.disk.clone(), marks: marks.clone() })?;
    let is_foreign =
        matches!(cluster_of(&*env.disk), Ok(Some(cluster)) if joined.was_in_other_than(cluster.0));
    // Marks that name no cluster yet can't be another's, but the data still can.
    let vouches_for_marks = !is_foreign && (setup.vouches_for_marks() || has_joined_no_cluster(&*marks));
    if vouches_for_marks {
        record(&setup);
    }
    let mut http = http::open(&file.listen, file.access.clone(), home, &[&file.data, &file.marks]).await?;
    http.allowed_hosts.own.push(file.node.url.clone());
    let network = TlsNetwork::bind(file.node.id, &file.peer_listen, credentials).await;
    let network = network.with_context(|| format!("can't listen on {}", file.peer_listen))?;

    let Member { id, name, url, peer_address, machine, zone } = file.node;
    tracing::info!(version = env!("CARGO_PKG_VERSION"), name, url, data = %file.data.display(), "starting");
    let permission = file.marks.join(MAY_FOUND);
    let config = Config {
        me: NodeSpec { id, name: name.clone(), address: peer_address, url, machine, zone },
        voters: file.seeds.len().max(SAFE_VOTERS),
        seeds: file.seeds.into_iter().map(|seed| (seed.id, seed.peer_address)).collect(),
        peers: read_peers(home)?.into_iter().map(|peer| (peer.id, peer.peer_address)).collect(),
        founding_permit: match is_permit_old(&file.marks) {
            None => FoundingPermit::Absent,
            Some(true) => FoundingPermit::Old,
            Some(false) => FoundingPermit::Fresh,
        },
        vouches_for_marks,
        bootstrap_disk: marks,
        engine: tuning.engine(),
        settings: tuning.settings(),
    };
    let node = Node::start(env, network.clone(), config);
    tokio::spawn(keep_charging_recent_ids(node.clone()));
    network.serve(node.clone(), node.env.memory.limit_bytes())?;
    tokio::spawn(use_up(permission, node.clone()));
    tokio::spawn(record_once_joined(setup, joined, vouches_for_marks, node.clone()));
    tideline_server::serve(http, name, node, models, stop).await;
    Ok(())
}

/// A full disk must not keep the node from starting, so a failure is left to the next start.
fn record(setup: &Setup) {
    if let Err(error) = setup.record() {
        tracing::warn!("can't tie the marks to the configuration: {error:#}");
    }
}

/// A node gets a cluster state only once other nodes or an operator have vouched for its marks.
async fn record_once_joined(setup: Setup, joined: ClusterRecord, are_marks_tied: bool, node: Arc<Node>) {
    await_cluster(&node).await;
    let cluster = node.log.cluster_state().cluster_id();
    let record_all = move || {
        if let Some(Err(error)) = cluster.map(|cluster| joined.record_cluster(cluster.0)) {
            tracing::info!("can't record the cluster beside the configuration: {error:#}");
        }
        if !are_marks_tied {
            record(&setup);
        }
    };
    node.env.blocking(record_all).await;
}

async fn await_cluster(node: &Node) {
    _ = node.log.changes().wait_for(|cluster_state| cluster_state.nodes().next().is_some()).await;
}

/// Deletes the permission to found a cluster once there is one, so that no later copy of the node's folder has it.
async fn use_up(permission: PathBuf, node: Arc<Node>) {
    await_cluster(&node).await;
    let remove = move || std::fs::remove_file(&permission).and_then(|()| sync_name(&permission));
    if let Err(error) = node.env.blocking(remove).await
        && error.kind() != ErrorKind::NotFound
    {
        tracing::warn!(%error, "can't delete {MAY_FOUND} in the folder of the marks");
    }
}
