//! Requests that end with `outcome_unknown`, are taken back through another node, and only then reach the log.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tideline_model::{ErrorCode, Grant, NodeId, Result};
use tideline_node::Node;
use tideline_transport::{Handler, Service};

use crate::cluster::{CASES, Cluster, Delivery};

impl Cluster {
    /// Holds up the command of `request` until `take_back` has ended. Returns a node that has seen the result.
    async fn overtake<T>(
        &self,
        request: impl AsyncFnOnce(&Node) -> Result<T>,
        take_back: impl AsyncFnOnce(&Node),
    ) -> &Node {
        let node = |id: NodeId| &self.nodes[id.0 as usize - 1];
        let leader = self.nodes[0].log.leader().unwrap();
        let sender = NodeId(leader.0 % 3 + 1);
        let held_up = Arc::new(Mutex::new(Vec::new()));
        let calls = held_up.clone();
        self.decide_calls(move |call| {
            let has_ticket = call.request.windows(7).any(|it| it == b"session");
            if call.from != sender || call.service != Service::Log || !has_ticket {
                return Delivery::Arrives;
            }
            calls.lock().push((call.to, call.request.clone()));
            Delivery::IsLost
        });
        assert_eq!(request(node(sender)).await.err().unwrap().code, ErrorCode::OutcomeUnknown);
        take_back(node(leader)).await;
        let late = std::mem::take(&mut *held_up.lock());
        assert!(!late.is_empty());
        for (to, request) in late {
            node(to).clone().call(sender, Service::Log, request).await;
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
        node(leader)
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_release_does_not_lift_a_hold_that_was_placed_again() {
    let cluster = Cluster::with_shards(1, 3, 1, 3).await;
    let place = async |node: &Node| node.place_hold(CASES, "27-cv-1".into()).await.unwrap();
    let release = async |node: &Node| node.release_hold(CASES, "27-cv-1".into()).await;
    place(&cluster.nodes[0]).await;
    let node = cluster.overtake(release, place).await;
    assert_eq!(node.drop_collection(CASES).await.unwrap_err().code, ErrorCode::Conflict);
    release(node).await.unwrap();
    node.drop_collection(CASES).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_late_drop_does_not_take_a_collection_that_was_kept() {
    let cluster = Cluster::with_shards(1, 3, 1, 3).await;
    let keep = async |node: &Node| node.keep_collection(CASES).await.unwrap();
    let node = cluster.overtake(async |node| node.drop_collection(CASES).await, keep).await;
    node.drop_collection(CASES).await.expect("it is still there");
}

#[tokio::test(start_paused = true)]
async fn a_late_split_does_not_follow_its_cancellation() {
    let cluster = Cluster::with_shards(1, 3, 1, 3).await;
    let cancel = async |node: &Node| drop(node.cancel_split(CASES).await.unwrap());
    let node = cluster.overtake(async |node| node.split(CASES, 4).await, cancel).await;
    let cases = node.collection(CASES).await.unwrap();
    assert_eq!((cases.shard_count(), cases.splitting_into()), (1, None));
    assert_eq!(node.split(CASES, 2).await.unwrap().splitting_into(), Some(2));
}

#[tokio::test(start_paused = true)]
async fn a_late_first_grant_does_not_follow_its_revocation() {
    let cluster = Cluster::with_shards(1, 3, 1, 3).await;
    let grant = async |node: &Node| node.set_grant("staff".to_owned(), Some(Grant::EVERYTHING)).await;
    let revoke = async |node: &Node| {
        assert_eq!(node.set_grant("staff".to_owned(), None).await.unwrap_err().code, ErrorCode::NotFound);
    };
    let node = cluster.overtake(grant, revoke).await;
    assert_eq!(node.log.read_index().await.unwrap().group_grant("staff"), None);
    grant(node).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn cancellations_that_are_sent_together_all_succeed() {
    let cluster = Cluster::with_shards(1, 3, 1, 3).await;
    for is_splitting in [false, true] {
        if is_splitting {
            cluster.nodes[0].split(CASES, 2).await.unwrap();
        }
        let all = cluster.nodes.iter().cycle().take(48).map(|node| node.cancel_split(CASES));
        for cancelled in futures::future::join_all(all).await {
            assert_eq!(cancelled.unwrap().splitting_into(), None);
        }
    }
}
