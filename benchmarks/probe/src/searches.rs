//! A closed loop of searches through the HTTP API.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::json;
use tideline_client::{Client, SearchOptions};
use tideline_corpus::{Corpus, Kind, Mix};
use tideline_model::{Filter, Ranking, Search, Value};
use tokio::task::JoinSet;

use crate::COLLECTION;
use crate::corpus::read_vectors;

#[derive(clap::Args)]
pub struct Arguments {
    url: String,
    /// Without it, the default mix of `tideline bench`, with its own k and filters
    #[arg(long)]
    kind: Option<Kind>,
    #[arg(long, default_value_t = 10)]
    k: u32,
    /// Passes 1% of the documents
    #[arg(long)]
    filter: Option<Narrowing>,
    /// A file of raw f32, whose vectors are searched for in turn in place of the corpus's queries
    #[arg(long)]
    queries: Option<PathBuf>,
    #[arg(long, default_value_t = 1)]
    at_once: usize,
    #[arg(long, default_value_t = 3.0)]
    seconds: f64,
    /// The number of the first search. Every search is another
    #[arg(long, default_value_t = 0)]
    first: u64,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Narrowing {
    /// By `cluster_by`
    Matter,
    Dates,
}

pub async fn keep_busy(corpus: Corpus, arguments: Arguments) -> Result<serde_json::Value> {
    let client = Client::new(&arguments.url)?;
    let (at_once, time) = (arguments.at_once, Duration::from_secs_f64(arguments.seconds));
    let queries = arguments.queries.as_ref().map(|path| read_vectors(&corpus, path)).transpose()?;
    let shared = Arc::new((AtomicU64::new(arguments.first), corpus, arguments, client, queries));
    let (start, mut users) = (Instant::now(), JoinSet::new());
    for shared in std::iter::repeat_n(shared, at_once) {
        users.spawn(async move {
            let (next, corpus, arguments, client, queries) = &*shared;
            let options = SearchOptions { timeout: Some(Duration::from_secs(60)), ..Default::default() };
            let mut latencies = Vec::new();
            while start.elapsed() < time {
                let number = next.fetch_add(1, Ordering::Relaxed);
                let mut search = draw(corpus, arguments, number);
                if let Some(queries) = queries {
                    search.query = Ranking::Vector(queries[number as usize % queries.len()].clone()).into();
                }
                let sent = Instant::now();
                client.search(COLLECTION, &search, &options).await?;
                latencies.push(sent.elapsed().as_secs_f64() * 1e3);
            }
            anyhow::Ok(latencies)
        });
    }
    let mut latencies = users.join_all().await.into_iter().collect::<Result<Vec<_>>>()?.concat();
    let (seconds, searches) = (start.elapsed().as_secs_f64(), latencies.len());
    ensure!(searches > 0, "no search was sent");
    latencies.sort_by(f64::total_cmp);
    let (p50, p99) = (latencies[searches / 2], latencies[searches * 99 / 100]);
    Ok(json!({ "searches": searches, "seconds": seconds, "p50_ms": p50, "p99_ms": p99 }))
}

fn draw(corpus: &Corpus, arguments: &Arguments, number: u64) -> Search {
    let Some(kind) = arguments.kind else { return corpus.search(&Mix::default(), number).1 };
    let mix = Mix { kinds: vec![(kind, 1)], depths: vec![(arguments.k, 1)], in_one_matter_percent: 0 };
    let filter = arguments.filter.map(|narrowing| match narrowing {
        // Matters are of many sizes, and these three hold 1% each.
        Narrowing::Matter => {
            let values = vec![Value::Keyword(format!("m{:03}", 17 + number % 3))];
            Filter::In { attribute: "matter".into(), values: values.into() }
        }
        // 37 days of the corpus's ten years.
        Narrowing::Dates => {
            let min = 14_610 + (number % 98 * 37) as i64;
            Filter::Range { attribute: "date".into(), min, max: min + 36 }
        }
    });
    Search { filter, ..corpus.search(&mix, number).1 }
}
