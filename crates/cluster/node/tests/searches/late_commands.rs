//! Requests that have passed their checks, are taken back through another node, and only then reach the log.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tideline_model::{
    AccessFilter, AccessRole, Change, Dated, Error, ErrorCode, Filter, Grant, NodeId, Result, Sent, Value,
    Write,
};
use tideline_node::{Layout, Node, WriteTarget};
use tideline_state::Collection;
use tideline_transport::{Handler, Service};

use crate::cluster::{CASES, Call, Cluster, Delivery};

fn is_command_of(sender: NodeId, call: &Call) -> bool {
    call.from == sender && call.service == Service::Log && call.request.windows(7).any(|it| it == b"session")
}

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
            if !is_command_of(sender, call) {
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

    /// Likewise, but the command gets through while `request` still waits for it.
    async fn stall(
        &self,
        request: impl AsyncFnOnce(&Node) -> Result<()>,
        overtake: impl AsyncFnOnce(&Node),
    ) -> Result<()> {
        let node = |id: NodeId| &self.nodes[id.0 as usize - 1];
        let leader = self.nodes[0].log.leader().unwrap();
        let (sender, (held_up, mut was_held_up)) =
            (NodeId(leader.0 % 3 + 1), tokio::sync::watch::channel(()));
        self.decide_calls(move |call| match is_command_of(sender, call) {
            true => held_up.send(()).map_or(Delivery::Arrives, |()| Delivery::IsLost),
            false => Delivery::Arrives,
        });
        let overtaking = async move {
            was_held_up.changed().await.unwrap();
            overtake(node(leader)).await;
            drop(was_held_up);
        };
        futures::join!(request(node(sender)), overtaking).0
    }

    async fn date(&self) -> Sent {
        Sent::After(self.nodes[0].log.read_index().await.unwrap().position())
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

#[tokio::test(start_paused = true)]
async fn a_stalled_copy_of_a_placing_revives_no_hold() {
    let cluster = Cluster::with_shards(1, 3, 1, 3).await;
    let date = cluster.date().await;
    let place = async |node: &Node| node.place_hold_on(Dated(CASES, date), None, "trial".into()).await;
    let release = async |node: &Node| {
        place(node).await.unwrap();
        node.release_hold(CASES, "trial".into()).await.unwrap();
    };
    assert_eq!(cluster.stall(place, release).await.unwrap_err().code, ErrorCode::Overloaded);
    assert!(cluster.nodes[0].collection(CASES).await.unwrap().holds.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_stalled_drop_is_judged_by_the_purges_that_came_first() {
    let cluster = Cluster::with_shards(1, 3, 1, 3).await;
    let is_unpurged = |it: &Collection| match it.last_purge().0 {
        0 => Ok(()),
        _ => Err(Error::new(ErrorCode::Conflict, "it has had a purge")),
    };
    let drop = async |node: &Node| node.drop_collection_if(CASES, is_unpurged).await;
    let purge = async |node: &Node| {
        node.write(WriteTarget::new(CASES), Write::new(vec![Change::Purge("a".into())])).await.unwrap();
    };
    assert_eq!(cluster.stall(drop, purge).await.unwrap_err().code, ErrorCode::Conflict);
    cluster.nodes[0].drop_collection(CASES).await.expect("it is still there");
}

#[tokio::test(start_paused = true)]
async fn a_stalled_grant_is_judged_beside_the_grants_that_came_first() {
    let is = |attribute: &str| Filter::In {
        attribute: attribute.into(),
        values: [Value::Keyword("hot".into())].into(),
    };
    let confined =
        |role, filter| Grant { role, access_filter: AccessFilter::new(filter).ok(), ..Grant::EVERYTHING };
    let tagger = Grant { may_patch: ["tags".into()].into(), ..confined(AccessRole::Review, is("matter")) };
    let reader = confined(AccessRole::Read, is("tags"));
    for (stalled, first) in [(&tagger, &reader), (&reader, &tagger)] {
        let cluster = Cluster::with_shards(1, 3, 1, 3).await;
        let set = async |node: &Node, group: &str, grant: &Grant| {
            node.set_grant(group.to_owned(), Some(grant.clone())).await
        };
        let overtake = async |node: &Node| set(node, "first", first).await.unwrap();
        let outcome = cluster.stall(async |node| set(node, "stalled", stalled).await, overtake).await;
        assert_eq!(outcome.unwrap_err().code, ErrorCode::Conflict);
    }
}

#[tokio::test(start_paused = true)]
async fn grants_that_are_sent_together_all_succeed() {
    let cluster = Cluster::with_shards(1, 3, 1, 3).await;
    let nodes = cluster.nodes.iter().cycle().zip(0..48);
    let all = nodes.map(|(node, group)| node.set_grant(group.to_string(), Some(Grant::EVERYTHING)));
    futures::future::try_join_all(all).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_stalled_request_for_automatic_splits_does_not_follow_a_cancellation() {
    let cluster = Cluster::with_shards(1, 3, 1, 3).await;
    let (date, layout) = (cluster.date().await, Layout { shards: 1, is_automatic: true, scatters: false });
    let arrange = async |node: &Node| node.lay_out(Dated(CASES, date), layout).await.map(drop);
    let cancel = async |node: &Node| drop(node.cancel_split(CASES).await.unwrap());
    assert_eq!(cluster.stall(arrange, cancel).await.unwrap_err().code, ErrorCode::Overloaded);
    assert!(!cluster.nodes[0].collection(CASES).await.unwrap().is_automatic);
}
