//! The flags that say who is calling, and which certificate authority to trust.

use std::path::PathBuf;

use anyhow::{Context, Result};
use tideline_client::{Client, Secret};

#[derive(clap::Args)]
pub struct Login {
    /// The API key, or a token from the identity provider. Prefer the environment variable, because
    /// other users of this machine can read a command line
    #[arg(long, env = "TIDELINE_KEY", hide_env_values = true)]
    key: Option<Secret>,
    /// The person behind a shared key, for the audit log and for fair scheduling
    #[arg(long, env = "TIDELINE_USER")]
    user: Option<String>,
    /// With a token, act as just this one of your groups
    #[arg(long, env = "TIDELINE_AS_GROUP", value_name = "GROUP")]
    as_group: Option<String>,
    /// For HTTPS, trust only this certificate authority, such as a cluster's authority.pem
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
        let client = self.as_group.iter().fold(client, Client::with_group);
        Ok(self.key.iter().cloned().fold(client, Client::with_key))
    }
}
