//! Measures searches a second per core, with p99 under a second and the answers right.
//!
//! [`load`] fills a collection, [`Bench::run`] offers it traffic and prints a report, and
//! `docs/guides/bench.md` says how to read one.

mod check;
mod cost;
mod greedy;
mod load;
mod rate;
mod record;
mod report;
mod schedule;
mod screen;
mod target;
mod traffic;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
pub use greedy::GreedyWorkload;
pub use load::{load, numbers_in_shard};
pub use record::check_records;
pub use target::Target;
use tideline_corpus::{Corpus, Mix};

use crate::rate::RateSearch;
use crate::traffic::{RateStep, Traffic};

/// An answer that takes this long from its scheduled time is a miss, as a refusal is.
const LATENCY_LIMIT: Duration = Duration::from_secs(1);
const MISSES_ALLOWED_PERCENT: usize = 1;

pub struct Bench {
    pub target: Target,
    /// What the collection was loaded with.
    pub corpus: Arc<Corpus>,
    pub mix: Mix,
    /// Searches a second to hold. `None` finds the highest rate that passes.
    pub rate: Option<f64>,
    /// How long each rate is held.
    pub step: Duration,
    pub writes_per_second: f64,
    /// How many users the searches are spread over. With 0, none is named.
    pub users: u64,
    /// Machines that share the work take different streams, so that their requests differ.
    pub stream: u16,
    /// Answers to check, beside the first of each class. With 0, none is checked.
    pub checks: usize,
    /// Where to save every latency, and the answers to check in place of checking them.
    pub record: Option<PathBuf>,
    /// How long each class runs alone to find its CPU. Zero skips that.
    pub class_time: Duration,
    /// What the headline is divided by. `None` asks the nodes.
    pub cores: Option<f64>,
}

impl Bench {
    /// Prints the report, headline last. Fails if an answer is wrong or if no rate passes.
    pub async fn run(self) -> Result<()> {
        let cores = match self.cores {
            Some(cores) => cores,
            None => self.target.cores().await?,
        };
        report::print_setup(&self, cores).await?;
        let traffic = Traffic::new(self);
        let bench = &traffic.bench;
        let step = match bench.rate {
            Some(rate) => traffic.run_step(rate).await.inspect(report::print_step)?,
            None => highest_passing_step(&traffic, cores).await?,
        };
        let cpu_by_class = cost::cpu_by_class(&traffic, &step).await?;
        report::print_classes(&step, &cpu_by_class);
        report::print_summary(&step);
        report::print_phases(&step);
        let samples = check::samples(bench, &step).await?;
        match &bench.record {
            Some(folder) => {
                record::save(folder, &step, &samples)?;
                println!("{} answers are saved, and have yet to be checked with --check", samples.len());
            }
            None => report::print_checked(check::check(bench.corpus.clone(), samples).await?),
        }
        ensure!(step.passed(), "{:.0} searches a second could not be held", step.rate);
        report::print_headline(&step, cores);
        Ok(())
    }

    /// Prints what the cluster can do when `clients` each wait for their last answer. None is checked.
    pub async fn saturate(self, clients: usize) -> Result<()> {
        let (rate, cpu_seconds) = cost::closed_loop(&Traffic::new(self), clients).await?;
        println!("{rate:.1} searches a second, {} ms of CPU each", report::milliseconds(cpu_seconds));
        Ok(())
    }

    /// Prints what one user gets who keeps `in_flight` requests of one kind going.
    pub async fn run_greedy_user(self, workload: GreedyWorkload, in_flight: usize) {
        let greedy::GreedyRates { served, failed } = greedy::run(Arc::new(self), workload, in_flight).await;
        println!(
            "the greedy user had {served:.1} requests a second served, and {failed:.1} refused or failed"
        );
    }
}

async fn highest_passing_step(traffic: &Arc<Traffic>, cores: f64) -> Result<RateStep> {
    let mut search = RateSearch::around(cost::saturated_rate(traffic, cores).await?);
    let mut best = None;
    while let Some(rate) = search.next_rate() {
        let step = traffic.run_step(rate).await?;
        report::print_step(&step);
        search.record(rate, step.passed());
        if step.passed() {
            best = Some(step);
        }
    }
    best.context("no rate that was tried had a p99 under 1 s")
}
