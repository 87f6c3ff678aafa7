//! Checks that a process without the cluster's certificate can deliver neither calls, such as
//! votes, nor frames, such as cutoffs and candidates.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use serde_json::json;
use tideline_consensus::message::{Followed, LeaderRequest, LogRequest};
use tideline_consensus::recovery::RecoveryRequest;
use tideline_launcher::NodeFile;
use tideline_model::{NodeId, Snapshot};
use tideline_protocol::{AttemptId, Frame, Order};
use tideline_routing::Router;
use tideline_runtime::Env;
use tideline_state::Command;
use tideline_transport::tls::{Authority, Credentials};
use tideline_transport::{Handler, Network, Service, TlsNetwork, decode, encode};
use tokio::sync::mpsc;

use super::{SEARCH, SecureCluster};
use crate::support::eventually;

const TIMEOUT: Duration = Duration::from_secs(60);

/// Forwards the attempt number of each reply that it receives.
struct Listener(mpsc::UnboundedSender<u32>);

#[async_trait]
impl Handler for Listener {
    async fn call(self: Arc<Self>, _: NodeId, _: Service, _: Bytes) -> Option<Bytes> {
        None
    }

    fn frame(&self, _: NodeId, frame: Bytes) {
        if let Some(Frame::Reply(attempt, _)) = decode(&frame) {
            self.0.send(attempt.number).ok();
        }
    }

    fn link_lost(&self, _: NodeId) {}
}

/// Claims to be n3, and sends n1 a frame that it would answer and a call to each service. Returns
/// how many of the calls were answered.
async fn impersonate_n3(network: &TlsNetwork, n1: &NodeFile, number: u32) -> usize {
    network.introduce(n1.node.id, &n1.node.peer_address);
    network
        .send(n1.node.id, encode(&Frame::Order(AttemptId { number, ..AttemptId::default() }, Order::Probe)));
    // The calls are a recovering voter's survey, a request for a part of a write, and a
    // cancellation.
    let calls = [
        (Service::Log, encode(&LogRequest::Recover(RecoveryRequest::Survey))),
        (Service::Replication, encode(&json!({"Part": vec![0u8; 32]}))),
        (Service::Search, encode(&json!({"Cancel": {"request_id": "r"}}))),
    ];
    let mut answered = 0;
    for (service, request) in calls {
        answered += usize::from(network.call(n1.node.id, service, request, TIMEOUT).await.is_ok());
    }
    answered
}

#[tokio::test]
async fn a_process_without_the_clusters_certificate_is_heard_by_no_node() {
    let mut secure = SecureCluster::start(3).await;
    secure.cluster.kill(2);
    let path = |name: &str| secure.folder.path().join(name);
    let [n1, n3] = ["n1/node.toml", "n3/node.toml"].map(|name| NodeFile::load(&path(name)).unwrap());
    let (sender, mut replies) = mpsc::unbounded_channel();
    let start = async |address: &str, credentials| {
        let network = TlsNetwork::bind(n3.node.id, address, credentials).await.unwrap();
        network.serve(Arc::new(Listener(sender.clone())), u64::MAX).unwrap();
        network
    };
    // This listens at n3's address, so it would receive n1's answer to any frame that was sent in
    // n3's name.
    let genuine = start(&n3.peer_listen, n3.credentials().unwrap()).await;

    let read = |name| fs::read_to_string(path(name)).unwrap();
    let with = |certificate, key| Credentials { authority: read("authority.pem"), certificate, key };
    let foreign = Authority::generate().unwrap().issue(n3.node.id).unwrap();
    for credentials in [
        with(foreign.certificate, foreign.key),
        with(read("n3/https.pem"), read("n3/https.key")),
        with(read("n2/node.pem"), read("n2/node.key")),
    ] {
        assert_eq!(impersonate_n3(&*start("127.0.0.1:0", credentials).await, &n1, 666).await, 0);
    }

    let replies = tokio::sync::Mutex::new(&mut replies);
    let heard = || async {
        assert_eq!(impersonate_n3(&genuine, &n1, 1).await, 3);
        replies.lock().await.try_recv().ok()
    };
    assert_eq!(eventually("a reply to the genuine frame", heard).await, 1);
    secure.ok(&secure.root, SEARCH, json!({})).await;
    let mut replies = replies.lock().await;
    assert!(std::iter::from_fn(|| replies.try_recv().ok()).all(|number| number != 666));
}

