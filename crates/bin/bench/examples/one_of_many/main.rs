//! What one full node of a large cluster serves, with the cutoffs that the other nodes would give it.
//!
//!     tideline serve --data FOLDER &
//!     tideline bench --url http://127.0.0.1:7700 --documents 1250000 --shape embedding --shards 4 --load-only 0/1
//!     # Let the merges end, stop the node, and then:
//!     cargo run --release -p tideline-bench --example one_of_many -- FOLDER
//!
//! One real node gets the default mix of searches as frames, and this program plays their coordinators and the other
//! nodes. It uses the cores that it is allowed, and the players' CPU counts as the node's. There is no TLS, and there are
//! no relays. Every answer must equal, down to its floor, the one that the node gives without quota or cutoff.

mod others;
mod pilots;
mod scan;
mod shard;
mod writes;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Parser;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use rustix::time::{ClockId, clock_gettime};
use tideline_bench::{RateSearch, arrivals};
use tideline_corpus::{Corpus, Kind, Mix, SeededRng, Settings, Shape};
use tideline_kernels::Isa;
use tideline_model::{Query, Ranking, ShardQuery};
use tideline_runtime::{DiskReads, Recycling};
use tideline_scan::Engine;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use pilots::Pilots;
use scan::{Mode, Scan, Sent};
use shard::Shard;
use writes::Writes;

/// The same allocator as in the real program.
#[global_allocator]
static ALLOCATOR: Recycling<mimalloc::MiMalloc> = Recycling::NEW;

const PREPARED_AT_ONCE: usize = 256;
const LATENCY_LIMIT: Duration = Duration::from_secs(1);

#[derive(Parser)]
struct Arguments {
    /// The data of a stopped `tideline serve`, with the collection `bench`
    folder: PathBuf,
    /// The shape that the collection was loaded with
    #[arg(long, default_value = "embedding")]
    shape: Shape,
    /// The nodes of the cluster that is played, each with as many shards as the real one
    #[arg(long, default_value_t = 400, value_parser = clap::value_parser!(u32).range(25..))]
    nodes: u32,
    /// The instruction set of the scans, such as Avx2 [default: the best]
    #[arg(long)]
    isa: Option<String>,
    /// The cutoffs, in turn: none, streamed, lost, pilots, final (handed over with the request), or a number, which
    /// hands over the score at that multiple of k. As in a cluster, none is streamed to a keyword scan that guesses
    #[arg(long, value_delimiter = ',', default_value = "none,streamed,final")]
    cutoffs: Vec<String>,
    /// The time from a report to its cutoff
    #[arg(long, default_value_t = 10)]
    delay_ms: u64,
    /// Only this kind of ranking [default: the mix]
    #[arg(long)]
    kind: Option<Kind>,
    /// Only these values of k, one after the other [default: the mix]
    #[arg(long, value_delimiter = ',')]
    k: Vec<u32>,
    /// The percentage of searches that are filtered to one matter
    #[arg(long, default_value_t = Mix::default().in_one_matter_percent)]
    in_one_matter: u32,
    /// How many different searches there are. They are repeated as often as it takes
    #[arg(long, default_value_t = 4000)]
    searches: u64,
    /// The searches a second to send [default: find the highest rate with a p99 under 1 s]
    #[arg(long)]
    rate: Option<f64>,
    /// Instead of sending at a rate, keep this many searches in flight
    #[arg(long, conflicts_with = "rate")]
    clients: Option<usize>,
    /// Small writes a second, which change the folder. One node of 400 gets 4 of a cluster's 200, with three replicas
    #[arg(long, default_value_t = 0.0)]
    writes: f64,
    #[arg(long, default_value_t = 10.0)]
    seconds: f64,
    #[arg(long, default_value_t = 3)]
    runs: u32,
    /// The node's memory limit, which decides how much of the vectors it keeps in memory
    #[arg(long)]
    memory_mib: Option<u64>,
}

