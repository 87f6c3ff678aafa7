//! Sixteen nodes in a grid of four by four. Node 13 coordinates, and 14, 15 and 16 relay for it to their columns.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tideline_model::{ErrorCode, NodeId, Ranking, Search, TextQuery};
use tideline_protocol::Frame;
use tideline_transport::{Handler, encode};
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, Packet};

pub const NODES: u32 = 16;
/// Seven shards with one replica each leave the nodes from 8 on without any.
pub const WITHOUT_SHARDS: NodeId = NodeId(14);
pub const COORDINATOR: usize = 12;

/// Who sent frames to whom.
type Links = Arc<Mutex<BTreeSet<(u32, u32)>>>;

fn watch_links(cluster: &Cluster) -> Links {
    let links = Links::default();
    let seen = links.clone();
    cluster.tamper(move |packet| {
        seen.lock().insert((packet.from.0, packet.to.0));
        packet.pass()
    });
    links
}

pub fn is_on_the_grid(&(from, to): &(u32, u32)) -> bool {
    (from - 1) / 4 == (to - 1) / 4 || (from - 1) % 4 == (to - 1) % 4
}

/// Runs a search and checks its answer. Returns its duration in simulated time, and how many shards it moved
/// to other replicas.
async fn timed(cluster: &mut Cluster) -> (Duration, u32) {
    let search = cluster.vector_search();
    let began = Instant::now();
    let failovers = cluster.check(COORDINATOR, &search).await.profile.failovers;
    (began.elapsed(), failovers)
}

fn touches(packet: &Packet, node: NodeId) -> bool {
    packet.from == node || packet.to == node
}

#[tokio::test(start_paused = true)]
async fn frames_keep_to_rows_and_columns() {
    let mut cluster = Cluster::of(NODES, 1, 3).await;
    let links = watch_links(&cluster);
    assert!(cluster.check_many(30).await.iter().all(|profile| profile.failovers == 0));
    assert!(links.lock().iter().all(is_on_the_grid), "{links:?}");
}

#[tokio::test(start_paused = true)]
async fn a_silent_relay_is_gone_round_until_it_is_back() {
    let mut cluster = Cluster::of(NODES, 1, 1).await;
    cluster.tamper(|packet| if touches(&packet, WITHOUT_SHARDS) { Vec::new() } else { packet.pass() });
    assert!(timed(&mut cluster).await.1 > 0);
    for _ in 0..20 {
        sleep(Duration::from_millis(500)).await;
        assert_eq!(timed(&mut cluster).await.1, 0);
    }

    cluster.tamper(Packet::pass);
    sleep(Duration::from_secs(3)).await;
    timed(&mut cluster).await;
    let links = watch_links(&cluster);
    timed(&mut cluster).await;
    assert!(links.lock().contains(&(WITHOUT_SHARDS.0, 2)) && links.lock().iter().all(is_on_the_grid));
}

#[tokio::test(start_paused = true)]
async fn a_slow_relay_delays_one_search() {
    let mut cluster = Cluster::of(NODES, 1, 3).await;
    let slow = NodeId(15);
    let delay = Duration::from_millis(200);
    cluster.tamper(move |packet| if packet.from == slow { packet.after(delay) } else { packet.pass() });
    assert!(timed(&mut cluster).await.0 < delay);
    let mut hedged = 0;
    for _ in 0..20 {
        sleep(Duration::from_millis(500)).await;
        let (took, failovers) = timed(&mut cluster).await;
        assert!(took < delay);
        hedged += u32::from(failovers > 0);
    }
    assert!(hedged <= 2, "each of the three nodes behind it is tried once at most");
}

