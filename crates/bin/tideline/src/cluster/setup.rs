//! `tideline cluster init` and `add`, which write the files that nodes on other machines start
//! from.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tideline_launcher::{ClusterFolder, FoundingRequest, Security, Site};

use crate::connection::DEFAULT_PORT;

#[derive(clap::Args)]
pub struct Arguments {
    /// The cluster's folder. Keep it safe, because the key in it can add nodes to the cluster
    #[arg(long, default_value = "tideline-cluster")]
    folder: PathBuf,
    /// The hosts to run nodes on. Clients connect to PORT, which defaults to 7700, and other nodes
    /// to the port after it
    #[arg(required = true, value_name = "HOST[:PORT][@ZONE]", value_parser = site)]
    hosts: Vec<Site>,
}

#[derive(clap::Args)]
pub struct Init {
    #[command(flatten)]
    arguments: Arguments,
    // Gains: clients need no key or certificate. It gains no speed that we could measure. Off because it
    // gives everything to strangers. Turn it on only for a trial in a closed network. journal/access.md has
    // what keys cost.
    /// Use neither API keys nor HTTPS. Anyone who can reach a node may then do anything
    #[arg(long)]
    insecure: bool,
}

pub fn init(Init { arguments: Arguments { folder, hosts }, insecure }: Init) -> Result<()> {
    let security = if insecure { Security::Insecure } else { Security::KeysAndTls };
    let written = ClusterFolder::found(&folder, &hosts, security)?;
    explain(&written, 0);
    if !insecure {
        explain_keys(&folder);
    }
    let first = &written.nodes()[written.first_seed().expect("a new folder has all its seeds")];
    FoundingRequest::to(first)?.leave();
    println!(
        "Once the nodes are running, found the cluster, unless {} runs here as this user:",
        first.node.name
    );
    println!("  tideline cluster found --url {}", first.node.url);
    if hosts.len() == 1 {
        println!(
            "A cluster of one node can never take another. If it may have to grow, give two hosts or more"
        );
    }
    Ok(())
}

pub fn add(Arguments { folder, hosts }: Arguments) -> Result<()> {
    let mut folder = ClusterFolder::open(&folder)?;
    let first = folder.nodes().len();
    for host in &hosts {
        let index = folder.add(host)?;
        folder.mark_keys_as_copied(index)?;
    }
    explain(&folder, first);
    println!(
        "Also copy each seed's peers.toml to its host. It tells a seed on an old disk to wait for the new nodes"
    );
    Ok(())
}

pub fn explain_keys(folder: &Path) {
    let folder = folder.display();
    println!("Requests need a key. For the one that may do anything:");
    println!("  export TIDELINE_KEY=$(cat {folder}/root.key) TIDELINE_CA={folder}/authority.pem");
}

fn explain(folder: &ClusterFolder, first: usize) {
    println!("Copy each folder to its host, and run `tideline node --config FOLDER/node.toml` there:");
    for file in &folder.nodes()[first..] {
        println!("  {}  {}", folder.path().join(&file.node.name).display(), file.node.url);
    }
}

fn site(text: &str) -> Result<Site> {
    let (address, zone) = text.split_once('@').unwrap_or((text, ""));
    let (host, http_port) = match address.split_once(':') {
        Some((host, port)) => (host, port.parse().context("bad port")?),
        None => (address, DEFAULT_PORT),
    };
    ensure!(!host.is_empty(), "no host");
    let peer_port = http_port.checked_add(1).context("no port follows this one")?;
    Ok(Site { host: host.to_owned(), http_port, peer_port, zone: zone.to_owned(), threads: None })
}