struct Bench {
    shard: Arc<Shard>,
    /// The scans of each search. A fusion by rank has two.
    searches: Vec<Vec<Scan>>,
    /// Each step goes on with the next searches, so that no cache helps until all have been used.
    sent: AtomicUsize,
    writes: Writes,
    pilots: Pilots,
    delay: Duration,
    step: Duration,
}

/// What was measured in one step.
struct Step {
    searches: Vec<(Duration, Vec<Sent>)>,
    elapsed: Duration,
    cpu: Duration,
    vectors_read: u64,
    disk_reads: u64,
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let modes = arguments.cutoffs.iter().map(|name| name.parse()).collect::<Result<Vec<Mode>>>()?;
    let cores = std::thread::available_parallelism()?.get();
    let is_chosen = |isa: &Isa| arguments.isa.as_ref().is_none_or(|name| format!("{isa:?}").contains(name));
    let isa = Isa::available().find(is_chosen).context("this processor lacks that instruction set")?;
    let engine = Engine::with_settings(tideline_scan::Settings { threads: cores, isa, ..Default::default() })
        .within(tideline_model::Room::without_limit());
    let memory_bytes = arguments.memory_mib.map(|mib| mib << 20);
    let shard = Arc::new(Shard::open(&arguments.folder, engine, cores, memory_bytes).await?);
    println!(
        "k,cutoffs,searches_a_second,per_core,cpu_ms,p50_ms,p99_ms,vectors_read,disk_reads,hits_sent,reports,repaired_percent"
    );
    let depths =
        if arguments.k.is_empty() { vec![None] } else { arguments.k.iter().copied().map(Some).collect() };
    for k in depths {
        let bench = Arc::new(Bench::prepare(shard.clone(), &arguments, k, &modes).await?);
        for (name, &mode) in (0..arguments.runs).flat_map(|_| arguments.cutoffs.iter().zip(&modes)) {
            let step = match (arguments.clients, arguments.rate) {
                (Some(clients), _) => bench.measure(bench.closed_loop(mode, clients)).await?,
                (None, Some(rate)) => bench.measure(bench.open_loop(mode, rate)).await?,
                (None, None) => bench.highest_passing_step(mode).await?,
            };
            println!("{},{name},{}", k.map_or("mix".into(), |k| k.to_string()), step.figures(cores));
        }
    }
    // The node has no way to stop but the end of its process.
    std::process::exit(0)
}

impl Bench {
    async fn prepare(
        shard: Arc<Shard>,
        arguments: &Arguments,
        k: Option<u32>,
        modes: &[Mode],
    ) -> Result<Self> {
        let corpus = Corpus::new(Settings { shape: arguments.shape, ..Settings::default() });
        let Mix { kinds, depths, .. } = Mix::default();
        let mix = Mix {
            kinds: arguments.kind.map_or(kinds, |kind| vec![(kind, 1)]),
            depths: k.map_or(depths, |k| vec![(k, 1)]),
            in_one_matter_percent: arguments.in_one_matter,
        };
        let prepare = async |number| {
            let search = corpus.schema().validate_search(corpus.search(&mix, number).1)?;
            let (rankings, limit) = match search.query {
                Query::Ranked(ranking) => (vec![ranking], search.k),
                Query::Rrf(rrf) => (vec![Ranking::Text(rrf.text), Ranking::Vector(rrf.vector)], rrf.window),
            };
            let scans = rankings.into_iter().map(|ranking| {
                let (filter, statistics) = (search.filter.clone(), Default::default());
                let query = ShardQuery { ranking, statistics, filter, after: None, limit, count: false };
                Scan::prepare(&shard, query, arguments.nodes, modes, number)
            });
            try_join_all(scans).await
        };
        let searches: Vec<Vec<Scan>> =
            stream::iter(0..arguments.searches).map(prepare).buffered(PREPARED_AT_ONCE).try_collect().await?;
        let hits = searches.iter().flatten().filter_map(Scan::best_hit).collect();
        let writes = Writes::prepare(&shard.node, arguments.writes, hits).await?;
        let (delay, step) =
            (Duration::from_millis(arguments.delay_ms), Duration::try_from_secs_f64(arguments.seconds)?);
        let pilots = Pilots::new(arguments.nodes, arguments.clients.is_none());
        Ok(Self { shard, searches, sent: AtomicUsize::new(0), writes, pilots, delay, step })
    }

