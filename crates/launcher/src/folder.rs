//! The files of a cluster:
//!
//! ```text
//! authority.pem, authority.key     admit new nodes; no node needs the key
//! n1/node.toml                     one folder a node, which can be copied to its machine
//! n1/authority.pem, node.pem, node.key
//! n1/marks/, n1/data/              made by the node itself
//! ```

use std::fs;
use std::io::Write;
use std::net::Ipv4Addr;
use std::num::NonZeroUsize;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tideline_model::NodeId;
use tideline_wire::tls::Authority;

use crate::node_file::read;
use crate::{Member, NodeFile, Seed};

const OWNER_ONLY: u32 = 0o600;
pub(crate) const ANYONE_READS: u32 = 0o644;

/// Where a new node will run.
#[derive(Clone, Debug)]
pub struct Site {
    /// The name or address that others reach it by.
    pub host: String,
    pub http_port: u16,
    pub peer_port: u16,
    pub zone: String,
    /// For a node that shares its machine.
    pub threads: Option<NonZeroUsize>,
}

pub struct ClusterFolder {
    path: PathBuf,
    authority: Authority,
    nodes: Vec<NodeFile>,
}

impl ClusterFolder {
    pub fn exists(path: &Path) -> bool {
        path.join("authority.key").exists()
    }

    /// Writes a new cluster with a node at each site. The first few are its voters.
    pub fn found(path: &Path, sites: &[Site]) -> Result<Self> {
        ensure!(!sites.is_empty(), "a cluster needs at least one node");
        ensure!(!Self::exists(path), "{} holds a cluster already", path.display());
        let path = std::path::absolute(path)?;
        let mut folder = Self { path, authority: Authority::generate()?, nodes: Vec::new() };
        let voters = (0..voters_among(sites.len())).map(|index| sites[index].member(index));
        let seeds: Vec<Seed> =
            voters.map(|Member { id, peer_address, .. }| Seed { id, peer_address }).collect();
        for site in sites {
            folder.write_node(seeds.clone(), site)?;
        }
        replace(&folder.path.join("authority.pem"), &folder.authority.certificate, ANYONE_READS)?;
        // Last, since it marks the folder as whole.
        replace(&folder.path.join("authority.key"), &folder.authority.key, OWNER_ONLY)?;
        Ok(folder)
    }

    pub fn open(path: &Path) -> Result<Self> {
        let path = std::path::absolute(path)?;
        let (certificate, key) = (read(&path.join("authority.pem"))?, read(&path.join("authority.key"))?);
        let mut folder = Self { path, authority: Authority { certificate, key }, nodes: Vec::new() };
        while folder.nodes.is_empty() || folder.config_path(folder.nodes.len()).exists() {
            folder.nodes.push(NodeFile::load(&folder.config_path(folder.nodes.len()))?);
        }
        Ok(folder)
    }

    /// Writes the files of one more node, which joins when it is started. Returns its index.
    pub fn add(&mut self, site: &Site) -> Result<usize> {
        self.write_node(self.nodes[0].seeds.clone(), site)?;
        Ok(self.nodes.len() - 1)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn nodes(&self) -> &[NodeFile] {
        &self.nodes
    }

    pub fn config_path(&self, index: usize) -> PathBuf {
        self.path.join(name_of(index)).join("node.toml")
    }

    fn write_node(&mut self, seeds: Vec<Seed>, site: &Site) -> Result<()> {
        let index = self.nodes.len();
        let file = NodeFile {
            data: "data".into(),
            marks: "marks".into(),
            authority: "authority.pem".into(),
            certificate: "node.pem".into(),
            key: "node.key".into(),
            listen: site.listen(site.http_port),
            peer_listen: site.listen(site.peer_port),
            threads: site.threads,
            node: site.member(index),
            seeds,
        };
        let (folder, credentials) = (self.path.join(&file.node.name), self.authority.issue(file.node.id)?);
        fs::create_dir_all(&folder).with_context(|| format!("can't make {}", folder.display()))?;
        replace(&folder.join(&file.authority), &credentials.authority, ANYONE_READS)?;
        replace(&folder.join(&file.certificate), &credentials.certificate, ANYONE_READS)?;
        replace(&folder.join(&file.key), &credentials.key, OWNER_ONLY)?;
        replace(&self.config_path(index), &toml::to_string(&file)?, ANYONE_READS)?;
        self.nodes.push(NodeFile::load(&self.config_path(index))?);
        Ok(())
    }
}

impl Site {
    /// A machine often resolves its own name to loopback, so only an address is bound as given.
    fn listen(&self, port: u16) -> String {
        let as_given = self.host == "localhost" || self.host.parse::<Ipv4Addr>().is_ok();
        format!("{}:{port}", if as_given { &self.host } else { "0.0.0.0" })
    }

    fn member(&self, index: usize) -> Member {
        Member {
            id: NodeId(index as u32 + 1),
            name: name_of(index),
            url: format!("http://{}:{}", self.host, self.http_port),
            peer_address: format!("{}:{}", self.host, self.peer_port),
            machine: self.host.clone(),
            zone: self.zone.clone(),
        }
    }
}

fn name_of(index: usize) -> String {
    format!("n{}", index + 1)
}

/// An even number tolerates no more failures than the odd one below it, and more than five only
/// slow each commit.
fn voters_among(nodes: usize) -> usize {
    match nodes {
        ..=2 => 1,
        3..=4 => 3,
        _ => 5,
    }
}

/// A reader sees the old file or the whole new one.
pub(crate) fn replace(path: &Path, text: &str, mode: u32) -> Result<()> {
    let write = || {
        let draft = path.with_added_extension("new");
        let mut file = fs::File::options().write(true).create(true).truncate(true).mode(mode).open(&draft)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(draft, path)
    };
    write().with_context(|| format!("can't write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn site(number: u16) -> Site {
        Site {
            host: format!("host-{number}"),
            http_port: 7700,
            peer_port: 7701,
            zone: "a".into(),
            threads: None,
        }
    }

    #[test]
    fn a_folder_is_founded_once_and_reopens_with_its_added_nodes() {
        let root = tempfile::tempdir().unwrap();
        let sites: Vec<Site> = (0..4).map(site).collect();
        let mut folder = ClusterFolder::found(root.path(), &sites).unwrap();
        assert_eq!(folder.add(&site(4)).unwrap(), 4);
        assert!(ClusterFolder::found(root.path(), &sites).is_err());

        let reopened = ClusterFolder::open(root.path()).unwrap();
        assert_eq!(reopened.nodes(), folder.nodes());
        for file in reopened.nodes() {
            assert_eq!(file.seeds.len(), 3);
            assert!(!file.marks.starts_with(&file.data) && !file.key.starts_with(&file.data));
            file.credentials().unwrap();
        }
    }

    #[test]
    fn an_unknown_key_is_refused_by_name() {
        let root = tempfile::tempdir().unwrap();
        let path = ClusterFolder::found(root.path(), &[site(0)]).unwrap().config_path(0);
        fs::write(&path, format!("treads = 4\n{}", read(&path).unwrap())).unwrap();
        assert!(format!("{:#}", NodeFile::load(&path).unwrap_err()).contains("treads"));
    }
}
