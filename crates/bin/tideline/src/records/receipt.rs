//! The commands that work with receipts: `rerun`, `verify` and `signers`.

use std::io::{Write, stdout};
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tideline_api::SignerList;
use tideline_archive::Archive;
use tideline_cli::Qualified;
use tideline_client::Client;
use tideline_verify::{SavedAnswer, Verdict};

use crate::connection::ConnectionArguments;
use crate::table::print_json;

/// A rerun gets as long as the commands give a report, which is the slowest request that has a receipt.
const RERUN_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(clap::Args)]
pub struct Rerun {
    /// A file with one or more receipts in JSON, or with the whole replies that held them
    receipt: PathBuf,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
pub struct Verify {
    /// A file with one or more receipts in JSON, or with the whole replies that held them
    receipt: PathBuf,
    /// The archive: a folder, or s3://bucket/prefix
    #[arg(long)]
    archive: String,
    /// Trust only the signing keys in this file, which holds the output of `tideline signers`.
    /// Without it, the best verdict is VERIFIED ONLY IF, whose exit code is 3
    #[arg(long)]
    signers: Option<PathBuf>,
    /// How many changes to keep in memory, at up to 64 bytes each. The others wait in a temporary file
    #[arg(long, default_value = "30000000")]
    ids_in_memory: NonZero<u64>,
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
        let rerun = async {
            let receipt = &receipt?.receipt;
            let send = |node: Client| async move {
                // This has the short timeout, so that a paused node is passed over.
                node.live().await?;
                node.with_timeout(RERUN_TIMEOUT).rerun_any(receipt).await
            };
            Ok(nodes.with_retries(send).await?)
        };
        if let Some(reply) = failures.note(place, rerun.await) {
            print_json(&reply)?;
            let same = if reply.receipt().kind.is_none() { "documents, order and scores" } else { "figures" };
            eprintln!("The same {same} as at {}", reply.receipt().asked_at);
        }
    }
    failures.into_result()
}

/// Verifies each receipt in the file, and carries on after one that fails.
pub async fn verify(Verify { receipt, archive, signers, ids_in_memory }: Verify) -> Result<()> {
    let archive = Archive::open(&archive)?;
    let trusted = signers.as_deref().map(read_keys).transpose()?;
    let mut answers = Vec::new();
    let read = read_receipts(&receipt).context("NOT VERIFIED")?;
    let read = Vec::from_iter(read.into_iter().map(|answer| answer.map(|answer| answers.push(answer))));
    let mut found =
        tideline_archive::verify(answers, &archive, trusted.as_ref(), ids_in_memory).await.into_iter();
    let verdict = |read: Result<()>| read.and_then(|()| found.next().expect("each answer has a verdict"));
    let verdicts = Vec::from_iter(read.into_iter().map(verdict));
    print_verdicts(&verdicts)?;
    let condition = verdicts.iter().flatten().find_map(Verdict::condition);
    let mut failures = Failures::among(verdicts.len());
    for (place, verdict) in (1..).zip(verdicts) {
        failures.note(place, verdict);
    }
    failures.into_result().context("NOT VERIFIED")?;
    condition.map_or(Ok(()), |condition| Err(Qualified(format!("VERIFIED ONLY IF {condition}")).into()))
}

/// Prints the verdicts of one file. Unless all are unconditional, the first line tells of the worst.
fn print_verdicts(verdicts: &[Result<Verdict>]) -> Result<()> {
    let mut out = stdout().lock();
    if let [verdict] = verdicts {
        return Ok(verdict.iter().try_for_each(|verdict| writeln!(out, "{verdict}"))?);
    }
    let count = verdicts.len();
    let conditions: Vec<_> = verdicts.iter().flatten().filter_map(Verdict::condition).collect();
    match (verdicts.iter().filter(|verdict| verdict.is_err()).count(), &conditions[..]) {
        (0, []) => {}
        (0, [first, ..]) => {
            writeln!(out, "VERIFIED ONLY IF {first} Of {count} receipts, {} are open.\n", conditions.len())?
        }
        (failed, _) => writeln!(out, "NOT VERIFIED: {failed} of {count} receipts failed.\n")?,
    }
    for (place, verdict) in (1..).zip(verdicts) {
        writeln!(out, "Receipt {place} of {count}")?;
        match verdict {
            Ok(verdict) => writeln!(out, "{verdict}")?,
            Err(error) => writeln!(out, "NOT VERIFIED: {error:#}\n")?,
        }
    }
    Ok(())
}

/// The errors of the receipts in one file, each with the receipt's position in the file.
struct Failures {
    receipts: usize,
    errors: Vec<(usize, anyhow::Error)>,
}

impl Failures {
    fn among(receipts: usize) -> Self {
        Self { receipts, errors: Vec::new() }
    }

    fn note<T>(&mut self, place: usize, outcome: Result<T>) -> Option<T> {
        outcome.map_err(|error| self.errors.push((place, error))).ok()
    }

    fn into_result(mut self) -> Result<()> {
        if self.receipts == 1 || self.errors.is_empty() {
            return self.errors.pop().map_or(Ok(()), |(_, error)| Err(error));
        }
        let lines: Vec<String> =
            self.errors.iter().map(|(place, error)| format!("  receipt {place}: {error:#}")).collect();
        bail!("{} of {} receipts failed\n{}", lines.len(), self.receipts, lines.join("\n"))
    }
}

pub async fn signers(Signers { rotate, connection }: Signers) -> Result<()> {
    let client = connection.client()?;
    if rotate {
        client.rotate_signers().await?;
    }
    let list = client.signers().await?;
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

fn read_keys(path: &Path) -> Result<SignerList> {
    serde_json::from_slice(&read(path)?).context("the list of signers")
}

/// Reads all receipts in a file. One that is malformed gives an error in its position, and reading
/// stops at invalid JSON.
fn read_receipts(path: &Path) -> Result<Vec<Result<SavedAnswer>>> {
    let json = read(path)?;
    let receipts = SavedAnswer::read_all(&json);
    let receipts: Vec<_> = receipts.map(|it| it.with_context(|| path.display().to_string())).collect();
    ensure!(!receipts.is_empty(), "{} holds no receipt", path.display());
    Ok(receipts)
}

fn read(path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("can't read {}", path.display()))
}
