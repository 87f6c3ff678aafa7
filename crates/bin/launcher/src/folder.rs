//! Writes and reads the folder that holds a cluster's configurations, certificates and keys.
//!
//! ```text
//! authority.pem, authority.key     issue certificates to new nodes; no node needs the key
//! last-node                        the highest number given to a node, which is never given again
//! root.key, monitor.key            API keys, of which nodes have only the hashes
//! n1/node.toml                     one folder a node, which can be copied to its machine
//! n1/peers.toml                    some nodes that are not seeds, if there are any
//! n1/authority.pem, node.pem, node.key, https.pem, https.key
//! n4/marks/copied-keys             the hashes of keys that an added node has yet to confirm
//! n1/cluster-id, marks/, data/, audit/   made by the node itself
//! ```

use std::collections::BTreeSet;
use std::fs;
use std::net::Ipv4Addr;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use tideline_client::{Client, Secret};
use tideline_model::NodeId;
use tideline_state::{COPIED_KEYS_MARK, NodeSpec, spread_votes};
use tideline_transport::tls::Authority;

use crate::cluster_id::mark_as_new;
use crate::durable::{ANYONE_READS, OWNER_ONLY, create_folder, replace};
use crate::node_file::read;
use crate::peers::{PEERS_FILE, peers_text};
use crate::{Access, ClusterIdFile, Member, NodeFile, Seed};

const HTTPS_CERTIFICATE: &str = "https.pem";
const LAST_NODE: &str = "last-node";

/// The host and ports on which a new node will run.
#[derive(Clone, Debug)]
pub struct Site {
    /// The name or address by which others reach the node.
    pub host: String,
    pub http_port: u16,
    pub peer_port: u16,
    pub zone: String,
    /// A limit on the node's threads, for a node that shares its machine.
    pub threads: Option<NonZeroUsize>,
}

/// How the HTTP ports of a new cluster are protected.
#[derive(Clone, Copy, Debug)]
pub enum Security {
    KeysAndTls,
    /// They are not protected, and may therefore listen only on loopback.
    Loopback,
    Insecure,
}

/// A folder with a cluster's certificate authority and the configuration of each of its nodes.
pub struct ClusterFolder {
    path: PathBuf,
    /// The authority's certificate. Its key is read only to add a node, since an operator may keep that elsewhere.
    certificate: String,
    nodes: Vec<NodeFile>,
    /// The highest number that a node has had. Its folder, like any other, may have been deleted since.
    last_number: usize,
}

impl ClusterFolder {
    pub fn exists(path: &Path) -> bool {
        path.join("authority.key").exists() || path.join("authority.pem").exists() && has_nodes(path)
    }

    /// Writes the files of a new cluster, with one node at each site. The first few nodes are its
    /// voters, except where a later one spreads the votes over more machines or zones.
    pub fn found(path: &Path, sites: &[Site], security: Security) -> Result<Self> {
        ensure!(!sites.is_empty(), "a cluster needs at least one node");
        ensure!(!Self::exists(path), "{} holds a cluster already", path.display());
        let path = std::path::absolute(path)?;
        require_unused(&path, sites.len(), security)?;
        let authority = Authority::generate()?;
        let mut folder =
            Self { path, certificate: authority.certificate.clone(), nodes: Vec::new(), last_number: 0 };
        let seeds = seeds_among(sites);
        let access = folder.write_keys(security)?;
        for site in sites {
            folder.write_node(&authority, seeds.clone(), access.clone(), site)?;
        }
        folder.nodes.iter().try_for_each(|file| folder.write_peers(file))?;
        replace(&folder.path.join("authority.key"), &authority.key, OWNER_ONLY)?;
        replace(&folder.path.join("authority.pem"), &authority.certificate, ANYONE_READS)?;
        Ok(folder)
    }

    pub fn open(path: &Path) -> Result<Self> {
        let path = std::path::absolute(path)?;
        let certificate = read(&path.join("authority.pem"))?;
        let numbers = numbers_in(&path)?;
        let configs = numbers.iter().map(|number| path.join(format!("n{number}/node.toml")));
        let nodes: Vec<_> =
            configs.filter(|it| it.exists()).map(|it| NodeFile::load(&it)).collect::<Result<_>>()?;
        ensure!(!nodes.is_empty(), "{} has no node's folder: copy one back from its host", path.display());
        // An earlier program recorded no number.
        let recorded = path.join(LAST_NODE).exists().then(|| read(&path.join(LAST_NODE))).transpose()?;
        let recorded = recorded.map(|text| text.trim().parse()).transpose().context(LAST_NODE)?;
        let seeds = nodes.iter().flat_map(|file| &file.seeds).map(|seed| seed.id.0 as usize);
        let last_number = numbers.into_iter().chain(seeds).chain(recorded).max().unwrap_or_default();
        Ok(Self { path, certificate, nodes, last_number })
    }

