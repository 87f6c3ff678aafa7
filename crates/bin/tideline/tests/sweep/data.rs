//! Nodes that hold more and more of one thing. Filling one is measured, then every kind of read, and then a restart.

use serde_json::{Value, json};

use crate::driver::Driver;
use crate::measured::{Cost, ROOT_KEY};
use crate::requests::{document, names, schema, words};
use crate::{GROWTH, judge};

/// Each read has a name, a route and a body. `old` is the snapshot that filling has returned.
fn reads(old: &Value, shards: &Value) -> Vec<(&'static str, &'static str, Value)> {
    let (search, several) = ("POST c/search", "POST /v1/search");
    let related = json!({"related": {"by": "family", "to": {"match": "w1*"}}});
    let facets = json!({"tags": {"top": 10_000}, "family": {"top": 10_000}});
    let file = "00".repeat(32);
    vec![
        ("a word", search, json!({"text": "w1", "count": true})),
        ("many words", search, json!({"text": words(2000)})),
        ("names", search, json!({"filter": {"match": names(500)}})),
        ("a vector", search, json!({"vector": [1, 2], "k": 100_000})),
        ("all hits", search, json!({"k": 100_000, "include": ["text", "attributes", "vector"]})),
        ("a tag", search, json!({"filter": {"eq": {"tags": "t0"}}, "count": true})),
        ("facets", search, json!({"facets": facets})),
        ("a sort", search, json!({"sort": {"by": "family"}, "k": 100_000})),
        ("groups", search, json!({"collapse": {"by": "family"}, "k": 100_000})),
        ("relatives", search, json!({"filter": related, "count": true})),
        ("a scope", search, json!({"text": "w1", "scope": "m0", "facets": facets})),
        ("an old snapshot", search, json!({"snapshot": old, "facets": facets})),
        ("many words in all", several, json!({"collections": ["c*"], "text": words(2000)})),
        ("names in all", several, json!({"collections": ["c*"], "filter": {"match": names(500)}})),
        ("facets of all", several, json!({"collections": ["c*"], "facets": facets})),
        (
            "terms",
            "POST c/terms",
            json!({"terms": ["w1*", "w2"], "families": "family", "split": {"by": "matter"}}),
        ),
        ("patterns", "POST c/explain", json!({"match": "w*"})),
        ("a document", "GET c/documents/d0", Value::Null),
        ("its history", "GET c/documents/d0/history", Value::Null),
        ("deleted versions", "POST c/versions", json!({"deleted": {"exists": "n"}, "ids": [], "since": 0})),
        ("objections", "POST c/objections", json!({"ids": ["d0"], "snapshots": [old], "unchanged": true})),
        ("a preview", "POST c/purge/preview", json!({"scope": "m0"})),
        (
            "a production",
            "POST c/production",
            json!({"ids": ["d0"], "snapshot": old, "file": file, "has_text": true}),
        ),
        ("the seal", "GET c/seal", Value::Null),
        (
            "a scope's history",
            "POST c/history/scope",
            json!({"scope": "m0", "through": old, "shard": 0, "shards": shards}),
        ),
        ("the collections", "GET /v1/collections", Value::Null),
        ("the cluster", "GET /v1/cluster", Value::Null),
        ("the replicas", "GET /v1/cluster/replicas", Value::Null),
        ("the metrics", "GET /metrics", Value::Null),
    ]
}

pub fn routes() -> impl Iterator<Item = &'static str> {
    reads(&Value::Null, &Value::Null).into_iter().map(|read| read.1)
}

/// `fill` gives the collection `c` at least the document `d0`, and returns an old snapshot that can be searched.
fn sweep(size: usize, fill: fn(&Driver, usize) -> Value) {
    let run = |size| {
        let node = &mut Driver::start();
        node.cost();
        let old = fill(node, size);
        node.settle();
        let mut costs = vec![("filling".to_owned(), node.cost())];
        let key = node
            .must("PUT /v1/keys/k", json!({"role": "read", "filter": {"not": {"eq": {"privileged": true}}}}));
        for (name, route, body) in reads(&old, &node.must("GET c", Value::Null)["shards"]) {
            costs.push((name.to_owned(), node.measure(ROOT_KEY, route, &body, 200)));
        }
        let confined =
            node.measure(key["secret"].as_str().unwrap(), "POST c/search", &json!({"snapshot": old}), 200);
        costs.extend([("a confined key".to_owned(), confined), ("restarting".to_owned(), node.restart())]);
        costs
    };
    let [small, large]: [Vec<(String, Cost)>; 2] = [size / GROWTH, size].map(run);
    judge(small.into_iter().zip(large).map(|(small, large)| (small.0, [small.1, large.1])));
}

