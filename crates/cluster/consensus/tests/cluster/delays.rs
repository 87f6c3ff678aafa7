//! How long reads wait for a leader or a link that fails, in simulated time.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use tideline_model::Snapshot;
use tokio::time::{Instant, sleep, sleep_until};

use crate::harness::Cluster;
use crate::{A_WHILE, SEEDS, others};

/// Reads on `nodes` for two seconds, while the last of them commits. Every read must succeed and see
/// what was acknowledged before it. Returns the longest that one took.
async fn longest_read(cluster: &Cluster, nodes: &[u32]) -> Duration {
    let end = Instant::now() + Duration::from_secs(2);
    let acknowledged = Cell::new(Snapshot(0));
    let write = async |number: u32| {
        sleep_until(end - Duration::from_millis(20) * number).await;
        let created = cluster.create(nodes[nodes.len() - 1], number).await.unwrap_or_default();
        acknowledged.set(acknowledged.get().max(created));
    };
    let read = async |&node: &u32| {
        let mut longest = Duration::ZERO;
        while Instant::now() < end {
            let began = Instant::now();
            let least = acknowledged.get();
            assert!(cluster.log(node).read_index().await.unwrap().position() >= least);
            longest = longest.max(began.elapsed());
            sleep(Duration::from_millis(node.into())).await;
        }
        longest
    };
    let (longest, _) = tokio::join!(join_all(nodes.iter().map(read)), join_all((1..=100).map(write)));
    longest.into_iter().max().unwrap()
}

