//! `tideline backup` and `tideline restore`.

use anyhow::{Context, Result, ensure};
use tideline_archive::{Archive, BackupSummary, KeyCounts, RestoreOptions, RestoreSummary};
use tideline_client::Failure;
use tideline_model::ErrorCode;

use crate::connection::ConnectionArguments;

#[derive(clap::Args)]
pub struct Backup {
    /// The collections to back up [default: all]
    collections: Vec<String>,
    /// The archive: a folder, or s3://bucket/prefix with the usual AWS_* environment variables
    #[arg(long)]
    archive: String,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
pub struct Restore {
    /// The collections to restore [default: all in the archive]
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
    /// Leave out the archive's idempotency keys, as you must if their file is damaged. A write of the
    /// last day that is sent again then takes effect again
    #[arg(long)]
    without_idempotency_keys: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

/// Backs up each collection in turn. If one fails, the others are still backed up.
pub async fn backup(Backup { mut collections, archive, connection }: Backup) -> Result<()> {
    let client = connection.client()?;
    let archive = Archive::create(&archive)?;
    let mut failed = Vec::new();
    if collections.is_empty() {
        collections = client.collections().await?.into_iter().map(|collection| collection.name).collect();
    }
    for name in collections {
        match tideline_archive::backup(&client, &name, &archive).await {
            Ok(summary) => print_backed_up(&name, summary),
            Err(error) => {
                eprintln!("{name}: {error:#}");
                failed.push(name);
            }
        }
    }
    ensure!(failed.is_empty(), "not backed up: {}", failed.join(", "));
    Ok(())
}

fn print_backed_up(name: &str, summary: BackupSummary) {
    let BackupSummary { last_write, files, bytes, replaced, undeleted_keys, keeps_old_versions } = summary;
    println!("{name}: up to write {last_write}; wrote {files} files of {bytes} bytes, replacing {replaced}");
    if replaced > 0 && keeps_old_versions {
        eprintln!(
            "{name}: the bucket keeps old versions of the replaced files, with any purged content, until you delete them"
        );
    }
    if undeleted_keys > 0 {
        eprintln!("{name}: could not delete {undeleted_keys} files of earlier idempotency keys");
    }
}

/// Restores each collection in turn. It goes on past one whose name is taken, since that may be one which an
/// earlier run has restored and a backup has saved again.
pub async fn restore(arguments: Restore) -> Result<()> {
    let Restore {
        mut collections,
        archive: location,
        shards,
        replicas,
        without_idempotency_keys,
        connection,
    } = arguments;
    let options = RestoreOptions { shards, replicas, without_idempotency_keys };
    let client = connection.client()?;
    let archive = Archive::open(&location)?;
    if collections.is_empty() {
        collections = archive.collections().await?;
        ensure!(!collections.is_empty(), "{location} holds no backup");
    }
    let mut refused = Vec::new();
    for name in collections {
        match tideline_archive::restore(&client, &name, &archive, options).await {
            Ok(summary) => print_restored(&name, summary),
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

fn print_restored(name: &str, RestoreSummary { collection, keys, are_keys_signed }: RestoreSummary) {
    println!("{name}: up to write {}, on {} shards", collection.snapshot, collection.shards);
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
