//! Voters that may have gone back whole, while the nodes that know better are away.

use std::time::Duration;

use tideline_model::{Lineage, NodeId};
use tideline_runtime::DiskFault;
use tideline_state::Command;
use tokio::time::{sleep, timeout};

use crate::harness::Cluster;
use crate::rollbacks::{Image, MARKING, grown, named};
use crate::{A_WHILE, others};

#[tokio::test(start_paused = true)]
async fn a_large_cluster_waits_for_the_only_node_that_has_seen_a_command() {
    let mut cluster = named(5, 14, 0).await;
    let old = Vec::from_iter((1..=13).map(|node| (node, cluster.image(node))));
    cluster.create(14, "late").await.unwrap();
    sleep(MARKING).await;
    cluster.crash(14);
    old.into_iter().for_each(|(node, image)| cluster.put_back(node, image));
    cluster.start_all(1..=13);
    cluster.expect_refusal(1..=5, "nodes [14] to answer").await;
    cluster.start(14);
    cluster.expect_refusal(1..=5, "none has all the changes").await;
}

#[tokio::test(start_paused = true)]
async fn a_former_lone_voter_that_goes_back_whole_waits_for_the_nodes_of_its_configuration() {
    let (mut cluster, alone) = grown(0).await;
    cluster.peers = vec![2, 3];
    cluster.cut_off(&[1]);
    cluster.put_back(1, alone);
    cluster.start(1);
    cluster.expect_refusal([1], "nodes [2, 3] to answer").await;
    cluster.cut_off(&[]);
    cluster.expect_collections(2).await;
}

#[tokio::test(start_paused = true)]
async fn voters_that_go_back_to_before_a_node_of_their_configuration_joined_wait_for_it() {
    let mut cluster = named(3, 3, 0).await;
    let old = [1, 2, 3].map(|node| cluster.image(node));
    cluster.peers = vec![4];
    cluster.start(4);
    cluster.wait_ready().await;
    cluster.create(4, "late").await.unwrap();
    (1..).zip(old).for_each(|(node, image)| cluster.put_back(node, image));
    cluster.cut_off(&[4]);
    cluster.start_all(1..=3);
    cluster.expect_refusal(1..=3, "nodes [4] to answer").await;
    cluster.cut_off(&[]);
    cluster.expect_refusal(1..=3, "none has all the changes").await;
}

#[tokio::test(start_paused = true)]
async fn an_operator_can_go_on_without_a_configured_node_that_has_never_started() {
    for voters in [1, 3] {
        let mut cluster = named(voters, voters, 0).await;
        cluster.peers = vec![4];
        cluster.crash_all(1..=voters);
        cluster.start_all(1..=voters);
        cluster.expect_refusal(1..=voters, "nodes [4] to answer").await;
        cluster.log(1).go_on_without([NodeId(4)].into()).await.unwrap();
        cluster.expect_collections(1).await;
    }
}

/// Node 1 has been down for so long that its vote has moved, and no other voter calls it any more.
async fn grown_past_its_seed() -> (Cluster, Image) {
    let (mut cluster, alone) = grown(0).await;
    cluster.start(4);
    cluster.wait_ready().await;
    cluster.crash(1);
    cluster.wait_for("another voter", |log| !log.status().voters.contains(&NodeId(1))).await;
    sleep(MARKING).await;
    (cluster, alone)
}

