use std::io::{Write, stdout};
use std::num::NonZero;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tideline_api::{Receipt, SearchResponse, SignerList};
use tideline_archive::Archive;
use tideline_model::Hit;

use crate::table::print_json;
use crate::via::Via;

#[derive(clap::Args)]
pub struct Rerun {
    /// A file with one or more receipts in JSON, or with the whole replies that held them
    receipt: PathBuf,
    #[command(flatten)]
    via: Via,
}

#[derive(clap::Args)]
pub struct Verify {
    /// A file with one or more receipts in JSON, or with the whole replies that held them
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
    let client = via.client()?;
    for receipt in read_receipts(&receipt)? {
        print_json(&client.rerun(&receipt).await?)?;
        eprintln!("The same documents, order and scores as at {}", receipt.asked_at);
    }
    Ok(())
}

pub async fn verify(Verify { receipt, archive, signers, ids_in_memory }: Verify) -> Result<()> {
    let (archive, trusted) = (Archive::open(&archive)?, signers.as_deref().map(read_keys).transpose()?);
    for receipt in read_receipts(&receipt).context("NOT VERIFIED")? {
        let verdict = tideline_archive::verify(&receipt, &archive, trusted.as_deref(), ids_in_memory).await;
        writeln!(stdout().lock(), "{}", verdict.context("NOT VERIFIED")?)?;
    }
    Ok(())
}

pub async fn signers(Signers { rotate, via }: Signers) -> Result<()> {
    let client = via.client()?;
    if rotate {
        client.rotate_signers().await?;
    }
    Ok(print_json(&client.signers().await?)?)
}

fn read_keys(path: &Path) -> Result<Vec<String>> {
    let list: SignerList = serde_json::from_slice(&read(path)?).context("the list of signers")?;
    Ok(list.signers.into_iter().map(|signer| signer.key).collect())
}

fn read_receipts(path: &Path) -> Result<Vec<Receipt>> {
    let json = read(path)?;
    let receipts = serde_json::Deserializer::from_slice(&json).into_iter().map(|value| receipt_in(value?));
    let receipts = receipts.collect::<Result<Vec<_>>>().with_context(|| path.display().to_string())?;
    ensure!(!receipts.is_empty(), "{} holds no receipt", path.display());
    Ok(receipts)
}

/// A reply's hits are not signed themselves, so they must be those that its receipt is for.
fn receipt_in(json: Value) -> Result<Receipt> {
    if !json["hits"].is_array() {
        return Ok(serde_json::from_value(json.get("receipt").unwrap_or(&json).clone())?);
    }
    let reply: SearchResponse = serde_json::from_value(json)?;
    let keys: Vec<_> = reply.hits.into_iter().map(|hit| Hit::from(hit).key).collect();
    ensure!(reply.receipt.is_for(keys.iter(), reply.count), "the hits are not those of their receipt");
    Ok(reply.receipt)
}

fn read(path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("can't read {}", path.display()))
}
