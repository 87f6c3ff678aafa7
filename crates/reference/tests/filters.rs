use proptest::prelude::*;
use tideline_model::{Document, Filter, Match, Pattern};
use tideline_reference::passes;

fn holds(expression: Match, text: &str) -> bool {
    passes(&Filter::Match(expression), &Document { text: text.into(), ..Document::default() }.into())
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
    ];
    for (source, text, expected) in examples {
        assert_eq!(holds(Match::parse(source).unwrap(), text), expected, "{source} in {text:?}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5_000))]

    #[test]
    fn the_engine_reads_wildcards_as_the_reference_does(wildcard in "[aé*?]{1,6}", token in "[aé]{1,7}") {
        let pattern = Pattern::Wildcard(wildcard);
        prop_assert_eq!(pattern.matches(&token), holds(Match::Phrase(vec![pattern]), &token));
    }
}