fn upsert(node: &Driver, numbers: impl Iterator<Item = usize>) -> Value {
    node.must("POST c/write", json!({"upsert": Value::from_iter(numbers.map(document))}))["snapshot"].take()
}

fn create(node: &Driver, shards: usize, documents: usize) -> Value {
    node.must("PUT c", schema(shards));
    upsert(node, 0..documents)
}

#[test]
fn more_documents() {
    sweep(16_000, |node, size| {
        let old = create(node, 2, size);
        upsert(node, 0..size / 2);
        old
    });
}

/// Tiny documents with attributes take several times their size.
#[test]
fn more_documents_in_a_page_of_history() {
    let read = |size| {
        let node = &mut Driver::start();
        let route = format!("GET c/history?after=0&through={}", create(node, 2, size));
        node.settle();
        node.measure(ROOT_KEY, &route, &Value::Null, 200)
    };
    judge([("a page".to_owned(), [2000, 16_000].map(read))]);
}

#[test]
fn more_collections() {
    sweep(240, |node, size| {
        node.must_all((0..size).map(|it| (format!("PUT c{it}"), schema(1))));
        let documents = json!({"upsert": Value::from_iter((0..40).map(document))});
        node.must_all((0..size).map(|it| (format!("POST c{it}/write"), documents.clone())));
        create(node, 1, 40)
    });
}

#[test]
fn more_shards() {
    sweep(256, |node, size| create(node, size, 10 * size));
}

#[test]
fn more_versions_of_a_few_documents_and_their_purge() {
    sweep(3200, |node, size| {
        create(node, 1, 40);
        let write = json!({"upsert": Value::from_iter((0..3).map(document))});
        node.must_all((0..size).map(|_| ("POST c/write".to_owned(), write.clone())));
        let old = node.must("POST c/purge", json!({"ids": ["d1", "d2"]}))["snapshot"].take();
        upsert(node, 0..1);
        node.wait_until_erased("c");
        old
    });
}

#[test]
fn more_purges_of_the_same_documents() {
    sweep(400, |node, size| {
        create(node, 1, 1);
        for _ in 0..size {
            upsert(node, 1..6);
            node.must("POST c/purge", json!({"ids": ["d1", "d2", "d3", "d4", "d5"]}));
        }
        let old = upsert(node, 0..1);
        upsert(node, 0..1);
        node.wait_until_erased("c");
        old
    });
}

fn tag(node: &Driver, tags: impl Iterator<Item = usize>) -> Value {
    let tags = Value::from_iter(tags.map(|it| format!("t{it}")));
    node.must("POST c/patch", json!({"filter": {"exists": "n"}, "add": {"tags": tags}}))["snapshot"].take()
}

#[test]
fn more_tags() {
    sweep(80, |node, size| {
        create(node, 1, 3000);
        Vec::from_iter((0..8).map(|round| tag(node, round * size..(round + 1) * size))).swap_remove(3)
    });
}

#[test]
fn more_patches_of_one_document() {
    sweep(3200, |node, size| {
        let old = create(node, 1, 40);
        let patch = |it| json!({"patch": [{"id": "d0", "add": {"tags": [format!("t{it}")]}}]});
        node.must_all((0..size).map(|it| ("POST c/write".to_owned(), patch(it))));
        old
    });
}

#[test]
fn more_purged_documents() {
    sweep(24_000, |node, size| {
        create(node, 2, 1);
        upsert(node, (0..size).map(|it| 2 * it + 1));
        let old = node.must("POST c/purge", json!({"scope": "m1"}))["snapshot"].take();
        upsert(node, 0..1);
        node.wait_until_erased("c");
        old
    });
}
