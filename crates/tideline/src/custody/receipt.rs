use std::io::{Write, stdout};
use std::num::NonZero;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tideline_api::{Receipt, SearchResponse, SignerList};
use tideline_archive::{Archive, Verdict};
use tideline_model::Hit;

use crate::via::Via;

#[derive(clap::Args)]
pub struct Rerun {
    /// A JSON file with a receipt, or with the whole reply that held it
    receipt: PathBuf,
    #[command(flatten)]
    via: Via,
}

#[derive(clap::Args)]
pub struct Verify {
    /// A JSON file with a receipt, or with the whole reply that held it
    receipt: PathBuf,
    /// A folder, or s3://bucket/prefix
    #[arg(long)]
    archive: String,
    /// Accept only the keys in this file, which `tideline signers` prints
    #[arg(long)]
    signers: Option<PathBuf>,
    /// Each takes up to about 60 bytes. A larger archive is read several times
    #[arg(long, default_value = "100000000")]
    ids_in_memory: NonZero<u64>,
}

#[derive(clap::Args)]
pub struct Signers {
    /// First retire the keys in use. Old receipts stay good
    #[arg(long)]
    rotate: bool,
    #[command(flatten)]
    via: Via,
}

pub async fn rerun(Rerun { receipt, via }: Rerun) -> Result<()> {
    print_json(&via.client()?.rerun(&read_receipt(&receipt)?).await?)
}

pub async fn verify(arguments: Verify) -> Result<()> {
    let verdict = verdict(arguments).await.context("NOT VERIFIED")?;
    Ok(write!(stdout().lock(), "{verdict}")?)
}

async fn verdict(Verify { receipt, archive, signers, ids_in_memory }: Verify) -> Result<Verdict> {
    let read_keys = |path: PathBuf| -> Result<Vec<String>> {
        let list: SignerList = serde_json::from_value(read_json(&path)?)?;
        Ok(list.signers.into_iter().map(|signer| signer.key).collect())
    };
    let (receipt, trusted) = (read_receipt(&receipt)?, signers.map(read_keys).transpose()?);
    tideline_archive::verify(&receipt, &Archive::open(&archive)?, trusted.as_deref(), ids_in_memory).await
}

pub async fn signers(Signers { rotate, via }: Signers) -> Result<()> {
    let client = via.client()?;
    if rotate {
        client.rotate_signers().await?;
    }
    print_json(&client.signers().await?)
}

/// A reply's hits are not signed themselves, so they must be those that its receipt is for.
fn read_receipt(path: &Path) -> Result<Receipt> {
    let (json, unfit) = (read_json(path)?, || format!("{} holds no receipt", path.display()));
    if !json["hits"].is_array() {
        return serde_json::from_value(json.get("receipt").unwrap_or(&json).clone()).with_context(unfit);
    }
    let reply: SearchResponse = serde_json::from_value(json).with_context(unfit)?;
    let keys: Vec<_> = reply.hits.into_iter().map(|hit| Hit::from(hit).key).collect();
    ensure!(
        reply.receipt.is_for(keys.iter(), reply.count),
        "the hits in {} are not its receipt's",
        path.display()
    );
    Ok(reply.receipt)
}

fn read_json(path: &Path) -> Result<Value> {
    let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(path)?)?);
    read().with_context(|| format!("can't read {}", path.display()))
}

fn print_json(body: &impl serde::Serialize) -> Result<()> {
    Ok(writeln!(stdout().lock(), "{}", serde_json::to_string_pretty(body)?)?)
}