    /// No node has been given a higher id.
    pub fn last_node(&self) -> NodeId {
        NodeId(self.last_number as _)
    }

    /// Writes the files of one more node, and returns its index. The node joins the cluster when it
    /// is started.
    pub fn add(&mut self, site: &Site) -> Result<usize> {
        ensure!(
            self.last_number > 1,
            "a cluster of one node takes no other. Make a larger one, and restore a backup into it"
        );
        let NodeFile { seeds, mut access, .. } = NodeFile::as_written(&self.config_path(0))?;
        // Two nodes of one machine can't share the folder of an audit log.
        if self.nodes.iter().any(|it| it.node.machine == site.host) {
            access.audit = access.audit.map(|it| if it.is_absolute() { "audit".into() } else { it });
        }
        let key = read(&self.path.join("authority.key")).context("a node can't be added without this key")?;
        let authority = Authority { certificate: self.certificate.clone(), key };
        self.write_node(&authority, seeds, access, site)?;
        self.copy_common_files()?;
        let is_seed = |file: &&NodeFile| file.seeds.iter().any(|seed| seed.id == file.node.id);
        self.nodes
            .iter()
            .filter(is_seed)
            .chain(self.nodes.last())
            .try_for_each(|file| self.write_peers(file))?;
        Ok(self.nodes.len() - 1)
    }

    /// Has a new node ask the others before it accepts its keys, since they may have been replaced on the machines.
    pub fn mark_keys_as_copied(&self, index: usize) -> Result<()> {
        let NodeFile { access, marks, .. } = &self.nodes[index];
        let hashes = [&access.root_key_hash, &access.monitor_key_hash].into_iter().flatten();
        let text = String::from_iter(hashes.map(|hash| format!("{hash}\n")));
        if text.is_empty() {
            return Ok(());
        }
        create_folder(marks)?;
        replace(&marks.join(COPIED_KEYS_MARK), &text, ANYONE_READS)
    }

    /// Gives the newest node its own copy of the files that its `[access]` names, if the first node's are here.
    fn copy_common_files(&self) -> Result<()> {
        let files = |file: &NodeFile| [file.access.oidc.ca.clone(), file.access.archive_identity.clone()];
        let [first, newest] =
            [0, self.nodes.len() - 1].map(|it| files(&self.nodes[it]).into_iter().flatten());
        first.zip(newest).filter(|(from, to)| from.exists() && !to.exists()).try_for_each(|(from, to)| {
            to.parent().map(create_folder).transpose()?;
            replace(&to, &read(&from)?, OWNER_ONLY)
        })
    }

