//! Checks `skip_hidden`, and a confined caller's reruns.

use serde_json::{Value, json};

use super::SecureCluster;
use super::reviewers::{MAIL, PATCH, SEARCH, WRITE, first_level, ids, mark};

const RERUN: &str = "POST /v1/rerun";

fn skipping(snapshot: &Value, mut search: Value) -> Value {
    (search["snapshot"], search["skip_hidden"]) = (snapshot.clone(), json!(true));
    search
}

fn rerun_of(answer: &Value) -> Value {
    json!({"receipt": answer["receipt"]})
}

#[tokio::test]
async fn a_later_page_leaves_out_what_has_been_hidden_and_keeps_every_score() {
    let secure = SecureCluster::with_mail(3).await;
    let (key, root) = (secure.key("ada", first_level()).await, &secure.root);
    let first = secure.send(&key, SEARCH, json!({"text": "memo", "scope": "m1"})).await;
    let (whole, fingerprint) = (first.body, first.headers["tideline-fingerprint"].to_str().unwrap());
    let (snapshot, hits) = (&whole["snapshot"], &whole["hits"]);
    for id in ["a2", "a3", "a4"] {
        secure.ok(root, WRITE, mark(id, true)).await;
    }
    let redacted = json!({"id": "a3", "attributes": {"matter": "m1"}});
    let newest = secure.ok(root, WRITE, json!({"delete": ["a2", "a5"], "upsert": [redacted]})).await;
    let after = json!({"score_bits": hits[0]["score_bits"], "id": "a0"});
    let next = json!({"text": "memo", "scope": "m1", "after": after, "count": true, "snapshot": snapshot,
        "fingerprint": fingerprint});
    assert_eq!(secure.status(&key, SEARCH, next.clone()).await, 403);
    let page = secure.ok(&key, SEARCH, skipping(snapshot, next)).await;
    assert_eq!((&page["hits"], &page["count"]), (&json!([hits[1], hits[5]]), &json!(3)));
    assert_eq!(
        (&page["receipt"]["snapshot"], &page["receipt"]["hidden"]["as_of"]),
        (snapshot, &newest["snapshot"])
    );

    secure.ok(root, WRITE, mark("a4", false)).await;
    for key in [&key, root] {
        assert_eq!(secure.ok(key, RERUN, rerun_of(&page)).await["hits"], page["hits"]);
    }
    let mut stripped = rerun_of(&page);
    stripped["receipt"]["hidden"] = Value::Null;
    assert_eq!(secure.status(&key, RERUN, stripped).await, 400);
}

#[tokio::test]
async fn no_kind_of_request_shows_or_counts_what_it_should_skip() {
    let secure = SecureCluster::with_mail(1).await;
    let key = secure.key("ada", first_level()).await;
    let snapshot = &secure.ok(&key, SEARCH, json!({})).await["snapshot"];
    secure.ok(&key, WRITE, mark("a0", true)).await;
    let searches = [
        json!({"text": "worda0", "include": ["text"]}),
        json!({"text": "memo worda0", "facets": {"family": {"top": 9}}}),
        json!({"vector": [1, 0], "include": ["passage"]}),
        json!({"text": "memo", "vector": [1, 0], "fusion": {"sum": {"text": 1, "vector": 1}}}),
        json!({"filter": {"similar": {"vector": [1, 0], "gte": 5.5}}, "count": true}),
        json!({"filter": {"or": [{"eq": {"_id": "a0"}}, {"match": "worda*"}]}, "sort": {"by": "family"}}),
        json!({"filter": {"related": {"by": "family", "to": {"match": "worda0"}}}, "count": true}),
        json!({"filter": {"related": {"by": "family", "to": {"match": "worda*"}}}, "count": true}),
        json!({"filter": {"not": {"related": {"by": "family", "to": {"match": "worda0"}}}}, "count": true}),
    ];
    let facts = |it: &Value| json!([it["hits"], it["count"], it["facets"], it["receipt"]["statistics"]]);
    for search in searches {
        let now = facts(&secure.ok(&key, SEARCH, search.clone()).await);
        assert_eq!(
            facts(&secure.ok(&key, SEARCH, skipping(snapshot, search.clone())).await),
            now,
            "{search}"
        );
        let batch = json!({"snapshot": snapshot, "searches": [skipping(&Value::Null, search)]});
        assert_eq!(facts(&secure.ok(&key, &format!("{SEARCH}es"), batch).await["answers"][0]), now);
    }
    for refused in [
        json!({"text": "memo", "vector": [1, 0], "skip_hidden": true}),
        json!({"collapse": {"by": "family"}, "skip_hidden": true}),
        json!({"filter": {"not": {"related": {"by": "family", "to": {"match": "worda0"}}}}, "skip_hidden": true,
            "after": {"score_bits": "00000000", "id": "a"}}),
        json!({}),
    ] {
        let batch = json!({"snapshot": snapshot, "searches": [{"skip_hidden": true}, refused]});
        assert_eq!(secure.status(&key, &format!("{SEARCH}es"), batch).await, 403, "{refused}");
        let mut alone = refused;
        alone["snapshot"] = snapshot.clone();
        assert_eq!(secure.status(&key, SEARCH, alone).await, 403);
    }
    let fetch = async |id| {
        secure
            .send(&key, &format!("GET {MAIL}/documents/{id}?snapshot={snapshot}&skip_hidden=true"), json!({}))
            .await
    };
    assert_eq!(fetch("a0").await.body.to_string(), fetch("zz").await.body.to_string().replace("zz", "a0"));
    assert_eq!(fetch("a1").await.status, 200);
    let unmark = skipping(snapshot, json!({"filter": {"match": "worda*"}, "set": {"privileged": false}}));
    assert_eq!(secure.ok(&key, PATCH, unmark).await["count"], 5);
    assert_eq!(fetch("a0").await.status, 404);
}

