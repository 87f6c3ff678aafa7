//! Users behind a key, the key's weight, and the times in a profile.

use serde_json::{Value, json};

use super::audit::audit_of;
use super::{Guarded, SEARCH};

async fn search_as(guarded: &Guarded, key: &str, user: &[u8]) -> (u16, Value) {
    let url = format!("{}/v1/collections/cases/search", guarded.cluster.nodes()[0].url);
    let request = guarded.http.post(url).bearer_auth(key).header("Tideline-User", user);
    let response = request.json(&json!({"text": "memo", "profile": true})).send().await.unwrap();
    (response.status().as_u16(), response.json().await.unwrap())
}

#[tokio::test]
async fn a_user_is_in_the_audit_log_and_gains_nothing_by_a_name() {
    let guarded = Guarded::start(1).await;
    let key = guarded.key_for("m1").await;
    guarded.ok(&key, SEARCH, json!({})).await;
    for user in ["Zoë Müller", "root"] {
        let (status, answer) = search_as(&guarded, &key, user.as_bytes()).await;
        assert_eq!((status, answer["hits"].as_array().unwrap().len()), (200, 1));
        let line: Value = serde_json::from_str(audit_of(&guarded).lines().last().unwrap()).unwrap();
        assert_eq!([&line["key"], &line["user"]], ["m1", user]);
    }
    for user in [&[b'a'; 257][..], b"\xff"] {
        assert_eq!(search_as(&guarded, &key, user).await.1["error"]["code"], "invalid_request");
    }
}

#[tokio::test]
async fn a_key_keeps_its_weight() {
    let guarded = Guarded::start(1).await;
    let key = guarded.key("court", json!({"role": "read", "weight": 5})).await;
    assert_eq!(guarded.ok(&key, "GET /v1/whoami", json!({})).await["weight"], 5);
    let weightless =
        guarded.send(&guarded.root, "PUT /v1/keys/none", json!({"role": "read", "weight": 0})).await;
    assert_eq!(weightless.body["error"]["code"], "invalid_request");
}

#[tokio::test]
async fn a_profile_says_where_the_time_went() {
    let guarded = Guarded::start(1).await;
    let answer = guarded.ok(&guarded.root, SEARCH, json!({"text": "memo", "profile": true})).await;
    for phase in ["body", "snapshot", "scan", "network", "work", "cpu"] {
        assert!(answer["profile"]["ms"][phase].is_number(), "{phase} is not in {}", answer["profile"]);
    }
}