#[tokio::test(start_paused = true)]
async fn backup_requests_hide_a_node_that_is_too_little_late_to_be_hedged() {
    let cluster = Cluster::with_shards(NODES, NODES, 1, 3).await;
    let search = Search::top(10, Ranking::Text(TextQuery::new("bid")));
    // Backups go out only if the network takes longer than the work. Its simulated turns take a few milliseconds,
    // and a late thread would add up to 39.
    cluster.nodes.iter().for_each(|node| node.env.make_threads_prompt());
    let (hop, lateness) = (Duration::from_millis(2), Duration::from_millis(30));
    for late in (1..=12).map(NodeId) {
        cluster.tamper(move |packet| {
            let delay = if packet.from == late { lateness } else { hop };
            packet.after(delay)
        });
        let began = Instant::now();
        assert_eq!(cluster.check(COORDINATOR, &search).await.profile.failovers, 0);
        assert!(began.elapsed() < lateness, "on the paused clock, it waited for node {late}");
        sleep(Duration::from_secs(10)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_broken_link_costs_no_wait_on_either_side_of_the_relay() {
    for (from, to) in [(13, 14), (14, 2)] {
        let mut cluster = Cluster::of(NODES, 1, 1).await;
        let sender = cluster.nodes[from as usize - 1].clone();
        cluster.tamper(move |packet| {
            if (packet.from.0, packet.to.0) != (from, to) {
                return packet.pass();
            }
            let sender = sender.clone();
            tokio::spawn(async move { sender.link_lost(packet.to) });
            Vec::new()
        });
        let (took, failovers) = timed(&mut cluster).await;
        assert!(failovers > 0 && took < tideline_protocol::TICK, "{from} to {to}: {took:?}");
        assert_eq!(timed(&mut cluster).await.1, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_false_report_that_a_node_is_unreachable_changes_no_answer() {
    let mut cluster = Cluster::of(NODES, 1, 3).await;
    let mut failovers = 0;
    for accused in (1..=NODES).map(NodeId) {
        // Each relay makes the false report just before it passes on its first reply.
        let mut liars = BTreeSet::new();
        cluster.tamper(move |packet| {
            let is_reply = matches!(packet.frame, Frame::Relayed { to, .. } if to == packet.to && to.0 == 13);
            let lie = (Duration::ZERO, encode(&Frame::Unreachable(accused)));
            let lie = (is_reply && liars.insert(packet.from)).then_some(lie);
            lie.into_iter().chain(packet.after(Duration::from_millis(1))).collect()
        });
        failovers += timed(&mut cluster).await.1;
    }
    assert!(failovers > 0);
}

#[tokio::test(start_paused = true)]
async fn a_busy_link_to_a_relay_is_no_sign_of_life_from_behind_it() {
    let mut cluster = Cluster::of(NODES, 1, 1).await;
    cluster.are_links_busy.store(true, Relaxed);
    cluster.tamper(|packet| {
        if packet.from == WITHOUT_SHARDS && packet.to.0 == 2 { Vec::new() } else { packet.pass() }
    });
    assert!(timed(&mut cluster).await.1 > 0);
}

#[tokio::test(start_paused = true)]
async fn with_no_relay_left_frames_go_direct() {
    let mut cluster = Cluster::of(NODES, 1, 1).await;
    cluster.tamper(|packet| if touches(&packet, NodeId(13)) { packet.pass() } else { Vec::new() });
    assert!(timed(&mut cluster).await.1 > 0);
    assert_eq!(timed(&mut cluster).await.1, 0);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_no_route_reaches_is_named() {
    let mut cluster = Cluster::of(NODES, 1, 1).await;
    cluster.tamper(|packet| if touches(&packet, NodeId(6)) { Vec::new() } else { packet.pass() });
    let search = cluster.vector_search();
    let error = cluster.search(COORDINATOR, &search).await.unwrap_err();
    let held =
        Vec::from_iter(cluster.nodes[0].log.cluster_state().shards_on(NodeId(6)).map(|(key, _)| key.shard));
    assert_eq!((error.code, error.shards), (ErrorCode::Incomplete, held));
}
