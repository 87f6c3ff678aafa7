//! Requests that grow in each dimension that a limit names. They go to one small collection.

use serde_json::{Value, json};

use crate::driver::Driver;
use crate::measured::ROOT_KEY;
use crate::{GROWTH, judge};

/// What grows, the route, the larger size, and the body for a size. A `#` in the route stands for the size.
type Case = (&'static str, &'static str, usize, fn(usize) -> Value);

const SEARCH: &str = "POST c/search";

fn each<T: Into<Value>>(count: usize, make: impl Fn(usize) -> T) -> Value {
    (0..count).map(make).collect()
}

pub fn joined(count: usize, separator: &str, make: impl Fn(usize) -> String) -> String {
    Vec::from_iter((0..count).map(make)).join(separator)
}

pub fn words(count: usize) -> String {
    joined(count, " ", |it| format!("w{it}"))
}

pub fn names(count: usize) -> String {
    joined(count, " OR ", |it| format!("\"w{it} w{}\"", it + 1))
}

fn ids(count: usize) -> Value {
    each(count, |it| format!("d{it}"))
}

fn marks(count: usize) -> String {
    format!("a{}{}", "\u{483}".repeat(count), "\u{306}".repeat(count))
}

fn conditions(count: usize) -> Value {
    json!({"and": each(count, |it| json!({"in": {"n": each(20, |place| if place < 19 { 0 } else { it })}}))})
}

fn matching(expression: String) -> Value {
    json!({"filter": {"match": expression}, "include": ["highlights", "excerpt"]})
}

pub fn schema(shards: usize) -> Value {
    let attributes = json!({"n": "integer", "sent": "date", "family": "keyword", "matter": "keyword",
        "tags": "keywords", "subject": "text", "privileged": "boolean"});
    json!({"shards": shards, "dimensions": 2, "attributes": attributes, "cluster_by": "matter"})
}

pub fn document(number: usize) -> Value {
    let text = joined(12, " ", |place| format!("w{}", number % 400 * 7 + place));
    let attributes = json!({"n": number, "family": format!("f{}", number / 3), "matter": format!("m{}", number % 2),
        "subject": text, "sent": "2001-12-02"});
    json!({"id": format!("d{number}"), "text": text, "vector": [1, number], "attributes": attributes})
}

const TEXTS: &[Case] = &[
    ("words", SEARCH, 32_000, |n| json!({"text": words(n), "include": ["highlights"]})),
    (
        "words of a sum",
        SEARCH,
        16_000,
        |n| json!({"text": words(n), "vector": [1, 2], "fusion": {"sum": {"text": 1, "vector": 1}}}),
    ),
    ("the letters of a word", SEARCH, 1 << 19, |n| json!({"text": "é".repeat(n)})),
    ("the marks of a word", SEARCH, 64_000, |n| json!({"text": marks(n)})),
    ("the marks in a match", SEARCH, 32_000, |n| matching(marks(n))),
    ("hyphens at the ends of lines", SEARCH, 64_000, |n| json!({"text": "ab\u{ad}\n".repeat(n / 2)})),
    ("phrases", SEARCH, 8000, |n| matching(names(n))),
    ("the words of a phrase", SEARCH, 16_000, |n| matching(format!("\"{}\"", words(n)))),
    ("wildcards", SEARCH, 4000, |n| matching(joined(n, " OR ", |it| format!("w{it}*")))),
    ("proximities", SEARCH, 4000, |n| matching(joined(n, " OR ", |it| format!("(w{it} W/3 w{})", it + 2)))),
    ("prefixes", SEARCH, 12_000, |n| matching(joined(n, " OR ", |it| format!("subject:é{it}")))),
    (
        "patterns to explain",
        "POST c/explain",
        64,
        |n| json!({"match": joined(n, " OR ", |it| format!("w{it}*"))}),
    ),
    (
        "terms",
        "POST c/terms",
        8000,
        |n| json!({"terms": each(n, |it| format!("w{it}")), "families": "family"}),
    ),
    (
        "pasted terms",
        "POST c/terms",
        8000,
        |n| json!({"terms": each(n, |it| format!("w{it}")), "pasted": true}),
    ),
    ("the marks in terms", "POST c/terms", 32_000, |n| json!({"terms": [marks(n)]})),
    ("words in several", "POST /v1/search", 32_000, |n| json!({"collections": ["c*"], "text": words(n)})),
];

