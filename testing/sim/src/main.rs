use std::process::ExitCode;

use clap::Parser;
use rayon::prelude::*;
use tideline_sim::Scenario;

/// Simulates a cluster under faults, once for each seed, on all cores.
#[derive(Parser)]
struct Arguments {
    first_seed: u64,
    #[arg(default_value_t = 1)]
    seeds: u64,
    /// What happens besides the ordinary faults.
    #[arg(long, value_enum, default_value_t = Scenario::Ordinary)]
    scenario: Scenario,
    /// What to log, such as `warn` for the faults or `info,tideline_consensus=debug`.
    #[arg(long)]
    log: Option<String>,
}

fn main() -> ExitCode {
    let Arguments { first_seed, seeds, scenario, log } = Arguments::parse();
    if let Some(filter) = log {
        tracing_subscriber::fmt().with_env_filter(filter).without_time().with_ansi(false).init();
    }
    let run = |seed| tideline_sim::run(seed, scenario).inspect_err(|failure| println!("{failure}")).ok();
    let passed: Vec<_> = (first_seed..first_seed + seeds).into_par_iter().filter_map(run).collect();
    let total = |of: fn(&tideline_sim::Summary) -> u64| passed.iter().map(of).sum::<u64>();
    println!(
        "{} of {seeds} seeds passed: {} faults, {} writes, {} searches served, {} requests refused, {} collections split",
        passed.len(),
        total(|run| run.faults),
        total(|run| run.writes),
        total(|run| run.served),
        total(|run| run.refused),
        total(|run| run.split),
    );
    if passed.len() as u64 == seeds { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
