//! Checks the users behind a key, a key's weight, and the times in a profile.

use serde_json::{Value, json};

use super::audit::audit_of;
use super::{SEARCH, SecureCluster};

async fn search_as(secure: &SecureCluster, key: &str, user: &[u8]) -> (u16, Value) {
    let url = format!("{}/v1/collections/cases/search", secure.cluster.nodes()[0].url);
    let request = secure.http.post(url).bearer_auth(key).header("Tideline-User", user);
    let response = request.json(&json!({"text": "memo", "profile": true})).send().await.unwrap();
    (response.status().as_u16(), response.json().await.unwrap())
}

#[tokio::test]
async fn a_user_is_in_the_audit_log_and_gains_nothing_by_a_name() {
    let secure = SecureCluster::start(1).await;
    let key = secure.key_for("m1").await;
    secure.ok(&key, SEARCH, json!({})).await;
    for user in ["Zoë Müller", "root"] {
        let (status, answer) = search_as(&secure, &key, user.as_bytes()).await;
        assert_eq!((status, answer["hits"].as_array().unwrap().len()), (200, 1));
        let line: Value = serde_json::from_str(audit_of(&secure).lines().last().unwrap()).unwrap();
        assert_eq!([&line["key"], &line["user"]], ["m1", user]);
    }
    for user in [&[b'a'; 257][..], b"\xff"] {
        assert_eq!(search_as(&secure, &key, user).await.1["error"]["code"], "invalid_request");
    }
}

#[tokio::test]
async fn a_key_keeps_its_weight() {
    let secure = SecureCluster::start(1).await;
    let key = secure.key("court", json!({"role": "read", "weight": 5})).await;
    assert_eq!(secure.ok(&key, "GET /v1/whoami", json!({})).await["weight"], 5);
    let weightless =
        secure.send(&secure.root, "PUT /v1/keys/none", json!({"role": "read", "weight": 0})).await;
    assert_eq!(weightless.body["error"]["code"], "invalid_request");
}

#[tokio::test]
async fn a_profile_says_where_the_time_went() {
    let secure = SecureCluster::start(1).await;
    let answer = secure.ok(&secure.root, SEARCH, json!({"text": "memo", "profile": true})).await;
    for phase in ["body", "snapshot", "scan", "network", "work", "cpu"] {
        assert!(answer["profile"]["ms"][phase].is_number(), "{phase} is not in {}", answer["profile"]);
    }
}
