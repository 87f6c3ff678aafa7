//! Checks patches by a key whose filter tests an attribute that can itself be patched.

use futures::future::join_all;
use serde_json::{Value, json};

use super::{SEARCH, SecureCluster, WRITE};
use crate::support::eventually;

const PATCH: &str = "POST /v1/collections/cases/patch";

async fn ids_of(secure: &SecureCluster, key: &str, filter: Value) -> Vec<String> {
    let answer = secure.ok(key, SEARCH, json!({"filter": filter})).await;
    answer["hits"].as_array().unwrap().iter().map(|hit| hit["id"].as_str().unwrap().to_owned()).collect()
}

fn moving(id: &str, matter: &str) -> Value {
    json!({"patch": [{"id": id, "set": {"matter": matter}}]})
}

#[tokio::test]
async fn a_patch_neither_reaches_past_the_filter_nor_moves_a_document_out_of_it() {
    let secure = SecureCluster::start(3).await;
    let key = secure.key("k", json!({"role": "write", "filter": {"in": {"matter": ["m1", "m3"]}}})).await;
    let hidden = secure.send(&key, WRITE, moving("b", "m1")).await;
    let absent = secure.send(&key, WRITE, moving("z", "m1")).await;
    assert_eq!(hidden.status, 404);
    assert_eq!(hidden.body.to_string(), absent.body.to_string().replace('z', "b"));
    let everything = json!({"and": []});
    for (route, body) in [
        (WRITE, moving("a", "m2")),
        (WRITE, json!({"patch": [{"id": "a", "unset": ["matter"]}]})),
        (PATCH, json!({"filter": everything, "set": {"matter": "m2"}})),
    ] {
        assert_eq!(secure.send(&key, route, body.clone()).await.status, 403, "{body}");
    }
    let patched = secure.ok(&key, PATCH, json!({"filter": everything, "set": {"matter": "m3"}})).await;
    assert_eq!(patched["count"], 1);
    assert_eq!(ids_of(&secure, &secure.root, json!({"eq": {"matter": "m3"}})).await, ["a"]);

    // Another key's patches swap which of the two documents passes the filter. The old snapshot
    // would show the key its old document, and so is refused.
    secure.ok(&secure.root, WRITE, moving("a", "m2")).await;
    secure.ok(&secure.root, WRITE, moving("b", "m1")).await;
    assert_eq!(ids_of(&secure, &key, Value::Null).await, ["b"]);
    let fetch = async |path: String| {
        secure.send(&key, &format!("GET /v1/collections/cases/documents/{path}"), json!({})).await.status
    };
    assert_eq!(
        (fetch("a".into()).await, fetch(format!("a?snapshot={}", patched["snapshot"])).await),
        (404, 403)
    );
    let stale = json!({"filter": everything, "snapshot": patched["snapshot"], "set": {"matter": "m1"}});
    assert_eq!(secure.send(&key, PATCH, stale).await.status, 403);
    assert_eq!(secure.send(&key, WRITE, json!({"delete": ["a"]})).await.status, 403);
}

/// Every key sees the document as unclaimed, so only the check in the replicated state can stop the
/// later ones from taking it too.
#[tokio::test]
async fn of_keys_that_race_to_claim_a_document_exactly_one_gets_it() {
    let secure = SecureCluster::start(3).await;
    let matters = ["m1", "m2", "m3"];
    let key =
        |matter| secure.key(matter, json!({"role": "write", "filter": {"in": {"matter": [matter, "free"]}}}));
    let keys = join_all(matters.map(key)).await;
    for round in 0..20 {
        secure.ok(&secure.root, WRITE, moving("a", "free")).await;
        let claim = async |node: usize| {
            let mut write = moving("a", matters[node]);
            write["idempotency_key"] = json!(round.to_string());
            let settled = || async {
                Some(secure.send_to(node, &keys[node], WRITE, &write).await.status).filter(|&it| it < 429)
            };
            eventually("a verdict", settled).await
        };
        let statuses = join_all([0, 1, 2].map(claim)).await;
        assert_eq!(
            statuses.iter().filter(|&&status| status == 200).count(),
            1,
            "round {round}: {statuses:?}"
        );
    }
}
