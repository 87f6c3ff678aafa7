//! `tideline import`. It reads its files twice: first to check all records, and then to send them.
//!
//! The node skips a record whose id it has or had. So an import can be interrupted, repeated or run twice at once,
//! and changes no document unless it is told to. See journal/import-only-inserts.md.

mod copies;
mod deleted;
mod edits;
mod families;
mod history;
mod input;
mod mail;
mod older_mail;
mod open_family;
mod progress;
mod purged;
mod records;
mod rejects;
mod renamed;
pub mod salvage;
mod schema;
mod send;
mod standing;
mod strangers;
mod survey;
mod totals;

use std::io::Write as _;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, bail};
use tideline_api::{LoadRequest, Removal};
use tideline_model::{Digest, names_custodian};

use self::history::History;
use self::input::Input;
use self::mail::MailCheck;
use self::progress::{Job, Progress};
use self::records::Records;
use self::rejects::Rejects;
use self::send::Sender;
use self::survey::Survey;
use self::totals::Totals;
use super::Remote;
use crate::connection::ConnectionArguments;
use crate::table::print_json;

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
    // See journal/bugs/import-and-export/bug-b2-custodians-merged.md.
    /// The collection has some of this very mail, and not another custodian's copies. Add only what
    /// it lacks
    #[arg(long)]
    repeat: bool,
    // Gains: mail can be added that the collection can't be shown to lack; there is nothing to measure. Off because it
    // may be deleted mail, or a copy without its tags. Give it once you have checked the messages that a refusal
    // names. See journal/mail-depends-on-itself.md.
    /// The messages that the collection may have or have had under another id, as an error says, are new
    #[arg(long)]
    new_mail: bool,
    // Gains: mail can be added after a purge whose ids don't say what it was of; there is nothing to measure. Off because it
    // may be that very mail. Give it once you have checked the messages that a refusal names. See
    // journal/mail-depends-on-itself.md.
    /// Also add the messages that may have been purged, as an error says. Those that surely were stay out
    #[arg(long)]
    bring_back_untraceable: bool,
    // Gains: corrected records can be loaded; there is nothing to measure. Off because a repeated import would undo
    // what reviewers have changed in the input's columns. Give it if the input is newer than the collection. See
    // journal/import-only-inserts.md.
    /// Write records over documents that differ from them. Attributes that the input has no column for are kept
    #[arg(long)]
    replace: bool,
    // Gains: an overlay of coding can be loaded; there is nothing to measure. Off because a vendor's cell would undo a
    // reviewer's mark. Give it if the column is newer than the marks. See journal/loads.md.
    /// With --replace: attributes in which a new value may undo a reviewer's patch, with commas between them.
    /// `text` lets it undo a later version, such as a redaction
    #[arg(long = "override", requires = "replace", value_delimiter = ',', value_name = "ATTRIBUTES")]
    overrides: Vec<String>,
    // Gains: documents that were loaded into the wrong matter can be corrected; there is nothing to measure. Off because
    // matters reuse control numbers, and one would lose its documents and notes to the other. See journal/loads.md.
    /// With --replace: a record may change its id's document in any scope, and move it to its own, with all its tags and notes
    #[arg(long = "move", requires = "replace")]
    moves: bool,
    // Gains: documents get passages, or vectors after a change to the model's settings. Off because it calls the
    // model for every record. Give it once after such a change. See journal/splitting-at-import.md.
    /// With --replace: have the model embed the documents again, even if their text is the same
    #[arg(long, requires = "replace", conflicts_with = "no_embed")]
    reembed: bool,
    // Gains: a collection can go on after its endpoint's model has changed; there is nothing to measure. Off because all
    // documents must then be embedded anew. Give it once after such a change. See journal/a-changed-model.md.
    /// With --reembed: make the endpoint's present model the collection's. Searches by meaning are refused until all
    /// documents have been embedded anew
    #[arg(long, requires = "reembed")]
    new_model: bool,
    // Gains: a text that the model refuses can still be searched by its words; there is nothing to measure. Off
    // because no search by meaning finds it then. Give it for such texts. See journal/splitting-at-import.md.
    /// Ask the collection's model for no vectors
    #[arg(long)]
    no_embed: bool,
    // Gains: removed documents can be loaded again; there is nothing to measure. Off because a repeated import
    // would undo a clawback. Give it only if the removal was a mistake, or an error asks for it. See
    // journal/bugs/import-and-export/bug-b-repeat-brings-mail-back.md.
    /// Also add the documents that were `deleted` or `purged` from the collection
    #[arg(long, value_name = "HOW", value_delimiter = ',', value_parser = removal)]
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

/// Turns a panic of the Parquet library into the refusal of the file that caused it. Any other panic is left as it is.
fn refuse_undecodable_parquet() {
    let otherwise = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        let Some(path) = tideline_files::parquet_being_decoded() else { return otherwise(panic) };
        let cause = panic.payload_as_str().unwrap_or("no cause is given");
        let error =
            anyhow::anyhow!("{}: it can't be decoded, and is probably damaged: {cause}", path.display());
        tideline_cli::exit_code(Err(error));
        std::process::exit(1);
    }));
}

