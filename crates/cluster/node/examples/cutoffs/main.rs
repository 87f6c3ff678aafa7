//! What a search costs with and without cutoffs, on real nodes in one process.
//!
//!     cargo run --release -p tideline-node --example cutoffs -- NODES DOCUMENTS DIMENSIONS SHAPE SEARCHES [AT_ONCE]
//!
//! Each node has one shard. Prints a line of means for each kind of search, depth and channel, and
//! fails unless every answer equals the one that is given without quotas and cutoffs.

mod channel;
mod cluster;

use std::future::poll_fn;
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use rustix::time::{ClockId, clock_gettime};
use tideline_corpus::{Corpus, Kind, Mix, Settings};
use tideline_model::{Answer, Profile, Search};
use tideline_search::Options;

use channel::Channel;
use cluster::{COLLECTION, Cluster};

/// The same allocator as in the real program.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const DEPTHS: [u32; 3] = [10, 1000, 10_000];
const WORDS: u32 = 60;
/// Only this many rounds of searches are run on every channel. The later ones use the plain channel, and
/// serve to count repairs.
const COMPARED: usize = 10;

#[derive(Default)]
struct Costs {
    profiles: Vec<Profile>,
    /// The CPU time of the search's own task, which excludes the transport and the decoding of frames.
    coordinator: Duration,
    cpu: Duration,
    wall: Duration,
    vectors_read: u64,
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).take(5).collect();
    let at_once = std::env::args().nth(6).map_or(Ok(1), |it| it.parse())?;
    let [nodes, documents, dimensions, shape, searches] =
        arguments.try_into().ok().context("expected NODES DOCUMENTS DIMENSIONS SHAPE SEARCHES [AT_ONCE]")?;
    let documents = documents.parse()?;
    let dimensions = dimensions.parse()?;
    let corpus = Corpus::new(Settings {
        documents,
        dimensions,
        words: WORDS,
        shape: shape.parse().map_err(anyhow::Error::msg)?,
        ..Settings::default()
    });
    let cluster = Cluster::start(nodes.parse()?, &corpus).await?;
    println!(
        "shape,kind,k,channel,hits,vectors_read,bytes,cutoffs,repaired_percent,coordinator_ms,cpu_ms,wall_ms"
    );
    for (kind, k) in
        [Kind::Vector, Kind::Sum, Kind::Text].into_iter().flat_map(|kind| DEPTHS.map(|k| (kind, k)))
    {
        let mix = Mix { kinds: vec![(kind, 1)], depths: vec![(k, 1)], in_one_matter_percent: 0 };
        let searches: Vec<Search> =
            (0..searches.parse()?).map(|number| corpus.search(&mix, number).1).collect();
        for (channel, costs) in compare(&cluster, &searches, at_once).await? {
            println!("{shape},{},{k},{channel},{costs}", kind.name());
        }
    }
    Ok(())
}

/// The channels take turns, so that a busy machine slows them all alike.
async fn compare(cluster: &Cluster, searches: &[Search], at_once: usize) -> Result<[(Channel, Costs); 6]> {
    let mut cases = Channel::ALL.map(|channel| (channel, Costs::default()));
    for round in searches.chunks(at_once).take(COMPARED) {
        // This also warms the caches.
        let expected = run(cluster, Channel::PLAIN, round, &mut Costs::default()).await?;
        let schema = cluster.nodes[0].log.cluster_state().collection(COLLECTION)?.schema.clone();
        let finals = round.iter().zip(&expected).filter_map(|(search, answer)| {
            let last = answer.hits.get(search.k as usize - 1)?;
            Some((schema.validate_search(search.clone()).ok()?.query, last.key.score))
        });
        cluster.channel.write().1 = finals.collect();
        for (channel, costs) in &mut cases {
            let answers = run(cluster, *channel, round, costs).await?;
            for ((answer, expected), search) in answers.iter().zip(&expected).zip(round) {
                ensure!(answer.hits == expected.hits, "the answers differ: {search:?}");
            }
        }
    }
    for round in searches.chunks(at_once).skip(COMPARED) {
        run(cluster, Channel::PLAIN, round, &mut cases[0].1).await?;
    }
    Ok(cases)
}

async fn run(
    cluster: &Cluster,
    channel: Channel,
    round: &[Search],
    costs: &mut Costs,
) -> Result<Vec<Answer>> {
    cluster.channel.write().0 = channel;
    let vectors_read = cluster.engine.vectors_read();
    let wall = Instant::now();
    let process = cpu(ClockId::ProcessCPUTime);
    let search = |it: &Search| cluster.nodes[0].searcher.search(COLLECTION, it.clone(), Options::default());
    let mut answers = pin!(try_join_all(round.iter().map(search)));
    let timed = poll_fn(|context| {
        let thread = cpu(ClockId::ThreadCPUTime);
        let poll = answers.as_mut().poll(context);
        costs.coordinator += cpu(ClockId::ThreadCPUTime) - thread;
        poll
    });
    let answers = timed.await?;
    costs.cpu += cpu(ClockId::ProcessCPUTime) - process;
    costs.wall += wall.elapsed() * round.len() as u32;
    costs.vectors_read += cluster.engine.vectors_read() - vectors_read;
    costs.profiles.extend(answers.iter().map(|answer| answer.profile.clone()));
    Ok(answers)
}

fn cpu(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("CPU time is not negative")
}

impl std::fmt::Display for Costs {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        let searches = self.profiles.len() as f64;
        let mean = |of: fn(&Profile) -> u64| self.profiles.iter().map(of).sum::<u64>() as f64 / searches;
        let ms = |total: Duration| total.as_secs_f64() * 1000.0 / searches;
        write!(
            out,
            "{:.0},{:.0},{:.0},{:.0},{:.1},{:.2},{:.2},{:.2}",
            mean(|it| it.hits_received),
            self.vectors_read as f64 / searches,
            mean(|it| it.bytes_received),
            mean(|it| it.cutoffs_sent),
            mean(|it| 100 * u64::from(it.repairs > 0)),
            ms(self.coordinator),
            ms(self.cpu),
            ms(self.wall)
        )
    }
}
