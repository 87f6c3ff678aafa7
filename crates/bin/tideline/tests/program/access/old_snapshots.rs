//! Checks that an old snapshot shows a key nothing that its filter or scopes hide from it now.

use serde_json::{Value, json};

use super::access_filter::run_as_root;
use super::{SEARCH, SecureCluster, WRITE, document};

const REVIEW: &str = "/v1/collections/review";

/// A collection whose documents are all unmarked, and a key that doesn't see those which are marked.
struct Review {
    secure: SecureCluster,
    key: String,
}

impl Review {
    async fn start(nodes: usize) -> Self {
        let secure = SecureCluster::start(nodes).await;
        let attributes = json!({"matter": "keyword", "privileged": "boolean", "tags": "keywords"});
        let settings = json!({"attributes": attributes, "cluster_by": "matter"});
        secure.ok(&secure.root, &format!("PUT {REVIEW}"), settings).await;
        let filter = json!({"not": {"eq": {"privileged": true}}});
        let key = secure.key("other-side", json!({"role": "write", "filter": filter})).await;
        Self { secure, key }
    }

    async fn write(&self, write: Value) -> u64 {
        let written = self.secure.ok(&self.secure.root, &format!("POST {REVIEW}/write"), write).await;
        written["snapshot"].as_u64().unwrap()
    }

    async fn status_at(&self, key: &str, snapshot: u64) -> u16 {
        let search = json!({"snapshot": snapshot, "scope": "m1"});
        self.secure.send(key, &format!("POST {REVIEW}/search"), search).await.status
    }
}

fn marking(id: &str, privileged: bool) -> Value {
    json!({"patch": [{"id": id, "set": {"privileged": privileged}}]})
}

#[tokio::test]
async fn a_snapshot_that_shows_what_is_hidden_now_is_refused_alike_whatever_is_asked() {
    let review = Review::start(3).await;
    let Review { secure, key } = &review;
    let snapshot = review.write(json!({"upsert": [document("a", "m1"), document("b", "m2")]})).await;
    let post = |route: &str, mut body: Value| {
        body["snapshot"] = snapshot.into();
        (format!("POST {REVIEW}/{route}"), body)
    };
    let mut requests = vec![
        post("search", json!({"text": "m2", "include": ["text"]})),
        post("search", json!({"text": "absent"})),
        post("search", json!({"scope": "m1"})),
        post("explain", json!({"match": "mem*"})),
        post("terms", json!({"terms": ["m2"]})),
    ];
    let mut reruns = Vec::new();
    for (request, body) in &requests {
        reruns.push(json!({"receipt": secure.ok(key, request, body.clone()).await["receipt"]}));
    }
    for id in ["a", "b", "absent"] {
        requests.push((format!("GET {REVIEW}/documents/{id}?snapshot={snapshot}"), json!({})));
        requests.push(post("patch", json!({"filter": {"eq": {"_id": id}}, "add": {"tags": ["x"]}})));
    }

    let marked = review.write(marking("b", true)).await;
    let refusal = secure.send(key, &requests[0].0, requests[0].1.clone()).await.body;
    assert_eq!(refusal["error"]["code"], "forbidden");
    for (request, body) in requests {
        assert_eq!(secure.send(key, &request, body.clone()).await.body, refusal, "{request} {body}");
    }
    // A rerun is refused only if its own answer has changed.
    let mut refusals = Vec::new();
    for (rerun, status) in reruns.into_iter().zip([403, 200, 200, 403, 403]) {
        let reply = secure.send(key, "POST /v1/rerun", rerun.clone()).await;
        assert_eq!(reply.status, status);
        refusals.extend((status == 403).then_some(reply.body));
        secure.ok(&secure.root, "POST /v1/rerun", rerun).await;
    }
    assert!(refusals.iter().all(|it| *it == refusals[0]), "{refusals:?}");
    review.write(json!({"upsert": [document("c", "m1")]})).await;
    assert_eq!(review.status_at(key, marked).await, 200);
    assert_eq!(review.status_at(key, snapshot - 1).await, 200);
}

