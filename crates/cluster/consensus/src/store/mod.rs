//! A voter's durable state: its vote, its log and its Raft snapshot.
//!
//! Everything is held in memory, and one task writes the changes to disk. There are two files, both made of
//! [`frame`]s. `log/snapshot` is the [`raft_snapshot`]. `log/journal` has one frame for each sync, which
//! holds a stored list of [`JournalRecord`]s.
//!
//! The journal is rewritten from memory after a start, a purge or any failure, so nothing relies on a file
//! whose sync has once failed. While the disk is failing, writers wait and get no error.

mod bootstrap;
pub mod frame;
mod image;
mod raft;
pub mod raft_snapshot;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use openraft::EntryPayload;
use parking_lot::Mutex;
use tideline_codec::stored::encode;
use tideline_model::{Error, Lineage};
use tideline_runtime::{Disk, Env, File};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep};

pub use bootstrap::BootstrapState;
pub use image::{Image, JournalRecord};
pub use raft_snapshot::open_raft_snapshot;

use crate::recovery::{Era, Tip};
use crate::types::RaftSnapshot;

const JOURNAL: &str = "log/journal";
const SNAPSHOT: &str = "log/snapshot";
pub const DISK_RETRY: Duration = Duration::from_millis(500);

/// A handle to the store. Clones share it.
#[derive(Clone)]
pub struct Store(Arc<Shared>);

struct Shared {
    env: Env,
    bootstrap: BootstrapState,
    state: Mutex<State>,
    /// Wakes the task that writes the journal.
    work: Notify,
    saving_snapshot: tokio::sync::Mutex<()>,
}

type Waiter = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct State {
    image: Image,
    /// The records that are in the image but not yet in the journal.
    unwritten: Vec<JournalRecord>,
    /// What the bootstrap state must say before the journal is next written.
    membership_to_record: Option<Tip>,
    /// Called once all records that were written before them are durable.
    waiters: Vec<Waiter>,
    failure: Option<Error>,
    /// Until this time, an election in which this node has voted may still be waiting for other disks that
    /// are as slow as this one.
    voting_until: Option<Instant>,
    voted_at: Option<Instant>,
}

/// The open journal file. Every byte of it has been synced.
struct Journal {
    file: Box<dyn File>,
    frames: u64,
}

impl Store {
    /// Reads the store, and starts the task that writes it. Damaged files are copied aside for the operator.
    /// If the store is intact or absent, nothing is written.
    pub async fn open(env: &Env, bootstrap_disk: Arc<dyn Disk>) -> io::Result<Store> {
        let bootstrap = BootstrapState::open(env, bootstrap_disk).await?;
        let disk = env.disk.clone();
        let image = env.blocking(move || load(&*disk)).await?;
        let state = Mutex::new(State { image, ..State::default() });
        let store = Store(Arc::new(Shared {
            env: env.clone(),
            bootstrap,
            state,
            work: Default::default(),
            saving_snapshot: Default::default(),
        }));
        tokio::spawn(store.clone().keep_writing());
        Ok(store)
    }

    pub fn bootstrap_state(&self) -> &BootstrapState {
        &self.0.bootstrap
    }

    /// Looks at the store's contents, which may include changes that are not durable yet.
    pub fn read<T>(&self, look: impl FnOnce(&Image) -> T) -> T {
        look(&self.0.state.lock().image)
    }

    /// Applies records in memory. They become durable in this order, at the next [`Store::flush`].
    pub fn write(&self, records: impl IntoIterator<Item = JournalRecord>) {
        let mut state = self.0.state.lock();
        for record in records {
            state.note_change_of_members(&record);
            state.image.apply(record.clone());
            state.unwritten.push(record);
        }
    }

    fn when_durable(&self, waiter: impl FnOnce() + Send + 'static) {
        self.0.state.lock().waiters.push(Box::new(waiter));
        self.0.work.notify_one();
    }

    /// Returns once everything that was written before this call is durable.
    pub async fn flush(&self) {
        let (done, is_done) = oneshot::channel();
        self.when_durable(move || _ = done.send(()));
        if is_done.await.is_err() {
            // The runtime is shutting down.
            std::future::pending().await
        }
    }

    /// Why the journal can't be written just now, or `None` if the disk is working.
    pub fn failure(&self) -> Option<Error> {
        self.0.state.lock().failure.clone()
    }

    pub fn lineage(&self) -> Lineage {
        self.read(|image| Era::of(image.vote.map_or(0, |vote| vote.leader_id.term)).lineage())
    }

    /// Whether an election in which this node has voted may still succeed.
    pub fn is_voting(&self) -> bool {
        self.0.state.lock().voting_until.is_some_and(|until| Instant::now() < until)
    }

    /// Whether Raft has changed its vote within the last `time`. Beginning to follow a new leader is such a change.
    pub fn has_voted_within(&self, time: Duration) -> bool {
        self.0.state.lock().voted_at.is_some_and(|at| at.elapsed() < time)
    }

