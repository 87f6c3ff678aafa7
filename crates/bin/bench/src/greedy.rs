//! A greedy user, for testing fairness. It keeps many requests in flight, and sends the next as
//! soon as one is answered or refused.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tideline_client::{Client, Failure, SearchOptions};
use tideline_corpus::{Kind, Mix, SeededRng};
use tideline_model::{Change, Filter, Match, Ranking, Search, Write};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::Bench;

const USER: &str = "greedy";
const BULK_DOCUMENTS: u64 = 500;
/// Generating a bulk write costs the load generator as much as it costs a node, so only this many
/// are generated and then sent repeatedly.
const DISTINCT_BULK_WRITES: u64 = 16;

/// The kinds of heavy work that one user can send while the others' latency is measured.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GreedyWorkload {
    /// Vector searches of the whole corpus for the top 10,000.
    DeepSearches,
    /// Counts of the documents in which two wildcards are near each other.
    WildcardCounts,
    /// Writes of one document.
    SmallWrites,
    BulkLoad,
}

/// How many of the greedy user's requests were served and how many failed, each per second.
pub struct GreedyRates {
    pub served: f64,
    pub failed: f64,
}

struct Greedy {
    bench: Arc<Bench>,
    workload: GreedyWorkload,
    bulk_writes: Vec<Write>,
    next_number: AtomicU64,
    served: AtomicU64,
    failed: AtomicU64,
}

/// Runs the greedy user for one step. Requests that are still in flight at the end are not counted.
pub async fn run(bench: Arc<Bench>, workload: GreedyWorkload, in_flight: usize) -> GreedyRates {
    let distinct = if workload == GreedyWorkload::BulkLoad { DISTINCT_BULK_WRITES } else { 0 };
    let bulk_write = |number| {
        let numbers = number * BULK_DOCUMENTS..(number + 1) * BULK_DOCUMENTS;
        bench.corpus.write(numbers)
    };
    let greedy = Arc::new(Greedy {
        bulk_writes: (0..distinct).map(bulk_write).collect(),
        next_number: AtomicU64::new(u64::from(bench.stream) << 40),
        served: AtomicU64::new(0),
        failed: AtomicU64::new(0),
        bench: bench.clone(),
        workload,
    });
    let mut senders = JoinSet::new();
    for turn in 0..in_flight as u64 {
        senders.spawn(greedy.clone().keep_sending(turn));
    }
    sleep(bench.step).await;
    let per_second = |count: &AtomicU64| count.load(Relaxed) as f64 / bench.step.as_secs_f64();
    GreedyRates { served: per_second(&greedy.served), failed: per_second(&greedy.failed) }
}

impl Greedy {
    async fn keep_sending(self: Arc<Self>, turn: u64) {
        loop {
            let number = self.next_number.fetch_add(1, Relaxed);
            let outcome = self.bench.target.fail_over(turn, |node| self.send(node.clone(), number)).await;
            if outcome.is_ok() { &self.served } else { &self.failed }.fetch_add(1, Relaxed);
        }
    }

    async fn send(&self, node: Client, number: u64) -> Result<(), Failure> {
        let node = node.with_user(USER);
        let Bench { target, corpus, .. } = &*self.bench;
        let search = async |search| node.search(&target.collection, &search, &SearchOptions::default()).await;
        let write = async |write| node.write(&target.collection, write, None).await;
        match self.workload {
            GreedyWorkload::DeepSearches => {
                let mix = Mix {
                    kinds: vec![(Kind::Vector, 1)],
                    depths: vec![(10_000, 1)],
                    in_one_matter_percent: 0,
                };
                search(corpus.search(&mix, number).1).await.map(drop)
            }
            GreedyWorkload::WildcardCounts => search(wildcard_count(number)).await.map(drop),
            GreedyWorkload::SmallWrites => {
                write(&Write::new(vec![Change::Upsert(corpus.revision(number))])).await.map(drop)
            }
            GreedyWorkload::BulkLoad => {
                write(&self.bulk_writes[number as usize % self.bulk_writes.len()]).await.map(drop)
            }
        }
    }
}

fn wildcard_count(number: u64) -> Search {
    const LETTERS: &[u8] = b"bdfgklmnprst";
    let mut rng = SeededRng::new(&[number]);
    let mut letter = || char::from(LETTERS[rng.below(LETTERS.len() as u64) as usize]);
    let expression = Match::parse(&format!("{}* W/9 {}*", letter(), letter())).expect("it is well formed");
    Search { filter: Some(Filter::Match(expression)), count: true, ..Search::top(10, Ranking::Listing) }
}

impl std::str::FromStr for GreedyWorkload {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        match name {
            "deep" => Ok(Self::DeepSearches),
            "wildcards" => Ok(Self::WildcardCounts),
            "writes" => Ok(Self::SmallWrites),
            "bulk" => Ok(Self::BulkLoad),
            _ => Err("expected deep, wildcards, writes or bulk"),
        }
    }
}
