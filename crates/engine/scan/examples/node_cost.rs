//! What the benchmark's mix costs the engine of a node that holds several shards, while small writes go on.
//!
//!     cargo run --release -p tideline-scan --example node_cost -- FOLDER SHARDS DOCUMENTS SEARCHES [CASE..]
//!
//! The shards are built in `FOLDER/loaded` once, and each run works on a copy. A case is `KINDS[:IN_ONE_MATTER[:K]]`, such
//! as `text,sum:0:10`, and the default is the whole mix. A search's cost includes its views, its statistics and its share
//! of the writes and merges. Rank fusion counts as its two rankings.
//!
//! `NODES=40` makes the node one of so many: it finds only its quota of the hits, and counts the terms of those that it
//! finds by text. `DIMENSIONS=0` leaves the vectors out, `PASSAGES=7` gives documents several, and `SHAPE` is the corpus's.
//! `SEGMENT_MIB` limits merges as a node with little memory does. `JOINED=16` gives a search the words of so many.
//! `FIRST` is the number of the first search, and `ISA=avx2` asks for that instruction set.

use std::ops::RangeFrom;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tideline_corpus::{Corpus, Mix, Settings, Shape};
use tideline_index::{ShardStore, View, prepare};
use tideline_kernels::Isa;
use tideline_model::{
    Change, DocId, NoAdvice, Query, Ranking, Result, Search, ShardQuery, Snapshot, Statistics, TextQuery,
    Write,
};
use tideline_runtime::{RealDisk, Recycling};
use tideline_scan::Engine;
use tokio::task::JoinSet;

/// The program's own.
#[global_allocator]
static ALLOCATOR: Recycling<mimalloc::MiMalloc> = Recycling::NEW;

const LOADED_AT_ONCE: usize = 16_000;
const SEARCHES_AT_ONCE: usize = 64;
/// As on a node that serves 3,000 searches a second beside 20 writes.
const SEARCHES_PER_WRITE: u64 = 150;
const WRITES_PER_CHECKPOINT: u64 = 400;
const DOCUMENTS_PER_WRITE: u64 = 2;
/// So many writes come before the first search that is timed.
const EARLIER_WRITES: usize = 3 * WRITES_PER_CHECKPOINT as usize + 150;

struct Node {
    corpus: Corpus,
    folder: PathBuf,
    shards: Vec<ShardStore>,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [shards, documents, searches] = [1, 2, 3].map(|it| arguments[it].parse().expect("see the usage"));
    let (dimensions, shape) = (setting("DIMENSIONS", 768), setting("SHAPE", Shape::Embedding));
    let corpus = Corpus::new(Settings { documents, dimensions, shape, ..Settings::default() });
    let node =
        Node::from_copy(corpus.with_passages(setting("PASSAGES", 1)), Path::new(&arguments[0]), shards)?;
    let mut writes = 0..;
    for write in writes.by_ref().take(EARLIER_WRITES) {
        (0..SEARCHES_PER_WRITE).for_each(|_| drop(node.views()));
        node.revise(write)?;
    }
    let (schema, mut numbers) = (node.corpus.schema(), setting("FIRST", 0)..);
    for case in arguments[4..].iter().map(String::as_str).chain((arguments.len() == 4).then_some("")) {
        let mix = mix_of(case);
        let search = |number| schema.validate_search(node.search(&mix, number));
        let all = numbers.by_ref().take(searches as usize).map(search).collect::<Result<Vec<_>>>()?;
        let before = cpu_time();
        let (digest, segments) = node.run(all, &mut writes).await?;
        let cpu = (cpu_time() - before).as_secs_f64() * 1e6 / searches as f64;
        println!(
            "{case:16}{cpu:8.1} µs of CPU a search, {segments:.1} segments a shard, answers {digest:04x}"
        );
    }
    std::fs::remove_dir_all(&node.folder).expect("the copy can be removed");
    Ok(())
}

fn setting<T: FromStr>(name: &str, default: T) -> T {
    std::env::var(name).map_or(default, |it| it.parse().ok().expect("see the usage"))
}

