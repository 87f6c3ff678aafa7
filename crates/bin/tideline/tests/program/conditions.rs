//! Checks conditional writes and loads over HTTP. `access/conditions.rs` does so for keys that are confined.

use serde_json::{Value, json};
use tideline_model::{Change, ErrorCode, Snapshot, Write};

use crate::support::{PROGRAM, Raw, Serve};

const CASES: &str = "/v1/collections/cases";

async fn create(serve: &Serve) {
    let attributes =
        json!({"custodian": "keyword", "sent": "date", "privileged": "boolean", "to": "keywords"});
    serve
        .ok(&format!("PUT {CASES}"), json!({"dimensions": 3, "metric": "cosine", "attributes": attributes}))
        .await;
}

async fn post(serve: &Serve, route: &str, body: Value) -> Raw {
    serve.send(&format!("POST {CASES}/{route}"), body.to_string()).await
}

async fn commit(serve: &Serve, route: &str, body: Value) -> u64 {
    serve.ok(&format!("POST {CASES}/{route}"), body).await["snapshot"].as_u64().unwrap()
}

fn documents(ids: &[&str]) -> Value {
    ids.iter().map(|id| json!({"id": id})).collect()
}

async fn upsert_since(serve: &Serve, ids: &[&str], since: u64) -> (u16, Value) {
    let raw = post(serve, "write", json!({"upsert": documents(ids), "if_unchanged_since": since})).await;
    (raw.status, raw.body["error"]["ids"].clone())
}

/// The lists of a load's answer that are not empty.
async fn load(serve: &Serve, body: Value) -> Value {
    let mut answer = serve.ok(&format!("POST {CASES}/load"), body).await;
    answer.as_object_mut().unwrap().retain(|_, list| list.as_array().is_some_and(|it| !it.is_empty()));
    answer
}

async fn fetch(serve: &Serve, id: &str) -> Value {
    serve.ok(&format!("GET {CASES}/documents/{id}"), json!({})).await
}

#[tokio::test]
async fn a_condition_counts_the_writes_that_changed_a_document_and_no_others() {
    let (_folder, serve) = Serve::in_new_folder().await;
    create(&serve).await;
    let ids = ["kept", "patched", "deleted", "purged", "deleted twice", "purged twice", "absent"];
    commit(&serve, "write", json!({"upsert": documents(&ids[..6])})).await;
    commit(&serve, "write", json!({"delete": ["deleted twice"]})).await;
    let since = commit(&serve, "purge", json!({"ids": ["purged twice"]})).await;
    let tag = json!([{"id": "patched", "set": {"privileged": true}}]);
    commit(&serve, "write", json!({"patch": tag, "delete": ["deleted", "deleted twice", "absent"]})).await;
    commit(&serve, "purge", json!({"ids": ["purged", "purged twice", "absent"]})).await;
    let changed = json!(["patched", "deleted", "purged", "purged twice"]);
    assert_eq!(upsert_since(&serve, &ids, since).await, (409, changed));
    assert_eq!(upsert_since(&serve, &ids, 0).await, (409, json!(ids[..6])));
    assert_eq!(upsert_since(&serve, &["kept", "deleted twice"], since).await.0, 200);
    assert_eq!(upsert_since(&serve, &["absent"], 0).await.0, 200);

    let late_tag =
        json!({"patch": [{"id": "deleted", "set": {"privileged": true}}], "if_unchanged_since": since});
    assert_eq!(post(&serve, "write", late_tag).await.body["error"]["ids"], json!(["deleted"]));
    let delete = Write::new(vec![Change::Delete("patched".into())]);
    let refused = serve.client.write_if_unchanged("cases", &delete, Snapshot(since), None).await;
    let Err(tideline_client::Failure::Refused(error)) = refused else { panic!("{refused:?}") };
    assert_eq!((error.code, error.ids), (ErrorCode::Conflict, vec!["patched".into()]));
}

#[tokio::test]
async fn a_condition_is_part_of_the_body_that_an_idempotency_key_names() {
    let (_folder, serve) = Serve::in_new_folder().await;
    create(&serve).await;
    let body =
        |since: Value| json!({"upsert": [{"id": "a"}], "if_unchanged_since": since, "idempotency_key": "k"});
    let first = commit(&serve, "write", body(json!(0))).await;
    commit(&serve, "purge", json!({"ids": ["a"]})).await;
    assert_eq!(commit(&serve, "write", body(json!(0))).await, first);
    for other in [body(json!(first)), json!({"upsert": [{"id": "a"}], "idempotency_key": "k"})] {
        let raw = post(&serve, "write", other).await;
        assert_eq!((raw.status, &raw.body["error"]["ids"]), (409, &Value::Null));
    }
}