    fn write_peers(&self, file: &NodeFile) -> Result<()> {
        let path = self.path.join(&file.node.name).join(PEERS_FILE);
        peers_text(file, &self.nodes)?.map_or(Ok(()), |text| replace(&path, &text, ANYONE_READS))
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn nodes(&self) -> &[NodeFile] {
        &self.nodes
    }

    /// Takes a node out of [`Self::nodes`]. Its files stay.
    pub(crate) fn leave_out(&mut self, index: usize) {
        self.nodes.remove(index);
    }

    /// The index of the node that founds the cluster, unless its folder is gone.
    pub fn first_seed(&self) -> Option<usize> {
        let is_first = |file: &NodeFile| file.seeds.iter().map(|seed| seed.id).min() == Some(file.node.id);
        self.nodes.iter().position(is_first)
    }

    /// Whether no node in this folder has recorded a cluster.
    pub(crate) fn is_new(&self) -> bool {
        (0..self.nodes.len()).all(|index| ClusterIdFile::beside(&self.config_path(index)).read().is_none())
    }

    pub fn config_path(&self, index: usize) -> PathBuf {
        self.path.join(format!("n{}/node.toml", self.nodes[index].node.id))
    }

    /// A client of one node, which uses the root key if the cluster has one.
    pub fn client(&self, index: usize) -> Result<Client> {
        let NodeFile { node, access, .. } = &self.nodes[index];
        let mut client = Client::new(&node.url)?;
        if access.tls_certificate.is_some() {
            client = client.trusting(self.certificate.as_bytes())?;
        }
        let root_key = read(&self.path.join("root.key")).ok().and_then(|secret| secret.parse().ok());
        Ok(root_key.into_iter().fold(client, Client::with_key))
    }

    fn write_keys(&self, security: Security) -> Result<Access> {
        let Security::KeysAndTls = security else {
            return Ok(Access { insecure: matches!(security, Security::Insecure), ..Access::default() });
        };
        create_folder(&self.path)?;
        let hash_of_new =
            |name| write_new_secret(&self.path.join(name)).map(|key| Some(key.hash().to_string()));
        Ok(Access {
            root_key_hash: hash_of_new("root.key")?,
            monitor_key_hash: hash_of_new("monitor.key")?,
            tls_certificate: Some(HTTPS_CERTIFICATE.into()),
            ..Access::default()
        })
    }

    /// Writes one node's folder. If `access` names any certificate, the node gets its own for
    /// HTTPS.
    fn write_node(
        &mut self,
        authority: &Authority,
        seeds: Vec<Seed>,
        mut access: Access,
        site: &Site,
    ) -> Result<()> {
        let mut node = site.member(self.last_number);
        let folder = self.path.join(&node.name);
        create_folder(&folder)?;
        self.last_number += 1;
        replace(&self.path.join(LAST_NODE), &format!("{}\n", self.last_number), ANYONE_READS)?;
        if access.tls_certificate.is_some() {
            let https = authority.issue_for_https(&site.host)?;
            replace(
                &folder.join(access.tls_certificate.insert(HTTPS_CERTIFICATE.into())),
                &https.certificate,
                ANYONE_READS,
            )?;
            replace(&folder.join(access.tls_key.insert("https.key".into())), &https.key, OWNER_ONLY)?;
            node.url = node.url.replacen("http:", "https:", 1);
        }
        let file = NodeFile {
            data: "data".into(),
            marks: "marks".into(),
            authority: "authority.pem".into(),
            certificate: "node.pem".into(),
            key: "node.key".into(),
            listen: site.listen(site.http_port),
            peer_listen: site.listen(site.peer_port),
            threads: site.threads,
            access,
            embeddings: Vec::new(),
            node,
            seeds,
        };
        let credentials = authority.issue(file.node.id)?;
        replace(&folder.join(&file.authority), &credentials.authority, ANYONE_READS)?;
        replace(&folder.join(&file.certificate), &credentials.certificate, ANYONE_READS)?;
        replace(&folder.join(&file.key), &credentials.key, OWNER_ONLY)?;
        mark_as_new(&folder)?;
        let config_path = folder.join("node.toml");
        replace(&config_path, &toml::to_string(&file)?, ANYONE_READS)?;
        self.nodes.push(NodeFile::load(&config_path)?);
        Ok(())
    }
}

impl Site {
    /// The address to bind. A machine often resolves its own name to loopback, so a node whose host
    /// is a name listens on all interfaces.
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

fn has_nodes(path: &Path) -> bool {
    numbers_in(path)
        .is_ok_and(|numbers| numbers.iter().any(|it| path.join(format!("n{it}/node.toml")).exists()))
}

/// Fails if a new cluster of so many nodes would replace a file in `path`, or take over another's data.
fn require_unused(path: &Path, nodes: usize, security: Security) -> Result<()> {
    let numbers = numbers_in(path).unwrap_or_default().into_iter().chain(1..=nodes);
    let keys = ["root.key", "monitor.key"].into_iter().filter(|_| matches!(security, Security::KeysAndTls));
    let own = keys.chain(["authority.pem", "cluster.json", LAST_NODE]).map(String::from);
    let names = own.chain(numbers.map(|number| format!("n{number}")));
    match names.into_iter().find_map(|name| first_file(path.join(name))) {
        None => Ok(()),
        Some(file) => bail!(
            "{} exists, but {} has no whole cluster. If it had one, put its authority.pem back. Otherwise use an empty folder",
            file.display(),
            path.display()
        ),
    }
}

/// Any file at or below `path`. Empty folders, such as those of a newly mounted disk, don't count.
fn first_file(path: PathBuf) -> Option<PathBuf> {
    match fs::read_dir(&path) {
        Ok(entries) => entries.flatten().find_map(|entry| first_file(entry.path())),
        Err(_) => path.is_file().then_some(path),
    }
}

/// The numbers of the nodes that have a folder in `path`.
fn numbers_in(path: &Path) -> Result<BTreeSet<usize>> {
    let entries = fs::read_dir(path)?.collect::<Result<Vec<_>, _>>()?;
    Ok(entries
        .iter()
        .filter_map(|entry| entry.file_name().to_str()?.strip_prefix('n')?.parse().ok())
        .collect())
}

fn name_of(index: usize) -> String {
    format!("n{}", index + 1)
}

fn seeds_among(sites: &[Site]) -> Vec<Seed> {
    let spec = |(index, site): (usize, &Site)| {
        let Member { id, name, url, peer_address, machine, zone } = site.member(index);
        NodeSpec { id, name, address: peer_address, url, machine, zone }
    };
    let nodes = Vec::from_iter(sites.iter().enumerate().map(spec));
    let voters = spread_votes(&nodes, voters_among(sites.len()));
    let seeds = nodes.into_iter().filter(|node| voters.contains(&node.id));
    seeds.map(|node| Seed { id: node.id, peer_address: node.address }).collect()
}

/// The number of voters. An even number tolerates no more failures than the odd number below it,
/// and more than five would only slow each commit down. But both of two nodes vote, so that the log
/// outlasts either disk.
fn voters_among(nodes: usize) -> usize {
    match nodes {
        ..=2 => nodes,
        3..=4 => 3,
        _ => 5,
    }
}

/// Generates an API key and writes it to a file that only its owner can read. The file must not
/// exist yet.
pub fn write_new_secret(path: &Path) -> Result<Secret> {
    ensure!(!path.exists(), "{} exists, and may hold a key that is in use", path.display());
    let secret = Secret::generate();
    replace(path, &format!("{}\n", secret.expose()), OWNER_ONLY)?;
    Ok(secret)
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
        let mut folder = ClusterFolder::found(root.path(), &sites, Security::KeysAndTls).unwrap();
        assert_eq!(folder.add(&site(4)).unwrap(), 4);
        assert!(ClusterFolder::found(root.path(), &sites, Security::Loopback).is_err());

        let reopened = ClusterFolder::open(root.path()).unwrap();
        assert_eq!(reopened.nodes(), folder.nodes());
        for file in reopened.nodes() {
            assert_eq!(file.seeds.len(), 3);
            assert!(!file.marks.starts_with(&file.data) && !file.key.starts_with(&file.data));
            file.credentials().unwrap();
            assert!(file.access.root_key_hash.is_some() && file.node.url.starts_with("https:"));
            assert_eq!(file.access.tls_key, Some(file.key.with_file_name("https.key")));
        }
    }

