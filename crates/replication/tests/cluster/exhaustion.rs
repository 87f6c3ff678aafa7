//! Nodes that run short of something, and recover with no operator.

use std::time::Duration;

use tideline_model::{Change, Document, ErrorCode, Write};
use tideline_replication::Settings;
use tokio::time::sleep;

use crate::harness::{Cluster, SPARE, sample, until};

/// No test gets that far, so parts never expire by position.
fn with_lasting_parts() -> Settings {
    Settings { part_lifetime: 50_000, ..Settings::small() }
}

fn upsert(id: &str, text: String) -> Write {
    Write { changes: vec![Change::Upsert(Document { id: id.into(), text, ..Document::default() })] }
}

fn purge(id: &str) -> Write {
    Write { changes: vec![Change::Purge(id.into())] }
}

#[tokio::test(start_paused = true)]
async fn parts_of_repeated_and_refused_writes_go_although_nothing_else_is_written() {
    let mut cluster = Cluster::with(with_lasting_parts(), 3).await;
    for _ in 0..10 {
        cluster.try_write(sample(0), Some("a")).await.unwrap();
    }
    cluster.await_collection_of_parts().await;

    let disks = [2, 3].map(|node| (node, cluster.kill(node)));
    for _ in 0..10 {
        let refusal = cluster.try_write(sample(1), Some("b")).await.unwrap_err();
        assert_eq!(refusal.code, ErrorCode::ShardUnavailable);
    }
    sleep(Duration::from_millis(200)).await;
    assert!(cluster.node(1).replication.status().part_bytes > 0);
    cluster.await_collection_of_parts().await;

    disks.into_iter().for_each(|(node, disk)| cluster.start(node, disk));
    cluster.await_ready().await;
    cluster.try_write(sample(1), Some("b")).await.unwrap();
    cluster.check().await;
}

#[tokio::test(start_paused = true)]
async fn a_large_write_that_is_sent_again_is_not_stored_again() {
    let mut cluster = Cluster::with(with_lasting_parts(), 3).await;
    let write = upsert("large", "x ".repeat(600_000));
    let number = cluster.try_write(write.clone(), Some("a")).await;
    cluster.await_collection_of_parts().await;
    assert_eq!(cluster.try_write(write, Some("a")).await, number);
    assert!((1..=3).all(|node| cluster.node(node).replication.status().part_bytes == 0));
}

#[tokio::test(start_paused = true)]
async fn purges_get_no_other_write_refused() {
    // These clients never pause, so with small settings they would be refused for lag.
    let max_lag = Settings::default().max_lag;
    let mut cluster = Cluster::with(Settings { max_lag, ..with_lasting_parts() }, 3).await;
    cluster.create("other", 1, 3).await;
    let purgers = [1, 2, 3, SPARE].map(|node| {
        let replication = cluster.node(node).replication.clone();
        tokio::spawn(async move {
            for number in 0..100 {
                replication.write("other", purge(&format!("{node}-{number}")), None).await.unwrap();
            }
        })
    });
    while !purgers.iter().all(|purger| purger.is_finished()) {
        cluster.write(1).await;
    }
    for purger in purgers {
        purger.await.unwrap();
    }
    cluster.check().await;
}

#[tokio::test(start_paused = true)]
async fn an_abandoned_part_does_not_keep_what_is_purged() {
    let abandoned_part_grace = Duration::from_secs(3600);
    let mut cluster = Cluster::with(Settings { abandoned_part_grace, ..with_lasting_parts() }, 3).await;
    for _ in 0..2 {
        cluster.try_write(upsert("memo", "privileged".into()), Some("a")).await.unwrap();
    }
    cluster.try_write(purge("memo"), None).await.unwrap();
    until("the memo is erased", || cluster.collection("cases").erasing().is_empty()).await;
    cluster.await_collection_of_parts().await;
}
