//! Backs a live collection up to an archive, by adding the writes that the archive lacks.
//!
//! New files are written first and the manifest next, and only then is anything deleted. A backup
//! that is interrupted therefore leaves the previous one intact.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;

use anyhow::{Result, bail, ensure};
use futures::TryStreamExt;
use tideline_api::{HistoryBody, KeyEndBody, Seal, SealFiles};
use tideline_client::Client;
use tideline_model::{Change, DocId, ErrorCode, Snapshot, Write};

use crate::folder::drafted;
use crate::format::{
    ArchiveManifest, ChainHead, KEYS, ListedFile, MANIFEST, RUN_SUFFIX, Run, RunWriter, head_of,
};
use crate::restore::note_erasures;
use crate::store::Claim;
use crate::{Archive, keys, with_retries};

/// How many times a backup goes on to a newer seal, because it has copied an erasure whose purge
/// came after its seal, or because the signing keys have changed since.
const MAX_SEALS: usize = 64;

/// What one backup added to its archive.
#[derive(Clone, Copy, Debug, Default)]
pub struct BackupSummary {
    pub last_write: Snapshot,
    pub files: u64,
    pub bytes: u64,
    /// How many existing files were written again, because a purge changed them or because they
    /// were missing or damaged.
    pub replaced: u64,
    /// How many earlier files of idempotency keys the store would not delete.
    pub undeleted_keys: u64,
    /// Whether the store keeps old versions of the files that were replaced, purged content included.
    pub keeps_old_versions: bool,
}

struct Backup<'a> {
    client: &'a Client,
    archive: &'a Archive,
    collection: &'a str,
    notes: PurgeNotes,
    copied: BackupSummary,
}

/// What the writes that have been copied so far say about purges.
#[derive(Default)]
struct PurgeNotes {
    /// The number of the last purge of each id.
    purges: BTreeMap<DocId, Snapshot>,
    /// The numbers of the earlier writes whose content those purges erase.
    purged: BTreeSet<Snapshot>,
    /// The ids whose content came erased, and whose purge has not come yet.
    unexplained: BTreeSet<DocId>,
}

/// Brings the archive up to date with a collection. Of two backups of a collection that write to an
/// archive at once, one fails.
pub async fn backup(client: &Client, collection: &str, archive: &Archive) -> Result<BackupSummary> {
    // A misspelt name must not leave a folder in the archive.
    with_retries(|| client.collection(collection)).await?;
    let claim = archive.claim(collection).await?;
    let mut backup = Backup {
        client,
        archive,
        collection,
        notes: PurgeNotes::default(),
        copied: BackupSummary::default(),
    };
    let seal = with_retries(|| client.seal(collection)).await?;
    if let Some(old) = &claim.manifest {
        backup.require_sequel(old, &seal).await?;
    }
    let files_before = archive.files(collection).await?;
    match backup.write_files(claim.manifest.as_ref(), seal).await {
        Ok((manifest, keys)) => backup.finish(manifest, keys, &claim).await,
        Err(error) => {
            // If this fails too, the next backup deletes the files.
            _ = backup.take_back(&claim, &files_before).await;
            Err(error)
        }
    }
}

