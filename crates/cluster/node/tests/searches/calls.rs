//! Writes and other calls, on sixteen nodes in a grid of four by four.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tideline_consensus::message::LogRequest;
use tideline_model::{
    Change, Document, ErrorCode, NodeId, Ranking, Result, Search, Snapshot, TextQuery, Write,
};
use tideline_transport::{Service, decode};
use tokio::time::Instant;

use crate::cluster::{CASES, Call, Cluster, Delivery};
use crate::coordinators::{ASKED as COORDINATOR, NODES};

/// Seven shards with one replica each leave the nodes from 8 on without any.
const WITHOUT_SHARDS: NodeId = NodeId(14);

fn is_on_the_grid(&(from, to): &(u32, u32)) -> bool {
    (from - 1) / 4 == (to - 1) / 4 || (from - 1) % 4 == (to - 1) % 4
}

const WRITER: NodeId = NodeId(COORDINATOR as u32 + 1);

fn is_forwarded(call: &Call) -> bool {
    call.service == Service::Log && matches!(decode(&call.request), Some(LogRequest::Forward(_)))
}

/// Sends a write of about `bytes` bytes that touches every shard. The reference doesn't get it, so searches
/// can't be checked afterwards.
async fn write(cluster: &Cluster, bytes: usize) -> Result<Snapshot> {
    let text = "bid ".repeat(bytes / 400);
    let document = |n| Document { id: format!("w{n}").into(), text: text.clone(), ..Document::default() };
    let write = Write::new((0..100).map(document).map(Change::Upsert).collect());
    cluster.nodes[COORDINATOR].replication.writer.write(CASES, write, None).await
}

/// Records which nodes call which from now on, leaving out the log's own calls.
fn watch_calls(cluster: &Cluster) -> Arc<Mutex<BTreeSet<(u32, u32)>>> {
    let links = Arc::new(Mutex::new(BTreeSet::new()));
    let seen = links.clone();
    cluster.decide_calls(move |call| {
        if is_forwarded(call) || call.service != Service::Log {
            seen.lock().insert((call.from.0, call.to.0));
        }
        Delivery::Arrives
    });
    links
}

#[tokio::test(start_paused = true)]
async fn small_calls_keep_to_rows_and_columns_and_a_large_write_goes_direct() {
    let cluster = Cluster::of(NODES, 1, 3).await;
    let links = watch_calls(&cluster);
    let node = &cluster.nodes[COORDINATOR];
    write(&cluster, 10_000).await.unwrap();
    assert!(!node.searcher.cancel("nothing").await);
    assert_eq!(node.replication.peers.replicas_everywhere().await.len(), NODES as usize);
    assert!(links.lock().iter().all(is_on_the_grid), "{links:?}");

    let relayed = || cluster.nodes.iter().map(|node| node.log.router().calls_relayed()).sum::<u64>();
    let before = relayed();
    write(&cluster, 2 << 20).await.unwrap();
    assert!(before > 0 && relayed() == before);
}

#[tokio::test(start_paused = true)]
async fn a_write_goes_round_a_silent_relay_and_direct_if_none_is_left() {
    let cluster = Cluster::of(NODES, 1, 1).await;
    let links = Arc::new(Mutex::new(BTreeSet::new()));
    let seen = links.clone();
    cluster.decide_calls(move |call| {
        seen.lock().extend(is_forwarded(call).then_some((call.from.0, call.to.0)));
        if is_forwarded(call) && call.to == WITHOUT_SHARDS { Delivery::IsLost } else { Delivery::Arrives }
    });
    let began = Instant::now();
    write(&cluster, 10_000).await.unwrap();
    assert!(began.elapsed() < Duration::from_millis(500) && links.lock().iter().all(is_on_the_grid));

    cluster.decide_calls(|call| {
        if is_forwarded(call) && call.from != WRITER { Delivery::IsLost } else { Delivery::Arrives }
    });
    write(&cluster, 10_000).await.unwrap();
}

/// With only one replica, a damaged confirmation that was believed would be enough to acknowledge the write.
#[tokio::test(start_paused = true)]
async fn a_call_or_a_reply_that_was_changed_on_its_way_counts_for_nothing() {
    let cluster = Cluster::of(NODES, 1, 1).await;
    // The first bytes of a request hold its schema and its expiry, which the hashes of its parts don't cover.
    let requests = (3..60).map(Delivery::RequestIsChangedAt);
    for delivery in requests.chain((0..8).map(Delivery::ReplyIsChangedAt)) {
        cluster.decide_calls(move |call| {
            if is_forwarded(call) && call.from == WRITER { delivery } else { Delivery::Arrives }
        });
        assert_eq!(
            write(&cluster, 1000).await.unwrap_err().code,
            ErrorCode::ShardUnavailable,
            "{delivery:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_repeats_calls_late_changes_no_answer() {
    let mut cluster = Cluster::of(NODES, 1, 3).await;
    cluster.decide_calls(|call| if is_forwarded(call) { Delivery::IsRepeated } else { Delivery::Arrives });
    for _ in 0..8 {
        cluster.write().await;
        tokio::time::sleep(Duration::from_millis(300)).await;
        cluster.check_many(2).await;
    }
}

/// With three nodes, one of them is asked for every shard, so the coordinator has no faster node to compare it with.
#[tokio::test(start_paused = true)]
async fn a_search_does_not_wait_long_for_a_replica_that_can_not_get_a_part() {
    for nodes in [3, NODES] {
        let mut cluster = Cluster::of(nodes, 1, 3).await;
        let mut failovers = 0;
        // In a large cluster, a node need not be asked for any shard that the write has touched.
        for starved in (2..=nodes).map(NodeId) {
            cluster.decide_calls(move |call| {
                let is_for_parts = is_forwarded(call) || call.service != Service::Log;
                if is_for_parts && [call.from, call.to].contains(&starved) {
                    Delivery::IsLost
                } else {
                    Delivery::Arrives
                }
            });
            cluster.write().await;
            let search = Search::top(10, Ranking::Text(TextQuery::new("bid")));
            let began = Instant::now();
            failovers += cluster.check(starved.0 as usize - 1, &search).await.profile.failovers;
            assert!(began.elapsed() < Duration::from_millis(300), "{nodes} nodes: {:?}", began.elapsed());
            cluster.decide_calls(|_| Delivery::Arrives);
            tokio::time::sleep(Duration::from_secs(20)).await;
        }
        assert!(failovers > 0, "{nodes} nodes");
    }
}