    #[test]
    fn a_cluster_opens_without_its_secrets_and_no_remains_of_one_are_written_over() {
        let root = tempfile::tempdir().unwrap();
        let found = || ClusterFolder::found(root.path(), &[site(0), site(1)], Security::KeysAndTls).map(drop);
        fs::create_dir_all(root.path().join("n1/data/lost+found")).unwrap();
        found().unwrap();
        let key = read(&root.path().join("n1/node.key")).unwrap();
        for secret in ["authority.key", "root.key", "monitor.key"] {
            fs::remove_file(root.path().join(secret)).unwrap();
        }
        assert!(ClusterFolder::exists(root.path()) && !ClusterFolder::exists(&root.path().join("n1")));
        let refusal = ClusterFolder::open(root.path()).unwrap().add(&site(2)).unwrap_err();
        assert!(format!("{refusal:#}").contains("authority.key") && !root.path().join("n3").exists());
        for gone in ["authority.pem", LAST_NODE, "n1/node.toml"] {
            fs::remove_file(root.path().join(gone)).unwrap();
            assert!(found().unwrap_err().to_string().contains("has no whole cluster"));
        }
        assert_eq!(read(&root.path().join("n1/node.key")).unwrap(), key);
    }

    #[test]
    fn a_new_node_never_gets_the_number_of_one_whose_folder_was_deleted() {
        let root = tempfile::tempdir().unwrap();
        ClusterFolder::found(root.path(), &Vec::from_iter((0..4).map(site)), Security::Loopback).unwrap();
        for name in ["n2", "n4"] {
            fs::remove_dir_all(root.path().join(name)).unwrap();
        }
        let mut folder = ClusterFolder::open(root.path()).unwrap();
        (4..6).for_each(|number| _ = folder.add(&site(number)).unwrap());
        let reopened = ClusterFolder::open(root.path()).unwrap();
        assert_eq!(Vec::from_iter(reopened.nodes().iter().map(|file| file.node.id.0)), [1, 3, 5, 6]);
        assert_eq!(NodeFile::load(&reopened.config_path(1)).unwrap().node.machine, "host-2");
    }

