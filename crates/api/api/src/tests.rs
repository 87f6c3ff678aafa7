//! Checks the error messages of the parser, and that requests and receipts survive conversion to
//! JSON and back.

use serde::de::DeserializeOwned;
use tideline_model::{Change, Filter, Match, Query, Ranking, Search};

use super::*;

fn refusal<T: DeserializeOwned>(body: &str) -> String {
    parse::<T>(body.as_bytes()).err().unwrap_or_else(|| panic!("{body} was accepted")).message
}

fn search(body: &str) -> Search {
    parse::<SearchRequest>(body.as_bytes()).unwrap().into_parts().unwrap().0
}

#[test]
fn an_error_gives_the_path_the_position_and_the_nearest_spelling() {
    let message = refusal::<WriteRequest>(r#"{"upsert": [{"id": "a"}, {"id": "b", "txet": ""}]}"#);
    assert!(message.starts_with("upsert[1].txet: unknown field"), "{message}");
    assert!(message.ends_with("at line 1 column 43; did you mean `text`?"), "{message}");
}

#[test]
fn an_error_quotes_only_the_start_of_a_huge_input() {
    assert!(refusal::<SearchRequest>(&format!(r#"{{"{}": 1}}"#, "é".repeat(1 << 20))).len() < 2000);
}

#[test]
fn a_number_is_rounded_to_f64_and_then_to_f32() {
    // This is just above the midpoint of two f32, by less than an f64 can represent. Rounding it
    // directly to f32 would go up.
    let Query::Ranked(Ranking::Vector(vector)) = search(r#"{"vector": [1.00000005960464477539063]}"#).query
    else {
        panic!("not a vector search")
    };
    assert_eq!(vector, [1.0]);
}

#[test]
fn both_forms_of_a_vector_keep_every_bit() {
    let components = vec![7.038531e-26, -0.0, f32::from_bits(1), 1e12, 0.1];
    for form in [Vector::Numbers, Vector::Packed] {
        let read: Vector = parse(&serde_json::to_vec(&form(components.clone())).unwrap()).unwrap();
        assert!(Vec::from(read).iter().map(|x| x.to_bits()).eq(components.iter().map(|x| x.to_bits())));
    }
}

#[test]
fn strict_bounds_at_the_ends_of_the_integers_let_nothing_through() {
    let range =
        |bounds: &str| match search(&format!(r#"{{"filter": {{"range": {{"d": {bounds}}}}}}}"#)).filter {
            Some(Filter::Range { min, max, .. }) => min..=max,
            other => panic!("{other:?}"),
        };
    assert!(range(r#"{"gt": 9223372036854775807}"#).is_empty());
    assert!(range(r#"{"lt": -9223372036854775808}"#).is_empty());
    assert_eq!(range(r#"{"gt": 1, "gte": 0, "lt": 9, "lte": 5}"#), 2..=5);
}

#[test]
fn a_range_without_bounds_is_refused_except_in_a_receipt() {
    let request = || parse::<SearchRequest>(br#"{"filter": {"range": {"d": {}}}}"#).unwrap();
    assert!(request().into_parts().is_err());
    let (recorded, _) = request().into_parts_as(tideline_model::Syntax::Tideline).unwrap();
    assert_eq!(recorded.filter, Some(Filter::Range { attribute: "d".into(), min: i64::MIN, max: i64::MAX }));
}

#[test]
fn a_search_survives_the_way_to_json_and_back() {
    let original = search(
        r#"{"text": "Bid bid rigging", "vector": [0.1, 2], "fusion": {"sum": {"text": 0.1, "vector": 7}},
            "filter": {"and": [{"not": {"eq": {"a": true}}}, {"match": "bid W/5 rig*"}]}, "k": 3,
            "after": {"score_bits": "3f800000", "id": "x"}, "snapshot": 4, "include": ["highlights"]}"#,
    );
    let sent = serde_json::to_string(&SearchRequest::new(&original, &SearchOptions::default())).unwrap();
    assert_eq!(search(&sent), original);
}

#[test]
fn a_write_needs_only_ids() {
    let (write, key) = parse::<WriteRequest>(br#"{"delete": ["b"], "upsert": [{"id": "a"}]}"#)
        .unwrap()
        .into_parts()
        .unwrap();
    assert!(matches!(write.changes[..], [Change::Upsert(_), Change::Delete(_)]) && key.is_none());
}

#[test]
fn no_spelling_is_sought_for_a_long_name() {
    let short = "a".repeat(100);
    let long = "a".repeat(60_000);
    assert_eq!(nearest(&short, [&*short]), Some(&*short));
    assert_eq!(nearest(&long, [&*long]), None);
}

#[test]
fn a_receipt_that_names_no_syntax_keeps_its_meaning_and_its_signature() {
    let issued = r#"{
        "version": 1,
        "collection": "mail",
        "request": "{\"filter\":{\"match\":\"-draft AND infr%inge OR x\"}}",
        "snapshot": 6,
        "chain": "eb816e583b9877f7ddbe1c6d898dcca8ddb56411c31b78242e3179e8a0271b2c",
        "scoring": 1,
        "hits": 1,
        "digest": "782a041b24fc314741eaafab59b633cdf7c79bf665f1a9793c50606b3f53cdfe",
        "asked_at": "2027-01-04T23:44:27.407Z",
        "signer": "e978d13646f29d77f9b920e6f3fa572ad02ad1c9d9dc3d9fae37fea5ba4e2605",
        "signature": "36c5f7e8296f28c4ae3e6784f2c36f5af2f2a5dd979ad66f1b94889f54c70bcdb1d8444661974ac724ba82e8cf241019e807669593d6084f196555ed65209506"
    }"#;
    let receipt: Receipt = parse(issued.as_bytes()).unwrap();
    receipt.check().unwrap();
    let meant = Match::parse(r#"(draft AND "infr inge") OR x"#).unwrap();
    assert_eq!(receipt.search().unwrap().filter, Some(Filter::Match(meant)));
    assert!(Receipt { syntax: Some(2), ..receipt }.check().is_err());
}
