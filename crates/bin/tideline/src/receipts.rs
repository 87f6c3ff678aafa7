//! What the commands that take receipts or packages have in common.

use std::fs::File;
use std::io::BufReader;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tideline_api::{Receipt, RerunResponse};
use tideline_archive::Identities;
use tideline_client::{Client, Failover};
use tideline_model::Digest;
use tideline_model::scope_chain::sha256_of_stream;
use tideline_verify::SavedAnswer;

use crate::output_file::require_replaceable;

/// A rerun gets as long as the commands give a report, which is the slowest request that has a receipt.
const RERUN_TIMEOUT: Duration = Duration::from_secs(600);
/// What is added to the name of a package's file if it is encrypted.
pub const ENCRYPTED: &str = ".age";
/// The extension that is added to an export's name for its signed list.
pub const SIGNED_LIST: &str = "signed.jsonl";
/// The ending of the file that names the kinds of a table's columns, if their cells would mislead `import`.
pub const KINDS: &str = "kinds.json";

pub async fn rerun(nodes: &Failover, receipt: &Receipt) -> Result<RerunResponse> {
    let send = |node: Client| async move {
        // This has the short timeout, so that a paused node is passed over.
        node.live().await?;
        node.with_timeout(RERUN_TIMEOUT).rerun_any(receipt).await
    };
    Ok(nodes.with_retries(send).await?)
}

/// Reads all receipts in a file. One that is malformed gives an error in its position, and reading
/// stops at invalid JSON.
pub fn read_receipts(path: &Path) -> Result<Vec<Result<SavedAnswer>>> {
    let json = read(path)?;
    let receipts = SavedAnswer::read_all(&json);
    let receipts: Vec<_> = receipts.map(|it| it.with_context(|| path.display().to_string())).collect();
    ensure!(!receipts.is_empty(), "{} holds no receipt", path.display());
    Ok(receipts)
}

/// Fails if the file holds anything but earlier receipts.
pub fn require_room_for_receipts(path: &Path) -> Result<()> {
    let holds_receipts = || {
        let file = serde_json::Deserializer::from_reader(BufReader::new(File::open(path)?));
        Ok(file.into_iter::<Receipt>().all(|receipt| receipt.is_ok()))
    };
    require_replaceable(path, "a file of receipts", holds_receipts)
}

/// Writes one receipt on each line.
pub fn save_receipts<'a>(path: &Path, receipts: impl IntoIterator<Item = &'a Receipt>) -> Result<()> {
    require_room_for_receipts(path)?;
    let lines = receipts.into_iter().map(|receipt| Ok(serde_json::to_string(receipt)? + "\n"));
    let saved = std::fs::write(path, lines.collect::<Result<String>>()?);
    saved.with_context(|| format!("can't write {}", path.display()))
}

pub fn read_package_file(folder: &Path, name: &str, identities: &Identities) -> Result<Vec<u8>> {
    let encrypted = folder.join(format!("{name}{ENCRYPTED}"));
    if encrypted.exists() { identities.decrypt(&read(&encrypted)?) } else { read(&folder.join(name)) }
}

pub fn sha256_of_file(path: &Path) -> Result<Digest> {
    Ok(sha256_of_stream(File::open(path)?)?)
}

pub fn read(path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("can't read {}", path.display()))
}
