//! Writes give way to the ids that another has reserved.

use std::time::Duration;

use tideline_model::{Change, DocId, Write};
use tideline_replication::{ReservedIds, Settings};
use tideline_state::IdHashes;
use tokio::time::{Instant, sleep};

use crate::harness::Cluster;

async fn reserve(cluster: &Cluster, id: &str) -> ReservedIds {
    let (mut reserved, ids) = (ReservedIds::default(), IdHashes::of_all([DocId::from(id)].iter()));
    reserved.renew(&cluster.node(1).log, cluster.collection("cases").id, ids).await;
    assert!(reserved.is_in_force());
    cluster.node(2).log.read_index().await.unwrap();
    reserved
}

/// The clock is simulated.
async fn seconds_to_give_way(cluster: &Cluster, id: &str) -> u64 {
    let (began, write) = (Instant::now(), Write::new(vec![Change::Delete(id.into())]));
    cluster.node(2).replication.reservations.give_way("cases", write).await;
    began.elapsed().as_secs()
}

#[tokio::test(start_paused = true)]
async fn a_write_waits_until_its_id_is_released() {
    let cluster = Cluster::with(Settings::small(), 3).await;
    let reserved = reserve(&cluster, "a").await;
    let release = async {
        sleep(Duration::from_secs(3)).await;
        drop(reserved);
    };
    assert_eq!(tokio::join!(seconds_to_give_way(&cluster, "a"), release).0, 3);
}

#[tokio::test(start_paused = true)]
async fn a_reservation_whose_node_has_died_delays_only_its_own_ids_and_only_once() {
    let cluster = Cluster::with(Settings::small(), 3).await;
    let _reserved = reserve(&cluster, "a").await;
    cluster.kill(1);
    for (id, seconds) in [("b", 0), ("a", 10), ("a", 0)] {
        assert_eq!(seconds_to_give_way(&cluster, id).await, seconds);
    }
}
