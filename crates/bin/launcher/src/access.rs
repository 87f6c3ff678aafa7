//! The settings that protect a node's HTTP port: API keys, TLS and the audit log.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::Oidc;

/// Who may use a node's HTTP port: the `[access]` table of `node.toml`, and flags that override it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
#[command(next_help_heading = "Access")]
pub struct Access {
    // Gains: each request needs a key, and is audited. With TLS and the audit log, a small search took 1.7 to
    // 2.0 ms of CPU, against 1.8 to 2.1 without. Off because somebody must first make and keep the key. Set
    // it whenever others can reach the port, as `cluster init` does. See journal/access.md.
    /// Require API keys. The key with this hash may do anything; `tideline key root` creates one
    #[arg(long, env = "TIDELINE_ROOT_KEY_HASH", value_name = "HASH", hide_env_values = true)]
    pub root_key_hash: Option<String>,
    // Gains: metrics can be read during an outage without the root key; there is nothing to measure. Off
    // because somebody must first make the key. Set it if a cluster with keys is monitored. See
    // journal/access.md.
    /// The key with this hash may read /metrics and /v1/cluster, even without a quorum
    #[arg(long, env = "TIDELINE_MONITOR_KEY_HASH", value_name = "HASH", hide_env_values = true)]
    pub monitor_key_hash: Option<String>,
    // Gains: keys and documents can't be read on the way; the cost for a search was below the noise. Off
    // because it needs a certificate. Set it, with `tls_key`, whenever clients are on other machines. See
    // journal/access.md, and journal/the-door.md for the cost of many handshakes.
    /// Serve HTTPS, with this chain of certificates in PEM
    #[arg(long, env = "TIDELINE_TLS_CERTIFICATE", value_name = "FILE")]
    pub tls_certificate: Option<PathBuf>,
    /// That certificate's private key in PEM
    #[arg(long, env = "TIDELINE_TLS_KEY", value_name = "FILE")]
    pub tls_key: Option<PathBuf>,
    // Gains: a record of who asked for what, at 210 bytes for a search. Without keys it is off, since no
    // request then proves who sent it, and a log that can't be written refuses requests. Set it to have that
    // record all the same, or to put it on another disk. See journal/access.md.
    /// Where to keep the audit log [default: with keys, `audit` beside node.toml or in the data folder]
    #[arg(long, env = "TIDELINE_AUDIT", value_name = "FOLDER")]
    pub audit: Option<PathBuf>,
    // Gains: other machines can use a node that has no keys. It gains no speed that we could measure. Off
    // because it gives everything to strangers. Turn it on only in a closed network, for data that doesn't
    // matter. journal/access.md has what keys cost.
    /// Allow listening beyond loopback without API keys. Anyone who can reach the port may then do
    /// anything
    #[arg(long, env = "TIDELINE_INSECURE")]
    pub insecure: bool,
    /// Without API keys: the other names under which the node is reached, such as a proxy's. Its own
    /// name, `localhost` and IP addresses are always allowed
    #[arg(long, env = "TIDELINE_ALLOWED_HOSTS", value_name = "NAMES", value_delimiter = ',')]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub allowed_hosts: Vec<String>,
    #[command(flatten)]
    #[serde(skip_serializing_if = "Oidc::is_unset")]
    pub oidc: Oidc,
    // Gains: backups and restores get faster with each node. Off because only the operator can say where a node may
    // write. Set it whenever all nodes can reach the archive. See journal/archive-format-2.md.
    /// Folders and s3://bucket/prefix locations in and beneath which the node may write and read archives itself
    #[arg(long, env = "TIDELINE_ARCHIVES", value_name = "LOCATIONS", value_delimiter = ',')]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub archives: Vec<String>,
    // Gains: the same, for the restore of an encrypted archive. Off because the node then holds the key to all of its
    // backups. Set it for the time of a large restore. See journal/archive-format-2.md.
    /// The file with the secret key for those archives, if they are encrypted
    #[arg(long, env = "TIDELINE_ARCHIVE_IDENTITY", value_name = "FILE")]
    pub archive_identity: Option<PathBuf>,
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
            archives: if self.archives.is_empty() { other.archives } else { self.archives },
            archive_identity: self.archive_identity.or(other.archive_identity),
            oidc: self.oidc.or(other.oidc),
            insecure: self.insecure || other.insecure,
            allowed_hosts: if self.allowed_hosts.is_empty() {
                other.allowed_hosts
            } else {
                self.allowed_hosts
            },
        }
    }

    pub(crate) fn start_paths_from(&mut self, folder: &Path) {
        for path in [
            &mut self.tls_certificate,
            &mut self.tls_key,
            &mut self.audit,
            &mut self.oidc.ca,
            &mut self.archive_identity,
        ]
        .into_iter()
        .flatten()
        {
            *path = folder.join(&path);
        }
    }
}
