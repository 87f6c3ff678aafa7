//! The node's write-ahead log of parts. It consists of numbered files under `parts/`, each a sequence of these records:
//!
//! | bytes | little-endian |
//! |---|---|
//! | 4 | magic and version, `TLP1` |
//! | 8, 4 | collection, shard |
//! | 4 | the length of the part |
//! | 32 | its name, which is the BLAKE3 hash of its bytes, checked whenever it is read |
//! | 4 | CRC-32 of the above |
//! | length | the part |
//!
//! A file is never appended to after a restart or a failure, so only the records of its last append can be
//! torn. They may have their headers and their full length all the same.
//!
//! Leases are not stored. Once this start of the node has registered, no commit can count on what an earlier
//! start confirmed. So a part that was found on disk is either committed, or free to go, or [`Unclaimed`].

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use bytes::{Buf, BufMut};
use parking_lot::Mutex;
use tideline_model::{CollectionId, Digest, Error, Result, ShardId, Snapshot};
use tideline_runtime::{Disk, File, is_shortage};
use tideline_state::{ClusterState, ShardRef};
use tokio::time::Instant;

use super::reader::FileReader;
use super::{Lease, Part, Settled, Unclaimed, Uncommitted};

pub(crate) const FOLDER: &str = "parts";
/// Ends the name of whatever has been set aside because the log doesn't explain it.
pub(crate) const KEPT: &str = ".kept";
const MAGIC: &[u8; 4] = b"TLP1";
const HEADER_BYTES: usize = 56;
/// A full file is rewritten once less than one in this many of its bytes are still needed.
const SPARSE: u64 = 4;
/// Parts are moved to another file in batches of at least this size, since each costs a sync.
const LEAST_MOVED_BYTES: u64 = 1 << 20;

/// The files of parts, and a catalog of them in memory. Its methods block on the disk.
pub(super) struct PartFiles {
    disk: Arc<dyn Disk>,
    file_bytes: u64,
    /// Moving parts out of a file takes space before it frees any, so it is done only if this much of the
    /// disk stays free.
    min_free_bytes: u64,
    /// Held throughout an append or a garbage collection. Readers never take it.
    tail: Mutex<Tail>,
    catalog: Mutex<Catalog>,
}

/// The file that is being appended to.
struct Tail {
    number: u64,
    /// `None` if the next append begins a new file.
    file: Option<Box<dyn File>>,
    length: u64,
}

/// Where each part is, and how long it must be kept.
#[derive(Default)]
struct Catalog {
    entries: BTreeMap<Digest, Entry>,
    file_lengths: BTreeMap<u64, u64>,
    /// The parts in the files that have been set aside, which are never collected.
    kept: BTreeMap<Digest, Entry>,
    /// Whether those of them that the log names have been copied to the other files.
    has_copied_kept: bool,
    /// The cluster state's `discarded_at` when the files were last known to hold no purged documents.
    swept_at: Snapshot,
    /// Whether parts that may hold purged documents have been let go since then.
    has_released: bool,
    /// The position of the cluster state at the last garbage collection.
    reviewed_at: Snapshot,
    /// The file and the offset before which all parts so far are.
    end: (u64, u64),
    /// These entries stay although their leases are over.
    unclaimed: BTreeMap<Digest, Unclaimed>,
}

/// Where one part is stored, and for how long.
#[derive(Clone, Copy)]
struct Entry {
    shard: ShardRef,
    file: u64,
    offset: u64,
    length: usize,
    lease: Lease,
    /// See [`Uncommitted::overdue_at`].
    overdue_at: Instant,
    /// See [`Uncommitted::stored_after`].
    stored_after: Snapshot,
    condition: Condition,
}

/// Whether the device has a record intact.
#[derive(Clone, Copy, PartialEq)]
enum Condition {
    /// An earlier start wrote it. If its sync failed, it may be only in the page cache.
    Unknown,
    Synced,
    Damaged,
}

