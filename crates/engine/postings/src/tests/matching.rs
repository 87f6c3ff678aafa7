//! Checks the matcher against a slow twin that lists every occurrence.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::ProptestConfig;
use proptest::proptest;
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use tideline_model::{ErrorCode, Match, Pattern, TokenRule, analyzer};

use super::{Corpus, WORDS, random_set, random_text, seeded, stored};
use crate::{Condition, DocSet, Matcher, Pacer, Postings, run_steps};

/// The first and last position of every occurrence.
fn spans(side: &Match, tokens: &[String]) -> BTreeSet<(usize, usize)> {
    match side {
        Match::Phrase(patterns) => {
            let is_at =
                |run: &[String]| patterns.iter().zip(run).all(|(pattern, token)| pattern.matches(token));
            let runs = tokens.windows(patterns.len()).enumerate();
            runs.filter(|(_, run)| is_at(run)).map(|(start, run)| (start, start + run.len() - 1)).collect()
        }
        Match::Near { left, right, distance } | Match::Before { left, right, distance } => {
            let left = spans(left, tokens);
            let right = spans(right, tokens);
            let is_ordered = matches!(side, Match::Before { .. });
            let in_order = |a, b| if is_ordered || a < b { (a, b) } else { (b, a) };
            let pairs = left.iter().flat_map(|&a| right.iter().map(move |&b| in_order(a, b)));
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
        Match::NotNear { left, right, distance } => {
            let others = spans(right, tokens);
            let distance = *distance as usize;
            let is_near =
                |a: (usize, usize), b: (usize, usize)| b.0 <= a.1 + distance && a.0 <= b.1 + distance;
            spans(left, tokens).into_iter().any(|a| !others.iter().any(|&b| a != b && is_near(a, b)))
        }
        side => !spans(side, tokens).is_empty(),
    }
}

fn random_pattern(rng: &mut ChaCha8Rng) -> Pattern {
    match rng.random_range(0..30) {
        0..6 => {
            Pattern::Wildcard(["*", "a*", "*a", "?a?", "c*b", "b?", "z*"].choose(rng).unwrap().to_string())
        }
        6..8 => Pattern::Any,
        8 => Pattern::Fuzzy("c%ab".into()),
        9 => Pattern::Stem("dads".into()),
        _ => Pattern::Term(WORDS[rng.random_range(0..5)].into()),
    }
}

fn random_distance(rng: &mut ChaCha8Rng) -> u32 {
    if rng.random_bool(0.1) { rng.random_range(5..150) } else { rng.random_range(1..5) }
}

fn random_side(rng: &mut ChaCha8Rng, depth: u32) -> Match {
    match rng.random_range(0..if depth == 0 { 1 } else { 5 }) {
        0 => Match::Phrase((0..*[1, 1, 1, 2, 3].choose(rng).unwrap()).map(|_| random_pattern(rng)).collect()),
        1 => Match::Or(vec![random_side(rng, depth - 1), random_side(rng, depth - 1)]),
        choice => {
            let left = Box::new(random_side(rng, depth - 1));
            let right = Box::new(random_side(rng, depth - 1));
            let distance = random_distance(rng);
            if choice == 2 {
                Match::Before { left, right, distance }
            } else {
                Match::Near { left, right, distance }
            }
        }
    }
}

/// The two sides are often the same, to exercise the rule that an occurrence is not near itself.
fn random_not_near(rng: &mut ChaCha8Rng) -> Match {
    let depth = rng.random_range(0..3);
    let left = random_side(rng, depth);
    let right = match rng.random_range(0..4) {
        0 => left.clone(),
        1 => Match::Or(vec![left.clone(), random_side(rng, 1)]),
        _ => random_side(rng, depth),
    };
    let (left, right) = if rng.random() { (left, right) } else { (right, left) };
    Match::NotNear { left: Box::new(left), right: Box::new(right), distance: random_distance(rng) }
}

fn random_expression(rng: &mut ChaCha8Rng, depth: u32) -> Match {
    let parts = |rng: &mut ChaCha8Rng| {
        (0..rng.random_range(0..4)).map(|_| random_expression(rng, depth - 1)).collect()
    };
    match rng.random_range(0..if depth == 0 { 1 } else { 8 }) {
        3 => Match::And(parts(rng)),
        4 => Match::Or(parts(rng)),
        5 => Match::Not(Box::new(random_expression(rng, depth - 1))),
        6 | 7 => random_not_near(rng),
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
            let expression = random_expression(rng, 2);
let within = random_set(rng, corpus.all());
            let expected = within.iter().filter(|&ordinal| holds(&expression, &corpus.tokens[ordinal as usize]));
            let matched = corpus.postings.matching(&expression, &within, &|| false).unwrap();
            assert_eq!(Vec::from_iter(matched.iter()), Vec::from_iter(expected), "{expression:?}");

            let some = random_set(rng, corpus.all());
            assert_eq!(in_two_phases(&corpus.postings, &expression, &within, &some), matched.and(&some));
        }
    }

    #[test]
    fn an_attribute_is_searched_as_a_text_of_its_own(seed: u64) {
        let rng = &mut seeded(seed);
        let subjects = Corpus::random(rng, 300);
        let texts = Vec::from_iter(subjects.all().map(|_| random_text(rng)));
        let mut bytes = crate::build(texts.iter().map(String::as_str), TokenRule::V1);
        crate::add_attribute(&mut bytes, "subject", subjects.texts.iter().map(String::as_str), TokenRule::V1);
        let postings = Postings::open_untrusted(&stored(&bytes)).unwrap();
        let inner = random_expression(rng, 2);
let all = DocSet::range(subjects.all());
        let matching_in = |attribute: &str| {
            let field = Match::Field { attribute: attribute.into(), expression: Box::new(inner.clone()), position: Default::default() };
            postings.matching(&field, &all, &|| false).unwrap()
        };
        assert_eq!(matching_in("subject"), all.iter().filter(|&it| holds(&inner, &subjects.tokens[it as usize])).collect());
        assert_eq!(matching_in("absent"), all.iter().filter(|_| holds(&inner, &[])).collect());
    }

    #[test]
    fn fitting_tokens_are_counted_within_a_set(seed: u64) {
        let rng = &mut seeded(seed);
        let corpus = Corpus::random(rng, 3000);
        let pattern = random_pattern(rng);
let within = random_set(rng, corpus.all());
        let mut counts = BTreeMap::new();
let mut expected = BTreeMap::new();
        let (held, pace) = (&mut tideline_model::Room::without_limit().held(), &mut Pacer::without_limit());
        run_steps(corpus.postings.count_fitting_tokens(None, &pattern, &within, &mut counts, held, pace), &|| false).unwrap();
        for token in within.iter().flat_map(|it| BTreeSet::from_iter(&corpus.tokens[it as usize])) {
            if pattern.matches(token) {
                *expected.entry(token.clone()).or_default() += 1;
            }
        }
        assert_eq!(counts, expected);
    }
}

