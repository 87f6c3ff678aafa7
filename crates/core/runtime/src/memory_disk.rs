//! A disk in memory, for tests and the simulation. It can be made to fail, and a simulated power loss drops
//! exactly what the contract of [`Disk`] allows a real disk to drop.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Read};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::io::Errno;

use crate::disk::{Disk, File, folder_of};
use crate::pages::AlignedBuffer;
use crate::reading::{Kind, OpenFile, SimulatedCache, SimulatedFile};

/// A device writes this many bytes whole or not at all.
const SECTOR_BYTES: usize = 512;

/// A way in which a [`MemoryDisk`] can be told to fail.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum DiskFault {
    #[default]
    None,
    /// Creating and appending fail. A failed append leaves half of its bytes in the file.
    Full,
    /// Every sync fails.
    FailingSync,
    /// The process has no file descriptor left, so nothing can be opened.
    NoDescriptors,
    /// The process has no memory map left.
    NoMaps,
    /// This many more changes succeed and all later ones fail, as if the machine had stopped at that point.
    StopAfter(u64),
}

/// A [`Disk`] that keeps its files in memory. Clones share one disk.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// The files as a running process sees them.
    files: BTreeMap<String, Inode>,
    /// The files whose names have been made durable by `sync_folder`.
    synced_files: BTreeMap<String, Inode>,
    /// The creations, renames and removals since their folder's last sync, oldest first. Each is a list of
    /// names that change together.
    unsynced: Vec<Vec<(String, Option<Inode>)>>,
    fault: DiskFault,
    cache: Arc<Mutex<SimulatedCache>>,
    capacity_bytes: Option<u64>,
    /// The most that the files have held since the capacity was set.
    peak_bytes: u64,
}

impl State {
    fn used_bytes(&self) -> u64 {
        self.files.values().map(|inode| inode.lock().bytes.len() as u64).sum()
    }
}

type Inode = Arc<Mutex<Content>>;

#[derive(Default)]
struct Content {
    bytes: Vec<u8>,
    /// How many of the bytes are durable.
    synced: usize,
    /// The ranges that a failed sync has dropped. As on Linux, they can still be read, but no later sync saves them.
    dropped: Vec<Range<usize>>,
    /// The offset of a byte that the device fails to read.
    unreadable: Option<usize>,
}

impl Content {
    /// The `length` bytes from `offset`, or fewer if the file ends first.
    fn read(&self, offset: usize, length: usize) -> io::Result<&[u8]> {
        if self.unreadable.is_some_and(|at| at.checked_sub(offset).is_some_and(|at| at < length)) {
            return Err(Errno::IO.into());
        }
        let rest = self.bytes.get(offset..).unwrap_or_default();
        Ok(&rest[..length.min(rest.len())])
    }

    /// What a power loss leaves. The length and each unsynced sector reach the device in any order, and a
    /// sector that didn't reads as zeros.
    fn after_power_loss(&self, rng: &mut ChaCha8Rng) -> Vec<u8> {
        let mut bytes = self.bytes.clone();
        self.dropped.iter().for_each(|dropped| bytes[dropped.clone()].fill(0));
        if self.synced == bytes.len() {
            return bytes;
        }
        let some_length = rng.random_range(self.synced..=bytes.len());
        bytes.truncate([self.synced, some_length, bytes.len()][rng.random_range(0..3)]);
        let lost_share = [0.0, 0.1, 0.5, 1.0][rng.random_range(0..4)];
        for sector in self.synced / SECTOR_BYTES..bytes.len().div_ceil(SECTOR_BYTES) {
            if rng.random_bool(lost_share) {
                let end = bytes.len().min((sector + 1) * SECTOR_BYTES);
                bytes[self.synced.max(sector * SECTOR_BYTES)..end].fill(0);
            }
        }
        bytes
    }
}

