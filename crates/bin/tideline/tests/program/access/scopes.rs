//! Checks what a key with scopes can and can't reach.

use serde_json::{Value, json};

use super::{SecureCluster, document};

const SEARCH: &str = "POST /v1/collections/matters/search";
const WRITE: &str = "POST /v1/collections/matters/write";

/// Adds the collection `matters`, which has one document in each of m1, m2 and m3, and creates a
/// key for the first two.
async fn start() -> (SecureCluster, String) {
    let secure = SecureCluster::start(3).await;
    let settings = json!({"attributes": {"matter": "keyword"}, "cluster_by": "matter"});
    secure.ok(&secure.root, "PUT /v1/collections/matters", settings).await;
    let write = json!({"upsert": [document("a", "m1"), document("b", "m2"), document("c", "m3")]});
    secure.ok(&secure.root, WRITE, write).await;
    let key = secure.key("scoped", json!({"role": "write", "scopes": ["m1", "m2"]})).await;
    (secure, key)
}

#[tokio::test]
async fn a_search_must_name_one_of_the_scopes_and_then_tells_nothing_of_the_others() {
    let (secure, key) = start().await;
    let search = json!({"text": "memo m3", "scope": "m1"});
    let before = secure.ok(&key, SEARCH, search.clone()).await;
    assert_eq!(before["receipt"]["statistics"], json!({"documents": 1, "tokens": 4, "holding": [0, 1]}));
    secure.ok(&secure.root, WRITE, json!({"upsert": [document("d", "m3")]})).await;
    assert_eq!(secure.ok(&key, SEARCH, search).await["hits"], before["hits"]);

    let rerun = async |answer: &Value| {
        secure.send(&key, "POST /v1/rerun", json!({"receipt": answer["receipt"]})).await.status
    };
    assert_eq!(rerun(&before).await, 200);
    for search in [json!({}), json!({"scope": "m3"}), json!({"filter": {"eq": {"matter": "m1"}}})] {
        assert_eq!(secure.send(&key, SEARCH, search.clone()).await.status, 403, "{search}");
        assert_eq!(rerun(&secure.ok(&secure.root, SEARCH, search).await).await, 403);
    }
}

#[tokio::test]
async fn nothing_outside_the_scopes_can_be_fetched_or_changed() {
    let (secure, key) = start().await;
    for (request, status) in [
        ("GET /v1/collections/matters/documents/b", 200),
        ("GET /v1/collections/matters/documents/c", 404),
        ("GET /v1/collections/cases/documents/a", 403),
        ("GET /v1/cluster", 403),
    ] {
        assert_eq!(secure.send(&key, request, json!({})).await.status, status, "{request}");
    }
    for (write, status) in [
        (json!({"upsert": [document("d", "m3")]}), 403),
        (json!({"upsert": [document("c", "m1")]}), 403),
        (json!({"upsert": [{"id": "d"}]}), 403),
        (json!({"delete": ["c"]}), 403),
        (json!({"upsert": [document("a", "m2")], "delete": ["b"]}), 200),
    ] {
        assert_eq!(secure.send(&key, WRITE, write.clone()).await.status, status, "{write}");
    }
    for settings in [json!({"role": "admin", "scopes": ["m1"]}), json!({"role": "read", "scopes": []})] {
        assert_eq!(secure.send(&secure.root, "PUT /v1/keys/bad", settings).await.status, 400);
    }
}

#[tokio::test]
async fn a_patch_reaches_nothing_outside_the_scopes() {
    let (secure, key) = start().await;
    secure
        .ok(&secure.root, "PATCH /v1/collections/matters", json!({"attributes": {"tags": "keywords"}}))
        .await;
    let add = json!({"tags": ["hot"]});
    let by_filter = async |scope: Value| {
        let body = json!({"filter": {"and": []}, "scope": scope, "add": add});
        secure.send(&key, "POST /v1/collections/matters/patch", body).await
    };
    assert_eq!((by_filter(Value::Null).await.status, by_filter(json!("m3")).await.status), (403, 403));
    assert_eq!(by_filter(json!("m1")).await.body["count"], 1);
    for (id, status) in [("b", 200), ("c", 404)] {
        assert_eq!(secure.send(&key, WRITE, json!({"patch": [{"id": id, "add": add}]})).await.status, status);
    }
    let tagged = secure.ok(&secure.root, SEARCH, json!({"filter": {"eq": {"tags": "hot"}}})).await;
    assert_eq!(Vec::from_iter(tagged["hits"].as_array().unwrap().iter().map(|hit| &hit["id"])), ["a", "b"]);
}

#[tokio::test]
async fn a_key_with_a_filter_learns_nothing_of_a_scope_in_which_it_sees_nothing() {
    let (secure, _) = start().await;
    let key = secure.key("filtered", json!({"role": "read", "filter": {"eq": {"matter": "m1"}}})).await;
    let mut answers = Vec::new();
    for scope in ["m3", "unused"] {
        let answer = secure.ok(&key, SEARCH, json!({"text": "memo", "scope": scope})).await;
        assert_eq!(answer["receipt"]["statistics"], json!({"documents": 0, "tokens": 0, "holding": [0]}));
        answers.push(answer);
    }
    secure.ok(&secure.root, "POST /v1/collections/matters/purge", json!({"ids": ["c"]})).await;
    for answer in answers {
        assert_eq!(secure.ok(&key, "POST /v1/rerun", json!({"receipt": answer["receipt"]})).await, answer);
    }
}

#[tokio::test]
async fn fetching_does_not_tell_which_id_was_purged_from_another_scope() {
    let (secure, key) = start().await;
    let snapshot = secure.ok(&secure.root, SEARCH, json!({})).await["snapshot"].clone();
    let status = async |id: &str| {
        let request = format!("GET /v1/collections/matters/documents/{id}?snapshot={snapshot}");
        secure.send(&key, &request, json!({})).await.status
    };
    for (purged, without_document) in [("c", 404), ("b", 410)] {
        secure.ok(&secure.root, "POST /v1/collections/matters/purge", json!({"ids": [purged]})).await;
        for id in [purged, "c", "unused"] {
            assert_eq!(status(id).await, without_document, "{id} after the purge of {purged}");
        }
        assert_eq!(status("a").await, 200);
    }
}