const FILTERS: &[Case] = &[
    ("values", SEARCH, 200_000, |n| json!({"filter": {"in": {"n": each(n, |it| it)}}})),
    ("ids", SEARCH, 100_000, |n| json!({"filter": {"in": {"_id": ids(n)}}})),
    ("numbers of writes", SEARCH, 200_000, |n| json!({"filter": {"in": {"_written": each(n, |it| it % 3)}}})),
    (
        "days",
        SEARCH,
        8000,
        |n| json!({"filter": {"in": {"sent": each(n, |it| format!("{:04}-12-02", it + 1))}}}),
    ),
    ("clauses", SEARCH, 16_000, |n| json!({"filter": {"or": each(n, |it| json!({"eq": {"n": it}}))}})),
    (
        "matches",
        SEARCH,
        4000,
        |n| json!({"filter": {"or": each(n, |it| json!({"match": format!("w{it}")}))}}),
    ),
    (
        "patterns",
        SEARCH,
        1600,
        |n| json!({"filter": {"or": each(n, |it| json!({"like": {"family": format!("*{it}")}}))}}),
    ),
    (
        "conditions of statistics",
        SEARCH,
        8000,
        |n| json!({"text": "w1", "filter": conditions(n), "statistics_of": conditions(n)}),
    ),
    (
        "related",
        SEARCH,
        256,
        |n| json!({"filter": {"or": each(n, |it| json!({"related": {"by": "family", "to": {"range": {"n": {"gte": it}}}}}))}}),
    ),
    (
        "similar",
        SEARCH,
        16,
        |n| json!({"filter": {"or": each(n, |it| json!({"similar": {"vector": [1, it], "gte": 0.5}}))}}),
    ),
    ("named attributes", SEARCH, 100_000, |n| json!({"attributes": vec!["n"; n], "include": ["attributes"]})),
    ("a seed", SEARCH, 256, |n| json!({"sort": {"sample": "x".repeat(n)}})),
    (
        "searches of a batch",
        "POST c/searches",
        1000,
        |n| json!({"searches": each(n, |it| json!({"text": format!("w{it}")}))}),
    ),
    (
        "values in a batch",
        "POST c/searches",
        200_000,
        |n| json!({"searches": [{"filter": {"in": {"n": each(n, |it| it)}}}]}),
    ),
    (
        "values in a report",
        "POST c/terms",
        200_000,
        |n| json!({"terms": ["w1"], "filter": {"in": {"n": each(n, |it| it)}}}),
    ),
    ("names of collections", "POST /v1/search", 8000, |n| json!({"collections": vec!["c*"; n]})),
    ("ids of versions", "POST c/versions", 1000, |n| json!({"ids": ids(n), "since": 0})),
    ("leaving ids", "POST c/objections", 10_000, |n| json!({"ids": ids(n)})),
    (
        "withheld filters",
        "POST c/objections",
        1000,
        |n| json!({"ids": ids(300), "withheld": each(n, |it| json!({"eq": {"n": it}}))}),
    ),
    ("ids to preview", "POST c/purge/preview", 40_000, |n| json!({"ids": ids(n)})),
];

fn new_documents(prefix: &str, count: usize) -> Value {
    each(count, |it| json!({"id": format!("{prefix}{count}-{it}"), "text": "w1 w2"}))
}

const CHANGES: &[Case] = &[
    ("upserts", "POST c/write", 16_000, |n| json!({"upsert": new_documents("u", n)})),
    (
        "patches",
        "POST c/write",
        16_000,
        |n| json!({"patch": each(n, |it| json!({"id": format!("u{n}-{it}"), "set": {"family": format!("g{it}")}}))}),
    ),
    (
        "conditional deletes",
        "POST c/write",
        16_000,
        |n| json!({"delete": each(n, |it| format!("x{n}-{it}")), "if_unchanged_since": 0}),
    ),
    ("records", "POST c/load", 16_000, |n| json!({"documents": new_documents("l", n)})),
    (
        "records that exist",
        "POST c/load",
        16_000,
        |n| json!({"documents": new_documents("l", n), "replace": true}),
    ),
    ("ids to purge", "POST c/purge", 16_000, |n| json!({"ids": each(n, |it| format!("l{n}-{it}"))})),
];

