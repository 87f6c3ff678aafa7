//! A replica that fails mid-search is replaced at the same snapshot, or named if there is no other.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use tideline_model::{Error, ErrorCode, NodeId, Ranking, Search, ShardId};
use tideline_protocol::{Frame, Order, Reply, ShardRequest};
use tideline_state::ShardRef;
use tideline_transport::Handler;
use tokio::time::{Instant, sleep};

use crate::cluster::{CASES, Cluster, Packet, SHARDS};

const VICTIM: NodeId = NodeId(3);

fn shards_on_victim(cluster: &Cluster) -> Vec<ShardId> {
    cluster.nodes[0].log.cluster_state().shards_on(VICTIM).map(|(key, _)| key.shard).collect()
}

fn silence_victim(cluster: &Cluster) {
    cluster.tamper(|packet| if packet.from == VICTIM { Vec::new() } else { packet.pass() });
}

#[tokio::test(start_paused = true)]
async fn a_node_that_goes_silent_mid_scan_is_replaced_and_then_avoided_until_it_answers() {
    let mut cluster = Cluster::start(1, 3).await;
    let search = cluster.vector_search();
    cluster.tamper(|packet| match packet.frame {
        Frame::Reply(_, Reply::Ended(..) | Reply::Running(_)) if packet.from == VICTIM => Vec::new(),
        _ => packet.pass(),
    });
    assert!(cluster.check(0, &search).await.profile.failovers > 0);
    for _ in 0..20 {
        sleep(Duration::from_millis(500)).await;
        assert_eq!(cluster.check(0, &search).await.profile.failovers, 0);
    }

    cluster.tamper(Packet::pass);
    sleep(Duration::from_secs(1)).await;
    cluster.check(0, &search).await;
    silence_victim(&cluster);
    assert!(cluster.check(0, &search).await.profile.failovers > 0, "it is in use again");
}

#[tokio::test(start_paused = true)]
async fn a_slow_node_is_hedged_and_then_avoided() {
    let mut cluster = Cluster::start(1, 3).await;
    let search = cluster.vector_search();
    cluster.tamper(|packet| match packet.frame {
        Frame::Reply(_, Reply::Running(_)) if packet.from == VICTIM => Vec::new(),
        Frame::Reply(..) if packet.from == VICTIM => packet.after(Duration::from_millis(300)),
        _ => packet.pass(),
    });
    for is_first in [true, false, false] {
        let began = Instant::now();
        assert_eq!(cluster.check(0, &search).await.profile.failovers > 0, is_first);
        assert!(began.elapsed() < Duration::from_millis(300), "on the paused clock, it waited for the node");
    }
}

/// Asserts that the first search runs into the fault, that no other does in the next 20 s, and that the node
/// is used again once the fault is over.
async fn only_one_search_meets(fault: fn(Packet) -> Vec<(Duration, Bytes)>) {
    let mut cluster = Cluster::start(1, 3).await;
    let search = cluster.vector_search();
    cluster.tamper(move |packet| if packet.from == VICTIM { fault(packet) } else { packet.pass() });
    for number in 0..40 {
        assert_eq!(cluster.check(0, &search).await.profile.failovers > 0, number == 0, "search {number}");
        sleep(Duration::from_millis(500)).await;
    }

    cluster.tamper(Packet::pass);
    for _ in 0..10 {
        cluster.check(0, &search).await;
        sleep(Duration::from_millis(500)).await;
    }
    silence_victim(&cluster);
    assert!(cluster.check(0, &search).await.profile.failovers > 0, "it is in use again");
}

