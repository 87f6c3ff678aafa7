//! Checks that a single process gives the same answers as the reference, in the documented shape.

use serde_json::json;
use tideline_corpus::{Adversary, Limits};
use tideline_model::{Document, ErrorCode, Query, Search};

use crate::support::{Record, Serve};

const MEDIUM: Limits = Limits { ids: 400, changes_per_write: 100, enormous_words: 2000 };
const SEARCH: &str = "POST /v1/collections/cases/search";
const WRITE: &str = "POST /v1/collections/cases/write";

async fn filled(serve: &Serve, adversary: &mut Adversary, name: &str) -> Record {
    let mut record = Record::create(&serve.client, name, adversary.schema(), 3, 1).await;
    for _ in 0..12 {
        record.write(&serve.client, &adversary.write()).await;
    }
    record
}

#[tokio::test]
async fn searches_and_documents_equal_the_reference_at_every_snapshot() {
    let (_folder, serve) = Serve::in_new_folder().await;
    for seed in 0..4 {
        let mut adversary = Adversary::with_limits(seed, MEDIUM);
        let record = filled(&serve, &mut adversary, &format!("c{seed}")).await;
        for &snapshot in record.snapshots.iter().cycle().take(100) {
            record
                .verify(&serve.client, &Search { snapshot: Some(snapshot), ..adversary.any_search() })
                .await;
            let id = adversary.id();
            let read = serve.client.document(&record.name, &id, Some(snapshot)).await;
            let stored = record.document(id.as_str(), snapshot).map(Document::as_returned);
            assert_eq!(read.map_err(|failure| failure.code()), stored.ok_or(Some(ErrorCode::NotFound)));
        }
    }
}

#[tokio::test]
async fn pages_of_one_snapshot_hold_each_match_once_while_writes_go_on() {
    let (_folder, serve) = Serve::in_new_folder().await;
    let mut adversary = Adversary::with_limits(7, MEDIUM);
    let mut record = filled(&serve, &mut adversary, "cases").await;
    for turn in 0..24 {
        let search = if turn < 12 { adversary.search() } else { adversary.review_search() };
        let k = if let Query::Rrf(rrf) = &search.query { rrf.window.min(37) } else { 37 };
        let mut page = Search {
            k,
            snapshot: Some(record.latest()),
            after: None,
            after_sort: None,
            count: true,
            ..search
        };
        let mut seen = 0;
        loop {
            let answer = record.verify(&serve.client, &page).await;
            seen += answer.hits.len() as u64;
            let Some(last) = answer.hits.len().checked_sub(1) else {
                break assert_eq!(answer.count, Some(seen));
            };
            page = page.after_hit(&answer, last);
            record.write(&serve.client, &adversary.write()).await;
        }
    }
}

#[tokio::test]
async fn an_answer_has_the_documented_shape() {
    let (_folder, serve) = Serve::in_new_folder().await;
    let settings = json!({"dimensions": 2, "metric": "dot", "attributes": {"matter": "keyword"}});
    serve.ok("PUT /v1/collections/cases", settings).await;
    let document =
        json!({"id": "a/1", "text": "Café bid", "vector": [1.0, 0.5], "attributes": {"matter": "m1"}});
    let snapshot = &serve.ok(WRITE, json!({"upsert": [document, {"id": "bare"}]})).await["snapshot"];
    assert_eq!(serve.ok("GET /v1/collections/cases/documents/a%2F1", json!({})).await, document);

    let include = ["text", "attributes", "highlights"];
    let search =
        json!({"vector": "AACAPwAAAAA=", "filter": {"match": "b?d"}, "count": true, "include": include});
    let hit = json!({
        "id": "a/1", "score": 1.0, "score_bits": "3f800000", "text": "Café bid", "attributes": {"matter": "m1"},
        "highlights": [{"start": 6, "end": 9, "text": "bid"}],
    });
    let answer = serve.ok(SEARCH, search).await;
    assert_eq!(
        answer,
        json!({"snapshot": snapshot, "hits": [hit], "count": 1, "receipt": answer["receipt"]})
    );

    let listing =
        serve.ok(SEARCH, json!({"after": {"score_bits": "00000000", "id": "a/1"}, "profile": true})).await;
    assert_eq!(listing["hits"], json!([{"id": "bare", "score": 0.0, "score_bits": "00000000"}]));
    assert!(
        ["hits_received", "bytes_received", "repairs"].iter().all(|key| listing["profile"][key].is_u64())
    );
}

#[tokio::test]
async fn a_key_makes_a_write_take_effect_once() {
    let (_folder, serve) = Serve::in_new_folder().await;
    serve.ok("PUT /v1/collections/cases", json!({})).await;
    let write = json!({"upsert": [{"id": "a"}], "idempotency_key": "k"});
    let first = serve.ok(WRITE, write.clone()).await;
    serve.ok(WRITE, json!({"delete": ["a", "absent"]})).await;
    assert_eq!(serve.ok(WRITE, write).await, first);
    assert_eq!(serve.ok(SEARCH, json!({})).await["hits"], json!([]));
    assert_eq!(serve.send(WRITE, r#"{"upsert": [{"id": "b"}], "idempotency_key": "k"}"#).await.status, 409);
}

#[tokio::test]
async fn a_collection_that_is_made_again_refuses_its_old_snapshots() {
    let (_folder, serve) = Serve::in_new_folder().await;
    let made = serve.ok("PUT /v1/collections/cases", json!({"shards": 2})).await;
    assert_eq!(serve.ok("PUT /v1/collections/cases", json!({"shards": 2})).await, made);
    assert_eq!(serve.ok("GET /v1/collections", json!({})).await, json!({"collections": [made]}));
    let old = serve.ok(WRITE, json!({"upsert": [{"id": "a"}]})).await;

    serve.client.drop_collection("cases").await.unwrap();
    assert_eq!(serve.send(SEARCH, "{}").await.status, 404);
    assert_eq!(serve.send("PUT /v1/collections/cases", "").await.status, 200);
    assert_eq!(serve.ok(SEARCH, json!({})).await["hits"], json!([]));
    let refusal = serve.send(SEARCH, old.to_string()).await;
    assert_eq!((refusal.status, &refusal.body["error"]["code"]), (410, &json!("snapshot_purged")));
}
