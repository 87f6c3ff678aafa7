//! The `tideline` program: a node, and the commands that use and operate a cluster. Each subcommand
//! has a module, and `docs/reference/commands.md` describes them.

mod cluster;
mod connection;
mod data;
mod demo;
mod document_history;
mod grant;
mod http;
mod key;
mod migrate;
mod models;
mod node;
mod output_file;
mod process;
mod receipts;
mod records;
mod serve;
mod state_folder;
mod table;
mod tuning;

use std::ffi::OsString;
use std::io::{self, Write};
use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};
use tideline_cli::{LogArguments, exit_code, prepare_process, run_in_lab};
use tideline_runtime::Recycling;

use crate::process::block_on;

#[global_allocator]
static ALLOCATOR: Recycling<mimalloc::MiMalloc> = Recycling::NEW;

/// A sharded search engine for vectors and keywords whose every answer is exact.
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
    /// Start a local cluster with a sample case, and show that its answers are exact
    Demo(demo::Arguments),
    /// Run a single node that needs no configuration
    Serve(serve::Arguments),
    /// Run one node of a cluster
    Node(node::Arguments),
    #[command(flatten)]
    Data(Box<data::Command>),
    /// Show the cluster's nodes and shards, and any replicas that are not serving
    Status(cluster::status::Arguments),
    /// Start, set up, change or inspect a cluster
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Bring the folders of a stopped cluster from before version 4 up to that version
    Migrate(migrate::Arguments),
    /// Create, list and revoke API keys
    #[command(subcommand)]
    Key(key::Command),
    /// Say what the identity provider's groups may do
    #[command(subcommand)]
    Grant(grant::Command),
    /// Show who changed a document, and when
    History(document_history::Arguments),
    #[command(flatten)]
    Records(records::Command),
    /// Measure searches a second per core, and check the answers
    Bench(LabArguments),
    /// Check the promises while nodes fail
    Chaos(LabArguments),
    /// Print a script that completes these commands in your shell
    Completions { shell: clap_complete::Shell },
}

// Anything is accepted here, even `--help`, because `tideline-lab` parses the command line again.
#[derive(clap::Args)]
#[command(disable_help_flag = true)]
struct LabArguments {
    /// Passed on to tideline-lab. Use --help to list them
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    arguments: Vec<OsString>,
}

fn main() -> ExitCode {
    let Arguments { command, log } = Arguments::parse();
    prepare_process(log);
    let outcome = match command {
        Command::Demo(arguments) => block_on(None, demo::run(arguments)),
        Command::Serve(arguments) => serve::run(arguments),
        Command::Node(arguments) => node::run(arguments),
        Command::Data(command) => block_on(None, data::run(*command)),
        Command::Status(arguments) => block_on(None, cluster::status::run(arguments)),
        Command::Cluster(command) => block_on(None, cluster::run(command)),
        Command::Migrate(arguments) => migrate::run(arguments),
        Command::Grant(command) => block_on(None, grant::run(command)),
        Command::History(arguments) => block_on(None, document_history::run(arguments)),
        Command::Key(command) => block_on(None, key::run(command)),
        Command::Records(command) => block_on(None, records::run(command)),
        Command::Bench(_) | Command::Chaos(_) => run_in_lab(),
        Command::Completions { shell } => print_completions(shell),
    };
    exit_code(outcome)
}

fn print_completions(shell: clap_complete::Shell) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Arguments::command(), "tideline", &mut script);
    Ok(io::stdout().write_all(&script)?)
}
