//! Writes the vectors of a corpus, or of its searches, to the standard output as raw `f32`.
//!
//!     vectors documents|queries SHAPE COUNT

use std::io::{BufWriter, Result, Write, stdout};

use tideline_corpus::{Corpus, Kind, Mix, Settings};
use tideline_model::{Query, Ranking};

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [what, shape, count] = &arguments[..] else { panic!("expected three arguments") };
    let documents = count.parse().expect("a number");
    let shape = shape.parse().expect("a shape");
    let corpus = Corpus::new(Settings { documents, shape, words: 0, ..Settings::default() });
    let mix = Mix { kinds: vec![(Kind::Vector, 1)], ..Mix::default() };
    let mut out = BufWriter::new(stdout().lock());
    for number in 0..documents {
        let vector = match corpus.search(&mix, number).1.query {
            Query::Ranked(Ranking::Vector(vector)) if what == "queries" => vector,
            _ => corpus.document(number).vector.expect("the corpus has vectors"),
        };
        out.write_all(&Vec::from_iter(vector.into_iter().flat_map(f32::to_le_bytes)))?;
    }
    out.flush()
}
