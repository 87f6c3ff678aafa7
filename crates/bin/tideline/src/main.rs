//! The command line. Each subcommand has a module; `docs/reference/commands.md` describes them.

mod bench;
mod chaos;
mod cluster;
mod custody;
mod data;
mod demo;
mod door;
mod key;
mod models;
mod node;
mod process;
mod serve;
mod table;
mod tuning;
mod via;

use std::io::{self, Write};
use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};
use tideline_client::Failure;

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
    #[command(flatten)]
    Data(Box<data::Command>),
    /// Show nodes, shards, and replicas that don't serve
    Status(cluster::status::Arguments),
    /// Start, set up, change or inspect a cluster
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Make, list and revoke API keys
    #[command(subcommand)]
    Key(key::Command),
    #[command(flatten)]
    Custody(custody::Command),
    /// Measure searches a second per core, and check the answers
    Bench(Box<bench::Arguments>),
    /// Check the promises while nodes fail
    #[command(subcommand)]
    Chaos(chaos::Command),
    /// Print a script that completes these commands in your shell
    Completions { shell: clap_complete::Shell },
}

fn main() -> ExitCode {
    let Arguments { command, log_format } = Arguments::parse();
    process::prepare(log_format);
    let outcome = match command {
        Command::Demo(arguments) => block_on(None, demo::run(arguments)),
        Command::Serve(arguments) => serve::run(arguments),
        Command::Node(arguments) => node::run(arguments),
        Command::Data(command) => block_on(None, data::run(*command)),
        Command::Status(arguments) => block_on(None, cluster::status::run(arguments)),
        Command::Cluster(command) => block_on(None, cluster::run(command)),
        Command::Key(command) => block_on(None, key::run(command)),
        Command::Custody(command) => block_on(None, custody::run(command)),
        Command::Bench(arguments) => block_on(None, bench::run(*arguments)),
        Command::Chaos(command) => block_on(None, chaos::run(command)),
        Command::Completions { shell } => print_completions(shell),
    };
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        // The reader of the output has seen enough, as `head` does.
        Err(error) if error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::BrokenPipe) => {
            ExitCode::FAILURE
        }
        Err(error) => {
            eprintln!("error: {error:#}");
            if let Some(Failure::NotSent(_)) = error.downcast_ref() {
                eprintln!("{}", via::HOW_TO_REACH);
            }
            ExitCode::FAILURE
        }
    }
}

fn print_completions(shell: clap_complete::Shell) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Arguments::command(), "tideline", &mut script);
    Ok(io::stdout().write_all(&script)?)
}
