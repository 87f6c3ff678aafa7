//! The ways in which long texts save memory must not change a byte of their index.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tideline_model::TokenRule;

use crate::build::build_in_batches;
use crate::{DROPPED, Postings, merge};

/// Texts of up to `most_tokens`, of which some are empty, and in which a few words are very common.
fn texts(random: &mut impl Rng, count: usize, most_tokens: usize) -> Vec<String> {
    let mut text = |place: usize| {
        let tokens = if place % 7 == 3 { 0 } else { random.random_range(0..=most_tokens) };
        (0..tokens).map(|_| format!("w{} ", 500 / random.random_range(1..500) / 4)).collect()
    };
    (0..count).map(&mut text).collect()
}

fn at_once<'a>(texts: impl IntoIterator<Item = &'a String>) -> Vec<u8> {
    build_in_batches(texts.into_iter().map(String::as_str), TokenRule::V1, usize::MAX)
}

#[test]
fn batches_give_the_same_index() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for (count, most_tokens) in [(1, 2000), (5, 1), (20, 700), (3000, 6)] {
        let texts = texts(&mut random, count, most_tokens);
        for batch_tokens in [1, 2, 128, 1000] {
            assert!(
                build_in_batches(texts.iter().map(String::as_str), TokenRule::V1, batch_tokens)
                    == at_once(&texts)
            );
        }
    }
}

#[test]
fn a_merge_of_repetitive_texts_gives_what_building_them_does() {
    let mut random = ChaCha8Rng::seed_from_u64(2);
    for (count, most_tokens) in [(9, 400_000), (900, 3000), (9000, 200)] {
        let texts = texts(&mut random, count, most_tokens);
        // Two inputs take turns, in reverse, and every third text is dropped.
        let kept = Vec::from_iter((0..count).rev().filter(|place| place % 3 != 0));
        let new_ordinal = |place| kept.iter().position(|&it| it == place).map_or(DROPPED, |new| new as u32);
        let inputs = [0, 1].map(|first| {
            let postings = Postings::open(at_once(texts.iter().skip(first).step_by(2)).into()).unwrap();
            (postings, Vec::from_iter((first..count).step_by(2).map(new_ordinal)))
        });
        let merged = merge(&inputs.each_ref().map(|(postings, new)| (postings, &new[..])), || ()).unwrap();
        assert!(merged == at_once(kept.iter().map(|&place| &texts[place])));
    }
}

/// The long text has too many terms for one batch, so its index is written in place. The merge builds it anew.
#[test]
fn a_text_of_distinct_words_gives_what_merging_its_index_does() {
    let word = |number: usize| format!("{}{:x} the{} ", "é".repeat(number % 7), number * 7919, number % 3);
    let distinct =
        (0..100_000).map(|number| word(number).replace(" the", if number % 9 == 0 { " " } else { "" }));
    let mut all = texts(&mut ChaCha8Rng::seed_from_u64(3), 300, 20);
    all.push(distinct.collect());
    let built = Postings::open(at_once(&all).into()).unwrap();
    let reversed = Vec::from_iter((0..all.len() as u32).rev());
    let backwards = merge(&[(&built, &reversed)], || ()).unwrap();
    assert!(backwards == at_once(all.iter().rev()));
    let backwards = Postings::open(backwards.into()).unwrap();
    assert!(merge(&[(&backwards, &reversed)], || ()).unwrap() == at_once(&all));
}
