//! The files of the audit log, and the room that they may take on their disk.
//!
//! Lines go to `audit-000001.jsonl`, `audit-000002.jsonl` and so on. Only the newest file is ever
//! written, and none is deleted. A line that no request waits for is synced to disk about a second
//! later, and also when a node stops and when it starts.
//!
//! Blocks are allocated beyond the end of the newest file before lines need them. So the room that
//! has been promised to a line is there even if something else fills the disk meanwhile.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use rustix::fs::{FlockOperation, flock, statvfs};
use tokio::sync::Mutex;

pub(super) const FILE_BYTES: u64 = 64 << 20;
/// The room that is kept for the root key's lines, of which it holds some thousands.
pub(super) const SET_ASIDE_BYTES: u64 = 1 << 20;
const STEP_BYTES: u64 = 128 << 10;
/// Writes leave this much of a node's disk free. The log may fill a disk that is no larger, if the
/// node keeps nothing else there.
const RESERVE_BYTES: u64 = 128 << 20;
const SYNC_AFTER: Duration = Duration::from_secs(1);

pub(super) struct AuditFiles {
    folder: PathBuf,
    /// Whether the node's data or marks are on the same disk.
    shares_disk: bool,
    file_bytes: u64,
    /// The file being appended to. It is `None` after a failed write, which may have left half a
    /// line, so that the next line starts a new file.
    newest: Option<Arc<OpenFile>>,
    /// Up to which length that file has its blocks.
    allocated_bytes: u64,
}

struct OpenFile {
    file: File,
    bytes: AtomicU64,
    /// Whoever syncs holds this lock, so all who wait for it meanwhile share the next sync.
    synced_bytes: Arc<Mutex<u64>>,
    sync_is_due: AtomicBool,
    /// After a failed sync, a later one may succeed although the lines are lost.
    has_failed: AtomicBool,
}

/// The end of some lines that have been written.
#[derive(Clone)]
pub(super) struct Position {
    open: Arc<OpenFile>,
    bytes: u64,
}

pub(super) struct Space {
    free_bytes: u64,
    /// The part of that which the log may take.
    pub spare_bytes: u64,
}

impl Space {
    pub fn in_folder(folder: &Path, shares_disk: bool) -> io::Result<Self> {
        let disk = statvfs(folder)?;
        let [free_bytes, all_bytes] =
            [disk.f_bavail, disk.f_blocks].map(|it| it.saturating_mul(disk.f_frsize));
        let may_hold_data = shares_disk || all_bytes > RESERVE_BYTES;
        // This is left to the Raft log and to checkpoints. It is less than the reserve, so that
        // searches go on for a while on a disk that is full of documents.
        let floor_bytes = if may_hold_data { all_bytes.min(RESERVE_BYTES) / 4 * 3 } else { 0 };
        let spare_bytes = free_bytes.saturating_sub(floor_bytes);
        Ok(Self { free_bytes, spare_bytes })
    }
}

impl AuditFiles {
    /// `others` are the folders in which the node keeps everything else.
    pub fn open(folder: &Path, others: &[&Path], file_bytes: u64) -> io::Result<Self> {
        DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        sync_last_files(folder);
        let shares_disk = others.iter().any(|other| device_of(other) == device_of(folder));
        let folder = folder.to_owned();
        let mut files = Self { folder, shares_disk, file_bytes, newest: None, allocated_bytes: 0 };
        files.resume_on_a_full_disk().ok();
        // A node must be able to start on a failing disk. The first line will try again.
        files.make_room(0).ok();
        Ok(files)
    }

    /// Goes on in the newest file if a new one could not have the room that this one has set aside.
    fn resume_on_a_full_disk(&mut self) -> io::Result<()> {
        if Space::in_folder(&self.folder, self.shares_disk)?.free_bytes >= 2 * SET_ASIDE_BYTES {
            return Ok(());
        }
        let path = file_path(&self.folder, newest_number(&self.folder)?);
        let mut file = File::options().read(true).append(true).open(path)?;
        flock(&file, FlockOperation::NonBlockingLockExclusive)?;
        flock(&file, FlockOperation::NonBlockingLockShared)?;
        // A crash may have left half a line.
        let mut last = [b'\n'];
        file.read_at(&mut last, file.metadata()?.len().saturating_sub(1))?;
        if last != [b'\n'] {
            file.write_all(b"\n")?;
        }
        let (metadata, open) = (file.metadata()?, OpenFile::new(file));
        open.bytes.store(metadata.len(), SeqCst);
        // The blocks may include the file system's own records, so only whole steps count.
        self.allocated_bytes = (metadata.blocks() * 512 / STEP_BYTES * STEP_BYTES).max(metadata.len());
        self.newest = Some(Arc::new(open));
        Ok(())
    }

