//! A rolling upgrade, to a program that claims one version more than this one.

use tideline_model::{ErrorCode, NodeId, Version, VersionRange};
use tideline_state::Command;

use crate::harness::Cluster;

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
    assert_eq!(cluster.log(2).read_index().await.unwrap().version(), TODAY);
}

async fn force(cluster: &mut Cluster) {
    cluster.restart_on(1, cluster.disks[&1].copy());
    [2, 3].into_iter().for_each(|node| cluster.restart_on(node, Default::default()));
    cluster.expect_refusal(1..=3, "more voters").await;
    cluster.logs().iter().for_each(|log| log.force_recovery());
    cluster.expect_collections(0).await;
}

fn awaited(cluster: &Cluster) -> [bool; 2] {
    tideline_state::Safeguard::ALL.map(|it| cluster.log(2).awaits_confirmation(it))
}

/// The program that is forced supports versions up to `newest`.
async fn just_forced_at_version_5(newest: Version) -> Cluster {
    let mut cluster = Cluster::new(3, 0);
    cluster.versions = VersionRange { oldest: Version::V4, newest: Version::V5 };
    cluster.start_all(1..=3);
    cluster.wait_ready().await;
    cluster.versions.newest = newest;
    force(&mut cluster).await;
    cluster
}

async fn forced_at_version_5(newest: Version) -> Cluster {
    let mut cluster = just_forced_at_version_5(newest).await;
    // Real nodes register at once, and serve nothing before that.
    cluster.log(2).commit(Command::Tick(1)).await.unwrap().unwrap();
    cluster.log(2).read_index().await.unwrap();
    cluster.versions.newest = Version::V6;
    cluster
}

async fn raise_to_version_6(cluster: &Cluster) {
    for node in (1..=3).map(NodeId) {
        let start = Command::Register { node, replaces: None, nonce: 0, supports: Version::V6 };
        cluster.log(1).commit(start).await.unwrap().unwrap();
    }
    cluster.log(1).require_version(Version::V6, "this program").await.unwrap();
    tokio::time::sleep(crate::A_WHILE).await;
}

#[tokio::test(start_paused = true)]
async fn a_force_back_to_a_log_from_before_version_6_awaits_confirmation_before_any_command() {
    let cluster = just_forced_at_version_5(Version::V6).await;
    assert_eq!(awaited(&cluster), [true; 2]);
}

#[tokio::test(start_paused = true)]
async fn a_force_back_to_a_log_from_before_version_6_awaits_confirmation() {
    let cluster = forced_at_version_5(Version::V6).await;
    assert_eq!(awaited(&cluster), [true; 2]);
    raise_to_version_6(&cluster).await;
    assert!(awaited(&cluster) == [true; 2] && cluster.log(2).cluster_state().has_drawn());
}

#[tokio::test(start_paused = true)]
async fn only_a_force_after_the_upgrade_to_version_6_awaits_confirmation() {
    let mut cluster = forced_at_version_5(Version::V5).await;
    for node in 1..=3 {
        cluster.crash(node);
        cluster.start(node);
        cluster.wait_ready().await;
    }
    raise_to_version_6(&cluster).await;
    assert_eq!(awaited(&cluster), [false; 2]);
    force(&mut cluster).await;
    assert_eq!(awaited(&cluster), [true; 2]);
}

#[tokio::test(start_paused = true)]
async fn a_cluster_below_the_oldest_version_takes_no_command_until_all_its_nodes_have_registered() {
    let mut cluster = Cluster::new(3, 0);
    cluster.versions = VersionRange { oldest: Version::V4, newest: Version::V5 };
    cluster.start_all(1..=3);
    cluster.wait_ready().await;
    cluster.versions = VersionRange::SUPPORTED;
    for (node, older) in [(1, "n2, n3"), (2, "n3")] {
        install(&mut cluster, node, TODAY).await;
        let refusal = cluster.create(node, node).await.unwrap_err();
        assert_eq!(refusal.code, ErrorCode::NoQuorum);
        assert!(refusal.message.ends_with(&format!("first upgrade or remove {older}")), "{refusal}");
    }
    install(&mut cluster, 3, TODAY).await;
    cluster.log(3).require_version(TODAY, "this program").await.unwrap();
    cluster.create(1, 1).await.unwrap();
    cluster.expect_collections(1).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_just_started_asks_for_no_upgrade_of_one_that_has_never_registered() {
    let mut cluster = Cluster::ready(3, 4, 0).await;
    let state = cluster.log(1).read_index().await.unwrap();
    assert!(state.version() == TODAY && state.require_support_for(TODAY).is_err());
    cluster.crash(4);
    cluster.start(4);
    assert!(cluster.log(4).cluster_state().version() < TODAY);
    cluster.log(4).require_version(TODAY, "sorting").await.unwrap();
}
