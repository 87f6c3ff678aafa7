//! Checks the stored format: building, merging, its frozen bytes, and what damage does.

use std::os::unix::fs::FileExt;

use proptest::prelude::ProptestConfig;
use proptest::proptest;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use tideline_model::{Digest, ErrorCode, Match, Pattern, TextQuery, TokenRule};
use tideline_runtime::{Disk, OpenFile, RealDisk};

use super::{Corpus, WORDS, file_with, random_set, random_text, section_in, seeded, stored};
use crate::{DROPPED, DocSet, Postings, add_attribute, build, merge};

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn statistics_equal_counting(seed: u64) {
        let rng = &mut seeded(seed);
        let corpus = Corpus::random(rng, 5000);
        let postings = &corpus.postings;
let set = random_set(rng, corpus.all());
        let lengths = corpus.tokens.iter().map(|tokens| tokens.len() as u32);
        assert!(corpus.all().map(|ordinal| postings.length(ordinal)).eq(lengths.clone()));
        assert_eq!(postings.tokens(), lengths.map(u64::from).sum::<u64>());
        assert_eq!(postings.documents(), corpus.all().end);
        for term in WORDS.into_iter().chain(["", "aa", "z"]) {
            let holders = DocSet::from_fn(corpus.all(), |ordinal| corpus.frequency(ordinal, term) > 0);
            let term = crate::look_up([(postings, term)].into_iter()).next().unwrap();
            assert_eq!(term.holding(), holders.len());
            assert_eq!(term.holding_in(&set).unwrap(), holders.and(&set).len());
            assert_eq!(term.holding_among(&Vec::from_iter(set.iter())).unwrap(), holders.and(&set).len());
        }
        let holds_any = |&ordinal: &u32| corpus.frequency(ordinal, "ab") + corpus.frequency(ordinal, "d") > 0;
        assert_eq!(postings.holding_any(&TextQuery::new("ab d z"), &set).unwrap(), set.iter().filter(holds_any).collect());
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
        let afresh = build(kept.iter().map(|&(input, old)| inputs[input].texts[old].as_str()), TokenRule::V1);
        assert!(merge(&plan, || ()).unwrap() == afresh);
    }

    #[test]
    fn merging_attributes_equals_building_them_afresh(seed: u64) {
        let rng = &mut seeded(seed);
        let mut random_documents = || {
            let shares = [1.0, *[0.0, 0.1, 1.0].choose(rng).unwrap(), *[0.0, 0.5].choose(rng).unwrap()];
            let count = rng.random_range(0..200);
            let mut value = |share| if rng.random_bool(share) { random_text(rng) } else { String::new() };
            Vec::from_iter((0..count).map(|_| shares.map(&mut value)))
        };
        let inputs = [random_documents(), random_documents()];
        let mut kept = Vec::new();
let mut fates = inputs.each_ref().map(|input| vec![DROPPED; input.len()]);
        for (input, fates) in inputs.iter().zip(&mut fates).rev() {
            for old in random_set(rng, 0..input.len() as u32).iter() {
                fates[old as usize] = kept.len() as u32;
                kept.push(input[old as usize].clone());
            }
        }
        let opened = inputs.each_ref().map(|input| Postings::open(with_attributes(input).into()).unwrap());
        assert!(merge(&[(&opened[0], &fates[0]), (&opened[1], &fates[1])], || ()).unwrap() == with_attributes(&kept));
    }
}

/// Builds an index of documents that each have a text, a subject and a title.
fn with_attributes(documents: &[[String; 3]]) -> Vec<u8> {
    let values = |place: usize| documents.iter().map(move |document| document[place].as_str());
    let mut bytes = build(values(0), TokenRule::V1);
    add_attribute(&mut bytes, "subject", values(1), TokenRule::V1);
    add_attribute(&mut bytes, "title", values(2), TokenRule::V1);
    bytes
}

