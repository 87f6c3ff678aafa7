//! What the benchmark's mix costs the engine of a node that holds several shards, while small writes go on.
//!
//!     cargo run --release -p tideline-scan --example node_cost -- FOLDER SHARDS DOCUMENTS SEARCHES [KINDS [IN_ONE_MATTER [K]]]
//!
//! The shards are built in `FOLDER/loaded` once, and each run works on a copy. `KINDS` is a list such as `text,sum`.
//! A search's cost includes its views, its statistics and its share of the writes and merges. Rank fusion counts as its
//! two rankings. `DIMENSIONS=0` leaves the vectors out.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tideline_corpus::{Corpus, Mix, Settings};
use tideline_index::{ShardStore, View, prepare};
use tideline_model::{
    Change, Document, NoAdvice, Query, Ranking, Result, Search, ShardQuery, Snapshot, Statistics, Write,
};
use tideline_runtime::{RealDisk, Recycling};
use tideline_scan::Engine;
use tokio::task::JoinSet;

/// The program's own.
#[global_allocator]
static ALLOCATOR: Recycling<mimalloc::MiMalloc> = Recycling::NEW;

const LOADED_AT_ONCE: u64 = 50_000;
const SEARCHES_AT_ONCE: usize = 64;
/// As on a node that serves 3,000 searches a second beside 20 writes.
const SEARCHES_PER_WRITE: u64 = 150;
const WRITES_PER_CHECKPOINT: u64 = 400;
const DOCUMENTS_PER_WRITE: u64 = 2;
/// So many writes come before the first search that is timed.
const EARLIER_WRITES: u64 = 3 * WRITES_PER_CHECKPOINT + 150;

struct Node {
    corpus: Corpus,
    shards: Vec<ShardStore>,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let argument = |place| std::env::args().nth(place);
    let number = |place| argument(place).map(|it| it.parse::<u64>().expect("a number"));
    let [shards, documents, searches] = [2, 3, 4].map(|place| number(place).expect("see the usage"));
    let dimensions = std::env::var("DIMENSIONS").map_or(768, |it| it.parse().expect("a number"));
    let corpus = Corpus::new(Settings { documents, dimensions, ..Settings::default() });
    let node = Node::from_copy(corpus, Path::new(&argument(1).expect("a folder")), shards)?;
    let mut mix = Mix::default();
    mix.kinds.retain(|(kind, _)| argument(5).is_none_or(|kinds| kinds.contains(kind.name())));
    mix.in_one_matter_percent = number(6).map_or(mix.in_one_matter_percent, |it| it as u32);
    mix.depths.retain(|&(k, _)| number(7).is_none_or(|only| only == u64::from(k)));
    for write in 0..EARLIER_WRITES {
        (0..SEARCHES_PER_WRITE).for_each(|_| drop(node.views()));
        node.revise(write)?;
    }
    let schema = node.corpus.schema();
    let search = |number| schema.validate_search(node.corpus.search(&mix, number).1);
    let all = (0..searches).map(search).collect::<Result<Vec<_>>>()?;
    let before = cpu_time();
    let (digest, segments) = node.run(all).await?;
    let cpu = (cpu_time() - before) / searches as u32;
    println!("{} µs of CPU a search, {segments:.1} segments a shard, answers {digest:04x}", cpu.as_micros());
    Ok(())
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("it is positive")
}

impl Node {
    fn open(corpus: Corpus, folder: &Path, shards: u64) -> Result<Self> {
        let disk = Arc::new(RealDisk::open(folder.into()).expect("a folder"));
        let open =
            |it: u64| ShardStore::open(disk.clone(), &it.to_string(), corpus.schema(), Default::default());
        Ok(Self { shards: (0..shards).map(open).collect::<Result<_>>()?, corpus })
    }

    /// No file of a shard changes once it is written, so links to them make a copy.
    fn from_copy(corpus: Corpus, folder: &Path, shards: u64) -> Result<Self> {
        let [loaded, copy] = ["loaded", "copy"].map(|name| folder.join(name));
        if !loaded.exists() {
            Self::open(corpus.clone(), &loaded, shards)?.load()?;
        }
        _ = std::fs::remove_dir_all(&copy);
        let copied = std::process::Command::new("cp").arg("-al").args([&loaded, &copy]).status();
        assert!(copied.is_ok_and(|it| it.success()), "the shards can be copied");
        Self::open(corpus, &copy, shards)
    }