impl PartFiles {
    pub fn open(disk: Arc<dyn Disk>, file_bytes: u64, min_free_bytes: u64) -> io::Result<Self> {
        let mut catalog = Catalog::default();
        let mut last_number = 0;
        for name in disk.list(FOLDER)? {
            let Ok(number) = name.trim_end_matches(KEPT).parse() else { continue };
            let path = format!("{FOLDER}/{name}");
            let mut content = FileReader::open(&*disk, &path)?;
            let records = scan(number, &mut content)?;
            if name.ends_with(KEPT) {
                add_records(&*disk, &path, records, &mut catalog.kept)?;
            } else if content.has_unreadable_blocks {
                // The fault may pass, and the blocks may hold the only copy of a write.
                disk.rename(&path, &kept_path_of(number))?;
                add_records(&*disk, &kept_path_of(number), records, &mut catalog.kept)?;
            } else {
                // A process that was killed may not have synced. If this fails, reading a part shows the damage.
                _ = disk.reopen(&path, content.length as u64).and_then(|mut file| file.sync());
                add_records(&*disk, &path, records, &mut catalog.entries)?;
                catalog.file_lengths.insert(number, disk.length(&path)?);
            }
            last_number = number;
        }
        catalog.forget_torn_copies_of_kept(&*disk)?;
        let tail = Mutex::new(Tail { number: last_number, file: None, length: 0 });
        Ok(Self { disk, file_bytes, min_free_bytes, tail, catalog: Mutex::new(catalog) })
    }

    pub fn bytes(&self) -> u64 {
        self.catalog.lock().file_lengths.values().sum()
    }

    /// How much of [`Self::bytes`] the unclaimed parts take.
    pub fn unclaimed_bytes(&self) -> u64 {
        self.catalog.lock().unclaimed_bytes().values().sum()
    }

    /// How far the cluster state of the last garbage collection has decided what becomes of the parts.
    pub fn settled(&self) -> Settled {
        let catalog = self.catalog.lock();
        let mut settled = Settled { place: catalog.end, position: catalog.reviewed_at };
        for (name, entry) in &catalog.entries {
            if matches!(entry.lease, Lease::Until(_)) && !catalog.unclaimed.contains_key(name) {
                settled.place = settled.place.min((entry.file, entry.offset));
                settled.position = settled.position.min(entry.stored_after);
            }
        }
        settled
    }

    /// Holds on to the `earlier` unclaimed parts, and if the log `may_have_gone_back`, to all that come after
    /// `settled` and that it doesn't name. This must come before the first append and garbage collection.
    pub fn hold_unclaimed(
        &self,
        earlier: BTreeMap<Digest, Unclaimed>,
        settled: Settled,
        may_have_gone_back: bool,
        cluster_state: &ClusterState,
    ) {
        let tail = &mut *self.tail.lock();
        // If all files have been deleted, new ones must not pass for settled.
        tail.number = tail.number.max(settled.place.0);
        let catalog = &mut *self.catalog.lock();
        catalog.end = (tail.number, u64::MAX);
        catalog.unclaimed = earlier;
        for (&name, entry) in &catalog.entries {
            if may_have_gone_back && (entry.file, entry.offset) >= settled.place {
                let part = Unclaimed::new(entry.shard, entry.length as u64, settled, cluster_state);
                catalog.unclaimed.entry(name).or_insert(part);
            }
        }
        catalog.review(cluster_state);
    }

    pub fn unclaimed(&self) -> BTreeMap<Digest, Unclaimed> {
        self.catalog.lock().unclaimed.clone()
    }

    pub fn is_unclaimed(&self, name: Digest) -> bool {
        self.catalog.lock().unclaimed.contains_key(&name)
    }

    /// A shard's unclaimed parts in the order in which they are stored, without those that are set aside.
    pub fn unclaimed_of(&self, shard: ShardRef) -> Vec<(Digest, Unclaimed)> {
        let Catalog { entries, unclaimed, .. } = &*self.catalog.lock();
        let own = unclaimed.iter().filter(|(name, part)| part.shard == shard && entries.contains_key(name));
        let mut own = Vec::from_iter(own.map(|(&name, &part)| (name, part)));
        own.sort_by_key(|(name, _)| (entries[name].file, entries[name].offset));
        own
    }

