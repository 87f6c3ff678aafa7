//! How a cluster comes into being, and gets its id.

use std::sync::Arc;
use std::time::Duration;

use tideline_model::{ErrorCode, Snapshot, Version, VersionRange};
use tideline_runtime::{Disk, DiskFault, MemoryDisk};
use tideline_state::{ClusterId, LeaderEpoch};
use tokio::time::sleep;

use crate::A_WHILE;
use crate::foreign_disks::simulate;
use crate::harness::{Cluster, Record};
use crate::rollbacks::Image;

/// A cluster whose only seed has just started, and has not been asked to found it.
fn lone_seed() -> Cluster {
    let mut cluster = Cluster::new(1, 0);
    (cluster.voters, cluster.is_asked_to_found) = (3, false);
    cluster.start(1);
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_cluster_has_its_id_and_version_from_its_first_entries() {
    let mut ids = Vec::new();
    for (seed, seeds) in [(1, 1), (2, 2), (3, 3), (4, 3), (5, 5)] {
        let mut cluster = Cluster::new(seeds, seed);
        cluster.start_all(1..=seeds + 1);
        let mut changes = cluster.log(1).changes();
        let first = changes.wait_for(|it| it.position() > Snapshot(0)).await.unwrap().clone();
        assert_eq!(first.version(), VersionRange::SUPPORTED.newest);
        let id = first.cluster_id().expect("the first state has an id");
        assert_eq!(first.moment_at(Snapshot(2)).unwrap().leader_epoch, Some(LeaderEpoch(id.0)));
        cluster.wait_ready().await;
        for disk in cluster.disks.values() {
            assert_eq!(tideline_consensus::cluster_of(disk).unwrap(), Some(id));
        }
        assert!(!ids.contains(&id));
        ids.push(id);
    }
}

#[tokio::test(start_paused = true)]
async fn a_cluster_begins_at_the_newest_version_that_all_its_seeds_support() {
    let today = VersionRange::SUPPORTED.newest;
    for older in 1..=3 {
        let mut cluster = Cluster::new(3, 0);
        for seed in 1..=3 {
            cluster.versions.newest = Version(today.0 + u32::from(seed != older));
            cluster.start(seed);
        }
        cluster.wait_ready().await;
        assert_eq!(cluster.log(1).cluster_state().version(), today);
    }
}

#[tokio::test(start_paused = true)]
async fn a_lone_seed_founds_only_when_it_is_asked_and_only_once() {
    let mut cluster = lone_seed();
    cluster.start(2);
    sleep(Duration::from_millis(100)).await;
    assert!(cluster.log(1).waiting_for().unwrap().contains("tideline cluster found"));
    cluster.expect_refusal([1], "tideline cluster found").await;
    assert!(cluster.disks[&1].files().is_empty());
    let refusal = cluster.log(2).found().await.unwrap_err();
    assert!(refusal.code == ErrorCode::Conflict && refusal.message.contains("the first seed"), "{refusal}");

    cluster.log(1).found().await.unwrap();
    cluster.create(1, "first").await.unwrap();
    let refusal = cluster.log(1).found().await.unwrap_err();
    assert!(refusal.code == ErrorCode::Conflict && refusal.message.contains("already"), "{refusal}");
    cluster.crash_all(1..=2);
    cluster.start(1);
    cluster.expect_collections(1).await;
}

#[tokio::test(start_paused = true)]
async fn an_emptied_seed_whose_configuration_names_a_cluster_founds_nothing_although_it_is_asked() {
    let mut cluster = lone_seed();
    cluster.found().await;
    cluster.put_back(1, Image::default());
    cluster.is_asked_to_found = true;
    cluster.start(1);
    assert_eq!(cluster.log(1).found().await.unwrap_err().code, ErrorCode::Conflict);
    cluster.expect_refusal([1], "`cluster-id`").await;
}

#[tokio::test(start_paused = true)]
async fn a_request_to_found_that_has_failed_founds_nothing_later() {
    let mut cluster = Cluster::new(1, 0);
    (cluster.peers, cluster.is_asked_to_found) = (vec![2], false);
    cluster.start(1);
    let error = cluster.log(1).found().await.unwrap_err();
    assert!(error.message.contains("until nodes [2] have said"), "{error}");
    cluster.start(2);
    cluster.expect_refusal([1], "tideline cluster found").await;
    cluster.found().await;
}

#[tokio::test(start_paused = true)]
async fn several_seeds_found_only_when_the_first_is_asked() {
    let mut cluster = Cluster::new(3, 0);
    cluster.is_asked_to_found = false;
    cluster.start_all(1..=3);
    cluster.expect_refusal(1..=3, "tideline cluster found").await;
    assert!(cluster.log(2).found().await.unwrap_err().message.contains("only node 1"));
    cluster.log(1).found().await.unwrap();
    cluster.create(3, "first").await.unwrap();
    cluster.replace(1);
    cluster.start(1);
    cluster.expect_collections(1).await;
}

/// The delays let the other seeds write an id after the one that drew it has forgotten it.
#[test]
fn seeds_agree_on_one_id_whenever_one_of_them_goes_back_to_before_its_first_start() {
    for (seeds, victim) in [(2, 1), (3, 1), (3, 2), (3, 3)] {
        for after_ms in (0..600).step_by(10) {
            simulate(async {
                let mut cluster = Cluster::new(seeds, after_ms);
                (1..=seeds).for_each(|seed| cluster.delay(seed, Duration::from_millis(40 / u64::from(seed))));
                cluster.start_all(1..=seeds);
                sleep(Duration::from_millis(after_ms)).await;
                cluster.delay(victim, Duration::ZERO);
                cluster.replace(victim);
                cluster.is_asked_to_found = true;
                cluster.start(victim);
                cluster.expect_collections(0).await;
            });
        }
    }
}

/// Both foundings have the same terms and indexes, so Raft would not notice.
#[tokio::test(start_paused = true)]
async fn the_entries_of_a_founding_that_came_to_nothing_are_set_aside() {
    let mut abortive = Cluster::new(3, 1);
    abortive.start_all(1..=3);
    abortive.disks[&3].set_fault(DiskFault::Full);
    sleep(A_WHILE).await;
    let (data, _) = abortive.image(2);
    assert!(data.length("log/journal").is_ok() && tideline_consensus::cluster_of(&data).unwrap().is_none());

    let mut cluster = Cluster::ready(3, 3, 0).await;
    let id = cluster.log(1).cluster_state().cluster_id();
    cluster.put_back(2, (data, MemoryDisk::default()));
    cluster.start(2);
    cluster.wait_ready().await;
    cluster.crash(2);
    cluster.disks[&2].remove("identity").unwrap();
    cluster.start(2);
    cluster.expect_collections(0).await;
    assert_eq!(cluster.log(2).cluster_state().cluster_id(), id);
}

#[tokio::test(start_paused = true)]
async fn a_node_commits_nothing_until_its_folder_names_the_cluster() {
    let mut cluster = Cluster::ready(3, 3, 0).await;
    cluster.disks.entry(4).or_default().set_fault(DiskFault::Full);
    cluster.start(4);
    sleep(A_WHILE).await;
    assert_eq!(cluster.create(4, "early").await.unwrap_err().code, ErrorCode::DiskFull);
    cluster.disks[&4].set_fault(DiskFault::None);
    cluster.expect_collections(0).await;
}

/// Only the voter that lags has written the id beside its log, and its log shares no entry with the others'.
/// See `journal/bugs/log-and-replicas/bug-f-power-cut-after-an-early-drain.md`.
#[tokio::test(start_paused = true)]
async fn a_power_cut_needs_no_operator_although_most_voters_have_the_id_only_in_their_logs() {
    let mut cluster = Cluster::ready(3, 3, 0).await;
    cluster.crash(2);
    cluster.create_many(1, "late", 60).await;
    cluster.crash_all([1, 3]);
    for node in [1, 3] {
        cluster.disks[&node].remove("identity").unwrap();
        cluster.bootstrap_disk[&node].remove("seen").unwrap();
    }
    cluster.start_all(1..=3);
    cluster.expect_collections(60).await;
}

#[tokio::test(start_paused = true)]
async fn a_new_cluster_waits_for_the_nodes_that_are_about_to_join_but_not_for_ever() {
    for (has_crashed, joined) in [(false, 4), (true, 3)] {
        let mut cluster = Cluster::new(3, 0);
        cluster.peers = vec![4];
        cluster.delay(4, Duration::from_millis(100));
        cluster.start_all(1..=4);
        let log = cluster.log(1);
        let first = log.changes().wait_for(|it| it.nodes().count() > 0).await.unwrap().clone();
        assert!(first.nodes().count() < 4);
        if has_crashed {
            cluster.crash(4);
        }
        log.await_joining_nodes().await;
        assert_eq!(log.cluster_state().nodes().count(), joined);
    }
}

#[tokio::test(start_paused = true)]
async fn a_founding_names_the_one_node_of_32_that_died_at_its_start_and_ends_once_it_runs() {
    for dead in [2, 32] {
        let mut cluster = Cluster::new(5, 0);
        cluster.peers = (6..=32).collect();
        cluster.start_all(1..=32);
        cluster.crash(dead);
        sleep(Duration::from_secs(125)).await;
        cluster.expect_refusal([1], &format!("no cluster is founded until nodes [{dead}]")).await;
        cluster.start(dead);
        cluster.expect_collections(0).await;
        cluster.crash_all(1..=32);
    }
}

#[tokio::test(start_paused = true)]
async fn seeds_that_all_go_back_to_before_their_first_start_found_no_second_cluster() {
    let mut cluster = Cluster::ready(3, 3, 0).await;
    cluster.create(1, "cases").await.unwrap();
    (1..=3).for_each(|seed| cluster.replace(seed));
    cluster.start_all(1..=3);
    cluster.expect_all_or_nothing(1, 1).await;
    cluster.expect_refusal(1..=3, "tideline cluster found").await;
}

#[tokio::test(start_paused = true)]
async fn a_lone_seed_with_a_read_only_configuration_serves_once_that_names_its_cluster() {
    let mut cluster = Cluster::growing_from(1, 0);
    cluster.records.insert(1, Arc::new(Record { is_read_only: true, ..Record::default() }));
    cluster.start(1);
    cluster.expect_refusal([1], "write the line").await;
    let reason = cluster.log(1).waiting_for().unwrap();
    *cluster.records[&1].cluster.lock() = reason.split(' ').find_map(|word| word.parse().ok()).map(ClusterId);
    cluster.expect_collections(0).await;
}

#[tokio::test(start_paused = true)]
async fn a_lone_seed_needs_no_operator_whenever_it_loses_power_after_its_founding() {
    for after_ms in 0..30 {
        let mut cluster = Cluster::new(1, after_ms);
        cluster.voters = 3;
        cluster.start(1);
        sleep(Duration::from_millis(after_ms)).await;
        cluster.crash(1);
        cluster.is_asked_to_found = true;
        cluster.start(1);
        cluster.expect_collections(0).await;
        cluster.crash(1);
    }
}