async fn settled(voters: u32, nodes: u32, seed: u64) -> Cluster {
    let cluster = Cluster::ready(voters, nodes, seed).await;
    sleep(Duration::from_secs(3)).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_is_cut_off_or_slow_holds_up_reads_only_briefly_even_if_it_leads() {
    for (voters, seed) in [3, 5].into_iter().flat_map(|voters| (0..SEEDS).map(move |it| (voters, it))) {
        let cluster = settled(voters, 8, seed).await;
        let victim = if seed % 4 == 0 { cluster.leader() % voters + 1 } else { cluster.leader() };
        let fault = async {
            sleep(Duration::from_millis(500 + seed)).await;
            match seed / 4 % 2 {
                0 => cluster.cut_off(&[victim]),
                _ => cluster.delay(victim, Duration::from_millis(200)),
            }
        };
        let healthy = others(8, victim);
        let (longest, ()) = tokio::join!(longest_read(&cluster, &healthy), fault);
        println!("{voters} voters, seed {seed}: {longest:?}");
        assert!(longest < Duration::from_millis(500), "{voters} voters, seed {seed}: {longest:?}");
    }
}

/// A slow leader goes on sending entries to the voters, so which of them has the best log may change while
/// they choose a successor.
#[tokio::test(start_paused = true)]
async fn busy_voters_replace_a_slow_leader_at_their_first_try() {
    for (voters, seed) in [3, 5].into_iter().flat_map(|voters| (0..40).map(move |it| (voters, it))) {
        let cluster = settled(voters, 8, seed).await;
        let leader = cluster.leader();
        let delay = |node: u32| Duration::from_millis(5 + (7 * u64::from(node) + seed) % 17);
        (1..=voters).for_each(|node| cluster.delay(node, delay(node)));
        let fault = async {
            sleep(Duration::from_millis(500 + seed)).await;
            cluster.delay(leader, Duration::from_millis(110 + 2 * seed));
        };
        let healthy = others(8, leader);
        let (longest, ()) = tokio::join!(longest_read(&cluster, &healthy), fault);
        assert!(longest < Duration::from_millis(500), "{voters} voters, seed {seed}: {longest:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_sluggish_leader_is_replaced_but_not_at_once_its_successor() {
    for (voters, seed) in [3, 5].into_iter().flat_map(|voters| (0..SEEDS).map(move |it| (voters, it))) {
        let cluster = settled(voters, 8, seed).await;
        for is_replaced in [true, false] {
            let leader = cluster.leader();
            cluster.delay(leader, Duration::from_millis(30));
            for _ in 0..2 {
                longest_read(&cluster, &others(8, leader)).await;
            }
            assert_eq!(cluster.leader() != leader, is_replaced, "{voters} voters, seed {seed}");
            cluster.delay(leader, Duration::ZERO);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_no_slower_than_the_others_stays() {
    for delay_ms in [10, 24, 30, 49, 51, 80] {
        let cluster = settled(5, 6, 0).await;
        let leader = cluster.leader();
        (1..=6).for_each(|node| cluster.delay(node, Duration::from_millis(delay_ms)));
        longest_read(&cluster, &others(6, leader)).await;
        assert_eq!(cluster.leader(), leader, "at {delay_ms} ms");
    }
}

/// Every read is late in such a cluster, so the voters are polled all the time, although no election follows.
#[tokio::test(start_paused = true)]
async fn challenges_do_not_go_on_slowing_commits_where_all_nodes_are_far_apart() {
    let cluster = settled(3, 4, 0).await;
    (1..=4).for_each(|node| cluster.delay(node, Duration::from_millis(60)));
    let began = Instant::now();
    let commits = 30;
    let write = async {
        for number in 0..commits {
            cluster.create(4, number).await.unwrap();
        }
    };
    let read = async |node: u32| {
        while cluster.log(node).read_index().await.is_ok() {
            sleep(Duration::from_millis(node.into())).await;
        }
    };
    tokio::select! {
        () = write => assert!(began.elapsed() < Duration::from_millis(350) * commits, "{:?}", began.elapsed()),
        _ = join_all([1, 2, 3, 4].map(read)) => panic!("reads failed"),
    }
}

#[tokio::test(start_paused = true)]
async fn nodes_that_reach_only_one_voter_join_read_commit_and_stay_ready() {
    for seed in 0..SEEDS {
        let mut cluster = settled(5, 8, seed).await;
        let leader = cluster.leader();
        let friend = others(5, leader)[seed as usize % 4];
        others(12, friend).into_iter().for_each(|node| cluster.break_link(12, node));
        (9..=12).for_each(|node| cluster.start(node));
        cluster.wait_ready().await;
        longest_read(&cluster, &[friend, 12]).await;
        cluster.create(12, "kept").await.unwrap();
        for _ in 0..400 {
            sleep(Duration::from_millis(100)).await;
            assert!(cluster.log(12).is_ready(), "seed {seed}: {:?}", cluster.log(12).status());
        }
        assert!(cluster.log(leader).status().silent.is_empty());
    }
}

/// With three voters and one child for each parent, the sixth node and all later ones follow a node that is
/// not a voter.
#[tokio::test(start_paused = true)]
async fn steady_commits_cost_nodes_deep_in_the_tree_no_more_calls_and_a_lone_one_reaches_them_at_once() {
    let cluster = settled(3, 8, 0).await;
    // A node that has just started follows a seed for a while.
    sleep(A_WHILE).await;
    let before = cluster.calls_by(8).len();
    let mut numbers = Vec::new();
    let mut pace = tokio::time::interval(Duration::from_millis(50));
    for name in 0..200 {
        pace.tick().await;
        numbers.push(cluster.create(1, name).await.unwrap());
        assert!(name < 20 || cluster.log(8).cluster_state().position() >= numbers[name - 20]);
    }
    let calls = cluster.calls_by(8).len() - before;
    assert!(calls <= 30, "{calls} calls in 10 s");

    sleep(Duration::from_millis(2250)).await;
    let number = cluster.create(1, "lone").await.unwrap();
    sleep(Duration::from_millis(120)).await;
    assert!(cluster.log(8).cluster_state().position() >= number);
}

#[tokio::test(start_paused = true)]
async fn a_node_calls_its_row_and_column_before_any_request_needs_them() {
    let cluster = settled(3, 16, 0).await;
    sleep(Duration::from_secs(3)).await;
    let called = cluster.calls_by(11);
    assert!([9, 10, 12, 3, 7, 15].iter().all(|node| called.contains(node)) && !called.contains(&16));
}