    /// Stores these parts as unclaimed ones. Any that is here already moves to the end of the log.
    pub fn append_unclaimed(&self, parts: &[(Part, Unclaimed)]) -> io::Result<()> {
        let tail = &mut *self.tail.lock();
        self.require_room_for(parts.iter().map(|(part, _)| part.bytes.len()))?;
        let leased = Vec::from_iter(parts.iter().map(|(part, _)| (part.clone(), Lease::Until(Snapshot(0)))));
        // They get a file to themselves, so that they need not be moved again.
        tail.file = None;
        self.append_to(tail, &leased, Instant::now())?;
        tail.file = None;
        let unclaimed = &mut self.catalog.lock().unclaimed;
        parts.iter().for_each(|(part, about)| _ = unclaimed.entry(part.name).or_insert(*about));
        Ok(())
    }

    /// Leaves an unclaimed part to the next garbage collection.
    pub fn let_go(&self, name: Digest) {
        self.catalog.lock().unclaimed.remove(&name);
    }

    /// Stores the parts with one sync. After a failure none of them counts as stored.
    pub fn append(&self, parts: &[(Part, Lease)], overdue_at: Instant) -> io::Result<()> {
        self.append_to(&mut self.tail.lock(), parts, overdue_at)
    }

    /// The parts that no commit named when the last garbage collection ran.
    pub fn uncommitted(&self) -> Vec<Uncommitted> {
        let describe = |&Entry { shard, length, lease, overdue_at, stored_after, .. }: &Entry| match lease {
            Lease::Until(expires) => {
                Some(Uncommitted { shard, expires, stored_after, bytes: length as u64, overdue_at })
            }
            Lease::Committed(_) => None,
        };
        let catalog = self.catalog.lock();
        let waiting = catalog.entries.iter().filter(|(name, _)| !catalog.unclaimed.contains_key(name));
        waiting.filter_map(|(_, entry)| describe(entry)).collect()
    }

    /// The shards that have a part here which may be collected.
    pub fn shards(&self) -> BTreeSet<ShardRef> {
        self.catalog.lock().entries.values().map(|entry| entry.shard).collect()
    }

    /// Takes all files out of the reach of garbage collection, for good. Their parts can still be read.
    pub fn keep_all(&self) -> io::Result<()> {
        let tail = &mut *self.tail.lock();
        tail.file = None;
        let files = self.catalog.lock().file_lengths.clone();
        for &number in files.keys() {
            self.disk.rename(&path_of(number), &kept_path_of(number))?;
            let Catalog { entries, file_lengths, kept, .. } = &mut *self.catalog.lock();
            kept.extend(entries.extract_if(.., |_, entry| entry.file == number));
            file_lengths.remove(&number);
        }
        if self.catalog.lock().kept.is_empty() { Ok(()) } else { self.disk.sync_folder(FOLDER) }
    }

    /// Returns the part, or `None` if it is absent or damaged.
    pub fn read(&self, name: Digest) -> io::Result<Option<Part>> {
        let kept = self.catalog.lock().kept.get(&name).copied();
        match (self.read_unless_kept(name)?, kept) {
            (None, Some(entry)) => self.read_from(&kept_path_of(entry.file), name, entry),
            (part, _) => Ok(part),
        }
    }

    fn read_unless_kept(&self, name: Digest) -> io::Result<Option<Part>> {
        let entry = || self.catalog.lock().entries.get(&name).copied();
        let Some(first) = entry() else { return Ok(None) };
        if let Some(part) = self.read_entry(name, first)? {
            return Ok(Some(part));
        }
        // A garbage collection may have moved the part to another file while it was being read.
        entry()
            .filter(|now| now.file != first.file || now.offset != first.offset)
            .map_or(Ok(None), |moved| self.read_entry(name, moved))
    }