fn mix_of(case: &str) -> Mix {
    let (mut mix, mut parts) = (Mix::default(), case.split(':'));
    let kinds = parts.next().unwrap_or_default();
    mix.kinds.retain(|(kind, _)| kinds.is_empty() || kinds.contains(kind.name()));
    let mut numbers = parts.map(|it| it.parse().expect("a number"));
    mix.in_one_matter_percent = numbers.next().unwrap_or(mix.in_one_matter_percent);
    mix.depths = numbers.next().map_or(mix.depths, |k| vec![(k, 1)]);
    mix
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("it is positive")
}

impl Node {
    fn open(corpus: Corpus, folder: &Path, shards: u64) -> Result<Self> {
        let disk = Arc::new(RealDisk::open(folder.into()).expect("a folder"));
        let usual = tideline_index::Settings::default();
        let max_segment_bytes = setting("SEGMENT_MIB", usual.max_segment_bytes >> 20) << 20;
        let settings = tideline_index::Settings { max_segment_bytes, ..usual };
        let open = |it: u64| ShardStore::open(disk.clone(), &it.to_string(), corpus.schema(), settings);
        Ok(Self { shards: (0..shards).map(open).collect::<Result<_>>()?, folder: folder.into(), corpus })
    }

    /// No file of a shard changes once it is written, so links to them make a copy.
    fn from_copy(corpus: Corpus, folder: &Path, shards: u64) -> Result<Self> {
        let [loaded, copy] =
            ["loaded".into(), format!("copy-{}", std::process::id())].map(|it| folder.join(it));
        if !loaded.exists() {
            Self::open(corpus.clone(), &loaded, shards)?.load()?;
        }
        let copied = std::process::Command::new("cp").arg("-al").args([&loaded, &copy]).status();
        assert!(copied.is_ok_and(|it| it.success()), "the shards can be copied");
        Self::open(corpus, &copy, shards)
    }

    /// Each shard is loaded by a thread of its own.
    fn load(&self) -> Result<()> {
        let load = |place: usize| {
            let (shard, all) = (&self.shards[place], 0..self.corpus.settings().documents);
            let own = Vec::from_iter(all.filter(|&it| self.place_of(&Corpus::id(it)) == place));
            for (number, some) in (1..).zip(own.chunks(LOADED_AT_ONCE)) {
                let changes = some.iter().map(|&it| Change::Upsert(self.corpus.document(it)));
                self.apply(shard, Snapshot(number), changes.collect())?;
                save(shard)?;
            }
            shard.merge_leftovers(|_| Ok(()))
        };
        std::thread::scope(|scope| {
            let threads =
                Vec::from_iter((0..self.shards.len()).map(|place| scope.spawn(move || load(place))));
            threads.into_iter().try_for_each(|thread| thread.join().expect("none panics"))
        })
    }

    fn place_of(&self, id: &DocId) -> usize {
        id.as_str().bytes().fold(0, |hash, byte| (31 * hash + usize::from(byte)) % 65_521) % self.shards.len()
    }

    fn apply(&self, shard: &ShardStore, number: Snapshot, changes: Vec<Change>) -> Result<()> {
        let schema = self.corpus.schema();
        shard.apply(number, prepare(&schema, &schema.validate_write(Write::new(changes))?.changes))
    }

    fn revise(&self, write: u64) -> Result<()> {
        let revisions = write * DOCUMENTS_PER_WRITE..(write + 1) * DOCUMENTS_PER_WRITE;
        let mut documents = Vec::from_iter(revisions.map(|it| self.corpus.revision(it)));
        documents.dedup_by(|a, b| a.id == b.id);
        let number = Snapshot(self.newest().0 + 1);
        for (place, shard) in self.shards.iter().enumerate() {
            let own = documents.extract_if(.., |it| self.place_of(&it.id) == place);
            if let changes @ [_, ..] = &Vec::from_iter(own.map(Change::Upsert))[..] {
                self.apply(shard, number, changes.to_vec())?;
            }
        }
        let is_due = (write + 1).is_multiple_of(WRITES_PER_CHECKPOINT);
        self.shards.iter().filter(|_| is_due).try_for_each(save)
    }

