//! Tries every route with every kind of key.

use std::collections::BTreeSet;

use serde_json::{Value, json};

use super::SecureCluster;

/// The columns of the table. The `cases` keys are for that collection only, and the `m1` keys for
/// that matter only.
const KEYS: [&str; 17] = [
    "none",
    "unknown",
    "revoked",
    "monitor",
    "root",
    "read",
    "write",
    "admin",
    "read-cases",
    "write-cases",
    "admin-cases",
    "read-m1",
    "write-m1",
    "admin-other",
    "read-unfit",
    "review",
    "review-m1",
];

/// One character for each key: `y` if it is allowed, `1` if it gets 401 and `3` if it gets 403.
/// `{name}` is replaced by `cases`.
#[rustfmt::skip]
const TABLE: &[(&str, &str)] = &[
    // The groups of keys are: invalid, from the configuration, for all collections, for `cases`,
    // for m1, for `other`, with a filter that doesn't fit, and reviewers.
    ("yyy yy yyy yyy yy y y yy", "GET /livez"),
    ("yyy yy yyy yyy yy y y yy", "GET /readyz"),
    ("111 yy yyy 333 33 3 3 y3", "GET /metrics"),
    ("111 yy yyy 333 33 3 3 y3", "GET /v1/cluster"),
    ("111 yy yyy 333 33 3 3 y3", "GET /v1/cluster/replicas"),
    ("111 yy yyy 333 33 3 3 y3", "GET /v1/cluster/usage"),
    ("111 3y 33y 333 33 3 3 33", "PUT /v1/cluster/nodes/{node}/drain"),
    ("111 3y 33y 333 33 3 3 33", "DELETE /v1/cluster/nodes/{node}/drain"),
    ("111 3y 33y 333 33 3 3 33", "DELETE /v1/cluster/nodes/{node}"),
    ("111 3y 33y 333 33 3 3 33", "PUT /v1/cluster/repair-pause"),
    ("111 3y 33y 333 33 3 3 33", "POST /v1/cluster/found"),
    ("111 3y 33y 333 33 3 3 33", "POST /v1/cluster/go-on-without"),
    ("111 3y 33y 333 33 3 3 33", "POST /v1/cluster/force-recovery"),
    ("111 3y 33y 333 33 3 3 33", "PUT /v1/cluster/confirmed/{what}"),
    ("111 yy yyy yyy yy y y yy", "GET /v1/whoami"),
    ("111 yy yyy yyy yy y y yy", "GET /v1/position"),
    ("yyy yy yyy yyy yy y y yy", "GET /v1/sign-in"),
    ("111 3y 33y 333 33 3 3 33", "GET /v1/grants"),
    ("111 3y 33y 333 33 3 3 33", "PUT /v1/grants/{group}"),
    ("111 3y 33y 333 33 3 3 33", "DELETE /v1/grants/{group}"),
    ("111 3y 33y 333 33 3 3 33", "PUT /v1/grants?group=a/b"),
    ("111 3y 33y 333 33 3 3 33", "DELETE /v1/grants?group=a/b"),
    ("111 3y 33y 333 33 3 3 33", "GET /v1/keys"),
    ("111 3y 33y 333 33 3 3 33", "PUT /v1/keys/{key}"),
    ("111 3y 33y 333 33 3 3 33", "DELETE /v1/keys/{key}"),
    ("111 yy yyy yyy yy y y yy", "GET /v1/collections"),
    ("111 3y yyy yyy yy 3 3 yy", "GET /v1/collections/{name}"),
    ("111 3y 33y 33y 33 3 3 33", "PUT /v1/collections/{name}"),
    ("111 3y 33y 33y 33 3 3 33", "PATCH /v1/collections/{name}"),
    ("111 3y 33y 333 33 3 3 33", "PUT /v1/collections/{name}/replicas"),
    ("111 3y 33y 333 33 3 3 33", "PUT /v1/collections/{name}/shards"),
    ("111 3y 33y 333 33 3 3 33", "DELETE /v1/collections/{name}/split"),
    ("111 3y yyy yyy yy 3 3 yy", "GET /v1/collections/{name}/documents"),
    ("111 3y yyy yyy yy 3 3 yy", "GET /v1/collections/{name}/documents/{id}"),
    ("111 3y yyy yyy yy 3 3 yy", "GET /v1/collections/{name}/documents/{id}/history"),
    ("111 3y yyy yyy yy 3 3 yy", "GET /v1/collections/{name}/document-history"),
    ("111 3y yyy yyy yy 3 3 yy", "POST /v1/collections/{name}/versions"),
    ("111 3y yyy yyy yy 3 3 yy", "POST /v1/collections/{name}/search"),
    ("111 3y yyy yyy yy 3 3 yy", "POST /v1/collections/{name}/searches"),
    ("111 3y yyy yyy yy 3 3 yy", "POST /v1/collections/{name}/embed"),
    ("111 3y yyy yyy yy 3 3 yy", "POST /v1/collections/{name}/explain"),
    ("111 3y yyy yyy yy 3 3 yy", "POST /v1/collections/{name}/terms"),
    ("111 3y 3yy 3yy 3y 3 3 yy", "POST /v1/collections/{name}/write"),
    ("111 3y 3yy 3yy 3y 3 3 33", "POST /v1/collections/{name}/load"),
    ("111 3y 3yy 3yy 3y 3 3 yy", "POST /v1/collections/{name}/patch"),
    ("111 yy yyy yyy yy y y yy", "DELETE /v1/searches/{request_id}"),
    ("111 yy yyy yyy yy y y yy", "DELETE /v1/searches?request_id=a/b"),
    // The body names the collections. `tests/test_several.py` tests which of those a key may search.
    ("111 yy yyy yyy yy y y yy", "POST /v1/search"),
    // `access_filter.rs` tests which receipts a key may rerun.
    ("111 yy yyy yyy yy y y yy", "POST /v1/rerun"),
    ("111 yy yyy yyy yy y y yy", "GET /v1/signers"),
    ("111 3y 33y 333 33 3 3 33", "POST /v1/signers/rotate"),
    ("111 3y 33y 33y 33 3 3 33", "POST /v1/collections/{name}/purge"),
    ("111 3y 33y 33y 33 3 3 33", "POST /v1/collections/{name}/purge/preview"),
    ("111 3y 33y 33y 33 3 3 33", "PUT /v1/collections/{name}/holds/{label}"),
    ("111 3y 33y 33y 33 3 3 33", "DELETE /v1/collections/{name}/holds/{label}"),
    ("111 3y 33y 33y 33 3 3 33", "PUT /v1/collections/{name}/holds?label=.."),
    ("111 3y 33y 33y 33 3 3 33", "DELETE /v1/collections/{name}/holds?label=.."),
    ("111 3y 33y 33y 33 3 3 33", "GET /v1/collections/{name}/seal"),
    ("111 3y 33y 33y 33 3 3 33", "POST /v1/collections/{name}/seal/files"),
    ("111 3y 33y 33y 33 3 3 33", "GET /v1/collections/{name}/history"),
    ("111 3y 33y 33y 33 3 3 33", "POST /v1/collections/{name}/backup/plan"),
    ("111 3y 33y 33y 33 3 3 33", "POST /v1/collections/{name}/backup/page"),
    ("111 3y 33y 33y 33 3 3 33", "POST /v1/collections/{name}/backup/run"),
    ("111 3y 33y 33y 33 3 3 33", "POST /v1/collections/{name}/backup/ending"),
    ("111 3y 33y 33y 33 3 3 33", "POST /v1/collections/{name}/backup/standing"),
    ("111 3y 33y 333 33 3 3 33", "POST /v1/backup/standing"),
    ("111 3y 33y 333 33 3 3 33", "POST /v1/restore/access-copy"),
    ("111 yy yyy yyy yy y y yy", "GET /v1/backup/dropped"),
    ("111 yy yyy yyy yy y y yy", "POST /v1/backup/renew"),
    ("111 3y 33y 33y 33 y 3 33", "POST /v1/backup/archive"),
    ("111 3y 33y 333 33 3 3 33", "POST /v1/backup/access"),
    ("111 3y 33y 333 33 3 3 33", "POST /v1/restore/access"),
    ("111 3y 33y 333 33 3 3 33", "POST /v1/restore/followers"),
    ("111 3y 33y 333 33 3 3 33", "POST /v1/collections/{name}/restore/step"),
    ("111 3y 33y 333 33 3 3 33", "POST /v1/collections/{name}/close"),
    ("111 3y 33y 333 33 3 3 33", "POST /v1/collections/{name}/open"),
    ("111 3y 33y 333 33 3 3 33", "POST /v1/collections/{name}/promote"),
    ("111 3y 33y 333 33 3 3 33", "PUT /v1/collections/{name}/restore"),
    ("111 3y 33y 333 33 3 3 33", "POST /v1/collections/{name}/restore"),
    ("111 3y 33y 333 33 3 3 33", "POST /v1/collections/{name}/restore/blocks"),
    ("111 3y 33y 33y 33 3 3 33", "GET /v1/collections/{name}/idempotency"),
    ("111 3y 33y 333 33 3 3 33", "POST /v1/collections/{name}/idempotency"),
    ("111 3y 33y 33y 33 3 3 33", "POST /v1/collections/{name}/history/scope"),
    ("111 3y yyy yyy yy 3 3 yy", "POST /v1/collections/{name}/production"),
    ("111 3y yyy yyy yy 3 3 yy", "POST /v1/collections/{name}/objections"),
    // This comes last, because the other routes need the collection.
    ("111 3y 33y 33y 33 3 3 33", "DELETE /v1/collections/{name}"),
];

