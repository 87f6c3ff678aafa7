//! New collections while nodes are being drained, and replicas that leave a busy node.

use std::sync::Arc;
use std::time::Duration;

use tideline_model::{ErrorCode, NodeId};
use tideline_node::Node;
use tideline_state::{CollectionSpec, Command, Origin};
use tokio::time::{Instant, sleep};

use crate::cluster::{CASES, Cluster, Delivery, SHARDS};

#[tokio::test(start_paused = true)]
async fn a_drain_delays_a_new_collection_but_costs_it_no_replica() {
    let cluster = Cluster::start(1, 3).await;
    let node = &cluster.nodes[0];
    let schema = cluster.adversary.schema();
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
    let restore = node.begin_restore(
        spec,
        Origin {
            created: Default::default(),
            last_write: Default::default(),
            through: Default::default(),
            chain: Default::default(),
            signers: Default::default(),
            holds: Default::default(),
            hold_scopes: Default::default(),
            lost: Default::default(),
            vague_through: None,
            added_at: Default::default(),
            names_changed_at: None,
            neighbours: Vec::new(),
            model_sketch: None,
            is_automatic: false,
        },
        Default::default(),
        None,
    );
    assert_eq!(restore.await.err().map(|error| error.code), Some(ErrorCode::NoQuorum));
    node.drain_node(&name, false).await.unwrap();
    assert_eq!(create("a", None).await, Ok(3));
}

#[tokio::test(start_paused = true)]
async fn a_drain_that_overtakes_a_creation_costs_it_no_replica() {
    let cluster = Cluster::start(1, 3).await;
    let node = &cluster.nodes[0];
    let cluster_state = node.log.read_index().await.unwrap();
    let drain = Command::DrainNode { node: cluster_state.nodes().last().unwrap().spec.id, draining: true };
    let spec = CollectionSpec { name: "a".into(), ..CollectionSpec::default() };
    // The creation reads the cluster's state before the drain is committed, and is itself committed after it.
    let (created, drained) = tokio::join!(biased; node.create_collection(spec), node.log.commit(drain));
    drained.unwrap().unwrap();
    assert_eq!(created.map(|it| it.replicas).map_err(|error| error.code), Err(ErrorCode::NoQuorum));
}

#[tokio::test(start_paused = true)]
async fn a_removal_ends_only_when_the_vote_has_gone_and_spares_the_last_voter() {
    let cluster = Cluster::start(1, 3).await;
    let node = &cluster.nodes[0];
    node.drop_collection(CASES).await.unwrap();
    for (name, voters_left) in [("n3", 2), ("n2", 1)] {
        node.remove_node(name).await.unwrap();
        assert_eq!(node.log.status().voters.len(), voters_left);
    }
    assert_eq!(node.remove_node("n1").await.unwrap_err().code, ErrorCode::Conflict);
}

#[tokio::test(start_paused = true)]
async fn a_removal_waits_for_a_vote_of_which_its_node_has_not_heard() {
    let cluster = Cluster::of(4, 1, 3).await;
    let [others @ .., asked] = &cluster.nodes[..] else { unreachable!() };
    let sees_vote = |node: &Arc<Node>| node.log.status().voters.contains(&NodeId(4));
    asked.drop_collection(CASES).await.unwrap();
    // A leader that is drained may hand over to n4, which would then know.
    let follower = if asked.log.status().leader == Some(NodeId(3)) { "n2" } else { "n3" };
    asked.drain_node(follower, true).await.unwrap();
    sleep(Duration::from_millis(500)).await;
    let heals_at = Instant::now() + Duration::from_secs(4);
    cluster.decide_calls(move |call| {
        let is_poll = call.from == NodeId(4) && call.request.windows(6).any(|it| it == b"Follow");
        if is_poll && Instant::now() < heals_at { Delivery::IsLost } else { Delivery::Arrives }
    });
    while !others.iter().all(sees_vote) && Instant::now() < heals_at {
        sleep(Duration::from_millis(10)).await;
    }
    assert!(others.iter().all(sees_vote) && !sees_vote(asked), "n4 should have a vote, and not know it");
    asked.remove_node("n4").await.unwrap();
    assert!(!others.iter().all(sees_vote), "n4 votes after its removal has ended");
}

#[tokio::test(start_paused = true)]
async fn a_repeated_removal_ends_only_when_the_vote_has_gone() {
    let cluster = Cluster::start(1, 3).await;
    let node = &cluster.nodes[0];
    node.drop_collection(CASES).await.unwrap();
    node.log.commit(Command::RemoveNode(NodeId(3))).await.unwrap().unwrap();
    assert_eq!(node.remove_node("n3").await.unwrap_err().code, ErrorCode::NotFound);
    assert!(!node.log.status().voters.contains(&NodeId(3)));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_no_member_sends_its_clients_to_another() {
    let cluster = Cluster::of(4, 1, 3).await;
    let [node, .., outsider] = &cluster.nodes[..] else { unreachable!() };
    node.drop_collection(CASES).await.unwrap();
    node.remove_node("n4").await.unwrap();
    node.rotate_signers().await.unwrap();
    assert!(outsider.log.read_index().await.unwrap_err().message.contains("has been removed"));
    assert!(outsider.signer.key().await.err().unwrap().code.is_retryable());
}

#[tokio::test(start_paused = true)]
async fn a_replica_leaves_a_node_that_searches_overload_and_stays_away() {
    let mut cluster = Cluster::with_shards(1, 4, 1, 3).await;
    let node = cluster.nodes[0].clone();
    let cases = node.collection(CASES).await.unwrap().id;
    let holders = || Vec::from_iter(node.log.cluster_state().replicas_by_node().into_keys().map(|it| it.0));
    assert_eq!(holders(), [1, 2, 3]);
    let share = Duration::from_millis(300) * tideline_replication::Settings::default().cores as u32;
    for _ in 0..100 {
        // The second stands for a collection that can't move.
        [cases, tideline_model::CollectionId(1)]
            .into_iter()
            .for_each(|id| node.replication.note_work(id, share));
        sleep(Duration::from_secs(1)).await;
    }
    assert_eq!(holders(), [2, 3, 4]);
    sleep(Duration::from_secs(100)).await;
    assert_eq!(holders(), [2, 3, 4]);
    cluster.check_many(3).await;
}
