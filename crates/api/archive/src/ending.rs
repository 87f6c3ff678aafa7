//! Records in an archive that a collection has been dropped, so that no restore brings it back unasked.
//!
//! The record is a signed file beside the manifest, and is named after that manifest's seal. The backup itself stays as it
//! is, whatever its version, and still restores and verifies. A later backup of the collection outdates the record in the
//! same step in which it replaces the manifest, and then deletes it like any leftover.

use anyhow::{Context, Result, ensure};
use tideline_api::{Ending, Seal};
use tideline_client::Failover;
use tideline_model::{Digest, ErrorCode};

use crate::manifest::MANIFEST;
use crate::names::ENDING;
use crate::plan::{ask, repeat};
use crate::reader::Reader;
use crate::store::Archive;

fn file_name(seal: &Seal) -> String {
    format!("{ENDING}-{:.16}", Digest::of(seal.signature.as_bytes()).to_string())
}

impl Reader {
    /// The record that this backup's collection has ended. Its signature has been checked, but not whose that is.
    pub async fn ending(&self) -> Result<Option<Ending>> {
        let (seal, name) = (self.seal(), file_name(self.seal()));
        let decode = |json: Vec<u8>| {
            let ending: Ending = serde_json::from_slice(&json)?;
            ending.check()?;
            ensure!(ending.seal == seal.signature, "it is of another backup");
            Ok(ending)
        };
        let file = self.archive.get(&seal.collection, &name).await;
        file.and_then(|file| file.map(decode).transpose()).with_context(|| self.path(&name))
    }
}

/// The names that have had a drop in the cluster, and that the key may back up. A node of an earlier release tells none.
pub async fn dropped_names(nodes: &Failover) -> Result<Vec<String>> {
    match repeat(nodes, |node| async move { node.dropped_names().await }).await {
        Err(failure) if matches!(failure.code(), Some(ErrorCode::NotFound | ErrorCode::Forbidden)) => {
            Ok(Vec::new())
        }
        names => Ok(names?),
    }
}

/// Stores and returns a record, if the cluster has dropped the very collection that the archive has under this name, and the
/// archive doesn't say so yet. A damaged record is replaced.
pub async fn record_drop(nodes: &Failover, collection: &str, archive: &Archive) -> Result<Option<Ending>> {
    let Some(manifest) = archive.get(collection, MANIFEST).await? else { return Ok(None) };
    // No restore can bring back a collection whose manifest is unsound.
    let Ok(reader) = Reader::decode(archive, collection, &manifest) else { return Ok(None) };
    if matches!(reader.ending().await, Ok(Some(_))) {
        return Ok(None);
    }
    let reply = repeat(nodes, |node| ask(node, collection, "ending", reader.seal())).await?;
    let ending: Option<Ending> = serde_json::from_slice(&reply)?;
    if let Some(ending) = &ending {
        archive.put(collection, &file_name(reader.seal()), serde_json::to_vec_pretty(ending)?).await?;
    }
    Ok(ending)
}
