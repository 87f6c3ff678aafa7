//! A voter's durable state: its vote, its log and its Raft snapshot.
//!
//! Everything is held in memory, unless the journal is oversized (see `mapped`). One task writes the changes to disk. There are two files, both made of
//! [`frame`]s. `log/snapshot` is the [`raft_snapshot`]. `log/journal` has one frame for each sync, which
//! holds a stored list of [`JournalRecord`]s.
//!
//! The journal is rewritten from memory after a start, a purge or any failure, so nothing relies on a file
//! whose sync has once failed. While the disk is failing, writers wait and get no error.

mod image;
mod mapped;
mod promises;
mod raft;
pub mod raft_snapshot;
mod replay;
mod spare;
pub mod stopped;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use openraft::EntryPayload;
use parking_lot::Mutex;
use tideline_codec::stored::encode;
use tideline_model::{Error, Lineage};
use tideline_runtime::{Disk, Env, File};
use tideline_state::ClusterState;
use tokio::sync::{Notify, OwnedMutexGuard, oneshot};
use tokio::time::{Instant, sleep};

pub use image::{Image, JournalRecord, rough_bytes};
pub use promises::Promises;
pub use raft_snapshot::open_raft_snapshot;

use self::replay::Replayed;
use crate::disks::{LogRecord, Marks};
use crate::frame;
use crate::recovery::{Era, Tip};
use crate::types::{NOBODY, RaftSnapshot, Vote};

const JOURNAL: &str = "log/journal";
const JOURNAL_DRAFT: &str = "log/journal.draft";
const SNAPSHOT: &str = "log/snapshot";
pub const DISK_RETRY: Duration = Duration::from_millis(500);
/// About how much of the log one frame of a rewritten journal holds, so that it is never all encoded at once.
const FRAME_BYTES: usize = 256 << 10;
/// A journal is oversized if it takes more than the memory limit divided by this.
const LIMIT_PER_JOURNAL_BYTE: u64 = 8;

/// A handle to the store. Clones share it.
#[derive(Clone)]
pub struct Store(Arc<Shared>);

struct Shared {
    env: Env,
    marks: Arc<Marks>,
    state: Mutex<State>,
    /// Wakes the task that writes the journal.
    work: Notify,
    /// See [`Store::lock_snapshot`].
    snapshot_owner: Arc<tokio::sync::Mutex<()>>,
    /// The owner may save a snapshot of its own and one from the leader at the same time.
    saving_snapshot: tokio::sync::Mutex<()>,
}

type Waiter = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct State {
    image: Image,
    /// The records that are in the image but not yet in the journal.
    unwritten: Vec<JournalRecord>,
    /// What the marks must say before the journal is next written.
    membership_to_record: Option<Tip>,
    /// Where the log ended before the disk lost some of it. It is kept until the log is whole again.
    forgotten: Option<Tip>,
    /// Whether the image has changed in a way that no record describes.
    is_replaced: bool,
    /// Called once all records that were written before them are durable.
    waiters: Vec<Waiter>,
    failure: Option<Error>,
    /// When the write began that has yet to succeed.
    writing_since: Option<Instant>,
    /// The highest fence that this process has granted without the journal.
    promised_fence: Era,
    /// Until this time, an election in which this node has voted may still be waiting for other disks that
    /// are as slow as this one.
    voting_until: Option<Instant>,
    voted_at: Option<Instant>,
}

/// The open journal file. Every byte of it has been synced.
struct Journal {
    file: Box<dyn File>,
    frames: u64,
    bytes: u64,
    /// The length up to which the spare room is enough.
    spared_bytes: u64,
}

impl Store {
    /// Reads the store, and starts the task that writes it. Damaged files are copied aside for the operator.
    /// If the store is intact or absent, nothing is written.
    pub async fn open(env: &Env, marks: Arc<dyn Disk>) -> io::Result<Store> {
        let marks = Marks::open(env, marks).await?;
        let disk = env.disk.clone();
        let most_bytes = env.memory.limit_bytes() / LIMIT_PER_JOURNAL_BYTE;
        let image = env.blocking(move || load(&*disk, most_bytes)).await?;
        let forgotten = marks.at_start.log_end.filter(|&tip| Some(tip) > image.last().map(Tip::from));
        let state = Mutex::new(State { image, forgotten, ..State::default() });
        let store = Store(Arc::new(Shared {
            env: env.clone(),
            marks,
            state,
            work: Default::default(),
            snapshot_owner: Default::default(),
            saving_snapshot: Default::default(),
        }));
        tokio::spawn(store.clone().keep_writing());
        Ok(store)
    }

