//! Checks MaxScore and its bounds against scoring every document.

use proptest::prelude::ProptestConfig;
use proptest::proptest;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;
use tideline_model::score::{self, Bm25};
use tideline_model::{Score, Statistics, TextQuery};

use super::{Corpus, WORDS, random_set, seeded};
use crate::list::{BLOCK, BLOCKS_PER_GROUP, DecodedBlock, List};
use crate::{DocSet, Scored, Scorer, WINDOW, least_units};

/// A random query, scored under statistics that have nothing to do with the segment's own.
fn random_query(rng: &mut ChaCha8Rng) -> (TextQuery, Bm25) {
    let words: Vec<&str> = (0..rng.random_range(1..10)).map(|_| *WORDS.choose(rng).unwrap()).collect();
    let query = TextQuery::new(&(words.join(" ") + " absent"));
    let documents: u64 = *[10, 100_000, 4_000_000_000].choose(rng).unwrap();
    let tokens = (documents as f64 * [0.1, 7.0, 5000.0].choose(rng).unwrap()) as u64;
    let holding = query.terms.iter().map(|_| documents >> rng.random_range(0..8)).collect();
    let bm25 = Bm25::new(&query, &Statistics { documents, tokens, holding, related: 0 });
    (query, bm25)
}

fn score_everything(corpus: &Corpus, query: &TextQuery, bm25: &Bm25) -> Vec<Scored> {
    let scored = corpus.all().filter_map(|ordinal| {
        let length = corpus.tokens[ordinal as usize].len() as u32;
        let frequencies = query.terms.iter().map(|term| corpus.frequency(ordinal, &term.term));
        let held = frequencies.enumerate().filter(|&(_, frequency)| frequency > 0);
        let units = held.map(|(term, frequency)| bm25.units(term, frequency, length)).reduce(|a, b| a + b)?;
        Some(Scored { ordinal, units })
    });
    scored.collect()
}

/// Compares each frontier's bound with the best score that it covers. The bound must never be less,
/// and must be equal unless a length or a frequency was capped.
fn check_bounds(corpus: &Corpus, query: &TextQuery, bm25: &Bm25, holds: fn(&u64, &u64) -> bool) {
    for (term, text) in query.terms.iter().enumerate() {
        let found = crate::look_up([(&corpus.postings, &*text.term)].into_iter()).next().unwrap();
        let Some(list) = found.list().unwrap().filter(List::has_frontiers) else {
            continue;
        };
        let mut block = DecodedBlock::new(list);
        let mut best_of_blocks = Vec::new();
        for index in 0..block.list.blocks() {
            block.load(index);
            let units = block.ordinals().iter().map(|&ordinal| {
                bm25.units(term, corpus.frequency(ordinal, &text.term), corpus.postings.length(ordinal))
            });
            best_of_blocks.push(units.max().unwrap());
            assert!(holds(&block.list.block_frontier(index).bound(bm25, term), &best_of_blocks[index]));
        }
        for (group, best) in best_of_blocks.chunks(BLOCKS_PER_GROUP).enumerate() {
            assert!(holds(&block.list.group_frontier(group).bound(bm25, term), best.iter().max().unwrap()));
        }
    }
}

