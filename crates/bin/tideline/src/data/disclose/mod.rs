//! `tideline disclose`, which writes a package with one scope's history and some of its receipts. The folder gets
//! its name only once the package has been verified.

mod answers;
mod clearance;
mod exclusions;
mod histories;
mod policy;

use std::collections::BTreeSet;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, RwLock, Weak};

use anyhow::{Context, Result, bail, ensure};
use tempfile::TempDir;
use tideline_api::{FilterBody, Receipt, SearchRequest};
use tideline_archive::{Identities, Recipients};
use tideline_model::objections::Cause;
use tideline_model::scope_chain::sha256;
use tideline_model::{DocId, Schema, Scope};
use tideline_verify::Undecided;
use tideline_verify::package::{self, Histories, MANIFEST, Manifest, Packed, Packer, Revelations};
use tokio::task::block_in_place;

use self::clearance::Clearance;
use self::histories::{SealedScope, SplitEnded};
use self::policy::PolicyArguments;
use super::Remote;
use crate::connection::ConnectionArguments;
use crate::receipts::{ENCRYPTED, read_package_file, read_receipts};

#[derive(clap::Args)]
pub struct Arguments {
    /// Files with receipts in JSON, or with the whole replies that held them. All must be of one scope
    #[arg(required = true)]
    receipts: Vec<PathBuf>,
    /// The folder to write, which must not exist yet
    #[arg(short, long, value_name = "FOLDER")]
    output: PathBuf,
    #[command(flatten)]
    policy: PolicyArguments,
    // Gains: a package whose receipts tell something of withheld documents; there is nothing to measure. Off because
    // only a person can judge that. Turn it on once you have read the list. See journal/scope-chains.md.
    /// Accept what the receipts themselves reveal, which is otherwise listed, and stops the command
    #[arg(long)]
    accept: bool,
    // Gains: a package whose receipts hold a part of a withheld document; there is nothing to measure. Off because
    // --accept is needed so often that it can't guard that. Turn it on if you would hand over what is listed. See
    // journal/bugs/import-and-export/bug-package-has-parts-of-withheld-documents.md.
    /// Also accept that the receipts hold vectors, values or words of withheld documents
    #[arg(long, requires = "accept")]
    accept_contents: bool,
    /// Encrypt the package for this public key from age-keygen. May be repeated
    #[arg(long = "recipient", value_name = "KEY")]
    recipients: Vec<String>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    loop {
        match disclose(&arguments).await {
            Err(error) if error.is::<SplitEnded>() => {}
            outcome => return outcome,
        }
    }
}

async fn disclose(arguments: &Arguments) -> Result<()> {
    let Arguments { receipts, output, policy, recipients, connection, .. } = arguments;
    let (receipts, scope) = read_scoped(receipts)?;
    let draft = Draft::new(output, Recipients::parse(recipients)?)?;
    let remote = &Remote::open(connection, &receipts[0].collection).await?;
    let confirmation = confirm_if_retired(remote, &receipts, &scope).await?;
    let seal = remote.nodes.with_retries(|node| async move { node.seal(&remote.name).await }).await?;
    let schema = seal.settings.clone().into_schema();
    let scope = schema.validate_scope(Some(scope))?.expect("it was given");
    let chains = seal.decode_scope_chains()?.context(OTHER_HISTORY)?;
    let exclusions = policy.exclusions(&receipts, &schema)?;
    let (mut policy, question) =
        policy.policy(remote, &schema, &scope, &chains, (&receipts, &exclusions)).await?;
    let histories = SealedScope { remote, seal: &seal, scope: &scope };
    let clearance = Clearance::new(&histories, question, &mut policy).await?;
    let settings = ((*chains.keys).clone(), schema.clone(), scope.clone());
    let packer =
        block_in_place(|| Packer::new(settings, policy, receipts.clone(), confirmation, &histories))?;
    let (packed, spared) = pack(packer, &receipts, &histories, &draft).await?;
    let clearance = clearance.narrowed(&packed, spared);
    let withheld = receipts.iter().map(|receipt| packed.withheld_at(receipt.snapshot)).max().unwrap_or(0);
    let revealed = Revelations::of(&packed);
    let manifest = block_in_place(|| draft.finish(packed))?;
    clearance.check(remote).await?;
    let accepted = arguments.accept(revealed)?;
    draft.persist(output)?;
    print_summary(&manifest, &schema, output, withheld);
    if let Some(id) = clearance.gone(Cause::PurgedRelative) {
        println!(
            "Withheld unless you name them in --released: the relatives of purged documents, such as {id}, which may have been privileged"
        );
    }
    if let Some(id) = clearance.gone(Cause::RemovedRelative) {
        println!(
            "Withheld unless you name it in --released: the relatives of each document that was replaced or deleted with a mark, such as {id}"
        );
    }
    for condition in exclusions.filters.keys() {
        println!("Withheld since a receipt excludes it, unless you give --include-excluded: {condition}");
    }
    if !accepted.is_empty() {
        println!("As accepted, the receipts reveal:{accepted}");
    }
    Ok(())
}

