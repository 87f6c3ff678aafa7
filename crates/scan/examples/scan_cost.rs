//! What one thread spends on each kind of search of one shard, and how tight the vector bound is.
//!
//!     cargo run --release -p tideline-scan --example scan_cost -- plain|hard DOCUMENTS

use std::sync::Arc;
use std::time::Instant;

use tideline_corpus::{Corpus, Kind, Mix, Settings};
use tideline_host::MemoryDisk;
use tideline_index::{Shard, View, prepare};
use tideline_kernels::Isa;
use tideline_model::{Filter, NoAdvice, Query, Ranking, Result, Score, ShardQuery, Snapshot, Value};
use tideline_scan::Engine;
use tideline_vectors::{BLOCK_ROWS, Bound};

const SEARCHES: u64 = 20;
const SEGMENT_DOCUMENTS: u64 = 250_000;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let argument = |place| std::env::args().nth(place).expect("a shape and a number of documents");
    let (shape, documents) = (argument(1).parse().expect("a shape"), argument(2).parse().expect("a number"));
    let corpus = Corpus::new(Settings { shape, documents, words: 50, ..Settings::default() });
    let (view, engine) = (load(&corpus)?, Engine::new(1));
    let matter = Filter::In { attribute: "matter".into(), values: vec![Value::Keyword("m018".into())] };
    let dates = Filter::Range { attribute: "date".into(), min: 15_000, max: 15_036 };
    let filters = [("all", None), ("one matter", Some(matter)), ("1% of dates", Some(dates))];
    for kind in [Kind::Vector, Kind::Text, Kind::Sum] {
        for ((name, filter), limit) in
            [(&filters[0], 10), (&filters[0], 10_000), (&filters[1], 10), (&filters[2], 10)]
        {
            let (mut times, mut survivors) = (Vec::new(), Vec::new());
            for number in 0..SEARCHES {
                let query =
                    ShardQuery { filter: filter.clone(), limit, ..query(&corpus, &view, kind, number)? };
                let start = Instant::now();
                let answer = engine.search(view.clone(), query.clone(), Arc::new(NoAdvice)).await?;
                times.push(start.elapsed());
                if let (Ranking::Vector(vector), None, Some(floor)) = (&query.ranking, filter, answer.floor) {
                    survivors.push(count_reaching(&view, vector, floor.score)? as f64 / f64::from(limit));
                }
            }
            times.sort();
            survivors.sort_by(f64::total_cmp);
            let survivors =
                survivors.get(survivors.len() / 2).map(|median| format!(", {median:.1} k survive"));
            println!(
                "{kind:?}, {name}, k = {limit}: median {:.2?}{}",
                times[times.len() / 2],
                survivors.unwrap_or_default()
            );
        }
    }
    Ok(())
}

fn load(corpus: &Corpus) -> Result<View> {
    let (schema, documents) = (corpus.schema(), corpus.settings().documents);
    let shard = Shard::open(Arc::new(MemoryDisk::default()), "shard", schema.clone(), Default::default())?;
    for first in (0..documents).step_by(SEGMENT_DOCUMENTS as usize) {
        let write = schema.admit_write(corpus.write(first..documents.min(first + SEGMENT_DOCUMENTS)))?;
        shard.apply(Snapshot(first + 1), prepare(&schema, &write.changes))?;
        shard.checkpoint()?;
    }
    Ok(shard.view(shard.applied()))
}

fn query(corpus: &Corpus, view: &View, kind: Kind, number: u64) -> Result<ShardQuery> {
    let (_, search) = corpus.search(&Mix { kinds: vec![(kind, 1)], ..Mix::default() }, number);
    let Query::Ranked(ranking) = view.schema().admit_search(search)?.query else {
        unreachable!("no fusion by rank was asked for")
    };
    let statistics = ranking.text().map(|text| view.statistics(text)).transpose()?.unwrap_or_default();
    Ok(ShardQuery { ranking, statistics, filter: None, after: None, limit: 0, count: false })
}

/// The vectors that even a scan that knew its final cutoff could not rule out by their codes.
fn count_reaching(view: &View, query: &[f32], cutoff: Score) -> Result<usize> {
    let (isa, mut count) = (Isa::best(), 0);
    for segment in view.segments()? {
        for first in (0..segment.rows()).step_by(BLOCK_ROWS as usize) {
            let block = segment.codes().expect("the corpus has vectors").block(first / BLOCK_ROWS);
            let rows: Vec<u32> = (0..BLOCK_ROWS.min(segment.rows() - first)).collect();
            let mut uppers = vec![0.0; rows.len()];
            block.bounds(isa, Bound::Upper, &rows, &[&block.probe(isa, query)], &mut uppers);
            count += uppers.iter().filter(|&&upper| upper >= cutoff.value()).count();
        }
    }
    Ok(count)
}
