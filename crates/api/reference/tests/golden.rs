//! Pins the bits of scores under version 1 of the formulas. An independent implementation in NumPy
//! gives the same bits. If this test fails, the change is wrong: don't update the expectation.

use tideline_model::{
    Change, Document, Metric, Query, Ranking, Rrf, Schema, Search, Snapshot, TextQuery, Weights, Write,
};
use tideline_reference::History;

/// A vector of 37 dimensions, which fills the dot product's 16 lanes twice and leaves a remainder.
fn vector(seed: u32) -> Vec<f32> {
    (0..37).map(|i| ((i * i * 7 + seed * (i + 3) * 13) % 101) as f32 / 7.0 - 6.0).collect()
}

fn upsert(id: &str, text: &str, seed: Option<u32>) -> Change {
    Change::Upsert(Document {
        id: id.into(),
        text: text.into(),
        vector: seed.map(vector),
        ..Document::default()
    })
}

fn answer(metric: Metric, query: impl Into<Query>, snapshot: u64) -> String {
    let first = vec![
        upsert("a", "The bid was rigged, the price was fixed", Some(1)),
        upsert("b", "price price price list", Some(2)),
        upsert("c", "Lunch on Friday?", Some(3)),
        upsert("d", "bid", None),
        upsert("e", "", Some(2)),
    ];
    let second = vec![upsert("a", "No bid", Some(4)), Change::Delete("c".into())];
    let schema = Schema { dimensions: Some(37), metric, ..Schema::default() };
    let mut history = History::default();
    for (number, changes) in [(1, first), (2, second)] {
        history.apply(Snapshot(number), &schema.validate_write(Write::new(changes)).unwrap());
    }
    let hits =
        history.search(&schema.validate_search(Search::top(10, query)).unwrap(), Snapshot(snapshot)).hits;
    hits.iter().map(|hit| format!("{}:{:08x}", hit.id, hit.score.bits())).collect::<Vec<_>>().join(" ")
}

#[test]
fn score_bits() {
    let text = || TextQuery::new("price bid bid absent");
    let sum = Ranking::Sum { text: text(), vector: vector(9), weights: Weights { text: 0.3, vector: 0.7 } };
    let rrf = Query::Rrf(Rrf { text: text(), vector: vector(9), window: 10, constant: 60 });
    assert_eq!(answer(Metric::Dot, Ranking::Text(text()), 1), "d:3f8dbc69 a:3f3d65ae b:3f17f21d");
    assert_eq!(answer(Metric::Dot, Ranking::Text(text()), 2), "d:3f439c02 b:3f2c99fe a:3f186846");
    assert_eq!(
        answer(Metric::Dot, Ranking::Vector(vector(9)), 1),
        "a:42cb4e5e b:42a7cbc0 e:42a7cbc0 c:426fd636"
    );
    assert_eq!(
        answer(Metric::Cosine, Ranking::Vector(vector(9)), 1),
        "a:3e0bbd48 b:3dd772c6 e:3dd772c6 c:3dad83e1"
    );
    assert_eq!(answer(Metric::Cosine, sum, 1), "d:3eaa154b a:3ea28c0f b:3e80def4 e:3d96d057 c:3d72ebd4");
    assert_eq!(answer(Metric::Cosine, rrf, 1), "a:3d053649 b:3d031494 d:3c864b8a e:3c820821 c:3c800000");
    assert_eq!(answer(Metric::Dot, Ranking::Listing, 2), "a:00000000 b:00000000 d:00000000 e:00000000");
}