    pub fn extend(&self, name: Digest, lease: Lease) {
        if let Some(entry) = self.catalog.lock().entries.get_mut(&name) {
            entry.lease = entry.lease.extended(lease);
        }
    }

    pub fn has(&self, name: Digest) -> bool {
        self.catalog.lock().entries.contains_key(&name)
    }

    /// Whether a read has found that the device lacks the part, and it has not been stored again since.
    pub fn is_damaged(&self, name: Digest) -> bool {
        self.catalog.lock().entries.get(&name).is_some_and(|entry| entry.condition == Condition::Damaged)
    }

    /// The writes whose parts are [damaged](Self::is_damaged).
    pub fn damaged_writes(&self) -> Vec<(ShardRef, Snapshot)> {
        let write_of = |entry: &Entry| match (entry.condition, entry.lease) {
            (Condition::Damaged, Lease::Committed(number)) => Some((entry.shard, number)),
            _ => None,
        };
        self.catalog.lock().entries.values().filter_map(write_of).collect()
    }

    /// Forgets the parts of each shard's writes up to the given one, which the node's checkpoint must have. The
    /// next garbage collection erases them.
    pub fn release_saved(&self, saved: &BTreeMap<ShardRef, Snapshot>) {
        let _no_collection = self.tail.lock();
        let catalog = &mut *self.catalog.lock();
        let is_saved = |entry: &Entry| match entry.lease {
            Lease::Committed(number) => saved.get(&entry.shard).is_some_and(|&through| number <= through),
            Lease::Until(_) => false,
        };
        catalog.has_released |= catalog.entries.extract_if(.., |_, entry| is_saved(entry)).count() > 0;
    }

    /// Garbage collection: forgets the parts whose leases are over, and frees their files.
    ///
    /// `cluster_state` must include the registration of this start. Otherwise a commit could still count on a
    /// part that an earlier start stored.
    pub fn collect(&self, cluster_state: &ClusterState) -> io::Result<()> {
        let tail = &mut *self.tail.lock();
        let needed_bytes = self.catalog.lock().review(cluster_state);
        let files = self.catalog.lock().file_lengths.clone();
        let has_released = self.catalog.lock().has_released;
        let must_sweep = has_released || self.catalog.lock().swept_at < cluster_state.discarded_at();
        let unclaimed_bytes = self.catalog.lock().unclaimed_bytes();
        let mut sparse = None;
        let mut outlived = Vec::new();
        let mut tainted = Vec::new();
        for (number, length) in files {
            match needed_bytes.get(&number) {
                None => self.remove(tail, number)?,
                Some(&needed) if must_sweep && needed < length => tainted.push(number),
                Some(needed) if unclaimed_bytes.get(&number) == Some(needed) => {
                    outlived.extend((*needed < length).then_some((number, *needed)))
                }
                Some(needed) if needed * SPARSE < length && length >= self.file_bytes => {
                    sparse = Some(number)
                }
                Some(_) => {}
            }
        }
        if must_sweep {
            self.sweep(tail, &tainted)?;
            let catalog = &mut *self.catalog.lock();
            (catalog.swept_at, catalog.has_released) = (cluster_state.discarded_at(), false);
        }
        self.copy_kept(tail, cluster_state)?;
        sparse.map_or(Ok(()), |number| self.vacate(tail, number))?;
        self.isolate_some(tail, &outlived)
    }

    /// Isolates these files, each with its needed bytes, until about one batch is moved. Writes wait meanwhile.
    fn isolate_some(&self, tail: &mut Tail, files: &[(u64, u64)]) -> io::Result<()> {
        let (mut outcome, mut moved_bytes) = (Ok(()), 0);
        for &(file, bytes) in files {
            match self.isolate(tail, file) {
                Ok(()) => moved_bytes += bytes,
                failed => outcome = failed,
            }
            if moved_bytes >= self.batch_bytes() {
                break;
            }
        }
        outcome
    }

    fn batch_bytes(&self) -> u64 {
        LEAST_MOVED_BYTES.max(self.file_bytes / SPARSE)
    }

