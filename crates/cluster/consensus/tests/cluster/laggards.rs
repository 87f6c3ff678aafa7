//! Disks of the cluster's own that are so far behind that they share no entry with the others.

use tideline_model::NodeId;
use tokio::time::sleep;

use crate::A_WHILE;
use crate::harness::Cluster;
use crate::rollbacks::{MARKING, mark};

/// More entries than a log keeps behind its snapshot.
const FAR: u32 = 120;

#[tokio::test(start_paused = true)]
async fn two_of_five_voters_that_fell_behind_in_turn_catch_up_after_a_power_cut() {
    let mut cluster = Cluster::ready(5, 5, 0).await;
    for node in [5, 4] {
        sleep(MARKING).await;
        cluster.crash(node);
        sleep(A_WHILE).await;
        cluster.create_many(1, &format!("without{node}-"), FAR).await;
    }
    sleep(MARKING).await;
    cluster.crash_all(1..=3);
    cluster.start_all(1..=5);
    cluster.expect_collections(2 * FAR as usize).await;
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_catches_up_beside_a_voter_that_was_away_for_longer() {
    let mut cluster = Cluster::ready(3, 3, 0).await;
    sleep(MARKING).await;
    cluster.crash(3);
    sleep(A_WHILE).await;
    cluster.create_many(1, "early", FAR).await;
    sleep(MARKING).await;
    let old = cluster.disks[&2].copy();
    cluster.create_many(1, "late", FAR).await;
    sleep(MARKING).await;
    cluster.crash(2);
    sleep(A_WHILE).await;
    cluster.restart_on(2, old);
    cluster.start(3);
    cluster.expect_collections(2 * FAR as usize).await;
}

#[tokio::test(start_paused = true)]
async fn former_voters_that_return_with_a_power_cut_outvote_no_present_one() {
    let mut cluster = Cluster::ready(3, 6, 0).await;
    for seed in 1..=3 {
        cluster.crash(seed);
        cluster.wait_for("a new voter", |log| !log.status().voters.contains(&NodeId(seed))).await;
        sleep(MARKING).await;
    }
    cluster.create_many(4, "late", FAR).await;
    sleep(MARKING).await;
    cluster.crash_all(4..=6);
    cluster.start_all(1..=6);
    cluster.expect_collections(FAR as usize).await;
}

#[tokio::test(start_paused = true)]
async fn a_seed_that_went_back_to_when_it_was_alone_serves_nothing_beside_a_log_that_it_can_t_place() {
    let mut cluster = Cluster::growing_from(1, 0);
    cluster.start(1);
    cluster.found().await;
    cluster.create(1, "first").await.unwrap();
    sleep(MARKING).await;
    let alone = cluster.image(1);
    mark(&cluster).await;
    cluster.start_all(2..=3);
    cluster.wait_for("three voters", |log| log.status().voters.len() == 3 && log.is_ready()).await;
    cluster.create_many(2, "late", FAR).await;
    sleep(MARKING).await;
    cluster.crash_all(2..=3);
    cluster.put_back(1, alone);
    cluster.peers = vec![2];
    cluster.start_all(1..=2);
    sleep(A_WHILE).await;
    assert!(cluster.log(1).read_index().await.is_err(), "it serves without the writes");
    cluster.start(3);
    cluster.expect_collections(FAR as usize + 2).await;
}

#[tokio::test(start_paused = true)]
async fn voters_that_went_back_to_their_first_seconds_serve_nothing_beside_a_peer_that_knows_more() {
    let mut cluster = Cluster::ready(3, 3, 0).await;
    sleep(MARKING).await;
    let old = [1, 2, 3].map(|node| (node, cluster.image(node)));
    cluster.start(4);
    cluster.wait_ready().await;
    mark(&cluster).await;
    old.into_iter().for_each(|(node, image)| cluster.put_back(node, image));
    cluster.peers = vec![4];
    cluster.start_all(1..=3);
    sleep(A_WHILE).await;
    assert!(cluster.log(1).read_index().await.is_err(), "it serves without the write");
}

/// A force doesn't let a new machine guess which of two clusters it is meant for.
#[tokio::test(start_paused = true)]
async fn a_new_machine_between_two_clusters_joins_neither_until_the_foreign_disk_is_emptied() {
    let [foreign, mut cluster] = [Cluster::ready(5, 5, 1).await, Cluster::ready(5, 5, 0).await];
    for (nonce, cluster) in [(1, &foreign), (2, &cluster)] {
        cluster.create_many(1, &format!("of{nonce}-"), 3).await;
    }
    sleep(MARKING).await;
    cluster.crash_all(3..=5);
    cluster.put_foreign(1, foreign.image(1));
    cluster.replace(2);
    cluster.start_all(1..=2);
    sleep(A_WHILE).await;
    cluster.start_all(3..=4);
    sleep(A_WHILE).await;
    (2..=4).for_each(|node| cluster.log(node).force_recovery());
    cluster.expect_refusal([2], "can't tell which is its own").await;
    cluster.replace(1);
    cluster.start(1);
    sleep(A_WHILE).await;
    assert!(cluster.log(2).read_index().await.unwrap().collection("of2-2").is_ok());
}