    fn search(&self, mix: &Mix, number: u64) -> Search {
        let text_of = |number| match self.corpus.search(mix, number).1.query {
            Query::Ranked(ranking) => ranking.text().cloned(),
            Query::Rrf(rrf) => Some(rrf.text),
        };
        let mut search = self.corpus.search(mix, number).1;
        if let Query::Ranked(Ranking::Text(text) | Ranking::Sum { text, .. }) = &mut search.query
            && setting("JOINED", 1) > 1
        {
            let others = (1..setting("JOINED", 1)).filter_map(|nth: u64| text_of(number + (nth << 32)));
            let terms = text.terms.iter().cloned().chain(others.flat_map(|it| it.terms));
            *text = TextQuery::new(&Vec::from_iter(terms.map(|it| it.term)).join(" "));
        }
        search
    }

    fn newest(&self) -> Snapshot {
        self.shards.iter().map(ShardStore::applied).max().unwrap_or_default()
    }

    fn views(&self) -> Vec<View> {
        let newest = self.newest();
        self.shards.iter().map(|shard| shard.view(newest)).collect()
    }

    /// Returns a digest of all hits' scores, by which two builds can be compared, and the mean number of segments.
    async fn run(&self, searches: Vec<Search>, writes: &mut RangeFrom<u64>) -> Result<(u16, f64)> {
        let is_wanted =
            |isa: &Isa| format!("{isa:?}").to_lowercase().contains(&setting("ISA", "?".to_owned()));
        let isa = Isa::available().find(is_wanted).unwrap_or(Isa::best());
        let engine = Engine::with_settings(tideline_scan::Settings { isa, threads: 1, ..Default::default() })
            .within(tideline_model::Room::without_limit());
        let (nodes, mut running) = (setting("NODES", 1), JoinSet::new());
        let (mut sum, mut segments) = (0, Vec::new());
        for (number, search) in (0u64..).zip(searches) {
            if number.is_multiple_of(SEARCHES_PER_WRITE) {
                self.revise(writes.next().expect("they have no end"))?;
                segments.extend(self.views().iter().map(|view| view.segments().map_or(0, <[_]>::len)));
            }
            for query in rankings(search) {
                if running.len() == SEARCHES_AT_ONCE {
                    let finished: Result<u64> =
                        running.join_next().await.expect("some run").expect("none panics");
                    sum += finished?;
                }
                running.spawn(scan(engine.clone(), self.views(), query, nodes));
            }
        }
        sum += running.join_all().await.into_iter().sum::<Result<u64>>()?;
        let mean = segments.iter().sum::<usize>() as f64 / segments.len() as f64;
        Ok(((sum % u64::from(u16::MAX)) as u16, mean))
    }
}

fn save(shard: &ShardStore) -> Result<()> {
    shard.checkpoint()?;
    while shard.merge_once()? {}
    Ok(())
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

async fn scan(engine: Engine, views: Vec<View>, mut query: ShardQuery, nodes: u32) -> Result<u64> {
    // This is within one hit, or a hundredth, of the protocol's quotas.
    let share = f64::from(query.limit) / f64::from(nodes);
    query.limit = query.limit.min((share + 4.4 * share.sqrt() + 2.0).ceil() as u32);
    if let Some(text) = query.ranking.text() {
        for share in
            View::statistics_of_each(&Vec::from_iter(&views), text, &tideline_model::Room::without_limit())
        {
            query.statistics.add(&share?);
        }
    }
    let is_guessed = nodes > 1 && matches!(query.ranking, Ranking::Text(_));
    let (answers, counts) = engine.search_counting(views, query, Arc::new(NoAdvice), is_guessed).await?;
    let scores = answers.iter().flat_map(|it| &it.hits).map(|hit| hit.score.value().to_bits());
    Ok(scores.chain(counts.into_iter().flatten()).map(u64::from).sum())
}
