//! The progress file, from which an interrupted import resumes. It is one JSON object, which is
//! replaced before each write and after its acknowledgment, and deleted at the end.
//!
//! The file is never ahead of the cluster, but may be a few writes behind. It lists those writes,
//! so that a resumed run can settle them first.

use std::io::{ErrorKind, Write as _};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tideline_model::{Digest, DocId, Snapshot};

use super::batches::{Batches, ImportBatch, ImportPosition};
use super::unsettled::UnsettledWrite;
use crate::data::Remote;

/// The file that records how far an import has come, so that it can resume.
pub struct ProgressFile {
    path: PathBuf,
    note: SavedProgress,
    is_saved: bool,
    /// The collection's snapshot before this run's first batch.
    start: Snapshot,
}

#[derive(Default, Serialize, Deserialize)]
struct SavedProgress {
    /// A random number that is part of every idempotency key, so that a later import of the same
    /// file is not mistaken for a retry.
    run: u64,
    done: ImportPosition,
    /// One imported document, and the highest snapshot so far. Fetching it shows that the
    /// collection has not been replaced by another of the same name.
    #[serde(rename = "witness")]
    last_written: Option<(DocId, Snapshot)>,
    /// The writes beyond `done` that may have been sent, oldest first.
    #[serde(default)]
    unsettled: Vec<UnsettledWrite>,
    /// A hash of the full paths of the input.
    #[serde(default)]
    input: Digest,
}

impl ProgressFile {
    /// Loads the progress of an earlier run if there is one.
    pub fn open(path: PathBuf, input: Digest) -> Result<Self> {
        let (note, is_saved) = match std::fs::read(&path) {
            Err(fault) if fault.kind() == ErrorKind::NotFound => {
                (SavedProgress { run: rand::random(), input, ..Default::default() }, false)
            }
            bytes => (serde_json::from_slice(&bytes?).with_context(|| cant_resume(&path))?, true),
        };
        Ok(Self { path, note, is_saved, start: Snapshot::default() })
    }

    /// Whether an earlier run was interrupted while it read from these very paths.
    pub fn continues(&self, input: Digest) -> bool {
        self.is_saved && self.note.input == input
    }

    /// Advances `batches` past what an earlier run imported.
    pub async fn resume(&mut self, remote: &Remote, batches: &mut Batches) -> Result<()> {
        self.note.check(remote, batches).await.with_context(|| cant_resume(&self.path))?;
        let end = self.note.unsettled.iter().map(|write| write.end).max().unwrap_or(0);
        for write in &self.note.unsettled {
            let written = write.settle(remote, batches.look_ahead(end)?).await;
            batches.written.extend(written.context("can't settle a write that the last run began")?);
        }
        self.start = remote.snapshot().await?;
        Ok(())
    }

    /// Notes on disk that a batch of so many documents is about to be sent, and returns its idempotency key.
    pub fn begin(&mut self, batch: &ImportBatch, documents: usize) -> Result<String> {
        let key = format!("import-{:016x}-{documents}-{}", self.note.run, batch.end.digest);
        self.note.unsettled.push(UnsettledWrite {
            key: key.clone(),
            records: batch.records.iter().map(|record| record.fingerprint.clone()).collect(),
            end: batch.end.records,
            before: self.latest(),
            sent_at: SystemTime::now(),
        });
        self.save()?;
        Ok(key)
    }

    pub fn advance(&mut self, done: ImportPosition, id: DocId, snapshot: Snapshot) -> Result<()> {
        let highest = self.snapshot().map_or(snapshot, |earlier| earlier.max(snapshot));
        self.note.done = done;
        self.note.unsettled.retain(|write| write.end > done.records);
        self.note.last_written = Some((id, highest));
        self.save()
    }

    pub fn explain(&self) {
        if self.is_saved {
            eprintln!("{} records are in. The same command goes on from there.", self.note.done.records);
        }
    }

    /// Deletes the progress file. Returns a snapshot that holds every record.
    pub fn finish(self) -> Result<Snapshot> {
        if self.is_saved {
            std::fs::remove_file(&self.path)?;
        }
        Ok(self.latest())
    }

    fn latest(&self) -> Snapshot {
        self.snapshot().map_or(self.start, |written| written.max(self.start))
    }

    fn snapshot(&self) -> Option<Snapshot> {
        self.note.last_written.as_ref().map(|&(_, snapshot)| snapshot)
    }

    fn save(&mut self) -> Result<()> {
        let draft = self.path.with_added_extension("new");
        let save = || {
            let mut file = std::fs::File::create(&draft)?;
            file.write_all(&serde_json::to_vec(&self.note)?)?;
            file.sync_all()?;
            std::fs::rename(&draft, &self.path)
        };
        save().with_context(|| {
            format!("can't write {}; --progress names another place", self.path.display())
        })?;
        self.is_saved = true;
        Ok(())
    }
}

fn cant_resume(path: &Path) -> String {
    format!("can't resume; delete {} to import it all again", path.display())
}

impl SavedProgress {
    async fn check(&self, remote: &Remote, batches: &mut Batches) -> Result<()> {
        let Some((id, snapshot)) = &self.last_written else { return Ok(()) };
        let read = |node: tideline_client::Client| async move {
            node.document(&remote.name, id, Some(*snapshot)).await
        };
        if let Err(failure) = remote.nodes.with_retries(read).await {
            bail!("{} doesn't show what the last run wrote: {failure}", remote.name);
        }
        eprintln!("Resuming after record {}", self.done.records);
        batches.skip_to(self.done.records)?;
        ensure!(batches.mark() == self.done, "the first {} records have changed", self.done.records);
        Ok(())
    }
}