impl Arguments {
    /// Returns a line for each thing that the receipts reveal, each after a line break.
    fn accept(&self, Revelations { usual, contents }: Revelations) -> Result<String> {
        let [usual, contents] =
            [usual, contents].map(|all| String::from_iter(all.iter().map(|it| format!("\n  {it}"))));
        let mut reasons = Vec::new();
        if !self.accept && !usual.is_empty() {
            reasons.push(format!(
                "the receipts themselves reveal:{usual}\nLeave those receipts out, or accept this with --accept"
            ));
        }
        if !self.accept_contents && !contents.is_empty() {
            reasons.push(format!(
                "the receipts hold parts of withheld documents:{contents}\n\
                 Leave those receipts out, or hand these parts over with --accept --accept-contents"
            ));
        }
        ensure!(reasons.is_empty(), "nothing was written, because {}", reasons.join("\nBesides, "));
        Ok(usual + &contents)
    }
}

const OTHER_HISTORY: &str = "the collection doesn't have the history that the receipts were issued for";

/// Reads the receipts, and finds the one scope that they are all for.
fn read_scoped(paths: &[PathBuf]) -> Result<(Vec<Receipt>, Scope)> {
    let (mut receipts, mut first) = (Vec::new(), None);
    for answer in
        paths.iter().map(|path| read_receipts(path)).collect::<Result<Vec<_>>>()?.into_iter().flatten()
    {
        let (receipt, number) = (answer?.receipt, receipts.len() + 1);
        let own =
            (receipt.collection.clone(), scope_of(&receipt).with_context(|| format!("receipt {number}"))?);
        ensure!(
            *first.get_or_insert(own.clone()) == own,
            "receipt {number} is for another collection or scope than the first"
        );
        receipts.push(receipt);
    }
    Ok((receipts, first.expect("each file has a receipt").1))
}

fn scope_of(receipt: &Receipt) -> Result<Scope> {
    receipt.check()?;
    receipt.require_chain()?;
    let scope = if receipt.kind.is_none() { receipt.search()?.scope } else { receipt.report()?.1.scope };
    let scope = scope.context("its request has no scope, so only a whole archive can verify it. A package needs a collection with `cluster_by`, and searches with --scope")?;
    ensure!(
        receipt.scope_root.is_some(),
        "its scope had no hash chains for that snapshot when it was issued, so only a whole archive can verify it"
    );
    Ok(scope)
}

/// A retired key may have been stolen. If one has signed a receipt, this has a key in use sign the scope's history too,
/// in the receipt of a search that finds nothing.
async fn confirm_if_retired(remote: &Remote, receipts: &[Receipt], scope: &Scope) -> Result<Option<Receipt>> {
    let list = remote.nodes.with_retries(|node| async move { node.signers().await }).await?;
    if receipts.iter().all(|receipt| list.is_in_use(&receipt.signer)) {
        return Ok(None);
    }
    let (scope, filter) = (Some(scope.value.clone().into()), Some(FilterBody::Or(Vec::new())));
    Ok(Some(remote.search(&SearchRequest { scope, filter, ..SearchRequest::default() }).await?.receipt))
}

/// Also returns the documents that are shown even if their families are withheld.
async fn pack(
    mut packer: Packer,
    receipts: &[Receipt],
    histories: &SealedScope<'_>,
    draft: &Draft,
) -> Result<(Packed, BTreeSet<DocId>)> {
    let (remote, which) = (histories.remote, |place: usize| format!("receipt {}", place + 1));
    let mut spared = BTreeSet::new();
    // The reruns also show that no answer has lacked a family for the sake of a member that has since been purged.
    if packer.withholds_relatives() {
        for (place, receipt) in receipts.iter().enumerate() {
            spared.extend(answers::returned(remote, receipt).await.with_context(|| which(place))?);
        }
    }
    packer.spare(spared.iter().cloned());
    let mut packed = block_in_place(|| {
        histories.read(&|some| packer.add(some)?.into_iter().try_for_each(|file| draft.add(file)))?;
        packer.into_packed()
    })?;
    for (place, receipt) in receipts.iter().enumerate() {
        if packed.needs_withheld_part(place) {
            let part = answers::withheld_part(remote, &packed, receipt).await;
            packed.manifest.receipts[place].withheld = Some(part.with_context(|| which(place))?);
        }
    }
    block_in_place(|| packed.add_withheld_ranks(histories))?;
    Ok((packed, spared))
}

