//! `tideline backup`, `restore` and `check-archive`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tideline_api::{Ending, Seal};
use tideline_archive::{
    Archive, BackupOptions, BackupSummary, Damaged, Identities, KeyCounts, NotErased, Recipients,
    RestoreOptions, RestoreSummary, Trust, Unchecked,
};
use tideline_client::{Failover, Failure};
use tideline_model::ErrorCode;

use super::{backups_made, progress};
use crate::connection::ConnectionArguments;
use crate::state_folder::state_folder;

#[derive(clap::Args)]
pub struct Backup {
    /// The collections to back up [default: all]
    collections: Vec<String>,
    /// The archive: a folder, or s3://bucket/prefix with the usual AWS_* environment variables
    #[arg(long)]
    archive: String,
    // Gains: a stolen archive shows no document. Off because somebody must make the key, and keep it for as long as
    // the archive. Set it whenever others can read the storage. See journal/archive-format-2.md for its cost.
    /// Encrypt for this public key from age-keygen. Later backups keep the recipients, and other ones make them write
    /// the whole archive anew
    #[arg(long = "recipient", value_name = "KEY")]
    recipients: Vec<String>,
    // Gains: a file that is damaged within is replaced. Off because it reads the whole archive. Turn it on when
    // `check-archive` has found damage. See journal/archive-format-2.md.
    /// Also read all old files, and replace those that are damaged
    #[arg(long)]
    mend: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
pub struct Restore {
    /// The collections to restore [default: all in the archive that have not been dropped]
    collections: Vec<String>,
    /// The archive: a folder, or s3://bucket/prefix with the usual AWS_* environment variables
    #[arg(long)]
    archive: String,
    /// The number of shards [default: as for a new collection]
    #[arg(long)]
    shards: Option<u32>,
    /// The number of replicas of each shard [default: as for a new collection]
    #[arg(long)]
    replicas: Option<u32>,
    // Gains: an archive with damaged keys can be restored; there is nothing to measure. Off because a resent write would
    // take effect twice. Give it if an error asks for it. See journal/restored-idempotency-keys.md.
    /// Leave out the archive's idempotency keys, as you must if their file is damaged. A write of the
    /// last day that is sent again then takes effect again
    #[arg(long)]
    without_idempotency_keys: bool,
    /// Restore only this shard of a collection that exists, because all its replicas are lost
    #[arg(long, value_name = "NUMBER", requires = "collections", conflicts_with_all = ["shards", "replicas"])]
    lost_shard: Option<u32>,
    /// The file with the secret key, for an archive that is encrypted
    #[arg(long = "identity", env = "TIDELINE_IDENTITY", value_name = "FILE")]
    identities: Vec<PathBuf>,
    /// Trust the keys in use in this output of `tideline signers`. The cluster's own are trusted anyway, and so is
    /// each backup that you made on this machine
    #[arg(long, value_name = "FILE")]
    signers: Option<PathBuf>,
    /// Trust an archive that this key has signed
    #[arg(long, value_name = "KEY")]
    signer: Vec<String>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
pub struct CheckArchive {
    /// The collections to check [default: all in the archive]
    collections: Vec<String>,
    /// The archive: a folder, or s3://bucket/prefix with the usual AWS_* environment variables
    #[arg(long)]
    archive: String,
    /// The file with the secret key. Without it, only the checksums of an encrypted archive are checked
    #[arg(long = "identity", env = "TIDELINE_IDENTITY", value_name = "FILE")]
    identities: Vec<PathBuf>,
}

/// Backs up each collection in turn. If one fails, the others are still backed up.
pub async fn backup(Backup { mut collections, archive, recipients, mend, connection }: Backup) -> Result<()> {
    let (nodes, recipients) = (connection.patient_failover()?, Recipients::parse(&recipients)?);
    let archive = Archive::create(&archive)?;
    let (mut failed, mut has_store_failed) = (Vec::new(), false);
    let is_one_of_all = collections.is_empty();
    if is_one_of_all {
        let all = nodes.with_retries(|node| async move { node.collections().await }).await?;
        collections = all.into_iter().map(|collection| collection.name).collect();
    }
    for name in collections.clone() {
        let options = BackupOptions {
            recipients: recipients.clone(),
            is_one_of_all,
            mends: mend,
            own_keys: state_folder().map(|folder| folder.join("unfinished-backups")),
            progress: progress::shown_as(&name),
        };
        match tideline_archive::backup(&nodes, &name, &archive, options).await {
            Ok(summary) => print_backed_up(&name, summary),
            Err(error) => {
                eprintln!("{name}: {error:#}");
                if let Some(NotErased(seal)) = error.downcast_ref() {
                    note_seal(seal);
                }
                has_store_failed |= tideline_archive::is_of_store(&error) && !error.is::<NotErased>();
                failed.push(name);
            }
        }
    }
    // The command fails anyway then, and each drop would wait for the store again.
    let recorded = if has_store_failed { Ok(()) } else { record_drops(&nodes, &archive).await };
    ensure!(failed.is_empty(), "not backed up: {}", failed.join(", "));
    recorded?;
    if is_one_of_all {
        require_purges_of_others(&nodes, &archive, &collections).await?;
    }
    if recipients.is_empty() {
        return Ok(());
    }
    let left = not_encrypted_for(&archive, &recipients).await;
    let left = left.context("can't tell whether the archive's other collections are encrypted")?.join(", ");
    ensure!(
        left.is_empty() || !is_one_of_all,
        "not encrypted for these recipients, since the cluster doesn't have them: {left}. Keep any key that opens \
         them. To encrypt one, restore it, back it up with --recipient and drop it again. Or move its folder out of \
         the archive"
    );
    if !left.is_empty() {
        eprintln!("The archive also holds {left}, which are not encrypted for these recipients");
    }
    Ok(())
}

/// Records each drop that the archive lacks, whichever collections the command has named.
async fn record_drops(nodes: &Failover, archive: &Archive) -> Result<()> {
    let mut failed = Vec::new();
    for name in tideline_archive::dropped_names(nodes).await.context("can't tell what has been dropped")? {
        match tideline_archive::record_drop(nodes, &name, archive).await {
            Ok(None) => {}
            Ok(Some(Ending { signature, signed_at, signer, .. })) => {
                println!(
                    "{name}: recorded as dropped, and signed by {signer}. Its files stay, and only a restore that names it \
                     brings it back"
                );
                note_signature(&name, &signature, &signed_at);
            }
            Err(error) => {
                eprintln!("{name}: {error:#}");
                failed.push(name);
            }
        }
    }
    ensure!(failed.is_empty(), "not recorded as dropped, so a restore may bring back: {}", failed.join(", "));
    Ok(())
}

/// Fails if one of the archive's collections, besides those that were `backed_up`, has missed a purge.
async fn require_purges_of_others(nodes: &Failover, archive: &Archive, backed_up: &[String]) -> Result<()> {
    let names = archive.collections().await?.into_iter().chain(archive.without_manifest().await?.into_keys());
    let mut unerased = Vec::new();
    for name in names.filter(|name| !backed_up.contains(name)) {
        if let Err(error) = tideline_archive::require_purges_of_dropped(nodes, &name, archive).await {
            eprintln!("{name}: {error:#}");
            unerased.push(name);
        }
    }
    ensure!(
        unerased.is_empty(),
        "every collection is backed up, but the archive may hold purged content of dropped ones: {}",
        unerased.join(", ")
    );
    Ok(())
}

/// The archive's collections that are plain, are encrypted for other keys, or have no manifest that would tell.
async fn not_encrypted_for(archive: &Archive, recipients: &Recipients) -> Result<Vec<String>> {
    let mut names = Vec::from_iter(archive.without_manifest().await?.into_keys());
    for name in archive.collections().await? {
        if !archive.reader(&name).await.is_ok_and(|reader| reader.recipients() == *recipients) {
            names.push(name);
        }
    }
    Ok(names)
}

fn print_backed_up(name: &str, summary: BackupSummary) {
    let BackupSummary { seal, files, bytes, replaced, unerased, undeleted, keeps_old_versions, .. } = summary;
    println!(
        "{name}: up to write {}; wrote {files} files of {bytes} bytes, replacing {replaced}",
        seal.last_write
    );
    println!(
        "{name}: {}encrypted, and signed by {}",
        if summary.is_encrypted { "" } else { "not " },
        seal.signer
    );
    if summary.was_resumed {
        println!("{name}: went on from an interrupted backup");
    }
    print_by_nodes(name, summary.by_nodes);
    note_seal(&seal);
    if unerased > 0 {
        eprintln!(
            "{name}: {unerased} runs hold content that was purged while this backup ran, and the next one erases it"
        );
    }
    if summary.lacks_a_purge {
        eprintln!(
            "{name}: a purge came after write {}, so the archive may hold its content until the next backup",
            seal.last_write
        );
    }
    if let Some(purge) = summary.undone_purge {
        eprintln!("{name}: its restore has undone the purge at write {purge}: purge those documents again");
    }
    if keeps_old_versions {
        eprintln!(
            "{name}: the bucket keeps old versions of the replaced files, with any purged content, until you delete them"
        );
    }
    if undeleted > 0 {
        eprintln!("{name}: could not delete {undeleted} files that are no longer needed");
    }
}

fn note_seal(seal: &Seal) {
    note_signature(&seal.collection, &seal.signature, &seal.sealed_at);
}

fn note_signature(name: &str, signature: &str, signed_at: &str) {
    if let Err(error) = backups_made::note(signature, signed_at) {
        eprintln!("{name}: a restore into another cluster will need --signer: {error:#}");
    }
}

fn print_by_nodes(name: &str, outcome: Option<Result<(), String>>) {
    match outcome {
        Some(Ok(())) => println!("{name}: the nodes used the archive directly"),
        Some(Err(cause)) => {
            eprintln!("{name}: some files went through this command, which is slower: {cause}")
        }
        None => {}
    }
}

/// Opens an archive, and lists its collections unless some are `named`. The last list has those that lack their manifest.
async fn open(
    location: &str,
    identities: &[PathBuf],
    named: Vec<String>,
) -> Result<(Archive, Vec<String>, Vec<String>)> {
    let archive = Archive::open(location)?.with_identities(Identities::read(identities)?);
    if !named.is_empty() {
        return Ok((archive, named, Vec::new()));
    }
    let incomplete = Vec::from_iter(archive.without_manifest().await?.into_keys());
    for name in &incomplete {
        eprintln!("{name}/manifest.json is missing: it is lost, or the first backup of {name} has not ended");
    }
    let collections = archive.collections().await?;
    ensure!(!collections.is_empty(), "{location} holds no backup");
    Ok((archive, collections, incomplete))
}

/// Restores each collection in turn. It goes on past one whose name is taken, since that may be one which an
/// earlier run has restored and a backup has saved again.
pub async fn restore(arguments: Restore) -> Result<()> {
    let Restore { shards, replicas, without_idempotency_keys, .. } = arguments;
    let read_list = |path: PathBuf| {
        let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(&path)?)?);
        read().with_context(|| format!("can't read the list of signers {}", path.display()))
    };
    let list = arguments.signers.map(read_list).transpose()?;
    let trust = Trust { keys: arguments.signer, list, own_backups: backups_made::signatures() };
    let nodes = arguments.connection.patient_failover()?;
    let is_of_all = arguments.collections.is_empty();
    let (archive, mut collections, mut refused) =
        open(&arguments.archive, &arguments.identities, arguments.collections).await?;
    if is_of_all {
        collections = without_dropped(&nodes, &archive, &trust, collections, &mut refused).await;
    }
    for name in collections {
        let (trust, progress) = (trust.clone(), progress::shown_as(&name));
        let options = RestoreOptions { shards, replicas, without_idempotency_keys, trust, progress };
        let outcome = match arguments.lost_shard {
            Some(shard) => {
                let restored =
                    tideline_archive::restore_lost_shard(&nodes, &name, shard, &archive, options).await;
                restored.map(|was_lost| print_lost_shard(&name, shard, was_lost))
            }
            None => tideline_archive::restore(&nodes, &name, &archive, options)
                .await
                .map(|it| print_restored(&name, it)),
        };
        match outcome {
            Ok(()) => {}
            Err(error) if error.downcast_ref().and_then(Failure::code) == Some(ErrorCode::Conflict) => {
                eprintln!("{name}: {error:#}");
                refused.push(name);
            }
            Err(error) => return Err(error).with_context(|| format!("restoring {name}")),
        }
    }
    ensure!(refused.is_empty(), "not restored: {}", refused.join(", "));
    Ok(())
}

