//! What each kind of search of one shard costs, alone and in company.
//!
//!     cargo run --release -p tideline-scan --example scan_cost -- FOLDER plain|hard DOCUMENTS THREADS [WORD]
//!
//! The shard is built in the folder once and then used again. Only lines with the word are run.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use tideline_corpus::{Corpus, Kind, Mix, Settings};
use tideline_index::{ShardStore, View, prepare};
use tideline_model::{Filter, NoAdvice, Query, Result, ShardQuery, Snapshot, Value};
use tideline_runtime::RealDisk;
use tideline_scan::Engine;
use tokio::task::JoinSet;

const SEGMENT_DOCUMENTS: u64 = 250_000;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let argument = |place| std::env::args().nth(place).unwrap_or_default();
    let shape = argument(2).parse().expect("a shape");
    let documents = argument(3).parse().expect("a number");
    let corpus = Corpus::new(Settings { shape, documents, words: 50, ..Settings::default() });
    let view = load(&corpus, argument(1))?;
    let engine = Engine::new(argument(4).parse().expect("threads"));
    let matter = Filter::In { attribute: "matter".into(), values: [Value::Keyword("m018".into())].into() };
    let dates = Filter::Range { attribute: "date".into(), min: 15_000, max: 15_036 };
    let filters = [("all", None), ("1% by matter", Some(matter)), ("1% by date", Some(dates))];
    for kind in [Kind::Vector, Kind::Text, Kind::Sum] {
        for (filter, limit) in [(0, 10), (0, 10_000), (1, 10), (2, 10)] {
            for (together, searches) in [(1, 48), (48, 480)] {
                let (name, filter) = &filters[filter];
                let line = format!("{kind:?}, {name}, k = {limit}, {together} at a time:");
                if line.contains(&argument(5)) {
                    let query = |number| query(&corpus, &view, kind, number, filter.clone(), limit);
                    let queries = (0..searches).map(query).collect::<Result<_>>()?;
                    let start = Instant::now();
                    let cpu_before = cpu_time();
                    run(&engine, &view, queries, together).await?;
                    let [wall, cpu] =
                        [start.elapsed(), cpu_time() - cpu_before].map(|all| all / searches as u32);
                    println!("{line:48}{wall:10.2?} a search, {cpu:10.2?} of CPU");
                }
            }
        }
    }
    Ok(())
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("it is positive")
}

async fn run(engine: &Engine, view: &View, queries: Vec<ShardQuery>, together: usize) -> Result<()> {
    let mut running = JoinSet::new();
    for query in queries {
        if running.len() == together {
            running.join_next().await.expect("some run").expect("none panics")?;
        }
        let engine = engine.clone();
        let view = view.clone();
        running.spawn(async move { engine.search(view, query, Arc::new(NoAdvice)).await.map(drop) });
    }
    running.join_all().await.into_iter().collect()
}

fn load(corpus: &Corpus, folder: String) -> Result<View> {
    let schema = corpus.schema();
    let documents = corpus.settings().documents;
    let disk = Arc::new(RealDisk::open(folder.into()).expect("a folder"));
    let shard = ShardStore::open(disk, "shard", schema.clone(), Default::default())?;
    for first in (shard.applied().0..documents).step_by(SEGMENT_DOCUMENTS as usize) {
        let end = documents.min(first + SEGMENT_DOCUMENTS);
        let write = schema.validate_write(corpus.write(first..end))?;
        shard.apply(Snapshot(end), prepare(&schema, &write.changes))?;
        shard.checkpoint()?;
    }
    Ok(shard.view(shard.applied()))
}

fn query(
    corpus: &Corpus,
    view: &View,
    kind: Kind,
    number: u64,
    filter: Option<Filter>,
    limit: u32,
) -> Result<ShardQuery> {
    let (_, search) = corpus.search(&Mix { kinds: vec![(kind, 1)], ..Mix::default() }, number);
    let Query::Ranked(ranking) = view.schema().validate_search(search)?.query else {
        unreachable!("no fusion by rank was asked for")
    };
    let statistics = ranking.text().map(|text| view.statistics(text)).transpose()?.unwrap_or_default();
    Ok(ShardQuery { ranking, statistics, filter, after: None, limit, count: false })
}
