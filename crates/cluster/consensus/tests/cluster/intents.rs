//! Drops and purges whose leader is cut off at any moment, and is then the only voter with a log.

use std::time::Duration;

use tideline_model::{CollectionId, Snapshot};
use tideline_state::{ClusterState, Command, Commit};
use tokio::time::sleep;

use crate::harness::Cluster;
use crate::others;

const A_WHILE: Duration = Duration::from_secs(5);

/// Returns whether the collection was whole when the other voters were asked for a hold, and whether it is after the force.
async fn destroy_and_force(purges: bool, cut_after: Duration) -> [bool; 2] {
    let mut cluster = Cluster::ready(3, 3, 0).await;
    let survivor = cluster.leader();
    let created = cluster.create(survivor, "cases").await.unwrap();
    let collection = CollectionId(created.0);
    let is_whole =
        |state: &ClusterState| state.collection_by_id(collection).is_ok_and(|it| it.last_write == created);
    let command = match purges {
        true => Command::Purge(Commit { collection, purges, expires: Snapshot(1000), ..Commit::default() }),
        false => Command::DropUnlessKept { collection, seen: created },
    };
    let log = cluster.log(survivor);
    tokio::spawn(async move { log.commit(command).await });
    sleep(cut_after).await;
    cluster.cut_off(&[survivor]);
    sleep(A_WHILE).await;

    let lost = others(3, survivor);
    let log = cluster.log(lost[0]);
    _ = log.commit(Command::PlaceHold { collection, label: "trial".into() }).await.unwrap();
    let was_whole = is_whole(&log.cluster_state());

    cluster.restart_on(survivor, cluster.disks[&survivor].copy());
    lost.into_iter().for_each(|node| cluster.restart_on(node, Default::default()));
    cluster.cut_off(&[]);
    cluster.expect_refusal(1..=3, "more voters").await;
    cluster.logs().iter().for_each(|log| log.force_recovery());
    cluster.wait_ready().await;
    sleep(A_WHILE).await;
    cluster.create(survivor, "later").await.unwrap();
    sleep(A_WHILE).await;
    [was_whole, is_whole(&cluster.log(survivor).cluster_state())]
}

#[tokio::test(start_paused = true)]
async fn a_force_destroys_nothing_that_the_lost_stretch_has_put_under_a_hold() {
    for purges in [false, true] {
        let mut outcomes = Vec::new();
        for cut_after_ms in 0..6 {
            outcomes.push(destroy_and_force(purges, Duration::from_millis(cut_after_ms)).await);
        }
        assert!(!outcomes.contains(&[true, false]), "{outcomes:?}");
        assert_eq!([outcomes[0], outcomes[5]], [[true; 2], [false; 2]]);
    }
}