impl Backup<'_> {
    /// Fails unless the cluster's history continues the archive's. That shows only at the end of
    /// the hash chain, and nothing of another history may be stored even for a moment. So the new
    /// writes are read once just for this.
    async fn require_sequel(&self, old: &ArchiveManifest, seal: &Seal) -> Result<()> {
        ensure!(old.seal.created == seal.created && old.seal.through <= seal.through, self.other_history());
        if let Some(record) = record_missing_from(seal, old) {
            bail!("{}: only the archive has {record}. Back up into a new one", self.other_history());
        }
        let mut head = head_of(&old.runs)?;
        let mut after = head.number;
        while after < seal.last_write {
            let page = self.page(after, seal.last_write).await?;
            after = page.through;
            for write in page.writes {
                let (number, write) = write.into_parts()?;
                head = head.then(number, &write)?;
            }
        }
        ensure!(head.chain.to_string() == seal.chain, self.other_history());
        Ok(())
    }

    /// Writes every run that the new manifest needs. Returns that manifest, signed, and its file of keys.
    async fn write_files(
        &mut self,
        old: Option<&ArchiveManifest>,
        mut seal: Seal,
    ) -> Result<(ArchiveManifest, Option<Vec<u8>>)> {
        // The keys come first, so that a drop which lets the writes be copied can't take them away.
        let (mut keys, mut keys_through) = (keys::fetch(self.client, &seal).await?, seal.last_write);
        let mut runs = match old {
            Some(old) => self.mend(old).await?,
            None => Vec::new(),
        };
        for _ in 0..MAX_SEALS {
            let mut manifest = self.extend(runs, seal).await?;
            manifest.runs = self.erase(&manifest).await?;
            if manifest.seal.last_write != keys_through {
                (keys, keys_through) =
                    (keys::fetch(self.client, &manifest.seal).await?, manifest.seal.last_write);
            }
            if self.sign(&mut manifest, keys.as_deref()).await? {
                return Ok((manifest, keys));
            }
            (seal, runs) = (self.seal_after(&manifest.seal).await?, manifest.runs);
        }
        bail!("rotations of the signing keys kept overtaking the backup of {}", self.collection)
    }

    /// Has a node sign the manifest's files. Returns `false` if that needs a newer seal.
    async fn sign(&self, manifest: &mut ArchiveManifest, keys: Option<&[u8]>) -> Result<bool> {
        if !manifest.signs_files() {
            return Ok(true);
        }
        manifest.idempotency_keys = keys.map(ListedFile::of);
        let request = SealFiles { seal: manifest.seal.clone(), files: manifest.files_digest().to_string() };
        match with_retries(|| self.client.seal_files(&request)).await {
            Err(failure) if failure.code() == Some(ErrorCode::Conflict) => return Ok(false),
            signed => manifest.seal = signed?,
        }
        Ok(true)
    }

    async fn seal_after(&self, seal: &Seal) -> Result<Seal> {
        let newer = with_retries(|| self.client.seal(self.collection)).await?;
        let is_same = newer.created == seal.created && newer.through >= seal.through;
        ensure!(is_same, "{} was replaced during the backup", self.collection);
        Ok(newer)
    }

    /// Returns the archive's runs, after fetching again those that are missing or damaged.
    async fn mend(&mut self, old: &ArchiveManifest) -> Result<Vec<Run>> {
        let soundness = self.archive.check_runs(self.collection, &old.runs).await;
        let mut runs = Vec::new();
        for (place, (run, is_sound)) in old.runs.iter().zip(soundness).enumerate() {
            if !is_sound {
                runs.extend(self.copy(head_of(&runs)?, run.last_write, &run.chain).await?);
                self.copied.replaced += 1;
                continue;
            }
            if !self.notes.unexplained.is_empty() {
                for (_, write) in self.read(old, place).await? {
                    note_erasures(&write, &mut self.notes.unexplained);
                }
            }
            runs.push(run.clone());
        }
        Ok(runs)
    }

    /// Adds the writes up to the seal. If a later purge has already erased some of their content,
    /// the archive needs that purge too, so this goes on to a newer seal. Each such round copies
    /// only what was written during the one before.
    async fn extend(&mut self, mut runs: Vec<Run>, mut seal: Seal) -> Result<ArchiveManifest> {
        for _ in 0..MAX_SEALS {
            runs.extend(self.copy(head_of(&runs)?, seal.last_write, &seal.chain).await?);
            let Some(id) = self.notes.unexplained.first() else {
                return Ok(ArchiveManifest::new(seal, runs));
            };
            let newer = self.seal_after(&seal).await?;
            ensure!(
                newer.chain != seal.chain,
                "the cluster lacks the content of {id}, and no purge explains it: purge that id"
            );
            seal = newer;
        }
        bail!("purges of {} kept overtaking the backup", self.collection)
    }

    /// Returns the manifest's runs, after rewriting those that hold what its purges erase. The
    /// cluster is not asked for them, since it would also leave out what still newer purges erase.
    async fn erase(&mut self, manifest: &ArchiveManifest) -> Result<Vec<Run>> {
        let cluster_by = manifest.schema().cluster_by;
        let mut runs = Vec::new();
        for (place, run) in manifest.runs.iter().enumerate() {
            let head = head_of(&runs)?;
            let is_touched = self.notes.touch(head.number, run.last_write);
            let writes = if is_touched { self.read(manifest, place).await? } else { Vec::new() };
            if !writes.iter().any(|(at, write)| self.notes.erase_from(at.number, write)) {
                runs.push(run.clone());
                continue;
            }
            let mut writer = RunWriter::after(head);
            for (ChainHead { number, .. }, write) in writes {
                let write = self.notes.erased(number, write, cluster_by.as_deref());
                runs.extend(self.store(writer.push((number, write).into())?).await?);
            }
            runs.extend(self.store(writer.end_run()?).await?);
            ensure!(head_of(&runs)?.chain.to_string() == run.chain, "an erasure changed the hash chain");
            self.copied.replaced += 1;
        }
        Ok(runs)
    }

    /// Copies the writes after `head` and up to `through` into new files. It fails unless they lead
    /// to the hash chain `chain`.
    async fn copy(&mut self, head: ChainHead, through: Snapshot, chain: &str) -> Result<Vec<Run>> {
        let mut writer = RunWriter::after(head);
        let mut after = head.number;
        let mut runs = Vec::new();
        while after < through {
            let page = self.page(after, through).await?;
            after = page.through;
            self.notes.add(&page);
            for write in page.writes {
                runs.extend(self.store(writer.push(write)?).await?);
            }
        }
        runs.extend(self.store(writer.end_run()?).await?);
        let reached = if runs.is_empty() { head } else { head_of(&runs)? };
        ensure!(reached.chain.to_string() == chain, "{} was replaced during the backup", self.collection);
        Ok(runs)
    }

    async fn page(&self, after: Snapshot, through: Snapshot) -> Result<HistoryBody> {
        let page = with_retries(|| self.client.history(self.collection, after, through)).await?;
        ensure!(page.through > after, "the node gave an empty page of history");
        Ok(page)
    }

    async fn read(&self, manifest: &ArchiveManifest, place: usize) -> Result<Vec<(ChainHead, Write)>> {
        Ok(pin!(self.archive.runs(manifest, place..place + 1)).try_next().await?.unwrap_or_default())
    }

    async fn store(&mut self, ended: Option<(Run, Vec<u8>)>) -> Result<Option<Run>> {
        let Some(ended) = ended else { return Ok(None) };
        self.copied.files += 1;
        self.copied.bytes += ended.0.bytes;
        self.archive.put_run(self.collection, ended).await.map(Some)
    }

    /// Replaces the manifest, and deletes the files that it doesn't need. They are listed first, so
    /// that those of a backup which begins just afterwards are safe even without a lock.
    async fn finish(
        mut self,
        manifest: ArchiveManifest,
        keys: Option<Vec<u8>>,
        claim: &Claim,
    ) -> Result<BackupSummary> {
        let files = self.archive.files(self.collection).await?;
        let is_there = |run: &Run| files.get(&run.file_name()) == Some(&run.bytes);
        let is_unchanged = self.archive.manifest(self.collection).await? == claim.manifest;
        ensure!(
            is_unchanged && manifest.runs.iter().all(is_there),
            "another backup is writing to this archive"
        );
        let keys_name = manifest.keys_file_name().filter(|_| keys.is_some());
        if let Some((name, keys)) = keys_name.as_ref().zip(keys) {
            self.archive.put(self.collection, name, keys).await?;
        }
        self.archive.put_manifest(&manifest, claim).await?;
        let old_keys =
            files.keys().filter(|&name| name.starts_with(KEYS) && Some(name) != keys_name.as_ref());
        // They hold no document, so a store that allows no deletion at all still takes backups.
        for name in old_keys {
            self.copied.undeleted_keys +=
                u64::from(self.archive.delete(self.collection, name).await.is_err());
        }
        self.delete_unlisted(files.into_keys(), &manifest.runs).await?;
        Ok(BackupSummary {
            last_write: manifest.seal.last_write,
            keeps_old_versions: claim.keeps_old_versions(),
            ..self.copied
        })
    }

    /// Deletes the files that a failed backup has added. Without a lock they are left to the next
    /// backup, because one that runs now may have written the same files.
    async fn take_back(&self, claim: &Claim, files_before: &BTreeMap<String, u64>) -> Result<()> {
        if claim.lock.is_none() {
            return Ok(());
        }
        let files = self.archive.files(self.collection).await?.into_keys();
        let runs = claim.manifest.as_ref().map_or(&[][..], |manifest| &manifest.runs);
        self.delete_unlisted(files.filter(|name| !files_before.contains_key(name)), runs).await
    }

    /// Deletes those of `names` that are drafts, or are files of runs other than `runs`.
    async fn delete_unlisted(&self, names: impl Iterator<Item = String>, runs: &[Run]) -> Result<()> {
        let listed: BTreeSet<String> = runs.iter().map(Run::file_name).collect();
        for name in names.filter(|name| !listed.contains(name)) {
            let is_draft = drafted(&name).is_some_and(|name| name == MANIFEST || name.ends_with(RUN_SUFFIX));
            if is_draft || name.ends_with(RUN_SUFFIX) {
                self.archive.delete(self.collection, &name).await?;
            }
        }
        Ok(())
    }

    fn other_history(&self) -> String {
        let location = &self.archive.location;
        let collection = self.collection;
        format!("{location} holds another history of {collection} than the cluster, and was left as it was")
    }
}

