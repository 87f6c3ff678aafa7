//! The start and the end of a process: its log, what a panic does, signals and the exit code.

use std::io::{self, IsTerminal};
use std::process::ExitCode;

use anyhow::Result;
use tideline_client::Failure;
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

const DEFAULT_LOG_LEVELS: &str = "info,openraft=off";
const HOW_TO_REACH: &str =
    "Name a running node with --url or TIDELINE_URL, and for HTTPS its authority with --ca or TIDELINE_CA.";

/// The outcome of a check that found nothing wrong, but had to leave something open. The text says what.
#[derive(Debug)]
pub enum Qualified {
    /// It holds only on a condition.
    OnlyIf(String),
    /// It covers only a part of the whole.
    InPart(String),
}

impl Qualified {
    /// A failure has 1, and a mistake in the command line has 2.
    fn exit_code(&self) -> u8 {
        match self {
            Self::OnlyIf(_) => 3,
            Self::InPart(_) => 4,
        }
    }
}

impl std::fmt::Display for Qualified {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (Self::OnlyIf(text) | Self::InPart(text)) = self;
        f.write_str(text)
    }
}

impl std::error::Error for Qualified {}

#[derive(clap::Args)]
pub struct LogArguments {
    /// How to write the log. TIDELINE_LOG sets its level, such as `debug`
    #[arg(long, global = true, env = "TIDELINE_LOG_FORMAT", default_value = "text")]
    log_format: LogFormat,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

/// Sets up what is global to the process. Call it once, before anything else.
pub fn prepare_process(arguments: LogArguments) {
    abort_on_panic();
    _ = tideline_transport::tls::cryptography().install_default();
    tideline_launcher::raise_open_file_limit();
    let levels = EnvFilter::try_from_env("TIDELINE_LOG").unwrap_or_else(|_| DEFAULT_LOG_LEVELS.into());
    // By default the logger reports a line that it can't write with `eprintln!`. On a full disk that
    // fails too and panics, which would end the node.
    let log = tracing_subscriber::fmt().log_internal_errors(false);
    let log = log.with_env_filter(levels).with_writer(io::stderr);
    match arguments.log_format {
        LogFormat::Text => log.with_ansi(io::stderr().is_terminal()).init(),
        LogFormat::Json => log.json().flatten_event(true).with_span_list(false).init(),
    }
}

/// A panic is a broken invariant. The cluster is built to outlive a dead node, but not one that
/// goes on answering with one of its tasks gone.
fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
}

/// Catches SIGINT, SIGTERM and SIGHUP from this call on. The future ends at the first of them.
pub fn stop_signal() -> Result<impl Future<Output = ()> + Send + 'static> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut hangup = dies_of_a_hangup().then(|| signal(SignalKind::hangup())).transpose()?;
    Ok(async move {
        tokio::select! {
            Some(()) = async { hangup.as_mut()?.recv().await } => {}
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Under `nohup` the signal is ignored, and catching it would undo that.
fn dies_of_a_hangup() -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let ignored =
        status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok());
    ignored.is_some_and(|signals| signals & 1 == 0)
}

/// Once the terminal has closed, `eprintln!` would abort, and a core dump may hold documents.
fn report(line: impl std::fmt::Display) {
    io::Write::write_fmt(&mut io::stderr(), format_args!("{line}\n")).ok();
}

/// Prints the error of a command, if there is one, and returns the code to exit with.
pub fn exit_code(outcome: Result<()>) -> ExitCode {
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if error.is::<Qualified>() => {
            report(&error);
            ExitCode::from(error.downcast_ref().map_or(1, Qualified::exit_code))
        }
        // The reader of the output has seen enough, as `head` does, so there is nothing to report.
        Err(error) if error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::BrokenPipe) => {
            ExitCode::FAILURE
        }
        Err(error) => {
            report(format_args!("error: {error:#}"));
            if let Some(Failure::NotSent(_)) = error.downcast_ref() {
                report(HOW_TO_REACH);
            }
            ExitCode::FAILURE
        }
    }
}
