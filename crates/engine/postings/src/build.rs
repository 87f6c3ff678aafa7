//! Builds an inverted index from texts. It numbers the terms, and then groups all tokens by term
//! with one counting sort. That takes much memory, so long texts are sorted in batches: see `runs`.

use foldhash::HashMap;
use tideline_model::TokenRule;

use crate::list::UnpackedPostings;
use crate::postings::{Layout, Writer, append_attribute};
use crate::runs::Runs;

/// The most tokens and distinct terms that are sorted at once. Each of the two then takes about 12 MiB.
const BATCH_TOKENS: usize = 1 << 20;
const BATCH_TERMS: usize = 3 << 16;
/// Text whose words are mostly distinct gets smaller batches, since little of it fills one.
const BATCH_DISTINCT_TERMS: usize = 1 << 16;
/// A term of up to so many bytes is its own key.
const SHORT_BYTES: usize = 16;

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
            let are_distinct =
                tokens.terms() >= BATCH_DISTINCT_TERMS && tokens.stream.len() < 2 * tokens.terms();
            if tokens.stream.len() >= batch_tokens || tokens.terms() >= BATCH_TERMS || are_distinct {
                has_many_terms |= are_distinct;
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
    /// The number of each term. Nearly all are short, and then need no allocation and no second cache miss.
    short: HashMap<[u64; 2], u32>,
    long: HashMap<Box<str>, u32>,
    /// The term number of every token of the batch.
    stream: Vec<u32>,
}

/// A term's first [`SHORT_BYTES`], as numbers that sort as the terms do. Padding with zeros is safe because no
/// token contains a zero byte.
#[inline]
fn head_of(term: &[u8]) -> [u64; 2] {
    match term.split_first_chunk() {
        Some((first, rest)) => [u64::from_be_bytes(*first), word_of(rest)],
        None => [word_of(term), 0],
    }
}

/// The first eight bytes, padded with zeros. Reads that overlap spare a loop of unpredictable length.
#[inline]
fn word_of(bytes: &[u8]) -> u64 {
    let bytes = &bytes[..bytes.len().min(8)];
    let at = |place: usize| u64::from(bytes[place]) << (56 - 8 * place);
    match bytes.first_chunk().zip(bytes.last_chunk()) {
        Some((first, last)) => {
            let [first, last] = [first, last].map(|&four| u64::from(u32::from_be_bytes(four)));
            first << 32 | last << (64 - 8 * bytes.len())
        }
        None if bytes.is_empty() => 0,
        None => at(0) | at(bytes.len() / 2) | at(bytes.len() - 1),
    }
}

impl Tokens {
    #[inline]
    fn terms(&self) -> usize {
        self.short.len() + self.long.len()
    }

    #[inline]
    fn add(&mut self, token: &str) {
        let next = self.terms() as u32;
        let number = match token.len() <= SHORT_BYTES {
            true => *self.short.entry(head_of(token.as_bytes())).or_insert(next),
            false => self
                .long
                .get(token)
                .copied()
                .unwrap_or_else(|| *self.long.entry(token.into()).or_insert(next)),
        };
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
        self.short.clear();
        self.long.clear();
        self.stream.clear();
    }

    /// Visits the terms in ascending order, each with the places where it occurs.
    fn for_each_term(&self, lengths: &[u32], mut visit: impl FnMut(&[u8], &[Place])) {
        let (places, starts) = self.places_by_term(lengths);
        let places_of =
            |number: u32| &places[starts[number as usize] as usize..starts[number as usize + 1] as usize];
        let mut short = Vec::from_iter(self.short.iter().map(|(&[high, low], &number)| (high, low, number)));
        short.sort_unstable_by_key(|&(high, low, _)| u128::from(high) << 64 | u128::from(low));
        let mut long =
            Vec::from_iter(self.long.iter().map(|(term, &number)| (head_of(term.as_bytes()), term, number)));
        long.sort_unstable();
        let mut long = long.into_iter().peekable();
        for (high, low, number) in short {
            while let Some((_, term, number)) = long.next_if(|term| term.0 < [high, low]) {
                visit(term.as_bytes(), places_of(number));
            }
            let term = u128::from(high) << 64 | u128::from(low);
            visit(&term.to_be_bytes()[..SHORT_BYTES - term.trailing_zeros() as usize / 8], places_of(number));
        }
        long.for_each(|(_, term, number)| visit(term.as_bytes(), places_of(number)));
    }

    /// Returns `(places, starts)`, such that term `n` occurs at `places[starts[n]..starts[n + 1]]`,
    /// in ascending order.
    fn places_by_term(&self, lengths: &[u32]) -> (Vec<Place>, Vec<u32>) {
        let mut starts = vec![0u32; self.terms() + 1];
        self.stream.iter().for_each(|&number| starts[number as usize + 1] += 1);
        (1..starts.len()).for_each(|number| starts[number] += starts[number - 1]);

        let mut free = starts.clone();
        let mut places = vec![Place::default(); self.stream.len()];
        let mut stream = self.stream.iter();
        for (ordinal, &length) in (0..).zip(lengths) {
            for (position, &number) in (0..length).zip(&mut stream) {
                places[free[number as usize] as usize] = Place { ordinal, position };
                free[number as usize] += 1;
            }
        }
        (places, starts)
    }
}

/// Whether an occurrence begins a posting can't be predicted, so nothing here branches on it.
fn fill(unpacked: &mut UnpackedPostings, places: &[Place]) {
    let UnpackedPostings { ordinals, frequencies, gaps } = unpacked;
    [&mut *ordinals, frequencies, gaps].into_iter().for_each(|list| list.resize(places.len(), 0));
    let (mut postings, mut frequency) = (0, 0);
    let mut last = Place { ordinal: u32::MAX, position: 0 };
    for (&place, gap) in places.iter().zip(gaps) {
        let continues = u32::from(place.ordinal == last.ordinal);
        postings += 1 - continues as usize;
        frequency = continues * frequency + 1;
        (ordinals[postings - 1], frequencies[postings - 1]) = (place.ordinal, frequency);
        *gap = place.position - continues * (last.position + 1);
        last = place;
    }
    ordinals.truncate(postings);
    frequencies.truncate(postings);
}