impl MemoryDisk {
    pub fn set_fault(&self, fault: DiskFault) {
        self.0.lock().fault = fault;
    }

    /// Sets how often open files miss the page cache, and how long they then take. It affects those that are open.
    pub fn set_cache(&self, cache: SimulatedCache) {
        *self.0.lock().cache.lock() = cache;
    }

    /// Limits the total size of the files, so that an append fails where it would pass the limit. Copies of
    /// the disk inherit the limit.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        let mut state = self.0.lock();
        state.capacity_bytes = bytes;
        state.peak_bytes = state.used_bytes();
    }

    pub fn used_bytes(&self) -> u64 {
        self.0.lock().used_bytes()
    }

    /// The most that has been used since the capacity was set.
    pub fn peak_bytes(&self) -> u64 {
        self.0.lock().peak_bytes
    }

    /// Returns a separate disk with what this one would hold if the power failed now. `seed` decides how much
    /// of the unsynced data survives.
    pub fn after_power_loss(&self, seed: u64) -> MemoryDisk {
        let state = self.0.lock();
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut files = state.synced_files.clone();
        let mut stopped_folders = Vec::new();
        for change in &state.unsynced {
            let folder = folder_of(&change[0].0);
            if stopped_folders.contains(&folder) || rng.random_bool(0.5) {
                stopped_folders.push(folder);
            } else {
                apply(&mut files, change);
            }
        }
        Self::holding(&files, state.capacity_bytes, |content| content.after_power_loss(&mut rng))
    }

    /// Returns a separate disk with all that this one holds, synced or not.
    pub fn copy(&self) -> MemoryDisk {
        let state = self.0.lock();
        Self::holding(&state.files, state.capacity_bytes, |content| content.bytes.clone())
    }

    /// Every file's path and length.
    pub fn files(&self) -> Vec<(String, u64)> {
        self.0
            .lock()
            .files
            .iter()
            .map(|(path, inode)| (path.clone(), inode.lock().bytes.len() as u64))
            .collect()
    }

    /// Damages one bit of a file. Maps of the file that were made earlier do not see the damage.
    pub fn flip_bit(&self, path: &str, bit: u64) {
        self.0.lock().files[path].lock().bytes[(bit / 8) as usize] ^= 1 << (bit % 8);
    }

    /// Makes reads of the byte at `offset` fail, or no reads if it is `None`. Mapping the file then panics,
    /// since a real process dies when it touches that page.
    pub fn set_unreadable(&self, path: &str, offset: Option<usize>) {
        self.0.lock().files[path].lock().unreadable = offset;
    }

    fn holding(
        files: &BTreeMap<String, Inode>,
        capacity_bytes: Option<u64>,
        mut kept: impl FnMut(&Content) -> Vec<u8>,
    ) -> Self {
        let copies = files.iter().map(|(path, inode)| {
            let bytes = kept(&inode.lock());
            (path.clone(), Arc::new(Mutex::new(Content { synced: bytes.len(), bytes, ..Content::default() })))
        });
        let files: BTreeMap<_, _> = copies.collect();
        Self(Arc::new(Mutex::new(State {
            synced_files: files.clone(),
            files,
            capacity_bytes,
            ..State::default()
        })))
    }

    fn inode(&self, path: &str) -> io::Result<Inode> {
        self.0.lock().files.get(path).cloned().ok_or_else(|| ErrorKind::NotFound.into())
    }

    /// Finds a file and copies it, which takes what a map of it would take.
    fn copy_file(&self, path: &str) -> io::Result<(Inode, Bytes)> {
        self.take_descriptor()?;
        if self.0.lock().fault == DiskFault::NoMaps {
            return Err(Errno::NOMEM.into());
        }
        let inode = self.inode(path)?;
        let content = inode.lock();
        let mut copy = AlignedBuffer::new(content.bytes.len());
        copy.as_mut().copy_from_slice(&content.bytes);
        Ok((inode.clone(), copy.freeze()))
    }

    /// Returns how many of the `wanted` bytes of an append fit in the disk's capacity.
    fn take_room(&self, wanted: usize) -> usize {
        let mut state = self.0.lock();
        let Some(capacity_bytes) = state.capacity_bytes else { return wanted };
        let used_bytes = state.used_bytes();
        let taken = capacity_bytes.saturating_sub(used_bytes).min(wanted as u64);
        state.peak_bytes = state.peak_bytes.max(used_bytes + taken);
        taken as usize
    }

    fn take_descriptor(&self) -> io::Result<()> {
        if self.0.lock().fault == DiskFault::NoDescriptors { Err(Errno::MFILE.into()) } else { Ok(()) }
    }

    /// Counts one change to the disk. It fails if the machine has stopped, or if the current fault is
    /// `stopped_by`.
    fn step(&self, stopped_by: Option<DiskFault>) -> io::Result<()> {
        match &mut self.0.lock().fault {
            DiskFault::StopAfter(0) => return Err(io::Error::other("the machine has stopped")),
            DiskFault::StopAfter(left) => *left -= 1,
            DiskFault::Full if stopped_by == Some(DiskFault::Full) => {
                return Err(ErrorKind::StorageFull.into());
            }
            fault if stopped_by == Some(*fault) => {
                return Err(io::Error::new(ErrorKind::InvalidData, "sync failed"));
            }
            _ => {}
        }
        Ok(())
    }

    /// Folders exist here only in the paths of their files, so this is durable at once, as is all in the folder.
    fn rename_folder(&self, from: &str, to: &str) -> io::Result<()> {
        let state = &mut *self.0.lock();
        let is_inside = |path: &str| below(from, path).is_some();
        let moved: Vec<_> = state.files.extract_if(.., |path, _| is_inside(path)).collect();
        if moved.is_empty() {
            return Err(ErrorKind::NotFound.into());
        }
        state.synced_files.retain(|path, _| !is_inside(path));
        state.unsynced.retain(|change| !is_inside(&change[0].0));
        for (path, inode) in moved {
            let path = path.replacen(from, to, 1);
            state.synced_files.insert(path.clone(), inode.clone());
            state.files.insert(path, inode);
        }
        Ok(())
    }

    fn change_names(&self, change: Vec<(String, Option<Inode>)>) {
        let mut state = self.0.lock();
        apply(&mut state.files, &change);
        state.unsynced.push(change);
    }
}