async fn secret_of(secure: &SecureCluster, key: &str) -> String {
    let (role, scope) = key.split_once('-').unwrap_or((key, ""));
    let mut settings = match (role, scope) {
        ("none", _) => return String::new(),
        ("unknown", _) => return tideline_client::Secret::generate().expose().to_owned(),
        ("monitor", _) => return secure.monitor.clone(),
        ("root", _) => return secure.root.clone(),
        ("revoked", _) => json!({"role": "admin"}),
        (_, "") => json!({"role": role}),
        (_, "m1") => json!({"role": role, "filter": {"eq": {"matter": "m1"}}}),
        (_, "unfit") => json!({"role": role, "filter": {"not": {"eq": {"mater": "m2"}}}}),
        (_, collection) => json!({"role": role, "collections": [collection]}),
    };
    if role == "review" {
        settings["may_patch"] = json!(["tags"]);
    }
    secure.key(key, settings).await
}

fn routes_in(description: &Value) -> BTreeSet<String> {
    let paths = description["paths"].as_object().unwrap().iter();
    let routes = paths.flat_map(|(path, methods)| {
        methods.as_object().unwrap().keys().map(move |method| format!("{} {path}", method.to_uppercase()))
    });
    routes.collect()
}

#[tokio::test]
async fn every_route_answers_every_kind_of_key_as_the_table_says() {
    let secure = SecureCluster::start(3).await;
    let routes = routes_in(&secure.ok("", "GET /openapi.json", json!({})).await);
    let rows: BTreeSet<String> =
        TABLE.iter().map(|(_, route)| route.split('?').next().unwrap().to_owned()).collect();
    assert_eq!(routes.symmetric_difference(&rows).collect::<Vec<_>>(), [""; 0], "each route needs a row");

    let mut secrets = Vec::new();
    for key in KEYS {
        secrets.push(secret_of(&secure, key).await);
    }
    secure.ok(&secure.root, "DELETE /v1/keys/revoked", json!({})).await;

    for (expected, route) in TABLE {
        let request = route.replace("{name}", "cases").replace("{id}", "a").replace(['{', '}'], "");
        let mut found = String::new();
        for secret in &secrets {
            found.push(match secure.send(secret, &request, json!({})).await.status {
                401 => '1',
                403 => '3',
                _ => 'y',
            });
        }
        assert_eq!(found, expected.replace(' ', ""), "{route}");
    }
}

#[tokio::test]
async fn another_spelling_of_a_route_is_no_way_round() {
    let secure = SecureCluster::start(1).await;
    let key = secure.key("k", json!({"role": "admin", "collections": ["cases"]})).await;
    for request in [
        "HEAD /v1/collections/other",
        "GET /v1/collections/%6fther",
        "GET /v1/collections/cases%2F..%2Fother",
        "GET /v1/collections/%ff",
    ] {
        assert_eq!(secure.send(&key, request, json!({})).await.status, 403, "{request}");
    }
    let beyond = |name| secure.send(&key, name, json!({}));
    assert_eq!(
        beyond("GET /v1/collections/other").await.body,
        beyond("GET /v1/collections/absent").await.body
    );
    let listed = secure.ok(&key, "GET /v1/collections", json!({})).await;
    assert_eq!(listed["collections"].as_array().unwrap().len(), 1);
}
