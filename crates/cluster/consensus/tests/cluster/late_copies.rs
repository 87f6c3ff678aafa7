//! Copies of a command that reach the log after their sender has been answered.

use std::time::Duration;

use tideline_model::{CollectionId, Error, ErrorCode, Version};
use tideline_state::Command;
use tokio::time::sleep;

use crate::harness::Cluster;

const DELAYS: [Duration; 2] = [Duration::ZERO, Duration::from_millis(1500)];

/// Has a drop refused under a hold while its first try is held up by `delay`, releases the hold, and repeats each try.
/// Returns the refusal, and whether the collection has survived.
async fn drop_under_a_hold(version: Version, delay: Duration) -> (ErrorCode, bool) {
    let cluster = Cluster::ready(3, 3, 0).await;
    let leader = cluster.log(cluster.leader());
    cluster.raise_version(version).await;
    let asked = cluster.leader() % 3 + 1;
    let collection = CollectionId(cluster.create(asked, "held").await.unwrap().0);
    let label = String::from("matter");
    let placed_at =
        leader.commit(Command::PlaceHold { collection, label: label.clone() }).await.unwrap().unwrap();

    cluster.record_calls();
    cluster.delay(asked, delay);
    let log = cluster.log(asked);
    let dropping = tokio::spawn(async move { log.commit(Command::DropCollection(collection)).await });
    sleep(Duration::from_micros(100)).await;
    cluster.delay(asked, Duration::ZERO);
    let refusal = Error::from(dropping.await.unwrap().unwrap().unwrap_err());
    leader.commit(Command::ReleaseHold { collection, label, placed_at }).await.unwrap().unwrap();
    cluster.repeat_calls_by(asked);
    sleep(Duration::from_secs(5)).await;
    let has_survived = leader.read_index().await.unwrap().collection("held").is_ok();
    cluster.log(asked).commit(Command::DropCollection(collection)).await.unwrap().expect("a new request");
    (refusal.code, has_survived)
}

#[tokio::test(start_paused = true)]
async fn a_refusal_is_final() {
    for delay in DELAYS {
        assert_eq!(drop_under_a_hold(Version::V4, delay).await, (ErrorCode::Conflict, true));
    }
}

#[tokio::test(start_paused = true)]
async fn before_version_4_a_refusal_that_a_copy_may_overturn_is_an_unknown_outcome() {
    for delay in DELAYS {
        assert_eq!(drop_under_a_hold(Version::V3, delay).await, (ErrorCode::OutcomeUnknown, false));
    }
}
