//! Writes that are far larger than the pieces in which nodes work.

use std::time::Duration;

use tideline_model::{Change, Document, Edit, ErrorCode, Patch, Snapshot, Write};
use tideline_replication::Settings;
use tideline_runtime::{Disk, DiskFault};
use tideline_state::Backlog;
use tideline_transport::Service;
use tokio::time::sleep;

use crate::harness::{Cluster, SPARE, until};

/// The writes stay in the queue, so that a node which lacks one needs its part.
async fn cluster() -> Cluster {
    let checkpoint_after = Backlog { writes: 1000, bytes: 1 << 30 };
    Cluster::with(
        Settings { checkpoint_age: Duration::from_secs(3600), checkpoint_after, ..Settings::small() },
        3,
    )
    .await
}

fn upsert(number: u32) -> Change {
    let text = format!("word{number} ").repeat(20);
    Change::Upsert(Document { id: format!("{number:04}").into(), text, ..Document::default() })
}

/// It has every kind of change, to ids that `upserts` has written.
fn mixed() -> Write {
    let change = |number: u32| match (number % 3, upsert(number).id().clone()) {
        (0, _) => upsert(number),
        (1, id) => Change::Delete(id),
        (_, id) => Change::Patch(Patch::new(id, Edit::new([].into()))),
    };
    Write::new((0..600).map(change).collect())
}

fn upserts() -> Write {
    Write::new((0..600).map(upsert).collect())
}

#[tokio::test(start_paused = true)]
async fn a_node_that_stops_at_any_step_of_fetching_large_writes_ends_with_all_of_them() {
    let mut cluster = cluster().await;
    cluster.write(1).await;
    let before = cluster.kill(1);
    for write in [upserts(), mixed()] {
        cluster.try_write(write, None).await.unwrap();
    }
    for steps in (0..220).step_by(3) {
        let disk = before.copy();
        disk.set_fault(DiskFault::StopAfter(steps));
        cluster.start(1, disk);
        sleep(Duration::from_secs(3)).await;
        cluster.start(1, cluster.kill(1));
        cluster.check().await;
        let names = cluster.node(1).disk.list("parts").unwrap();
        assert!(names.iter().all(|name| name.parse::<u64>().is_ok()), "{names:?}");
    }
    assert_eq!(cluster.copied_bytes(), 0, "it needed no copy of a checkpoint");
}

#[tokio::test(start_paused = true)]
async fn a_large_part_that_was_fetched_in_pieces_is_a_copy_that_others_can_recover_from() {
    let mut cluster = cluster().await;
    let disk = cluster.kill(1);
    cluster.try_write(upserts(), None).await.unwrap();
    // One of the two peers has only a damaged copy to offer.
    let damaged = &cluster.node(2).disk;
    let (path, length) = damaged.files().into_iter().max_by_key(|file| file.1).unwrap();
    damaged.flip_bit(&path, 8 * (length / 4));
    let calls = cluster.calls(1, Service::Replication);
    cluster.start(1, disk);
    cluster.check().await;
    assert!(cluster.calls(1, Service::Replication) - calls > 100, "it asked for pieces");

    let disks = [1, 2, 3].map(|node| cluster.kill(node));
    cluster.start(1, disks[0].clone());
    [2, 3].into_iter().for_each(|node| cluster.start(node, Default::default()));
    cluster.check().await;
}

#[tokio::test(start_paused = true)]
async fn history_comes_in_bounded_pages_that_add_up_to_the_writes() {
    let mut cluster = cluster().await;
    for write in [Write::new(vec![upsert(0)]), upserts(), mixed(), Write::new(vec![upsert(1)])] {
        cluster.try_write(write, None).await.unwrap();
    }
    let (node, last) = (cluster.node(SPARE), cluster.collection("cases").last_write);
    let (mut from, mut changes, mut pieces) = ((Snapshot(0), None), Vec::new(), 0);
    while from.0 < last {
        let page = node.replication.history.page_in_pieces("cases", from, last).await.unwrap();
        assert!(page.writes.iter().map(|(_, write)| write.total_bytes()).sum::<usize>() <= 8 * 4096);
        assert!(page.through_id.is_none() || page.writes.len() == 1);
        pieces += u32::from(page.through_id.is_some());
        from = (page.through, page.through_id);
        changes.extend(page.writes.into_iter().flat_map(|(_, write)| write.changes));
    }
    assert!(pieces > 4);
    assert!(changes.iter().eq(cluster.history.values().flat_map(|write| &write.changes)));

    let (&number, large) = cluster.history.iter().nth(1).unwrap();
    let whole = || node.replication.history.page("cases", Snapshot(number.0 - 1), last);
    assert!(whole().await.unwrap().writes == [(number, large.clone())]);
    until("the coordinator is idle", || node.env.memory.used_bytes() == 0).await;
    node.env.memory.set_limit(200 << 10);
    assert_eq!(whole().await.unwrap_err().code, ErrorCode::MemoryFull);
}
