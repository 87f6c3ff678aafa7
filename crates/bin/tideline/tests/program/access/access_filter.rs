//! Checks that a key's filter confines its searches, fetches, writes and receipts.

use futures::future::join_all;
use serde_json::{Value, json};
use tideline_api::{SearchOptions, SearchRequest};

use super::{SEARCH, SecureCluster, WRITE, document};
use crate::support::{PROGRAM, endless, eventually};

fn ids(answer: &Value) -> Vec<&str> {
    answer["hits"].as_array().unwrap().iter().map(|hit| hit["id"].as_str().unwrap()).collect()
}

#[tokio::test]
async fn no_search_count_or_fetch_reaches_past_the_filter() {
    let secure = SecureCluster::start(3).await;
    let key = secure.key_for("m1").await;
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
            let answer = secure.ok(&key, SEARCH, search).await;
            assert_eq!((ids(&answer), &answer["count"]), (expected.clone(), &json!(expected.len())));
            assert!(answer.get("profile").is_none(), "{answer}");
        }
    }
    for path in ["documents/", "documents?id="] {
        let fetch =
            async |id| secure.send(&key, &format!("GET /v1/collections/cases/{path}{id}"), json!({})).await;
        let own = fetch("a").await;
        let hidden = fetch("b").await;
        let absent = fetch("z").await;
        assert_eq!((own.status, hidden.status), (200, 404));
        assert_eq!(hidden.body.to_string(), absent.body.to_string().replace('z', "b"));
    }
}

#[tokio::test]
async fn a_write_that_touches_anything_outside_is_refused_whole() {
    let secure = SecureCluster::start(3).await;
    let key = secure.key_for("m1").await;
    for write in [
        json!({"upsert": [document("c", "m1"), document("d", "m2")]}),
        json!({"upsert": [document("c", "m1"), document("b", "m1")]}),
        json!({"upsert": [document("a", "m2")]}),
        json!({"upsert": [{"id": "a"}]}),
        json!({"delete": ["a", "b"]}),
    ] {
        assert_eq!(secure.send(&key, WRITE, write.clone()).await.status, 403, "{write}");
    }
    assert_eq!(ids(&secure.ok(&secure.root, SEARCH, json!({})).await), ["a", "b"]);

    let write = json!({"upsert": [document("c", "m1")], "delete": ["a", "z"], "idempotency_key": "k"});
    let first = secure.ok(&key, WRITE, write.clone()).await;
    assert_eq!(ids(&secure.ok(&secure.root, SEARCH, json!({})).await), ["b", "c"]);
    // Other keys that use the same idempotency key neither collide with this write nor make its
    // retry fail.
    let moved = json!({"upsert": [document("c", "m2")], "idempotency_key": "k"});
    secure.ok(&secure.root, WRITE, moved.clone()).await;
    secure.ok(&secure.key_for("m2").await, WRITE, moved).await;
    assert_eq!(secure.ok(&key, WRITE, write).await, first);
}

