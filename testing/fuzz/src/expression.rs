use std::sync::LazyLock;

use tideline_model::{AttributeKind, Filter, Match, Ranking, Schema, Search, Syntax, TokenRule, highlights};
use tideline_postings::{DocSet, Postings};

use crate::sample;

const ATTRIBUTE: &str = "subject";

/// The last one is as repetitive as text gets, which is the worst case for nested proximity.
static TEXTS: LazyLock<Vec<String>> =
    LazyLock::new(|| (0..9).map(sample::text).chain(["a ".repeat(40)]).collect());
static POSTINGS: LazyLock<Postings> = LazyLock::new(|| {
    let mut bytes = tideline_postings::build(TEXTS.iter().map(String::as_str), TokenRule::V1);
    tideline_postings::add_attribute(
        &mut bytes,
        ATTRIBUTE,
        TEXTS.iter().rev().map(String::as_str),
        TokenRule::V1,
    );
    Postings::open(bytes.into()).expect("just built")
});

/// Parses a `match` expression in each syntax, prints it, and evaluates it with nothing to cancel it.
pub fn expression(source: &[u8]) {
    let source = String::from_utf8_lossy(source);
    for syntax in [Syntax::Tideline, Syntax::DtSearch, Syntax::Tideline1] {
        if let Ok(expression) = Match::parse_as(&source, syntax) {
            evaluate(expression);
        }
    }
}

fn evaluate(expression: Match) {
    if let Ok(again) = Match::parse(&expression.to_string()) {
        assert_eq!(again, expression);
    }
    let attributes = [(ATTRIBUTE.to_owned(), AttributeKind::Text)].into();
    if expression.validate(&Schema { attributes, ..Schema::default() }).is_err() {
        return;
    }
    POSTINGS
        .matching(&expression, &DocSet::range(0..POSTINGS.documents()), &|| false)
        .expect("it was admitted");
    let search = Search { filter: Some(Filter::Match(expression)), ..Search::top(1, Ranking::Listing) };
    highlights(&TEXTS[8], &search, TokenRule::V1, &|| false).expect("it is not cancelled");
}
