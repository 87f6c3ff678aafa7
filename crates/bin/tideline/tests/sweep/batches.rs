//! Batches on nodes that hold more and more of one thing.
//!
//! What one search holds for each shard, copy or document may be too little to notice, but hundreds hold it at once.

use serde_json::{Value, json};

use crate::driver::Driver;
use crate::measured::ROOT_KEY;
use crate::requests::{document, schema, words};
use crate::{GROWTH, SPARE_BYTES, judge_sparing};

/// As many as a batch runs at once.
const SEARCHES: usize = 256;
/// Each search has several reservations, which are free while they are small.
const SPARE_BYTES_A_SEARCH: u64 = 48 << 10;

/// A name, and the search at a place in the batch.
type Kind = (&'static str, fn(usize) -> Value);

/// `prepare` runs before each batch.
fn sweep(size: usize, fill: fn(&Driver, usize), prepare: fn(&mut Driver, usize), kinds: &[Kind]) {
    let run = |size| {
        let node = &mut Driver::start();
        fill(node, size);
        node.settle();
        Vec::from_iter(kinds.iter().map(|(_, search)| {
            prepare(node, size);
            let batch = json!({"searches": Value::from_iter((0..SEARCHES).map(search))});
            node.measure(ROOT_KEY, "POST c/searches", &batch, 200)
        }))
    };
    let [small, large] = [size / GROWTH, size].map(run);
    let cases =
        kinds.iter().enumerate().map(|(place, kind)| (kind.0.to_owned(), [small[place], large[place]]));
    judge_sparing(SPARE_BYTES + SEARCHES as u64 * SPARE_BYTES_A_SEARCH, cases);
}

fn write(node: &Driver, documents: impl Iterator<Item = Value>) {
    for some in Vec::from_iter(documents).chunks(10_000) {
        node.must("POST c/write", json!({"upsert": some}));
    }
}

fn vector(place: usize) -> Value {
    json!([1000, 1 + place])
}

fn sum(place: usize) -> Value {
    json!({"text": "w1", "vector": vector(place), "fusion": {"sum": {"text": 1, "vector": 1}}})
}

fn fusion(place: usize) -> Value {
    json!({"text": "w1", "vector": vector(place), "fusion": {"rrf": {"window": 10}}})
}

const OF_SHARDS: &[Kind] = &[
    ("vectors", |it| json!({"vector": vector(it)})),
    ("words", |it| json!({"text": format!("w{it}")})),
    ("many words", |_| json!({"text": words(33)})),
    ("facets", |_| json!({"facets": {"matter": {"top": 2}}})),
    ("relatives", |it| json!({"filter": {"related": {"by": "family", "to": {"eq": {"n": it}}}}})),
];

/// Replicas put a write off until a search wants it, so each search of the batch has to wait for each shard.
#[test]
fn more_shards_that_have_yet_to_apply_a_write() {
    let create = |node: &Driver, shards| _ = node.must("PUT c", schema(shards));
    sweep(96, create, |node, shards| write(node, (0..4 * shards).map(document)), OF_SHARDS);
}

fn write_copies(node: &Driver, copies: usize) {
    node.must("PUT c", json!({"shards": 1, "dimensions": 2}));
    write(node, (0..copies).map(|it| json!({"id": format!("d{it}"), "text": "w1", "vector": [1, 0]})));
}

/// No bound parts copies, so all of them wait to be read. A node that has just started knows no sets of them.
#[test]
fn more_copies_of_a_vector() {
    let kinds: &[Kind] = &[
        ("vectors", |it| json!({"vector": vector(it)})),
        ("sums", sum),
        ("words", |_| json!({"text": "w1"})),
        ("similar", |it| json!({"filter": {"similar": {"vector": vector(it), "gte": 0.5}}})),
    ];
    sweep(32_000, write_copies, |node, _| _ = node.restart(), kinds);
}

/// The copies that wait are bounded, but a search also notes four bytes of each. Among fewer, the spare memory may hide that.
#[test]
fn more_copies_than_may_wait() {
    let kinds: &[Kind] = &[("vectors", |it| json!({"vector": vector(it)})), ("sums", sum)];
    sweep(512_000, write_copies, |node, _| _ = node.restart(), kinds);
}

/// Each place has a filter of its own. Few pass it, but those lie all over each segment.
fn between(place: usize) -> Value {
    json!({"range": {"n": {"gte": place, "lt": place + 20}}})
}

fn filtered(place: usize, mut search: Value) -> Value {
    search["filter"] = between(place);
    search
}

const FILTERED: &[Kind] = &[
    ("fusions", |it| filtered(it, fusion(it))),
    ("sums", |it| filtered(it, sum(it))),
    ("samples", |it| filtered(it, json!({"sort": {"sample": "seed"}}))),
    ("sorts", |it| filtered(it, json!({"sort": {"by": "n"}}))),
    ("facets", |it| filtered(it, json!({"facets": {"n": {"top": 2}}}))),
    ("groups", |it| filtered(it, json!({"vector": vector(it), "collapse": {"by": "family"}}))),
    ("statistics", |it| filtered(it, json!({"text": "w1", "statistics_of": between(it)}))),
    ("matches", |it| json!({"vector": vector(it), "filter": {"and": [between(it), {"match": "w1 OR w2"}]}})),
    ("phrases", |it| json!({"text": "w1", "filter": {"and": [between(it), {"match": "\"w1 x\""}]}})),
    (
        "similar",
        |it| json!({"filter": {"and": [between(it), {"similar": {"vector": vector(it), "gte": 0.99}}]}}),
    ),
    (
        "relatives",
        |it| json!({"filter": {"related": {"by": "family", "to": {"eq": {"n": it}}}}, "count": true}),
    ),
];

#[test]
fn more_documents_behind_filters() {
    let fill = |node: &Driver, documents| {
        node.must(
            "PUT c",
            json!({"shards": 1, "dimensions": 2, "attributes": {"n": "integer", "family": "keyword"}}),
        );
        let document = |it: usize| {
            let (text, angle) = (format!("w{} x", it % 7), it as f64);
            let (vector, attributes) =
                ([angle.cos(), angle.sin()], json!({"n": it % 1000, "family": format!("f{}", it % 1000)}));
            json!({"id": format!("d{it}"), "text": text, "vector": vector, "attributes": attributes})
        };
        write(node, (0..documents).map(document));
        node.must("POST c/search", json!({}));
    };
    // A merge that began during one batch would allocate during the next, under a reservation from before that.
    sweep(960_000, fill, |node, _| node.settle(), FILTERED);
}
