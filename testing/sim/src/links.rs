//! A run in which some links never work. Nothing is healed, and yet every node must become ready and serve.

use tideline_corpus::SeededRng;
use tideline_node::Settings;
use tideline_runtime::MemoryDisk;

use crate::clients::Clients;
use crate::cluster::Cluster;

/// How long the founding may take, and a node's return.
const READY_MS: u64 = 20_000;
const BUSY_MS: u64 = 3_000;

/// Each node has at most one broken link, so every shard has a majority within its reach. The cluster
/// is founded, takes requests, and then has one node at a time come back with an empty disk.
pub fn run_with_broken_links(seed: u64) -> Result<(), String> {
    let mut cluster = Cluster::new(SeededRng::new(&[seed, 0]), Settings::small());
    let mut rng = SeededRng::new(&[seed, 1]);
    let mut ids = cluster.ids();
    ids.sort_by_cached_key(|_| rng.next_u64());
    for &[one, other] in ids.as_chunks().0 {
        cluster.network.cut.extend([(one, other), (other, one)]);
    }
    let mut clients = Clients::new(seed, cluster.usual_replicas());
    settle(&mut cluster, &mut clients, |_| None)?;
    for &id in ids.iter().skip(1).take(2) {
        cluster.machine(id).stop(|_| MemoryDisk::default());
        cluster.start(id);
        settle(&mut cluster, &mut clients, |_| None)?;
    }
    clients.wind_down();
    settle(&mut cluster, &mut clients, Clients::unsettled)?;
    clients.into_record().check()
}

fn settle(
    cluster: &mut Cluster,
    clients: &mut Clients,
    unfinished: fn(&Clients) -> Option<String>,
) -> Result<(), String> {
    let began_ms = cluster.now_ms;
    loop {
        clients.step(cluster)?;
        cluster.step();
        match (cluster.unsettled().or_else(|| unfinished(clients)), cluster.now_ms - began_ms) {
            (None, BUSY_MS..) => return Ok(()),
            (Some(why), READY_MS..) => return Err(format!("from {began_ms} ms on, {why}")),
            _ => {}
        }
    }
}
