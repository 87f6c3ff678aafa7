//! `tideline import`. It reads files into batches, keeps a few writes in flight, and saves its
//! progress so that it can resume.

mod batches;
mod embed;
mod input;
mod known_mail;
mod lock;
mod progress;
mod rejects;
mod removed_mail;
pub mod salvage;
mod schema;
mod totals;
mod unsettled;
mod witness;
mod written;

use std::collections::{BTreeSet, VecDeque};
use std::io::Write as _;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use serde_json::json;
use tideline_api::SearchRequest;
use tideline_files::Source;
use tideline_model::{Digest, DocId, Snapshot};
use tokio::task::JoinHandle;

use self::batches::{Batches, ImportBatch, ImportPosition, write_of};
use self::embed::embed_and_write;
use self::input::Input;
use self::known_mail::KnownMail;
use self::lock::ProgressLock;
use self::progress::ProgressFile;
use self::rejects::Rejects;
use self::removed_mail::Removal;
use self::totals::Totals;
use self::written::Written;
use super::Remote;
use crate::connection::ConnectionArguments;
use crate::table::print_json;

const WRITES_IN_FLIGHT: usize = 4;
const LOOKUPS_AT_ONCE: usize = 16;

#[derive(clap::Args)]
pub struct Arguments {
    /// The collection's name
    collection: String,
    /// Create the collection to fit the files, or add the attributes that it lacks
    #[arg(long, conflicts_with = "check")]
    create: bool,
    /// With --create, the attribute that most searches will filter on, such as the matter
    #[arg(long, value_name = "ATTRIBUTE", requires = "create")]
    cluster_by: Option<String>,
    /// With --create, the embedding model of a new collection. It embeds each document that has no vector
    #[arg(long, value_name = "NAME", requires = "create")]
    model: Option<String>,
    /// Write bad records to this JSONL file, each with the reason, and continue
    #[arg(long, value_name = "FILE")]
    rejects: Option<PathBuf>,
    // Gains: a mailbox can be imported again; there is nothing to measure. Off because another custodian's
    // copies would be taken for mail that is there, and left out. Turn it on for the same custodian's mail.
    // See journal/bug-b2-custodians-merged.md.
    /// The collection has some of this very mail, and not another custodian's copies. Add only what
    /// it lacks
    #[arg(long)]
    repeat: bool,
    // Gains: removed mail can be loaded again; there is nothing to measure. Off because a repeated import
    // would undo a clawback. Give it only if the removal was a mistake, or an error asks for it. See
    // journal/bug-b-repeat-brings-mail-back.md.
    /// When mail is imported again, also add what has been removed from the collection in this way
    #[arg(long, value_name = "HOW", value_delimiter = ',')]
    bring_back: Vec<Removal>,
    #[command(flatten)]
    input: Input,
    /// The most documents in one write
    #[arg(long, value_name = "N", default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    batch_size: u32,
    /// The file in which to save progress [default: FILE.COLLECTION.progress in the current folder]
    #[arg(long, value_name = "FILE")]
    progress: Option<PathBuf>,
    /// Only check that every record fits the collection
    #[arg(long)]
    check: bool,
    /// Print the summary as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    if let Some(path) = &arguments.rejects {
        rejects::check_path(
            path,
            arguments.input.files.iter().chain(&arguments.input.vectors),
            arguments.check,
        )?;
    }
    let _lock = (!arguments.check).then(|| ProgressLock::take(&arguments.progress_path())).transpose()?;
    let remote = Arc::new(schema::open_or_create(&arguments).await?);
    let input = arguments.input_digest();
    let mut progress = ProgressFile::open(arguments.progress_path(), input)?;
    let mut known_mail = known_mail::check(&arguments, &remote, progress.continues(input)).await?;
    let mut batches = arguments.batches(&remote)?;
    if arguments.check {
        while batches.next()?.is_some() {}
        return print_summary(&arguments, &batches.finish(), 0, None);
    }
    let is_all_mail = arguments.input.sources()?.iter().all(Source::is_mail);
    if !is_all_mail {
        warn_of_replacing(&remote).await;
    }
    progress.skip_done(&remote, &mut batches, known_mail.as_mut()).await?;
    progress.resume(&remote, &mut batches, is_all_mail).await?;
    let skipped = batches.mark().records;
    let mut import = Import { remote, progress, known_mail, in_flight: VecDeque::new() };
    import.send_all(&mut batches).await.inspect_err(|_| import.progress.explain())?;
    // Whoever has seen no summary will run the command again, and without the file that would remove tags.
    print_summary(&arguments, &batches.finish(), skipped, Some(import.progress.latest()))?;
    import.progress.finish()
}