#[tokio::test]
async fn the_certificate_of_a_removed_node_gets_no_vote_while_there_is_no_leader() {
    let mut secure = SecureCluster::start(4).await;
    for name in ["cases", "other"] {
        secure.ok(&secure.root, &format!("DELETE /v1/collections/{name}"), json!({})).await;
    }
    secure.cluster.kill(3);
    secure.ok(&secure.root, "DELETE /v1/cluster/nodes/n4", json!({})).await;
    [1, 2].into_iter().for_each(|voter| secure.cluster.kill(voter));
    let [n1, n4] =
        ["n1/node.toml", "n4/node.toml"].map(|it| NodeFile::load(&secure.folder.path().join(it)).unwrap());
    let network = TlsNetwork::bind(n4.node.id, &n4.peer_listen, n4.credentials().unwrap()).await.unwrap();
    network.serve(Arc::new(Listener(mpsc::unbounded_channel().0)), u64::MAX).unwrap();
    let to = n1.node.id;
    network.introduce(to, &n1.node.peer_address);
    let router = Router::new(Env::real(secure.folder.path()).unwrap(), network.clone(), usize::MAX);
    let ask = async |request: &LogRequest| {
        let direct = network.call(to, Service::Log, encode(request), TIMEOUT).await.ok();
        direct.or(router.call_via(to, to, Service::Log, encode(request), TIMEOUT).await)
    };

    let leader = json!({"term": 1u64 << 40, "node_id": n4.node.id});
    let vote = json!({
        "vote": {"leader_id": leader, "committed": false},
        "last_log_id": {"leader_id": leader, "index": 1_000_000},
    });
    let vote = serde_json::from_value(json!({"Raft": {"Vote": vote}})).unwrap();
    // The leader is missed after three seconds, and its lease may refuse further requests.
    for _ in 0..300 {
        assert!(ask(&vote).await.is_none(), "a removed node's call for votes was heard");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }

    let has_marked = || async {
        let mark = std::fs::read(secure.folder.path().join("n1/marks/seen")).ok()?;
        mark.windows(7).any(|it| it == b"removed").then_some(())
    };
    eventually("the mark", has_marked).await;
    // A node that has just started has no cluster state.
    secure.cluster.kill(0);
    secure.cluster.restart(0).unwrap();
    let survey = serde_json::from_value(json!({"Recover": "Survey"})).unwrap();
    eventually("the restart", || ask(&survey)).await;
    let excuse = LogRequest::GoOnWithout(Default::default());
    assert!(ask(&excuse).await.is_none());

    // Nor has a relay with new disks heard of the removal.
    let home = secure.folder.path().join("n2");
    ["data", "marks"].into_iter().for_each(|it| std::fs::remove_dir_all(home.join(it)).unwrap());
    secure.cluster.restart(1).unwrap();
    let n2 = NodeFile::load(&home.join("node.toml")).unwrap().node;
    network.introduce(n2.id, &n2.peer_address);
    let relay = |request| router.call_via(n2.id, to, Service::Log, encode(request), TIMEOUT);
    eventually("the relay", || relay(&survey)).await;
    assert!(relay(&excuse).await.is_none());
}

#[tokio::test]
async fn the_certificate_of_a_removed_node_gets_nothing_of_the_log() {
    let mut secure = SecureCluster::start(4).await;
    for name in ["cases", "other"] {
        secure.ok(&secure.root, &format!("DELETE /v1/collections/{name}"), json!({})).await;
    }
    secure.cluster.kill(3);
    let load = |name: &str| NodeFile::load(&secure.folder.path().join(name)).unwrap();
    let [n1, n4] = ["n1/node.toml", "n4/node.toml"].map(load);
    let (sender, replies) = mpsc::unbounded_channel();
    let (to, replies) = (n1.node.id, std::sync::Mutex::new(replies));
    let network = TlsNetwork::bind(n4.node.id, &n4.peer_listen, n4.credentials().unwrap()).await.unwrap();
    network.serve(Arc::new(Listener(sender)), u64::MAX).unwrap();
    network.introduce(to, &n1.node.peer_address);
    let router = Router::new(Env::real(secure.folder.path()).unwrap(), network.clone(), usize::MAX);
    let commit = LogRequest::Lead {
        request: LeaderRequest::Commit(vec![Command::Tick(0).into()]),
        position: Snapshot(0),
    };
    let position = Snapshot(0);
    let follow: LogRequest = serde_json::from_value(json!({"Follow": {"position": 0, "heard": []}})).unwrap();
    let calls = [
        (Service::Log, encode(&LogRequest::Pull(position))),
        (Service::Log, encode(&json!({"CatchUp": {"position": 0}}))),
        (Service::Log, encode(&LogRequest::Lead { request: LeaderRequest::Read, position })),
        (Service::Log, encode(&LogRequest::Relay { request: LeaderRequest::Read, position })),
        (Service::Log, encode(&commit)),
        (Service::Replication, encode(&json!({"Part": vec![0u8; 32]}))),
        (Service::Copy, encode(&json!({"Part": vec![0u8; 32]}))),
        (Service::Search, encode(&json!({"Cancel": {"request_id": "r"}}))),
    ];
    // For each call, whether it is answered directly, and whether it is as a relayed one.
    let answered = async |number| {
        network.send(to, encode(&Frame::Order(AttemptId { number, ..AttemptId::default() }, Order::Probe)));
        let mut answered = Vec::new();
        for (service, request) in calls.clone() {
            let direct = network.call(to, service, request.clone(), TIMEOUT).await;
            answered
                .push([direct.is_ok(), router.call_via(to, to, service, request, TIMEOUT).await.is_some()]);
        }
        answered
    };
    let is_heard =
        || async { (answered(1).await == [[true; 2]; 8]).then(|| replies.lock().unwrap().try_recv().ok())? };
    eventually("answers to a member", is_heard).await;

    secure.ok(&secure.root, "DELETE /v1/cluster/nodes/n4", json!({})).await;
    // The second frame is sent once n1 surely knows of the removal.
    for number in [1, 666] {
        eventually("refusals", || async { (answered(number).await == [[false; 2]; 8]).then_some(()) }).await;
    }
    assert!(std::iter::from_fn(|| replies.lock().unwrap().try_recv().ok()).all(|number| number != 666));
    let poll = || async { decode(&network.call(to, Service::Log, encode(&follow), TIMEOUT).await.ok()?) };
    let Followed { update, announcement, .. } = eventually("the dismissal", poll).await;
    assert!(update.is_none() && announcement.is_none());
    assert!(router.call_via(to, to, Service::Log, encode(&follow), TIMEOUT).await.is_none());
}