/// Runs the two phases separately, and confirms only the candidates that are in `some`.
fn in_two_phases(postings: &Postings, expression: &Match, within: &DocSet, some: &DocSet) -> DocSet {
    let work = async {
        let pace = &mut Pacer::without_limit();
        let matcher =
            Matcher::within(postings, Condition::Match(expression), within, pace.room.held(), pace).await?;
        let candidates = matcher.candidates(postings, within.clone(), pace).await?;
        matcher.confirm(postings, candidates.and(some), pace).await
    };
    run_steps(work, &|| false).unwrap()
}

/// It takes this many documents to get lists that are cached as bitsets, and more than one batch of
/// places.
#[test]
fn a_large_mapped_index_matches_as_listing_every_span_does() {
    let rng = &mut seeded(7);
    let texts = Vec::from_iter((0..30_000).map(|_| random_text(rng)));
    let bytes = crate::build(texts.iter().map(String::as_str), TokenRule::V1);
    let postings = Postings::open_section(&stored(&bytes)).unwrap();
    let tokens = Vec::from_iter(texts.iter().map(|text| analyzer::tokens(text)));
    for _ in 0..24 {
        let expression = random_expression(rng, 1);
        let within = random_set(rng, 0..30_000);
        let expected = within.iter().filter(|&ordinal| holds(&expression, &tokens[ordinal as usize]));
        let matched = postings.matching(&expression, &within, &|| false).unwrap();
        assert!(matched.iter().eq(expected), "{expression:?}");
    }
}

