//! The format of `node.toml`, the configuration of one node.

use std::fs;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tideline_model::NodeId;
use tideline_transport::tls::Credentials;

use crate::{Access, EmbeddingSettings};

/// A node's `node.toml`. Relative paths in it are resolved from the folder that holds it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeFile {
    pub data: PathBuf,
    /// The folder for the node's bootstrap state, which records that the cluster has been founded.
    /// It must survive the loss of `data`, or a node with an empty disk could found a second
    /// cluster.
    pub marks: PathBuf,
    pub authority: PathBuf,
    pub certificate: PathBuf,
    pub key: PathBuf,
    /// Where to listen for clients.
    pub listen: String,
    /// Where to listen for other nodes.
    pub peer_listen: String,
    /// The number of threads for searching. Defaults to one for each core.
    pub threads: Option<NonZeroUsize>,
    #[serde(default)]
    pub access: Access,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub embeddings: Vec<EmbeddingSettings>,
    pub node: Member,
    /// The initial voters, which must be the same on every node. They found the cluster, and other
    /// nodes join through them.
    pub seeds: Vec<Seed>,
}

/// A node that a starting node contacts in order to find the cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Seed {
    pub id: NodeId,
    pub peer_address: String,
}

/// A node's identity and addresses, as other nodes and clients know them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub id: NodeId,
    pub name: String,
    pub url: String,
    pub peer_address: String,
    /// The replicas of a shard are spread over zones first, and then over machines.
    pub machine: String,
    pub zone: String,
}

impl NodeFile {
    /// Reads the file with its paths as they are written, which may be relative to its folder.
    pub(crate) fn as_written(path: &Path) -> Result<Self> {
        toml::from_str(&read(path)?).with_context(|| path.display().to_string())
    }

    pub fn load(path: &Path) -> Result<Self> {
        let mut file = Self::as_written(path)?;
        let folder = path.parent().unwrap_or(Path::new(""));
        let Self { data, marks, authority, certificate, key, .. } = &mut file;
        for path in [data, marks, authority, certificate, key] {
            *path = folder.join(&path);
        }
        file.access.start_paths_from(folder);
        for path in file.embeddings.iter_mut().filter_map(|model| model.key_file.as_mut()) {
            *path = folder.join(&path);
        }
        Ok(file)
    }

    pub fn credentials(&self) -> Result<Credentials> {
        let authority = read(&self.authority)?;
        let certificate = read(&self.certificate)?;
        Ok(Credentials { authority, certificate, key: read(&self.key)? })
    }
}

/// Reads a text file, with an error that names it.
pub(crate) fn read(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("can't read {}", path.display()))
}
