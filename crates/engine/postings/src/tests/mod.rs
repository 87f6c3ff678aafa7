//! Compares every shortcut with a slow twin, on corpora that are made to have ties, skew and long
//! lists.

mod doc_set;
mod format;
mod long_texts;
mod matching;
mod patterns;
mod ranking;

use std::ops::Range;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tideline_container::{Format, Layout, Section, Sections};
use tideline_model::{TokenRule, analyzer};
use tideline_runtime::OpenFile;

use crate::{DocSet, Postings};

const WORDS: [&str; 12] = ["a", "b", "ab", "ba", "abc", "c", "ca", "cab", "d", "dad", "bad", "e"];

struct Corpus {
    texts: Vec<String>,
    tokens: Vec<Vec<String>>,
    postings: Postings,
}

impl Corpus {
    fn of(texts: Vec<String>) -> Self {
        let bytes = crate::build(texts.iter().map(String::as_str), TokenRule::V1);
        let tokens = texts.iter().map(|text| analyzer::tokens(text)).collect();
        let is_mapped = bytes.len().is_multiple_of(2);
        let postings =
            if is_mapped { Postings::open_section(&stored(&bytes)) } else { Postings::open(bytes.into()) };
        Self { texts, tokens, postings: postings.unwrap() }
    }

    /// Each word is half as common as the one before, so lists range from many groups to one posting.
    fn random(rng: &mut ChaCha8Rng, most_documents: usize) -> Self {
        let sizes = [0, 1, 5, 127, 128, 129, 256, 700, 2048, 2049, most_documents, most_documents];
        let size = most_documents.min(*sizes.choose(rng).unwrap());
        let copied_share = *[0.0, 0.3, 0.95].choose(rng).unwrap();
        let mut texts: Vec<String> = Vec::new();
        for _ in 0..size {
            let copy = texts.choose(rng).filter(|_| rng.random_bool(copied_share)).cloned();
            texts.push(copy.unwrap_or_else(|| random_text(rng)));
        }
        Self::of(texts)
    }

    fn all(&self) -> Range<u32> {
        0..self.texts.len() as u32
    }

    fn frequency(&self, ordinal: u32, term: &str) -> u32 {
        self.tokens[ordinal as usize].iter().filter(|token| *token == term).count() as u32
    }
}

fn seeded(seed: u64) -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(seed)
}

fn random_text(rng: &mut ChaCha8Rng) -> String {
    let longest = if rng.random_bool(0.01) { 400 } else { 14 };
    let words = (0..rng.random_range(0..longest))
        .map(|_| WORDS[rng.random::<u32>().leading_zeros() as usize % WORDS.len()]);
    words.collect::<Vec<_>>().join(" ")
}

fn random_range(rng: &mut ChaCha8Rng, all: Range<u32>) -> Range<u32> {
    let a = rng.random_range(all.start..=all.end);
    let b = rng.random_range(all.start..=all.end);
    if rng.random() { all } else { a.min(b)..a.max(b) }
}

fn random_set(rng: &mut ChaCha8Rng, all: Range<u32>) -> DocSet {
    let range = random_range(rng, all.clone());
    match [None, None, Some(0.003), Some(0.5), Some(0.98)].choose(rng).unwrap() {
        None => DocSet::range(range),
        Some(share) => DocSet::from_fn(all, |_| rng.random_bool(*share)).within(range),
    }
}

/// A file whose first section is `bytes`, and the hash of its directory.
fn file_with(bytes: &[u8]) -> (Vec<u8>, Option<tideline_model::Digest>) {
    let mut layout = Layout::new(Format::Two);
    layout.set_page_bytes(512);
    layout.push(bytes);
    let trailer = layout.end_section("postings");
    let (end, directory) = layout.finish();
    ([bytes, &trailer, &end].concat(), directory)
}

fn section_in(file: &OpenFile, directory: Option<tideline_model::Digest>) -> Section {
    Sections::open(file, "test", directory).unwrap().require("postings").unwrap().clone()
}

/// The bytes as a section that is not pinned.
fn stored(bytes: &[u8]) -> Section {
    let (file, directory) = file_with(bytes);
    section_in(&OpenFile::in_memory(file.into()), directory)
}
