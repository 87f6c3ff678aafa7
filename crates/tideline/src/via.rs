//! The flags by which every client command reaches a cluster.

use std::path::PathBuf;

use anyhow::{Context, Result};
use tideline_client::{Client, Secret};

#[derive(clap::Args)]
pub struct Via {
    /// Any node of the cluster
    #[arg(long, env = "TIDELINE_URL", default_value = "http://127.0.0.1:7700")]
    pub url: String,
    #[command(flatten)]
    login: Login,
}

impl Via {
    pub fn client(&self) -> Result<Client> {
        self.login.client(&self.url)
    }
}

#[derive(clap::Args)]
pub struct Login {
    /// An API key. Prefer the variable: other users of this machine can read a command line
    #[arg(long, env = "TIDELINE_KEY", hide_env_values = true)]
    key: Option<Secret>,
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
        Ok(self.key.iter().cloned().fold(client, Client::with_key))
    }
}
