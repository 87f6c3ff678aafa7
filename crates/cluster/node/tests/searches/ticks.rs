//! Sixteen nodes under so many searches that their frames wait for ticks.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use tideline_model::{Profile, Ranking, Search, TextQuery};
use tideline_search::Options;
use tokio::time::{Instant, sleep};

use crate::cluster::{CASES, Cluster, Packet};
use crate::coordinators::{COORDINATORS, NODES, touches};

const HOP: Duration = Duration::from_millis(10);
const GAP: Duration = Duration::from_millis(3);

/// Gives each hop its delay. Counts the frames to the coordinators and from them that needed no packet of their own.
fn count_passengers(
    cluster: &Cluster,
    is_lost: impl Fn(&Packet) -> bool + Send + 'static,
) -> Arc<[AtomicUsize; 2]> {
    let counts = Arc::<[AtomicUsize; 2]>::default();
    let counted = counts.clone();
    cluster.tamper(move |packet| {
        counted[usize::from(COORDINATORS.contains(&packet.from))]
            .fetch_add(packet.is_passenger.into(), Relaxed);
        if is_lost(&packet) { Vec::new() } else { packet.after(HOP) }
    });
    counts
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
async fn only_searches_that_overlap_share_packets_and_nobody_takes_their_wait_for_a_fault() {
    let mut cluster = Cluster::with_shards(NODES, NODES, 1, 3).await;
    let search = cluster.vector_search();
    let in_a_row = async |cluster: &Cluster| {
        let passengers = count_passengers(cluster, |_| false);
        for _ in 0..50 {
            cluster.check(0, &search).await;
        }
        assert!(passengers.iter().all(|count| count.load(Relaxed) == 0), "{passengers:?}");
    };
    in_a_row(&cluster).await;
    let passengers = count_passengers(&cluster, |_| false);
    assert!(crowd(&mut cluster, 400).await.iter().all(|(_, profile)| profile.failovers == 0));
    assert!(passengers.iter().all(|count| count.load(Relaxed) > 1000), "{passengers:?}");
    in_a_row(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_that_falls_silent_in_a_crowd_costs_its_searches_a_retry() {
    let mut cluster = Cluster::with_shards(NODES, NODES, 1, 3).await;
    let silent_from = Instant::now() + GAP * 300;
    count_passengers(&cluster, move |packet| {
        Instant::now() >= silent_from && touches(packet, COORDINATORS[0])
    });
    let outcomes = crowd(&mut cluster, 700).await;
    let slowest = outcomes.iter().map(|(took, _)| *took).max().unwrap();
    assert!(slowest < Duration::from_millis(500), "on the paused clock: {slowest:?}");
    assert!(outcomes.iter().any(|(_, profile)| profile.failovers > 0), "no search met the silence");
    assert!(outcomes[500..].iter().all(|(_, profile)| profile.failovers == 0));
}

/// The crowd's searches have begun before each write, and share their ticks with the search that follows it.
#[tokio::test(start_paused = true)]
async fn a_search_in_a_crowd_sees_the_write_that_was_acknowledged_just_before_it() {
    let mut cluster = Cluster::with_shards(NODES, NODES, 1, 3).await;
    let passengers = count_passengers(&cluster, |_| false);
    let searches = [cluster.vector_search(), Search::top(10, Ranking::Text(TextQuery::new("bid")))];
    let (node, search) = (cluster.nodes[4].clone(), searches[0].clone());
    let crowd = tokio::spawn(async move {
        let again_and_again = async |_| loop {
            node.searcher.search(CASES, search.clone(), Options::default()).await.unwrap();
        };
        join_all((0..15).map(again_and_again)).await
    });
    for turn in 0..20 {
        cluster.write().await;
        cluster.check(turn % 13, &searches[turn % 2]).await;
    }
    assert!(!crowd.is_finished() && passengers[1].load(Relaxed) > 0);
}
