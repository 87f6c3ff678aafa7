//! Checks MaxScore and its bounds against scoring every document.

use proptest::prelude::ProptestConfig;
use proptest::proptest;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;
use tideline_kernels::Isa;
use tideline_model::score::{self, Bm25};
use tideline_model::{Score, Statistics, TextQuery, TokenRule};

use super::{Corpus, WORDS, random_set, random_text, seeded, stored};
use crate::block_bounds::BlockBounds;
use crate::candidates::Candidates;
use crate::cursor::CursorBuffers;
use crate::frontier::Frontier;
use crate::list::{BLOCK, BLOCKS_PER_GROUP, DecodedBlock, List};
use crate::max_score::{MOST_UNITED_POSTINGS, WINDOW};
use crate::query_lists::own_norm;
use crate::union::Union;
use crate::weight::{Norm, TermWeight};
use crate::{DocSet, FewCandidates, Postings, QueryLists, Scored, Scorer, least_units};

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

fn open(corpus: &Corpus, query: &TextQuery, bm25: &Bm25, required: &[usize]) -> QueryLists {
    let terms = Vec::from_iter(crate::look_up(query.terms.iter().map(|it| (&corpus.postings, &*it.term))));
    QueryLists::open(&corpus.postings, &terms, bm25, required).unwrap()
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
        let bound = |it: Frontier| {
            it.pairs().map(|(frequency, length)| bm25.units(term, frequency, length)).max().unwrap()
        };
        let weight = TermWeight { weight: bm25.weights[term], norm: Norm::of(bm25) };
        let bounds = BlockBounds::of(&block.list, own_norm(&corpus.postings));
        let scale = BlockBounds::scale(own_norm(&corpus.postings), weight.norm);
        let mut best_of_blocks = Vec::new();
        for index in 0..block.list.blocks() {
            block.load(index);
            let units = block.ordinals().iter().map(|&ordinal| {
                bm25.units(term, corpus.frequency(ordinal, &text.term), corpus.postings.length(ordinal))
            });
            best_of_blocks.push(units.max().unwrap());
            assert!(weight.damped(scale * bounds.damping_of(index)) >= best_of_blocks[index]);
            assert!(holds(&bound(block.list.block_frontier(index)), &best_of_blocks[index]));
        }
        for (group, best) in best_of_blocks.chunks(BLOCKS_PER_GROUP).enumerate() {
            assert!(holds(&bound(block.list.group_frontier(group)), best.iter().max().unwrap()));
        }
    }
}

/// The thresholds are actual scores, so that a single unit decides, and most of them are the best
/// score in the window.
fn check_windows(rng: &mut ChaCha8Rng, corpus: &Corpus, query: &TextQuery, bm25: &Bm25) {
    let share_required = *[0.0, 0.0, 0.2, 0.6].choose(rng).unwrap();
    let required = Vec::from_iter((0..query.terms.len()).filter(|_| rng.random_bool(share_required)));
    let mut everything = score_everything(corpus, query, bm25);
    let terms = Vec::from_iter(crate::look_up(query.terms.iter().map(|it| (&corpus.postings, &*it.term))));
    assert!(QueryLists::ceiling(&terms, bm25, &[]) >= everything.iter().map(|hit| hit.units).max());
    check_look_ups(rng, corpus, &open(corpus, query, bm25, &[]), &everything);
    everything
        .retain(|hit| required.iter().all(|&it| corpus.frequency(hit.ordinal, &query.terms[it].term) > 0));
    let allowed = random_set(rng, corpus.all());
    let matches = Vec::from_iter(everything.iter().filter(|hit| allowed.contains(hit.ordinal)));
    let [best, any] = [matches.iter().map(|hit| hit.units).max(), matches.choose(rng).map(|hit| hit.units)];
    for least in [best, any].into_iter().flatten().flat_map(|it| [it, it + 1]).chain([0, 1]) {
        if let Some(few) = FewCandidates::new(&terms, bm25, &required, least) {
            let expected = matches.iter().copied().filter(|hit| hit.units >= least);
            assert!(few.score(&corpus.postings, &allowed).unwrap().iter().eq(expected), "few at {least}");
        }
    }
    let size = *[WINDOW, 4096, 1000, 128, 37].choose(rng).unwrap();
    let mut starts: Vec<u32> = corpus.all().step_by(size as usize).collect();
    if rng.random() {
        starts.shuffle(rng);
    }
    let (lists, isa) = (open(corpus, query, bm25, &required), Isa::available().choose(rng).unwrap());
    // The number of members is only a hint, by which the scorer chooses its way.
    let members = *[allowed.len(), 1, corpus.all().end].choose(rng).unwrap();
    let mut scorer = Scorer::new(isa, &corpus.postings, &lists, &allowed, members).unwrap();
    for window in starts.into_iter().map(|start| start..start + size) {
        let inside = allowed.within(window.clone());
        let matches = Vec::from_iter(everything.iter().copied().filter(|hit| inside.contains(hit.ordinal)));
        let best = matches.iter().map(|hit| hit.units).max().unwrap_or(0);
        let any = matches.choose(rng).map_or(0, |hit| hit.units);
        for least in [best, best + 1, any, any + 1, 0, 1, best - best / 10] {
            let expected = Vec::from_iter(matches.iter().copied().filter(|hit| hit.units >= least));
            assert!(scorer.reaching(window.clone(), least) == expected, "{window:?} at {least}");
        }
    }
    let least = everything.choose(rng).map_or(0, |hit| hit.units);
    let found = std::iter::from_fn(|| Some(scorer.next_window(least)?.1.to_vec())).flatten();
    assert!(
        found.eq(everything.into_iter().filter(|hit| hit.units >= least && allowed.contains(hit.ordinal)))
    );
}

