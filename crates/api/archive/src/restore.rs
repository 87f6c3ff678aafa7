//! Restores a collection from an archive into a live cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;

use anyhow::{Result, bail, ensure};
use futures::TryStreamExt;
use tideline_api::{ArchivedWrite, BeginRestore, RestoreRequest, Seal};
use tideline_client::{Client, CollectionBody, Failure};
use tideline_model::{Change, DocId, ErrorCode, Write};

use crate::format::ChainHead;
use crate::{ATTEMPTS, Archive, keys, with_retries};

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
    let seal = Seal { key_ends: manifest.key_ends.clone(), ..manifest.seal.clone() };
    let begun = begin(client, BeginRestore { seal, shards, replicas }).await?;
    if begun.restoring {
        keys::send(client, collection, archive).await?;
    }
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
        send(client, collection, writes).await?;
    }
    let restored = with_retries(|| client.collection(collection)).await?;
    ensure!(!restored.restoring, "{collection} has all the archive's writes, but not its hash chain");
    Ok(restored)
}

/// A node of 0.4.0 or earlier refuses `key_ends` as an unknown field, and then gets the seal without them.
async fn begin(client: &Client, mut begin: BeginRestore) -> Result<CollectionBody, Failure> {
    match with_retries(|| client.begin_restore(&begin)).await {
        Err(failure)
            if failure.code() == Some(ErrorCode::InvalidRequest) && begin.seal.key_ends.is_some() =>
        {
            begin.seal.key_ends = None;
            with_retries(|| client.begin_restore(&begin)).await
        }
        outcome => outcome,
    }
}

/// Sends a run's writes. If the node lacks the memory for so many at once, it sends them in halves.
async fn send(client: &Client, collection: &str, writes: Vec<(ChainHead, Write)>) -> Result<()> {
    let chains: BTreeMap<_, _> = writes.iter().map(|(head, _)| (head.number, head.chain)).collect();
    let writes = writes.into_iter().map(|(head, write)| ArchivedWrite::from((head.number, write)));
    let mut batches = vec![Vec::from_iter(writes)];
    while let Some(writes) = batches.pop() {
        let count = writes.len();
        let mut request = RestoreRequest { chain: chains[&writes[count - 1].number].to_string(), writes };
        let is_too_much = |failure: &Failure| count > 1 && failure.code() == Some(ErrorCode::MemoryFull);
        let should_retry = |failures, failure: &Failure| failures < ATTEMPTS && !is_too_much(failure);
        match tideline_client::retry(|_| client.restore(collection, &request), should_retry).await {
            Err(failure) if is_too_much(&failure) => {
                batches.push(request.writes.split_off(count / 2));
                batches.push(request.writes);
            }
            outcome => outcome?,
        }
    }
    Ok(())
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