fn apply(files: &mut BTreeMap<String, Inode>, change: &[(String, Option<Inode>)]) {
    for (path, inode) in change {
        match inode {
            Some(inode) => files.insert(path.clone(), inode.clone()),
            None => files.remove(path),
        };
    }
}

fn below<'a>(folder: &str, path: &'a str) -> Option<&'a str> {
    if folder.is_empty() { Some(path) } else { path.strip_prefix(folder)?.strip_prefix('/') }
}

impl Disk for MemoryDisk {
    fn create(&self, path: &str) -> io::Result<Box<dyn File>> {
        self.take_descriptor()?;
        self.step(Some(DiskFault::Full))?;
        let inode = Inode::default();
        self.change_names(vec![(path.to_owned(), Some(inode.clone()))]);
        Ok(Box::new(MemoryFile { disk: self.clone(), inode }))
    }

    fn reopen(&self, path: &str, length: u64) -> io::Result<Box<dyn File>> {
        self.take_descriptor()?;
        self.step(None)?;
        let inode = self.inode(path)?;
        {
            let mut content = inode.lock();
            let length = length as usize;
            content.bytes.resize(length, 0);
            content.synced = content.synced.min(length);
            content
                .dropped
                .iter_mut()
                .for_each(|range| *range = range.start.min(length)..range.end.min(length));
        }
        Ok(Box::new(MemoryFile { disk: self.clone(), inode }))
    }