    fn load(&self) -> Result<()> {
        let all = self.corpus.settings().documents;
        for first in (0..all).step_by(LOADED_AT_ONCE as usize) {
            self.write((first..all.min(first + LOADED_AT_ONCE)).map(|it| self.corpus.document(it)))?;
            self.save()?;
        }
        self.shards.iter().try_for_each(|shard| shard.merge_leftovers(|_| Ok(())))
    }

    fn revise(&self, write: u64) -> Result<()> {
        let revisions = write * DOCUMENTS_PER_WRITE..(write + 1) * DOCUMENTS_PER_WRITE;
        let mut documents = Vec::from_iter(revisions.map(|it| self.corpus.revision(it)));
        documents.dedup_by(|a, b| a.id == b.id);
        self.write(documents.into_iter())?;
        if (write + 1).is_multiple_of(WRITES_PER_CHECKPOINT) { self.save() } else { Ok(()) }
    }

    fn write(&self, documents: impl Iterator<Item = Document>) -> Result<()> {
        let mut parts = vec![Vec::new(); self.shards.len()];
        for document in documents {
            let hash =
                document.id.as_str().bytes().fold(0, |hash, byte| (31 * hash + usize::from(byte)) % 65_521);
            parts[hash % self.shards.len()].push(Change::Upsert(document));
        }
        let (schema, number) = (self.corpus.schema(), Snapshot(self.newest().0 + 1));
        for (shard, part) in self.shards.iter().zip(parts).filter(|(_, part)| !part.is_empty()) {
            shard.apply(number, prepare(&schema, &schema.validate_write(Write::new(part))?.changes))?;
        }
        Ok(())
    }

    fn save(&self) -> Result<()> {
        for shard in &self.shards {
            shard.checkpoint()?;
            while shard.merge_once()? {}
        }
        Ok(())
    }

    fn newest(&self) -> Snapshot {
        self.shards.iter().map(ShardStore::applied).max().unwrap_or_default()
    }

    fn views(&self) -> Vec<View> {
        let newest = self.newest();
        self.shards.iter().map(|shard| shard.view(newest)).collect()
    }

    /// Returns a digest of all hits' scores, by which two builds can be compared, and the mean number of segments.
    async fn run(&self, searches: Vec<Search>) -> Result<(u16, f64)> {
        let (engine, mut running) = (Engine::new(1), JoinSet::new());
        let (mut sum, mut segments) = (0, Vec::new());
        for (number, search) in (0u64..).zip(searches) {
            if number.is_multiple_of(SEARCHES_PER_WRITE) {
                self.revise(EARLIER_WRITES + number / SEARCHES_PER_WRITE)?;
                segments.extend(self.views().iter().map(|view| view.segments().map_or(0, <[_]>::len)));
            }
            for query in rankings(search) {
                if running.len() == SEARCHES_AT_ONCE {
                    let finished: Result<u64> =
                        running.join_next().await.expect("some run").expect("none panics");
                    sum += finished?;
                }
                running.spawn(scan(engine.clone(), self.views(), query));
            }
        }
        sum += running.join_all().await.into_iter().sum::<Result<u64>>()?;
        let mean = segments.iter().sum::<usize>() as f64 / segments.len() as f64;
        Ok(((sum % u64::from(u16::MAX)) as u16, mean))
    }
}

fn rankings(Search { query, k, filter, .. }: Search) -> impl Iterator<Item = ShardQuery> {
    let (rankings, limit) = match query {
        Query::Ranked(ranking) => (vec![ranking], k),
        Query::Rrf(rrf) => (vec![Ranking::Text(rrf.text), Ranking::Vector(rrf.vector)], rrf.window),
    };
    rankings.into_iter().map(move |ranking| {
        let (statistics, filter) = (Statistics::default(), filter.clone());
        ShardQuery { ranking, statistics, filter, after: None, limit, count: false }
    })
}

async fn scan(engine: Engine, views: Vec<View>, mut query: ShardQuery) -> Result<u64> {
    if let Some(text) = query.ranking.text() {
        for share in View::statistics_of_each(&Vec::from_iter(&views), text) {
            query.statistics.add(&share?);
        }
    }
    let answers = engine.search_together(views, query, Arc::new(NoAdvice)).await?;
    Ok(answers.iter().flat_map(|it| &it.hits).map(|hit| u64::from(hit.score.value().to_bits())).sum())
}
