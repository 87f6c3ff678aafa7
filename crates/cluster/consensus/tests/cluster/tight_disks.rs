//! Voters whose disks have little more free than the reserve, below which writes are refused.

use std::time::Duration;

use tideline_consensus::Settings;
use tideline_model::ShardId;
use tideline_runtime::{Disk, DiskFault};
use tideline_state::{Command, Commit, PartCopies};
use tokio::time::sleep;

use crate::harness::Cluster;

#[tokio::test(start_paused = true)]
async fn the_spare_file_does_not_keep_the_room_that_writes_need() {
    const RESERVE_BYTES: u64 = 128 << 20;
    let mut cluster = Cluster::new(1, 0);
    cluster.settings = Settings::default();
    cluster.start(1);
    cluster.wait_ready().await;
    let (name, changes, ids, holders) = Default::default();
    let part = PartCopies { shard: ShardId(0), name, bytes: 0, changes, ids, holders };
    let commit = Commit { parts: vec![part; 400], ..Commit::default() };
    while cluster.disks[&1].length("log/journal").unwrap() < 8 << 20 {
        _ = cluster.log(1).commit(Command::commit(commit.clone())).await.unwrap();
    }
    cluster.crash(1);
    // An earlier program had no spare file.
    let disk = cluster.disks[&1].clone();
    disk.remove("log/spare").unwrap();
    disk.set_capacity(Some(disk.used_bytes() + RESERVE_BYTES + (1 << 20)));
    cluster.start(1);
    cluster.wait_ready().await;
    sleep(Duration::from_secs(30)).await;
    assert!(disk.free_bytes().unwrap() > RESERVE_BYTES, "{:?}", disk.files());
}

#[tokio::test(start_paused = true)]
async fn a_voter_on_a_slow_link_catches_up_with_a_busy_leader_whose_disk_is_tight() {
    let mut cluster = Cluster::new(3, 0);
    cluster.settings = Settings::default();
    (1..=3).for_each(|node| cluster.start(node));
    cluster.wait_ready().await;
    cluster.disks.values().for_each(|disk| disk.set_capacity(Some(200 << 20)));
    let leader = cluster.leader();
    let late = leader % 3 + 1;
    // The names make a snapshot that takes four seconds to send.
    for number in 0..16 {
        cluster.create(leader, format!("{number}{}", "x".repeat(256 << 10))).await.unwrap();
    }
    sleep(Duration::from_secs(1)).await;
    cluster.crash(late);
    let (name, changes, ids, holders) = Default::default();
    let part = PartCopies { shard: ShardId(0), name, bytes: 0, changes, ids, holders };
    let commit = Commit { parts: vec![part; 400], ..Commit::default() };
    for step in 0..600 {
        if step == 100 {
            cluster.slow_down(late, 2 << 20);
            cluster.start(late);
        }
        _ = cluster.log(leader).commit(Command::commit(commit.clone())).await;
        sleep(Duration::from_millis(100)).await;
    }
    let journal_bytes = cluster.disks[&late].length("log/journal").unwrap();
    assert!(journal_bytes > 256 << 10, "it gets nothing but snapshots");
    assert!(cluster.disks[&leader].length("log/journal").unwrap() < 4 << 20, "the leader keeps too much");
}

#[tokio::test(start_paused = true)]
async fn voters_whose_disks_are_filled_take_some_more_commands_and_can_still_restart() {
    let mut cluster = with_full_disks(&[1, 2, 3]).await;
    cluster.create_many(1, "late", 60).await;
    cluster.crash_all(1..=3);
    cluster.disks.values().for_each(|disk| disk.set_capacity(Some(disk.used_bytes())));
    cluster.start_all(1..=3);
    cluster.expect_collections(60).await;
}

#[tokio::test(start_paused = true)]
async fn a_voter_restarts_beside_one_whose_disk_is_full() {
    restart_beside_a_full_disk(1).await;
}

#[tokio::test(start_paused = true)]
async fn a_voter_restarts_beside_one_that_has_used_up_its_spare_room() {
    restart_beside_a_full_disk(20 << 10).await;
}

async fn with_full_disks(nodes: &[u32]) -> Cluster {
    let mut cluster = Cluster::new(3, 0);
    cluster.settings = Settings::default();
    cluster.start_all(1..=3);
    cluster.wait_ready().await;
    sleep(Duration::from_secs(3)).await;
    nodes.iter().map(|node| &cluster.disks[node]).for_each(|disk| disk.set_capacity(Some(disk.used_bytes())));
    cluster
}

async fn restart_beside_a_full_disk(name_bytes: usize) {
    let mut cluster = with_full_disks(&[]).await;
    let leader = cluster.leader();
    let full = &cluster.disks[&(leader % 3 + 1)];
    full.set_capacity(Some(full.used_bytes()));
    cluster.create_many(leader, &"x".repeat(name_bytes), 100).await;
    cluster.crash(leader);
    cluster.start(leader);
    sleep(Duration::from_secs(60)).await;
    assert!(cluster.create(leader, "later").await.is_ok(), "two voters have room, and commit nothing");
}

/// Returns a cluster with 100 collections in which the first leader has no room left for its log, and that voter.
async fn with_a_leader_out_of_room() -> (Cluster, u32) {
    let cluster = with_full_disks(&[]).await;
    let full = cluster.leader();
    cluster.create_many(full, "early", 99).await;
    take_all_room(&cluster, full);
    cluster.create(full % 3 + 1, "last").await.unwrap();
    (cluster, full)
}

fn take_all_room(cluster: &Cluster, node: u32) {
    cluster.disks[&node].remove("log/spare").unwrap();
    cluster.disks[&node].set_fault(DiskFault::Full);
}

#[tokio::test(start_paused = true)]
async fn all_voters_restart_although_one_has_no_room_and_that_one_catches_up_once_it_has() {
    let (mut cluster, full) = with_a_leader_out_of_room().await;
    cluster.crash_all(1..=3);
    take_all_room(&cluster, full);
    cluster.start_all(1..=3);
    sleep(Duration::from_secs(20)).await;
    cluster.create(full % 3 + 1, "later").await.unwrap();
    cluster.disks[&full].set_fault(DiskFault::None);
    cluster.expect_collections(101).await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_was_fenced_without_room_votes_again_once_it_has_some() {
    let (mut cluster, full) = with_a_leader_out_of_room().await;
    let other = full % 3 + 1;
    cluster.crash(other);
    cluster.start(other);
    sleep(Duration::from_secs(20)).await;
    cluster.create(other, "later").await.unwrap();
    cluster.disks[&full].set_fault(DiskFault::None);
    cluster.crash(other);
    sleep(Duration::from_secs(20)).await;
    cluster.create(full, "latest").await.unwrap();
    cluster.expect_collections(102).await;
}

#[tokio::test(start_paused = true)]
async fn a_restart_ends_no_reads_while_most_voters_have_no_room() {
    let mut cluster = with_full_disks(&[]).await;
    let leader = cluster.leader();
    let (follower, restarted) = (leader % 3 + 1, (leader + 1) % 3 + 1);
    [leader, follower].into_iter().for_each(|node| take_all_room(&cluster, node));
    cluster.crash(restarted);
    cluster.create(leader, "refused").await.unwrap_err();
    cluster.log(follower).read_index().await.unwrap();
    cluster.start(restarted);
    sleep(Duration::from_secs(30)).await;
    cluster.log(follower).read_index().await.unwrap();
}
