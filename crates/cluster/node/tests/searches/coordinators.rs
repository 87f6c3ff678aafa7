//! Sixteen nodes, of which the last three coordinate for all. Clients ask node 13.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tideline_model::{ErrorCode, NodeId};
use tideline_protocol::{Frame, TICK};
use tideline_search::Options;
use tideline_transport::Handler;
use tokio::time::{Instant, sleep};

use crate::cluster::{CASES, Cluster, Delivery, Packet};

pub const NODES: u32 = 16;
/// Seven shards with one replica each leave them without any.
pub const COORDINATORS: [NodeId; 3] = [NodeId(14), NodeId(15), NodeId(16)];
pub const ASKED: usize = 12;

/// Who sent frames to whom.
type Links = Arc<Mutex<BTreeSet<(NodeId, NodeId)>>>;

fn watch_links(cluster: &Cluster) -> Links {
    let links = Links::default();
    let seen = links.clone();
    cluster.tamper(move |packet| {
        seen.lock().insert((packet.from, packet.to));
        packet.pass()
    });
    links
}

/// Runs a search and checks its answer. Returns its duration in simulated time, and how often it moved to other nodes.
async fn timed(cluster: &mut Cluster) -> (Duration, u32) {
    let search = cluster.vector_search();
    let began = Instant::now();
    let failovers = cluster.check(ASKED, &search).await.profile.failovers;
    (began.elapsed(), failovers)
}

pub fn touches(packet: &Packet, node: NodeId) -> bool {
    packet.from == node || packet.to == node
}

#[tokio::test(start_paused = true)]
async fn every_frame_comes_from_a_coordinator_or_goes_to_one() {
    let mut cluster = Cluster::of(NODES, 1, 3).await;
    let links = watch_links(&cluster);
    assert!(cluster.check_many(30).await.iter().all(|profile| profile.failovers == 0));
    let links = links.lock();
    assert!(
        links.iter().all(|(from, to)| COORDINATORS.contains(from) || COORDINATORS.contains(to)),
        "{links:?}"
    );
    assert!(COORDINATORS.iter().all(|&it| links.contains(&(NodeId(1), it))));
}

#[tokio::test(start_paused = true)]
async fn a_silent_coordinator_costs_one_retry_and_is_used_again_once_it_is_back() {
    let mut cluster = Cluster::of(NODES, 1, 1).await;
    cluster.tamper(|packet| if touches(&packet, COORDINATORS[0]) { Vec::new() } else { packet.pass() });
    let mut failovers = 0;
    for _ in 0..30 {
        let (took, moved) = timed(&mut cluster).await;
        assert!(took < Duration::from_millis(500), "{took:?}");
        failovers += moved;
        sleep(Duration::from_millis(500)).await;
    }
    assert_eq!(failovers, 1);

    let links = watch_links(&cluster);
    for _ in 0..30 {
        assert_eq!(timed(&mut cluster).await.1, 0);
    }
    assert!(links.lock().contains(&(COORDINATORS[0], NodeId(2))));
}

#[tokio::test(start_paused = true)]
async fn with_no_coordinator_left_a_node_coordinates_its_own_searches() {
    let mut cluster = Cluster::of(NODES, 1, 1).await;
    cluster.tamper(|packet| if COORDINATORS.contains(&packet.to) { Vec::new() } else { packet.pass() });
    let mut failovers = Vec::new();
    for _ in 0..6 {
        let (took, moved) = timed(&mut cluster).await;
        assert!(took < Duration::from_millis(1500), "each is asked only once: {took:?}");
        failovers.push(moved);
    }
    assert!(failovers[0] > 0 && failovers[3..] == [0; 3], "{failovers:?}");
}

