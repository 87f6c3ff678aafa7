//! Checks the resources that only a real process can run out of.
//! `crates/cluster/replication/tests/cluster/exhaustion.rs` covers the others.

use std::time::Duration;

use futures::StreamExt;
use serde_json::{Value, json};

use crate::support::{Serve, with_retries};

const MEMORY_LIMIT_KIB: u64 = 400 << 10;

fn process_file(serve: &Serve, name: &str) -> String {
    std::fs::read_to_string(format!("/proc/{}/{name}", serve.pid())).unwrap()
}

fn anonymous_kib(serve: &Serve) -> u64 {
    let status = process_file(serve, "status");
    status.split("RssAnon:").nth(1).unwrap().split_whitespace().next().unwrap().parse().unwrap()
}

async fn count(serve: &Serve) -> Value {
    serve.ok("POST /v1/collections/cases/search", json!({"count": true})).await["count"].take()
}

#[tokio::test]
async fn documents_without_vectors_fill_the_memory_only_up_to_its_limit() {
    let folder = tempfile::tempdir().unwrap();
    let flags = ["--memory-limit", &format!("{MEMORY_LIMIT_KIB}KiB")];
    let serve = Serve::spawn(folder.path(), &flags);
    with_retries(|| serve.client.ready()).await.unwrap();
    serve.ok("PUT /v1/collections/cases", json!({"dimensions": 8192})).await;
    let mut accepted = 0;
    loop {
        let ids = (accepted..accepted + 5000).map(|number| json!({"id": format!("{number:0200}")}));
        let body = json!({"upsert": ids.collect::<Vec<_>>()}).to_string();
        let reply = serve.send("POST /v1/collections/cases/write", body).await;
        assert!(anonymous_kib(&serve) < MEMORY_LIMIT_KIB);
        if reply.status != 200 {
            assert_eq!((reply.status, &reply.body["error"]["code"]), (507, &json!("memory_full")));
            break;
        }
        accepted += 5000;
    }
    assert!(accepted >= 200_000, "only {accepted} were accepted");

    drop(serve);
    let serve = Serve::spawn(folder.path(), &flags);
    with_retries(|| serve.client.ready()).await.unwrap();
    serve.ok("POST /v1/collections/cases/write", json!({"delete": [format!("{:0200}", 0)]})).await;
    assert_eq!(count(&serve).await, accepted - 1);

    serve.ok("DELETE /v1/collections/cases", json!(null)).await;
    let settings = tideline_api::CollectionSettings::default();
    with_retries(|| serve.client.create_collection("cases", &settings)).await.unwrap();
}

#[tokio::test]
async fn the_filter_of_a_patch_is_refused_if_it_would_not_fit_in_memory() {
    let folder = tempfile::tempdir().unwrap();
    let serve = Serve::spawn(folder.path(), &["--memory-limit", &format!("{MEMORY_LIMIT_KIB}KiB")]);
    with_retries(|| serve.client.ready()).await.unwrap();
    serve.ok("PUT /v1/collections/cases", json!({"shards": 1, "attributes": {"n": "integer"}})).await;
    let patch = |values| {
        let body =
            format!(r#"{{"filter": {{"in": {{"n": [{}1]}}}}, "set": {{"n": 2}}}}"#, "1,".repeat(values));
        serve.send("POST /v1/collections/cases/patch", body)
    };
    assert_eq!(patch(100_000).await.status, 200);
    let reply = patch(5_000_000).await;
    assert_eq!((reply.status, &reply.body["error"]["code"]), (507, &json!("memory_full")));
}

#[tokio::test]
async fn one_answer_cannot_take_a_node_past_its_memory_limit() {
    let folder = tempfile::tempdir().unwrap();
    let serve = Serve::spawn(folder.path(), &["--memory-limit", &format!("{MEMORY_LIMIT_KIB}KiB")]);
    with_retries(|| serve.client.ready()).await.unwrap();
    serve.ok("PUT /v1/collections/cases", json!({"attributes": {"note": "keyword"}})).await;
    let documents: Vec<Value> = (0..4000).map(|id| json!({"id": id.to_string()})).collect();
    serve.ok("POST /v1/collections/cases/write", json!({"upsert": documents})).await;
    // The note is stored once, but an answer would hold it 4,000 times.
    let patch = json!({"filter": {"and": []}, "set": {"note": "x".repeat(200_000)}});
    serve.ok("POST /v1/collections/cases/patch", patch).await;

    let search = |k: u32| json!({"k": k, "include": ["attributes"]});
    let reply = serve.send("POST /v1/collections/cases/search", search(4000).to_string()).await;
    assert_eq!(reply.status, 413);
    assert!(anonymous_kib(&serve) < MEMORY_LIMIT_KIB);
    serve.ok("POST /v1/collections/cases/search", search(10)).await;
}

#[tokio::test]
async fn small_collections_take_no_memory_maps() {
    let folder = tempfile::tempdir().unwrap();
    let serve = Serve::spawn(folder.path(), &["--small-thresholds"]);
    with_retries(|| serve.client.ready()).await.unwrap();
    let documents: Vec<Value> = (0..40).map(|id| json!({"id": id.to_string()})).collect();
    let fill = async |number| {
        serve.ok(&format!("PUT /v1/collections/c{number}"), json!({"shards": 2})).await;
        serve.ok(&format!("POST /v1/collections/c{number}/write"), json!({"upsert": documents})).await;
    };
    futures::stream::iter(0..20).for_each_concurrent(4, fill).await;
    while std::fs::read_dir(folder.path().join("parts")).unwrap().next().is_some() {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert!(!process_file(&serve, "maps").contains(".segment"));
}
