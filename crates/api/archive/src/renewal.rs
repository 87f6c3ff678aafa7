//! Brings the backups of unchanged collections up to date, with one request and one file for all of them.
//!
//! Such a backup has every write, but its seal says so only up to the snapshot at which it was made. A node signs that seal
//! anew as of now, and the archive's file of renewals keeps the few fields that differ. Without that file each backup is
//! still whole, and only covers fewer snapshots.

use std::collections::BTreeMap;

use anyhow::Result;
use futures::{StreamExt, stream};
use tideline_client::Failover;

use crate::backup::{BackupOptions, BackupSummary};
use crate::keys;
use crate::names::{RENEWALS, kind_of};
use crate::plan::ask_cluster;
use crate::reader::Reader;
use crate::store::{Archive, READS_AT_ONCE, ROOT};
use crate::wire::{RenewRequest, Renewed, StoredSeal};

/// Renews the backups of those collections that need no more than that, and returns them. It fails if another site has
/// been promoted.
pub async fn renew(
    nodes: &Failover,
    names: &[String],
    archive: &Archive,
    options: &BackupOptions,
) -> Result<BTreeMap<String, BackupSummary>> {
    let readers = Vec::from_iter(names.iter().map(|name| renewable(archive, name, options)));
    let readers: Vec<_> = stream::iter(readers).buffered(READS_AT_ONCE).collect().await;
    let readers = Vec::from_iter(readers.into_iter().flatten());
    let (mut renewals, mut summaries) = (BTreeMap::new(), BTreeMap::new());
    let nodes = &nodes.with_header(tideline_api::Seal::PASS_HEADER, options.pass.as_deref());
    for readers in readers.chunks(RenewRequest::MAX_SEALS) {
        let request = RenewRequest { seals: readers.iter().map(stored_seal).collect() };
        let mut reply: Renewed = ask_cluster(nodes, ["backup", "renew"], &request).await?;
        archive.first_standing(&reply.site, false).await?;
        for reader in readers {
            let name = &reader.seal().collection;
            let Some(renewal) = reply.renewals.remove(name) else { continue };
            if reader.seal_renewed_by(&renewal).is_some() {
                let (seal, is_encrypted) = (reader.stored_seal().clone(), reader.is_encrypted());
                summaries.insert(name.clone(), BackupSummary { seal, is_encrypted, ..Default::default() });
                renewals.insert(name.clone(), renewal);
            }
        }
    }
    if !renewals.is_empty() {
        // Those of dropped and closed collections stay, and those of other clusters.
        let mut all = archive.read_renewals().await?;
        all.append(&mut renewals);
        archive.put(ROOT, RENEWALS, serde_json::to_vec(&all)?).await?;
    }
    Ok(summaries)
}

fn stored_seal(reader: &Reader) -> StoredSeal {
    let seal = reader.seal();
    let (collection, files) = (seal.collection.clone(), seal.files.clone().unwrap_or_default());
    StoredSeal { collection, gist: seal.gist().to_string(), through: seal.through, files }
}

/// The collection's backup, if a new one would keep all of its files and delete none. That reports any trouble.
async fn renewable(archive: &Archive, name: &str, options: &BackupOptions) -> Option<Reader> {
    // Only a backup makes a drop wait for this archive.
    let reader =
        archive.reader(name).await.ok().filter(|_| !options.mends && !archive.is_unnoted_for(name))?;
    let (manifest, mut files) = (reader.manifest()?, archive.files(name).await.ok()?);
    let is_renewable = manifest.files().all(|(name, file)| files.remove(&name) == Some(file.bytes))
        && files.keys().all(|name| kind_of(name).is_none())
        && manifest.runs.iter().all(|run| !run.owes_erasure)
        && !(manifest.idempotency_keys.is_some() && keys::have_ended(&manifest.seal))
        && reader.ending().await.is_ok_and(|it| it.is_none())
        && options.recipients_for(archive, Some(&reader), reader.seal()).await.ok()? == manifest.recipients;
    is_renewable.then_some(reader)
}
