//! Sixteen nodes under so many searches that their frames go through the hubs, 13 to 16, and wait for epochs.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use tideline_model::{NodeId, Profile, Ranking, Search, TextQuery};
use tideline_protocol::Frame;
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, Packet};
use crate::relays::NODES;

const HOP: Duration = Duration::from_millis(3);
const GAP: Duration = Duration::from_millis(3);
const HUB: NodeId = NodeId(14);

/// Gives each hop its delay, and counts the multicasts to [`HUB`] that may wait.
fn count_waiting_orders(
    cluster: &Cluster,
    is_lost: impl Fn(&Packet) -> bool + Send + 'static,
) -> Arc<AtomicUsize> {
    let count = Arc::<AtomicUsize>::default();
    let counted = count.clone();
    cluster.tamper(move |packet| {
        let may_wait = matches!(&packet.frame, Frame::Multicast(orders) if orders.epoch_ms > 0);
        counted.fetch_add((may_wait && packet.to == HUB).into(), Relaxed);
        if is_lost(&packet) { Vec::new() } else { packet.after(HOP) }
    });
    count
}

/// Sends searches to the first eight nodes in turn at a steady rate, and checks each answer.
async fn crowd(cluster: &mut Cluster, searches: u32) -> Vec<(Duration, Profile)> {
    let kinds = [
        cluster.vector_search(),
        cluster.vector_search(),
        Search::top(10, Ranking::Text(TextQuery::new("bid"))),
    ];
    let one = async |n: u32| {
        sleep(GAP * n).await;
        let began = Instant::now();
        let answer = cluster.check(n as usize % 8, &kinds[n as usize % 3]).await;
        (began.elapsed(), answer.profile)
    };
    join_all((0..searches).map(one)).await
}

#[tokio::test(start_paused = true)]
async fn only_searches_that_overlap_wait_for_epochs_and_nobody_takes_that_for_a_fault() {
    let mut cluster = Cluster::with_shards(NODES, NODES, 1, 3).await;
    let waiting = count_waiting_orders(&cluster, |_| false);
    let search = cluster.vector_search();
    let in_a_row = async |cluster: &Cluster| {
        waiting.store(0, Relaxed);
        for _ in 0..50 {
            cluster.check(0, &search).await;
        }
        assert_eq!(waiting.load(Relaxed), 0);
    };
    in_a_row(&cluster).await;
    assert!(crowd(&mut cluster, 400).await.iter().all(|(_, profile)| profile.failovers == 0));
    assert!(waiting.load(Relaxed) > 100, "{waiting:?}");
    sleep(Duration::from_secs(3)).await;
    in_a_row(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn a_silent_hub_is_gone_round_until_it_is_back() {
    let mut cluster = Cluster::with_shards(NODES, NODES, 1, 3).await;
    let silent_from = Instant::now() + GAP * 300;
    let waiting = count_waiting_orders(&cluster, move |packet| {
        Instant::now() >= silent_from && (packet.from == HUB || packet.to == HUB)
    });
    let outcomes = crowd(&mut cluster, 700).await;
    assert!(waiting.load(Relaxed) > 50, "{waiting:?}");
    let slowest = outcomes.iter().map(|(took, _)| *took).max().unwrap();
    assert!(slowest < Duration::from_millis(500), "on the paused clock: {slowest:?}");
    assert!(outcomes[500..].iter().all(|(_, profile)| profile.failovers == 0));

    let waiting = count_waiting_orders(&cluster, |_| false);
    sleep(Duration::from_secs(3)).await;
    crowd(&mut cluster, 400).await;
    assert!(waiting.load(Relaxed) > 50, "{waiting:?}");
}