#[tokio::test(start_paused = true)]
async fn no_search_is_spent_on_learning_that_a_node_is_still_late() {
    only_one_search_meets(|packet| packet.after(Duration::from_millis(200))).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_that_answers_probes_but_is_behind_gets_no_searches() {
    only_one_search_meets(|packet| match packet.frame {
        Frame::Reply(_, Reply::Running(_)) => packet.pass(),
        _ => packet.after(Duration::from_secs(1)),
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_rejoining_node_gets_no_searches() {
    only_one_search_meets(|mut packet| {
        if let Frame::Reply(attempt, Reply::Ended(shard, ..) | Reply::Answer(shard, _)) = packet.frame {
            let error = Error::new(ErrorCode::ShardRejoining, "the replica is rejoining");
            packet.frame = Frame::Reply(attempt, Reply::Refused(shard, error));
        }
        packet.pass()
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn writes_during_a_failover_stay_out_of_the_answer() {
    let mut cluster = Cluster::start(1, 3).await;
    silence_victim(&cluster);
    let search = cluster.vector_search();
    let writes: Vec<_> = (0..5).map(|_| cluster.adversary.write()).collect();
    let write_meanwhile = async {
        sleep(Duration::from_millis(20)).await;
        for write in writes {
            cluster.nodes[1].replication.writer.write(CASES, write, None).await.unwrap();
        }
    };
    let (answer, ()) = tokio::join!(cluster.check(0, &search), write_meanwhile);
    assert!(answer.profile.failovers > 0);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_replica_is_replaced_while_it_rejoins() {
    let mut cluster = Cluster::start(1, 3).await;
    let victim = cluster.nodes[2].clone();
    cluster.tamper(move |packet| {
        if let (VICTIM, Frame::Order(_, Order::Ask(ask))) = (packet.to, &packet.frame) {
            let key = |request: &ShardRequest| ShardRef { collection: ask.collection, shard: request.shard };
            ask.shard_requests
                .iter()
                .for_each(|request| victim.replication.replicas.report_damage(key(request)));
        }
        packet.pass()
    });
    let search = cluster.vector_search();
    assert!(cluster.check(0, &search).await.profile.failovers > 0);
}

#[tokio::test(start_paused = true)]
async fn a_search_that_is_cut_off_from_the_only_replica_is_incomplete() {
    let mut cluster = Cluster::start(1, 1).await;
    silence_victim(&cluster);
    let search = cluster.vector_search();
    let error = cluster.search(0, &search).await.unwrap_err();
    assert!(error.message.contains("cut off"), "{error}");
    assert_eq!((error.code, error.shards), (ErrorCode::Incomplete, shards_on_victim(&cluster)));
}

#[tokio::test(start_paused = true)]
async fn shards_whose_only_replica_is_dead_are_unavailable() {
    let mut cluster = Cluster::start(1, 1).await;
    let coordinator = cluster.nodes[0].clone();
    cluster.tamper(move |packet| {
        if packet.to != VICTIM {
            return packet.pass();
        }
        if matches!(packet.frame, Frame::Order(_, Order::Ask(_))) {
            coordinator.link_lost(VICTIM);
        }
        Vec::new()
    });
    let search = cluster.vector_search();
    let error = cluster.search(0, &search).await.unwrap_err();
    assert_eq!((error.code, error.shards), (ErrorCode::ShardUnavailable, shards_on_victim(&cluster)));
}

/// A node that is asked for many shards sends their last frames in batches.
#[tokio::test(start_paused = true)]
async fn batches_that_are_lost_late_or_repeated_change_no_answer() {
    let mut cluster = Cluster::with_shards(40, 3, 1, 2).await;
    let batches = Arc::new(AtomicU32::new(0));
    let seen = batches.clone();
    cluster.tamper(move |packet| match packet.frame {
        Frame::Batch(..) => match seen.fetch_add(1, Relaxed) % 50 {
            0 => Vec::new(),
            1 => packet.after(Duration::from_millis(200)),
            2 => [packet.after(Duration::ZERO), packet.after(Duration::from_millis(30))].concat(),
            _ => packet.pass(),
        },
        _ => packet.pass(),
    });
    let profiles = cluster.check_many(40).await;
    assert!(batches.load(Relaxed) > 100 && profiles.iter().any(|profile| profile.failovers > 0));
}

/// The node that is asked first answers every probe, but never ends its work.
#[tokio::test(start_paused = true)]
async fn a_node_that_was_asked_alone_and_is_stuck_is_overtaken_by_another_replica() {
    let mut cluster = Cluster::with_shards(1, 3, 1, 3).await;
    for search in [cluster.vector_search(), Search::top(10, Ranking::Listing)] {
        let mut stuck = None;
        cluster.tamper(move |mut packet| {
            if let Frame::Reply(_, reply) = &mut packet.frame
                && *stuck.get_or_insert(packet.from) == packet.from
            {
                *reply = Reply::Running([ShardId(0)].into());
            }
            packet.pass()
        });
        let began = Instant::now();
        cluster.check(0, &search).await;
        assert!(began.elapsed() > Duration::from_secs(5), "long work is not done twice for nothing");
    }
}

/// Every node keeps its work for a quarter of a second, which admission takes for an overload. One then keeps it for good.
#[tokio::test(start_paused = true)]
async fn a_node_that_answers_probes_but_ends_no_work_is_hedged_in_an_overload_too() {
    let mut cluster = Cluster::start(1, 3).await;
    let search = cluster.vector_search();
    for stuck in [None; 20].into_iter().chain([Some(VICTIM)]) {
        cluster.tamper(move |mut packet| match &mut packet.frame {
            Frame::Reply(_, Reply::Running(shards)) => {
                *shards = (0..SHARDS).map(ShardId).collect();
                packet.pass()
            }
            Frame::Order(..) => packet.pass(),
            _ if Some(packet.from) == stuck => Vec::new(),
            _ => packet.after(Duration::from_millis(250)),
        });
        assert!(stuck.is_none() || cluster.nodes[0].searcher.admission.is_overloaded());
        let began = Instant::now();
        assert_eq!(cluster.check(0, &search).await.profile.failovers > 0, stuck.is_some());
        assert!(began.elapsed() < Duration::from_secs(1), "{:?}", began.elapsed());
    }
}
