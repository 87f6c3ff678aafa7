//! Backs a live collection up to an archive, by adding the writes that the archive lacks.
//!
//! New files are written first and the manifest next, and only then is anything deleted. A backup
//! that is interrupted therefore leaves the previous one intact.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use tideline_api::Seal;
use tideline_client::Client;
use tideline_model::Snapshot;

use crate::format::{ArchiveManifest, ChainHead, RUN_SUFFIX, Run, RunWriter, VERSION, head_of};
use crate::{Archive, with_retries};

/// How many times a backup starts over with a newer seal, because a purge happened while it was
/// copying.
const MAX_SEALS: usize = 16;

/// What one backup added to its archive.
#[derive(Clone, Copy, Debug, Default)]
pub struct BackupSummary {
    pub last_write: Snapshot,
    pub files: u64,
    pub bytes: u64,
    /// How many existing files were written again, because a purge changed them or because they
    /// were missing.
    pub replaced: u64,
}

struct Backup<'a> {
    client: &'a Client,
    archive: &'a Archive,
    collection: &'a str,
    /// The numbers of the earlier writes whose content was erased by the purges copied so far.
    purged: BTreeSet<Snapshot>,
    copied: BackupSummary,
}

/// Brings the archive up to date with a collection. Only one backup of a collection may write to an
/// archive at a time.
pub async fn backup(client: &Client, collection: &str, archive: &Archive) -> Result<BackupSummary> {
    let before = archive.manifest(collection).await?;
    let mut backup =
        Backup { client, archive, collection, purged: BTreeSet::new(), copied: BackupSummary::default() };
    let mut runs = before.as_ref().map(|manifest| manifest.runs.clone()).unwrap_or_default();
    for _ in 0..MAX_SEALS {
        let seal = with_retries(|| client.seal(collection)).await?;
        let is_sequel =
            |old: &ArchiveManifest| old.seal.created == seal.created && old.seal.through <= seal.through;
        ensure!(before.as_ref().is_none_or(is_sequel), backup.other_history());
        runs = backup.extend(runs, &seal).await?;
        // If a purge came after the seal, the archive might lack content without holding the purge
        // that explains it. In that case, go round again.
        if with_retries(|| client.collection(collection)).await?.last_purge <= seal.last_write {
            ensure!(
                archive.manifest(collection).await? == before,
                "another backup is writing to this archive"
            );
            return backup.finish(ArchiveManifest { version: VERSION, seal, runs }).await;
        }
    }
    bail!("purges of {collection} kept overtaking the backup")
}

impl Backup<'_> {
    async fn extend(&mut self, old: Vec<Run>, seal: &Seal) -> Result<Vec<Run>> {
        self.purged.clear();
        let head = head_of(&old)?;
        let new = self.copy(head, seal.last_write, &seal.chain).await?;
        let purged = self.purged.clone();
        let files = self.archive.files(self.collection).await?;
        let mut runs = Vec::new();
        for run in old {
            let head = head_of(&runs)?;
            let first_purged = purged.range(Snapshot(head.number.0 + 1)..).next();
            if first_purged.is_some_and(|&number| number <= run.last_write)
                || files.get(&run.file_name()) != Some(&run.bytes)
            {
                runs.extend(self.copy(head, run.last_write, &run.chain).await?);
                self.copied.replaced += 1;
            } else {
                runs.push(run);
            }
        }
        Ok([runs, new].concat())
    }

    /// Copies the writes after `head` and up to `through` into new files. It fails unless they lead
    /// to the hash chain `chain`.
    async fn copy(&mut self, head: ChainHead, through: Snapshot, chain: &str) -> Result<Vec<Run>> {
        let mut writer = RunWriter::after(head);
        let mut after = head.number;
        let mut runs = Vec::new();
        while after < through {
            let page = with_retries(|| self.client.history(self.collection, after, through)).await?;
            ensure!(page.through > after, "the node gave an empty page of history");
            after = page.through;
            self.purged.extend(page.purged);
            for write in page.writes {
                runs.extend(self.store(writer.push(write)?).await?);
            }
        }
        runs.extend(self.store(writer.end_run()?).await?);
        let reached = if runs.is_empty() { head } else { head_of(&runs)? };
        ensure!(reached.chain.to_string() == chain, self.other_history());
        Ok(runs)
    }

    async fn store(&mut self, ended: Option<(Run, Vec<u8>)>) -> Result<Option<Run>> {
        let Some(ended) = ended else { return Ok(None) };
        self.copied.files += 1;
        self.copied.bytes += ended.0.bytes;
        self.archive.put_run(self.collection, ended).await.map(Some)
    }

    async fn finish(self, manifest: ArchiveManifest) -> Result<BackupSummary> {
        self.archive.put_manifest(&manifest).await?;
        let listed: BTreeSet<String> = manifest.runs.iter().map(Run::file_name).collect();
        for name in self.archive.files(self.collection).await?.into_keys() {
            if name.ends_with(RUN_SUFFIX) && !listed.contains(&name) {
                self.archive.delete(self.collection, &name).await?;
            }
        }
        Ok(BackupSummary { last_write: manifest.seal.last_write, ..self.copied })
    }

    fn other_history(&self) -> String {
        let location = &self.archive.location;
        let collection = self.collection;
        format!("{location} holds another history of {collection} than the cluster, and was left as it was")
    }
}
