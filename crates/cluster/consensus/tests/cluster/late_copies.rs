//! Copies of a command that reach the log after their sender has been answered.

use std::time::Duration;

use tideline_model::{CollectionId, Error, ErrorCode, NodeId};
use tideline_runtime::DiskFault;
use tideline_state::Command;
use tokio::time::{sleep, timeout};

use crate::A_WHILE;
use crate::harness::Cluster;

const DELAYS: [Duration; 2] = [Duration::ZERO, Duration::from_millis(1500)];

/// Has a drop refused under a hold while its first try is held up by `delay`, releases the hold, and repeats each try.
/// Returns the refusal, and whether the collection has survived.
async fn drop_under_a_hold(delay: Duration) -> (ErrorCode, bool) {
    let cluster = Cluster::ready(3, 3, 0).await;
    let leader = cluster.log(cluster.leader());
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
        assert_eq!(drop_under_a_hold(delay).await, (ErrorCode::Conflict, true));
    }
}

#[tokio::test(start_paused = true)]
async fn no_copy_of_an_acknowledged_drain_undoes_its_end() {
    for delay in DELAYS {
        let cluster = Cluster::ready(3, 3, 0).await;
        let leader = cluster.log(cluster.leader());
        let asked = cluster.leader() % 3 + 1;
        let node = NodeId(asked);

        cluster.record_calls();
        cluster.delay(asked, delay);
        let log = cluster.log(asked);
        let draining =
            tokio::spawn(async move { log.commit(Command::DrainNode { node, draining: true }).await });
        sleep(Duration::from_micros(100)).await;
        cluster.delay(asked, Duration::ZERO);
        draining.await.unwrap().unwrap().unwrap();
        leader.commit(Command::DrainNode { node, draining: false }).await.unwrap().unwrap();
        cluster.repeat_calls_by(asked);
        sleep(Duration::from_secs(5)).await;
        assert!(!leader.read_index().await.unwrap().node(node).unwrap().draining);
    }
}

/// Through another node it may: an unknown outcome sets no limit to when a command takes effect.
#[tokio::test(start_paused = true)]
async fn no_copy_of_an_unanswered_drain_undoes_an_end_that_was_sent_through_the_same_node() {
    for is_same in [true, false] {
        let cluster = Cluster::ready(3, 4, 0).await;
        let (leader, node) = (cluster.log(cluster.leader()), NodeId(4));
        cluster.record_calls();
        cluster.mute(Some(4));
        let error = cluster.log(4).commit(Command::DrainNode { node, draining: true }).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::OutcomeUnknown);
        let late = cluster.recorded_call_with("DrainNode");
        cluster.mute(None);
        cluster.wait_ready().await;

        let through = if is_same { cluster.log(4) } else { leader.clone() };
        through.commit(Command::DrainNode { node, draining: false }).await.unwrap().unwrap();
        leader.handle(node, late).await.unwrap();
        assert_eq!(leader.read_index().await.unwrap().node(node).unwrap().draining, !is_same);
    }
}

/// Has the lone voter, node 1, turn node 2's command away for lack of disk, and delivers a copy of it once there is
/// room again. Returns the refusal, and whether the copy has changed the collections.
async fn repeat_after_a_full_disk(drops: bool, restarts: bool) -> (ErrorCode, bool) {
    let mut cluster = Cluster::ready(1, 2, 0).await;
    let collection = CollectionId(cluster.create(2, "old").await.unwrap().0);
    cluster.disks[&1].set_fault(DiskFault::Full);
    cluster.create(1, "old").await.unwrap_err();

    cluster.record_calls();
    let refusal = match drops {
        true => cluster.log(2).commit(Command::DropCollection(collection)).await.unwrap_err(),
        false => cluster.create(2, "new").await.unwrap_err(),
    };
    cluster.disks[&1].set_fault(DiskFault::None);
    if restarts {
        cluster.crash(1);
        cluster.start(1);
    }
    sleep(Duration::from_secs(5)).await;
    cluster.wait_ready().await;
    cluster.repeat_calls_by(2);
    sleep(Duration::from_secs(5)).await;
    let collections = cluster.log(2).read_index().await.unwrap().collections().count();
    cluster.create(2, "newer").await.expect("a new request");
    (refusal.code, collections != 1)
}

#[tokio::test(start_paused = true)]
async fn a_refusal_before_the_log_is_final() {
    assert_eq!(repeat_after_a_full_disk(false, false).await, (ErrorCode::DiskFull, false));
}

#[tokio::test(start_paused = true)]
async fn a_drop_that_is_turned_away_before_the_log_never_takes_effect() {
    for restarts in [false, true] {
        assert_eq!(repeat_after_a_full_disk(true, restarts).await, (ErrorCode::DiskFull, false));
    }
}

#[tokio::test(start_paused = true)]
async fn a_refusal_before_the_log_outlasts_a_restart_of_the_leader() {
    let (refusal, has_changed) = repeat_after_a_full_disk(false, true).await;
    assert!(!has_changed, "the refused command took effect");
    assert_eq!(refusal, ErrorCode::DiskFull);
}

#[tokio::test(start_paused = true)]
async fn a_refusal_by_a_leader_that_names_no_process_is_an_unknown_outcome() {
    let cluster = Cluster::ready(1, 2, 0).await;
    cluster.hide_field("process");
    sleep(Duration::from_secs(2)).await;
    cluster.create(2, "old").await.unwrap();
    cluster.disks[&1].set_fault(DiskFault::Full);
    cluster.create(1, "doubtful").await.unwrap_err();
    assert_eq!(cluster.create(1, "new").await.unwrap_err().code, ErrorCode::DiskFull);
    assert_eq!(cluster.create(2, "new").await.unwrap_err().code, ErrorCode::OutcomeUnknown);
}

/// A sender that gets a reply from a state behind its own raises an alarm. So a leader must show that it is up to
/// date after the request has come, even if another copy has the outcome already.
#[tokio::test(start_paused = true)]
async fn a_copy_that_shares_an_older_entry_is_answered_only_by_a_confirmed_leader() {
    for is_cut_off in [false, true] {
        let cluster = Cluster::ready(3, 3, 0).await;
        let (leader, sender) = (cluster.leader(), cluster.leader() % 3 + 1);
        cluster.record_calls();
        cluster.create(sender, "cases").await.unwrap();
        let (log, call) = (cluster.log(leader), cluster.recorded_call_with("Commit"));
        let mut first = Box::pin(log.handle(NodeId(sender), call.clone()));
        assert!(futures::poll!(&mut first).is_pending());
        sleep(A_WHILE).await;
        cluster.cut_off(is_cut_off.then_some(leader).as_slice());
        let second = timeout(A_WHILE, log.handle(NodeId(sender), call));
        let (second, _) = tokio::join!(biased; second, first);
        let has_a_state =
            second.ok().flatten().is_some_and(|reply| reply.windows(4).any(|field| field == b"head"));
        assert_eq!(has_a_state, !is_cut_off);
    }
}
