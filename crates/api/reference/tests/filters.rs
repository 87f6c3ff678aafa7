//! Checks the reference's `match` against the examples in the documentation, and the engine's
//! patterns against the reference's.

use proptest::prelude::*;
use tideline_model::{Document, Filter, Match, Pattern, TokenRule};
use tideline_reference::{Analyzed, passes};

fn holds(expression: Match, text: &str) -> bool {
    passes(
        &Filter::Match(expression),
        &Analyzed::new(Document { text: text.into(), ..Document::default() }, TokenRule::V1),
    )
}

#[test]
fn match_expressions_mean_what_the_documentation_says() {
    let examples = [
        ("a W/2 b", "a x b", true),
        ("a W/2 b", "b x a", true),
        ("a W/2 b", "a x x b", false),
        ("a W/5 a", "a", false),
        ("a W/5 a", "a a", true),
        ("\"a b\" W/1 \"b c\"", "a b c", false),
        ("\"a b\" W/1 c", "c a b", true),
        ("a W/3 b W/1 c", "a c b", false),
        ("a W/3 b W/1 c", "c a x b", true),
        ("(a OR b) W/1 c*", "b cat", true),
        ("\"a b\"", "b a", false),
        ("NOT a", "", true),
        ("a PRE/2 b", "a x b", true),
        ("a PRE/2 b", "b x a", false),
        ("a NOT W/2 b", "a x b", false),
        ("a NOT W/2 b", "a x b x x a", true),
        ("a NOT W/2 b", "b", false),
        ("a NOT W/2 a", "a", true),
        ("a NOT W/2 a", "a a", false),
        ("a NOT W/1 \"x a y\"", "x a y", false),
        ("apply~", "applies", true),
        ("apply~", "application", false),
        ("app%ly", "apple", true),
        ("app%ly", "ample", false),
        ("a%%pply", "ample", true),
        ("f%orm", "from", false),
        ("20==", "2001", true),
        ("20==", "20x1", false),
        ("===-====", "555 0100", true),
        ("*@comcast.net", "jeff@comcast.net", true),
        ("*@comcast.net", "comcast.net", false),
        ("\"a *\"", "b a", false),
    ];
    for (source, text, expected) in examples {
        assert_eq!(holds(Match::parse(source).unwrap(), text), expected, "{source} in {text:?}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5_000))]

    #[test]
    fn the_engine_reads_wildcards_as_the_reference_does(wildcard in "[aé1*?=]{1,6}", token in "[aé1٣]{1,7}") {
        let pattern = Pattern::Wildcard(wildcard);
        prop_assert_eq!(pattern.matches(&token), holds(Match::Phrase(vec![pattern]), &token));
    }

    #[test]
    fn and_fuzzy_words_too(word in "[aé]{1,2}%[aé]{0,2}%?[aéb]{1,3}", token in "[aéb]{1,7}") {
        let pattern = Pattern::Fuzzy(word);
        prop_assert_eq!(pattern.matches(&token), holds(Match::Phrase(vec![pattern]), &token));
    }
}
