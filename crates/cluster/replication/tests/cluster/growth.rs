//! What fits without a split that begins by itself fits with it.

use std::time::Duration;

use tideline_model::{Change, Document, Result, Write};
use tideline_replication::Settings;
use tideline_state::{CollectionSpec, Command};
use tideline_transport::Service;
use tokio::time::sleep;

use crate::harness::{Cluster, SPARE, VOTER, until};

const NAME: &str = "growing";
const HOLDERS: [u32; 3] = [1, 2, 3];

async fn write(cluster: &Cluster, number: u64) -> Result<()> {
    let word = |place: u64| format!("{:x} ", (number << 16 | place).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let document =
        Document { id: number.to_string().into(), text: (0..100).map(word).collect(), ..Document::default() };
    cluster
        .node(SPARE)
        .replication
        .writer
        .write(NAME, Write::new(vec![Change::Upsert(document)]), None)
        .await?;
    sleep(Duration::from_millis(100)).await;
    Ok(())
}

/// A split has begun by itself, and its children can't be copied.
async fn with_growth_under_way() -> Cluster {
    let cluster = Cluster::with(Settings { reserve_bytes: 64 << 10, ..Settings::small() }, 3).await;
    let spec = CollectionSpec { name: NAME.into(), ..CollectionSpec::default() };
    let seen = cluster.node(VOTER).log.cluster_state().position();
    cluster.commit(Command::CreateCollection { spec, seen }).await;
    HOLDERS.into_iter().for_each(|node| cluster.hold(node, HOLDERS, Service::Copy));
    for number in 0..1000 {
        write(&cluster, number).await.unwrap();
        if cluster.collection(NAME).splitting_into().is_some() {
            return cluster;
        }
    }
    panic!("no split began");
}

#[tokio::test(start_paused = true)]
async fn a_split_gives_its_disk_to_the_writes_and_begins_again_once_there_is_room() {
    let cluster = with_growth_under_way().await;
    let shards = cluster.collection(NAME).shard_count();
    for disk in HOLDERS.map(|node| cluster.node(node).disk.clone()) {
        disk.set_capacity(Some(disk.used_bytes() + (1 << 20)));
    }
    for number in 1000.. {
        write(&cluster, number).await.expect("the split got a write refused");
        if cluster.collection(NAME).splitting_into().is_none() {
            break;
        }
    }
    sleep(Duration::from_secs(5)).await;
    write(&cluster, 0).await.unwrap();
    assert_eq!(cluster.collection(NAME).shard_count(), shards);
    for node in HOLDERS {
        cluster.node(node).disk.set_capacity(None);
        cluster.release(node, HOLDERS, Service::Copy);
    }
    until("it has been split", || cluster.collection(NAME).shard_count() > shards).await;
}

#[tokio::test(start_paused = true)]
async fn a_split_gives_its_memory_to_the_writes_and_waits_longer_after_each_try() {
    let cluster = with_growth_under_way().await;
    let memory = cluster.node(1).env.memory.clone();
    memory.set_limit(100 << 20);
    let mut pauses = Vec::new();
    for _ in 0..2 {
        let documents = memory.charge(71 << 20);
        until("it is given up", || cluster.collection(NAME).splitting_into().is_none()).await;
        drop(documents);
        let ended = tokio::time::Instant::now();
        until("it begins again", || cluster.collection(NAME).splitting_into().is_some()).await;
        pauses.push(ended.elapsed());
    }
    assert!(pauses[1] > pauses[0] * 3 / 2, "{pauses:?}");
}
