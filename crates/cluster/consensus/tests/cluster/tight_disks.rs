//! Voters whose disks have little more free than the reserve, below which writes are refused.

use std::time::Duration;

use tideline_consensus::Settings;
use tideline_model::ShardId;
use tideline_runtime::Disk;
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
