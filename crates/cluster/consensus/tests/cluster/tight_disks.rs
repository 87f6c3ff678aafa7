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
