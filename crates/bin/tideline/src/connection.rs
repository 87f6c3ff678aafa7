//! The flags with which every client command connects to a cluster.

use std::time::Duration;

use anyhow::Result;
use tideline_cli::Login;
use tideline_client::Failover;

use crate::state_folder::state_folder;

pub const DEFAULT_PORT: u16 = 7700;
/// A node allows a search 30 seconds by default, so a node that is silent for longer than this has
/// failed.
const NODE_TIMEOUT: Duration = Duration::from_secs(40);
const LONG_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
pub struct ConnectionArguments {
    /// The URL of any node of the cluster. Give several, separated by commas, to fail over between
    /// them
    #[arg(long, env = "TIDELINE_URL", default_value_t = format!("http://127.0.0.1:{DEFAULT_PORT}"))]
    pub url: String,
    #[command(flatten)]
    login: Login,
}

impl ConnectionArguments {
    pub fn failover(&self) -> Result<Failover> {
        self.with_timeout(NODE_TIMEOUT)
    }

    /// For requests that may take a node longer than a search, such as a purge or a page of a backup.
    pub fn patient_failover(&self) -> Result<Failover> {
        self.with_timeout(LONG_TIMEOUT)
    }

    fn with_timeout(&self, timeout: Duration) -> Result<Failover> {
        let client = |url| Ok(self.login.client(url)?.with_timeout(timeout));
        let nodes = Failover::new(self.url.split(',').map(client).collect::<Result<_>>()?);
        Ok(state_folder().iter().fold(nodes, |nodes, folder| nodes.remembering_in(&folder.join("places"))))
    }
}