/// Describes something that an archive records beside the writes, and that would be lost with its manifest.
fn record_missing_from(seal: &Seal, old: &ArchiveManifest) -> Option<String> {
    if let Some(key) = old.seal.signers.iter().find(|key| !seal.signers.contains(key)) {
        return Some(format!("the signing key {key}"));
    }
    if seal.settings.token_rule != old.seal.settings.token_rule {
        return Some(format!("the token rule {}", u32::from(old.schema().token_rule)));
    }
    let attributes = seal.settings.clone().into_schema().attributes;
    if let Some((name, _)) =
        old.schema().attributes.iter().find(|(name, kind)| attributes.get(*name) != Some(kind))
    {
        return Some(format!("the attribute {name}"));
    }
    let (old_ends, ends) = (old.seal.ends_of_keys()?, seal.ends_of_keys()?);
    let mut retired = old_ends.iter().filter(|(_, end)| end.retired_at.is_some());
    // After the restore of an archive without ends, a key is unknown, and not in use again.
    let is_in_use = |end: &KeyEndBody| end.retired_at.is_none() && end.in_use_through > Snapshot(0);
    let (key, _) = retired.find(|(key, _)| ends.get(*key).is_some_and(is_in_use))?;
    Some(format!("the retirement of the signing key {key}"))
}

