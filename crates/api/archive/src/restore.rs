//! Restores a collection from an archive into a live cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;

use anyhow::{Context, Result, bail, ensure};
use futures::TryStreamExt;
use tideline_api::{ArchivedWrite, BeginRestore, RestoreRequest};
use tideline_client::{Client, CollectionBody, Failure};
use tideline_model::{Change, DocId, ErrorCode, Write};

use crate::format::{ArchiveManifest, ChainHead};
use crate::keys::{KeyCheck, KeyCounts};
use crate::store::BadKeys;
use crate::{ATTEMPTS, Archive, with_retries};

#[derive(Clone, Copy, Debug, Default)]
pub struct RestoreOptions {
    /// The default is that of a new collection, and so is that of `replicas`.
    pub shards: Option<u32>,
    pub replicas: Option<u32>,
    /// Leaves out the archive's idempotency keys, so that a write which is sent again takes effect again.
    pub without_idempotency_keys: bool,
}

#[derive(Clone, Debug)]
pub struct RestoreSummary {
    pub collection: CollectionBody,
    pub keys: KeyCounts,
    /// Whether the archive's signature covers its idempotency keys.
    pub are_keys_signed: bool,
}

/// Restores the collection under its old name and with its old write numbers, on any number of
/// shards. If it is interrupted, the collection stays closed, and calling this again resumes.
pub async fn restore(
    client: &Client,
    collection: &str,
    archive: &Archive,
    options: RestoreOptions,
) -> Result<RestoreSummary> {
    let (manifest, mut key_check) = match options.without_idempotency_keys {
        true => (archive.require_manifest(collection).await?, None),
        false => manifest_and_key_check(archive, collection).await?,
    };
    let begun = begin(client, &manifest, options).await?;
    let mut runs = pin!(archive.runs(&manifest, 0..manifest.runs.len()));
    let (mut unexplained, mut keys) = (BTreeSet::new(), KeyCounts::default());
    while let Some(writes) = runs.try_next().await? {
        for (head, write) in &writes {
            note_erasures(write, &mut unexplained);
            key_check.iter_mut().for_each(|check| check.note(*head, write));
        }
        let Some(&(head, _)) = writes.last().filter(|(head, _)| head.number > begun.snapshot) else {
            continue;
        };
        // Sending the last run opens the collection, so every erasure must be explained before
        // that, and the keys must be in place.
        if head.chain.to_string() == manifest.seal.chain {
            if let Some(id) = unexplained.first() {
                bail!("the content of {id} is missing from the archive, and no purge explains it");
            }
            if let Some(check) = key_check.take() {
                keys = check.send(client, &manifest.seal).await?;
            }
        }
        send(client, collection, writes).await?;
    }
    let restored = with_retries(|| client.collection(collection)).await?;
    ensure!(!restored.restoring, "{collection} has all the archive's writes, but not its hash chain");
    Ok(RestoreSummary { collection: restored, keys, are_keys_signed: manifest.signs_files() })
}

async fn manifest_and_key_check(
    archive: &Archive,
    collection: &str,
) -> Result<(ArchiveManifest, Option<KeyCheck>)> {
    let read = async {
        let (manifest, file) = archive.manifest_and_keys(collection).await?;
        let check = file.map(|file| KeyCheck::new(file, manifest.signs_files())).transpose();
        let damaged = || BadKeys(format!("the file of {collection}'s idempotency keys is damaged"));
        anyhow::Ok((manifest, check.with_context(damaged)?))
    };
    read.await.map_err(|error| match error.is::<BadKeys>() {
        true => error.context("only --without-idempotency-keys restores this archive"),
        false => error,
    })
}

async fn begin(
    client: &Client,
    manifest: &ArchiveManifest,
    options: RestoreOptions,
) -> Result<CollectionBody> {
    let begin =
        BeginRestore { seal: manifest.seal.clone(), shards: options.shards, replicas: options.replicas };
    let failure = match with_retries(|| client.begin_restore(&begin)).await {
        Err(failure) if failure.code() == Some(ErrorCode::InvalidRequest) && manifest.signs_files() => {
            failure
        }
        outcome => return Ok(outcome?),
    };
    match client.cluster().await {
        Ok(cluster) if cluster.version < 5 => Err(failure)
            .context("a node of 0.6.0 or earlier can't restore so new an archive: finish the upgrade first"),
        _ => Err(failure.into()),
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