    /// Returns once this Raft snapshot or a newer one is durable.
    pub async fn save_snapshot(&self, snapshot: &RaftSnapshot) {
        let _guard = self.0.saving_snapshot.lock().await;
        let saved = self.read(|image| image.snapshot.as_ref()?.meta.last_log_id);
        if saved >= snapshot.meta.last_log_id {
            return;
        }
        loop {
            let disk = self.0.env.disk.clone();
            let bytes = snapshot.snapshot.clone();
            let Err(error) = self.0.env.blocking(move || disk.replace(SNAPSHOT, &bytes)).await else { break };
            self.0.env.failures.report("compact_log", &Error::disk("saving the log's snapshot", &error));
            sleep(DISK_RETRY).await;
        }
        self.0.state.lock().image.snapshot = Some(snapshot.clone());
    }

    async fn keep_writing(self) {
        let mut journal = None;
        loop {
            self.0.work.notified().await;
            let waiters = std::mem::take(&mut self.0.state.lock().waiters);
            while let Err(error) = self.write_out(&mut journal).await {
                if self.0.state.lock().failure.replace(Error::disk("writing the log", &error)).is_none() {
                    tracing::error!(%error, "can't write the log; trying again until the disk works");
                }
                sleep(DISK_RETRY).await;
            }
            self.0.state.lock().failure = None;
            waiters.into_iter().for_each(|waiter| waiter());
        }
    }

    /// Appends the unwritten records with one sync, or rewrites the journal if it is not open or entries were
    /// purged. After a failure `journal` is left as `None`.
    async fn write_out(&self, journal: &mut Option<Journal>) -> io::Result<()> {
        let (open, records, membership_to_record) = {
            let mut state = self.0.state.lock();
            let records = std::mem::take(&mut state.unwritten);
            if records.is_empty() && state.failure.is_none() {
                return Ok(());
            }
            let has_purged = records.iter().any(|record| matches!(record, JournalRecord::Purge(_)));
            let open = journal.take().filter(|_| !has_purged);
            let records = if open.is_some() { records } else { state.image.records() };
            (open, records, state.membership_to_record)
        };
        if let Some(tip) = membership_to_record {
            self.bootstrap_state().raise(tip).await?;
        }
        let disk = self.0.env.disk.clone();
        let write = move || match open {
            Some(open) => open.append(&records),
            None => Journal::replace(&*disk, &records),
        };
        *journal = Some(self.0.env.blocking(write).await?);
        Ok(())
    }
}

impl State {
    /// When a change of members arrives, arranges for the previous one to be recorded in the bootstrap state.
    ///
    /// A change is proposed only once the previous one is committed, so that one is safe to record, and it is
    /// recorded before the new one is acknowledged. By the time that a voter has been removed, a majority of
    /// the remaining ones can therefore never forget that the removal began.
    fn note_change_of_members(&mut self, record: &JournalRecord) {
        if let JournalRecord::Entry(entry) = record
            && let EntryPayload::Membership(_) = entry.payload
        {
            self.image.apply(JournalRecord::Truncate(entry.log_id.index));
            self.membership_to_record =
                self.membership_to_record.max(self.image.membership().log_id().map(Tip::from));
        }
    }
}

impl Journal {
    fn replace(disk: &dyn Disk, records: &[JournalRecord]) -> io::Result<Self> {
        // Only the last frame of a file can be torn. The empty frame after the first ensures that damage to
        // the first is never taken for a torn write.
        let mut content = frame::seal(0, &encode(&records));
        content.extend(frame::seal(1, &encode(&Vec::<JournalRecord>::new())));
        disk.replace(JOURNAL, &content)?;
        Ok(Self { file: disk.reopen(JOURNAL, content.len() as u64)?, frames: 2 })
    }

    fn append(mut self, records: &[JournalRecord]) -> io::Result<Self> {
        self.file.append(&frame::seal(self.frames, &encode(&records)))?;
        self.file.sync()?;
        self.frames += 1;
        Ok(self)
    }
}

/// Reads both files. If they are damaged, it keeps copies of them, and replaces them with what could be read.
fn load(disk: &dyn Disk) -> io::Result<Image> {
    let journal = disk.read(JOURNAL)?;
    let snapshot = disk.read(SNAPSHOT)?;
    let loaded = Image::load(journal.as_deref().unwrap_or_default(), snapshot.clone());
    // An unknown record must not be treated as damage. Otherwise every voter that went back to this program
    // would cut its log off at that record.
    let (image, is_intact) =
        loaded.map_err(|error| io::Error::other(format!("a later version of Tideline wrote it: {error}")))?;
    if !is_intact {
        tracing::error!("the log is damaged; its files are kept as log/*.damaged, and it counts as empty");
        for (path, content) in [(JOURNAL, journal), (SNAPSHOT, snapshot)] {
            if let Some(content) = content {
                disk.replace(&format!("{path}.damaged"), &content)?;
            }
        }
        // The journal is marked as not whole before the snapshot is removed, so that a crash between the two
        // steps can't make what is left look complete.
        Journal::replace(disk, &image.records())?;
        if image.snapshot.is_none() {
            disk.remove(SNAPSHOT)?;
            disk.sync_folder("log")?;
        }
    }
    Ok(image)
}

#[cfg(test)]
mod tests;