const DOCUMENTS: &[Case] = &[
    (
        "the words of a text",
        "POST c/write",
        1_280_000,
        |n| json!({"upsert": [{"id": "t", "text": words(n)}]}),
    ),
    ("the marks of a text", "POST c/write", 64_000, |n| json!({"upsert": [{"id": "m", "text": marks(n)}]})),
    (
        "keywords",
        "POST c/write",
        64_000,
        |n| json!({"upsert": [{"id": "k", "attributes": {"tags": ids(n)}}]}),
    ),
    ("passages", "POST c/write", 4096, |n| {
        let passages = each(n, |it| json!({"start": it, "end": it + 1, "vector": [1, it]}));
        json!({"upsert": [{"id": "p", "text": "a".repeat(n), "passages": passages}]})
    }),
    (
        "tags of a patch",
        "POST c/patch",
        4000,
        |n| json!({"filter": {"exists": "n"}, "add": {"tags": ids(n)}}),
    ),
    (
        "attributes",
        "PUT a#",
        256,
        |n| json!({"attributes": Value::from_iter((0..n).map(|it| (format!("a{it}"), "keyword")))}),
    ),
    (
        "added attributes",
        "PATCH c",
        240,
        |n| json!({"attributes": Value::from_iter((0..n).map(|it| (format!("a{it}"), "keyword")))}),
    ),
    (
        "a key's filter",
        "PUT /v1/keys/k#",
        1600,
        |n| json!({"role": "read", "filter": {"in": {"n": each(n, |it| it)}}}),
    ),
];

pub fn routes() -> impl Iterator<Item = &'static str> {
    [TEXTS, FILTERS, CHANGES, DOCUMENTS].into_iter().flatten().map(|case| case.1).chain([RERUN])
}

fn node() -> Driver {
    let node = Driver::start();
    node.must("PUT c", schema(2));
    node.must("POST c/write", json!({"upsert": each(300, document)}));
    node.settle();
    node
}

/// The work that changes leave for the background is waited for, and counts.
fn sweep(cases: &[Case], are_changes: bool) {
    let node = &mut node();
    judge(cases.iter().map(|&(name, route, size, body)| {
        let measure = |size: usize| {
            let (route, body) = (route.replace('#', &size.to_string()), body(size));
            if !are_changes {
                return node.measure(ROOT_KEY, &route, &body, 200);
            }
            node.cost();
            node.must(&route, body);
            node.settle();
            node.cost()
        };
        (name.to_owned(), [size / GROWTH, size].map(measure))
    }));
}

#[test]
fn longer_texts_and_expressions() {
    sweep(TEXTS, false);
}

#[test]
fn longer_filters_and_lists() {
    sweep(FILTERS, false);
}

#[test]
fn more_changes_in_a_write() {
    sweep(CHANGES, true);
}

#[test]
fn larger_documents_and_settings() {
    sweep(DOCUMENTS, true);
}

const RERUN: &str = "POST /v1/rerun";

#[test]
fn reruns_of_longer_searches() {
    let node = &mut node();
    let names = [
        "words",
        "the marks of a word",
        "phrases",
        "terms",
        "words in several",
        "ids",
        "conditions of statistics",
    ];
    judge(TEXTS.iter().chain(FILTERS).filter(|case| names.contains(&case.0)).map(
        |&(name, route, size, body)| {
            let measure = |size| {
                let receipt = node.must(route, body(size))["receipt"].take();
                node.measure(ROOT_KEY, RERUN, &json!({"receipt": receipt}), 200)
            };
            (name.to_owned(), [size / GROWTH, size].map(measure))
        },
    ));
}
