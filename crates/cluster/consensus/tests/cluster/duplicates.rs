//! A second process polls under the id of a running node, from another address.

use bytes::Bytes;
use tideline_model::NodeId;
use tokio::time::sleep;

use crate::A_WHILE;
use crate::harness::Cluster;

/// The first poll of a node 4 that has started at another address than its own, which is empty.
async fn poll_from_elsewhere() -> Bytes {
    let mut other = Cluster::new(3, 0);
    other.address = "elsewhere";
    other.record_calls();
    other.start(4);
    sleep(A_WHILE).await;
    other.crash(4);
    other.recorded_call_with("heard")
}

#[tokio::test(start_paused = true)]
async fn the_address_of_a_duplicate_is_forgotten_once_it_has_stopped() {
    let (poll, cluster) = (poll_from_elsewhere().await, Cluster::ready(3, 4, 0).await);
    cluster.cut_off(&[1]);
    sleep(A_WHILE).await;
    cluster.log(1).handle(NodeId(4), poll).await;
    assert_eq!(cluster.address_at(1, 4), "elsewhere");
    // Node 1 gets its leader back, but no poll from the real node 4.
    cluster.break_link(1, 4);
    cluster.cut_off(&[]);
    sleep(A_WHILE).await;
    assert_eq!(cluster.address_at(1, 4), "");
}

#[tokio::test(start_paused = true)]
async fn a_duplicate_does_not_take_the_place_of_a_node_that_still_polls() {
    for is_ahead in [false, true] {
        let (poll, cluster) = (poll_from_elsewhere().await, Cluster::ready(3, 4, 0).await);
        cluster.wait_for("node 4's address", |log| log.cluster_state().node(NodeId(4)).is_some()).await;
        if is_ahead {
            cluster.cut_off(&[1]);
            sleep(A_WHILE).await;
            cluster.create(4, "later").await.unwrap();
        }
        cluster.cut_off(&[1, 4]);
        sleep(A_WHILE).await;
        for _ in 0..50 {
            cluster.log(1).handle(NodeId(4), poll.clone()).await;
            assert_eq!(cluster.address_at(1, 4), "");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_has_yet_to_learn_of_a_node_takes_no_address_of_its_duplicate() {
    let (poll, mut cluster) = (poll_from_elsewhere().await, Cluster::ready(3, 3, 0).await);
    cluster.cut_off(&[1]);
    sleep(A_WHILE).await;
    cluster.start(4);
    sleep(A_WHILE).await;
    let knows_it = |node| cluster.log(node).cluster_state().node(NodeId(4)).is_some();
    assert!(knows_it(4) && !knows_it(1));
    cluster.cut_off(&[1, 4]);
    sleep(A_WHILE).await;
    for _ in 0..50 {
        cluster.log(1).handle(NodeId(4), poll.clone()).await;
        assert_eq!(cluster.known_address_at(1, 4).unwrap_or_default(), "");
    }
}