    /// Replaces a file of which only unclaimed parts are needed. Nothing is added to the new one, so they need
    /// not be moved again.
    fn isolate(&self, tail: &mut Tail, file: u64) -> io::Result<()> {
        tail.file = None;
        self.vacate(tail, file)?;
        tail.file = None;
        self.remove(tail, file)
    }

    /// Copies the kept parts that the log names to the end of the log, once. They may be in no checkpoint yet,
    /// and an operator may delete the kept files.
    fn copy_kept(&self, tail: &mut Tail, cluster_state: &ClusterState) -> io::Result<()> {
        let named = self.catalog.lock().kept_to_copy(cluster_state);
        let mut has_read_all = true;
        for (file, entries) in named {
            self.require_room_for(entries.values().map(|entry| entry.length))?;
            let mut parts = Vec::new();
            for (name, entry) in in_stored_order(entries) {
                match self.read_from(&kept_path_of(file), name, entry) {
                    Ok(part) => parts.extend(part.map(|part| (part, entry.lease))),
                    Err(error) if is_shortage(&error) => return Err(error),
                    // The fault may pass, and a replica may then apply the part from the kept file.
                    Err(_) => has_read_all = false,
                }
            }
            if !parts.is_empty() {
                self.append_to(tail, &parts, Instant::now())?;
            }
        }
        self.catalog.lock().has_copied_kept = has_read_all;
        Ok(())
    }

    /// Deletes these files now, because they may hold purged documents. The parts in them that are still
    /// needed are first moved to a new file.
    fn sweep(&self, tail: &mut Tail, files: &[u64]) -> io::Result<()> {
        tail.file.take_if(|_| files.contains(&tail.number));
        let mut outcome = Ok(());
        for &file in files {
            let moved = self.vacate(tail, file);
            if let Err(error) = &moved {
                self.make_way_for_erasure(file, error);
            }
            outcome = moved.and_then(|()| self.remove(tail, file)).and(outcome);
        }
        outcome
    }

    /// Unclaimed parts must not keep an erasure waiting for room, or for a block that can't be read. Any other
    /// fault is waited out, since each may be the last copy of a write.
    fn make_way_for_erasure(&self, file: u64, cause: &io::Error) {
        let lacks_room = matches!(cause.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded);
        for name in self.unclaimed().into_keys() {
            let entry = self.catalog.lock().entries.get(&name).copied();
            if let Some(entry) = entry.filter(|entry| entry.file == file)
                && (lacks_room || self.read_entry(name, entry).is_err_and(|error| !is_shortage(&error)))
            {
                self.let_go(name);
            }
        }
    }

    /// Copies the parts of a file that are still needed to the end of the log, so that the file can be deleted.
    fn vacate(&self, tail: &mut Tail, file: u64) -> io::Result<()> {
        let mut entries = self.catalog.lock().entries.clone();
        entries.retain(|_, entry| entry.file == file);
        self.require_room_for(entries.values().map(|entry| entry.length))?;
        let (mut parts, mut bytes) = (Vec::new(), 0);
        for (name, entry) in in_stored_order(entries) {
            parts.extend(self.read_entry(name, entry)?.map(|part| (part, entry.lease)));
            bytes += entry.length as u64;
            // The file may have been written under a far higher memory limit.
            if bytes >= self.batch_bytes() && !parts.is_empty() {
                self.append_to(tail, &std::mem::take(&mut parts), Instant::now())?;
                bytes = 0;
            }
        }
        if parts.is_empty() { Ok(()) } else { self.append_to(tail, &parts, Instant::now()) }
    }

    fn require_room_for(&self, lengths: impl Iterator<Item = usize>) -> io::Result<()> {
        let bytes: usize = lengths.map(|length| HEADER_BYTES + length).sum();
        if self.disk.free_bytes()? < self.min_free_bytes + bytes as u64 {
            return Err(io::Error::new(io::ErrorKind::StorageFull, format!("no room to move {bytes} bytes")));
        }
        Ok(())
    }