fn print_summary(
    arguments: &Arguments,
    totals: &Totals,
    skipped: u64,
    snapshot: Option<Snapshot>,
) -> Result<()> {
    let mut output = std::io::stdout();
    let snapshot = snapshot.filter(|_| totals.good > 0);
    match snapshot {
        _ if arguments.json => print_json(&json!({
            "records": totals.records(),
            "documents": totals.documents(),
            "replaced": totals.replaced(),
            "rejected": totals.rejected,
            "skipped": skipped,
            "snapshot": snapshot,
        }))?,
        Some(snapshot) => {
            writeln!(output, "Imported {}. Snapshot {snapshot} shows the documents", totals.describe())?
        }
        None => writeln!(output, "Read {}. Nothing was written", totals.describe())?,
    }
    Ok(output.flush()?)
}

/// A key that may not list is warned in any case.
async fn warn_of_replacing(remote: &Remote) {
    let listing = remote.search(&SearchRequest { k: Some(1), ..Default::default() }).await;
    if !listing.is_ok_and(|answer| answer.hits.is_empty()) {
        eprintln!(
            "A record whose id is in {} already replaces that document, and removes its tags",
            remote.name
        );
    }
}

impl Arguments {
    fn batches(&self, remote: &Remote) -> Result<Batches> {
        let rejects = self.rejects.as_ref().map(|path| Rejects::create(path, self.check));
        let totals = Totals::new(rejects.transpose()?);
        Ok(Batches::new(
            self.input.sources()?,
            self.input.options(),
            totals,
            remote.schema.clone(),
            self.batch_size as usize,
        ))
    }

    fn input_digest(&self) -> Digest {
        let paths: Vec<_> = self.input.files.iter().filter_map(|path| path.canonicalize().ok()).collect();
        Digest::of_fields(paths.iter().map(|path| path.as_os_str().as_encoded_bytes()))
    }

    /// The progress file is not put beside the input, because evidence is often mounted read-only.
    fn progress_path(&self) -> PathBuf {
        let first = self.input.files[0].file_name().unwrap_or_default().display();
        self.progress.clone().unwrap_or_else(|| format!("{first}.{}.progress", self.collection).into())
    }
}

struct Import {
    remote: Arc<Remote>,
    progress: ProgressFile,
    /// Present if there is mail among the files.
    known_mail: Option<KnownMail>,
    /// The writes that have not been acknowledged yet, oldest first.
    in_flight: VecDeque<Sent>,
}

struct Sent {
    ids: BTreeSet<DocId>,
    end: ImportPosition,
    written: Written,
    outcome: JoinHandle<tideline_client::Result<Snapshot>>,
}

impl Import {
    /// Sends every batch. Reading the files blocks this thread, which is fine because the writes
    /// run on other threads.
    async fn send_all(&mut self, batches: &mut Batches) -> Result<()> {
        let outcome = loop {
            match batches.next() {
                Ok(Some(mut batch)) => {
                    if let Some(known_mail) = &mut self.known_mail {
                        let totals = &mut batches.totals;
                        let rejected = totals.rejected;
                        batch.records = known_mail.leave_out(&self.remote, batch.records, totals).await?;
                        if totals.rejected > rejected {
                            self.progress.note_mail_set_aside();
                        }
                    }
                    self.send(batch).await?
                }
                end_or_bad_record => break end_or_bad_record.map(drop),
            }
        };
        while !self.in_flight.is_empty() {
            self.settle_oldest().await?;
        }
        outcome
    }

    async fn send(&mut self, batch: ImportBatch) -> Result<()> {
        let ids: BTreeSet<DocId> = batch.records.iter().map(|record| record.document.id.clone()).collect();
        if ids.is_empty() {
            return Ok(());
        }
        // Writes in flight may commit in any order, so no two of them may change the same
        // document.
        while self.in_flight.len() == WRITES_IN_FLIGHT
            || self.in_flight.iter().any(|it| !it.ids.is_disjoint(&ids))
        {
            self.settle_oldest().await?;
        }
        let remote = self.remote.clone();
        let key = self.progress.begin(&batch)?;
        let ImportBatch { records, end, written, .. } = batch;
        let outcome = tokio::spawn(async move { embed_and_write(&remote, write_of(records), &key).await });
        self.in_flight.push_back(Sent { ids, end, written, outcome });
        Ok(())
    }

    async fn settle_oldest(&mut self) -> Result<()> {
        let Sent { mut ids, end, written, outcome } =
            self.in_flight.pop_front().expect("a write is in flight");
        let snapshot =
            outcome.await?.with_context(|| format!("the write that ends at record {}", end.records))?;
        self.progress.note_chain(&self.remote, snapshot).await;
        self.progress.advance(end, written, ids.pop_first().expect("no batch is empty"), snapshot)
    }
}
