use anyhow::{Context, Result, ensure};
use tideline_archive::{Archive, BackupSummary};

use crate::connection::ConnectionArguments;

#[derive(clap::Args)]
pub struct Backup {
    /// All of them if none is named
    collections: Vec<String>,
    /// A folder, or s3://bucket/prefix with the usual AWS_* variables
    #[arg(long)]
    archive: String,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
pub struct Restore {
    /// All in the archive if none is named
    collections: Vec<String>,
    /// A folder, or s3://bucket/prefix with the usual AWS_* variables
    #[arg(long)]
    archive: String,
    /// As for a new collection if left out
    #[arg(long)]
    shards: Option<u32>,
    #[arg(long)]
    replicas: Option<u32>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

/// One collection's failure does not leave the others without a backup.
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
