//! A rolling upgrade, to a program that claims one version more than this one.

use std::sync::Arc;

use futures::future::join_all;
use tideline_consensus::Log;
use tideline_model::{ErrorCode, NodeId, Version, VersionRange};
use tideline_state::Command;
use tokio::time::sleep;

use crate::A_WHILE;
use crate::harness::Cluster;
use crate::rollbacks::MARKING;

const TODAY: Version = VersionRange::SUPPORTED.newest;
const NEXT: Version = Version(TODAY.0 + 1);

/// Restarts the node with a program that supports versions up to `newest`, and registers it as a replica would.
async fn install(cluster: &mut Cluster, node: u32, newest: Version) {
    cluster.crash(node);
    cluster.versions.newest = newest;
    cluster.start(node);
    cluster.wait_ready().await;
    let log = cluster.log(node);
    let node = NodeId(node);
    let replaces = log.read_index().await.unwrap().incarnation(node);
    log.commit(Command::Register { node, replaces, nonce: 0, supports: newest }).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_feature_is_refused_by_name_until_the_last_node_is_upgraded() {
    let mut cluster = Cluster::ready(3, 4, 0).await;
    for (node, older) in [(1, "n2, n3, n4"), (2, "n3, n4"), (3, "n4")] {
        install(&mut cluster, node, NEXT).await;
        cluster.create(node, node).await.unwrap();
        let refusal = cluster.log(1).require_version(NEXT, "sorting").await.unwrap_err();
        assert_eq!(refusal.code, ErrorCode::Conflict);
        assert_eq!(
            refusal.message,
            format!("sorting: needs cluster version {NEXT}: first upgrade or remove {older}")
        );
    }
    install(&mut cluster, 4, NEXT).await;
    cluster.log(1).require_version(NEXT, "sorting").await.unwrap();
    assert_eq!(cluster.log(4).read_index().await.unwrap().version(), NEXT);
}

#[tokio::test(start_paused = true)]
async fn a_node_may_go_back_until_something_new_has_been_used() {
    let mut cluster = Cluster::ready(3, 3, 0).await;
    for node in 1..=3 {
        install(&mut cluster, node, NEXT).await;
    }
    install(&mut cluster, 2, TODAY).await;
    assert!(cluster.log(1).commit(Command::RaiseVersion(NEXT)).await.unwrap().is_err());
    assert_eq!(cluster.log(2).read_index().await.unwrap().version(), VersionRange::SUPPORTED.oldest);
}

/// Starts a former leader beside voters of an earlier program. Their state remembers only each node's last start,
/// which it has missed, and the entries that it could not commit make its log seem to reach beyond those.
async fn former_leader_that_missed_every_start() -> (Cluster, u32) {
    let mut cluster = Cluster::ready(3, 3, 0).await;
    let register = async |log: Arc<Log>, nonce| {
        for node in (1..=3).map(NodeId) {
            let replaces = log.read_index().await.unwrap().incarnation(node);
            log.commit(Command::Register { node, replaces, nonce, supports: Version::V3 })
                .await
                .unwrap()
                .unwrap();
        }
    };
    let (former, other) = (cluster.leader(), cluster.leader() % 3 + 1);
    register(cluster.log(former), 1).await;
    cluster.cut_off(&[former]);
    join_all((0..10).map(|number| cluster.create(former, number))).await;
    cluster.crash(former);
    cluster.cut_off(&[]);
    sleep(MARKING).await;
    register(cluster.log(other), 2).await;
    cluster.hide_field("outlined_by");
    cluster.start(former);
    (cluster, former)
}

#[tokio::test(start_paused = true)]
async fn a_former_leader_is_not_told_to_empty_its_disk() {
    let (cluster, former) = former_leader_that_missed_every_start().await;
    sleep(A_WHILE).await;
    let reason = cluster.log(former).waiting_for();
    assert!(reason.as_ref().is_none_or(|it| it.contains("Empty no disk yet")), "{reason:?}");
}

/// A known issue: see the README.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "none of the nodes' last starts")]
async fn a_former_leader_that_missed_a_start_of_every_node_rejoins_voters_of_an_earlier_program() {
    former_leader_that_missed_every_start().await.0.expect_collections(0).await;
}
