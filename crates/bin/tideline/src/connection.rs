//! The flags with which every client command connects to a cluster.

use std::time::Duration;

use anyhow::Result;
use tideline_cli::Login;
use tideline_client::{Client, Failover};

pub const DEFAULT_PORT: u16 = 7700;
/// A node allows a search 30 seconds by default, so a node that is silent for longer than this has
/// failed.
const NODE_TIMEOUT: Duration = Duration::from_secs(40);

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
    /// A client of the first node that accepts a connection, or else of the last. Use it for a
    /// request that must not be repeated.
    pub fn client(&self) -> Result<Client> {
        let mut nodes = self.url.split(',').map(|url| self.login.client(url)).collect::<Result<Vec<_>>>()?;
        let last = nodes.pop().expect("a split has a part");
        Ok(nodes.into_iter().find(Client::is_listening).unwrap_or(last))
    }

    pub fn failover(&self) -> Result<Failover> {
        let client = |url| Ok(self.login.client(url)?.with_timeout(NODE_TIMEOUT));
        Ok(Failover::new(self.url.split(',').map(client).collect::<Result<_>>()?))
    }
}