    #[test]
    fn a_seed_and_a_new_node_are_told_of_the_nodes_that_are_no_seeds() {
        let root = tempfile::tempdir().unwrap();
        let mut folder = ClusterFolder::found(root.path(), &[site(0), site(1)], Security::Loopback).unwrap();
        folder.add(&site(2)).unwrap();
        let peers = |name| crate::read_peers(&root.path().join(name)).unwrap();
        let ids = |name| peers(name).iter().map(|peer| peer.id.0).collect::<Vec<_>>();
        assert_eq!([ids("n1"), ids("n3")], [vec![3], vec![]]);
        folder.add(&site(3)).unwrap();
        assert_eq!([ids("n1"), ids("n4")], [vec![4, 3], vec![3]]);
        let sites = Vec::from_iter((0..4).map(site));
        ClusterFolder::found(&root.path().join("four"), &sites, Security::Loopback).unwrap();
        assert_eq!([ids("four/n1"), ids("four/n3"), ids("four/n4")], [vec![4], vec![4], vec![]]);
    }

    #[test]
    fn hosts_that_are_listed_zone_by_zone_get_seeds_in_every_zone() {
        let root = tempfile::tempdir().unwrap();
        let sites = Vec::from_iter((0..15).map(|it| Site { zone: (it / 5).to_string(), ..site(it) }));
        let folder = ClusterFolder::found(root.path(), &sites, Security::Insecure).unwrap();
        assert_eq!(Vec::from_iter(folder.nodes()[14].seeds.iter().map(|seed| seed.id.0)), [1, 2, 6, 7, 11]);
    }

    #[test]
    fn an_added_node_has_all_its_files_in_its_own_folder() {
        let root = tempfile::tempdir().unwrap();
        let path = ClusterFolder::found(root.path(), &[site(0), site(9)], Security::KeysAndTls)
            .unwrap()
            .config_path(0);
        let mut first = NodeFile::as_written(&path).unwrap();
        first.access.archive_identity = Some("archive.key".into());
        fs::write(&path, toml::to_string(&first).unwrap()).unwrap();
        fs::write(path.with_file_name("archive.key"), "secret").unwrap();
        ClusterFolder::open(root.path()).unwrap().add(&site(1)).unwrap();

        let host = root.path().join("host");
        fs::rename(root.path().join("n3"), &host).unwrap();
        let identity = NodeFile::load(&host.join("node.toml")).unwrap().access.archive_identity.unwrap();
        assert_eq!(identity, host.join("archive.key"));
        assert_eq!(read(&identity).unwrap(), "secret");
    }

    #[test]
    fn an_added_node_has_an_audit_log_of_its_own_if_the_first_has_one() {
        for (first_has, host, added_has) in [("log", 0, "log"), ("/log", 1, "/log"), ("/log", 0, "audit")] {
            let root = tempfile::tempdir().unwrap();
            let mut folder =
                ClusterFolder::found(root.path(), &[site(0), site(9)], Security::KeysAndTls).unwrap();
            let mut first = NodeFile::as_written(&folder.config_path(0)).unwrap();
            first.access.audit = Some(first_has.into());
            fs::write(folder.config_path(0), toml::to_string(&first).unwrap()).unwrap();
            folder.add(&Site { http_port: 7702, peer_port: 7703, ..site(host) }).unwrap();
            assert_eq!(
                NodeFile::as_written(&folder.config_path(2)).unwrap().access.audit,
                Some(added_has.into())
            );
        }
    }

    #[test]
    fn an_unknown_key_is_refused_by_name() {
        let root = tempfile::tempdir().unwrap();
        let path = ClusterFolder::found(root.path(), &[site(0)], Security::Loopback).unwrap().config_path(0);
        fs::write(&path, format!("treads = 4\n{}", read(&path).unwrap())).unwrap();
        assert!(format!("{:#}", NodeFile::load(&path).unwrap_err()).contains("treads"));
    }
}
