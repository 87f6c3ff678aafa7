//! New collections while nodes are being drained.

use tideline_model::ErrorCode;
use tideline_state::{CollectionSpec, Origin};

use crate::cluster::{CASES, Cluster, SHARDS};

#[tokio::test(start_paused = true)]
async fn a_drain_delays_a_new_collection_but_costs_it_no_replica() {
    let cluster = Cluster::start(1, 3).await;
    let (node, schema) = (&cluster.nodes[0], cluster.adversary.schema());
    let create = async |name: &str, replicas| {
        let spec =
            CollectionSpec { name: name.into(), schema: schema.clone(), shards: Some(SHARDS), replicas };
        node.create_collection(spec).await.map(|collection| collection.replicas).map_err(|error| error.code)
    };
    let name = node.log.cluster_state().nodes().last().unwrap().spec.name.clone();
    node.drain_node(&name, true).await.unwrap();
    assert_eq!(create("a", None).await, Err(ErrorCode::NoQuorum));
    assert_eq!(create("a", Some(3)).await, Err(ErrorCode::NoQuorum));
    assert_eq!(create("a", Some(4)).await, Err(ErrorCode::InvalidRequest));
    assert_eq!(create("b", Some(2)).await, Ok(2));
    assert_eq!(create(CASES, Some(3)).await, Ok(3), "it exists already");
    let spec = CollectionSpec { name: "c".into(), schema: schema.clone(), shards: None, replicas: None };
    let (created, last_write, through, chain, signers, holds) = Default::default();
    let restore = node.begin_restore(spec, Origin { created, last_write, through, chain, signers, holds });
    assert_eq!(restore.await.err().map(|error| error.code), Some(ErrorCode::NoQuorum));
    node.drain_node(&name, false).await.unwrap();
    assert_eq!(create("a", None).await, Ok(3));
}
