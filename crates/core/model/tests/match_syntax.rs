//! Checks how `match` expressions are parsed, refused, written back and highlighted, in each
//! syntax.

use std::cell::Cell;

use proptest::prelude::*;
use tideline_model::{
    ErrorCode, Filter, Match, Pattern, Ranking, Schema, Search, Syntax, TextQuery, TokenRule, analyzer,
    highlights, looks_like_expression,
};

/// Each example is a source and its canonical spelling. Checks that the source is written back with
/// that spelling, and that the spelling parses to the same tree.
fn require_readings(syntax: Syntax, examples: &[(&str, &str)]) {
    for &(source, reading) in examples {
        let expression = Match::parse_as(source, syntax).unwrap_or_else(|error| panic!("{source}: {error}"));
        assert_eq!(expression.to_string(), reading, "{source}");
        assert_eq!(Match::parse(reading), Ok(expression));
    }
}

/// Each example is a source, the position of its error, and a part of the advice that the message
/// must give.
fn require_refusals(syntax: Syntax, examples: &[(&str, usize, &str)]) {
    for &(source, position, advice) in examples {
        let message = Match::parse_as(source, syntax).expect_err(source).message;
        let is_placed = message.starts_with(&format!("at position {position}: "));
        assert!(is_placed && message.contains(advice), "{source}: {message}");
    }
}

