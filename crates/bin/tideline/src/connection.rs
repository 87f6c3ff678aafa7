//! The flags by which every client command reaches a cluster.

use std::time::Duration;

use anyhow::Result;
use tideline_cli::Login;
use tideline_client::{Client, Failover};

pub const DEFAULT_PORT: u16 = 7700;
/// A node gives a search 30 seconds, so one that is silent for longer has failed.
const NODE_TIMEOUT: Duration = Duration::from_secs(40);

#[derive(clap::Args)]
pub struct ConnectionArguments {
    /// Any node of the cluster, or several with commas between, to fail over
    #[arg(long, env = "TIDELINE_URL", default_value_t = format!("http://127.0.0.1:{DEFAULT_PORT}"))]
    pub url: String,
    #[command(flatten)]
    login: Login,
}

impl ConnectionArguments {
    /// Of the first node that listens, or else the last: for a request that must not be repeated.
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
