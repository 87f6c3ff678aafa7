//! The file `peers.toml`, which lies beside a `node.toml` and names some nodes that are not seeds.
//!
//! A node needs it only when it has no marks: to find a cluster whose seeds are gone, or to learn that it
//! must not found one. It is a file of its own because it changes as nodes are added.

use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::node_file::read;
use crate::{NodeFile, Seed};

pub(crate) const PEERS_FILE: &str = "peers.toml";
const MAX_PEERS: usize = 8;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PeersFile {
    peers: Vec<Seed>,
}

/// Reads the file in a node's folder. A folder without one names no peers.
pub fn read_peers(home: &Path) -> Result<Vec<Seed>> {
    let path = home.join(PEERS_FILE);
    if !path.exists() {
        return Ok(Vec::new());
    }
    Ok(toml::from_str::<PeersFile>(&read(&path)?).with_context(|| path.display().to_string())?.peers)
}

/// The text of the file for `own`, or `None` if it has no peers. They are the newest of `nodes`, which are
/// the likeliest to be there still.
pub(crate) fn peers_text(own: &NodeFile, nodes: &[NodeFile]) -> Result<Option<String>> {
    let is_peer = |id| id != own.node.id && own.seeds.iter().all(|seed| seed.id != id);
    let newest = nodes.iter().rev().map(|file| &file.node).filter(|node| is_peer(node.id)).take(MAX_PEERS);
    let peers: Vec<_> =
        newest.map(|node| Seed { id: node.id, peer_address: node.peer_address.clone() }).collect();
    Ok((!peers.is_empty()).then(|| toml::to_string(&PeersFile { peers })).transpose()?)
}
