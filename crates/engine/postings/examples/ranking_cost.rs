//! Times the scorer alone, for queries that are runs of words from the texts themselves.
//!
//!     ranking_cost TEXTS WORDS:K...
//!
//! `TEXTS` is a file with one document on each line. Each time is the least of three passes over the same queries.

use std::error::Error;
use std::time::Instant;

use tideline_kernels::Isa;
use tideline_model::score::Bm25;
use tideline_model::{Statistics, TextQuery, TokenRule};
use tideline_postings::{DocSet, Postings, QueryLists, Scorer, build, look_up};

const QUERIES: usize = 200;
const PASSES: usize = 3;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [file, cases @ ..] = &arguments[..] else { return Err("see the file's header".into()) };
    let texts = std::fs::read_to_string(file)?;
    let postings = Postings::open(build(texts.lines(), TokenRule::V1).into())?;
    for case in cases {
        let (words, k) = case.split_once(':').ok_or("see the file's header")?;
        let (words, k): (usize, usize) = (words.parse()?, k.parse()?);
        let runs = texts.lines().step_by(97).map(|it| Vec::from_iter(it.split(' ').skip(5).take(words)));
        let queries = runs.filter(|it| it.len() == words).map(|it| TextQuery::new(&it.join(" ")));
        let lists = queries.take(QUERIES).map(|it| open(&postings, &it)).collect::<Result<Vec<_>, _>>()?;
        for isa in Isa::available() {
            let (mut seconds, mut digest) = (vec![f64::MAX; lists.len()], 0);
            for (place, query) in lists.iter().enumerate().cycle().take(PASSES * lists.len()) {
                let start = Instant::now();
                digest += kth_best(isa, &postings, query, k)? % 1000;
                seconds[place] = seconds[place].min(start.elapsed().as_secs_f64());
            }
            let micros = seconds.iter().sum::<f64>() * 1e6 / lists.len() as f64;
            println!("{case:10} {isa:?}: {micros:.1} µs, answers {digest}");
        }
    }
    Ok(())
}

fn open(postings: &Postings, query: &TextQuery) -> tideline_model::Result<QueryLists> {
    let terms = Vec::from_iter(look_up(query.terms.iter().map(|it| (postings, &*it.term))));
    let holding = terms.iter().map(|term| term.holding().into()).collect();
    let (documents, tokens) = (postings.documents().into(), postings.tokens());
    let bm25 = Bm25::new(query, &Statistics { documents, tokens, holding, related: 0 });
    QueryLists::open(postings, &terms, &bm25, &[])
}

fn kth_best(isa: Isa, postings: &Postings, lists: &QueryLists, k: usize) -> tideline_model::Result<u64> {
    let all = DocSet::range(0..postings.documents());
    let mut scorer = Scorer::new(isa, postings, lists, &all, postings.documents())?;
    let (mut best, mut least) = (Vec::new(), 0);
    while let Some((_, scored)) = scorer.next_window(least) {
        best.extend(scored.iter().map(|it| it.units));
        if best.len() >= k {
            least = *best.select_nth_unstable_by(k - 1, |a, b| b.cmp(a)).1;
            best.truncate(k);
        }
    }
    Ok(least)
}