impl PurgeNotes {
    fn add(&mut self, page: &HistoryBody) {
        self.purged.extend(&page.purged);
        for write in &page.writes {
            self.unexplained.extend(write.erased.iter().chain(&write.erased_patch).map(|it| it.id.clone()));
            for id in &write.purge {
                self.unexplained.remove(id);
                self.purges.insert(id.clone(), write.number);
            }
        }
    }

    /// Whether the purges concern a write after `after` and up to `through`.
    fn touch(&self, after: Snapshot, through: Snapshot) -> bool {
        self.purged.range(Snapshot(after.0 + 1)..).next().is_some_and(|&number| number <= through)
    }

    /// Whether the write still has content that the purges erase.
    fn erase_from(&self, number: Snapshot, write: &Write) -> bool {
        write.changes.iter().any(|change| self.erase(number, change))
    }

    fn erased(&self, number: Snapshot, write: Write, cluster_by: Option<&str>) -> Write {
        let erased = |change| if self.erase(number, &change) { change.erased(cluster_by) } else { change };
        Write { changes: write.changes.into_iter().map(erased).collect(), ..write }
    }

    fn erase(&self, number: Snapshot, change: &Change) -> bool {
        matches!(change, Change::Upsert(_) | Change::Patch(_))
            && self.purges.get(change.id()).is_some_and(|&purge| purge > number)
    }
}
