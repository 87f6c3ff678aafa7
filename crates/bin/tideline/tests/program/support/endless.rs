//! A search that takes hours. Unlike one that waits for a paused node, it is never given up, so a test can't miss it.

use serde_json::{Value, json};
use tideline_model::{Filter, Ranking, Search};

/// Three replicas, so that the search outlasts a paused node.
pub fn settings() -> Value {
    json!({"shards": 1, "replicas": 3, "attributes": {"matter": "keyword", "note": "keyword"}})
}

pub fn write() -> Value {
    json!({"upsert": [{"id": "long", "attributes": {"matter": "m1", "note": "a".repeat(4 << 20)}}]})
}

/// Each pattern nearly fits at every place of the keyword.
pub fn search() -> Search {
    let pattern = |number| Filter::like("note".into(), format!("*{}{number}*", "a?".repeat(100)));
    Search { filter: Some(Filter::Or((0..4000).map(pattern).collect())), ..Search::top(10, Ranking::Listing) }
}