/// Common words have bitsets here, postings have many positions, and one block has too many for a plain phrase.
#[test]
fn plain_phrases_are_found_in_long_texts() {
    let rng = &mut seeded(3);
    let mut text = |parts| Vec::from_iter((0..parts).map(|_| random_text(rng))).join(" ");
    let mut texts = Vec::from_iter((0..6000).map(|ordinal| text(1 + ordinal % 7 * 3)));
    texts[5500] = "a ".repeat(70_000) + "b ab";
    let postings =
        Postings::open_section(&stored(&crate::build(texts.iter().map(String::as_str), TokenRule::V1)))
            .unwrap();
    let tokens = Vec::from_iter(texts.iter().map(|text| analyzer::tokens(text)));
    for length in [2, 3, 4, 6, 9, 16, 17].repeat(4) {
        let source = tokens.iter().skip(rng.random_range(0..5000)).find(|it| it.len() > 100).unwrap();
        let words = &source[rng.random_range(0..=source.len() - length)..][..length];
        let phrase = Match::Phrase(words.iter().map(|word| Pattern::Term(word.as_str().into())).collect());
        let within = random_set(rng, 0..6000);
        let expected =
            within.iter().filter(|&ordinal| tokens[ordinal as usize].windows(length).any(|it| it == words));
        assert!(postings.matching(&phrase, &within, &|| false).unwrap().iter().eq(expected), "{words:?}");
    }
}

/// Each text ends with the phrase's first word and begins with its second, so only a border parts them. The kinds of
/// text give a batch too many ends, a run too many bits to mark, and a word too many positions for its few ends.
#[test]
fn a_plain_phrase_stays_within_one_text_however_its_words_are_read() {
    let fillings =
        [("a c ", 200, 400), ("c ", 5000, 130), ("b c ", 60, 400), ("", 0, 9000), ("a c b c ", 140, 600)];
    for (filling, repeats, documents) in fillings {
        let has_it = |ordinal: u32| ordinal % 7 == 3 || ordinal % 256 == 255;
        let text = |ordinal| {
            let [before, after] = [ordinal as usize % 3, repeats].map(|count| filling.repeat(count));
            format!("b {before}{}{after}a", if has_it(ordinal) { "a b " } else { "" })
        };
        let corpus = Corpus::of((0..documents).map(text).collect());
        let phrase = Match::Phrase(["a", "b"].map(|word| Pattern::Term(word.into())).into());
        assert_eq!(
            matching(&corpus, &phrase),
            Vec::from_iter(corpus.all().filter(|&it| has_it(it))),
            "{filling:?}"
        );
    }
}

/// Gaps that overlap those of the text before could pass for its positions.
#[test]
fn a_plain_phrase_takes_no_position_from_a_neighbour() {
    let texts = ["c a", "b a c", "a c b", "b c c a", "c c b a", "a c c c b", "b a", "c a c b b"];
    let rng = &mut seeded(5);
    let corpus = Corpus::of((0..2000).map(|_| texts.choose(rng).unwrap().to_string()).collect());
    for words in [["a", "b"], ["b", "a"], ["a", "c"], ["c", "a"], ["b", "c"], ["c", "b"]] {
        let phrase = Match::Phrase(words.map(|word| Pattern::Term(word.into())).into());
        let expected = corpus.all().filter(|&it| holds(&phrase, &corpus.tokens[it as usize]));
        assert_eq!(matching(&corpus, &phrase), Vec::from_iter(expected), "{words:?}");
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
    let bytes = crate::build(texts.iter().map(String::as_str), TokenRule::V1);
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
    let phrase = Match::Phrase(vec![Pattern::Term("x".into()), Pattern::Wildcard("w*".into())]);
    // The larger corpus has more terms than a matcher remembers.
    let [smaller, corpus] =
        [20_000, 70_000].map(|size| Corpus::of((0..size).map(|n| format!("x w{n}")).collect()));
    assert_eq!(matching(&smaller, &phrase).len(), 20_000);
    assert_eq!(matching(&corpus, &phrase).len(), 70_000);

    let asked = Cell::new(0);
    let is_cancelled = || asked.replace(asked.get() + 1) >= 100;
    let cancelled = corpus.postings.matching(&phrase, &DocSet::range(corpus.all()), &is_cancelled);
    assert_eq!(cancelled.unwrap_err().code, ErrorCode::Incomplete);
}
