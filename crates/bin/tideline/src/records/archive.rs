//! `tideline backup` and `tideline restore`.

use anyhow::{Context, Result, ensure};
use tideline_archive::{Archive, BackupSummary};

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
            Ok(BackupSummary { last_write, files, bytes, replaced }) => {
                println!(
                    "{name}: up to write {last_write}; wrote {files} files of {bytes} bytes, replacing {replaced}"
                )
            }
            Err(error) => {
                eprintln!("{name}: {error:#}");
                failed.push(name);
            }
        }
    }
    ensure!(failed.is_empty(), "not backed up: {}", failed.join(", "));
    Ok(())
}

pub async fn restore(
    Restore { mut collections, archive: location, shards, replicas, connection }: Restore,
) -> Result<()> {
    let client = connection.client()?;
    let archive = Archive::open(&location)?;
    if collections.is_empty() {
        collections = archive.collections().await?;
        ensure!(!collections.is_empty(), "{location} holds no backup");
    }
    for name in collections {
        let restored = tideline_archive::restore(&client, &name, &archive, shards, replicas).await;
        let restored = restored.with_context(|| format!("restoring {name}"))?;
        println!("{name}: up to write {}, on {} shards", restored.snapshot, restored.shards);
    }
    Ok(())
}
