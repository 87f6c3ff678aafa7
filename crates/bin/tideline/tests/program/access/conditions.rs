//! Checks that conditional writes and loads tell a confined key nothing about the documents that are hidden from it.

use serde_json::{Value, json};

use super::SecureCluster;

const WRITE: &str = "POST /v1/collections/matters/write";
const LOAD: &str = "POST /v1/collections/matters/load";

fn record(id: &str, matter: &str, privileged: bool) -> Value {
    json!({"id": id, "text": "memo", "attributes": {"matter": matter, "privileged": privileged}})
}

/// Returns a key that is barred from privileged documents, and one for the scope m1.
async fn start() -> (SecureCluster, String, String) {
    let secure = SecureCluster::start(1).await;
    let attributes = json!({"matter": "keyword", "privileged": "boolean", "note": "keyword"});
    let settings = json!({"attributes": attributes, "cluster_by": "matter"});
    secure.ok(&secure.root, "PUT /v1/collections/matters", settings).await;
    let barred = json!({"role": "write", "filter": {"not": {"eq": {"privileged": true}}}});
    let barred = secure.key("barred", barred).await;
    let scoped = secure.key("scoped", json!({"role": "write", "scopes": ["m1"]})).await;
    (secure, barred, scoped)
}

#[tokio::test]
async fn an_id_whose_last_version_is_hidden_is_forbidden_whatever_the_number() {
    let (secure, barred, scoped) = start().await;
    let root = &secure.root;
    let open = ["open", "open deleted", "open purged"].map(|id| record(id, "m1", false));
    let closed = ["closed", "closed deleted", "closed purged"].map(|id| record(id, "m2", false));
    let first =
        secure.ok(root, WRITE, json!({"upsert": ([open, closed].concat())})).await["snapshot"].clone();
    let mark = json!({"filter": {"eq": {"matter": "m2"}}, "set": {"privileged": true}});
    secure.ok(root, "POST /v1/collections/matters/patch", mark).await;
    secure.ok(root, WRITE, json!({"delete": ["open deleted", "closed deleted"]})).await;
    let purge = json!({"ids": ["open purged", "closed purged"]});
    let last = secure.ok(root, "POST /v1/collections/matters/purge", purge).await["snapshot"].clone();

    let write = |id, since: &Value| json!({"upsert": [record(id, "m1", false)], "if_unchanged_since": since});
    let hidden = ["closed", "closed deleted", "closed purged"];
    // Nothing is left of a purged document by which the barred key's filter could judge it.
    let cases =
        hidden.iter().flat_map(|&id| [(&barred, id), (&scoped, id)]).chain([(&barred, "open purged")]);
    for (key, id) in cases {
        let message = format!("the last version of {id:?} is outside this key's filter");
        let refusal = json!({"error": {"code": "forbidden", "message": message, "retryable": false}});
        for since in [&json!(0), &first, &last, &json!(1 << 30)] {
            assert_eq!(secure.send(key, WRITE, write(id, since)).await.body, refusal);
        }
        for (dry_run, replace) in [(false, false), (true, false), (false, true)] {
            let documents = [record("new", "m1", false), record(id, "m1", false)];
            let load = json!({"documents": documents, "dry_run": dry_run, "replace": replace});
            assert_eq!(secure.send(key, LOAD, load).await.body, refusal);
        }
    }
    for (key, id) in [(&barred, "open"), (&barred, "open deleted"), (&scoped, "open purged")] {
        assert_eq!(secure.send(key, WRITE, write(id, &json!(0))).await.body["error"]["ids"], json!([id]));
        secure.ok(key, WRITE, write(id, &last)).await;
    }
    secure.ok(&barred, WRITE, write("new", &json!(0))).await;
    let outside = json!({"documents": [record("newer", "m1", true)], "dry_run": true});
    assert_eq!(secure.send(&barred, LOAD, outside).await.status, 403);
}

#[tokio::test]
async fn a_load_confirms_no_guess_at_what_a_document_held_while_it_was_hidden() {
    let (secure, barred, _) = start().await;
    let written = json!({"id": "a", "attributes": {"privileged": true, "note": "settle"}});
    secure.ok(&secure.root, WRITE, json!({"upsert": [written]})).await;
    secure.ok(&secure.root, WRITE, json!({"patch": [{"id": "a", "unset": ["privileged", "note"]}]})).await;
    let guess = async |note| {
        secure.ok(&barred, LOAD, json!({"documents": [{"id": "a", "attributes": {"note": note}}]})).await
    };
    assert_eq!(guess("settle").await, guess("fight").await);
}

#[tokio::test]
async fn a_load_confirms_no_guess_at_an_earlier_hidden_version_and_undoes_no_patch_since() {
    let (secure, barred, _) = start().await;
    let written = json!({"id": "a", "attributes": {"privileged": true, "note": "settle"}});
    secure.ok(&secure.root, WRITE, json!({"upsert": [written]})).await;
    let release = json!({"id": "a", "unset": ["privileged"], "set": {"note": "released"}});
    secure.ok(&secure.root, WRITE, json!({"patch": [release]})).await;
    secure.ok(&secure.root, LOAD, json!({"documents": [{"id": "a", "text": "new"}], "replace": true})).await;
    for note in ["settle", "fight"] {
        let guess = json!({"documents": [{"id": "a", "attributes": {"note": note}}], "replace": true});
        let answer = secure.ok(&barred, LOAD, guess).await;
        assert_eq!(answer["different"], json!([{"id": "a", "fields": ["attributes.note"]}]));
    }
}