pub async fn run(arguments: Arguments) -> Result<()> {
    refuse_undecodable_parquet();
    if let Some(path) = &arguments.rejects {
        rejects::check_path(
            path,
            arguments.input.files.iter().chain(&arguments.input.vectors),
            arguments.check,
        )?;
    }
    let plan = schema::plan(&arguments).await?;
    let (sources, options) = (plan.sources.clone(), arguments.input.options());
    let rejects = arguments.rejects.as_ref().map(|path| Rejects::create(path, arguments.check));
    let mut totals = Totals::new(rejects.transpose()?);
    let existing = Remote::find(&arguments.connection, &arguments.collection).await?;
    let mail_check = |remote| {
        MailCheck::new(
            remote,
            &options.fields,
            arguments.bring_back.clone(),
            arguments.new_mail,
            arguments.bring_back_untraceable,
        )
    };
    let mut mail = existing.as_ref().filter(|_| !arguments.check).map(mail_check);
    let records = Records::new(&sources, &options, &plan.schema, "checked");
    let mut survey =
        Survey::take(records, &sources, &arguments, existing.as_ref(), mail.as_mut(), &mut totals).await?;
    if arguments.check {
        return print_summary(&arguments, &totals);
    }

    let remote = plan.carry_out(&arguments).await?;
    let collection = remote.describe().await?;
    let remote = Arc::new(Remote { nodes: remote.nodes.keeping_to(collection.uid.as_deref()), ..remote });
    let job = Job::new(collection.uid.clone(), arguments.input_digest(&survey)?);
    let history = History::open(remote.clone(), collection.snapshot).await;
    let mut progress = Progress::open(arguments.progress_path(), job, history.as_ref()).await?;
    if let Some(mail) = mail.filter(|_| !progress.is_resumed && !arguments.expects_known_mail()) {
        mail.refuse_known()?;
    }
    if progress.offset() > 0 {
        eprintln!("Resuming after record {}", progress.offset());
    }
    progress.save()?;
    totals.snapshot = Some(collection.snapshot);
    let batch_size = arguments.batch_size as usize;
    let mut template = arguments.template();
    template.bring_back.extend(arguments.bring_back_untraceable.then_some(Removal::Untraceable));
    let sender = Sender::new(remote.clone(), history, template, batch_size, &mut totals, &mut progress);
    survey.families.finish(collection.last_purge.0 > 0);
    let read = || Records::new(&sources, &options, &remote.schema, "sent");
    let outcome = sender.send_all(read, &mut survey).await;
    outcome.inspect_err(|_| {
        eprintln!("{} records are in. The same command goes on from there.", progress.offset())
    })?;
    // A gateway may have dropped the header by which each batch names its collection.
    let is_same = remote.describe().await?.uid == collection.uid;
    anyhow::ensure!(is_same, "{} has been dropped and made again during the import", remote.name);
    print_summary(&arguments, &totals)?;
    progress.finish()?;
    totals.check_success()
}

fn print_summary(arguments: &Arguments, totals: &Totals) -> Result<()> {
    let mut output = std::io::stdout();
    match arguments.json {
        true => print_json(&totals.to_json())?,
        false => writeln!(output, "{}", totals.describe())?,
    }
    Ok(output.flush()?)
}

fn removal(argument: &str) -> Result<Removal> {
    match argument {
        "deleted" => Ok(Removal::Deleted),
        "purged" => Ok(Removal::Purged),
        _ => bail!("it is `deleted` or `purged`"),
    }
}

impl Arguments {
    fn template(&self) -> LoadRequest {
        LoadRequest {
            replace: self.replace,
            overrides: self.overrides.clone(),
            moves: self.moves,
            bring_back: self.bring_back.clone(),
            embed: self.no_embed.then_some(false),
            reembed: self.reembed,
            new_model: self.new_model,
            ..Default::default()
        }
    }

    /// Whether a message that the collection has or had is the very same copy, and not another custodian's.
    fn expects_known_mail(&self) -> bool {
        let has_custodian = self.input.set.iter().any(|(name, _)| names_custodian(name));
        has_custodian || self.repeat || self.replace || !self.bring_back.is_empty()
    }

    fn input_digest(&self, survey: &Survey) -> Result<Digest> {
        let paths: Vec<_> = self.input.files.iter().filter_map(|path| path.canonicalize().ok()).collect();
        let flags = serde_json::to_vec(&self.template())?;
        let paths = paths.iter().map(|path| path.as_os_str().as_encoded_bytes());
        Ok(Digest::of_fields(paths.chain([&flags[..], &survey.digest.0])))
    }

    /// The progress file is not put beside the input, because evidence is often mounted read-only.
    fn progress_path(&self) -> PathBuf {
        let first = self.input.files[0].file_name().unwrap_or_default().display();
        self.progress.clone().unwrap_or_else(|| format!("{first}.{}.progress", self.collection).into())
    }
}
