//! The flags by which every client command reaches a cluster.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use tideline_client::{Client, Failover, Secret};

pub const DEFAULT_PORT: u16 = 7700;
/// A node gives a search 30 seconds, so one that is silent for longer has failed.
const NODE_PATIENCE: Duration = Duration::from_secs(40);

pub const HOW_TO_REACH: &str =
    "Name a running node with --url or TIDELINE_URL, and for HTTPS its authority with --ca or TIDELINE_CA.";

#[derive(clap::Args)]
pub struct Via {
    /// Any node of the cluster, or several with commas between, to fail over
    #[arg(long, env = "TIDELINE_URL", default_value_t = format!("http://127.0.0.1:{DEFAULT_PORT}"))]
    pub url: String,
    #[command(flatten)]
    login: Login,
}

impl Via {
    /// Of the first node that listens, or else the last: for a request that must not be repeated.
    pub fn client(&self) -> Result<Client> {
        let mut nodes = self.url.split(',').map(|url| self.login.client(url)).collect::<Result<Vec<_>>>()?;
        let last = nodes.pop().expect("a split has a part");
        Ok(nodes.into_iter().find(Client::is_listening).unwrap_or(last))
    }

    pub fn failover(&self) -> Result<Failover> {
        let client = |url| Ok(self.login.client(url)?.with_patience(NODE_PATIENCE));
        Ok(Failover::new(self.url.split(',').map(client).collect::<Result<_>>()?))
    }
}

#[derive(clap::Args)]
pub struct Login {
    /// An API key. Prefer the variable: other users of this machine can read a command line
    #[arg(long, env = "TIDELINE_KEY", hide_env_values = true)]
    key: Option<Secret>,
    /// The person behind a shared key, for the audit log and for fair shares
    #[arg(long, env = "TIDELINE_USER")]
    user: Option<String>,
    /// For HTTPS, trust only this authority, such as a cluster's authority.pem
    #[arg(long, env = "TIDELINE_CA", value_name = "FILE")]
    ca: Option<PathBuf>,
}

impl Login {
    pub fn client(&self, url: &str) -> Result<Client> {
        let mut client = Client::new(url)?;
        if let Some(path) = &self.ca {
            let cant_use = || format!("can't use {}", path.display());
            client = client.trusting(&std::fs::read(path).with_context(cant_use)?).with_context(cant_use)?;
        }
        let client = self.user.iter().fold(client, Client::with_user);
        Ok(self.key.iter().cloned().fold(client, Client::with_key))
    }
}
