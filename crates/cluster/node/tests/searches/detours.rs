//! Writes and searches go round a broken link, although only the node beyond it has the shards that they need.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tideline_model::{Change, Document, NodeId, Write};
use tideline_transport::Service;

use crate::cluster::{CASES, Call, Cluster, Delivery, Packet};

const FAR: NodeId = NodeId(2);

/// Cuts the link between the first two nodes. Every other call is delivered as `others` says.
async fn cut(cluster: &Cluster, mut others: impl FnMut(&Call) -> Delivery + Send + 'static) {
    let is_cut = |from: NodeId, to: NodeId| from.0 + to.0 == 3;
    cluster.tamper(move |packet| if is_cut(packet.from, packet.to) { Vec::new() } else { packet.pass() });
    cluster
        .decide_calls(move |call| if is_cut(call.from, call.to) { Delivery::IsLost } else { others(call) });
    // The log takes a few seconds to find its own way.
    tokio::time::sleep(Duration::from_secs(10)).await;
}

fn broken_links(cluster: &Cluster) -> Vec<NodeId> {
    cluster.nodes[0].log.router().detours().broken_links()
}

/// Writes a document of over a megabyte to the far node, and reads it back.
async fn write_and_read_large(cluster: &Cluster) {
    let (node, text) = (&cluster.nodes[0], String::from_iter((0..200_000).map(|it| format!("{it} "))));
    let collection = node.collection(CASES).await.unwrap();
    let is_far = |id: &_| collection.shard(collection.shard_of(id)).unwrap().holder(FAR).is_some();
    let id = (0..).map(|n| format!("w{n}").into()).find(is_far).unwrap();
    let document = Document { id, text, ..Document::default() };
    node.replication
        .writer
        .write(CASES, Write::new(vec![Change::Upsert(document.clone())]), None)
        .await
        .unwrap();
    assert!(node.searcher.document(CASES, document.id, None).await.unwrap().1.unwrap().text == document.text);
}

#[tokio::test(start_paused = true)]
async fn requests_go_round_a_broken_link_at_every_size_and_direct_once_it_works() {
    for nodes in [3, 9] {
        let mut cluster = Cluster::with_shards(nodes, nodes, 1, 1).await;
        cut(&cluster, |_| Delivery::Arrives).await;
        for _ in 0..3 {
            cluster.check_many(6).await;
            cluster.write().await;
        }
        write_and_read_large(&cluster).await;
        assert_eq!(broken_links(&cluster), [FAR]);

        cluster.tamper(Packet::pass);
        cluster.decide_calls(|_| Delivery::Arrives);
        tokio::time::sleep(Duration::from_secs(3)).await;
        write_and_read_large(&cluster).await;
        assert_eq!(broken_links(&cluster), []);
    }
}

#[tokio::test(start_paused = true)]
async fn a_relay_holds_only_pieces_and_may_repeat_them() {
    let cluster = Cluster::of(3, 1, 1).await;
    let largest = Arc::new(AtomicUsize::new(0));
    let seen = largest.clone();
    let deliver = move |call: &Call| match call.service {
        Service::Detour => {
            seen.fetch_max(call.request.len(), Relaxed);
            Delivery::IsRepeated
        }
        _ => Delivery::Arrives,
    };
    cut(&cluster, deliver).await;
    write_and_read_large(&cluster).await;
    assert!((200 << 10..256 << 10).contains(&largest.load(Relaxed)));
}

#[tokio::test(start_paused = true)]
async fn a_detour_changes_its_relay_if_that_damages_what_it_carries() {
    let mut cluster = Cluster::with_shards(4, 4, 1, 1).await;
    for faulty in [NodeId(3), NodeId(4)] {
        let deliver = move |call: &Call| match call.service == Service::Detour && call.from == faulty {
            true => Delivery::RequestIsChangedAt(call.request.len() - call.request.len().min(4)),
            false => Delivery::Arrives,
        };
        cut(&cluster, deliver).await;
        cluster.write().await;
        cluster.check_many(6).await;
    }
}

#[tokio::test(start_paused = true)]
async fn writes_go_round_a_link_that_loses_only_large_packets_until_it_is_mended() {
    let cluster = Cluster::of(3, 1, 1).await;
    cluster.decide_calls(|call| match call.from.0 + call.to.0 == 3 && call.request.len() > 1500 {
        true => Delivery::IsLost,
        false => Delivery::Arrives,
    });
    for _ in 0..2 {
        write_and_read_large(&cluster).await;
        tokio::time::sleep(Duration::from_secs(10)).await;
        assert_eq!(broken_links(&cluster), [FAR]);
    }
    cluster.decide_calls(|_| Delivery::Arrives);
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert_eq!(broken_links(&cluster), []);
}
