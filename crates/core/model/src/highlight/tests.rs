//! Checks the highlighter against a slow twin that lists every occurrence.

use std::collections::BTreeSet;

use proptest::prelude::*;

use super::*;
use crate::excerpt::excerpt;
use crate::{Filter, Match, Pattern, Ranking};

fn marks(text: &str, expression: Match, stops_early: bool) -> Marks {
    let mut search = Search { filter: Some(Filter::Match(expression)), ..Search::top(1, Ranking::Listing) };
    search.form.excerpt = stops_early;
    Highlighter::new(&search, TokenRule::V1, true).marks(text, &|| false).unwrap()
}

fn shown<'a>(text: &'a str, source: &str) -> &'a str {
    let Marks { highlights, anchor } = marks(text, Match::parse(source).unwrap(), true);
    &text[excerpt(text, &highlights, anchor)]
}

/// The first and last position of every occurrence.
fn spans(side: &Match, tokens: &[String]) -> BTreeSet<(usize, usize)> {
    match side {
        Match::Phrase(words) => (tokens.windows(words.len()).zip(0..))
            .filter(|(run, _)| words.iter().zip(*run).all(|(word, token)| word.matches(token)))
            .map(|(run, first)| (first, first + run.len() - 1))
            .collect(),
        Match::Near { left, right, distance } | Match::Before { left, right, distance } => {
            let pairs = itertools::iproduct!(spans(left, tokens), Vec::from_iter(spans(right, tokens)));
            let ordered =
                pairs.map(|(a, b)| if b < a && matches!(side, Match::Near { .. }) { (b, a) } else { (a, b) });
            ordered
                .filter(|(a, b)| a.1 < b.0 && b.0 - a.1 <= *distance as usize)
                .map(|(a, b)| (a.0, b.1))
                .collect()
        }
        _ => side.operands().flat_map(|part| spans(part, tokens)).collect(),
    }
}

fn spans_of_phrases(side: &Match, tokens: &[String]) -> Vec<(usize, usize)> {
    match side {
        Match::Phrase(_) => spans(side, tokens).into_iter().collect(),
        _ => side.operands().flat_map(|part| spans_of_phrases(part, tokens)).collect(),
    }
}

const WORD: &str = "(a|b|ab|é1|abcd|abcde|abcds)";

fn near(side: impl Strategy<Value = Match> + Clone) -> impl Strategy<Value = Match> {
    (side.clone(), side, 1..5u32, any::<bool>()).prop_map(|(left, right, distance, is_ordered)| {
        let (left, right) = (Box::new(left), Box::new(right));
        if is_ordered {
            Match::Before { left, right, distance }
        } else {
            Match::Near { left, right, distance }
        }
    })
}

fn proximity() -> impl Strategy<Value = Match> {
    let word = prop_oneof![
        4 => WORD.prop_map(Pattern::Term),
        2 => r"(\*|\*b|a\*|é=|\?b\*|abcd\*|abcde\*|\*cd\?)".prop_map(Pattern::Wildcard),
        1 => "(%ab|a%bcd%)".prop_map(Pattern::Fuzzy),
        1 => Just(Pattern::Stem("abcds".into())),
    ];
    let phrase = prop::collection::vec(word, 1..3).prop_map(Match::Phrase);
    near(phrase.prop_recursive(2, 6, 2, |side| {
        prop_oneof![near(side.clone()), prop::collection::vec(side, 2).prop_map(Match::Or)]
    }))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1000))]
    #[test]
    fn all_phrases_are_marked_and_the_anchor_starts_the_occurrence_that_ends_first(
        tokens in prop::collection::vec(WORD, 0..30),
        expression in proximity(),
    ) {
        let (text, mut bytes) = (tokens.join(" "), Vec::new());
        analyzer::for_each_token(&text, |_, range| bytes.push(range));
        let Marks { highlights, anchor } = marks(&text, expression.clone(), false);

        let mut phrases = spans_of_phrases(&expression, &tokens);
        phrases.sort_by_key(|it| it.1);
        let mut expected = Vec::new();
        phrases.into_iter().for_each(|(first, last)| mark(&mut expected, bytes[first].start..bytes[last].end));
        prop_assert_eq!(highlights, expected);

        let whole = spans(&expression, &tokens);
        let first_end = whole.iter().map(|it| it.1).min();
        let mut starts = whole.iter().filter(|it| Some(it.1) == first_end).map(|it| bytes[it.0].start);
        prop_assert_eq!(anchor.is_none(), whole.is_empty());
        prop_assert!(anchor.is_none_or(|anchor| starts.any(|it| it == anchor)));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]
    #[test]
    fn stopping_early_changes_no_excerpt_of_a_proximity(
        parts in prop::collection::vec(("(a|b|c|x|xx x) ", prop_oneof![1..90usize, 1..9000usize]), 0..12),
    ) {
        let text = String::from_iter(parts.iter().map(|(unit, times)| unit.repeat(*times)));
        let [early, late] = [true, false].map(|stops_early| {
            let Marks { mut highlights, anchor } = marks(&text, Match::parse("(a W/500 b) OR c").unwrap(), stops_early);
            let shown = excerpt(&text, &highlights, anchor);
            highlights.retain(|it| shown.start < it.end && it.start < shown.end);
            (shown, highlights)
        });
        prop_assert_eq!(early, late);
    }
}

