//! `tideline serve`, which runs a cluster of one node without any configuration. The node's
//! messages to itself are function calls.

use std::path::PathBuf;

use anyhow::Result;
use tideline_cli::stop_signal;
use tideline_launcher::Access;
use tideline_migration::NodeFolders;
use tideline_model::NodeId;
use tideline_node::{Config, Node};
use tideline_state::NodeSpec;
use tideline_transport::LocalHub;

use crate::models::ModelFlags;
use crate::process::{block_on_within, keep_charging_recent_ids};
use crate::tuning::Tuning;
use crate::{http, migrate};

#[derive(clap::Args)]
pub struct Arguments {
    /// The folder for the node's data
    #[arg(long, env = "TIDELINE_DATA", default_value = "tideline-data")]
    data: PathBuf,
    /// The address to listen on. Port 0 chooses any free port
    #[arg(long, env = "TIDELINE_LISTEN", default_value = "127.0.0.1:7700")]
    listen: String,
    #[command(flatten)]
    tuning: Tuning,
    #[command(flatten)]
    models: ModelFlags,
    #[command(flatten)]
    access: Access,
}

pub fn run(Arguments { data, listen, tuning, models, access }: Arguments) -> Result<()> {
    block_on_within(tuning.threads(), tuning.memory_limit(), async {
        let stop = stop_signal()?;
        let models = models.open(Vec::new())?;
        let http = http::open(&listen, access, &data, &[&data]).await?;
        let id = NodeId(1);
        let name = "n1".to_owned();
        let url = http.listener.url()?;
        let env = tuning.env(&data)?;
        let folders = NodeFolders { id, name: name.clone(), data: env.disk.clone(), marks: env.disk.clone() };
        env.blocking(move || migrate::all_at_once(&[folders])).await?;
        let config = Config {
            me: NodeSpec { id, name: name.clone(), url: url.clone(), ..NodeSpec::default() },
            seeds: [(id, String::new())].into(),
            peers: Default::default(),
            is_asked_to_found: true,
            cluster_record: None,
            voters: 1,
            bootstrap_disk: env.disk.clone(),
            engine: tuning.engine(),
            settings: tuning.settings(),
        };
        let network = LocalHub::default().join(id);
        let node = Node::start(env, network.clone(), config);
        tokio::spawn(keep_charging_recent_ids(node.clone()));
        network.serve(node.clone());
        println!("Tideline {} at {url}, with its data in {}", env!("CARGO_PKG_VERSION"), data.display());
        println!("Next, open that for the console, or run: tideline collection create cases --url {url}");
        tideline_server::serve(http, name, node, models, stop).await;
        Ok(())
    })
}
