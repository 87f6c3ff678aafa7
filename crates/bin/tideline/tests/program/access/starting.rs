//! Checks who may use a node that has started but has not yet heard from the log.

use std::fs;
use std::time::Duration;

use futures::future::join_all;
use serde_json::json;

use super::SecureCluster;
use crate::support::{cluster_of, eventually};

const FORCE_RECOVERY: &str = "POST /v1/cluster/force-recovery";

/// Restarts the third node while the other two are paused, and waits until it listens.
async fn restart_alone(secure: &mut SecureCluster) {
    secure.cluster.kill(2);
    secure.cluster.pause(0);
    secure.cluster.pause(1);
    secure.cluster.restart(2).unwrap();
    let url = format!("{}/livez", secure.cluster.nodes()[2].url);
    eventually("the node to listen", || async { secure.http.get(&url).send().await.ok() }).await;
}

#[tokio::test]
async fn a_node_without_its_root_key_is_closed_even_before_it_has_heard_from_the_log() {
    let mut secure = SecureCluster::start(3).await;
    secure.key("ada", json!({"role": "read"})).await;
    secure.ok(&secure.root, "PUT /v1/collections/cases/holds/x", json!({})).await;
    let home = secure.folder.path().join("n3");
    eventually("the mark", || async { home.join("marks/had-api-keys").exists().then_some(()) }).await;
    let config = fs::read_to_string(home.join("node.toml")).unwrap();
    let kept: String = config.split_inclusive('\n').filter(|line| !line.contains("_key_hash")).collect();
    fs::write(home.join("node.toml"), kept).unwrap();
    restart_alone(&mut secure).await;

    let requests = [
        "GET /v1/collections/cases/documents/a",
        "POST /v1/collections/cases/search",
        "DELETE /v1/collections/cases/holds/x",
        "GET /v1/cluster",
        FORCE_RECOVERY,
    ];
    let body = json!({});
    let knocks = join_all(requests.map(|request| secure.send_to(2, "", request, &body)));
    let wake = async {
        tokio::time::sleep(Duration::from_millis(300)).await;
        secure.cluster.resume(0);
        secure.cluster.resume(1);
    };
    for (raw, request) in tokio::join!(knocks, wake).0.iter().zip(requests) {
        assert!([401, 503].contains(&raw.status), "{request}: {}", raw.body);
    }
}

#[tokio::test]
async fn a_cluster_that_never_had_keys_can_be_seen_and_recovered_without_a_quorum() {
    let (_folder, mut cluster) = cluster_of(3).await;
    (0..3).for_each(|node| cluster.kill(node));
    cluster.restart(0).unwrap();
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    for request in ["GET /v1/cluster", "GET /metrics", FORCE_RECOVERY] {
        if request == FORCE_RECOVERY {
            // Two of three voters are no quorum after a restart, and are the fewest that a force goes on with.
            cluster.restart(1).unwrap();
            let second = cluster.client(1);
            eventually("the second node to listen", || async { second.live().await.ok() }).await;
        }
        let (method, path) = request.split_once(' ').unwrap();
        let url = format!("{}{path}", cluster.nodes()[0].url);
        let send = || async { http.request(method.parse().unwrap(), &url).send().await.ok() };
        assert_eq!(eventually("the node to listen", send).await.status(), 200, "{request}");
    }
    let [first, second] = [0, 1].map(|node| cluster.client(node));
    second.force_recovery().await.unwrap();
    eventually("the recovery", || async { first.collections().await.ok() }).await;
}

/// A wait for the log ends as `no_quorum` after some seconds, so `incomplete` shows that the deadline came first.
#[tokio::test]
async fn a_deadline_covers_the_wait_for_the_log() {
    let mut secure = SecureCluster::start(3).await;
    let key = secure.key("ada", json!({"role": "read"})).await;
    let receipt = secure.ok(&key, "POST /v1/collections/cases/search", json!({})).await["receipt"].clone();
    restart_alone(&mut secure).await;
    let requests = [
        ("POST /v1/collections/cases/search", json!({"timeout_ms": 50})),
        ("POST /v1/collections/cases/search", json!({"sentence": "a memo", "timeout_ms": 50})),
        ("POST /v1/collections/cases/terms", json!({"terms": ["memo"], "timeout_ms": 50})),
        ("POST /v1/rerun", json!({"receipt": receipt, "timeout_ms": 50})),
    ];
    for (request, body) in &requests {
        // A search whose key the node doesn't know yet has not been let in, and has no line in the audit log.
        for (key, code) in [(&key, "no_quorum"), (&secure.root, "incomplete")] {
            let raw = secure.send_to(2, key, request, body).await;
            assert_eq!(raw.body["error"]["code"], code, "{request} {body}");
            assert!(raw.body.to_string().contains("deadline"), "{}", raw.body);
        }
    }

    let large = json!({"text": " ".repeat(100_000), "timeout_ms": 50});
    let refusal = secure.send_to(2, &key, requests[0].0, &large).await.body;
    assert!(refusal.to_string().contains("can't check the API key"), "{refusal}");

    // A body that was looked into is still understood once the log answers.
    let body = json!({"text": "memo"});
    let search = secure.send_to(2, &key, requests[0].0, &body);
    let wake = async {
        tokio::time::sleep(Duration::from_millis(200)).await;
        secure.cluster.resume(0);
        secure.cluster.resume(1);
    };
    let (raw, ()) = tokio::join!(search, wake);
    assert!(raw.status == 200 || raw.body["error"]["retryable"] == true, "{}", raw.body);
}
