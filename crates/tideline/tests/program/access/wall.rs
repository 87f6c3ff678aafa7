//! What a forced filter keeps apart.

use futures::future::join_all;
use serde_json::{Value, json};

use super::{Guarded, SEARCH, WRITE, document};
use crate::support::eventually;

fn ids(answer: &Value) -> Vec<&str> {
    answer["hits"].as_array().unwrap().iter().map(|hit| hit["id"].as_str().unwrap()).collect()
}

#[tokio::test]
async fn no_search_count_or_fetch_reaches_past_the_filter() {
    let guarded = Guarded::start(3).await;
    let key = guarded.key_for("m1").await;
    let m2 = json!({"eq": {"matter": "m2"}});
    for (filter, expected) in [
        (json!(null), vec!["a"]),
        (json!({"or": [m2, {"not": m2}]}), vec!["a"]),
        (m2.clone(), vec![]),
        (json!({"match": "m2"}), vec![]),
    ] {
        for text in [json!(null), json!("memo m2")] {
            let include = ["text", "attributes", "highlights"];
            let search =
                json!({"text": text, "filter": filter, "count": true, "include": include, "profile": true});
            let answer = guarded.ok(&key, SEARCH, search).await;
            assert_eq!((ids(&answer), &answer["count"]), (expected.clone(), &json!(expected.len())));
            assert!(!expected.is_empty() || answer["profile"]["hits_without_cutoff"] == 0, "{answer}");
        }
    }
    for path in ["documents/", "documents?id="] {
        let fetch =
            async |id| guarded.send(&key, &format!("GET /v1/collections/cases/{path}{id}"), json!({})).await;
        let (own, hidden, absent) = (fetch("a").await, fetch("b").await, fetch("z").await);
        assert_eq!((own.status, hidden.status), (200, 404));
        assert_eq!(hidden.body.to_string(), absent.body.to_string().replace('z', "b"));
    }
}

#[tokio::test]
async fn a_write_that_touches_anything_outside_is_refused_whole() {
    let guarded = Guarded::start(3).await;
    let key = guarded.key_for("m1").await;
    for write in [
        json!({"upsert": [document("c", "m1"), document("d", "m2")]}),
        json!({"upsert": [document("c", "m1"), document("b", "m1")]}),
        json!({"upsert": [document("a", "m2")]}),
        json!({"upsert": [{"id": "a"}]}),
        json!({"delete": ["a", "b"]}),
    ] {
        assert_eq!(guarded.send(&key, WRITE, write.clone()).await.status, 403, "{write}");
    }
    assert_eq!(ids(&guarded.ok(&guarded.root, SEARCH, json!({})).await), ["a", "b"]);

    let write = json!({"upsert": [document("c", "m1")], "delete": ["a", "z"], "idempotency_key": "k"});
    let first = guarded.ok(&key, WRITE, write.clone()).await;
    assert_eq!(ids(&guarded.ok(&guarded.root, SEARCH, json!({})).await), ["b", "c"]);
    // Others can neither collide with its idempotency key nor make its retry fail.
    let moved = json!({"upsert": [document("c", "m2")], "idempotency_key": "k"});
    guarded.ok(&guarded.root, WRITE, moved.clone()).await;
    guarded.ok(&guarded.key_for("m2").await, WRITE, moved).await;
    assert_eq!(guarded.ok(&key, WRITE, write).await, first);
}

/// Each finds the id free, and only the ledger can keep the later ones from overwriting the first.
#[tokio::test]
async fn of_keys_that_race_for_an_id_exactly_one_gets_it() {
    let guarded = Guarded::start(3).await;
    let matters = ["m1", "m2", "m3"];
    let keys = join_all(matters.map(|matter| guarded.key_for(matter))).await;
    for round in 0..30 {
        let claim = async |node: usize| {
            let id = format!("contested-{round}");
            let write = json!({"upsert": [document(&id, matters[node])], "idempotency_key": id});
            let settled = || async {
                Some(guarded.send_to(node, &keys[node], WRITE, &write).await.status)
                    .filter(|&status| status < 429)
            };
            eventually("a verdict", settled).await
        };
        let mut statuses = join_all([0, 1, 2].map(claim)).await;
        statuses.sort_unstable();
        assert_eq!(statuses, [200, 403, 403], "round {round}");
    }
}

#[tokio::test]
async fn a_search_is_cancelled_only_by_the_key_that_sent_it() {
    // n1 is the only voter, so with n2 paused a search gets its snapshot and then waits for shards.
    let guarded = Guarded::start(2).await;
    let (mine, theirs) = (guarded.key_for("m1").await, guarded.key_for("m2").await);
    let settings = json!({"replicas": 1, "attributes": {"matter": "keyword"}});
    guarded.ok(&guarded.root, "PUT /v1/collections/thin", settings).await;
    guarded.ok(&mine, "POST /v1/collections/thin/search", json!({})).await;
    guarded.cluster.pause(1);

    let body = json!({"request_id": "r", "timeout_ms": 600_000});
    let cancel = async |key| guarded.send_to(0, key, "DELETE /v1/searches/r", &body).await.status;
    let cancels = async {
        let runs = || async { guarded.cluster.client(0).metrics().await.ok()?.find("searches_running 1") };
        eventually("the search to begin", runs).await;
        (cancel(&theirs).await, cancel(&mine).await)
    };
    let search = guarded.send_to(0, &mine, "POST /v1/collections/thin/search", &body);
    let (search, cancels) = tokio::join!(search, cancels);
    assert_eq!((search.status, cancels), (504, (404, 200)));
}

#[tokio::test]
async fn a_receipt_names_its_asker_and_reruns_only_for_those_who_may_see_its_hits() {
    let guarded = Guarded::start(3).await;
    let (m1, m2) = (guarded.key_for("m1").await, guarded.key_for("m2").await);
    let colleague =
        guarded.key("colleague", json!({"role": "read", "filter": {"eq": {"matter": "m1"}}})).await;
    let other = guarded.key("other", json!({"role": "admin", "collections": ["other"]})).await;
    let rerun = async |key, answer: &Value| {
        guarded.send(key, "POST /v1/rerun", json!({"receipt": answer["receipt"]})).await
    };

    // The second names m2's filter, in a place where it binds nothing.
    for filter in [json!(null), json!({"or": [{"eq": {"matter": "m2"}}, {"match": "memo"}]})] {
        let search = json!({"text": "memo m2", "filter": filter});
        let (own, whole) =
            (guarded.ok(&m1, SEARCH, search.clone()).await, guarded.ok(&guarded.root, SEARCH, search).await);
        assert_eq!(
            (&own["receipt"]["asked_by"], &own["receipt"]["statistics"]),
            (&json!("m1"), &Value::Null)
        );
        for key in [&m1, &colleague, &guarded.root] {
            assert_eq!(rerun(key, &own).await.body, own);
        }
        for (key, answer) in
            [(&m2, &own), (&other, &own), (&guarded.monitor, &own), (&m1, &whole), (&m2, &whole)]
        {
            assert_eq!(rerun(key, answer).await.status, 403);
        }
    }
    guarded.ok(&guarded.root, "PUT /v1/collections/cases/holds/m2-subpoena", json!({})).await;
    for request in ["GET /v1/collections", "GET /v1/collections/cases"] {
        assert!(!guarded.ok(&m1, request, json!({})).await.to_string().contains("m2"));
    }
}