    fn remove(&self, tail: &mut Tail, number: u64) -> io::Result<()> {
        if number == tail.number {
            tail.file = None;
        }
        self.disk.remove(&path_of(number))?;
        self.catalog.lock().file_lengths.remove(&number);
        Ok(())
    }

    fn append_to(&self, tail: &mut Tail, parts: &[(Part, Lease)], overdue_at: Instant) -> io::Result<()> {
        // The file is put back only if the append succeeds. After a failure nothing is known about its end,
        // so the next append begins a new one.
        let mut file = match tail.file.take().filter(|_| tail.length < self.file_bytes) {
            Some(file) => file,
            None => self.begin_file(tail)?,
        };
        let stored_after = self.catalog.lock().reviewed_at;
        let mut records = Vec::new();
        let mut entries = Vec::new();
        for (part, lease) in parts {
            records.extend(header(part));
            let offset = tail.length + records.len() as u64;
            let length = part.bytes.len();
            entries.push((
                part.name,
                Entry {
                    shard: part.shard,
                    file: tail.number,
                    offset,
                    length,
                    lease: *lease,
                    overdue_at,
                    stored_after,
                    condition: Condition::Synced,
                },
            ));
            records.extend_from_slice(&part.bytes);
        }
        // The length is recorded before the append, so that a sweep knows about whatever a failed append leaves behind.
        self.catalog.lock().file_lengths.insert(tail.number, tail.length + records.len() as u64);
        file.append(&records)?;
        file.sync()?;
        tail.file = Some(file);
        tail.length += records.len() as u64;
        let mut catalog = self.catalog.lock();
        catalog.end = (tail.number, tail.length);
        for (name, entry) in entries {
            let old = catalog.entries.get(&name).copied().unwrap_or(entry);
            let lease = old.lease.extended(entry.lease);
            // A part that is merely moved, or delivered twice, keeps its old deadline.
            let Entry { overdue_at, stored_after, .. } = if lease == old.lease { old } else { entry };
            catalog.entries.insert(name, Entry { lease, overdue_at, stored_after, ..entry });
        }
        Ok(())
    }

    fn begin_file(&self, tail: &mut Tail) -> io::Result<Box<dyn File>> {
        tail.number += 1;
        tail.length = 0;
        self.catalog.lock().file_lengths.insert(tail.number, 0);
        let file = self.disk.create(&path_of(tail.number))?;
        self.disk.sync_folder(FOLDER)?;
        Ok(file)
    }

    /// Notes damage, whoever the reader is, since a write may count on this record.
    fn read_entry(&self, name: Digest, entry: Entry) -> io::Result<Option<Part>> {
        let path = path_of(entry.file);
        let read = self.read_from(&path, name, entry);
        let is_intact = match &read {
            Err(error) if is_shortage(error) => return read,
            Ok(Some(_)) => {
                entry.condition == Condition::Synced || is_intact_on_device(&*self.disk, &path, name, entry)?
            }
            _ => false,
        };
        if let Some(now) = self.catalog.lock().entries.get_mut(&name)
            && (now.file, now.offset) == (entry.file, entry.offset)
        {
            now.condition = if is_intact { Condition::Synced } else { Condition::Damaged };
        }
        read
    }

    /// Returns `None` only if the part is surely not there or is damaged. After an error it may well be intact.
    fn read_from(&self, path: &str, name: Digest, entry: Entry) -> io::Result<Option<Part>> {
        match self.disk.read_at(path, entry.offset, entry.length) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            bytes => Ok(Some(Part { shard: entry.shard, name, bytes: bytes? }).filter(Part::is_intact)),
        }
    }
}

impl Catalog {
    /// A power loss may have torn the copy of a kept part. It must not pass for one that need not be made again.
    fn forget_torn_copies_of_kept(&mut self, disk: &dyn Disk) -> io::Result<()> {
        for &name in self.kept.keys() {
            if let Some(&entry) = self.entries.get(&name)
                && !is_intact_on_device(disk, &path_of(entry.file), name, entry)?
            {
                self.entries.remove(&name);
            }
        }
        Ok(())
    }

