//! The program that tests a cluster from outside: a load generator and a fault injector.
//! Users usually reach it as `tideline bench` and `tideline chaos`, which hand over to it.

mod bench;
mod chaos;

use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};
use tideline_cli::{LogArguments, exit_code, prepare_process};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Measures a Tideline cluster, and checks its promises while nodes fail.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    log: LogArguments,
}

#[derive(Subcommand)]
enum Command {
    /// Measure searches a second per core, and check the answers
    Bench(Box<bench::Arguments>),
    /// Check the promises while nodes fail
    #[command(subcommand)]
    Chaos(chaos::Command),
}

fn main() -> ExitCode {
    let Arguments { command, log } = Arguments::parse();
    prepare_process(log);
    exit_code(run(command))
}

fn run(command: Command) -> Result<()> {
    let runtime = tokio::runtime::Runtime::new()?;
    let outcome = match command {
        Command::Bench(arguments) => runtime.block_on(bench::run(*arguments)),
        Command::Chaos(command) => runtime.block_on(chaos::run(command)),
    };
    // After Ctrl-C, don't wait for blocking work such as a check against the reference.
    runtime.shutdown_background();
    outcome
}