/// Leaves out the collections that the archive records as dropped. One whose record is in doubt joins the `refused`.
async fn without_dropped(
    nodes: &Failover,
    archive: &Archive,
    trust: &Trust,
    names: Vec<String>,
    refused: &mut Vec<String>,
) -> Vec<String> {
    let ending_of = async |name: &str| {
        let reader = archive.reader(name).await?;
        let Some(ending) = reader.ending().await? else { return Ok(None) };
        trust.require_of_ending(nodes, &ending, reader.seal()).await.map(|()| Some(ending))
    };
    let mut left = Vec::new();
    for name in names {
        match ending_of(&name).await {
            Ok(None) => left.push(name),
            Ok(Some(Ending { signed_at, .. })) => {
                println!("{name}: left out, since it had been dropped by {signed_at}. Name it to restore it");
            }
            Err(error) => {
                eprintln!("{name}: {error:#}");
                refused.push(name);
            }
        }
    }
    left
}

fn print_lost_shard(name: &str, shard: u32, was_lost: bool) {
    println!("{name}: shard {shard} {}", if was_lost { "serves again" } else { "is not lost" });
}

fn print_restored(
    name: &str,
    RestoreSummary { collection, keys, are_keys_signed, by_nodes }: RestoreSummary,
) {
    println!("{name}: up to write {}, on {} shards", collection.snapshot, collection.shards);
    print_by_nodes(name, by_nodes);
    let KeyCounts { confirmed, in_doubt, dropped } = keys;
    if !are_keys_signed && keys != KeyCounts::default() {
        eprintln!(
            "{name}: the archive's idempotency keys are not signed, so they were compared with its writes: \
             {confirmed} fit, and {dropped} were left out"
        );
    }
    if in_doubt > 0 {
        eprintln!(
            "{name}: {in_doubt} idempotency keys of patches can't be confirmed, so for the rest of their day a \
             write with one of them is refused as a conflict"
        );
    }
}