#[tokio::test]
async fn a_condition_needs_a_number_from_the_history_that_the_collection_has() {
    let (folder, serve) = Serve::in_new_folder().await;
    create(&serve).await;
    let first = commit(&serve, "write", json!({"upsert": documents(&["a", "b"])})).await;
    assert_eq!(upsert_since(&serve, &["c"], first + 1000).await.0, 400);
    commit(&serve, "write", json!({"upsert": documents(&["b"])})).await;
    let run = async |command| {
        let mut program = tokio::process::Command::new(PROGRAM);
        program.args([command, "--url", &serve.url, "--archive"]).arg(folder.path().join("archive"));
        let output = program.output().await.unwrap();
        assert!(output.status.success(), "{output:?}");
    };
    run("backup").await;
    let lost = commit(&serve, "write", json!({"upsert": documents(&["lost"])})).await;

    serve.ok(&format!("DELETE {CASES}"), json!({})).await;
    create(&serve).await;
    assert_eq!(upsert_since(&serve, &["a"], first).await.0, 410);
    assert_eq!(upsert_since(&serve, &["a"], 0).await.0, 200);

    serve.ok(&format!("DELETE {CASES}"), json!({})).await;
    run("restore").await;
    assert_eq!(upsert_since(&serve, &["a"], lost).await.0, 410);
    assert_eq!(upsert_since(&serve, &["a", "b"], first).await, (409, json!(["b"])));
    assert_eq!(upsert_since(&serve, &["a", "lost"], first).await.0, 200);
}

#[tokio::test]
async fn a_load_only_inserts_and_compares_the_other_records_with_what_was_upserted() {
    let (_folder, serve) = Serve::in_new_folder().await;
    create(&serve).await;
    let record = |id| json!({"id": id, "text": "memo", "vector": [1, 2, 3], "attributes": {"custodian": "lay", "sent": "2001-12-07"}});
    let ids = ["a", "b", "c", "d"];
    let batch = json!({"documents": ids.map(record), "idempotency_key": "k"});
    assert_eq!(
        load(&serve, json!({"documents": ids.map(record), "dry_run": true})).await,
        json!({"inserted": ids})
    );
    assert_eq!(load(&serve, batch.clone()).await, json!({"inserted": ids}));
    let tag = json!([{"id": "a", "set": {"privileged": true, "custodian": "skilling"}}]);
    commit(&serve, "write", json!({"patch": tag, "delete": ["c"]})).await;
    let last = commit(&serve, "purge", json!({"ids": ["d"]})).await;
    assert_eq!(load(&serve, batch).await, json!({"inserted": ids}), "a resend gets its first answer");
    let again = json!({"documents": ids.map(record), "columns": ["privileged"]});
    assert_eq!(
        load(&serve, again).await,
        json!({"unchanged": ["a", "b"], "deleted": ["c"], "purged": ["d"]})
    );

    let others =
        json!([{"id": "a"}, {"id": "b", "text": "", "vector": [3, 2, 1], "attributes": {"to": ["x"]}}]);
    let different = json!([
        {"id": "a", "fields": ["attributes.sent"]},
        {"id": "b", "fields": ["text", "vector", "attributes.to", "attributes.sent"]},
    ]);
    assert_eq!(
        load(&serve, json!({"documents": others, "columns": ["sent"]})).await,
        json!({"different": different})
    );
    assert_eq!(commit(&serve, "load", json!({})).await, last, "none of these has written anything");
    for (bad, status) in [
        (json!({"documents": documents(&["x", "x"])}), 400),
        (json!({"columns": ["sender"]}), 400),
        (json!({"documents": documents(&["x"]), "idempotency_key": "k"}), 409),
    ] {
        assert_eq!(post(&serve, "load", bad.clone()).await.status, status, "{bad}");
    }
}

#[tokio::test]
async fn a_load_that_replaces_keeps_all_that_the_input_says_nothing_about() {
    let (_folder, serve) = Serve::in_new_folder().await;
    create(&serve).await;
    // Scaling this vector to unit length a second time would change its last bits.
    let attributes = json!({"custodian": "lay", "sent": "2001-12-07", "to": ["x"]});
    let record = |id| json!({"id": id, "text": "memo", "vector": [1, 6, 34], "attributes": attributes});
    commit(&serve, "write", json!({"upsert": [record("a"), record("b"), record("c")]})).await;
    commit(&serve, "patch", json!({"filter": {"and": []}, "set": {"privileged": true}})).await;
    commit(&serve, "write", json!({"delete": ["b"]})).await;
    commit(&serve, "purge", json!({"ids": ["c"]})).await;
    let mut expected = fetch(&serve, "a").await;
    expected["attributes"] = json!({"custodian": "skilling", "privileged": true});

    let overlay =
        ["a", "b", "c"].map(|id| json!({"id": id, "attributes": {"custodian": "skilling", "to": []}}));
    let replace = |bring_back: &[&str]| json!({"documents": overlay, "columns": ["sent"], "replace": true, "bring_back": bring_back});
    assert_eq!(
        load(&serve, replace(&[])).await,
        json!({"replaced": ["a"], "deleted": ["b"], "purged": ["c"]})
    );
    assert_eq!(fetch(&serve, "a").await, expected);
    assert_eq!(
        load(&serve, replace(&["deleted"])).await,
        json!({"inserted": ["b"], "unchanged": ["a"], "purged": ["c"]})
    );
    assert_eq!(fetch(&serve, "b").await["attributes"], expected["attributes"]);
    commit(&serve, "write", json!({"patch": [{"id": "a", "set": {"custodian": "fastow"}}]})).await;
    assert_eq!(
        load(&serve, replace(&["purged"])).await,
        json!({"inserted": ["c"], "unchanged": ["b"], "overruled": [{"id": "a", "fields": ["attributes.custodian"]}]})
    );
    expected["attributes"]["custodian"] = json!("fastow");
    assert_eq!(fetch(&serve, "a").await, expected);
    assert_eq!(
        fetch(&serve, "c").await,
        json!({"id": "c", "text": "", "attributes": {"custodian": "skilling"}})
    );
}
