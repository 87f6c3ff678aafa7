//! A voter's vote, log and snapshot: all in memory, and made durable by one writing task.
//!
//! Both files are made of [`frame`]s. One is the [`raft_snapshot`]. The other, `log/journal`, has a frame for each
//! sync, holding a stored list of [`JournalRecord`]s.
//! The journal is written anew from memory after a start, a purge or any failure, so
//! nothing relies on a file whose sync once failed. While the disk fails, writers just wait.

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

#[derive(Clone)]
pub struct Store(Arc<Shared>);

struct Shared {
    env: Env,
    bootstrap: BootstrapState,
    state: Mutex<State>,
    work: Notify,
    saving_snapshot: tokio::sync::Mutex<()>,
}

type Waiter = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct State {
    image: Image,
    unwritten: Vec<JournalRecord>,
    /// What the mark must say before the journal is next written.
    membership_to_record: Option<Tip>,
    waiters: Vec<Waiter>,
    failure: Option<Error>,
    /// Until when an election that this node has voted in may just be waiting for disks like ours.
    voting_until: Option<Instant>,
    voted_at: Option<Instant>,
}

/// The journal's file, every byte of which is synced.
struct Journal {
    file: Box<dyn File>,
    frames: u64,
}

impl Store {
    /// Damaged files are copied aside for the operator. An intact or absent store is only read.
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

    /// What is read may not be durable yet.
    pub fn read<T>(&self, look: impl FnOnce(&Image) -> T) -> T {
        look(&self.0.state.lock().image)
    }

    /// Records become durable in the order of their writing; see [`Store::flush`].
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

    /// Returns once all that was written before is durable.
    pub async fn flush(&self) {
        let (done, is_done) = oneshot::channel();
        self.when_durable(move || _ = done.send(()));
        if is_done.await.is_err() {
            // The runtime is shutting down.
            std::future::pending().await
        }
    }

    /// Why the journal can't be written just now.
    pub fn failure(&self) -> Option<Error> {
        self.0.state.lock().failure.clone()
    }

    pub fn lineage(&self) -> Lineage {
        self.read(|image| Era::of(image.vote.map_or(0, |vote| vote.leader_id.term)).lineage())
    }

    pub fn is_voting(&self) -> bool {
        self.0.state.lock().voting_until.is_some_and(|until| Instant::now() < until)
    }

    /// Whether Raft has changed its vote that lately. Following a new leader is such a change.
    pub fn has_voted_within(&self, time: Duration) -> bool {
        self.0.state.lock().voted_at.is_some_and(|at| at.elapsed() < time)
    }

    /// Returns once this snapshot or a newer one is durable.
    pub async fn save_snapshot(&self, snapshot: &RaftSnapshot) {
        let _guard = self.0.saving_snapshot.lock().await;
        let saved = self.read(|image| image.snapshot.as_ref()?.meta.last_log_id);
        if saved >= snapshot.meta.last_log_id {
            return;
        }
        loop {
            let disk = self.0.env.disk.clone();
            let bytes = snapshot.snapshot.clone();
            match self.0.env.blocking(move || disk.replace(SNAPSHOT, &bytes)).await {
                Ok(()) => break,
                Err(error) => self
                    .0
                    .env
                    .failures
                    .report("compact_log", &Error::disk("saving the log's snapshot", &error)),
            }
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

    async fn write_out(&self, journal: &mut Option<Journal>) -> io::Result<()> {
        let (open, records, membership_to_record) = {
            let mut state = self.0.state.lock();
            let records = std::mem::take(&mut state.unwritten);
            if records.is_empty() && state.failure.is_none() {
                return Ok(());
            }
            match journal
                .take()
                .filter(|_| !records.iter().any(|record| matches!(record, JournalRecord::Purge(_))))
            {
                Some(open) => (Some(open), records, state.membership_to_record),
                None => (None, state.image.records(), state.membership_to_record),
            }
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
    /// A change is proposed only once the one before it is committed. That one is marked before this
    /// one is acknowledged, so by the time that a voter is out, most who stay can't forget it.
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
        // The empty frame after the first shows that damage to the first is no torn write.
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

fn load(disk: &dyn Disk) -> io::Result<Image> {
    let journal = disk.read(JOURNAL)?;
    let snapshot = disk.read(SNAPSHOT)?;
    let loaded = Image::load(journal.as_deref().unwrap_or_default(), snapshot.clone());
    // Taken for damage, it would be cut off on every voter that went back to this program.
    let (image, is_intact) =
        loaded.map_err(|error| io::Error::other(format!("a later version of Tideline wrote it: {error}")))?;
    if !is_intact {
        tracing::error!("the log is damaged; its files are kept as log/*.damaged, and it counts as empty");
        for (path, content) in [(JOURNAL, journal), (SNAPSHOT, snapshot)] {
            if let Some(content) = content {
                disk.replace(&format!("{path}.damaged"), &content)?;
            }
        }
        // In this order, so that a crash between the two can't make the rest look whole.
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
