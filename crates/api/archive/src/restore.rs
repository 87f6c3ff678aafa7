//! Restores a collection from an archive into a live cluster.

use std::collections::BTreeSet;
use std::pin::pin;

use anyhow::{Result, bail, ensure};
use futures::TryStreamExt;
use tideline_api::{BeginRestore, RestoreRequest};
use tideline_client::{Client, CollectionBody};
use tideline_model::{Change, DocId, Write};

use crate::{Archive, with_retries};

/// Restores the collection under its old name and with its old write numbers, on any number of
/// shards. If it is interrupted, the collection stays closed, and calling this again resumes.
pub async fn restore(
    client: &Client,
    collection: &str,
    archive: &Archive,
    shards: Option<u32>,
    replicas: Option<u32>,
) -> Result<CollectionBody> {
    let manifest = archive.require_manifest(collection).await?;
    let begin = BeginRestore { seal: manifest.seal.clone(), shards, replicas };
    let begun = with_retries(|| client.begin_restore(&begin)).await?;
    let mut runs = pin!(archive.runs(&manifest, 0..manifest.runs.len()));
    let mut unexplained = BTreeSet::new();
    while let Some(writes) = runs.try_next().await? {
        writes.iter().for_each(|(_, write)| note_erasures(write, &mut unexplained));
        let Some(&(head, _)) = writes.last().filter(|(head, _)| head.number > begun.snapshot) else {
            continue;
        };
        let chain = head.chain.to_string();
        // Sending the last run opens the collection, so every erasure must be explained before
        // that.
        if let Some(id) = unexplained.first().filter(|_| chain == manifest.seal.chain) {
            bail!("the content of {id} is missing from the archive, and no purge explains it");
        }
        let writes = writes.into_iter().map(|(head, write)| (head.number, write).into()).collect();
        let request = RestoreRequest { writes, chain };
        with_retries(|| client.restore(collection, &request)).await?;
    }
    let restored = with_retries(|| client.collection(collection)).await?;
    ensure!(!restored.restoring, "{collection} has all the archive's writes, but not its hash chain");
    Ok(restored)
}

/// Tracks the ids whose content is erased and whose purge has not been seen yet.
pub(crate) fn note_erasures(write: &Write, unexplained: &mut BTreeSet<DocId>) {
    for change in &write.changes {
        match change {
            Change::Erased { id, .. } | Change::ErasedPatch { id, .. } => _ = unexplained.insert(id.clone()),
            Change::Purge(id) => _ = unexplained.remove(id),
            Change::Upsert(_) | Change::Patch(_) | Change::Delete(_) => {}
        }
    }
}