/// Every key sees the id as free, so only the check in the replicated state can stop the later ones
/// from overwriting the first.
#[tokio::test]
async fn of_keys_that_race_for_an_id_exactly_one_gets_it() {
    let secure = SecureCluster::start(3).await;
    let matters = ["m1", "m2", "m3"];
    let keys = join_all(matters.map(|matter| secure.key_for(matter))).await;
    for round in 0..30 {
        let claim = async |node: usize| {
            let id = format!("contested-{round}");
            let write = json!({"upsert": [document(&id, matters[node])], "idempotency_key": id});
            let settled = || async {
                Some(secure.send_to(node, &keys[node], WRITE, &write).await.status)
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
    let secure = SecureCluster::start(3).await;
    let mine = secure.key_for("m1").await;
    let theirs = secure.key_for("m2").await;
    secure.ok(&secure.root, "PUT /v1/collections/notes", endless::settings()).await;
    secure.ok(&secure.root, "POST /v1/collections/notes/write", endless::write()).await;

    let mut body = json!(SearchRequest::new(&endless::search(), &SearchOptions::default()));
    (body["request_id"], body["timeout_ms"]) = (json!("r"), json!(600_000));
    let cancel = async |key| secure.send_to(0, key, "DELETE /v1/searches/r", &json!({})).await.status;
    let cancels = async {
        let has_begun = || async {
            secure.cluster.client(0).metrics().await.ok()?.contains("searches_running 1").then_some(())
        };
        eventually("the search to begin", has_begun).await;
        (cancel(&theirs).await, cancel(&mine).await)
    };
    let (search, cancels) =
        tokio::join!(secure.send_to(0, &mine, "POST /v1/collections/notes/search", &body), cancels);
    assert_eq!((search.status, cancels), (504, (404, 200)), "{}", search.body);
}

#[tokio::test]
async fn a_receipt_names_its_asker_and_reruns_only_for_those_who_may_see_its_hits() {
    let secure = SecureCluster::start(3).await;
    let m1 = secure.key_for("m1").await;
    let m2 = secure.key_for("m2").await;
    let colleague =
        secure.key("colleague", json!({"role": "read", "filter": {"eq": {"matter": "m1"}}})).await;
    let other = secure.key("other", json!({"role": "admin", "collections": ["other"]})).await;
    let rerun = async |key, answer: &Value| {
        secure.send(key, "POST /v1/rerun", json!({"receipt": answer["receipt"]})).await
    };

    // The second filter mentions m2's own, but inside an `or`, where it restricts nothing.
    for filter in [json!(null), json!({"or": [{"eq": {"matter": "m2"}}, {"match": "memo"}]})] {
        let search = json!({"text": "memo m2", "filter": filter});
        let own = secure.ok(&m1, SEARCH, search.clone()).await;
        let whole = secure.ok(&secure.root, SEARCH, search).await;
        assert_eq!(
            (&own["receipt"]["asked_by"], &own["receipt"]["statistics"]["holding"]),
            (&json!("m1"), &json!([0, 1]))
        );
        for key in [&m1, &colleague, &secure.root] {
            assert_eq!(rerun(key, &own).await.body, own);
        }
        for (key, answer) in
            [(&m2, &own), (&other, &own), (&secure.monitor, &own), (&m1, &whole), (&m2, &whole)]
        {
            assert_eq!(rerun(key, answer).await.status, 403);
        }
    }
    secure.ok(&secure.root, "PUT /v1/collections/cases/holds/m2-subpoena", json!({})).await;
    for request in ["GET /v1/collections", "GET /v1/collections/cases"] {
        assert!(!secure.ok(&m1, request, json!({})).await.to_string().contains("m2"));
    }
}

/// Matter m1 gets twelve memos of increasing length. Only the memos of m2 hold the word "merger".
async fn write_memos(secure: &SecureCluster, collection: &str) {
    let settings = json!({"dimensions": 2, "metric": "dot", "attributes": {"matter": "keyword"}});
    secure.ok(&secure.root, &format!("PUT /v1/collections/{collection}"), settings).await;
    let memo = |matter: &str, word: &str, n: usize| {
        let text = format!("memo {}{}", "filler ".repeat(n), if n % 3 == 2 { word } else { "" });
        json!({"id": format!("{matter}-{n:02}"), "text": text, "vector": [12 - n, 1], "attributes": {"matter": matter}})
    };
    let memos: Vec<Value> =
        (0..12).flat_map(|n| [memo("m1", "bid", n), memo("m2", "bid merger", n)]).collect();
    secure
        .ok(&secure.root, &format!("POST /v1/collections/{collection}/write"), json!({"upsert": memos}))
        .await;
}

pub(super) async fn run_as_root(secure: &SecureCluster, arguments: &[&str]) -> String {
    let mut command = tokio::process::Command::new(PROGRAM);
    command.args(arguments).current_dir(secure.folder.path());
    command.env("TIDELINE_KEY", &secure.root).env("TIDELINE_CA", "authority.pem");
    let output = command.output().await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[tokio::test]
async fn a_receipt_survives_the_purge_of_what_it_did_not_return_and_tells_of_no_word_beyond_the_filter() {
    let secure = SecureCluster::start(3).await;
    let key = secure.key_for("m1").await;
    write_memos(&secure, "memos").await;
    let ask = async |search| secure.ok(&key, "POST /v1/collections/memos/search", search).await;
    let text = "absent bid memo merger";
    let first = ask(json!({"text": text, "k": 2})).await;
    let stated = json!({"documents": 12, "tokens": 82, "holding": [0, 4, 12, 0]});
    assert_eq!(first["receipt"]["statistics"], stated);
    let after = json!({"score_bits": first["hits"][1]["score_bits"], "id": first["hits"][1]["id"]});
    let replies = [
        ask(json!({"text": text, "k": 1, "after": after})).await,
        ask(json!({"text": text, "k": 2, "vector": [1, 0], "fusion": {"sum": {"text": 1, "vector": 1}}}))
            .await,
        ask(json!({"text": text, "k": 2, "vector": [1, 0], "fusion": {"rrf": {"window": 3}}})).await,
        ask(json!({"text": "memo merger", "filter": {"not": {"match": "bid"}}, "count": true})).await,
        ask(json!({"text": "merger", "count": true})).await,
        first,
    ];

    // The second document matches most of the searches, but ranks too low to be a hit of any.
    secure.ok(&secure.root, "POST /v1/collections/memos/purge", json!({"ids": ["m2-02", "m1-11"]})).await;
    for reply in &replies {
        for key in [&key, &secure.root] {
            assert_eq!(&secure.ok(key, "POST /v1/rerun", json!({"receipt": reply["receipt"]})).await, reply);
        }
    }
    let lines: String = replies.iter().map(|reply| format!("{reply}\n")).collect();
    std::fs::write(secure.folder.path().join("replies.jsonl"), lines).unwrap();
    let url = &secure.cluster.nodes()[0].url;
    run_as_root(&secure, &["backup", "memos", "--archive", "archive", "--url", url]).await;
    let signers = run_as_root(&secure, &["signers", "--url", url]).await;
    std::fs::write(secure.folder.path().join("signers.json"), signers).unwrap();
    let verify = ["verify", "replies.jsonl", "--archive", "archive", "--signers", "signers.json"];
    let verdicts = run_as_root(&secure, &verify).await;
    assert_eq!(verdicts.matches("\nVERIFIED, apart from").count(), replies.len());

    secure.ok(&secure.root, "POST /v1/collections/memos/purge", json!({"ids": ["m1-02"]})).await;
    assert_eq!(
        secure.send(&key, "POST /v1/rerun", json!({"receipt": replies[5]["receipt"]})).await.status,
        410
    );
}