#[test]
fn an_excerpt_shows_what_matched_and_no_lone_side() {
    let filler = "Nothing else of note here. ".repeat(1500);
    let text =
        format!("The price list is attached. {filler}We agree to fix the price in March. {filler}Escrow.");
    assert!(shown(&text, "fix W/3 price").contains("fix the price"));
    assert!(shown(&text, "(price PRE/3 fix) OR escrow").contains("Escrow"));
    assert!(shown(&text, "(price PRE/3 fix) OR subject:bid").starts_with("The price list"));
    assert!(shown(&text, "attached OR (fix W/3 price)").starts_with("The price list"));

    let loose = format!("fix {} price. {} fix it at that price", &filler[..540], &filler[..2700]);
    assert!(shown(&loose, "fix W/200 price").contains("fix it at that price"));
}

fn side() -> impl Strategy<Value = Match> {
    let word = || "(a|b|ab)".prop_map(Pattern::Term);
    let phrase = move || prop::collection::vec(word(), 1..3).prop_map(Match::Phrase);
    let words = near(word().prop_map(|it| Match::Phrase(vec![it])).boxed());
    prop_oneof![phrase(), prop::collection::vec(phrase(), 2).prop_map(Match::Or), words]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]
    #[test]
    fn the_anchor_of_an_exclusion_starts_an_occurrence_that_is_not_ruled_out(
        tokens in prop::collection::vec(WORD, 0..30),
        (left, right, distance) in (side(), side(), 1..4u32),
    ) {
        let (text, mut bytes) = (tokens.join(" "), Vec::new());
        analyzer::for_each_token(&text, |_, range| bytes.push(range));
        let (others, reach) = (spans(&right, &tokens), distance as usize);
        let mut free = spans(&left, &tokens);
        free.retain(|a| !others.iter().any(|b| a != b && b.0 <= a.1 + reach && a.0 <= b.1 + reach));
        let of_left = marks(&text, left.clone(), false).highlights;
        let expression = Match::NotNear { left: left.into(), right: right.into(), distance };
        let Marks { highlights, anchor } = marks(&text, expression, false);
        prop_assert_eq!(highlights, of_left);
        prop_assert_eq!(anchor.is_none(), free.is_empty());
        prop_assert!(anchor.is_none_or(|anchor| free.iter().any(|it| bytes[it.0].start == anchor)));
    }
}

#[test]
fn an_excerpt_passes_over_any_number_of_occurrences_that_are_ruled_out() {
    let (footer, filler) =
        ("Privileged and confidential. ".repeat(2000), "Nothing else of note. ".repeat(2000));
    for end in ["", &filler, &footer] {
        let text = format!("{footer}Do keep all this privileged advice to yourself. {end}");
        assert!(shown(&text, "privileged NOT W/2 confidential").contains("privileged advice"));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4000))]
    #[test]
    fn a_nested_proximity_rules_out_by_its_longest_occurrences(
        tokens in prop::collection::vec("(a|b|ab|c)", 0..24),
        right in near(prop_oneof![side().boxed(), near(side().boxed()).boxed()]),
        distance in 1..3u32,
    ) {
        let (text, mut bytes) = (tokens.join(" "), Vec::new());
        analyzer::for_each_token(&text, |_, range| bytes.push(range));
        let (left, others, reach) = (Match::parse("c").unwrap(), spans(&right, &tokens), distance as usize);
        let mut free = spans(&left, &tokens);
        free.retain(|a| !others.iter().any(|b| b.0 <= a.1 + reach && a.0 <= b.1 + reach));
        let anchor = marks(&text, Match::NotNear { left: left.into(), right: right.into(), distance }, false).anchor;
        prop_assert_eq!(anchor.is_none(), free.is_empty());
        prop_assert!(anchor.is_none_or(|anchor| free.iter().any(|it| bytes[it.0].start == anchor)));
    }
}

#[test]
fn a_later_end_of_a_nested_proximity_may_have_an_earlier_start() {
    let text = format!("bid price x list price list attached{} the real bid", " x".repeat(400));
    assert!(shown(&text, "bid NOT W/2 ((price W/5 list) PRE/2 attached)").contains("real bid"));
}

#[test]
fn what_an_exclusion_keeps_does_not_grow_with_the_text() {
    let text = format!("{}a b c d e f x", "the of x the ".repeat(20_000));
    for right in ["the", "(the W/2 of)", "((the W/900 of) PRE/3 \"x the\")"] {
        let expression = Match::parse(&format!("(x NOT W/2 {right}) OR (y NOT W/2 {right})")).unwrap();
        let search = Search { filter: Some(Filter::Match(expression)), ..Search::top(1, Ranking::Listing) };
        let highlighter = Highlighter::new(&search, TokenRule::V1, true);
        let mut focus = Focus::new(&highlighter.phrases.proximities, 0);
        let mut position = 0;
        analyzer::for_each_token(&text, |token, bytes| {
            let is_last = |phrase: &&Phrase| phrase.words.last().is_some_and(|word| word.matches(token));
            let ending =
                highlighter.phrases.all.iter().filter(is_last).filter(|it| it.words.len() <= position + 1);
            ending.for_each(|phrase| _ = focus.note(phrase, position, bytes.clone()));
            position += 1;
        });
        assert!(focus.grown_bytes() < 256 << 10, "{right}: {}", focus.grown_bytes());
    }
}