#[test]
fn every_form_is_read_as_documented() {
    let examples = [
        ("a OR (b AND NOT c W/2 d)", "a OR (b AND NOT (c W/2 d))"),
        ("a NOT b AND c", "a AND NOT b AND c"),
        ("NOT a OR NOT b", "NOT a OR NOT b"),
        ("a w/1 b Pre/2 (c OR d)", "(a W/1 b) PRE/2 (c OR d)"),
        ("a W/1 b NOT w/2 c OR d", "((a W/1 b) NOT W/2 c) OR d"),
        ("“Price Fix*” AND E-Mail? AND \"AND\"", r#""price fix*" AND "e mail?" AND "and""#),
        ("(((東京)))", r#""東 京""#),
        ("Apply~ OR App%ly OR a%pp%ly OR É%%té.", "apply~ OR app%ly OR a%pp%ly OR é%%té"),
        ("===-==-==== OR ==:30 OR =", "===-==-==== OR ==-30 OR ="),
        ("*@comcast.net OR \"a * b\"", r#""* comcast net" OR "a * b""#),
        ("U.S. OR AT&T OR 10:30 OR w/o OR O’Neil", r#""u s" OR "at t" OR "10 30" OR "w o" OR "o neil""#),
        ("subject:A AND NOT q1:(2 OR b) AND x_y:\"a b\"", r#"subject:a AND NOT q1:(2 OR b) AND x_y:"a b""#),
        (r##""-draft #1, $50% off = saw/5 ~x""##, r#""draft 1 50 off saw 5 x""#),
    ];
    require_readings(Syntax::Tideline, &examples);
}

#[test]
fn what_could_be_misread_is_refused_with_a_position_and_a_way_to_write_it() {
    let examples = [
        ("", 1, "expected a word"),
        ("é AND", 6, "expected a word"),
        ("price fixing", 7, "in quotes"),
        ("a and b", 3, "capitals"),
        ("a AND (b OR c", 14, "never closed"),
        ("a)", 2, "closes nothing"),
        ("a OR \"b", 6, "never closed"),
        ("a W/0 b", 3, "1 to"),
        ("a W/5 (b AND c)", 3, "each side"),
        ("a NOT W/5 b W/1 c", 13, "each side"),
        ("a NOT PRE/5 b", 3, "NOT W/n"),
        ("subject:a W/5 b", 11, "subject:(a W/5 b)"),
        ("subject:(a OR to:b)", 15, "inside another"),
        ("re: lunch", 3, "in quotes"),
        ("a AND b OR c", 9, "`(a AND b) OR c` or `a AND (b OR c)`"),
        ("a OR b NOT c OR d", 8, "`a OR (b NOT c) OR d` or `(a OR b) NOT (c OR d)`"),
        ("a OR *", 6, "rig*"),
        ("\"a ? b\"", 4, "rig*"),
        ("東*", 2, "leave the wildcard out"),
        ("a OR --", 6, "leave it out"),
        ("spam -filter", 6, "AND NOT"),
        ("bid OR fraud!", 13, "word*"),
        ("C++", 2, "write \"c\""),
        ("#smith", 1, "sound"),
        ("fast&", 5, "OR"),
        ("50%", 3, "app%ly"),
        ("1~~10", 2, "20=="),
        ("bid~2", 4, "app%ly"),
        ("/s", 1, "W/10"),
        (r"\d{3}", 1, "regular"),
        ("draft..", 6, "write \"draft\""),
        ("co\u{ad}op", 3, "U+00AD"),
        ("a%%%pply", 4, "one or two"),
        ("app%ly*", 4, "no other pattern"),
        ("e-mail~", 7, "PRE/1"),
        ("“copyright W/5 law”", 12, "without them"),
        ("\"##a\"", 2, "regular"),
        ("\"a%%pply\"", 3, "PRE/1"),
        ("\"apply~ now\"", 7, "PRE/1"),
        ("\"20==\"", 4, "outside quotes"),
    ];
    require_refusals(Syntax::Tideline, &examples);
}

#[test]
fn an_attribute_that_is_not_text_is_refused_at_its_position() {
    let error = Match::parse("é OR subject:spam").unwrap().validate(&Schema::default()).unwrap_err();
    assert!(error.message.starts_with("at position 6: "), "{error}");
}

#[test]
fn dtsearch_is_translated() {
    let examples = [
        ("price fixing and bid* or rig~", r#""price fixing" AND (bid* OR rig~)"#),
        ("not a Or b aNd not c", "(NOT a OR b) AND NOT c"),
        ("price fix* w/5 bid rigging", r#""price fix*" W/5 "bid rigging""#),
        ("bid not w/3 (rig or fix) or x", "(bid NOT W/3 (rig OR fix)) OR x"),
        ("\"price and fixing\" scheme", r#""price and fixing scheme""#),
        ("the price fix~ ring", r#"("the price" PRE/1 fix~) PRE/1 ring"#),
        ("\"app%ly now\" or \"ssn ===-==\"", "(app%ly PRE/1 now) OR ssn-===-=="),
        ("\"Smith & Sons, Inc.\"", r#""smith sons inc""#),
        (
            "ABC/123 or house near river or form w2 filed",
            r#""abc 123" OR "house near river" OR "form w2 filed""#,
        ),
        ("see \"ABC/123\" there", r#""see abc 123 there""#),
        ("form w2 or n95 mask order", r#""form w2" OR "n95 mask order""#),
        ("\"price w5 fixing\"", r#""price w5 fixing""#),
        ("(subject CONTAINS (a b or c)) and d", r#"subject:("a b" OR c) AND d"#),
    ];
    require_readings(Syntax::DtSearch, &examples);
}

#[test]
fn what_dtsearch_has_and_we_lack_is_refused() {
    let examples = [
        ("a or #smith", 6, "sound"),
        ("\"john #smith\"", 7, "sound"),
        ("\"fast& car\"", 6, "thesaurus"),
        ("1~~10", 2, "ranges"),
        ("\"##(bid|rig)+\"", 2, "regular"),
        ("bid w/s rig", 5, "no counterpart"),
        ("bid and/or rig", 5, "no counterpart"),
        ("bid ANDNOT rig", 5, "no counterpart"),
        ("bid p/5 rig", 5, "no counterpart"),
        ("bid AndAny rig", 5, "no counterpart"),
        ("rebate wi/5 paid", 8, "no counterpart"),
        ("rebate WI/s", 8, "no counterpart"),
        ("rebate onear/5 \"was paid\"", 8, "no counterpart"),
        ("rebate notw/5 paid", 8, "no counterpart"),
        ("rebate NEAR paid", 8, "no counterpart"),
        ("rebate adj3 paid", 8, "no counterpart"),
        ("rebate or/and paid", 8, "no counterpart"),
        ("rebate ＡＮＤ paid", 8, "no counterpart"),
        ("rebate +5 paid", 8, "a PRE/5 b"),
        ("\"fix\"~5", 6, "a W/5 b"),
        ("bid w/5 xfirstword", 9, "no counterpart"),
        ("apple:5", 6, "weights"),
        ("subject contains bid", 9, "contains (...)"),
        ("email subject contains (bid)", 15, "contains (...)"),
        ("date(jan 1 2001)", 5, "expected and"),
        ("bid not rig", 5, "and not"),
    ];
    require_refusals(Syntax::DtSearch, &examples);
}

#[test]
fn a_distance_in_any_other_spelling_is_no_silent_phrase() {
    for name in ["w", "W", "pre", "near", "within", "Within", "w/in", "wi", "adj", "n", "p", "around"] {
        for distance in
            ["5", " 5", "/ 5", " /5", " / 5", "-5", ".5", "\\5", "//5", " five", " 5 words of", "５"]
        {
            for far_side in ["fixing", "\"was fixed\"", "(fix or rig)"] {
                let source = format!("price {name}{distance} {far_side}");
                assert!(Match::parse_as(&source, Syntax::DtSearch).is_err(), "{source}");
            }
        }
    }
    let others = [
        "price w10 year",
        "price w10 years",
        "price w 10 percent",
        "price within10 days",
        "price within 10 year",
        "price within 10 business",
        "form w10 fixing",
        "price within twelve words of fixing",
        "price within twenty five fixing",
        "price within a dozen words of fixing",
        "price inside 10 words from fixing",
        "price with in 10 fixing",
        "price withn 10 fixing",
        "price wihtin 10 fixing",
        "price whithin 10 fixing",
    ];
    for source in others {
        assert!(Match::parse_as(source, Syntax::DtSearch).is_err(), "{source}");
    }
    let phrases = [
        "paid within 30 days of it",
        "paid within 90 trading days",
        "paid within twenty four hours",
        "paid within one year",
        "paid with 10 checks",
        "form w2",
        "w2 wages",
        "George W Bush",
        "\"form w2 wages\"",
        "near 5 banks",
    ];
    for phrase in phrases {
        assert!(matches!(Match::parse_as(phrase, Syntax::DtSearch), Ok(Match::Phrase(_))), "{phrase}");
    }
    require_readings(Syntax::RecordedDtSearch, &[("price within 5 fixing", r#""price within 5 fixing""#)]);
}

#[test]
fn a_connector_in_a_receipt_stays_a_word() {
    require_readings(Syntax::RecordedDtSearch, &[("rebate wi/5 paid", r#""rebate wi 5 paid""#)]);
}

#[test]
fn the_first_syntax_keeps_its_meaning() {
    let examples = [
        ("a OR b AND NOT c W/2 d", "a OR (b AND NOT (c W/2 d))"),
        ("-copyright", "copyright"),
        ("infr%inge OR 20== OR subject:spam", r#""infr inge" OR 20 OR "subject spam""#),
        ("\"copyright w/5 law\" OR PRE/5", r#""copyright w 5 law" OR "pre 5""#),
    ];
    require_readings(Syntax::Tideline1, &examples);
}

#[test]
fn text_with_quotes_operators_or_wildcards_looks_like_an_expression() {
    for text in
        ["\"a b\"", "a AND b", "a w/5 b", "rig*", "a -b", "infr%inge", "subject:a", "(a)", "apply~", "rig?"]
    {
        assert!(looks_like_expression(text), "{text}");
    }
    for text in
        ["", "price and fixing", "e-mail at 10:30, re: 50% - O'Neil's $5.", "東京", "What is the price?"]
    {
        assert!(!looks_like_expression(text), "{text}");
    }
}

#[test]
fn stems_are_pinned() {
    let words = "applies application dying skies generously communism possibility universal news biologist";
    let stems: Vec<_> = words.split(' ').map(Pattern::stem).collect();
    assert_eq!(stems.join(" "), "appli applic die sky generous communism possibl universal news biolog");
}

/// Tries every pair of the suffixes that the stemmer knows, after stems of every shape and after
/// its exceptional words.
#[test]
fn a_word_begins_with_the_prefix_of_its_own_stem() {
    let starts =
        "a d y é ly ty by sk id ug on cr ab ag say hop hopp luxur gent ear sing past gener possi relat fil";
    let suffixes = " s es ies ied sses us ss is eed eedly ed edly ing ingly ying y ly ily e l ll at bl iz tional \
        ency ancy ably ently izer ization ational ation ator alism ality ally fulness ously ousness iveness \
        ivity bility bly ogy ogist fully lessly alize icate icity ical ful ness ative al ance ence er ic \
        able ible ant ement ment ent ism ate ity ous ive ize sion tion";
    for start in starts.split(' ') {
        for first in suffixes.split(' ') {
            for word in suffixes.split(' ').map(|second| format!("{start}{first}{second}")) {
                assert!(Pattern::Stem(word.clone()).matches(&word), "{word}: {}", Pattern::stem(&word));
            }
        }
    }
}

#[test]
fn no_input_nests_without_bound() {
    for opening in ["(", "NOT ", "a W/1 ", "a AND (b OR ", "a W/1 a W/1 ("] {
        let source = opening.repeat(10_000) + "a";
        for syntax in [Syntax::Tideline, Syntax::DtSearch, Syntax::Tideline1] {
            assert!(Match::parse_as(&source, syntax).unwrap_err().message.contains("deep"));
        }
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
    let marked: Vec<&str> = highlights(text, &search, TokenRule::V1, &|| false)
        .unwrap()
        .into_iter()
        .map(|bytes| &text[bytes])
        .collect();
    assert_eq!(marked, ["CAFÉ", "rigged", "price  fixing", "list"]);
}

#[test]
fn highlights_skip_what_must_be_far_away_and_what_is_asked_of_an_attribute() {
    let text = "jeff@comcast.net applies for the draft bid";
    let expression = Match::parse("*@comcast.net AND apply~ NOT W/1 draft AND subject:bid").unwrap();
    let search = Search { filter: Some(Filter::Match(expression)), ..Search::top(1, Ranking::Listing) };
    assert_eq!(highlights(text, &search, TokenRule::V1, &|| false), Ok(vec![0..16, 17..24]));
}

#[test]
fn highlights_are_the_same_however_often_a_word_is_asked_for() {
    let marked = |source: &str| {
        let filter = Some(Filter::Match(Match::parse(source).unwrap()));
        highlights(
            "a a b c a",
            &Search { filter, ..Search::top(1, Ranking::Listing) },
            TokenRule::V1,
            &|| false,
        )
        .unwrap()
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
        let error = highlights(&"a ".repeat(100_000), &search, TokenRule::V1, &is_cancelled).unwrap_err();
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
        prop_assert_eq!(highlights(&text, &search, TokenRule::V1, &|| false), Ok(occurrences));
    }

    #[test]
    fn whatever_parses_is_written_back(
        source in r#"(a|a|É\*|東|1|=|\*|%|~|-|\.|:|s:|\PC| |"|\(|\)| AND | OR | NOT | W/2 | PRE/1 | contains ){0,7}"#,
        syntax in prop::sample::select(&[Syntax::Tideline, Syntax::DtSearch, Syntax::Tideline1][..]),
    ) {
        if let Ok(expression) = Match::parse_as(&source, syntax) {
            prop_assert_eq!(Match::parse(&expression.to_string()), Ok(expression));
        }
    }
}
