//! Measures what one shard costs on one thread: loading, size, statistics, filters, rewriting and
//! opening.
//!
//!     cargo run --release -p tideline-index --example costs -- 500000
//!
//! Documents have 768 dimensions and 200 words. The files go to a temporary folder.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};
use tideline_corpus::Corpus;
use tideline_index::{Settings, ShardStore, View, prepare};
use tideline_model::{Change, Filter, Snapshot, TextQuery, Value};
use tideline_runtime::{Disk, RealDisk};

#[global_allocator]
static HEAP: &StatsAlloc<std::alloc::System> = &INSTRUMENTED_SYSTEM;

const BATCH: u64 = 1_000;
const CHECKPOINT_BYTES: u64 = 64 << 20;
/// A prime, so that multiplying by it visits every document in a scattered order.
const SCATTER: u64 = 15_485_863;

struct Bench {
    corpus: Corpus,
    disk: Arc<dyn Disk>,
    shard: ShardStore,
    raw_bytes: u64,
}

fn main() {
    let documents = std::env::args().nth(1).map_or(100_000, |count| count.parse().expect("a count"));
    let folder = tempfile::tempdir().unwrap();
    let corpus = Corpus::new(tideline_corpus::Settings { documents, ..Default::default() });
    let disk: Arc<dyn Disk> = Arc::new(RealDisk::open(folder.path().into()).unwrap());
    let shard = ShardStore::open(disk.clone(), "shard", corpus.schema(), Settings::default()).unwrap();
    let mut bench = Bench { corpus, disk, shard, raw_bytes: 0 };

    bench.load("load", 0..documents, BATCH);
    let fresh = bench.shard.applied();
    bench.reopen();
    bench.look("fresh", fresh);
    bench.load("rewrite", (0..documents).map(|number| number * SCATTER % documents), BATCH);
    bench.look("rewritten", bench.shard.applied());
    bench.load("small writes", (0..5_000).map(|number| number * SCATTER % documents), 1);
    bench.look("after small writes", bench.shard.applied());
    bench.look("the fresh snapshot, now old", fresh);
    bench.reopen();
}

impl Bench {
    fn load(&mut self, name: &str, numbers: impl Iterator<Item = u64>, batch: u64) {
        let (numbers, schema): (Vec<u64>, _) = (numbers.collect(), self.corpus.schema());
        let mut spent = BTreeMap::<&str, Duration>::new();
        let mut longest_apply = Duration::ZERO;
        for numbers in numbers.chunks(batch as usize) {
            let documents: Vec<_> = numbers.iter().map(|&number| self.corpus.document(number)).collect();
            self.raw_bytes += documents.iter().map(|it| it.text.len() as u64 + 4 * 768).sum::<u64>();
            let changes: Vec<_> = documents.into_iter().map(Change::Upsert).collect();
            let (prepared, time) = timed(|| prepare(&schema, &changes));
            *spent.entry("prepare").or_default() += time;
            let ((), time) =
                timed(|| self.shard.apply(Snapshot(self.shard.applied().0 + 1), prepared).unwrap());
            *spent.entry("apply").or_default() += time;
            longest_apply = longest_apply.max(time);
            if self.shard.unsaved_bytes() >= CHECKPOINT_BYTES {
                *spent.entry("checkpoint").or_default() += timed(|| self.shard.checkpoint().unwrap()).1;
                *spent.entry("merge").or_default() += timed(|| while self.shard.merge_once().unwrap() {}).1;
            }
        }
        let rate = numbers.len() as f64 / spent.values().sum::<Duration>().as_secs_f64();
        spent.values_mut().for_each(|time| *time /= numbers.len() as u32);
        println!("{name}: {rate:.0} documents/s; each {spent:.0?}; longest apply {longest_apply:.1?}");
    }

    fn reopen(&mut self) {
        self.shard.checkpoint().unwrap();
        self.shard.close();
        let before = heap_bytes();
        let schema = self.corpus.schema();
        let (shard, time) =
            timed(|| ShardStore::open(self.disk.clone(), "shard", schema, Settings::default()));
        let heap = (heap_bytes() - before) / self.corpus.settings().documents;
        self.shard = shard.unwrap();
        let stored: u64 = self.shard.export().listing().files.iter().map(|file| file.length).sum();
        let ratio = stored as f64 / self.raw_bytes as f64;
        let digest = self.shard.view(self.shard.applied());
        let digest = timed(|| digest.digest()).1;
        println!("open {time:.2?}; digest {digest:.2?}; disk {ratio:.3} x raw; heap {heap} B a document");
    }

    fn look(&self, name: &str, snapshot: Snapshot) {
        let view = self.shard.view(snapshot);
        let (segments, pinning) = timed(|| view.segments().unwrap());
        let rows: u32 = segments.iter().map(|segment| segment.rows()).sum();
        println!("{name}: {} segments of {rows} rows, pinned in {pinning:.1?}", segments.len());
        let sample = self.corpus.document(1);
        let query = TextQuery::new(&sample.text.split(' ').take(12).collect::<Vec<_>>().join(" "));
        let [first, again] = [(); 2]
            .map(|()| timed(|| view.statistics(&query, &tideline_model::Room::without_limit()).unwrap()).1);
        println!("  statistics of {} terms: {first:.1?}, then {again:.1?}", query.terms.len());
        for attribute in ["matter", "custodian"] {
            let values: Vec<Value> = vec![sample.attributes[attribute].clone()];
            let (passed, time) =
                timed(|| count(&view, &Filter::In { attribute: attribute.into(), values: values.into() }));
            println!("  one {attribute}: {passed} pass in {time:.1?}");
        }
    }
}

fn count(view: &View, filter: &Filter) -> u32 {
    view.segments().unwrap().iter().map(|it| it.passing(Some(filter), &|| false).unwrap().len()).sum()
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    (work(), start.elapsed())
}

fn heap_bytes() -> u64 {
    let stats = HEAP.stats();
    (stats.bytes_allocated - stats.bytes_deallocated) as u64
}
