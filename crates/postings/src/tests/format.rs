use proptest::prelude::ProptestConfig;
use proptest::proptest;
use rand::Rng;
use rand::seq::SliceRandom;
use tideline_model::{Digest, ErrorCode, Match, Pattern, TextQuery};

use super::{Corpus, WORDS, random_set, seeded};
use crate::{DROPPED, DocSet, Postings, build, merge};

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn statistics_equal_counting(seed: u64) {
        let rng = &mut seeded(seed);
        let corpus = Corpus::random(rng, 5000);
        let (postings, set) = (&corpus.postings, random_set(rng, corpus.all()));
        let lengths = corpus.tokens.iter().map(|tokens| tokens.len() as u32);
        assert!(corpus.all().map(|ordinal| postings.length(ordinal)).eq(lengths.clone()));
        assert_eq!(postings.tokens(), lengths.map(u64::from).sum());
        assert_eq!(postings.documents(), corpus.all().end);
        for term in WORDS.into_iter().chain(["", "aa", "z"]) {
            let holders = DocSet::from_fn(corpus.all(), |ordinal| corpus.frequency(ordinal, term) > 0);
            assert_eq!(postings.holding(term), holders.len());
            assert_eq!(postings.holding_in(term, &set), holders.and(&set).len());
            assert_eq!(postings.holding_among(term, &Vec::from_iter(set.iter())), holders.and(&set).len());
        }
        let holds_any = |&ordinal: &u32| corpus.frequency(ordinal, "ab") + corpus.frequency(ordinal, "d") > 0;
        assert_eq!(postings.holding_any(&TextQuery::new("ab d z"), &set), set.iter().filter(holds_any).collect());
    }

    #[test]
    fn merging_equals_building_afresh(seed: u64) {
        let rng = &mut seeded(seed);
        let inputs: Vec<Corpus> = (0..rng.random_range(0..4)).map(|_| Corpus::random(rng, 2500)).collect();
        let mut kept = Vec::new();
        for (input, corpus) in inputs.iter().enumerate() {
            kept.extend(random_set(rng, corpus.all()).iter().map(|old| (input, old as usize)));
        }
        if rng.random() { kept.shuffle(rng) } else { kept.sort_by_key(|&(_, old)| old) }
        let mut fates: Vec<Vec<u32>> = inputs.iter().map(|corpus| vec![DROPPED; corpus.texts.len()]).collect();
        (0..).zip(&kept).for_each(|(new, &(input, old))| fates[input][old] = new);
        let plan: Vec<_> = inputs.iter().zip(&fates).map(|(corpus, fate)| (&corpus.postings, &fate[..])).collect();
        let afresh = build(kept.iter().map(|&(input, old)| inputs[input].texts[old].as_str()));
        assert!(merge(&plan).unwrap() == afresh);
    }
}

#[test]
fn long_terms_with_one_beginning_stay_apart() {
    let terms: Vec<String> = (1..40).flat_map(|size| ["p", "é"].map(|end| "p".repeat(size) + end)).collect();
    let postings = Corpus::of(terms.clone()).postings;
    for (ordinal, term) in (0..).zip(terms) {
        let holders = postings.holding_any(&TextQuery::new(&term), &DocSet::range(0..postings.documents()));
        assert_eq!(Vec::from_iter(holders.iter()), [ordinal]);
    }
}

fn sample() -> Vec<u8> {
    let texts: Vec<String> = (0..300).map(|n| format!("{} b c{}", "a ".repeat(n % 4), n % 7)).collect();
    build(texts.iter().map(String::as_str))
}

#[test]
fn the_format_is_frozen() {
    assert_eq!(
        Digest::of(&sample()).to_string(),
        "b79f8cb5ae61e3968c68a4697ce75309b4426732b250c99b8cc4959c219d48fa"
    );
}

#[test]
fn opening_damaged_bytes_never_panics() {
    let bytes = sample();
    for at in 0..bytes.len() {
        let truncated = Postings::open(bytes[..at].to_vec().into());
        assert_eq!(truncated.err().map(|error| error.code), Some(ErrorCode::CorruptData));
        for bit in 0..8 {
            let mut flipped = bytes.clone();
            flipped[at] ^= 1 << bit;
            let _ = Postings::open_copying(flipped.into());
        }
    }
}

#[test]
fn damaged_positions_are_named_and_never_change_an_answer() {
    let bytes = sample();
    let positions_size = u64::from_le_bytes(bytes[36..44].try_into().unwrap()) as usize;
    let every_position = Match::Phrase(vec![Pattern::Wildcard("*".into()); 2]);
    for at in bytes.len() - positions_size..bytes.len() {
        let mut flipped = bytes.clone();
        flipped[at] ^= 1 << (at % 8);
        let postings = Postings::open_copying(flipped.into()).unwrap();
        let matched = postings.matching(&every_position, &DocSet::range(0..300), &|| false);
        assert_eq!(matched.unwrap_err().code, ErrorCode::CorruptData);
        let merged = merge(&[(&postings, &Vec::from_iter(0..300))]);
        assert_eq!(merged.unwrap_err().code, ErrorCode::CorruptData);
    }
}
