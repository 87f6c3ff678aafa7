//! `tideline node`, which runs one node of a cluster from its `node.toml`.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fmt, io};

use anyhow::{Context, Result};
use tideline_cli::stop_signal;
use tideline_launcher::{
    Access, ClusterIdFile, FoundingRequest, Member, NodeFile, are_of_one_setup, read_peers,
};
use tideline_migration::NodeFolders;
use tideline_node::{ClusterRecord, Config, Node};
use tideline_runtime::RealDisk;
use tideline_state::{ClusterId, NodeSpec, SAFE_VOTERS};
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
    let home = config.parent().unwrap_or(Path::new(""));
    let env = tuning.env(&file.data)?;
    let marks = Arc::new(RealDisk::open(file.marks.clone()).with_context(|| cant_open(&file.marks))?);
    let (id, name) = (file.node.id, file.node.name.clone());
    migrate::require_done(&NodeFolders { id, name, data: env.disk.clone(), marks: marks.clone() })?;
    let mut http = http::open(&file.listen, file.access.clone(), home, &[&file.data, &file.marks]).await?;
    http.allowed_hosts.own.push(file.node.url.clone());
    let network = TlsNetwork::bind(file.node.id, &file.peer_listen, credentials).await;
    let network = network.with_context(|| format!("can't listen on {}", file.peer_listen))?;

    let record = RecordInFile {
        file: ClusterIdFile::beside(config),
        request: FoundingRequest::to(&file)?,
        is_of_other_setup: !are_of_one_setup(home, &file.marks),
    };
    if record.read().is_some() {
        record.request.withdraw();
    }
    let Member { id, name, url, peer_address, machine, zone } = file.node;
    tracing::info!(version = env!("CARGO_PKG_VERSION"), name, url, data = %file.data.display(), "starting");
    let config = Config {
        me: NodeSpec { id, name: name.clone(), address: peer_address, url, machine, zone },
        voters: file.seeds.len().max(SAFE_VOTERS),
        seeds: file.seeds.into_iter().map(|seed| (seed.id, seed.peer_address)).collect(),
        peers: read_peers(home)?.into_iter().map(|peer| (peer.id, peer.peer_address)).collect(),
        is_asked_to_found: record.request.is_pending(),
        cluster_record: Some(Arc::new(record)),
        bootstrap_disk: marks,
        engine: tuning.engine(),
        settings: tuning.settings(),
    };
    let node = Node::start(env, network.clone(), config);
    tokio::spawn(keep_charging_recent_ids(node.clone()));
    network.serve(node.clone(), node.env.memory.limit_bytes())?;
    tideline_server::serve(http, name, node, models, stop).await;
    Ok(())
}

struct RecordInFile {
    file: ClusterIdFile,
    /// It lasts until there is a cluster, so that a seed which is killed earlier still founds one.
    request: FoundingRequest,
    is_of_other_setup: bool,
}

impl ClusterRecord for RecordInFile {
    fn read(&self) -> Option<ClusterId> {
        self.file.read()
    }

    fn write(&self, cluster: ClusterId) -> io::Result<()> {
        self.request.withdraw();
        self.file.write(cluster).map_err(|error| io::Error::other(format!("{error:#}")))
    }

    fn disowns_old_folders(&self) -> bool {
        self.is_of_other_setup
    }
}

impl fmt::Display for RecordInFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.file.path.display().fmt(f)
    }
}