    /// The kept parts that the log names and that no other file has, by their files.
    fn kept_to_copy(&self, cluster_state: &ClusterState) -> BTreeMap<u64, BTreeMap<Digest, Entry>> {
        let mut files = BTreeMap::<u64, BTreeMap<_, _>>::new();
        for (&name, &entry) in self.kept.iter().take_while(|_| !self.has_copied_kept) {
            if !self.entries.contains_key(&name)
                && let Some(lease @ Lease::Committed(_)) =
                    entry.lease.reviewed(entry.shard, name, cluster_state)
            {
                files.entry(entry.file).or_default().insert(name, Entry { lease, ..entry });
            }
        }
        files
    }

    /// Drops the entries whose leases are over. Returns how many bytes are still needed in each file that has any.
    fn review(&mut self, cluster_state: &ClusterState) -> BTreeMap<u64, u64> {
        self.reviewed_at = cluster_state.position();
        let mut needed_bytes = BTreeMap::new();
        self.unclaimed.retain(|_, part| part.may_stay(cluster_state));
        self.entries.retain(|&name, entry| {
            let is_held = matches!(entry.lease, Lease::Until(_)) && self.unclaimed.contains_key(&name);
            let lease = entry.lease.reviewed(entry.shard, name, cluster_state);
            let Some(lease) = lease.or(is_held.then_some(entry.lease)) else {
                // The part may have arrived after the sweep that should have erased it, so another sweep is due.
                if entry.lease.may_hold_discarded(entry.shard, cluster_state) {
                    self.swept_at = Snapshot(0);
                    // In a stream of purges the last one is never trimmed, so `discarded_at` may still be 0.
                    self.has_released |= cluster_state.shard(entry.shard).is_some();
                }
                return false;
            };
            entry.lease = lease;
            *needed_bytes.entry(entry.file).or_default() += (HEADER_BYTES + entry.length) as u64;
            true
        });
        self.unclaimed.retain(|name, _| match self.entries.get(name) {
            Some(entry) => matches!(entry.lease, Lease::Until(_)),
            // A salvage must still learn how old such a part is.
            None => self.kept.contains_key(name),
        });
        needed_bytes
    }

    /// How many bytes the unclaimed parts take in each file that has any.
    fn unclaimed_bytes(&self) -> BTreeMap<u64, u64> {
        let mut bytes = BTreeMap::new();
        for entry in self.unclaimed.keys().filter_map(|name| self.entries.get(name)) {
            *bytes.entry(entry.file).or_default() += (HEADER_BYTES + entry.length) as u64;
        }
        bytes
    }
}

/// A part in a file of a node that is not running.
pub(crate) struct Record {
    path: Arc<str>,
    name: Digest,
    entry: Entry,
}

impl Record {
    pub fn shard(&self) -> ShardRef {
        self.entry.shard
    }

    pub fn name(&self) -> Digest {
        self.name
    }

    pub fn is_kept(&self) -> bool {
        self.path.ends_with(KEPT)
    }

    /// The part may be damaged.
    pub fn read(&self, disk: &dyn Disk) -> Result<Part> {
        let bytes = disk.read_at(&self.path, self.entry.offset, self.entry.length);
        let bytes = bytes.map_err(|error| Error::disk(&self.path, &error))?;
        Ok(Part { shard: self.entry.shard, name: self.name, bytes })
    }
}

/// Lists all parts, kept or not, in the order of their records, and the files that hold anything else. It
/// changes nothing.
pub(crate) fn records_on(disk: &dyn Disk) -> io::Result<(Vec<Record>, Vec<Arc<str>>)> {
    let (mut records, mut damaged) = (Vec::new(), Vec::new());
    for name in disk.list(FOLDER)? {
        let Ok(number) = name.trim_end_matches(KEPT).parse() else { continue };
        let path = Arc::<str>::from(format!("{FOLDER}/{name}"));
        let mut content = FileReader::open(disk, &path)?;
        let found = scan(number, &mut content)?;
        if found.iter().map(|(_, entry)| HEADER_BYTES + entry.length).sum::<usize>() < content.length {
            damaged.push(path.clone());
        }
        records.extend(found.into_iter().map(|(name, entry)| Record { path: path.clone(), name, entry }));
    }
    Ok((records, damaged))
}

