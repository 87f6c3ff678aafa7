//! Checks what validation accepts and changes, and that its errors name the place of the problem.

use tideline_model::{
    AttributeKind, Change, Document, Filter, Metric, Query, Ranking, Rrf, Schema, Search, TextQuery, Value,
    Weights, Write,
};

fn schema() -> Schema {
    let attributes = [("matter".into(), AttributeKind::Keyword), ("date".into(), AttributeKind::Integer)];
    Schema { dimensions: Some(2), metric: Metric::Cosine, attributes: attributes.into(), ..Schema::default() }
}

fn upsert(id: &str, vector: &[f32]) -> Change {
    Change::Upsert(Document { id: id.into(), vector: Some(vector.to_vec()), ..Document::default() })
}

#[track_caller]
fn assert_refused<T: std::fmt::Debug>(outcome: tideline_model::Result<T>, start: &str) {
    let message = outcome.unwrap_err().message;
    assert!(message.starts_with(start), "{message}");
}

#[test]
fn cosine_scales_and_dot_does_not() {
    let write = |vector: &[f32]| Write::new(vec![upsert("a", vector)]);
    assert_eq!(schema().validate_write(write(&[3.0, 4.0])), Ok(write(&[0.6, 0.8])));
    assert_eq!(schema().validate_write(write(&[1e-45, 0.0])), Ok(write(&[1.0, 0.0])));
    let dot = Schema { metric: Metric::Dot, ..schema() };
    for vector in [[0.0, 0.0], [1e12, -1e12]] {
        assert_eq!(dot.validate_write(write(&vector)), Ok(write(&vector)));
    }
}

#[test]
fn a_refused_write_names_the_place() {
    let with = |name: &str, value| {
        Change::Upsert(Document {
            id: "b".into(),
            attributes: [(name.into(), value)].into(),
            ..Document::default()
        })
    };
    let cases = [
        (upsert("", &[1.0, 0.0]), "upsert[1].id: "),
        (upsert(&"é".repeat(129), &[1.0, 0.0]), "upsert[1].id: "),
        (upsert("a", &[1.0, 0.0]), "upsert[1].id: \"a\" appears twice"),
        (Change::Delete("a".into()), "delete[0]: \"a\" appears twice"),
        (upsert("b", &[1.0]), "upsert[1].vector: has 1 dimensions"),
        (upsert("b", &[1.0, f32::NAN]), "upsert[1].vector[1]: "),
        (upsert("b", &[1e12f32.next_up(), 0.0]), "upsert[1].vector[0]: "),
        (upsert("b", &[0.0, -0.0]), "upsert[1].vector: the zero vector"),
        (with("date", Value::Boolean(true)), "upsert[1].attributes: \"date\" holds integers, not booleans"),
        (
            with("mater", Value::Integer(1)),
            "upsert[1].attributes: unknown attribute \"mater\"; did you mean \"matter\"?",
        ),
    ];
    for (change, start) in cases {
        assert_refused(schema().validate_write(Write::new(vec![upsert("a", &[1.0, 0.0]), change])), start);
    }
}

#[test]
fn a_refused_search_names_the_place() {
    let text = || TextQuery::new("bid");
    let vector = || vec![1.0, 0.0];
    let rrf = |window, constant| Query::Rrf(Rrf { text: text(), vector: vector(), window, constant });
    let sum = |weight| Ranking::Sum {
        text: text(),
        vector: vector(),
        weights: Weights { text: 1.0, vector: weight },
    };
    let filtered = |filter| Search { filter: Some(filter), ..Search::top(1, Ranking::Listing) };
    let range = |name: &str| Filter::Range { attribute: name.into(), min: 0, max: 1 };
    let deep = (0..Filter::MAX_DEPTH).fold(range("date"), |inner, _| Filter::Not(Box::new(inner)));
    let cases = [
        (Search::top(0, Ranking::Listing), "k must be"),
        (Search::top(100_001, Ranking::Listing), "k must be"),
        (Search::top(1, Ranking::Text(TextQuery::new(&"a ".repeat(32_769)))), "text: "),
        (Search::top(11, rrf(10, 60)), "k is 11"),
        (Search::top(1, rrf(100_001, 60)), "fusion.rrf.window"),
        (Search::top(1, rrf(10, 10_001)), "fusion.rrf.constant"),
        (Search::top(1, sum(0.0)), "fusion.sum.vector"),
        (Search::top(1, sum(f32::NAN)), "fusion.sum.vector"),
        (
            filtered(Filter::Or(vec![range("date"), range("matter")])),
            "filter.or[1]: \"matter\" holds keywords",
        ),
        (filtered(deep), "filter.not.not"),
        (filtered(Filter::And(vec![range("date"); Filter::MAX_CLAUSES])), "filter.and["),
    ];
    for (search, start) in cases {
        assert_refused(schema().validate_search(search), start);
    }
}

#[test]
fn a_schema_is_checked() {
    assert_eq!(schema().check(), Ok(()));
    assert_refused(Schema { dimensions: Some(0), ..schema() }.check(), "dimensions");
    assert_refused(Schema { cluster_by: Some("dat".into()), ..schema() }.check(), "cluster_by: unknown");
}
