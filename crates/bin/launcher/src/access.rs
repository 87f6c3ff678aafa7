//! The settings that protect a node's HTTP port: API keys, TLS and the audit log.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

/// Who may use a node's HTTP port: the `[access]` table of `node.toml`, and flags that override it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
#[command(next_help_heading = "Access")]
pub struct Access {
    /// Require API keys. The key with this hash may do anything; `tideline key root` creates one
    #[arg(long, env = "TIDELINE_ROOT_KEY_HASH", value_name = "HASH", hide_env_values = true)]
    pub root_key_hash: Option<String>,
    /// The key with this hash may read /metrics and /v1/cluster, even without a quorum
    #[arg(long, env = "TIDELINE_MONITOR_KEY_HASH", value_name = "HASH", hide_env_values = true)]
    pub monitor_key_hash: Option<String>,
    /// Serve HTTPS, with this chain of certificates in PEM
    #[arg(long, env = "TIDELINE_TLS_CERTIFICATE", value_name = "FILE")]
    pub tls_certificate: Option<PathBuf>,
    /// That certificate's private key in PEM
    #[arg(long, env = "TIDELINE_TLS_KEY", value_name = "FILE")]
    pub tls_key: Option<PathBuf>,
    /// Where to keep the audit log [default: with keys, `audit` beside node.toml or in the data folder]
    #[arg(long, env = "TIDELINE_AUDIT", value_name = "FOLDER")]
    pub audit: Option<PathBuf>,
    /// Allow listening beyond loopback without API keys. Anyone who can reach the port may then do
    /// anything
    #[arg(long, env = "TIDELINE_INSECURE")]
    pub insecure: bool,
    /// Without API keys: the other names under which the node is reached, such as a proxy's. Its own
    /// name, `localhost` and IP addresses are always allowed
    #[arg(long, env = "TIDELINE_ALLOWED_HOSTS", value_name = "NAMES", value_delimiter = ',')]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub allowed_hosts: Vec<String>,
}

impl Access {
    /// These settings, with those of `other` filling in whatever is not set.
    pub fn or(self, other: Self) -> Self {
        Self {
            root_key_hash: self.root_key_hash.or(other.root_key_hash),
            monitor_key_hash: self.monitor_key_hash.or(other.monitor_key_hash),
            tls_certificate: self.tls_certificate.or(other.tls_certificate),
            tls_key: self.tls_key.or(other.tls_key),
            audit: self.audit.or(other.audit),
            insecure: self.insecure || other.insecure,
            allowed_hosts: if self.allowed_hosts.is_empty() {
                other.allowed_hosts
            } else {
                self.allowed_hosts
            },
        }
    }

    pub(crate) fn start_paths_from(&mut self, folder: &Path) {
        for path in [&mut self.tls_certificate, &mut self.tls_key, &mut self.audit].into_iter().flatten() {
            *path = folder.join(&path);
        }
    }
}
