//! The progress file, from which an interrupted import resumes. It is one JSON object, which is
//! replaced before each write and after its acknowledgment, and deleted at the end.
//!
//! The file is never ahead of the cluster, but may be a few writes behind. It lists those writes,
//! so that a resumed run can settle them first.

use std::collections::BTreeSet;
use std::io::{ErrorKind, Write as _};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tideline_model::{Digest, DocId, Snapshot};

use super::WRITES_IN_FLIGHT;
use super::batches::{Batches, ImportBatch, ImportPosition};
use super::known_mail::KnownMail;
use super::unsettled::{UnsettledWrite, find_unlisted, refuse_overtaken};
use super::witness::{Chain, Witness};
use super::written::Written;
use crate::data::Remote;

const UNSETTLED: &str = "can't settle a write that the last run began";
const IF_SAME_MAIL: &str = ". If this is the same mail, from which an older version read other words, delete that \
                            file and give --repeat --rejects FILE, which keeps tags. Another custodian's mail \
                            needs its own --set custodian=NAME";

/// The file that records how far an import has come, so that it can resume.
pub struct ProgressFile {
    path: PathBuf,
    note: SavedProgress,
    is_saved: bool,
    /// The collection's snapshot before this run's first batch.
    start: Snapshot,
    has_asked_for_chain: bool,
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
    /// What earlier runs are known to have written beyond `done`. It may lie anywhere in the input by now.
    #[serde(default)]
    written: Written,
    /// A hash of the filter of the API key that sent the unsettled writes. Older versions saved none.
    #[serde(default)]
    key_filter: Option<Digest>,
    /// Whether mail was set aside because of what the collection has.
    #[serde(default)]
    has_set_mail_aside: bool,
    /// It identifies the collection, unless it can't be read. Older versions saved none.
    #[serde(default)]
    chain: Option<Chain>,
    /// The snapshot of the witness's own write, which may be below the highest. Older versions saved none.
    #[serde(default)]
    witness_written_at: Option<Snapshot>,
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
        Ok(Self { path, note, is_saved, start: Snapshot::default(), has_asked_for_chain: false })
    }

    /// Whether an earlier run was interrupted while it read from these very paths.
    pub fn continues(&self, input: Digest) -> bool {
        self.is_saved && self.note.input == input
    }

    /// Advances `batches` past what an earlier run imported.
    pub async fn skip_done(
        &self,
        remote: &Remote,
        batches: &mut Batches,
        known_mail: Option<&mut KnownMail>,
    ) -> Result<()> {
        self.note.skip_done(remote, batches, known_mail).await.with_context(|| cant_resume(&self.path))
    }

    /// Finds out what an earlier run has written beyond the records that have been skipped.
    pub async fn resume(&mut self, remote: &Remote, batches: &mut Batches, is_all_mail: bool) -> Result<()> {
        let done = self.note.done;
        ensure!(
            batches.mark() == done,
            "{}: the first {} records have changed{}",
            cant_resume(&self.path),
            done.records,
            if is_all_mail { IF_SAME_MAIL } else { "" }
        );
        let key_filter = key_filter(remote).await?;
        if self.is_saved {
            self.settle(remote, batches, key_filter).await?;
        }
        // No digest covers the first writes. The ids of mail do, since they are hashes of its bytes.
        if is_all_mail && done.records == 0 && self.note.written.ids().next().is_some() {
            let ids = BTreeSet::from_iter(batches.look_further().iter().map(|it| &it.document.id));
            let is_same = self.note.written.ids().all(|id| ids.contains(id));
            ensure!(is_same, "{}: the first records have changed{IF_SAME_MAIL}", cant_resume(&self.path));
        }
        self.note.key_filter = Some(key_filter);
        self.start = remote.snapshot().await?;
        self.find_witness(remote).await?;
        if self.note.last_written.is_some() {
            self.note_chain(remote, self.start).await;
        }
        batches.written = self.note.written.clone();
        Ok(())
    }

    async fn settle(&mut self, remote: &Remote, batches: &mut Batches, key_filter: Digest) -> Result<()> {
        let Some(earlier_filter) = self.note.key_filter else {
            let ahead = batches.look_batches_ahead(WRITES_IN_FLIGHT)?;
            self.note.written.extend(find_unlisted(remote, ahead, self.snapshot()).await.context(UNSETTLED)?);
            return Ok(());
        };
        let unsettled = std::mem::take(&mut self.note.unsettled);
        let end = unsettled.iter().map(|write| write.end).fold(self.note.done.records, u64::max);
        let known = unsettled.iter().map(|write| write.before).chain(self.snapshot()).max();
        let ahead = batches.look_ahead(end)?;
        for write in unsettled {
            if write.settle(remote, ahead, earlier_filter == key_filter).await.context(UNSETTLED)? {
                write.corrected.iter().for_each(|id| self.note.written.forget(id));
                self.note.written.extend(write.records);
            }
        }
        let Some(known) = known else { return Ok(()) };
        refuse_overtaken(remote, batches.look_further(), &self.note.written, known).await
    }

    /// Asks for the chain once in a run, at a snapshot that has some of this import. If that fails, the witness
    /// has to identify the collection alone.
    pub async fn note_chain(&mut self, remote: &Remote, snapshot: Snapshot) {
        if !std::mem::replace(&mut self.has_asked_for_chain, true)
            && let Ok(Some(chain)) = Chain::at(remote, snapshot).await
        {
            self.note.chain = Some(chain);
        }
    }

    /// If no write has been acknowledged, one of those that were settled has to identify the collection.
    async fn find_witness(&mut self, remote: &Remote) -> Result<()> {
        for id in self.note.written.ids() {
            if self.note.last_written.is_none() && remote.document(id, Some(self.start)).await?.is_some() {
                self.note.last_written = Some((id.clone(), self.start));
            }
        }
        Ok(())
    }

    pub fn note_mail_set_aside(&mut self) {
        self.note.has_set_mail_aside = true;
    }

    /// Notes on disk that a batch is about to be sent, and returns its idempotency key.
    pub fn begin(&mut self, batch: &ImportBatch) -> Result<String> {
        let key = format!("import-{:016x}-{:016x}", self.note.run, rand::random::<u64>());
        self.note.unsettled.push(UnsettledWrite {
            key: key.clone(),
            records: batch.records.iter().map(|record| record.fingerprint.clone()).collect(),
            corrected: batch.corrected.clone(),
            end: batch.end.records,
            before: self.latest(),
            sent_at: SystemTime::now(),
        });
        self.save()?;
        Ok(key)
    }

    pub fn advance(
        &mut self,
        done: ImportPosition,
        written: Written,
        id: DocId,
        snapshot: Snapshot,
    ) -> Result<()> {
        let highest = self.snapshot().map_or(snapshot, |earlier| earlier.max(snapshot));
        self.note.done = done;
        self.note.written = written;
        self.note.unsettled.retain(|write| write.end > done.records);
        self.note.last_written = Some((id, highest));
        self.note.witness_written_at = Some(snapshot);
        self.save()
    }

    pub fn explain(&self) {
        if self.is_saved {
            eprintln!("{} records are in. The same command goes on from there.", self.note.done.records);
        }
    }

    /// Deletes the progress file.
    pub fn finish(self) -> Result<()> {
        if self.is_saved {
            std::fs::remove_file(&self.path)?;
        }
        Ok(())
    }

    /// A snapshot that holds every record so far.
    pub fn latest(&self) -> Snapshot {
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

async fn key_filter(remote: &Remote) -> Result<Digest> {
    let key = remote.key().await?;
    Ok(Digest::of(&serde_json::to_vec(&(key.filter, key.scopes))?))
}

fn cant_resume(path: &Path) -> String {
    format!("can't resume; delete {} to import it all again", path.display())
}

impl SavedProgress {
    async fn skip_done(
        &self,
        remote: &Remote,
        batches: &mut Batches,
        mut known_mail: Option<&mut KnownMail>,
    ) -> Result<()> {
        let Some((id, snapshot)) = &self.last_written else { return Ok(()) };
        let is_another = || format!("{} doesn't show what the last run wrote", remote.name);
        if let Some(chain) = &self.chain {
            chain.check(remote).await.with_context(is_another)?;
        }
        eprintln!("Resuming after record {}", self.done.records);
        let mut witness = Witness::new(id.clone(), *snapshot, self.witness_written_at);
        while let skipped = batches.skip_towards(self.done.records)?
            && !skipped.is_empty()
        {
            witness.note_skipped(&skipped);
            // The list of bad records has been begun anew, so what was set aside has to be found again.
            if let Some(known_mail) = known_mail.as_mut().filter(|_| self.has_set_mail_aside) {
                known_mail.leave_out(remote, skipped, &mut batches.totals).await?;
            }
        }
        // Records that have changed are refused next, with a better reason.
        if batches.mark() != self.done {
            return Ok(());
        }
        witness.check(remote, &self.written).await.with_context(is_another)
    }
}
