//! Builds an inverted index from texts. It numbers the terms, and then groups all tokens by term
//! with one counting sort. That takes much memory, so long texts are sorted in batches: see `runs`.

use foldhash::HashMap;
use tideline_model::TokenRule;

use crate::dictionary::term_key;
use crate::list::UnpackedPostings;
use crate::postings::{Layout, Writer, append_attribute};
use crate::runs::Runs;

/// The most tokens and distinct terms that are sorted at once. Each of the two then takes about 8 MiB.
const BATCH_TOKENS: usize = 1 << 19;
const BATCH_TERMS: usize = 1 << 16;

/// Builds the index of some texts. Each text's ordinal is its position among them. Pass `""` for a
/// document without text.
pub fn build<'a>(texts: impl IntoIterator<Item = &'a str>, rule: TokenRule) -> Vec<u8> {
    build_in_batches(texts, rule, BATCH_TOKENS)
}

/// The result is the same for every `batch_tokens`.
pub(crate) fn build_in_batches<'a>(
    texts: impl IntoIterator<Item = &'a str>,
    rule: TokenRule,
    batch_tokens: usize,
) -> Vec<u8> {
    let mut index = Vec::new();
    append_index(&mut index, texts, rule, batch_tokens);
    index
}

fn append_index<'a>(
    out: &mut Vec<u8>,
    texts: impl IntoIterator<Item = &'a str>,
    rule: TokenRule,
    batch_tokens: usize,
) {
    let mut tokens = Tokens::default();
    let mut runs = Runs::default();
    let mut lengths = Vec::new();
    let mut has_many_terms = false;
    for text in texts {
        let mut length = 0usize;
        rule.for_each_token(text, |token, _| {
            if tokens.stream.len() >= batch_tokens || tokens.numbers.len() >= BATCH_TERMS {
                has_many_terms |=
                    tokens.numbers.len() >= BATCH_TERMS && tokens.stream.len() < 2 * BATCH_TERMS;
                tokens.drain_into(&mut runs);
            }
            tokens.add(token);
            length += 1;
        });
        lengths.push(u32::try_from(length).expect("a text is under 4 GiB"));
    }
    if runs.is_empty() {
        return tokens.into_writer(lengths).append_to(out);
    }
    tokens.drain_into(&mut runs);
    drop(tokens);
    // An index of words that are mostly distinct is several times as large as they are.
    match has_many_terms {
        true => runs.append_in_place(out, &lengths),
        false => runs.into_writer(lengths).append_to(out),
    }
}

/// Adds a `text` attribute to an index that [`build`] returned. There must be one value for each
/// document, with `""` for none. Attributes must be added in ascending order of their names.
pub fn add_attribute<'a>(
    index: &mut Vec<u8>,
    name: &str,
    values: impl IntoIterator<Item = &'a str>,
    rule: TokenRule,
) {
    append_attribute(index, name, Layout::Sparse, |out| append_index(out, values, rule, BATCH_TOKENS));
}

#[derive(Clone, Copy, Default)]
struct Place {
    ordinal: u32,
    position: u32,
}

#[derive(Default)]
struct Tokens {
    numbers: HashMap<Box<str>, u32>,
    /// The term number of every token of the batch.
    stream: Vec<u32>,
}

impl Tokens {
    #[inline]
    fn add(&mut self, token: &str) {
        let number = self.numbers.get(token).copied().unwrap_or_else(|| {
            let number = self.numbers.len() as u32;
            self.numbers.insert(token.into(), number);
            number
        });
        self.stream.push(number);
    }

    /// The index of texts with these lengths, all of whose tokens are in this batch.
    fn into_writer(self, lengths: Vec<u32>) -> Writer {
        let mut writer = Writer::new(lengths.clone());
        let mut unpacked = UnpackedPostings::default();
        self.for_each_term(&lengths, |term, places| {
            fill(&mut unpacked, places);
            writer.add(term, &unpacked);
        });
        writer
    }

    fn drain_into(&mut self, runs: &mut Runs) {
        self.for_each_term(&[self.stream.len() as u32], |term, places| {
            runs.add(term, places.iter().map(|place| place.position));
        });
        runs.end_run(self.stream.len());
        self.numbers.clear();
        self.stream.clear();
    }

    /// Visits the terms in ascending order, each with the places where it occurs.
    fn for_each_term(&self, lengths: &[u32], mut visit: impl FnMut(&[u8], &[Place])) {
        let (places, starts) = self.places_by_term(lengths);
        let terms = self.numbers.iter().map(|(term, &number)| (term_key(term.as_bytes()), term, number));
        let mut terms: Vec<_> = terms.collect();
        terms.sort_unstable_by_key(|term| term.0);
        for (_, term, number) in terms {
            visit(term.as_bytes(), &places[starts[number as usize]..starts[number as usize + 1]]);
        }
    }

    /// Returns `(places, starts)`, such that term `n` occurs at `places[starts[n]..starts[n + 1]]`,
    /// in ascending order.
    fn places_by_term(&self, lengths: &[u32]) -> (Vec<Place>, Vec<usize>) {
        let mut starts = vec![0; self.numbers.len() + 1];
        self.stream.iter().for_each(|&number| starts[number as usize + 1] += 1);
        (1..starts.len()).for_each(|number| starts[number] += starts[number - 1]);

        let mut free = starts.clone();
        let mut places = vec![Place::default(); self.stream.len()];
        let mut stream = self.stream.iter();
        for (ordinal, &length) in (0..).zip(lengths) {
            for (position, &number) in (0..length).zip(&mut stream) {
                places[free[number as usize]] = Place { ordinal, position };
                free[number as usize] += 1;
            }
        }
        (places, starts)
    }
}

fn fill(unpacked: &mut UnpackedPostings, places: &[Place]) {
    unpacked.clear();
    for posting in places.chunk_by(|a, b| a.ordinal == b.ordinal) {
        unpacked.ordinals.push(posting[0].ordinal);
        unpacked.frequencies.push(posting.len() as u32);
        unpacked.gaps.push(posting[0].position);
        unpacked.gaps.extend(posting.windows(2).map(|pair| pair[1].position - pair[0].position - 1));
    }
}
