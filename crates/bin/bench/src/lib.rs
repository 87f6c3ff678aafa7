//! The load generator behind `tideline bench`. It measures how many searches a second per core a
//! cluster answers correctly with a p99 latency under one second.
//!
//! [`load`] fills a collection, and [`Bench::run`] sends it traffic and prints a report.
//! `docs/guides/bench.md` explains how to read the report.

mod check;
mod cost;
mod day_check;
mod entry_node;
mod fetched;
mod greedy;
mod load;
mod rate;
mod record;
mod report;
mod schedule;
mod target;
mod traffic;
mod workload;
mod writes;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
pub use greedy::GreedyWorkload;
pub use load::{Slice, age, create, load, numbers_in_shard};
pub use rate::RateSearch;
pub use record::{check_records, check_writes};
pub use schedule::{Bursts, arrivals};
pub use target::Target;
use tideline_corpus::Corpus;
pub use workload::Workload;

use crate::traffic::{RateStep, Traffic};

/// A search whose answer comes this long after its scheduled time counts as a miss, just as a
/// refusal does.
const LATENCY_LIMIT: Duration = Duration::from_secs(1);
const MISSES_ALLOWED_PERCENT: usize = 1;

/// The settings of one benchmark run.
pub struct Bench {
    pub target: Target,
    /// The corpus that the collection was loaded with.
    pub corpus: Arc<Corpus>,
    pub workload: Workload,
    /// The searches a second to send. `None` searches for the highest rate that passes.
    pub rate: Option<f64>,
    /// How long each rate is kept up.
    pub step: Duration,
    pub writes_per_second: f64,
    /// How many users the searches are spread over. With 0, they name no user.
    pub users: u64,
    /// Whether a few of the users send most searches.
    pub are_users_uneven: bool,
    pub bursts: Bursts,
    /// Selects the sequence of requests. Machines that share the work must use different streams,
    /// so that their requests differ.
    pub stream: u16,
    /// How many answers to check, in addition to the first of each class. With 0, none is checked.
    pub checks: usize,
    /// A folder in which to save every latency, and the sampled answers for a later check. The day has no use for it.
    pub record: Option<PathBuf>,
    /// How long each class of search runs alone to measure its CPU cost. Zero skips that.
    pub class_time: Duration,
    /// The number of cores that the final rate is divided by. `None` asks the nodes.
    pub cores: Option<f64>,
}

impl Bench {
    /// Runs the benchmark and prints its report, with the main figure last. It fails if an answer
    /// is wrong or if no rate passes.
    pub async fn run(self) -> Result<()> {
        let cores = match self.cores {
            Some(cores) => cores,
            None => self.target.cores().await?,
        };
        report::print_setup(&self, cores).await?;
        let traffic = Traffic::new(self);
        let bench = &traffic.bench;
        let mut step = match bench.rate {
            Some(rate) => traffic.run_step(rate).await.inspect(report::print_step)?,
            None => highest_passing_step(&traffic, cores).await?,
        };
        let cpu_by_class = cost::cpu_by_class(&traffic, &step).await?;
        report::print_classes(&step, &cpu_by_class);
        report::print_summary(&step);
        report::print_phases(&step);
        match (&bench.workload, &bench.record) {
            (Workload::Day(firm), _) => {
                report::print_checked(day_check::check(&traffic, firm, &mut step).await?)
            }
            (Workload::Ranked(_), Some(folder)) => {
                let samples = check::samples(bench, &step).await?;
                record::save(folder, &step, &samples, &traffic.acknowledged_writes())?;
                println!("{} answers are saved, and have yet to be checked with --check", samples.len());
            }
            (Workload::Ranked(_), None) => {
                let samples = check::samples(bench, &step).await?;
                report::print_checked(check::check(bench.corpus.clone(), samples).await?);
            }
        }
        ensure!(step.passed(), "{:.0} searches a second could not be held", step.rate);
        report::print_headline(&step, cores);
        Ok(())
    }

    /// Prints the cluster's rate when each of `clients` waits for one answer before it sends the
    /// next search. No answer is checked.
    pub async fn saturate(self, clients: usize) -> Result<()> {
        let (rate, cpu_seconds) = cost::closed_loop(&Traffic::new(self), clients).await?;
        println!("{rate:.1} searches a second, {} ms of CPU each", report::milliseconds(cpu_seconds));
        Ok(())
    }

    /// Prints the rate that one user gets by keeping `in_flight` requests of one kind going.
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
