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

#[cfg(test)]
mod tests {
    use tideline_model::{Change, Document, NodeId, Schema, Write};
    use tideline_scan::Engine;
    use tideline_state::CollectionSpec;

    use super::*;
    use crate::network::SimulatedNetwork;

    /// The collection has two replicas of each shard, so a write needs both.
    #[test]
    fn a_write_goes_round_a_broken_link_in_a_small_cluster() {
        let network = SimulatedNetwork::new(SeededRng::new(&[0]));
        let mut cluster =
            Cluster::of(3, 3, network, Settings::default(), Engine::inline, SeededRng::new(&[1]));
        while cluster.now_ms < BUSY_MS || cluster.unsettled().is_some() {
            cluster.step();
        }
        cluster.network.cut.extend([(NodeId(1), NodeId(2)), (NodeId(2), NodeId(1))]);
        let process = cluster.machines[&NodeId(1)].process.as_ref().unwrap();
        let (node, (sender, mut written)) = (process.node.clone(), tokio::sync::oneshot::channel());
        process.runtime.spawn(async move {
            tokio::time::sleep(std::time::Duration::from_millis(READY_MS)).await;
            let spec = CollectionSpec {
                name: "mail".into(),
                schema: Schema::default(),
                shards: Some(3),
                replicas: Some(2),
            };
            node.create_collection(spec).await.unwrap();
            let upsert =
                |id: u32| Change::Upsert(Document { id: id.to_string().into(), ..Document::default() });
            _ = sender.send(
                node.replication.writer.write("mail", Write::new((0..30).map(upsert).collect()), None).await,
            );
        });
        while written.is_empty() {
            cluster.step();
        }
        written.try_recv().unwrap().unwrap();
    }
}
