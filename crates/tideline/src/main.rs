//! The command line. Each subcommand has a module; `docs/commands.md` describes them.

mod bench;
mod chaos;
mod cluster;
mod demo;
mod door;
mod key;
mod node;
mod process;
mod serve;
mod tuning;
mod via;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

use crate::process::{LogFormat, block_on};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A sharded search engine for vectors and keywords whose every answer is exact.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// How to write the log. TIDELINE_LOG sets its level, such as `debug`
    #[arg(long, global = true, env = "TIDELINE_LOG_FORMAT", default_value = "text")]
    log_format: LogFormat,
}

#[derive(Subcommand)]
enum Command {
    /// Start a local cluster with a sample case, and show that its answers are exact
    Demo(demo::Arguments),
    /// Run everything in one process
    Serve(serve::Arguments),
    /// Run one node of a cluster
    Node(node::Arguments),
    /// Start, set up, change or inspect a cluster
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Make, list and revoke API keys
    #[command(subcommand)]
    Key(key::Command),
    /// Measure searches a second per core, and check the answers
    Bench(Box<bench::Arguments>),
    /// Check the promises while nodes fail
    #[command(subcommand)]
    Chaos(chaos::Command),
}

fn main() -> ExitCode {
    let Arguments { command, log_format } = Arguments::parse();
    process::prepare(log_format);
    let outcome = match command {
        Command::Demo(arguments) => block_on(None, demo::run(arguments)),
        Command::Serve(arguments) => serve::run(arguments),
        Command::Node(arguments) => node::run(arguments),
        Command::Cluster(command) => block_on(None, cluster::run(command)),
        Command::Key(command) => block_on(None, key::run(command)),
        Command::Bench(arguments) => block_on(None, bench::run(*arguments)),
        Command::Chaos(command) => block_on(None, chaos::run(command)),
    };
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
