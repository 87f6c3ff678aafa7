use std::cell::Cell;

use proptest::prelude::*;
use tideline_model::{ErrorCode, Filter, Match, Ranking, Search, TextQuery, analyzer, highlights};

#[test]
fn operators_bind_from_w_n_down_to_or() {
    let examples = [
        ("a OR b AND NOT c W/2 d", r#"("a" OR ("b" AND NOT ("c" W/2 "d")))"#),
        ("a NOT b", r#"("a" AND NOT "b")"#),
        ("a w/1 b W/2 (c OR d)", r#"(("a" W/1 "b") W/2 ("c" OR "d"))"#),
        ("“Price Fix*” AND E-Mail? AND \"AND\"", r#"("price fix*" AND "e mail?" AND "and")"#),
        ("(((東京)))", r#""東 京""#),
    ];
    for (source, tree) in examples {
        assert_eq!(Match::parse(source).unwrap().to_string(), tree);
    }
}

#[test]
fn errors_give_the_position() {
    let examples = [
        ("", 1),
        ("é AND", 6),
        ("price fixing", 7),
        ("a and b", 3),
        ("a AND (b OR c", 14),
        ("a)", 2),
        ("a OR \"b", 6),
        ("a W/0 b", 3),
        ("a W/5 (b AND c)", 3),
        ("a OR *", 6),
        ("a OR --", 6),
        ("bid OR fraud!", 8),
        ("(fraud~)", 2),
    ];
    for (source, position) in examples {
        let message = Match::parse(source).unwrap_err().message;
        assert!(message.starts_with(&format!("at position {position}: ")), "{source}: {message}");
    }
}

#[test]
fn no_input_nests_without_bound() {
    for opening in ["(", "NOT ", "a W/1 ", "a AND (b OR ", "a W/1 a W/1 ("] {
        let source = opening.repeat(10_000) + "a";
        assert!(Match::parse(&source).unwrap_err().message.contains("deep"));
    }
    assert!(Match::parse(&("a OR ".repeat(10_000) + "a")).is_ok());
    assert!(Match::parse(&("a OR ".repeat(20_000) + "a")).is_err());
}

#[test]
fn highlights_mark_terms_and_wanted_phrases() {
    let text = "Draft: the CAFÉ bid was rigged; price  fixing, price list";
    let expression = Match::parse("\"price fixing\" AND rig* AND NOT (draft AND NOT list)").unwrap();
    let search = Search {
        filter: Some(Filter::Match(expression)),
        ..Search::top(1, Ranking::Text(TextQuery::new("café fixing")))
    };
    let marked: Vec<&str> =
        highlights(text, &search, &|| false).unwrap().into_iter().map(|bytes| &text[bytes]).collect();
    assert_eq!(marked, ["CAFÉ", "rigged", "price  fixing", "list"]);
}

#[test]
fn highlights_are_the_same_however_often_a_word_is_asked_for() {
    let marked = |source: &str| {
        let filter = Some(Filter::Match(Match::parse(source).unwrap()));
        highlights("a a b c a", &Search { filter, ..Search::top(1, Ranking::Listing) }, &|| false).unwrap()
    };
    assert_eq!(marked(&("a OR ".repeat(100) + "\"a b\"")), [0..1, 2..5, 8..9]);
}

#[test]
fn highlighting_stops_within_a_document_once_it_is_cancelled() {
    let filter = Some(Filter::Match(Match::parse("a*").unwrap()));
    let by_text = Search::top(1, Ranking::Text(TextQuery::new("a")));
    for search in [Search { filter, ..Search::top(1, Ranking::Listing) }, by_text] {
        let asked = Cell::new(0);
        let is_cancelled = || asked.replace(asked.get() + 1) >= 10;
        let error = highlights(&"a ".repeat(1000), &search, &is_cancelled).unwrap_err();
        assert_eq!((error.code, asked.get()), (ErrorCode::Incomplete, 11));
    }
}

proptest! {
    #[test]
    fn highlights_are_the_occurrences_with_those_that_overlap_joined(
        text in "(a|b|½|東| ){0,16}",
        phrases in prop::collection::vec("(a|b|1|2|東)( (a|b|1|2|東)){0,2}", 1..4),
    ) {
        let mut found = Vec::new();
        analyzer::for_each_token(&text, |token, bytes| found.push((token.to_owned(), bytes)));
        let mut occurrences = Vec::new();
        for words in phrases.iter().map(|phrase| analyzer::tokens(phrase)) {
            let hits = found.windows(words.len()).filter(|it| it.iter().map(|it| &it.0).eq(&words));
            occurrences.extend(hits.map(|it| it[0].1.start..it[words.len() - 1].1.end));
        }
        occurrences.sort_by_key(|range| range.start);
        occurrences.dedup_by(|next, kept| (next.start < kept.end).then(|| kept.end = kept.end.max(next.end)).is_some());
        let filter = Some(Filter::Match(Match::parse(&format!("\"{}\"", phrases.join("\" OR \""))).unwrap()));
        let search = Search { filter, ..Search::top(1, Ranking::Listing) };
        prop_assert_eq!(highlights(&text, &search, &|| false), Ok(occurrences));
    }

    #[test]
    fn whatever_parses_is_written_back(source in r#"(a|É\*|東|\PC| |"|\(|\)| AND | OR | NOT | W/2 ){0,9}"#) {
        if let Ok(expression) = Match::parse(&source) {
            prop_assert_eq!(Match::parse(&expression.to_string()), Ok(expression));
        }
    }
}