fn check_look_ups(rng: &mut ChaCha8Rng, corpus: &Corpus, lists: &QueryLists, everything: &[Scored]) {
    let ordinals = Vec::from_iter(random_set(rng, corpus.all()).iter());
    let score = |&ordinal: &u32| match everything.binary_search_by_key(&ordinal, |hit| hit.ordinal) {
        Ok(place) => everything[place],
        Err(_) => Scored { ordinal, units: 0 },
    };
    for least in [0, 1, everything.choose(rng).map_or(0, |hit| hit.units)] {
        let found = lists.score(Isa::best(), &corpus.postings, &ordinals, least).unwrap();
        assert!(found.into_iter().eq(ordinals.iter().map(score).filter(|hit| hit.units >= least)));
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
    fn a_posting_has_the_least_frequency_for_its_own_units(seed: u64, frequency: u32, length: u32, shifts in [0..32u32, 0..32u32]) {
        let (frequency, length) = ((frequency >> shifts[0]).max(1), length >> shifts[1]);
        let bm25 = random_query(&mut seeded(seed)).1;
        let weight = TermWeight { weight: bm25.weights[0], norm: Norm::of(&bm25) };
        let units = bm25.units(0, frequency, length);
        assert_eq!(weight.units(frequency, length), units);
        assert!(weight.least_frequency(length, units) <= frequency);
    }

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

/// Only a file's long lists keep their bounds and have bitsets. Under its own statistics the bounds are the closest.
#[test]
fn a_large_stored_index_skips_as_scoring_everything_does() {
    let rng = &mut seeded(2);
    let mut corpus = Corpus::of((0..40_000).map(|_| random_text(rng)).collect());
    let bytes = crate::build(corpus.texts.iter().map(String::as_str), TokenRule::V1);
    corpus.postings = Postings::open_section(&stored(&bytes)).unwrap();
    for _ in 0..16 {
        let query = random_query(rng).0;
        let terms = crate::look_up(query.terms.iter().map(|it| (&corpus.postings, &*it.term)));
        let holding = terms.map(|term| term.holding().into()).collect();
        let bm25 = Bm25::new(
            &query,
            &Statistics { documents: 40_000, tokens: corpus.postings.tokens(), holding, related: 0 },
        );
        check_bounds(&corpus, &query, &bm25, u64::eq);
        check_windows(rng, &corpus, &query, &bm25);
    }
}

/// If the corpus's mean length is enormous, lengths play no part. A union's rough sums are then as close as they can be.
#[test]
fn rough_sums_keep_a_document_that_just_reaches_the_threshold() {
    let rng = &mut seeded(4);
    let mut text = |ordinal| match ordinal % 32 {
        0 => WORDS[..5].iter().map(|word| format!("{word} ").repeat(rng.random_range(1..4))).collect(),
        _ => String::new(),
    };
    let corpus = Corpus::of((0..3200).map(&mut text).collect());
    let query = TextQuery::new(&WORDS[..5].join(" "));
    let holding = vec![100, 110, 120, 130, 140];
    let bm25 = Bm25::new(&query, &Statistics { documents: 10_000, tokens: 1 << 50, holding, related: 0 });
    check_that_each_is_promising(&corpus, &query, &bm25);
}

/// If no term is repeated in a document, its linear sum gives exactly its score, but for the rounding.
#[test]
fn linear_sums_keep_a_document_that_just_reaches_the_threshold() {
    let rng = &mut seeded(5);
    for (terms, repeats, mean_length) in [(5, 1, 3), (5, 4, 40), (100, 1, 50), (900, 1, 7)] {
        let words = Vec::from_iter((0..terms).map(|number| format!("w{number} ")));
        let mut text = |ordinal: usize| {
            let held = words.iter().map(|word| word.repeat(rng.random_range(0..=repeats)));
            held.collect::<String>() + &"other ".repeat(if ordinal == 70 { 70_000 } else { ordinal % 50 })
        };
        let (corpus, query) =
            (Corpus::of((0..150).map(&mut text).collect()), TextQuery::new(&words.concat()));
        // A guess may have a term in more documents than there are, and its weight is then negative.
        let holding =
            (0..terms).map(|place| if place == 0 { 20_000 } else { rng.random_range(1..9000) }).collect();
        let statistics = Statistics { documents: 10_000, tokens: 10_000 * mean_length, holding, related: 0 };
        check_that_each_is_promising(&corpus, &query, &Bm25::new(&query, &statistics));
    }
}

fn check_that_each_is_promising(corpus: &Corpus, query: &TextQuery, bm25: &Bm25) {
    let (lists, all) = (open(corpus, query, bm25, &[]), DocSet::range(corpus.all()));
    let (mut union, mut candidates) = (Union::default(), Candidates::default());
    for hit in score_everything(corpus, query, bm25) {
        candidates.clear();
        union.begin(corpus.all());
        for mut cursor in lists.cursors(&corpus.postings).unwrap() {
            cursor.read(&all, 1.0, 0, &mut [], &mut candidates, &mut CursorBuffers::default());
            union.end_list(cursor.term, candidates.len());
        }
        union.keep_promising(&mut candidates, corpus.postings.lengths(), hit.units);
        assert!(candidates.ordinals.contains(&hit.ordinal), "{hit:?}");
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
    let (lists, all) = (open(&corpus, &query, &bm25, &[]), DocSet::range(0..2));
    let mut scorer = Scorer::new(Isa::best(), &corpus.postings, &lists, &all, 2).unwrap();
    assert_eq!(scorer.reaching(0..2, 0), [Scored { ordinal: 0, units: 0 }]);
}

#[test]
fn a_window_with_too_many_postings_is_scored_in_parts() {
    let words = Vec::from_iter((0..150).map(|number| format!("w{number}")));
    let texts = (0..2500)
        .map(|ordinal| words[ordinal % 20..].join(" ") + if ordinal % 500 == 0 { " rare" } else { "" });
    let corpus = Corpus::of(texts.collect());
    assert!(corpus.postings.tokens() > 2 * MOST_UNITED_POSTINGS as u64);
    let query = TextQuery::new(&corpus.texts[0]);
    let holding = vec![1000; query.terms.len()];
    let bm25 = Bm25::new(&query, &Statistics { documents: 5000, tokens: 500_000, holding, related: 0 });
    let (lists, all) = (open(&corpus, &query, &bm25, &[]), DocSet::range(corpus.all()));
    let mut scorer = Scorer::new(Isa::best(), &corpus.postings, &lists, &all, all.len()).unwrap();
    assert!(scorer.reaching(corpus.all(), 0) == score_everything(&corpus, &query, &bm25));
}
