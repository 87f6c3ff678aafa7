//! What each kind of search of one shard costs, alone and in company.
//!
//!     cargo run --release -p tideline-scan --example scan_cost -- FOLDER SHAPE DOCUMENTS THREADS [LINES [ROWS.f32 QUERIES.f32]]
//!
//! The shard is built in the folder once and then used again. Only lines with one of the words, which `|` separates, are
//! run, and `&` joins words that a line must all have. `TIMES=5` runs five times as many searches. The files replace the shape's vectors. They are raw, as `benchmarks/embeddings/` makes them. All planes are pinned,
//! unless `NO_SPARE_MEMORY` is set. `PASSAGES=7` gives each document seven vectors, and `WORDS=70` makes a query's
//! text the first words of a document.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use tideline_corpus::{Corpus, Kind, Mix, Settings};
use tideline_index::{ShardStore, View, prepare};
use tideline_kernels::{Isa, PLANE_DIMENSIONS};
use tideline_model::{
    Change, Filter, NoAdvice, Passage, Query, Ranking, Result, ShardHits, ShardQuery, Snapshot, TextQuery,
    Value,
};
use tideline_runtime::RealDisk;
use tideline_scan::Engine;
use tokio::task::JoinSet;

/// The program's own.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SEGMENT_DOCUMENTS: u64 = 100_000;

/// Vectors from a file, or none.
struct Vectors(Option<File>);

