//! Prints the default corpus's texts, or its keyword queries, one a line, for other engines.
//!
//!     texts documents|queries DOCUMENTS LINES

use std::io::{BufWriter, Result, Write, stdout};

use tideline_corpus::{Corpus, Mix, Settings};

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [what, documents, lines] = &arguments[..] else { panic!("expected three arguments") };
    let number = |text: &str| text.parse::<u64>().expect("a number");
    let corpus = Corpus::new(Settings { documents: number(documents), dimensions: 0, ..Settings::default() });
    let mut out = BufWriter::new(stdout().lock());
    let mix = Mix::default();
    for line in 0..number(lines) {
        if what == "documents" {
            writeln!(out, "{}", corpus.document(line).text)?;
        } else {
            let (_, search) = corpus.search(&mix, line);
            let terms = search.query.text().into_iter().flat_map(|text| &text.terms);
            writeln!(out, "{}", terms.map(|term| term.term.as_str()).collect::<Vec<_>>().join(" "))?;
        }
    }
    out.flush()
}