    fn map(&self, path: &str) -> io::Result<Bytes> {
        let (inode, copy) = self.copy_file(path)?;
        assert!(inode.lock().unreadable.is_none(), "SIGBUS in the map of {path}");
        Ok(copy)
    }

    fn open(&self, path: &str) -> io::Result<OpenFile> {
        let (inode, copy) = self.copy_file(path)?;
        let device = move |offset, out: &mut [u8]| inode.lock().read(offset, out.len())?.read_exact(out);
        let file = SimulatedFile::new(copy, Box::new(device), self.0.lock().cache.clone());
        Ok(OpenFile(Kind::Simulated(Arc::new(file))))
    }

    fn read_at(&self, path: &str, offset: u64, length: usize) -> io::Result<Bytes> {
        self.take_descriptor()?;
        self.inode(path)?.lock().read(offset as usize, length).map(Bytes::copy_from_slice)
    }

    fn read_uncached(&self, path: &str, offset: u64, length: usize) -> io::Result<Bytes> {
        let mut bytes = self.read_at(path, offset, length)?.to_vec();
        for dropped in &self.inode(path)?.lock().dropped {
            let within = |at: usize| at.saturating_sub(offset as usize).min(bytes.len());
            let range = within(dropped.start)..within(dropped.end);
            bytes[range].fill(0);
        }
        Ok(bytes.into())
    }

    fn length(&self, path: &str) -> io::Result<u64> {
        Ok(self.inode(path)?.lock().bytes.len() as u64)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        assert_eq!(folder_of(from), folder_of(to), "a rename stays in its folder");
        self.step(None)?;
        if self.inode(from).is_err() {
            return self.rename_folder(from, to);
        }
        self.change_names(vec![(from.to_owned(), None), (to.to_owned(), Some(self.inode(from)?))]);
        Ok(())
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        for (file, _) in self.files() {
            if file == path || below(path, &file).is_some() {
                self.step(None)?;
                self.change_names(vec![(file, None)]);
            }
        }
        Ok(())
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.take_descriptor()?;
        let state = self.0.lock();
        let names = state.files.keys().filter_map(|path| below(folder, path)?.split('/').next());
        let mut names: Vec<String> = names.map(str::to_owned).collect();
        names.sort();
        names.dedup();
        Ok(names)
    }

    fn sync_folder(&self, folder: &str) -> io::Result<()> {
        self.take_descriptor()?;
        self.step(Some(DiskFault::FailingSync))?;
        let state = &mut *self.0.lock();
        for change in state.unsynced.extract_if(.., |change| folder_of(&change[0].0) == folder) {
            apply(&mut state.synced_files, &change);
        }
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let state = self.0.lock();
        Ok(match state.capacity_bytes {
            _ if state.fault == DiskFault::Full => 0,
            Some(capacity_bytes) => capacity_bytes.saturating_sub(state.used_bytes()),
            None => 1 << 40,
        })
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    inode: Inode,
}

impl File for MemoryFile {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        let step = self.disk.step(Some(DiskFault::Full));
        let written = match &step {
            Ok(()) => bytes.len(),
            Err(error) if error.kind() == ErrorKind::StorageFull => bytes.len() / 2,
            Err(_) => 0,
        };
        let fitting = self.disk.take_room(written);
        self.inode.lock().bytes.extend_from_slice(&bytes[..fitting]);
        if fitting < written { Err(ErrorKind::StorageFull.into()) } else { step }
    }

    fn sync(&mut self) -> io::Result<()> {
        let step = self.disk.step(Some(DiskFault::FailingSync));
        let mut content = self.inode.lock();
        let unsynced = content.synced..content.bytes.len();
        match &step {
            Ok(()) => content.synced = unsynced.end,
            Err(error) if error.kind() == ErrorKind::InvalidData => content.dropped.push(unsynced),
            Err(_) => {}
        }
        step
    }
}