#[tokio::test]
async fn a_snapshot_is_refused_only_after_changes_that_hide_one_of_its_documents() {
    let review = Review::start(1).await;
    let upsert = |id, privileged| json!({"upsert": [{"id": id, "attributes": {"matter": "m1", "privileged": privileged}}]});
    let delete = |id| json!({"delete": [id]});
    for (changes, status) in [
        (vec![json!({"patch": [{"id": "a", "add": {"tags": ["hot"]}}]}), marking("a", false)], 200),
        (vec![upsert("a", false), delete("a")], 200),
        (vec![upsert("newer", false), marking("newer", true)], 200),
        (vec![marking("a", true), marking("a", false)], 200),
        (vec![upsert("a", true)], 403),
        (vec![upsert("a", false), marking("a", true)], 403),
        (vec![marking("a", true), delete("a")], 403),
        (vec![delete("a"), upsert("a", true), delete("a")], 403),
        // A redacted version may be seen, but the one that was marked stays hidden.
        (vec![marking("a", true), upsert("a", false)], 403),
        // So do the versions before it, which may have the same text. The key itself can reuse a deleted id.
        (vec![upsert("a", false), marking("a", true), upsert("a", false)], 403),
        (vec![upsert("a", true), delete("a"), upsert("a", false)], 403),
    ] {
        let snapshot = review.write(upsert("a", false)).await;
        for change in &changes {
            review.write(change.clone()).await;
        }
        assert_eq!(review.status_at(&review.key, snapshot).await, status, "{changes:?}");
    }
}

#[tokio::test]
async fn a_snapshot_stays_refused_after_a_restore() {
    let review = Review::start(1).await;
    let Review { secure, key } = &review;
    let snapshot = review.write(json!({"upsert": [document("a", "m1")]})).await;
    let marked = review.write(marking("a", true)).await;
    review.write(json!({"upsert": [document("b", "m1")]})).await;
    let url = &secure.cluster.nodes()[0].url;
    run_as_root(secure, &["backup", "review", "--archive", "archive", "--url", url]).await;
    secure.ok(&secure.root, &format!("DELETE {REVIEW}"), json!({})).await;
    run_as_root(secure, &["restore", "review", "--archive", "archive", "--url", url]).await;
    assert_eq!((review.status_at(key, snapshot).await, review.status_at(key, marked).await), (403, 200));
}

#[tokio::test]
async fn a_document_that_leaves_a_keys_scopes_closes_its_old_snapshots_to_that_key_alone() {
    let review = Review::start(1).await;
    let key_for = |name, scopes| review.secure.key(name, json!({"role": "read", "scopes": scopes}));
    let narrow = key_for("narrow", json!(["m1"])).await;
    let wide = key_for("wide", json!(["m1", "m2"])).await;
    let snapshot = review.write(json!({"upsert": [document("a", "m1"), document("b", "m3")]})).await;
    review.write(json!({"upsert": [document("a", "m2"), document("b", "m4")]})).await;
    assert_eq!(review.status_at(&narrow, snapshot).await, 403);
    assert_eq!(review.status_at(&wide, snapshot).await, 200);
}

#[tokio::test]
async fn fetching_does_not_tell_a_key_with_a_filter_which_id_was_purged() {
    let secure = SecureCluster::start(1).await;
    let key = secure.key_for("m1").await;
    let snapshot = secure.ok(&key, SEARCH, json!({})).await["snapshot"].clone();
    secure.ok(&secure.root, WRITE, json!({"upsert": [document("c", "m1")]})).await;
    secure.ok(&secure.root, "POST /v1/collections/cases/purge", json!({"ids": ["b"]})).await;
    for (id, status) in [("a", 200), ("b", 410), ("absent", 410)] {
        let request = format!("GET /v1/collections/cases/documents/{id}?snapshot={snapshot}");
        assert_eq!(secure.send(&key, &request, json!({})).await.status, status, "{id}");
    }
}
