//! Checks `explain` and the term report under a key's filter or scopes.

use serde_json::{Value, json};

use super::SecureCluster;

const EXPLAIN: &str = "POST /v1/collections/mail/explain";
const TERMS: &str = "POST /v1/collections/mail/terms";

/// The families f and g each have a member in m1 and one in m2.
async fn start() -> SecureCluster {
    let secure = SecureCluster::start(3).await;
    let attributes = json!({"matter": "keyword", "family": "keyword"});
    secure
        .ok(
            &secure.root,
            "PUT /v1/collections/mail",
            json!({"attributes": attributes, "cluster_by": "matter"}),
        )
        .await;
    let documents = [
        ("a", "bid", "m1", "f"),
        ("b", "bidder", "m2", "f"),
        ("c", "memo", "m1", "g"),
        ("d", "bid", "m2", "g"),
    ];
    let upsert = documents.map(|(id, text, matter, family)| {
        json!({"id": id, "text": text, "attributes": {"matter": matter, "family": family}})
    });
    secure.ok(&secure.root, "POST /v1/collections/mail/write", json!({"upsert": upsert})).await;
    secure
}

async fn rerun(secure: &SecureCluster, key: &str, answer: &Value) -> (u16, Value) {
    let raw = secure.send(key, "POST /v1/rerun", json!({"receipt": answer["receipt"]})).await;
    (raw.status, raw.body)
}

#[tokio::test]
async fn no_token_relative_or_value_beyond_the_key_shows() {
    let secure = start().await;
    let scoped = secure.key("scoped", json!({"role": "read", "scopes": ["m1"]})).await;
    for (key, scope) in [(secure.key_for("m1").await, json!(null)), (scoped.clone(), json!("m1"))] {
        let explained = secure.ok(&key, EXPLAIN, json!({"match": "bid*", "scope": scope})).await;
        assert_eq!(explained["expansions"], json!({"bid*": [{"token": "bid", "count": 1}]}));

        let asked =
            json!({"terms": ["bid*"], "families": "family", "split": {"by": "matter"}, "scope": scope});
        let report = secure.ok(&key, TERMS, asked).await;
        let one = json!({"hits": 1, "hits_with_families": 1, "unique_hits": 1});
        assert_eq!(report["split"], json!([{"value": "m1", "documents": 2, "terms": [one], "total": one}]));

        let related = json!({"related": {"by": "family", "to": {"match": "bidder"}}});
        let none = secure.ok(&key, TERMS, json!({"terms": ["bid"], "filter": related, "scope": scope})).await;
        assert_eq!(none["documents"], 0);
        for answer in [explained, report, none] {
            assert_eq!(rerun(&secure, &key, &answer).await, (200, answer));
        }

        // The second request has the key's filter, but in a place where it doesn't keep hidden
        // relatives out.
        let filtered = json!({"terms": ["bid"], "families": "family", "filter": {"eq": {"matter": "m1"}}});
        for (route, asked) in [(EXPLAIN, json!({"match": "bid*"})), (TERMS, filtered)] {
            let whole = secure.ok(&secure.root, route, asked).await;
            assert_eq!(rerun(&secure, &key, &whole).await.0, 403);
        }
    }
    assert_eq!(secure.send(&scoped, EXPLAIN, json!({"match": "bid*"})).await.status, 403);
    assert_eq!(secure.send(&scoped, TERMS, json!({"terms": ["bid"], "scope": "m2"})).await.status, 403);
}

#[tokio::test]
async fn a_report_reruns_after_the_purge_of_a_document_that_it_did_not_count() {
    let secure = start().await;
    let key = secure.key_for("m1").await;
    let explained = secure.ok(&key, EXPLAIN, json!({"match": "bid*"})).await;
    let report = secure.ok(&key, TERMS, json!({"terms": ["bid"], "families": "family"})).await;
    for (id, status) in [("b", 200), ("a", 410)] {
        secure.ok(&secure.root, "POST /v1/collections/mail/purge", json!({"ids": [id]})).await;
        for answer in [&explained, &report] {
            assert_eq!(rerun(&secure, &key, answer).await.0, status);
        }
    }
}

#[tokio::test]
async fn explain_refuses_a_purged_snapshot_even_if_it_has_nothing_to_count() {
    let secure = start().await;
    let explained = secure.ok(&secure.root, EXPLAIN, json!({"match": "bid"})).await;
    secure.ok(&secure.root, "POST /v1/collections/mail/purge", json!({"ids": ["a"]})).await;
    let again = json!({"match": "bid", "snapshot": explained["snapshot"]});
    assert_eq!(secure.send(&secure.root, EXPLAIN, again).await.status, 410);
    assert_eq!(rerun(&secure, &secure.root, &explained).await.0, 200);
}