#[test]
fn untrusted_attributes_are_refused_or_safe_to_search() {
    let bytes =
        with_attributes(&[["a b", "b a", "c"].map(String::from), ["c", "", "a b a"].map(String::from)]);
    let expression = Match::parse("subject:(a W/2 b) OR title:(\"a *\" NOT W/1 c*)").unwrap();
    for (at, bit) in (0..bytes.len()).flat_map(|at| (0..8).map(move |bit| (at, bit))) {
        let mut changed = bytes.clone();
        changed[at] ^= 1 << bit;
        if let Ok(postings) = Postings::open_untrusted(&stored(&changed)) {
            postings.matching(&expression, &DocSet::range(0..postings.documents()), &|| false).unwrap();
        }
    }
}

#[test]
fn long_terms_with_one_beginning_stay_apart() {
    let terms: Vec<String> = (1..40).flat_map(|size| ["p", "é"].map(|end| "p".repeat(size) + end)).collect();
    let postings = Corpus::of(terms.clone()).postings;
    for (ordinal, term) in (0..).zip(terms) {
        let holders = postings.holding_any(&TextQuery::new(&term), &DocSet::range(0..postings.documents()));
        assert_eq!(Vec::from_iter(holders.unwrap().iter()), [ordinal]);
    }
}

fn sample() -> Vec<u8> {
    let texts: Vec<String> = (0..300).map(|n| format!("{} b c{}", "a ".repeat(n % 4), n % 7)).collect();
    build(texts.iter().map(String::as_str), TokenRule::V1)
}

#[test]
fn the_format_is_frozen() {
    assert_eq!(
        Digest::of(&sample()).to_string(),
        "337c6e665af9b583a961404b5bbe4152d83801716ef3f11c078852170f136b61"
    );
}

#[test]
fn damaged_bytes_do_not_open() {
    let bytes = sample();
    for at in 0..bytes.len() {
        let truncated = Postings::open(bytes[..at].to_vec().into());
        assert_eq!(truncated.err().map(|error| error.code), Some(ErrorCode::CorruptData));
        for bit in 0..8 {
            let (mut flipped, directory) = file_with(&bytes);
            flipped[at] ^= 1 << bit;
            let opened =
                Postings::open_untrusted(&section_in(&OpenFile::in_memory(flipped.into()), directory));
            assert_eq!(opened.err().map(|error| error.code), Some(ErrorCode::CorruptData));
        }
    }
}

/// This uses a real memory map, in which a change to the file shows at once.
#[test]
fn later_damage_is_named_and_never_changes_an_answer() {
    let mut rng = seeded(1);
    let texts: Vec<String> = (0..9_000).map(|_| random_text(&mut rng)).collect();
    let bytes = build(texts.iter().map(String::as_str), TokenRule::V1);
    let folder = tempfile::tempdir().unwrap();
    let (content, directory) = file_with(&bytes);
    std::fs::write(folder.path().join("postings"), content).unwrap();
    let opened = RealDisk::open(folder.path().into()).unwrap().open("postings").unwrap();
    let postings = Postings::open_section(&section_in(&opened, directory)).unwrap();
    let all = DocSet::range(0..9_000);
    let same_order = Vec::from_iter(0..9_000);
    let phrase = |word: &str| Match::Phrase(vec![Pattern::Term(word.into()), Pattern::Term("ab".into())]);
    let answers = || WORDS.map(|word| postings.matching(&phrase(word), &all, &|| false));
    let sound = answers().map(Result::unwrap);
    let mut refusals = 0;
    let file = std::fs::OpenOptions::new().write(true).open(folder.path().join("postings")).unwrap();
    for at in (0..bytes.len()).step_by(997) {
        file.write_all_at(&[bytes[at] ^ 1 << (at % 8)], at as u64).unwrap();
        for (answer, sound) in answers().into_iter().zip(&sound) {
            refusals += usize::from(answer.is_err());
            assert!(answer.map_or_else(|error| error.code == ErrorCode::CorruptData, |set| set == *sound));
        }
        let merged = merge(&[(&postings, &same_order)], || ());
        assert!(merged.map_or_else(|error| error.code == ErrorCode::CorruptData, |merged| merged == bytes));
        file.write_all_at(&bytes[at..=at], at as u64).unwrap();
    }
    assert!(refusals > 0);
}
