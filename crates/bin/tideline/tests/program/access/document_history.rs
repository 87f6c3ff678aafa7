//! Checks a document's history. The rule for confined callers has a property test beside it, in `tideline-model`.

use serde_json::{Value, json};

use super::SecureCluster;
use super::reviewers::{MAIL, PATCH, WRITE, first_level, mark};

fn summary(history: &Value) -> Value {
    let changes = history["changes"].as_array().unwrap().iter();
    changes.map(|it| json!([it["kind"], it["author"]["by"], it["attributes"]])).collect()
}

#[tokio::test]
async fn a_history_names_each_author_and_keeps_hidden_states_from_a_confined_key() {
    let secure = SecureCluster::with_mail(3).await;
    let (key, root) = (secure.key("ada", first_level()).await, &secure.root);
    let read =
        async |key, id| secure.send(key, &format!("GET {MAIL}/documents/{id}/history"), json!({})).await;
    secure.ok(&key, WRITE, mark("a0", true)).await;
    let tag = |tag| json!({"filter": {"eq": {"_id": "a0"}}, "set": {"tags": [tag]}});
    secure.ok(root, PATCH, tag("secret")).await;
    let absent = read(&key, "zz").await.body.to_string().replace("zz", "a0");
    assert_eq!(read(&key, "a0").await.body.to_string(), absent);
    secure.ok(root, PATCH, tag("plain")).await;
    secure.ok(root, WRITE, mark("a0", false)).await;
    secure.ok(root, WRITE, json!({"delete": ["a0"]})).await;

    let first = json!(["upsert", "root", {"family": {"from": null, "to": "a0"}, "matter": {"from": null, "to": "m1"}}]);
    let whole = read(root, "a0").await.body;
    let expected = json!([
        ["delete", "root", {}],
        ["patch", "root", {"privileged": {"from": true, "to": false}}],
        ["patch", "root", {"tags": {"from": ["secret"], "to": ["plain"]}}],
        ["patch", "root", {"tags": {"from": null, "to": ["secret"]}}],
        ["patch", "ada", {"privileged": {"from": null, "to": true}}],
        first,
    ]);
    assert_eq!(summary(&whole), expected);
    let revealed =
        json!({"privileged": {"from": null, "to": false}, "tags": {"from": null, "to": ["plain"]}});
    assert_eq!(
        summary(&read(&key, "a0").await.body),
        json!([expected[0], ["reveal", null, revealed], first])
    );

    let second_page =
        format!("GET {MAIL}/document-history?id=a0&limit=2&before={}", whole["changes"][1]["snapshot"]);
    let page = secure.ok(root, &second_page, json!({})).await;
    assert_eq!(
        (summary(&page), &page["before"]),
        (json!([expected[2], expected[3]]), &whole["changes"][3]["snapshot"])
    );

    secure.ok(root, &format!("POST {MAIL}/purge"), json!({"ids": ["a0", "zz"]})).await;
    assert_eq!(summary(&read(root, "a0").await.body), json!([["purge", "root", {}]]));
    assert_eq!(read(&key, "a0").await.body.to_string(), absent);
    assert_eq!(read(root, "zz").await.status, 404);
}
