//! Checks patterns on large vocabularies, where zones and literals narrow the search, against testing every token.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::ProptestConfig;
use proptest::proptest;
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use tideline_model::{Error, ErrorCode, Match, Pattern, Room};

use super::{Corpus, random_set, seeded};
use crate::{Condition, DocSet, Matcher, Pacer, Postings, run_steps};

const LETTERS: [char; 8] = ['a', 'b', 'c', 'd', 'é', 'я', '1', '٣'];

fn random_word(rng: &mut ChaCha8Rng, longest: usize) -> String {
    (0..rng.random_range(1..=longest)).map(|_| LETTERS.choose(rng).unwrap()).collect()
}

/// Short words are spread and long ones are rare. A run of terms also has the same first eight bytes.
fn with_debris(rng: &mut ChaCha8Rng, documents: usize) -> Corpus {
    let text = |rng: &mut ChaCha8Rng| {
        let words = Vec::from_iter((0..8).map(|_| random_word(rng, 7)));
        format!("{} abcdabcd{}", words.join(" "), random_word(rng, 5))
    };
    Corpus::of((0..documents).map(|_| text(rng)).collect())
}

fn random_pattern(rng: &mut ChaCha8Rng) -> Pattern {
    let [a, b] = [3, 2].map(|longest| random_word(rng, longest));
    match rng.random_range(0..10) {
        0 => Pattern::Fuzzy(format!("%{a}{b}")),
        1 => Pattern::Fuzzy(format!("a%{a}%{b}")),
        2 => Pattern::Wildcard(format!("*{a}")),
        3 => Pattern::Wildcard(format!("*{a}*")),
        4 => Pattern::Wildcard(format!("?{b}*{a}")),
        5 => Pattern::Wildcard(format!("{b}*{a}")),
        6 => Pattern::Wildcard(format!("{b}*")),
        7 => Pattern::Wildcard(format!("abcdabcd{b}*")),
        8 => Pattern::Wildcard(format!("=={b}*")),
        _ => Pattern::Wildcard("=".repeat(rng.random_range(1..5))),
    }
}

/// The matches, and how many steps they took.
fn matching(postings: &Postings, pattern: &Pattern, within: &DocSet, room: &Room) -> (Vec<u32>, usize) {
    let (expression, steps) = (Match::Phrase(vec![pattern.clone()]), std::cell::Cell::new(0));
    let work = async {
        let pace = &mut Pacer::within(room);
        let matcher =
            Matcher::within(postings, Condition::Match(&expression), within, room.held(), pace).await?;
        matcher.matching(postings, within.clone(), pace).await
    };
    let found = run_steps(work, &|| steps.replace(steps.get() + 1) == usize::MAX).unwrap();
    (found.iter().collect(), steps.get())
}

fn holders(corpus: &Corpus, pattern: &Pattern, within: &DocSet) -> Vec<u32> {
    within
        .iter()
        .filter(|&it| corpus.tokens[it as usize].iter().any(|token| pattern.matches(token)))
        .collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(12))]

    #[test]
    fn a_pattern_finds_what_testing_every_token_does(seed: u64, documents in 900..3000usize) {
        let rng = &mut seeded(seed);
        let corpus = with_debris(rng, documents);
        for _ in 0..80 {
            let start = rng.random_range(corpus.all());
            let length = *[1, 20, 100, 400].choose(rng).unwrap();
            let matter = DocSet::range(start..corpus.all().end.min(start + length));
            let within = if rng.random_bool(0.3) { random_set(rng, corpus.all()) } else { matter };
            let pattern = random_pattern(rng);
            let (found, _) = matching(&corpus.postings, &pattern, &within, &Room::without_limit());
            assert_eq!(found, holders(&corpus, &pattern, &within), "{pattern:?}");

            let pair = [pattern.clone(), Pattern::Wildcard(["?*", "*a", "=*"].choose(rng).unwrap().to_string())];
            let has_pair = |run: &[String]| pair.iter().zip(run).all(|(pattern, token)| pattern.matches(token));
            let expected = within.iter().filter(|&it| corpus.tokens[it as usize].windows(2).any(has_pair));
            let found = corpus.postings.matching(&Match::Phrase(pair.to_vec()), &within, &|| false).unwrap();
            assert!(found.iter().eq(expected), "{pair:?}");

            let (mut counts, mut expected) = (BTreeMap::new(), BTreeMap::new());
            let (held, pace) = (&mut tideline_model::Room::without_limit().held(), &mut Pacer::without_limit());
            run_steps(corpus.postings.count_fitting_tokens(None, &pattern, &within, &mut counts, held, pace), &|| false).unwrap();
            let tokens = within.iter().flat_map(|it| BTreeSet::from_iter(&corpus.tokens[it as usize]));
            tokens.filter(|it| pattern.matches(it)).for_each(|it| *expected.entry(it.clone()).or_default() += 1);
            assert_eq!(counts, expected, "{pattern:?}");
        }
        assert!(corpus.postings.zones.get().is_some());
    }
}

#[test]
fn zones_are_made_only_with_memory_and_to_the_end_and_then_save_the_work() {
    let corpus = with_debris(&mut seeded(1), 20_000);
    let (postings, matter) = (&corpus.postings, DocSet::range(5000..5100));
    let pattern = Pattern::Wildcard("?==".into());
    let (expected, bytes) = (holders(&corpus, &pattern, &matter), postings.copied_bytes());

    let full = Room::with_caches(|_, is_for_cache| match is_for_cache {
        true => Err(Error::new(ErrorCode::Overloaded, "full")),
        false => Ok(Box::new(())),
    });
    let (found, steps_without) = matching(postings, &pattern, &matter, &full);
    assert_eq!(found, expected);

    let asked = std::cell::Cell::new(0);
    let is_cancelled = || asked.replace(asked.get() + 1) >= 2;
    postings.matching(&Match::Phrase(vec![pattern.clone()]), &matter, &is_cancelled).unwrap_err();
    assert!(postings.zones.get().is_none());

    assert_eq!(matching(postings, &pattern, &matter, &Room::without_limit()).0, expected);
    assert!(postings.copied_bytes() >= bytes + postings.zones.heap_bytes() && postings.zones.get().is_some());
    let (found, steps) = matching(postings, &pattern, &matter, &full);
    assert_eq!(found, expected);
    assert!(!found.is_empty() && 10 * steps <= steps_without, "{steps} of {steps_without}");
}
