//! The progress file, from which an interrupted import resumes. It is one JSON object, which is
//! replaced after each acknowledged write and deleted at the end.
//!
//! The file is never ahead of the cluster, but may be a few writes behind. Those writes are sent
//! again with the same idempotency keys as before, so they take effect only once.

use std::io::{ErrorKind, Write as _};
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tideline_model::{DocId, Snapshot, Write};

use super::batches::{Batches, ImportPosition};
use crate::data::Remote;

/// The file that records how far an import has come, so that it can resume.
pub struct ProgressFile {
    path: PathBuf,
    note: SavedProgress,
    is_saved: bool,
}

#[derive(Serialize, Deserialize)]
struct SavedProgress {
    /// A random number that is part of every idempotency key, so that a later import of the same
    /// file is not mistaken for a retry.
    run: u64,
    done: ImportPosition,
    /// One imported document, and the highest snapshot so far. Fetching it shows that the
    /// collection has not been replaced by another of the same name.
    #[serde(rename = "witness")]
    last_written: Option<(DocId, Snapshot)>,
}

impl ProgressFile {
    /// Loads the progress of an earlier run if there is one, and advances `batches` past what that
    /// run imported.
    pub async fn resume(path: PathBuf, remote: &Remote, batches: &mut Batches) -> Result<Self> {
        let cant_resume = || format!("can't resume; delete {} to import it all again", path.display());
        let note = match std::fs::read(&path) {
            Err(fault) if fault.kind() == ErrorKind::NotFound => {
                let note = SavedProgress {
                    run: rand::random(),
                    done: ImportPosition::default(),
                    last_written: None,
                };
                return Ok(Self { path, note, is_saved: false });
            }
            bytes => serde_json::from_slice::<SavedProgress>(&bytes?).with_context(cant_resume)?,
        };
        note.check(remote, batches).await.with_context(cant_resume)?;
        Ok(Self { path, note, is_saved: true })
    }

    /// The idempotency key of a write. It first makes sure that the run's number is on disk, so
    /// that a resumed run uses the same keys.
    pub fn key_of(&mut self, write: &Write, end: ImportPosition) -> Result<String> {
        if !self.is_saved {
            self.save()?;
        }
        Ok(format!("import-{:016x}-{}-{}", self.note.run, write.changes.len(), end.digest))
    }

    pub fn advance(&mut self, done: ImportPosition, id: DocId, snapshot: Snapshot) -> Result<()> {
        let highest = self.snapshot().map_or(snapshot, |earlier| earlier.max(snapshot));
        self.note.done = done;
        self.note.last_written = Some((id, highest));
        self.save()
    }

    pub fn explain(&self) {
        if self.is_saved {
            eprintln!("{} records are in. The same command goes on from there.", self.note.done.records);
        }
    }

    /// Deletes the progress file. Returns a snapshot that holds every record, or `None` if there
    /// were no records.
    pub fn finish(self) -> Result<Option<Snapshot>> {
        if self.is_saved {
            std::fs::remove_file(&self.path)?;
        }
        Ok(self.snapshot())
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