/// Checks each collection in turn, and names every damaged file.
pub async fn check(CheckArchive { collections, archive, identities }: CheckArchive) -> Result<()> {
    let (archive, collections, mut failed) = open(&archive, &identities, collections).await?;
    let mut unchecked = Vec::new();
    for name in collections {
        if let Err(error) = check_one(&archive, &name, !identities.is_empty()).await {
            error.downcast_ref().iter().flat_map(|Damaged(files)| files).for_each(|it| eprintln!("{it:#}"));
            eprintln!("{name}: {error:#}");
            if error.is::<Unchecked>() { &mut unchecked } else { &mut failed }.push(name);
        }
    }
    ensure!(failed.is_empty(), "not sound: {}", failed.join(", "));
    ensure!(unchecked.is_empty(), "not checked: {}", unchecked.join(", "));
    Ok(())
}

async fn check_one(archive: &Archive, name: &str, has_identity: bool) -> Result<()> {
    let reader = archive.check(name, &progress::shown_as(name)).await?;
    let is_readable = has_identity || !reader.is_encrypted();
    let (seal, checked) =
        (reader.seal(), if is_readable { "every file and document is" } else { "every encrypted file is" });
    println!(
        "{name}: {checked} sound, up to write {}; signed by {} at {}",
        seal.last_write, seal.signer, seal.sealed_at
    );
    if let Some(Ending { signer, signed_at, .. }) = reader.ending().await? {
        println!("{name}: recorded as dropped; signed by {signer} at {signed_at}");
    }
    Ok(())
}
