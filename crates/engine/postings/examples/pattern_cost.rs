//! Times patterns in matters of one segment, and in all of it.
//!
//!     pattern_cost TEXTS MATTER_DOCUMENTS EXPRESSION...
//!
//! `TEXTS` is a file with one document on each line. The times are the medians over different matters.

use std::error::Error;
use std::time::Instant;

use tideline_model::{Match, TokenRule};
use tideline_postings::{DocSet, Postings, build};

const MATTERS: u32 = 9;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [file, size, sources @ ..] = &arguments[..] else { return Err("see the file's header".into()) };
    let bytes = build(std::fs::read_to_string(file)?.lines(), TokenRule::V1);
    println!("the index has {} bytes", bytes.len());
    let (postings, size) = (Postings::open(bytes.into())?, size.parse::<u32>()?);
    let (documents, before) = (postings.documents(), postings.copied_bytes());
    for source in sources {
        let expression = Match::parse(source)?;
        let time_ms = |within: DocSet| {
            let start = Instant::now();
            postings.matching(&expression, &within, &|| false).map(|_| start.elapsed().as_secs_f64() * 1e3)
        };
        let starts = (0..MATTERS).map(|matter| (documents - size) / MATTERS * matter);
        let mut times =
            starts.map(|it| time_ms(DocSet::range(it..it + size))).collect::<Result<Vec<_>, _>>()?;
        let (first, all) = (times[0], time_ms(DocSet::range(0..documents))?);
        times.sort_by(f64::total_cmp);
        println!(
            "{source:16} first {first:8.2} ms, a matter {:8.2} ms, all {all:8.2} ms",
            times[times.len() / 2]
        );
    }
    println!(
        "searches added {} bytes to the {before} of dictionary and lengths",
        postings.copied_bytes() - before
    );
    Ok(())
}
