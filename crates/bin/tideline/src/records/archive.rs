//! `tideline check-archive`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use tideline_api::Ending;
use tideline_archive::{Archive, Damaged, Identities, Unchecked};

use super::progress;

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

/// Opens an archive, and lists its collections unless some are `named`. The last list has those that lack their manifest.
pub async fn open(
    location: &str,
    identities: &[PathBuf],
    named: Vec<String>,
) -> Result<(Archive, Vec<String>, Vec<String>)> {
    let archive = Archive::open(location)?.with_identities(Identities::read(identities)?);
    if !named.is_empty() {
        return Ok((archive, named, Vec::new()));
    }
    let (collections, incomplete) = archive.contents_of(archive.folders().await?).await?;
    let incomplete = Vec::from_iter(incomplete.into_keys());
    for name in &incomplete {
        eprintln!("{name}/manifest.json is missing: it is lost, or the first backup of {name} has not ended");
    }
    ensure!(!collections.is_empty(), "{location} holds no backup");
    Ok((archive, collections, incomplete))
}

/// Checks each collection in turn, and names every damaged file.
pub async fn check(CheckArchive { collections, archive, identities }: CheckArchive) -> Result<()> {
    let is_of_all = collections.is_empty();
    let (archive, collections, mut failed) = open(&archive, &identities, collections).await?;
    let mut unchecked = Vec::new();
    if is_of_all {
        let shared = [
            ("the keys and grants", archive.check_access().await.err()),
            ("the root", archive.root().await.err()),
            ("the renewals", archive.check_renewals().await.err()),
        ];
        for (what, error) in shared.into_iter().filter_map(|(what, error)| Some((what, error?))) {
            eprintln!("{error:#}");
            failed.push(what.into());
        }
    }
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
    if let Some(Ending { closure, signer, signed_at, .. }) = reader.ending().await? {
        let kind = if closure.is_some() { "closed" } else { "dropped" };
        println!("{name}: recorded as {kind}; signed by {signer} at {signed_at}");
    }
    Ok(())
}