impl Vectors {
    /// They repeat after the last.
    fn get(&self, corpus: &Corpus, number: u64) -> Option<Vec<f32>> {
        let file = self.0.as_ref()?;
        let mut bytes = vec![0; corpus.settings().dimensions as usize * size_of::<f32>()];
        let offset = number * bytes.len() as u64 % file.metadata().expect("a file").len();
        file.read_exact_at(&mut bytes, offset).expect("whole vectors");
        Some(bytes.as_chunks().0.iter().copied().map(f32::from_le_bytes).collect())
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let argument = |place| std::env::args().nth(place).unwrap_or_default();
    let shape = argument(2).parse().expect("a shape");
    let documents = argument(3).parse().expect("a number");
    let corpus = Corpus::new(Settings { shape, documents, words: 100, ..Settings::default() });
    let [rows, queries] =
        [6, 7].map(|place| Vectors(std::env::args().nth(place).map(|it| File::open(it).expect("a file"))));
    let shard = load(&corpus, &rows, argument(1))?;
    let view = shard.view(shard.applied());
    let threads = argument(4).parse().expect("threads");
    let planes = corpus.settings().dimensions as usize / PLANE_DIMENSIONS;
    let deep = Mix { kinds: vec![(Kind::Vector, 1)], depths: vec![(10_000, 1)], in_one_matter_percent: 0 };
    for _ in (0..planes).filter(|_| std::env::var_os("NO_SPARE_MEMORY").is_none()) {
        run(
            &Engine::new(threads).within(tideline_model::Room::without_limit()),
            &view,
            vec![query(&corpus, &queries, &view, &deep, 0, None)?],
            1,
        )
        .await?;
        shard.pin_wanted(|_| true)?;
    }
    let matter = Filter::In { attribute: "matter".into(), values: [Value::Keyword("m018".into())].into() };
    let dates = Filter::Range { attribute: "date".into(), min: 15_000, max: 15_036 };
    let years = Filter::Range { attribute: "date".into(), min: 15_000, max: 16_080 };
    let filters = [
        ("all", None),
        ("1% by matter", Some(matter)),
        ("1% by date", Some(dates)),
        ("30% by date", Some(years)),
    ];
    let only =
        |kind, limit| Mix { kinds: vec![(kind, 1)], depths: vec![(limit, 1)], in_one_matter_percent: 0 };
    let with_vectors = vec![(Kind::Vector, 4), (Kind::Sum, 1)];
    let mix =
        |in_one_matter_percent| Mix { kinds: with_vectors.clone(), in_one_matter_percent, ..Mix::default() };
    let mut cases = vec![("the mix".to_owned(), mix(50), None), ("the matters' mix".into(), mix(100), None)];
    for kind in [Kind::Vector, Kind::Text, Kind::Sum] {
        for (filter, limit) in
            [(0, 10), (0, 100), (0, 1000), (0, 10_000), (1, 10), (2, 10), (3, 10), (3, 3000)]
        {
            let (name, filter) = filters[filter].clone();
            cases.push((format!("{kind:?}, {name}, k = {limit}"), only(kind, limit), filter));
        }
    }
    let times = std::env::var("TIMES").map_or(1, |it| it.parse().expect("a number"));
    for isa in Isa::available() {
        let engine = Engine::with_settings(tideline_scan::Settings { isa, threads, ..Default::default() })
            .within(tideline_model::Room::without_limit());
        for (name, mix, filter) in &cases {
            for (together, searches) in [(1, 48 * times), (96, 960 * times)] {
                let line = format!("{isa:?} {name}, {together} at a time:");
                if argument(5).split('|').any(|words| words.split('&').all(|word| line.contains(word))) {
                    let query = |number| query(&corpus, &queries, &view, mix, number, filter.clone());
                    let queries: Vec<ShardQuery> = (0..searches).map(query).collect::<Result<_>>()?;
                    let start = Instant::now();
                    let cpu_before = cpu_time();
                    let digest = run(&engine, &view, queries, together).await?;
                    let [wall, cpu] =
                        [start.elapsed(), cpu_time() - cpu_before].map(|all| all / searches as u32);
                    println!("{line:64}{wall:10.2?} a search, {cpu:10.2?} of CPU, answers {digest:04x}");
                }
            }
        }
    }
    Ok(())
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("it is positive")
}

/// Returns a digest of all hits' scores, by which two builds or instruction sets can be compared.
async fn run(engine: &Engine, view: &View, queries: Vec<ShardQuery>, together: usize) -> Result<u16> {
    let (mut running, mut sum) = (JoinSet::new(), 0u64);
    let sum_of = |answer: ShardHits| answer.hits.iter().map(|it| u64::from(it.score.value().to_bits())).sum();
    for query in queries {
        if running.len() == together {
            let finished: Result<u64> = running.join_next().await.expect("some run").expect("none panics");
            sum += finished?;
        }
        let engine = engine.clone();
        let view = view.clone();
        running.spawn(async move { engine.search(view, query, Arc::new(NoAdvice)).await.map(sum_of) });
    }
    sum += running.join_all().await.into_iter().sum::<Result<u64>>()?;
    Ok((sum % u64::from(u16::MAX)) as u16)
}

fn load(corpus: &Corpus, rows: &Vectors, folder: String) -> Result<ShardStore> {
    let schema = corpus.schema();
    let documents = corpus.settings().documents;
    let passages = std::env::var("PASSAGES").ok().map(|it| it.parse::<u64>().expect("a number"));
    let disk = Arc::new(RealDisk::open(folder.into()).expect("a folder"));
    let shard = ShardStore::open(disk, "shard", schema.clone(), Default::default())?;
    for first in (shard.applied().0..documents).step_by(SEGMENT_DOCUMENTS as usize) {
        let end = documents.min(first + SEGMENT_DOCUMENTS);
        let mut write = corpus.write(first..end);
        for (number, change) in (first..).zip(&mut write.changes) {
            let Change::Upsert(document) = change else { continue };
            document.vector = rows.get(corpus, number).or(document.vector.take());
            if let Some(count) = passages {
                let vector = |number| rows.get(corpus, number).or_else(|| corpus.document(number).vector);
                let vectors = (number * count..(number + 1) * count).filter_map(vector);
                document.passages = vectors.map(|vector| Passage { start: 0, end: 0, vector }).collect();
                document.vector = None;
            }
        }
        let write = schema.validate_write(write)?;
        shard.apply(Snapshot(end), prepare(&schema, &write.changes))?;
        shard.checkpoint()?;
        while shard.merge_once()? {}
    }
    Ok(shard)
}

fn query(
    corpus: &Corpus,
    queries: &Vectors,
    view: &View,
    mix: &Mix,
    number: u64,
    filter: Option<Filter>,
) -> Result<ShardQuery> {
    let search = view.schema().validate_search(corpus.search(mix, number).1)?;
    let (limit, filter) = (search.k, filter.or(search.filter));
    let Query::Ranked(mut ranking) = search.query else { unreachable!("no fusion by rank was asked for") };
    if let (Ranking::Vector(vector) | Ranking::Sum { vector, .. }, Some(other)) =
        (&mut ranking, queries.get(corpus, number))
    {
        *vector = other;
    }
    if let (Ranking::Sum { text, .. } | Ranking::Text(text), Ok(words)) =
        (&mut ranking, std::env::var("WORDS"))
    {
        let passage = corpus.document(number).text;
        let words = passage.split_whitespace().take(words.parse().expect("a number"));
        *text = TextQuery::new(&Vec::from_iter(words).join(" "));
    }
    let statistics = ranking
        .text()
        .map(|text| view.statistics(text, &tideline_model::Room::without_limit()))
        .transpose()?
        .unwrap_or_default();
    Ok(ShardQuery { ranking, statistics, filter, after: None, limit, count: false })
}
