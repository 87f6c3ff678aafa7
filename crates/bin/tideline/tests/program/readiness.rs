//! Checks what a rejoining node reports as its readiness. An operator relies on that to take the
//! next node down.

use std::time::Duration;

use tideline_api::ReplicaState::Serving;
use tideline_api::ShardBody;
use tideline_client::SearchOptions;
use tideline_corpus::Adversary;
use tideline_model::{ErrorCode, Ranking, Search};

use crate::support::{Record, cluster_of, eventually, with_retries};

/// The fourth node, which is not a voter.
const EMPTIED: usize = 3;

#[tokio::test]
async fn a_node_is_not_ready_while_one_replica_has_nobody_to_copy_from() {
    let (_folder, mut cluster) = cluster_of(4).await;
    let client = cluster.client(EMPTIED);
    let mut adversary = Adversary::new(23);
    let mut record = Record::create(&client, "cases", adversary.schema(), 8, 2).await;
    for _ in 0..30 {
        record.write(&client, &adversary.write()).await;
    }
    let me = cluster.nodes()[EMPTIED].name.clone();
    let shards = client.cluster().await.unwrap().shards;
    let holds = |shard: &ShardBody, node: &str| shard.replicas.iter().any(|replica| replica.node == node);
    let shard = shards.iter().find(|shard| holds(shard, &me)).unwrap();
    let peer = cluster.nodes().iter().position(|it| it.name != me && holds(shard, &it.name));

    cluster.kill(peer.unwrap());
    cluster.wipe(EMPTIED).unwrap();
    cluster.restart(EMPTIED).unwrap();
    eventually("the node to know its replicas", || async {
        let refusal = client.ready().await.expect_err("it is ready without its data").code();
        let replicas = client.cluster().await.ok()?.replicas;
        let is_stuck = replicas.iter().find(|replica| replica.shard == shard.shard)?.state != Serving;
        (is_stuck && refusal == Some(ErrorCode::ShardRejoining)).then_some(())
    })
    .await;
    let listing = Search::top(Search::MAX_K, Ranking::Listing);
    let options = SearchOptions { timeout: Some(Duration::from_secs(2)), ..SearchOptions::default() };
    assert!(client.search("cases", &listing, &options).await.unwrap_err().is_retryable());
    assert!(client.ready().await.is_err());

    cluster.restart(peer.unwrap()).unwrap();
    with_retries(|| client.ready()).await.unwrap();
    assert!(client.cluster().await.unwrap().replicas.iter().all(|replica| replica.state == Serving));
    cluster.kill(peer.unwrap());
    record.verify(&client, &listing).await;
}