#[tokio::test]
async fn a_document_that_has_left_the_scope_gives_away_no_word_and_the_receipt_no_other_matter() {
    let secure = SecureCluster::with_mail(1).await;
    let key = secure.key("ada", json!({"role": "read", "scopes": ["m1", "third matter"]})).await;
    let snapshot = &secure.ok(&key, SEARCH, json!({"scope": "m1"})).await["snapshot"];
    secure.ok(&secure.root, WRITE, json!({"upsert": [{"id": "a0", "attributes": {"matter": "m2"}}]})).await;
    let answer =
        secure.ok(&key, SEARCH, skipping(snapshot, json!({"scope": "m1", "text": "worda0 worda1"}))).await;
    assert_eq!((ids(&answer), &answer["receipt"]["statistics"]["holding"]), (vec!["a1"], &json!([0, 1])));
    assert!(!answer.to_string().contains("third matter"));
    assert_eq!(ids(&secure.ok(&secure.root, RERUN, rerun_of(&answer)).await), ["a1"]);
}

#[tokio::test]
async fn a_rerun_is_refused_only_if_its_answer_depends_on_what_is_hidden_now() {
    let secure = SecureCluster::with_mail(1).await;
    let key = secure.key("ada", first_level()).await;
    let (terms, explain) = (format!("POST {MAIL}/terms"), format!("POST {MAIL}/explain"));
    let mut reruns = Vec::new();
    for (word, scope, expected) in [("worda0", "m1", 403), ("wordb0", "m2", 200)] {
        let relatives =
            json!({"and": [{"related": {"by": "family", "to": {"match": word}}}, {"not": {"match": word}}]});
        for (route, request) in [
            (SEARCH, json!({"text": word, "include": ["text"]})),
            (SEARCH, json!({"filter": relatives})),
            (SEARCH, json!({"text": word, "collapse": {"by": "family"}})),
            (&terms, json!({"scope": scope, "terms": [word]})),
            (&terms, json!({"scope": scope, "terms": ["memo"], "filter": relatives})),
            (&explain, json!({"match": format!("{word}*")})),
        ] {
            reruns.push((rerun_of(&secure.ok(&key, route, request).await), expected));
        }
    }
    secure.ok(&key, WRITE, mark("a0", true)).await;
    for (rerun, expected) in reruns {
        assert_eq!(secure.status(&key, RERUN, rerun.clone()).await, expected, "{rerun}");
        secure.ok(&secure.root, RERUN, rerun).await;
    }
}

#[tokio::test]
async fn a_refused_rerun_blames_a_purge_only_if_that_has_changed_its_answer() {
    let secure = SecureCluster::with_mail(1).await;
    let key = secure.key("ada", first_level()).await;
    let (explain, mut reruns) = (format!("POST {MAIL}/explain"), Vec::new());
    for (word, hers, roots) in [("worda0", 403, 200), ("worda1", 410, 410), ("worda2", 200, 200)] {
        for (route, request) in
            [(SEARCH, json!({"text": word})), (&explain, json!({"match": format!("{word}*")}))]
        {
            reruns.push((rerun_of(&secure.ok(&key, route, request).await), hers, roots));
        }
    }
    secure.ok(&key, WRITE, mark("a0", true)).await;
    secure.ok(&secure.root, &format!("POST {MAIL}/purge"), json!({"ids": ["a1"]})).await;
    for (rerun, hers, roots) in reruns {
        assert_eq!(secure.status(&key, RERUN, rerun.clone()).await, hers, "{rerun}");
        assert_eq!(secure.status(&secure.root, RERUN, rerun).await, roots);
    }
}

/// A mark may come at any moment, also between the choice of the second snapshot and the search.
#[tokio::test]
async fn no_page_is_refused_while_a_colleague_marks() {
    let secure = SecureCluster::with_mail(3).await;
    let key = secure.key("ada", first_level()).await;
    let marking = async {
        for round in 0..200 {
            secure.ok(&secure.root, WRITE, mark("a0", round % 2 == 0)).await;
        }
    };
    let paging = async {
        loop {
            let first = secure.ok(&key, SEARCH, json!({"k": 1})).await;
            secure.ok(&key, SEARCH, skipping(&first["snapshot"], json!({}))).await;
        }
    };
    tokio::select! {
        () = marking => {}
        () = paging => {}
    }
}
