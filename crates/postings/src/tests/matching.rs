use std::cell::Cell;
use std::collections::BTreeSet;

use proptest::prelude::ProptestConfig;
use proptest::proptest;
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use tideline_model::{ErrorCode, Match, Pattern};

use super::{Corpus, WORDS, random_set, seeded};
use crate::DocSet;

/// The first and last position of every occurrence.
fn spans(side: &Match, tokens: &[String]) -> BTreeSet<(usize, usize)> {
    match side {
        Match::Phrase(patterns) => {
            let is_at =
                |run: &[String]| patterns.iter().zip(run).all(|(pattern, token)| pattern.matches(token));
            let runs = tokens.windows(patterns.len()).enumerate();
            runs.filter(|(_, run)| is_at(run)).map(|(start, run)| (start, start + run.len() - 1)).collect()
        }
        Match::Near { left, right, distance } => {
            let (left, right) = (spans(left, tokens), spans(right, tokens));
            let pairs = left.iter().flat_map(|a| right.iter().map(move |b| (a.min(b), a.max(b))));
            let near = pairs.filter(|(a, b)| a.1 < b.0 && b.0 - a.1 <= *distance as usize);
            near.map(|(a, b)| (a.0, b.1)).collect()
        }
        Match::Or(sides) => sides.iter().flat_map(|side| spans(side, tokens)).collect(),
        _ => unreachable!("not a side"),
    }
}

fn holds(expression: &Match, tokens: &[String]) -> bool {
    match expression {
        Match::And(parts) => parts.iter().all(|part| holds(part, tokens)),
        Match::Or(parts) => parts.iter().any(|part| holds(part, tokens)),
        Match::Not(part) => !holds(part, tokens),
        side => !spans(side, tokens).is_empty(),
    }
}

fn random_pattern(rng: &mut ChaCha8Rng) -> Pattern {
    match ["*", "a*", "*a", "?a?", "c*b", "b?", "z*"].get(rng.random_range(0..30)) {
        Some(&wildcard) => Pattern::Wildcard(wildcard.into()),
        None => Pattern::Term(WORDS[rng.random_range(0..5)].into()),
    }
}

fn random_side(rng: &mut ChaCha8Rng, depth: u32) -> Match {
    match rng.random_range(0..if depth == 0 { 1 } else { 4 }) {
        0 => Match::Phrase((0..*[1, 1, 1, 2, 3].choose(rng).unwrap()).map(|_| random_pattern(rng)).collect()),
        1 => Match::Or(vec![random_side(rng, depth - 1), random_side(rng, depth - 1)]),
        _ => Match::Near {
            left: Box::new(random_side(rng, depth - 1)),
            right: Box::new(random_side(rng, depth - 1)),
            distance: rng.random_range(1..5),
        },
    }
}

fn random_expression(rng: &mut ChaCha8Rng, depth: u32) -> Match {
    let parts = |rng: &mut ChaCha8Rng| {
        (0..rng.random_range(0..4)).map(|_| random_expression(rng, depth - 1)).collect()
    };
    match rng.random_range(0..if depth == 0 { 1 } else { 6 }) {
        3 => Match::And(parts(rng)),
        4 => Match::Or(parts(rng)),
        5 => Match::Not(Box::new(random_expression(rng, depth - 1))),
        _ => random_side(rng, 3),
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn matching_equals_listing_every_span(seed: u64) {
        let rng = &mut seeded(seed);
        let corpus = Corpus::random(rng, 400);
        for _ in 0..6 {
            let (expression, within) = (random_expression(rng, 2), random_set(rng, corpus.all()));
            let expected = within.iter().filter(|&ordinal| holds(&expression, &corpus.tokens[ordinal as usize]));
            let matched = corpus.postings.matching(&expression, &within, &|| false).unwrap();
            assert_eq!(Vec::from_iter(matched.iter()), Vec::from_iter(expected), "{expression:?}");
        }
    }
}

fn matching(corpus: &Corpus, expression: &Match) -> Vec<u32> {
    corpus.postings.matching(expression, &DocSet::range(corpus.all()), &|| false).unwrap().iter().collect()
}

fn word(term: &str) -> Match {
    Match::Phrase(vec![Pattern::Term(term.into())])
}

fn within_any_distance(left: Match, right: Match) -> Match {
    Match::Near { left: Box::new(left), right: Box::new(right), distance: u32::MAX }
}

#[test]
fn the_greatest_distance_does_not_reach_into_the_next_document() {
    let corpus = Corpus::of(["b b a", "a b", "a a"].map(String::from).into());
    assert_eq!(matching(&corpus, &within_any_distance(word("a"), word("a"))), [2]);
}

#[test]
fn nested_proximity_in_enormous_documents_lists_no_spans() {
    let texts = ["b", "c", "b", "c", "b"].map(|last| "a ".repeat(1_500_000) + last);
    let bytes = crate::build(texts.iter().map(String::as_str));
    let corpus = Corpus {
        texts: texts.into(),
        tokens: Vec::new(),
        postings: crate::Postings::open(bytes.into()).unwrap(),
    };
    let pairs = within_any_distance(word("a"), word("a"));
    assert_eq!(matching(&corpus, &within_any_distance(pairs, word("b"))), [0, 2, 4]);
}

#[test]
fn a_wildcard_is_expanded_in_full_unless_cancelled() {
    let corpus = Corpus::of((0..20_000).map(|n| format!("x w{n}")).collect());
    let phrase = Match::Phrase(vec![Pattern::Term("x".into()), Pattern::Wildcard("w*".into())]);
    assert_eq!(matching(&corpus, &phrase).len(), 20_000);

    let asked = Cell::new(0);
    let is_cancelled = || asked.replace(asked.get() + 1) >= 100;
    let cancelled = corpus.postings.matching(&phrase, &DocSet::range(corpus.all()), &is_cancelled);
    assert_eq!(cancelled.unwrap_err().code, ErrorCode::Incomplete);
}
