//! Checks that `collapse`, `similar`, `_written` and batches keep to a key's filter and scopes.

use serde_json::{Value, json};

use super::SecureCluster;

const BATCH: &str = "POST /v1/collections/mail/searches";
const WRITE: &str = "POST /v1/collections/mail/write";

fn mail(id: &str, matter: &str, score: f64) -> Value {
    let passages = [0.0, score].map(|score| json!({"start": 0, "end": 0, "vector": [score]}));
    json!({"id": id, "passages": passages, "attributes": {"matter": matter, "thread": "shared"}})
}

#[tokio::test]
async fn a_hidden_document_leads_no_group_is_similar_to_nothing_and_shows_in_no_batch() {
    let secure = SecureCluster::start(1).await;
    let attributes = json!({"matter": "keyword", "thread": "keyword"});
    let settings =
        json!({"dimensions": 1, "metric": "dot", "attributes": attributes, "cluster_by": "matter"});
    secure.ok(&secure.root, "PUT /v1/collections/mail", settings).await;
    let mails = [mail("hidden", "m2", 9.0), mail("first", "m1", 2.0), mail("second", "m1", 1.0)];
    let written = secure.ok(&secure.root, WRITE, json!({"upsert": mails})).await["snapshot"].take();
    let filtered = secure.key_for("m1").await;
    let scoped = secure.key("scoped", json!({"role": "read", "scopes": ["m1"]})).await;
    let (similar, new) =
        (json!({"similar": {"vector": [1], "gte": 2}}), json!({"eq": {"_written": written}}));
    for (key, scope) in [(&filtered, Value::Null), (&scoped, json!("m1"))] {
        let searches = json!([
            {"vector": [1], "collapse": {"by": "thread"}, "count": true, "scope": scope},
            {"filter": similar, "count": true, "scope": scope},
            {"filter": new, "k": 1, "count": true, "scope": scope},
        ]);
        let reply = secure.ok(key, BATCH, json!({"searches": searches})).await;
        for (place, count) in [2, 1, 2].into_iter().enumerate() {
            let answer = &reply["answers"][place];
            let ids = Vec::from_iter(answer["hits"].as_array().unwrap().iter().map(|hit| &hit["id"]));
            assert_eq!(json!([ids, answer["count"]]), json!([["first"], count]), "search {place}");
            assert_eq!(
                secure.ok(key, "POST /v1/rerun", json!({"receipt": answer["receipt"]})).await,
                *answer
            );
        }
    }
    let beyond = secure.send(&scoped, BATCH, json!({"searches": [{"scope": "m1"}, {"scope": "m2"}]})).await;
    assert!(
        beyond.status == 403 && beyond.body["error"]["message"].as_str().unwrap().starts_with("searches[1]")
    );
    secure.ok(&secure.root, WRITE, json!({"upsert": [mail("first", "m2", 2.0)]})).await;
    for key in [&filtered, &scoped] {
        let old = json!({"searches": [{"scope": "m1"}], "snapshot": written});
        assert_eq!(secure.send(key, BATCH, old).await.status, 403);
    }
    for filter in [similar, json!({"not": new})] {
        let settings = json!({"role": "read", "filter": filter});
        assert_eq!(secure.send(&secure.root, "PUT /v1/keys/unfit", settings).await.status, 400);
    }
}
