//! Builds an inverted index from texts. It numbers the terms, and then groups all tokens by term
//! with one counting sort.

use foldhash::HashMap;
use tideline_model::analyzer;

use crate::dictionary::term_key;
use crate::list::UnpackedPostings;
use crate::postings::{Layout, Writer, append_attribute};

/// Builds the index of some texts. Each text's ordinal is its position among them. Pass `""` for a
/// document without text.
pub fn build<'a>(texts: impl IntoIterator<Item = &'a str>) -> Vec<u8> {
    let mut tokens = Tokens::default();
    texts.into_iter().for_each(|text| tokens.add(text));
    let (places, starts) = tokens.places_by_term();
    let terms = tokens.numbers.iter().map(|(term, &number)| (term_key(term.as_bytes()), term, number));
    let mut terms: Vec<_> = terms.collect();
    terms.sort_unstable_by_key(|term| term.0);

    let mut writer = Writer::new(tokens.lengths);
    let mut unpacked = UnpackedPostings::default();
    for (_, term, number) in terms {
        fill(&mut unpacked, &places[starts[number as usize]..starts[number as usize + 1]]);
        writer.add(term.as_bytes(), &unpacked);
    }
    writer.finish()
}

/// Adds a `text` attribute to an index that [`build`] returned. There must be one value for each
/// document, with `""` for none. Attributes must be added in ascending order of their names.
pub fn add_attribute<'a>(index: &mut Vec<u8>, name: &str, values: impl IntoIterator<Item = &'a str>) {
    append_attribute(index, name, &build(values), Layout::Sparse);
}

#[derive(Clone, Copy, Default)]
struct Place {
    ordinal: u32,
    position: u32,
}

#[derive(Default)]
struct Tokens {
    numbers: HashMap<Box<str>, u32>,
    /// The term number of every token of every text.
    stream: Vec<u32>,
    lengths: Vec<u32>,
}

impl Tokens {
    fn add(&mut self, text: &str) {
        let start = self.stream.len();
        analyzer::for_each_token(text, |token, _| {
            let number = self.numbers.get(token).copied().unwrap_or_else(|| {
                let number = self.numbers.len() as u32;
                self.numbers.insert(token.into(), number);
                number
            });
            self.stream.push(number);
        });
        self.lengths.push(u32::try_from(self.stream.len() - start).expect("a text is under 4 GiB"));
    }

    /// Returns `(places, starts)`, such that term `n` occurs at `places[starts[n]..starts[n + 1]]`,
    /// in ascending order.
    fn places_by_term(&self) -> (Vec<Place>, Vec<usize>) {
        let mut starts = vec![0; self.numbers.len() + 1];
        self.stream.iter().for_each(|&number| starts[number as usize + 1] += 1);
        (1..starts.len()).for_each(|number| starts[number] += starts[number - 1]);

        let mut free = starts.clone();
        let mut places = vec![Place::default(); self.stream.len()];
        let mut stream = self.stream.iter();
        for (ordinal, &length) in (0..).zip(&self.lengths) {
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
