//! What a search costs with and without cutoffs, on real nodes in one process.
//!
//!     cargo run --release -p tideline-node --example cutoffs -- NODES DOCUMENTS DIMENSIONS SHAPE SEARCHES
//!
//! Each node has one shard. Prints a line of means for each kind of search, depth and channel, and
//! fails unless every answer equals the one that is given without quotas and cutoffs.

mod channel;
mod cluster;

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::time::{ClockId, clock_gettime};
use tideline_corpus::{Corpus, Kind, Mix, Settings};
use tideline_cutoff::Policy;
use tideline_model::{Answer, Profile, Score, Search};
use tideline_search::Options;

use channel::Channel;
use cluster::{COLLECTION, Cluster};

/// As in the program.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const DEPTHS: [u32; 3] = [10, 1000, 10_000];
const WORDS: u32 = 60;
pub const POLICIES: [Policy; 7] = [
    Policy::NoSharing,
    Policy::KthBest,
    Policy::Quota,
    Policy::QuotaAndKthBest,
    Policy::PredictedAlone,
    Policy::PredictedShared,
    Policy::QuotaAndGuess,
];

#[derive(Default)]
struct Costs {
    profiles: Vec<Profile>,
    cpu: Duration,
    wall: Duration,
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [nodes, documents, dimensions, shape, searches] =
        arguments.try_into().ok().context("expected NODES DOCUMENTS DIMENSIONS SHAPE SEARCHES")?;
    let (documents, dimensions) = (documents.parse()?, dimensions.parse()?);
    let corpus = Corpus::new(Settings {
        documents,
        dimensions,
        words: WORDS,
        shape: shape.parse().map_err(anyhow::Error::msg)?,
        ..Settings::default()
    });
    let cluster = Cluster::start(nodes.parse()?, &corpus).await?;
    println!("shape,kind,k,policy,channel,hits,bytes,cutoffs,repaired_percent,cpu_ms,wall_ms");
    for (kind, k) in [Kind::Text, Kind::Vector].into_iter().flat_map(|kind| DEPTHS.map(|k| (kind, k))) {
        let mix = Mix { kinds: vec![(kind, 1)], depths: vec![(k, 1)], in_one_matter_percent: 0 };
        let searches: Vec<Search> =
            (0..searches.parse()?).map(|number| corpus.search(&mix, number).1).collect();
        for (name, costs) in compare(&cluster, &searches).await? {
            println!("{shape},{},{k},{name},{costs}", kind.name());
        }
    }
    Ok(())
}

/// The cases take turns, so that a busy machine slows them all alike.
async fn compare(cluster: &Cluster, searches: &[Search]) -> Result<Vec<(String, Costs)>> {
    let mut cases = Vec::new();
    for (node, policy) in POLICIES.into_iter().enumerate() {
        let shares = matches!(policy, Policy::KthBest | Policy::QuotaAndKthBest | Policy::PredictedShared);
        let channels = &Channel::ALL[..if shares { Channel::ALL.len() } else { 1 }];
        cases.extend(channels.iter().map(|&channel| (node, channel, Costs::default())));
    }
    cases.push((2, Channel::Foretells(Score::ZERO), Costs::default()));
    for search in searches {
        // The first also warms the caches.
        let expected = run(cluster, 2, Channel::ALL[0], search, &mut Costs::default()).await?.hits;
        for (node, channel, costs) in &mut cases {
            if let Channel::Foretells(score) = channel {
                *score = expected.get(search.k as usize - 1).map_or(Score::ZERO, |kth| kth.key.score);
            }
            let answer = run(cluster, *node, *channel, search, costs).await?;
            ensure!(answer.hits == expected, "the answers differ: {search:?}");
        }
    }
    Ok(cases
        .into_iter()
        .map(|(node, channel, costs)| (format!("{:?},{channel}", POLICIES[node]), costs))
        .collect())
}

async fn run(
    cluster: &Cluster,
    node: usize,
    channel: Channel,
    search: &Search,
    costs: &mut Costs,
) -> Result<Answer> {
    *cluster.channel.write() = channel;
    let (wall, cpu) = (Instant::now(), process_cpu());
    let answer = cluster.nodes[node].searcher.search(COLLECTION, search.clone(), Options::default()).await?;
    costs.cpu += process_cpu() - cpu;
    costs.wall += wall.elapsed();
    costs.profiles.push(answer.profile.clone());
    Ok(answer)
}

fn process_cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}

impl std::fmt::Display for Costs {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        let searches = self.profiles.len() as f64;
        let mean = |of: fn(&Profile) -> u64| self.profiles.iter().map(of).sum::<u64>() as f64 / searches;
        let ms = |total: Duration| total.as_secs_f64() * 1000.0 / searches;
        write!(
            out,
            "{:.0},{:.0},{:.0},{:.1},{:.2},{:.2}",
            mean(|it| it.hits_received),
            mean(|it| it.bytes_received),
            mean(|it| it.cutoffs_sent),
            mean(|it| 100 * u64::from(it.repairs > 0)),
            ms(self.cpu),
            ms(self.wall)
        )
    }
}
