//! What the log keeps for an absent replica has a budget, however many shards there are.

use std::time::Duration;

use tideline_model::{Change, Document, Write};
use tideline_replication::Settings;
use tideline_state::Backlog;
use tokio::time::sleep;

use crate::harness::{Cluster, SPARE, VOTER, until};

const ABSENT: u32 = 3;

/// No queue is cut for its own length.
fn settings() -> Settings {
    let ample = Backlog { writes: 10_000, bytes: 1 << 30 };
    Settings { keep_for_stragglers: ample, keep_for_copies: ample, ..Settings::small() }
}

fn queued_writes(cluster: &Cluster) -> usize {
    cluster.node(VOTER).log.cluster_state().shards().map(|(_, shard)| shard.pending.len()).sum()
}

/// Each write touches both shards.
async fn write_to(cluster: &Cluster, name: &str, writes: usize) {
    for _ in 0..writes {
        let write = crate::harness::sample(0);
        cluster.node(SPARE).replication.writer.write(name, write, None).await.unwrap();
        sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn all_queues_together_fit_the_smallest_node_and_idle_ones_give_way() {
    const BUDGET_WRITES: usize = 100;
    let cluster = Cluster::with(settings(), 3).await;
    // It holds no replica, but it has every queue.
    cluster.node(VOTER).env.memory.set_limit(BUDGET_WRITES as u64 * 1408 * 8);
    let names = ["a", "b", "c", "d"];
    for name in names {
        cluster.create(name, 2, 3).await;
    }
    sleep(Duration::from_secs(3)).await;
    let disk = cluster.kill(ABSENT);
    for name in names {
        write_to(&cluster, name, 70).await;
        sleep(Duration::from_secs(5)).await;
        let queued = queued_writes(&cluster);
        assert!((BUDGET_WRITES / 2..=BUDGET_WRITES).contains(&queued), "{queued} writes are queued");
        assert!(cluster.collection(name).shards[0].pending.len() >= BUDGET_WRITES / 16, "it got no share");
    }
    cluster.start(ABSENT, disk);
    cluster.await_ready().await;
    until("the replica has caught up", || queued_writes(&cluster) == 0).await;
}

#[tokio::test(start_paused = true)]
async fn the_parts_for_an_absent_replica_leave_the_disk_to_the_documents() {
    const DISK_BYTES: u64 = 4 << 20;
    let settings = Settings { reserve_bytes: 128 << 10, part_file_bytes: 32 << 10, ..settings() };
    let checkpoint_after = Backlog { writes: 3, bytes: 64 << 10 };
    let mut cluster = Cluster::with(Settings { checkpoint_after, ..settings }, 3).await;
    cluster.write(4).await;
    sleep(Duration::from_secs(3)).await;
    let disk = cluster.kill(ABSENT);
    for node in [1, 2] {
        cluster.node(node).disk.set_capacity(Some(DISK_BYTES));
    }
    // These texts take next to nothing once they are saved, and as parts they would fill the disk twice.
    for number in 0..2 * DISK_BYTES / 50_000 {
        let document =
            Document { id: number.to_string().into(), text: " ".repeat(50_000), ..Document::default() };
        cluster.try_write(Write::new(vec![Change::Upsert(document)]), None).await.unwrap();
        sleep(Duration::from_millis(200)).await;
    }
    cluster.start(ABSENT, disk);
    cluster.check().await;
}