fn print_summary(manifest: &Manifest, schema: &Schema, output: &Path, withheld: u64) {
    let disclosed = Vec::from_iter(manifest.disclosed_attributes());
    let others =
        Vec::from_iter(schema.attributes.keys().map(String::as_str).filter(|name| !disclosed.contains(name)));
    println!("Wrote a package with {} receipts to {}", manifest.receipts.len(), output.display());
    println!("Documents withheld: {withheld}");
    println!("Attributes disclosed: {}", disclosed.join(", "));
    if !others.is_empty() {
        println!("Attributes withheld, with their names: {}", others.join(", "));
    }
}

/// A package's folder, under a temporary name.
struct Draft {
    path: PathBuf,
    /// Whoever takes it decides the folder's fate. It is locked for reading while a file is made there.
    folder: Arc<RwLock<Option<TempDir>>>,
    recipients: Recipients,
    /// With these the command can read back what it has encrypted.
    identities: Identities,
    files: Mutex<Vec<String>>,
}

impl Draft {
    fn new(output: &Path, recipients: Recipients) -> Result<Self> {
        ensure!(!output.exists(), "{} exists already", output.display());
        let parent = std::path::absolute(output)?.parent().context("it is no folder's name")?.to_owned();
        let stop = tideline_cli::stop_signal()?;
        let folder = tempfile::Builder::new()
            .suffix(".partial")
            .permissions(PermissionsExt::from_mode(0o700))
            .tempdir_in(parent);
        let folder = folder.with_context(|| format!("can't write {}", output.display()))?;
        let (recipients, identities) = recipients.with_ephemeral_key();
        let (path, folder) = (folder.path().to_owned(), Arc::new(RwLock::new(Some(folder))));
        tokio::spawn(delete_on(stop, Arc::downgrade(&folder)));
        Ok(Self { path, folder, recipients, identities, files: Mutex::default() })
    }

    fn add(&self, file: Vec<u8>) -> Result<()> {
        let digest = sha256([&file[..]]).to_string();
        let mut files = self.files.lock().expect("a panic ends the process");
        let name = Manifest::file_name(files.len());
        files.push(digest);
        drop(files);
        self.store(&name, file)
    }

    fn store(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        let suffix = if self.recipients.is_empty() { "" } else { ENCRYPTED };
        let path = self.path.join(format!("{name}{suffix}"));
        let _is_there = self.folder.read();
        std::fs::write(&path, self.recipients.encrypt(bytes)?)
            .with_context(|| format!("can't write {}", path.display()))
    }

    fn sync(&self) -> std::io::Result<()> {
        let sync = |path: &Path| std::fs::File::open(path)?.sync_all();
        self.path.read_dir()?.try_for_each(|file| sync(&file?.path()))?;
        sync(&self.path)
    }

    /// Writes the last files, and verifies the whole as the other side will.
    fn finish(&self, packed: Packed) -> Result<Manifest> {
        let files = self.files.lock().expect("a panic ends the process").clone();
        let manifest = packed.finish(files, |name, file| self.store(name, file))?;
        self.store(MANIFEST, serde_json::to_vec_pretty(&manifest)?)?;
        let read = |name: &str| read_package_file(&self.path, name, &self.identities);
        let verdicts = std::thread::scope(|threads| {
            let syncing = threads.spawn(|| self.sync());
            let verdicts = package::verify("", &read, None);
            syncing.join().expect("a panic ends the process").context("can't write the package").and(verdicts)
        })?;
        for (verdict, number) in verdicts.into_iter().zip(1..) {
            match verdict {
                Ok(_) => {}
                Err(error) if error.is::<Undecided>() => {
                    eprintln!(
                        "warning: `tideline verify` will say NOT VERIFIED of receipt {number}: {error:#}"
                    )
                }
                Err(error) => bail!(
                    "nothing was written, because receipt {number} would not verify: {error:#}. Perhaps {OTHER_HISTORY}"
                ),
            }
        }
        Ok(manifest)
    }

    fn persist(self, output: &Path) -> Result<()> {
        let mut folder = self.folder.write().expect("a panic ends the process");
        std::fs::rename(&self.path, output).with_context(|| format!("can't write {}", output.display()))?;
        _ = folder.take().map(TempDir::keep);
        Ok(tideline_launcher::sync_name(output)?)
    }
}

/// A draft may hold documents that a later check would refuse to hand over. This is a task of its own, and ends the
/// process, since the command blocks for as long as it reads the scope.
async fn delete_on(stop: impl Future<Output = ()>, folder: Weak<RwLock<Option<TempDir>>>) {
    stop.await;
    let Some(folder) = folder.upgrade() else { return };
    let mut folder = folder.write().expect("a panic ends the process");
    if folder.take().is_some() {
        eprintln!("error: interrupted; nothing was written");
        std::process::exit(1);
    }
}