#[tokio::test(start_paused = true)]
async fn a_broken_link_costs_no_wait_on_either_side_of_the_coordinator() {
    for (from, to) in [(13, 14), (14, 2)] {
        let mut cluster = Cluster::of(NODES, 1, 1).await;
        cluster.nodes.iter().for_each(|node| node.env.make_threads_prompt());
        let sender = cluster.nodes[from as usize - 1].clone();
        cluster.tamper(move |packet| {
            if (packet.from.0, packet.to.0) != (from, to) {
                return packet.pass();
            }
            let sender = sender.clone();
            tokio::spawn(async move { sender.link_lost(packet.to) });
            Vec::new()
        });
        let mut failovers = 0;
        for _ in 0..30 {
            let (took, moved) = timed(&mut cluster).await;
            assert!(took < TICK, "{from} to {to}: {took:?}");
            failovers += moved;
        }
        assert!(failovers > 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_deadline_names_the_shards_that_the_coordinator_waited_for() {
    let mut cluster = Cluster::of(NODES, 1, 1).await;
    cluster.tamper(|packet| if touches(&packet, NodeId(6)) { Vec::new() } else { packet.pass() });
    let options = Options { timeout: Duration::from_millis(300), ..Options::default() };
    let search = cluster.vector_search();
    let error = cluster.nodes[ASKED].searcher.search(CASES, search, options).await.unwrap_err();
    let held =
        Vec::from_iter(cluster.nodes[0].log.cluster_state().shards_on(NodeId(6)).map(|(key, _)| key.shard));
    assert!(error.message.contains("past its deadline"), "{error}");
    assert_eq!((error.code, error.shards), (ErrorCode::Incomplete, held));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_behind_the_log_has_caught_up_when_it_answers() {
    let mut cluster = Cluster::of(NODES, 1, 1).await;
    let asked = NodeId(ASKED as u32 + 1);
    cluster.decide_calls(move |call| if call.from == asked { Delivery::IsLost } else { Delivery::Arrives });
    cluster.write().await;
    cluster.write().await;
    cluster.write().await;
    let (node, newest) = (cluster.nodes[ASKED].clone(), *cluster.snapshots.last().unwrap());
    assert!(node.log.cluster_state().position() < newest);
    cluster.decide_calls(|_| Delivery::Arrives);
    timed(&mut cluster).await;
    assert!(node.log.cluster_state().position() >= newest);
}

#[tokio::test(start_paused = true)]
async fn an_answer_brings_the_writes_that_its_node_lacks_without_a_call() {
    let mut cluster = Cluster::of(NODES, 1, 1).await;
    let asked = NodeId(ASKED as u32 + 1);
    cluster.decide_calls(move |call| if call.from == asked { Delivery::IsLost } else { Delivery::Arrives });
    for _ in 0..3 {
        cluster.write().await;
    }
    let (node, newest) = (cluster.nodes[ASKED].clone(), *cluster.snapshots.last().unwrap());
    assert!(node.log.cluster_state().position() < newest);
    timed(&mut cluster).await;
    assert!(node.log.cluster_state().position() >= newest);
}

#[tokio::test(start_paused = true)]
async fn a_slow_coordinator_gets_few_searches_until_it_has_recovered() {
    let mut cluster = Cluster::of(NODES, 1, 1).await;
    cluster.nodes.iter().for_each(|node| node.env.make_threads_prompt());
    let mut taken_of_sixty = async |delay| {
        let taken = Arc::new(Mutex::new(0));
        let counted = taken.clone();
        cluster.tamper(move |packet| {
            *counted.lock() += u32::from(packet.to == COORDINATORS[0] && packet.is_delegation());
            let is_late = packet.from == COORDINATORS[0] && matches!(packet.frame, Frame::Order(..));
            packet.after(if is_late { delay } else { Duration::ZERO })
        });
        for _ in 0..60 {
            assert_eq!(timed(&mut cluster).await.1, 0);
        }
        sleep(Duration::from_secs(30)).await;
        *taken.lock()
    };
    let taken = [taken_of_sixty(Duration::from_millis(300)).await, taken_of_sixty(Duration::ZERO).await];
    assert!((1..=8).contains(&taken[0]) && taken[1] > 12, "{taken:?}");
}

#[tokio::test(start_paused = true)]
async fn a_node_that_no_route_reaches_is_named() {
    let mut cluster = Cluster::of(NODES, 1, 1).await;
    cluster.tamper(|packet| if touches(&packet, NodeId(6)) { Vec::new() } else { packet.pass() });
    let search = cluster.vector_search();
    let error = cluster.search(ASKED, &search).await.unwrap_err();
    let held =
        Vec::from_iter(cluster.nodes[0].log.cluster_state().shards_on(NodeId(6)).map(|(key, _)| key.shard));
    assert_eq!((error.code, error.shards), (ErrorCode::Incomplete, held));
}
