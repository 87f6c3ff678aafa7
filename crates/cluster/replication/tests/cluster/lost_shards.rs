//! A shard that every replica has lost: its writes before that is known, and its damaged files after a restore.

use std::time::Duration;

use tideline_model::{Change, DocId, ErrorCode, Snapshot, Write};
use tideline_runtime::MemoryDisk;
use tideline_state::ChainLink;
use tideline_transport::Service;
use tokio::time::sleep;

use crate::harness::{Cluster, SPARE, sample};
use crate::kept::{SECRET, await_erasure, holders, purge, settings};
use crate::salvage::{disks, upsert, write};

#[tokio::test(start_paused = true)]
async fn replicas_that_have_yet_to_find_their_shard_lost_take_no_writes() {
    let mut cluster = Cluster::new().await;
    cluster.write(1).await;
    cluster.await_collection_of_parts().await;
    for node in 1..=3 {
        cluster.kill(node);
        cluster.hold(node, 1..=3, Service::Copy);
    }
    (1..=3).for_each(|node| cluster.start(node, MemoryDisk::default()));
    sleep(Duration::from_secs(10)).await;
    assert_eq!(cluster.try_write(sample(1), None).await.unwrap_err().code, ErrorCode::ShardUnavailable);
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_is_rejoining_takes_writes_while_a_peer_serves() {
    let mut cluster = Cluster::new().await;
    cluster.write(1).await;
    cluster.await_collection_of_parts().await;
    cluster.kill(1);
    cluster.hold(1, 2..=3, Service::Copy);
    cluster.start(1, MemoryDisk::default());
    cluster.kill(2);
    sleep(Duration::from_secs(10)).await;
    cluster.write(3).await;
    cluster.release(1, 2..=3, Service::Copy);
    cluster.check().await;
}

#[tokio::test(start_paused = true)]
async fn the_damaged_files_of_a_restored_shard_hold_up_no_purge_and_go_once_it_serves() {
    let mut cluster = Cluster::with(settings(), 3).await;
    cluster.create("other", 1, 3).await;
    write(&mut cluster, [upsert("a", SECRET), upsert("a", "later")]).await;
    cluster.await_collection_of_parts().await;
    let shard = cluster.shard(DocId::from("a").shard(2).0);
    let mut head = ChainLink::default();
    let mut archived = Vec::from_iter(cluster.history.iter().map(|(&number, write)| {
        head = ChainLink { number, chain: head.chain.then(number, write.digest()) };
        (head, write.clone())
    }));
    for (node, disk) in [1, 2, 3].map(|node| (node, cluster.kill(node))) {
        let (path, length) = disk.files().into_iter().find(|it| it.0.ends_with(".segment")).unwrap();
        disk.flip_bit(&path, length * 8 - 1);
        cluster.start(node, disk);
    }
    sleep(Duration::from_secs(10)).await;
    let (node, rest) = (cluster.node(1), archived.split_off(1));
    let [_, first] = node.replication.replicas.refill(shard, Snapshot(0), archived).await.unwrap().unwrap();
    let keeps = |disk: &MemoryDisk| disk.files().iter().any(|it| it.0.contains(".kept"));
    let coordinator = cluster.node(SPARE).replication.clone();
    coordinator.writer.write("other", Write::new(vec![Change::Purge("b".into())]), None).await.unwrap();
    sleep(Duration::from_secs(10)).await;
    assert_eq!(node.log.cluster_state().erasing(&cluster.collection("other")), [].into());
    assert!(keeps(&node.disk), "the archive may lack the second write");

    node.replication.replicas.refill(shard, first, rest).await.unwrap();
    cluster.check().await;
    purge(&mut cluster, ["a".into()]).await;
    await_erasure(&cluster).await;
    assert_eq!((holders(&cluster), disks(&cluster).iter().any(keeps)), (0, false));
}
