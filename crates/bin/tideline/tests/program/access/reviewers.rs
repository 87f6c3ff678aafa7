//! Checks the role `review`, marks that hide a document from their own maker, and keys that expire.

use std::time::{Duration, SystemTime};

use serde_json::{Value, json};

use super::SecureCluster;
use crate::support::eventually;

pub const MAIL: &str = "/v1/collections/mail";
pub const SEARCH: &str = "POST /v1/collections/mail/search";
pub const WRITE: &str = "POST /v1/collections/mail/write";
pub const PATCH: &str = "POST /v1/collections/mail/patch";

pub fn first_level() -> Value {
    json!({"role": "review", "may_patch": ["tags", "privileged"], "filter": {"not": {"eq": {"privileged": true}}}})
}

pub fn mark(id: &str, privileged: bool) -> Value {
    json!({"patch": [{"id": id, "set": {"privileged": privileged}}]})
}

pub fn ids(answer: &Value) -> Vec<&str> {
    answer["hits"].as_array().unwrap().iter().map(|hit| hit["id"].as_str().unwrap()).collect()
}

impl SecureCluster {
    /// A cluster whose collection `mail` has the documents `a0` to `a5` in the scope m1, and `b0` to `b5` in m2.
    pub(super) async fn with_mail(nodes: usize) -> Self {
        let secure = Self::start(nodes).await;
        let attributes =
            json!({"matter": "keyword", "family": "keyword", "tags": "keywords", "privileged": "boolean"});
        let settings = json!({"attributes": attributes, "cluster_by": "matter", "dimensions": 2});
        secure.ok(&secure.root, &format!("PUT {MAIL}"), settings).await;
        let document = |(letter, matter), number: usize| {
            json!({
                "id": format!("{letter}{number}"),
                "text": format!("memo word{letter}{number}{}", " more".repeat(number)),
                "passages": [{"start": 0, "end": 4, "vector": [6 - number, 1]}],
                "attributes": {"matter": matter, "family": format!("{letter}{}", number / 2)},
            })
        };
        let matters = [("a", "m1"), ("b", "m2")].into_iter();
        let documents = Vec::from_iter(matters.flat_map(|it| (0..6).map(move |number| document(it, number))));
        secure.ok(&secure.root, WRITE, json!({"upsert": documents})).await;
        secure
    }

    pub(super) async fn status(&self, key: &str, request: &str, body: Value) -> u16 {
        self.send(key, request, body).await.status
    }
}

#[tokio::test]
async fn a_reviewer_changes_nothing_but_the_attributes_that_she_is_given() {
    let secure = SecureCluster::with_mail(1).await;
    let key = secure.key("ada", json!({"role": "review", "may_patch": ["tags"]})).await;
    let tag = json!({"id": "a0", "add": {"tags": ["hot"]}});
    let before = secure.ok(&key, WRITE, json!({"patch": [tag]})).await["snapshot"].clone();
    for (route, body) in [
        (WRITE, json!({"delete": ["a0"]})),
        (WRITE, json!({"patch": [tag], "upsert": [{"id": "new", "attributes": {"tags": ["x"]}}]})),
        (WRITE, json!({"patch": [tag, {"id": "a1", "set": {"family": "x"}}]})),
        (WRITE, json!({"patch": [{"id": "a1", "add": {"tags": ["x"]}, "unset": ["privileged"]}]})),
        (PATCH, json!({"filter": {"and": []}, "set": {"privileged": false}})),
    ] {
        assert_eq!(secure.status(&key, route, body.clone()).await, 403, "{body}");
    }
    assert_eq!(secure.ok(&key, SEARCH, json!({})).await["snapshot"], before);
    let all = json!({"filter": {"and": []}, "remove": {"tags": ["hot"]}});
    assert_eq!(secure.ok(&key, PATCH, all).await["count"], 12);
    for settings in [json!({"role": "review"}), json!({"role": "write", "may_patch": ["tags"]})] {
        assert_eq!(secure.status(&secure.root, "PUT /v1/keys/bad", settings).await, 400);
    }
}

#[tokio::test]
async fn a_reviewer_can_mark_a_document_out_of_her_sight_but_not_back() {
    let secure = SecureCluster::with_mail(1).await;
    let key = secure.key("ada", first_level()).await;
    let mut marking = mark("a0", true);
    marking["idempotency_key"] = json!("once");
    let family =
        json!({"filter": {"eq": {"family": "a1"}}, "set": {"privileged": true}, "idempotency_key": "f"});
    for (route, body) in [(WRITE, marking), (PATCH, family)] {
        assert_eq!(secure.ok(&key, route, body.clone()).await, secure.ok(&key, route, body).await);
    }
    assert_eq!(ids(&secure.ok(&key, SEARCH, json!({"scope": "m1"})).await), ["a1", "a4", "a5"]);
    let hidden = secure.send(&key, WRITE, mark("a0", false)).await;
    let absent = secure.send(&key, WRITE, mark("zz", false)).await;
    assert_eq!((hidden.status, hidden.body.to_string()), (404, absent.body.to_string().replace("zz", "a0")));
}

#[tokio::test]
async fn a_key_stops_working_when_it_expires() {
    let secure = SecureCluster::start(1).await;
    let until =
        |end| json!({"role": "read", "expires_at": humantime::format_rfc3339_millis(end).to_string()});
    assert_eq!(secure.status(&secure.root, "PUT /v1/keys/past", until(SystemTime::UNIX_EPOCH)).await, 400);
    let tomorrow = until(SystemTime::now() + Duration::from_secs(86_400));
    let lasting = secure.key("lasting", tomorrow.clone()).await;
    assert_eq!(secure.ok(&lasting, "GET /v1/whoami", json!({})).await["expires_at"], tomorrow["expires_at"]);
    let brief = secure.key("brief", until(SystemTime::now() + Duration::from_secs(4))).await;
    let is_refused =
        || async { (secure.status(&brief, super::SEARCH, json!({})).await == 401).then_some(()) };
    eventually("the key to expire", is_refused).await;
    assert_eq!(secure.status(&brief, "GET /v1/whoami", json!({})).await, 401);
    secure.ok(&lasting, super::SEARCH, json!({})).await;
}