    pub fn marks(&self) -> &Arc<Marks> {
        &self.0.marks
    }

    /// Where the log ends.
    pub fn tip(&self) -> Option<Tip> {
        self.read(|image| image.last().map(Tip::from))
    }

    pub fn record(&self) -> Option<LogRecord> {
        self.read(|image| {
            let founded_as = image.founding().map(|founding| founding.cluster);
            Some(LogRecord {
                tip: image.last()?.into(),
                founded_as,
                implies_commits: image.implies_commits(),
            })
        })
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
            state.forgotten.take_if(|_| matches!(record, JournalRecord::Whole));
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

    /// For how long the journal has been waiting for its disk.
    pub fn stuck_for(&self) -> Duration {
        self.0.state.lock().writing_since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// Makes the promises durable without the journal. The next start takes them up, but a running Raft doesn't.
    pub async fn promise(&self, promises: Promises) -> io::Result<()> {
        {
            let mut state = self.0.state.lock();
            state.promised_fence = state.promised_fence.max(promises.fenced);
        }
        if self.read(|image| image.reserved < promises.reserved) {
            self.write([JournalRecord::Reserve(promises.reserved)]);
        }
        let disk = self.0.env.disk.clone();
        self.0.env.blocking(move || promises.save(&*disk)).await
    }

    pub fn promised_fence(&self) -> Era {
        self.0.state.lock().promised_fence
    }

    /// Whether the log should be compacted early, to free the disk. See [`spare::is_in_the_way`].
    pub async fn is_in_the_way(&self) -> bool {
        let disk = self.0.env.disk.clone();
        self.0.env.blocking(move || spare::is_in_the_way(&*disk)).await
    }

    /// Where the log ended before the disk lost some of it, if that has happened since it was last whole.
    pub fn forgotten(&self) -> Option<Tip> {
        self.0.state.lock().forgotten
    }

    /// The cluster state that the whole log leads to, whether or not its last entries were committed.
    pub async fn replay(&self) -> io::Result<ClusterState> {
        let (snapshot, entries) = self.read(|image| (image.snapshot.clone(), image.entries(..)));
        let replay = move || Replayed::of(snapshot.map(|it| it.snapshot), &entries, |_| false);
        Ok(self.0.env.blocking(replay).await?.contents.cluster_state)
    }

    /// Empties the log, and keeps copies of its files as `log/*.abandoned`. Raft must not be running.
    ///
    /// The store goes on counting as an old one, and not as lost. Otherwise two voters that set their logs aside
    /// would stop the recovery of the third, which has everything.
    pub async fn quarantine(&self) {
        let _guard = self.lock_snapshot().await;
        self.persist(copy_abandoned).await;
        {
            let mut state = self.0.state.lock();
            let Image { vote, reserved, whole, .. } = state.image;
            state.image = Image::default();
            (state.image.vote, state.image.reserved, state.image.whole) = (vote, reserved, whole);
            state.is_replaced = true;
        }
        // The journal goes first, since one that outlived its snapshot would look damaged.
        self.flush().await;
        self.persist(|disk| disk.remove(SNAPSHOT).and_then(|()| disk.sync_folder("log"))).await;
    }

    /// Keeps copies of the files as `log/*.abandoned` if the log ends in an earlier lineage than that of the leader which is
    /// about to replace some of it. A force has given those entries up, and this may be their last copy.
    pub async fn keep_if_given_up(&self, leaders: Lineage) {
        if self.tip().is_some_and(|tip| tip.lineage() < leaders) {
            tracing::warn!("a force has given up the end of this log; its files are kept as log/*.abandoned");
            self.flush().await;
            self.persist(copy_abandoned).await;
        }
    }

    /// Tries `work` until the disk allows it.
    async fn persist(&self, work: fn(&dyn Disk) -> io::Result<()>) {
        loop {
            let disk = self.0.env.disk.clone();
            let Err(error) = self.0.env.blocking(move || work(&*disk)).await else { return };
            tracing::error!(%error, "can't set the log aside");
            sleep(DISK_RETRY).await;
        }
    }

    /// The lineage of the vote. The entries of the log may still be of an earlier one.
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

    /// Waits until nobody else can change the Raft snapshot.
    ///
    /// openraft saves a snapshot in a task that outlives it. When it starts, it reads the snapshot twice, and if
    /// the second is newer than the first, it never applies another entry.
    pub async fn lock_snapshot(&self) -> OwnedMutexGuard<()> {
        self.0.snapshot_owner.clone().lock_owned().await
    }

    /// Returns once this Raft snapshot or a newer one is durable.
    pub async fn save_snapshot(&self, snapshot: &RaftSnapshot) {
        let _guard = self.0.saving_snapshot.lock().await;
        let saved = self.read(|image| image.snapshot.as_ref()?.meta.last_log_id);
        if saved >= snapshot.meta.last_log_id {
            return;
        }
        while let Err(error) = self.write_snapshot(snapshot).await {
            self.0.env.failures.report("compact_log", &Error::disk("saving the log's snapshot", &error));
            sleep(DISK_RETRY).await;
        }
        self.0.state.lock().image.snapshot = Some(snapshot.clone());
    }

    async fn write_snapshot(&self, snapshot: &RaftSnapshot) -> io::Result<()> {
        let (disk, bytes) = (self.0.env.disk.clone(), snapshot.snapshot.clone());
        self.0.env.blocking(move || disk.replace(SNAPSHOT, &bytes)).await
    }

    async fn keep_writing(self) {
        let mut journal = None;
        let (mut has_started, mut given_up) = (false, 0);
        loop {
            self.0.work.notified().await;
            let waiters = std::mem::take(&mut self.0.state.lock().waiters);
            self.0.state.lock().writing_since = Some(Instant::now());
            while let Err(error) = self.write_out(&mut journal).await {
                if self.0.state.lock().failure.replace(Error::disk("writing the log", &error)).is_none() {
                    tracing::error!(%error, "can't write the log; trying again until the disk works");
                }
                if !has_started && error.kind() == io::ErrorKind::StorageFull {
                    let disk = self.0.env.disk.clone();
                    given_up += self.0.env.blocking(move || spare::give_up(&*disk)).await.unwrap_or(0);
                }
                sleep(DISK_RETRY).await;
            }
            if !has_started && given_up > 0 && journal.is_some() {
                let disk = self.0.env.disk.clone();
                _ = self.0.env.blocking(move || spare::take_back(&*disk, given_up)).await;
            }
            has_started |= journal.is_some();
            self.0.state.lock().failure = None;
            self.0.state.lock().writing_since = None;
            waiters.into_iter().for_each(|waiter| waiter());
        }
    }

    /// Appends the unwritten records with one sync, or rewrites the journal if it is not open or entries were
    /// purged. After a failure `journal` is left as `None`.
    async fn write_out(&self, journal: &mut Option<Journal>) -> io::Result<()> {
        let (open, records, membership_to_record, tip) = {
            let mut state = self.0.state.lock();
            let records = std::mem::take(&mut state.unwritten);
            let is_replaced = std::mem::take(&mut state.is_replaced);
            if records.is_empty() && !is_replaced && state.failure.is_none() {
                return Ok(());
            }
            let has_purged = records.iter().any(|record| matches!(record, JournalRecord::Purge(_)));
            let open = journal.take().filter(|_| !has_purged && !is_replaced);
            let records = if open.is_some() { records } else { state.image.records() };
            (
                open,
                records,
                state.membership_to_record,
                state.image.last().map(Tip::from).max(state.forgotten),
            )
        };
        if let Some(tip) = membership_to_record {
            self.marks().raise_founded(tip).await?;
        }
        let disk = self.0.env.disk.clone();
        let marks = self.0.marks.clone();
        let must_remap = open.is_none() && records.iter().any(mapped::is_in_file);
        let write = move || {
            let mut journal = match open {
                Some(open) => open.append(&*disk, &records)?,
                None => Journal::replace(&*disk, &records)?,
            };
            // The note is only evidence, so the log doesn't stop for want of it.
            if let Some(Err(error)) = tip.map(|tip| marks.note_log_end(tip)) {
                tracing::debug!(%error, "can't note where the log ends");
            }
            if journal.spared_bytes == 0 {
                _ = Promises::prepare(&*disk);
            }
            if journal.bytes > journal.spared_bytes {
                journal.spared_bytes = spare::grow(&*disk, journal.bytes).unwrap_or(journal.bytes);
            }
            io::Result::Ok(journal)
        };
        *journal = Some(self.0.env.blocking(write).await?);
        if must_remap && let Err(error) = self.remap().await {
            tracing::warn!(%error, "the old journal keeps its room until the log is compacted");
        }
        Ok(())
    }

    /// Points the mapped commands to the journal that has just been written. The old one takes room for as long
    /// as it is mapped, and the snapshot that would end that may need this very room.
    async fn remap(&self) -> io::Result<()> {
        let disk = self.0.env.disk.clone();
        let load = move || mapped::load_entries(&disk.map(JOURNAL)?).map_err(io::Error::other);
        let written = self.0.env.blocking(load).await?;
        self.0.state.lock().image.take_mapped_commands(&written);
        Ok(())
    }
}

impl State {
    /// When a change of members arrives, arranges for the previous one to be recorded in the marks.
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
        let mut draft = disk.create(JOURNAL_DRAFT)?;
        let (mut frames, mut bytes) = (0, 0);
        let mut piece_bytes = 0;
        let pieces = records.split_inclusive(|record| {
            piece_bytes = if piece_bytes < FRAME_BYTES { piece_bytes } else { 0 } + record.rough_bytes();
            piece_bytes >= FRAME_BYTES
        });
        // Only the last frame of a file can be torn. The empty frame at the end ensures that damage to the
        // others is never taken for a torn write.
        for records in pieces.chain([&[][..]]) {
            let frame = frame::seal(frames, &encode(&records));
            draft.append(&frame)?;
            frames += 1;
            bytes += frame.len() as u64;
        }
        draft.sync()?;
        disk.rename(JOURNAL_DRAFT, JOURNAL)?;
        disk.sync_folder("log")?;
        Ok(Self { file: disk.reopen(JOURNAL, bytes)?, frames, bytes, spared_bytes: 0 })
    }

    fn append(mut self, disk: &dyn Disk, records: &[JournalRecord]) -> io::Result<Self> {
        let frame = frame::seal(self.frames, &encode(&records));
        while let Err(error) = self.file.append(&frame) {
            if error.kind() != io::ErrorKind::StorageFull
                || !spare::lend(disk, self.bytes, frame.len() as u64)
            {
                return Err(error);
            }
            self.file = disk.reopen(JOURNAL, self.bytes)?;
        }
        self.file.sync()?;
        self.frames += 1;
        self.bytes += frame.len() as u64;
        Ok(self)
    }
}

/// Reads both files. If they are damaged, it keeps copies of them, and replaces them with what could be read.
/// The commands of a journal of more than `most_bytes` stay in the file.
fn load(disk: &dyn Disk, most_bytes: u64) -> io::Result<Image> {
    let snapshot = disk.read(SNAPSHOT)?;
    let loaded = match mapped::map_if_larger(disk, JOURNAL, most_bytes)? {
        Some(journal) => mapped::load(&journal, snapshot),
        None => Image::load(&disk.read(JOURNAL)?.unwrap_or_default(), snapshot),
    };
    // An unknown record must not be treated as damage. Otherwise every voter that went back to this program
    // would cut its log off at that record.
    let (mut image, is_intact) =
        loaded.map_err(|error| io::Error::other(format!("a later version of Tideline wrote it: {error}")))?;
    // A store without a journal counts as lost, and so as having forgotten its promises.
    let is_empty = disk.length(JOURNAL).is_err_and(|error| error.kind() == io::ErrorKind::NotFound);
    let Promises { reserved, fenced } = if is_empty { Promises::default() } else { Promises::read(disk)? };
    image.reserved = image.reserved.max(reserved);
    let fence = Some(Vote::new(fenced.first_term(), NOBODY));
    if fenced > Era(0) && image.vote < fence {
        image.vote = fence;
    }
    if !is_intact {
        tracing::error!("the log is damaged; its files are kept as log/*.damaged, and it counts as empty");
        copy_aside(disk, "damaged")?;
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

/// An earlier copy may be all that is left of its history, so later ones are numbered.
fn copy_abandoned(disk: &dyn Disk) -> io::Result<()> {
    let names = disk.list("log")?;
    let (mut suffix, mut number) = ("abandoned".to_string(), 1);
    while names.contains(&format!("journal.{suffix}")) {
        number += 1;
        suffix = format!("{number}.abandoned");
    }
    copy_aside(disk, &suffix)
}

/// The journal comes last, so that its copy shows that both are complete.
fn copy_aside(disk: &dyn Disk, suffix: &str) -> io::Result<()> {
    for path in [SNAPSHOT, JOURNAL] {
        if let Some(content) = disk.read(path)? {
            disk.replace(&format!("{path}.{suffix}"), &content)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests;