/// The thresholds are actual scores, so that a single unit decides, and most of them are the best
/// score in the window.
fn check_windows(rng: &mut ChaCha8Rng, corpus: &Corpus, query: &TextQuery, bm25: &Bm25) {
    let everything = score_everything(corpus, query, bm25);
    let allowed = random_set(rng, corpus.all());
    let size = *[WINDOW, 4096, 1000, 128, 37].choose(rng).unwrap();
    let mut starts: Vec<u32> = corpus.all().step_by(size as usize).collect();
    if rng.random() {
        starts.shuffle(rng);
    }
    let mut scorer = Scorer::new(&corpus.postings, query, bm25).unwrap();
    for window in starts.into_iter().map(|start| start..start + size) {
        let inside = allowed.within(window.clone());
        let matches = Vec::from_iter(everything.iter().copied().filter(|hit| inside.contains(hit.ordinal)));
        let best = matches.iter().map(|hit| hit.units).max().unwrap_or(0);
        let any = matches.choose(rng).map_or(0, |hit| hit.units);
        for least in [best, best + 1, any, any + 1, 0, 1, best - best / 10] {
            let expected = Vec::from_iter(matches.iter().copied().filter(|hit| hit.units >= least));
            assert!(scorer.reaching(&allowed, window.clone(), least) == expected, "{window:?} at {least}");
            let mut found = scorer.reaching_in_any_order(&allowed, window.clone(), least).to_vec();
            found.sort_by_key(|hit| hit.ordinal);
            assert!(found == expected, "{window:?} at {least}, in any order");
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn every_bound_is_the_best_score_that_it_covers(seed: u64) {
        let rng = &mut seeded(seed);
        let corpus = Corpus::random(rng, 5000);
let (query, bm25) = random_query(rng);
        check_bounds(&corpus, &query, &bm25, u64::eq);
    }

    #[test]
    fn skipping_equals_scoring_everything(seed: u64) {
        let rng = &mut seeded(seed);
        let corpus = Corpus::random(rng, 9000);
        for _ in 0..4 {
            let (query, bm25) = random_query(rng);
            check_windows(rng, &corpus, &query, &bm25);
        }
    }
}

proptest! {
    #[test]
    fn a_threshold_keeps_every_sum_that_ties_and_no_other(units in 0..1u64 << 53, shift in 0..53) {
        let score = score::text(units >> shift);
        for score in [score, Score::new(score.value().next_up()), Score::new(score.value().next_down())] {
            let least = least_units(score);
            assert!(score::text(least) >= score);
            assert!(least == 0 || score::text(least - 1) < score);
        }
    }
}

#[test]
fn thresholds_beyond_every_score_are_harmless() {
    assert_eq!([f32::NEG_INFINITY, -1.0, 0.0].map(|value| least_units(Score::new(value))), [0; 3]);
    assert_eq!([f32::MAX, f32::INFINITY].map(|value| least_units(Score::new(value))), [u64::MAX; 2]);
}

#[test]
fn frequencies_and_lengths_beyond_sixteen_bits_are_still_bounded() {
    let rng = &mut seeded(1);
    for (frequency, padding) in [(65_535, 0), (65_536, 0), (200_000, 0), (1, 65_535), (70_000, 70_000)] {
        // Only a list of more than one block has frontiers. The long text is alone in the last
        // block.
        let mut texts = vec!["a b".to_owned(); BLOCK];
        texts.push("a ".repeat(frequency) + &"b ".repeat(padding));
        let corpus = Corpus::of(texts);
        for _ in 0..20 {
            let (query, bm25) = random_query(rng);
            check_bounds(&corpus, &query, &bm25, u64::ge);
            check_windows(rng, &corpus, &query, &bm25);
        }
    }
}

#[test]
fn a_match_worth_no_units_is_still_a_match() {
    let corpus = Corpus::of(vec!["a b".into(), "c".into()]);
    let query = TextQuery::new("a b");
    let everywhere =
        Statistics { documents: 1 << 33, tokens: 1 << 33, holding: vec![1 << 33; 2], related: 0 };
    let bm25 = Bm25::new(&query, &everywhere);
    let mut scorer = Scorer::new(&corpus.postings, &query, &bm25).unwrap();
    assert_eq!(scorer.reaching(&DocSet::range(0..2), 0..2, 0), [Scored { ordinal: 0, units: 0 }]);
}

#[test]
fn a_window_is_longer_the_fewer_postings_it_must_score() {
    let texts = (0..8192).map(|ordinal| if ordinal % 4 == 0 { "a b" } else { "a" }.to_owned());
    let corpus = Corpus::of(texts.collect());
    let query = TextQuery::new("a b");
    let bm25 = Bm25::new(
        &query,
        &Statistics { documents: 8192, tokens: 10_240, holding: vec![8192, 2048], related: 0 },
    );
    let mut scorer = Scorer::new(&corpus.postings, &query, &bm25).unwrap();
    let least = bm25.units(1, 1, 2);
    assert_eq!(scorer.reaching(&DocSet::range(0..8192), 0..64, least).len(), 16);
    // With no threshold both terms are scored, and with this threshold only the rarer one is.
    assert_eq!([0, least].map(|least| scorer.good_window(least, 1.0)), [2048, 8192]);
    assert_eq!(scorer.good_window(0, 0.001), crate::WINDOW);
}