    pub fn shares_disk(&self) -> bool {
        self.shares_disk
    }

    /// Tries to have room for `bytes` beside what is set aside. Returns all the room that there is.
    pub fn make_room(&mut self, bytes: u64) -> io::Result<u64> {
        let open = self.newest()?;
        let length = open.bytes.load(SeqCst);
        while self.allocated_bytes < length + bytes + SET_ASIDE_BYTES && self.may_grow()? {
            if !allocate(&open.file, self.allocated_bytes, STEP_BYTES) {
                break;
            }
            self.allocated_bytes += STEP_BYTES;
        }
        Ok(self.allocated_bytes.saturating_sub(length))
    }

    /// A node that starts on a full disk still sets room aside, or it could not be repaired. It
    /// leaves most of what is free even then.
    fn may_grow(&self) -> io::Result<bool> {
        let space = Space::in_folder(&self.folder, self.shares_disk)?;
        let grown_bytes = self.allocated_bytes + STEP_BYTES;
        let is_set_aside = grown_bytes <= SET_ASIDE_BYTES && space.free_bytes >= 2 * grown_bytes;
        Ok(is_set_aside || space.spare_bytes >= STEP_BYTES)
    }

    /// Appends to the file in which [`Self::make_room`] has just made room.
    pub fn append(&mut self, lines: &[u8]) -> io::Result<Position> {
        let open = self.newest.take().ok_or(io::ErrorKind::StorageFull)?;
        (&open.file).write_all(lines)?;
        let bytes = open.bytes.fetch_add(lines.len() as u64, SeqCst) + lines.len() as u64;
        if !open.sync_is_due.swap(true, SeqCst) {
            tokio::spawn(sync_soon(open.clone()));
        }
        self.newest = Some(open.clone());
        Ok(Position { open, bytes })
    }

    /// A file that is long enough is left only if the next can have as much room as it has.
    fn newest(&mut self) -> io::Result<Arc<OpenFile>> {
        let has_disk = || {
            Space::in_folder(&self.folder, self.shares_disk)
                .is_ok_and(|space| space.spare_bytes >= FILE_BYTES)
        };
        let is_done = |open: &OpenFile| {
            open.has_failed.load(SeqCst) || (open.bytes.load(SeqCst) >= self.file_bytes && has_disk())
        };
        if let Some(open) = self.newest.clone().filter(|open| !is_done(open)) {
            return Ok(open);
        }
        if let Some(done) = self.newest.take() {
            flock(&done.file, FlockOperation::Unlock).ok();
        }
        self.allocated_bytes = 0;
        Ok(self.newest.insert(Arc::new(OpenFile::new(self.empty_file()?))).clone())
    }

    /// Opens an empty file to append to. The newest file is reused if it is empty, since otherwise
    /// a full disk would make every attempt create another file.
    fn empty_file(&self) -> io::Result<File> {
        let newest = newest_number(&self.folder)?;
        let path = |number| file_path(&self.folder, number);
        free_unused_blocks(&path(newest)).ok();
        let is_used = fs::metadata(path(newest)).is_ok_and(|file| file.len() > 0);
        let file =
            File::options().append(true).create(true).mode(0o600).open(path(newest + u64::from(is_used)))?;
        flock(&file, FlockOperation::NonBlockingLockShared).ok();
        File::open(&self.folder)?.sync_all()?;
        Ok(file)
    }
}

impl OpenFile {
    fn new(file: File) -> Self {
        Self {
            file,
            bytes: 0.into(),
            synced_bytes: Arc::default(),
            sync_is_due: false.into(),
            has_failed: false.into(),
        }
    }
}

