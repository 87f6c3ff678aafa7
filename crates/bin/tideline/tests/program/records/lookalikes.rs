//! Checks that `like` takes only `*` and `?` for wildcards, except in receipts from before that was so.

use serde_json::{Value, json};
use tideline_api::Receipt;
use tideline_signature::SecretKey;

use crate::support::Serve;

#[tokio::test]
async fn fullwidth_marks_stand_for_themselves_but_an_older_receipt_keeps_its_meaning() {
    let (folder, serve) = Serve::in_new_folder().await;
    let post = async |route: &str, body| serve.ok(&format!("POST /v1/collections/c/{route}"), body).await;
    serve.ok("PUT /v1/collections/c", json!({"attributes": {"file": "keyword"}})).await;
    let long = "値".repeat(100_000);
    let files = [
        ("a", "値？＊.doc"),
        ("b", "値2x.doc"),
        ("c", &format!("{long}？＊.doc")),
        ("d", &format!("{long}2x.doc")),
    ];
    post("write", json!({"upsert": files.map(|(id, file)| json!({"id": id, "text": "memo", "attributes": {"file": file}}))})).await;
    let ask = async |route, pattern: &str| {
        let mut body = if route == "terms" { json!({"terms": ["memo"]}) } else { json!({}) };
        body["filter"] = json!({"not": {"not": {"like": {"file": pattern}}}});
        post(route, body).await
    };
    let rerun = async |receipt: &Value| serve.ok("POST /v1/rerun", json!({"receipt": receipt})).await;
    let found = ask("search", "*値？＊.doc").await;
    assert_eq!(Vec::from_iter(found["hits"].as_array().unwrap().iter().map(|hit| &hit["id"])), ["a", "c"]);

    let seed = std::fs::read(folder.path().join("signing-key")).unwrap();
    let key = SecretKey::from_seed(&seed.try_into().unwrap());
    for route in ["search", "terms"] {
        let answer = ask(route, "*値？＊.doc").await;
        assert_eq!(rerun(&answer["receipt"]).await, answer);
        // The earlier program gave the fullwidth pattern the answer of the plain one, and signed that.
        let mut old: Receipt =
            serde_json::from_value(ask(route, "*値?*.doc").await["receipt"].take()).unwrap();
        old.request = old.request.replace("?*", "？＊");
        rerun(&json!(old.signed(&key))).await;
    }
}