#[tokio::test(start_paused = true)]
async fn a_former_lone_voter_listens_until_the_leader_has_called_the_silent_nodes() {
    for after_ms in (0..4000).step_by(500) {
        let (mut cluster, alone) = grown_past_its_seed().await;
        sleep(Duration::from_millis(after_ms)).await;
        cluster.put_back(1, alone);
        cluster.start(1);
        cluster.expect_all_or_nothing(1, 2).await;
        cluster.expect_collections(2).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_former_lone_voter_that_went_on_alone_stops_when_it_hears_of_later_voters() {
    let (mut cluster, alone) = grown_past_its_seed().await;
    cluster.cut_off(&[1]);
    cluster.put_back(1, alone);
    cluster.start(1);
    sleep(A_WHILE).await;
    cluster.cut_off(&[]);
    cluster.expect_refusal([1], "it has gone on alone").await;
    cluster.create(2, "later").await.unwrap();
}

/// To node 1 its old copy is a restart of a cluster of one, so that cluster must never have had another node.
#[tokio::test(start_paused = true)]
async fn a_cluster_of_one_takes_no_other_node_so_no_old_copy_of_it_can_serve_beside_one() {
    for founders in 1..=2 {
        let mut cluster = Cluster::new(founders, 0);
        cluster.voters = 3;
        cluster.start_all(1..=founders);
        cluster.found().await;
        sleep(MARKING).await;
        let with_second = cluster.image(1);
        if founders == 2 {
            cluster.log(1).commit(Command::RemoveNode(NodeId(2))).await.unwrap().unwrap();
            cluster.wait_for("one voter", |log| log.status().voters.len() == 1).await;
            cluster.crash(2);
        }
        for _restart in 0..2 {
            cluster.start_all(3..=4);
            sleep(A_WHILE).await;
            assert_eq!(cluster.log(1).cluster_state().nodes().count(), 1, "the cluster has grown");
            assert!(cluster.log(3).waiting_for().unwrap().contains("one node, which takes no other"));
            cluster.crash_all([1, 3, 4]);
            cluster.start(1);
        }
        if founders == 2 {
            cluster.put_back(1, with_second);
            cluster.start(1);
            cluster.expect_refusal([1], "more voters").await;
        }
    }
}

/// It is the only voter, but its log names a node that may since have got a vote.
#[tokio::test(start_paused = true)]
async fn a_voter_that_goes_back_to_when_the_other_node_was_drained_waits_for_that_one() {
    let mut cluster = Cluster::growing_from(2, 0);
    cluster.start_all(1..=2);
    cluster.found().await;
    cluster.move_vote_off(2, 1).await;
    sleep(MARKING).await;
    let alone = cluster.image(1);
    cluster.start_all(3..=4);
    cluster.wait_for("three voters", |log| log.status().voters.len() == 3 && log.is_ready()).await;
    cluster.create(3, "late").await.unwrap();
    cluster.cut_off(&[1]);
    cluster.put_back(1, alone);
    cluster.start(1);
    cluster.expect_refusal([1], "nodes [2] to answer").await;
    cluster.cut_off(&[]);
    cluster.expect_collections(1).await;
}

/// A known issue: see README.md. To node 1 this is a restart of a cluster of one, which needs no operator.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "serves without a write")]
async fn a_copy_of_a_lone_voter_of_version_6_serves_nothing_while_it_is_cut_off() {
    let (mut cluster, alone) = grown(0).await;
    cluster.cut_off(&[1]);
    cluster.put_back(1, alone);
    cluster.start(1);
    cluster.expect_all_or_nothing(1, 2).await;
}

/// A lone seed is left like this if it loses power between its first entries and its first mark.
#[tokio::test(start_paused = true)]
async fn a_lone_voter_of_version_6_without_marks_does_not_take_its_own_call_for_anothers() {
    let mut cluster = Cluster::growing_from(1, 0);
    cluster.start(1);
    cluster.found().await;
    cluster.crash(1);
    cluster.bootstrap_disk.remove(&1);
    cluster.start(1);
    cluster.expect_collections(0).await;
}

/// After a power cut the last node stays down. The former leader has an entry that no other has, and its disk fails, so
/// it answers every survey but stores nothing for the later rounds. Returns it too.
async fn with_the_best_log_on_a_failing_disk(seed: u64) -> (Cluster, u32) {
    let mut cluster = named(5, 6, seed).await;
    let leader = cluster.leader();
    cluster.cut_off(&[leader]);
    assert!(timeout(Duration::from_millis(100), cluster.create(leader, "unconfirmed")).await.is_err());
    assert!(
        others(5, leader).iter().all(|&it| cluster.log(it).last_entry() < cluster.log(leader).last_entry())
    );
    cluster.crash_all(1..=6);
    cluster.cut_off(&[]);
    cluster.start_all(1..=5);
    cluster.expect_refusal(1..=5, "nodes [6] to answer").await;
    cluster.disks[&leader].set_fault(DiskFault::FailingSync);
    (cluster, leader)
}

#[tokio::test(start_paused = true)]
async fn a_voter_with_the_best_log_and_a_failing_disk_holds_up_no_roll_call() {
    for seed in 0..3 {
        let (cluster, failing) = with_the_best_log_on_a_failing_disk(seed).await;
        let other = failing % 5 + 1;
        cluster.log(other).go_on_without([failing, 6].map(NodeId).into()).await.unwrap();
        cluster.create(other, "later").await.unwrap();
        assert_eq!(cluster.log(other).cluster_state().collections().count(), 2);
        assert_eq!(cluster.log(other).lineage(), Lineage(0));
    }
}

#[tokio::test(start_paused = true)]
async fn a_failing_voter_is_named_once_it_has_kept_the_cluster_from_going_on_without_another_node() {
    let (cluster, failing) = with_the_best_log_on_a_failing_disk(0).await;
    let other = failing % 5 + 1;
    assert!(cluster.log(other).go_on_without([NodeId(6)].into()).await.is_err());
    cluster.expect_refusal(others(5, failing), &format!("nodes [{failing}, 6] to answer")).await;
    cluster.log(other).go_on_without([failing, 6].map(NodeId).into()).await.unwrap();
}