impl Position {
    /// Returns once the lines are on the disk. It runs apart from the writer thread, so that the lines
    /// for the next sync are written meanwhile.
    pub async fn sync(self) -> io::Result<()> {
        let Self { open, bytes } = self;
        let mut synced_bytes = open.synced_bytes.clone().lock_owned().await;
        if *synced_bytes >= bytes {
            return Ok(());
        }
        // The lock goes with the sync, so that the next one learns of a failure even if this client hangs up.
        let sync = move || {
            let written_bytes = open.bytes.load(SeqCst);
            open.file.sync_data().inspect_err(|_| open.has_failed.store(true, SeqCst))?;
            if open.has_failed.load(SeqCst) {
                return Err(io::Error::other("an earlier sync failed"));
            }
            *synced_bytes = written_bytes;
            Ok(())
        };
        tokio::task::spawn_blocking(sync).await?
    }

    #[cfg(test)]
    pub async fn synced_bytes(&self) -> u64 {
        *self.open.synced_bytes.lock().await
    }
}

/// Gives a file blocks without changing its length, and returns false if the disk has none. Where
/// the file system can't do that, the check of the free space has to do.
#[cfg(target_os = "linux")]
fn allocate(file: &File, offset: u64, bytes: u64) -> bool {
    use rustix::io::Errno;
    let allocated = rustix::fs::fallocate(file, rustix::fs::FallocateFlags::KEEP_SIZE, offset, bytes);
    !matches!(allocated, Err(Errno::NOSPC | Errno::DQUOT))
}

#[cfg(not(target_os = "linux"))]
fn allocate(_: &File, _: u64, _: u64) -> bool {
    true
}

/// Frees the blocks beyond a file's end. The lock rules out that a process still appends to it.
fn free_unused_blocks(path: &Path) -> io::Result<()> {
    let file = File::options().write(true).open(path)?;
    flock(&file, FlockOperation::NonBlockingLockExclusive)?;
    file.set_len(file.metadata()?.len())
}

/// The disk that holds a folder, or that will once the folder is made.
fn device_of(folder: &Path) -> Option<u64> {
    std::path::absolute(folder).ok()?.ancestors().find_map(|it| Some(fs::metadata(it).ok()?.dev()))
}

fn file_path(folder: &Path, number: u64) -> PathBuf {
    folder.join(format!("audit-{number:06}.jsonl"))
}

fn newest_number(folder: &Path) -> io::Result<u64> {
    let number_of = |entry: fs::DirEntry| {
        entry.file_name().to_str()?.strip_prefix("audit-")?.strip_suffix(".jsonl")?.parse::<u64>().ok()
    };
    Ok(fs::read_dir(folder)?.flatten().filter_map(number_of).max().unwrap_or(1))
}

/// Syncs the two newest files, since the last second's lines may have filled one and begun the next.
/// A failure is only logged, because a node must be able to start and stop on a failing disk.
pub(super) fn sync_last_files(folder: &Path) {
    let synced = newest_number(folder).and_then(|newest| {
        let paths = [newest, newest.saturating_sub(1)].map(|number| file_path(folder, number));
        paths.iter().filter(|path| path.exists()).try_for_each(|path| File::open(path)?.sync_data())
    });
    if let Err(fault) = synced {
        tracing::error!(%fault, "can't sync the audit log");
    }
}

/// Syncs the file after a short delay.
async fn sync_soon(open: Arc<OpenFile>) {
    tokio::time::sleep(SYNC_AFTER).await;
    open.sync_is_due.store(false, SeqCst);
    let bytes = open.bytes.load(SeqCst);
    if let Err(fault) = (Position { open, bytes }).sync().await {
        tracing::error!(%fault, "can't sync the audit log");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_full_file_and_a_restart_each_begin_a_new_file() {
        let folder = tempfile::tempdir().unwrap();
        for lines in [&["a\n", "b\n", "c\n"][..], &["d\n"]] {
            let mut files = AuditFiles::open(folder.path(), &[], 4).unwrap();
            for line in lines {
                files.make_room(2).unwrap();
                files.append(line.as_bytes()).unwrap();
            }
        }
        let read = |number| fs::read_to_string(folder.path().join(format!("audit-00000{number}.jsonl")));
        assert_eq!([1, 2, 3].map(|number| read(number).unwrap()), ["a\nb\n", "c\n", "d\n"]);
    }
}