    async fn highest_passing_step(self: &Arc<Self>, mode: Mode) -> Result<Step> {
        let mut search = RateSearch::around(self.measure(self.closed_loop(mode, 512)).await?.rate());
        let mut best = None;
        while let Some(rate) = search.next_rate() {
            let step = self.measure(self.open_loop(mode, rate)).await?;
            let passed = step.percentile(99) < LATENCY_LIMIT;
            search.record(rate, passed);
            best = passed.then_some(step).or(best);
        }
        best.context("no rate that was tried had a p99 under 1 s")
    }

    async fn measure(&self, load: impl Future<Output = Result<Vec<(Duration, Vec<Sent>)>>>) -> Result<Step> {
        let cpu = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).expect("it is positive");
        let (began, cpu_before, read_before) = (Instant::now(), cpu(), self.shard.engine.vectors_read());
        let disk_reads_before = DiskReads::so_far().count;
        let (mut searches, ()) = tokio::try_join!(load, self.writes.send(&self.shard.node, self.step))?;
        let (elapsed, cpu, vectors_read) =
            (began.elapsed(), cpu() - cpu_before, self.shard.engine.vectors_read() - read_before);
        searches.sort_by_key(|(latency, _)| *latency);
        Ok(Step {
            searches,
            elapsed,
            cpu,
            vectors_read,
            disk_reads: DiskReads::so_far().count - disk_reads_before,
        })
    }

    async fn open_loop(self: &Arc<Self>, mode: Mode, rate: f64) -> Result<Vec<(Duration, Vec<Sent>)>> {
        let began = Instant::now();
        let mut running = JoinSet::new();
        for offset in arrivals(rate, self.step, SeededRng::new(&[rate.to_bits()])) {
            if began + offset > Instant::now() {
                sleep_until(began + offset).await;
            }
            running.spawn(self.clone().search(mode, began + offset));
        }
        running.join_all().await.into_iter().collect()
    }

    async fn closed_loop(self: &Arc<Self>, mode: Mode, clients: usize) -> Result<Vec<(Duration, Vec<Sent>)>> {
        let end = Instant::now() + self.step;
        let numbers = stream::iter((0..).take_while(|_| Instant::now() < end));
        numbers
            .map(|_| self.clone().search(mode, Instant::now()))
            .buffer_unordered(clients)
            .try_collect()
            .await
    }

    async fn search(self: Arc<Self>, mode: Mode, due: Instant) -> Result<(Duration, Vec<Sent>)> {
        let scans = &self.searches[self.sent.fetch_add(1, Relaxed) % self.searches.len()];
        let sent =
            try_join_all(scans.iter().map(|scan| scan.run(&self.shard, &self.pilots, mode, self.delay)))
                .await?;
        Ok((due.elapsed(), sent))
    }
}

impl Step {
    fn rate(&self) -> f64 {
        self.searches.len() as f64 / self.elapsed.as_secs_f64()
    }

    fn percentile(&self, percent: usize) -> Duration {
        self.searches[(self.searches.len() * percent).div_ceil(100) - 1].0
    }

    fn figures(&self, cores: usize) -> String {
        let each = |total: f64| total / self.searches.len() as f64;
        let mean = |of: fn(&Sent) -> usize| {
            each(self.searches.iter().flat_map(|it| &it.1).map(of).sum::<usize>() as f64)
        };
        format!(
            "{:.0},{:.1},{:.3},{},{},{:.3},{:.3},{:.3},{:.2},{:.2}",
            self.rate(),
            self.rate() / cores as f64,
            each(self.cpu.as_secs_f64() * 1e3),
            self.percentile(50).as_millis(),
            self.percentile(99).as_millis(),
            each(self.vectors_read as f64),
            each(self.disk_reads as f64),
            mean(|it| it.hits),
            mean(|it| it.reports),
            mean(|it| 100 * it.repairs),
        )
    }
}