fn path_of(number: u64) -> String {
    format!("{FOLDER}/{number:016}")
}

fn kept_path_of(number: u64) -> String {
    path_of(number) + KEPT
}

/// Adds the records of a file to `entries`.
///
/// A part that is there already may have been copied to this file just before a power loss. Garbage
/// collection deletes the record that loses, so the later one wins only if the device has it intact.
fn add_records(
    disk: &dyn Disk,
    path: &str,
    records: Vec<(Digest, Entry)>,
    entries: &mut BTreeMap<Digest, Entry>,
) -> io::Result<()> {
    for (name, entry) in records {
        if !entries.contains_key(&name) || is_intact_on_device(disk, path, name, entry)? {
            entries.insert(name, entry);
        }
    }
    Ok(())
}

fn is_intact_on_device(disk: &dyn Disk, path: &str, name: Digest, entry: Entry) -> io::Result<bool> {
    match disk.read_uncached(path, entry.offset, entry.length) {
        Err(error) if is_shortage(&error) => Err(error),
        read => Ok(read.is_ok_and(|bytes| Digest::of(&bytes) == name)),
    }
}

/// Parts keep their order when they are copied, since it is all that tells which came later if the log is lost.
fn in_stored_order(entries: BTreeMap<Digest, Entry>) -> Vec<(Digest, Entry)> {
    let mut entries = Vec::from_iter(entries);
    entries.sort_by_key(|(_, entry)| entry.offset);
    entries
}

fn header(part: &Part) -> Vec<u8> {
    let mut header = MAGIC.to_vec();
    header.put_u64_le(part.shard.collection.0);
    header.put_u32_le(part.shard.shard.0);
    header.put_u32_le(part.bytes.len().try_into().expect("a part is smaller than 4 GiB"));
    header.put_slice(&part.name.0);
    header.put_u32_le(crc32fast::hash(&header));
    header
}

/// Returns the shard, name and length of the record at the start of `bytes`, or `None` if no header starts
/// there.
fn parse_header(bytes: &[u8]) -> Option<(ShardRef, Digest, usize)> {
    let (covered, mut checksum) = bytes.get(..HEADER_BYTES)?.split_at(HEADER_BYTES - 4);
    let mut fields = covered.strip_prefix(MAGIC)?;
    let shard =
        ShardRef { collection: CollectionId(fields.get_u64_le()), shard: ShardId(fields.get_u32_le()) };
    let length = fields.get_u32_le() as usize;
    let is_sound = checksum.get_u32_le() == crc32fast::hash(covered);
    is_sound.then_some((shard, Digest(fields.try_into().ok()?), length))
}

/// Finds a file's records. After damage it searches byte by byte for the next header, so only the damaged
/// records are lost.
fn scan(file: u64, content: &mut FileReader) -> io::Result<Vec<(Digest, Entry)>> {
    let mut entries = Vec::new();
    let mut at = 0;
    while at < content.length {
        let header = parse_header(content.read(at, HEADER_BYTES)?);
        let Some((shard, name, length)) = header.filter(|it| at + HEADER_BYTES + it.2 <= content.length)
        else {
            at += 1;
            continue;
        };
        let offset = (at + HEADER_BYTES) as u64;
        let (lease, overdue_at, stored_after) = (Lease::Until(Snapshot(0)), Instant::now(), Snapshot(0));
        let condition = Condition::Unknown;
        entries
            .push((name, Entry { shard, file, offset, length, lease, overdue_at, stored_after, condition }));
        at += HEADER_BYTES + length;
    }
    Ok(entries)
}

#[cfg(test)]
mod tests;
