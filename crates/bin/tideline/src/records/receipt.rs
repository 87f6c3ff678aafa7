//! The commands `rerun` and `signers`.

use std::path::PathBuf;

use anyhow::{Result, bail};

use crate::connection::ConnectionArguments;
use crate::receipts::read_receipts;
use crate::table::print_json;

#[derive(clap::Args)]
pub struct Rerun {
    /// A file with one or more receipts in JSON, or with the whole replies that held them
    receipt: PathBuf,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
pub struct Signers {
    /// First replace the keys that are in use. Receipts that they signed stay valid
    #[arg(long)]
    rotate: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn rerun(Rerun { receipt, connection }: Rerun) -> Result<()> {
    let nodes = connection.failover()?;
    let receipts = read_receipts(&receipt)?;
    let mut failures = Failures::among(receipts.len());
    for (place, receipt) in (1..).zip(receipts) {
        let rerun = async { crate::receipts::rerun(&nodes, &receipt?.receipt).await };
        if let Some(reply) = failures.note(place, rerun.await) {
            print_json(&reply)?;
            let same = if reply.receipt().kind.is_none() { "documents, order and scores" } else { "figures" };
            eprintln!("The same {same} as at {}", reply.receipt().asked_at);
        }
    }
    failures.into_result()
}

/// The errors of the receipts in one file, each with the receipt's position in the file.
pub struct Failures {
    receipts: usize,
    errors: Vec<(usize, anyhow::Error)>,
}

impl Failures {
    pub fn among(receipts: usize) -> Self {
        Self { receipts, errors: Vec::new() }
    }

    pub fn note<T>(&mut self, place: usize, outcome: Result<T>) -> Option<T> {
        outcome.map_err(|error| self.errors.push((place, error))).ok()
    }

    pub fn into_result(mut self) -> Result<()> {
        if self.receipts == 1 || self.errors.is_empty() {
            return self.errors.pop().map_or(Ok(()), |(_, error)| Err(error));
        }
        let lines: Vec<String> =
            self.errors.iter().map(|(place, error)| format!("  receipt {place}: {error:#}")).collect();
        bail!("{} of {} receipts failed\n{}", lines.len(), self.receipts, lines.join("\n"))
    }
}

pub async fn signers(Signers { rotate, connection }: Signers) -> Result<()> {
    let nodes = connection.patient_failover()?;
    if rotate {
        nodes.once(|node| async move { node.rotate_signers().await }).await?;
    }
    let list = nodes.with_retries(|node| async move { node.signers().await }).await?;
    if !list.awaited.is_empty() {
        let nodes = list.awaited.join(", ");
        eprintln!("The list lacks the next keys of {nodes}. Take it again once those nodes are up.");
    }
    if list.histories.iter().flatten().any(|history| history.since.0 > 0) {
        eprintln!(
            "The list lacks some old writes, so old backups may not verify with it. Take it again with a key \
             that sees every document, while all shards answer, from a node with memory to spare."
        );
    }
    Ok(print_json(&list)?)
}
