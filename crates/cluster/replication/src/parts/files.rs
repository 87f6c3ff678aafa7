//! The node's write-ahead log of parts and commit notes. It consists of numbered files under `parts/`, whose format
//! is in `records`. `kept` has the files that are set aside.
//!
//! A file is never appended to after a restart or a failure, so only the records of its last append can be
//! torn. They may have their headers and their full length all the same.
//!
//! Leases are not stored. Once this start of the node has registered, no commit can count on what an earlier
//! start confirmed. So a part that was found on disk is either committed, or free to go. That holds only if the log
//! has every commit that the notes name, which the caller must have checked.

mod entries;
mod kept;
mod large;
mod records;
mod remains;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use tideline_model::{Digest, Lineage, Snapshot};
use tideline_runtime::{Disk, File, is_shortage};
use tideline_state::{ClusterId, ClusterState, LeaderEpoch, ShardRef};
use tokio::time::Instant;

use self::entries::Entries;
use self::kept::{DRAFT, UNCONFIRMED, kept_path_of};
pub(crate) use self::kept::{Purges, kept_files_on, owner_of};
use self::large::INCOMING;
pub(crate) use self::large::PartDraft;
use self::records::{HEADER_BYTES, header, is_intact_on_device, scan};
pub(crate) use self::records::{Record, records_on};
use super::reader::FileReader;
use super::{Lease, LogPlace, Note, Part, Uncommitted};

pub(crate) const FOLDER: &str = "parts";
/// Ends the name of whatever has been set aside because the log doesn't explain it.
pub(crate) const KEPT: &str = ".kept";
/// A full file is rewritten once less than one in this many of its bytes are still needed.
const SPARSE: u64 = 4;
/// A sweep gives back more room than it takes, so it leaves only this share of what other moves leave free.
const SWEEP_MARGIN_RATIO: u64 = 32;
/// Parts are moved to another file in batches of at least this size, since each costs a sync.
const LEAST_MOVED_BYTES: u64 = 1 << 20;

/// The files of parts, and a catalog of them in memory. Its methods block on the disk.
pub(crate) struct PartFiles {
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
    entries: Entries,
    file_lengths: BTreeMap<u64, u64>,
    /// The shards of which each file has a part, needed or not.
    file_shards: BTreeMap<u64, BTreeSet<ShardRef>>,
    /// The parts in the files that have been set aside, which are never collected.
    kept: BTreeMap<Digest, Entry>,
    /// Whether those of them that the log names have been copied to the other files.
    has_copied_kept: bool,
    /// The cluster state's `discarded_at` when the files were last known to hold no purged documents.
    swept_at: Snapshot,
    /// Whether parts that may hold purged documents have been let go since then. A start assumes so, since it can't
    /// tell what a torn record holds, or what an earlier program has left.
    has_released: bool,
    /// The position of the cluster state at the last garbage collection.
    reviewed_at: Snapshot,
    /// For each leader epoch that the notes outside the kept files are of, the newest of their commits.
    noted: BTreeMap<(Option<ClusterId>, Lineage, Option<LeaderEpoch>), LogPlace>,
}

/// Where one part or note is stored, and for how long.
#[derive(Clone, Copy, PartialEq)]
struct Entry {
    shard: ShardRef,
    file: u64,
    offset: u64,
    length: usize,
    is_note: bool,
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
        let mut catalog = Catalog { has_released: true, ..Catalog::default() };
        let mut last_number = 0;
        for name in disk.list(FOLDER)? {
            let path = format!("{FOLDER}/{name}");
            if name == DRAFT || name.starts_with(INCOMING) {
                disk.remove(&path)?;
            }
            let Ok(number) = name.trim_end_matches(KEPT).parse() else { continue };
            let scanned = scan(number, FileReader::open(&*disk, &path)?)?;
            if name.ends_with(KEPT) || number == UNCONFIRMED {
                add_records(&*disk, &path, scanned.records, &mut catalog.kept)?;
            } else if !scanned.is_readable {
                // The fault may pass, and the blocks may hold the only copy of a write.
                disk.rename(&path, &kept_path_of(number))?;
                add_records(&*disk, &kept_path_of(number), scanned.records, &mut catalog.kept)?;
            } else {
                // A process that was killed may not have synced. If this fails, reading a part shows the damage.
                _ = disk.reopen(&path, scanned.length).and_then(|mut file| file.sync());
                scanned.records.iter().for_each(|(_, entry)| catalog.note_content(entry));
                for (name, entry) in scanned.records {
                    if is_preferred(&*disk, &path, (name, entry), &catalog.entries)? {
                        catalog.entries.insert(name, entry);
                    }
                }
                scanned.notes.values().for_each(|note| catalog.add_note(note));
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

    /// The newest commit of each leader epoch that a note here names, or has named since the start.
    pub fn noted(&self) -> Vec<LogPlace> {
        self.catalog.lock().noted.values().copied().collect()
    }

    /// Whether the device has the record intact, outside the kept files.
    pub fn has_on_device(&self, name: Digest) -> bool {
        self.find_unless_kept(name, |path, entry| self.read_from(path, name, entry))
            .is_ok_and(|part| part.is_some())
            && !self.is_damaged(name)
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
        self.catalog.lock().entries.uncommitted().filter_map(describe).collect()
    }

    /// The shards that have a part here which may be collected.
    pub fn shards(&self) -> BTreeSet<ShardRef> {
        self.catalog.lock().entries.shards()
    }

    /// Returns the part, or `None` if it is absent or damaged.
    pub fn read(&self, name: Digest) -> io::Result<Option<Part>> {
        self.find(name, |path, entry| self.read_from(path, name, entry))
    }

    /// Has `read` try each place where the part is, until one has it intact.
    fn find<T>(
        &self,
        name: Digest,
        read: impl Fn(&str, Entry) -> io::Result<Option<T>>,
    ) -> io::Result<Option<T>> {
        let kept = self.catalog.lock().kept.get(&name).copied();
        match (self.find_unless_kept(name, &read)?, kept) {
            (None, Some(entry)) => read(&kept_path_of(entry.file), entry),
            (part, _) => Ok(part),
        }
    }

    fn find_unless_kept<T>(
        &self,
        name: Digest,
        read: impl Fn(&str, Entry) -> io::Result<Option<T>>,
    ) -> io::Result<Option<T>> {
        let read = |entry: Entry| self.noting_damage(name, entry, read(&path_of(entry.file), entry));
        let entry = || self.catalog.lock().entries.get(&name).copied();
        let Some(first) = entry() else { return Ok(None) };
        if let Some(part) = read(first)? {
            return Ok(Some(part));
        }
        // A garbage collection may have moved the part to another file while it was being read.
        entry().filter(|now| now.file != first.file || now.offset != first.offset).map_or(Ok(None), read)
    }

    pub fn extend(&self, name: Digest, lease: Lease) {
        self.catalog
            .lock()
            .entries
            .update(name, |entry| Entry { lease: entry.lease.extended(lease), ..entry });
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
        let write_of = |entry: &Entry| match entry.lease {
            Lease::Committed(number) => Some((entry.shard, number)),
            Lease::Until(_) => None,
        };
        self.catalog.lock().entries.damaged().filter_map(write_of).collect()
    }

    /// Forgets the parts of each shard's writes up to the given one, which must be in the node's checkpoint, or in
    /// those of a majority without it. The next garbage collection erases them.
    pub fn release_saved(&self, saved: &BTreeMap<ShardRef, Snapshot>) {
        let _no_collection = self.tail.lock();
        let catalog = &mut *self.catalog.lock();
        let is_saved = |entry: &Entry| match entry.lease {
            Lease::Committed(number) => saved.get(&entry.shard).is_some_and(|&through| number <= through),
            Lease::Until(_) => false,
        };
        catalog.has_released |= !catalog.entries.extract(is_saved).is_empty();
    }

    /// Garbage collection: forgets the parts whose leases are over, and frees their files.
    ///
    /// `cluster_state` must include the registration of this start. Otherwise a commit could still count on a
    /// part that an earlier start stored.
    pub fn collect(&self, cluster_state: &ClusterState) -> io::Result<()> {
        let tail = &mut *self.tail.lock();
        let needed_bytes = self.catalog.lock().review(cluster_state);
        let files = self.catalog.lock().file_lengths.clone();
        let must_sweep = self.owes_sweep(cluster_state);
        let mut sparse = None;
        let mut tainted = Vec::new();
        for (number, length) in files {
            match needed_bytes.get(&number) {
                None => self.remove(tail, number)?,
                Some(&needed) if must_sweep && needed < length => tainted.push(number),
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
        sparse.map_or(Ok(()), |number| self.vacate(tail, number, self.min_free_bytes))
    }

    /// Deletes all files but the kept ones.
    pub fn delete_all(&self) -> io::Result<()> {
        let tail = &mut *self.tail.lock();
        let files = self.catalog.lock().file_lengths.clone();
        files.keys().try_for_each(|&number| self.remove(tail, number))?;
        if files.is_empty() { Ok(()) } else { self.disk.sync_folder(FOLDER) }
    }

    /// Whether the files may have parts that are no longer needed and hold purged or dropped documents.
    pub fn owes_sweep(&self, cluster_state: &ClusterState) -> bool {
        let catalog = self.catalog.lock();
        catalog.has_released || catalog.swept_at < cluster_state.discarded_at()
    }

    fn sweep_margin_bytes(&self) -> u64 {
        self.min_free_bytes / SWEEP_MARGIN_RATIO
    }

    fn batch_bytes(&self) -> u64 {
        LEAST_MOVED_BYTES.max(self.file_bytes / SPARSE)
    }

    /// Copies the kept parts that the log names to the end of the log, once. They may be in no checkpoint yet,
    /// and an operator may delete the kept files.
    fn copy_kept(&self, tail: &mut Tail, cluster_state: &ClusterState) -> io::Result<()> {
        let named = self.catalog.lock().kept_to_copy(cluster_state);
        let mut has_read_all = true;
        for (file, entries) in named {
            self.require_room_for(entries.values().map(|entry| entry.length), self.min_free_bytes)?;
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
            let vacated = self.vacate(tail, file, self.sweep_margin_bytes());
            outcome = vacated.and_then(|()| self.remove(tail, file)).and(outcome);
        }
        outcome
    }

    /// Copies the parts of a file that are still needed to the end of the log, so that the file can be deleted.
    fn vacate(&self, tail: &mut Tail, file: u64, margin_bytes: u64) -> io::Result<()> {
        let in_file = |(&name, &entry): (&Digest, &Entry)| (entry.file == file).then_some((name, entry));
        let entries = BTreeMap::from_iter(self.catalog.lock().entries.iter().filter_map(in_file));
        self.require_room_for(entries.values().map(|entry| entry.length), margin_bytes)?;
        let (mut parts, mut bytes) = (Vec::new(), 0);
        for (name, entry) in in_stored_order(entries) {
            let is_large = entry.length as u64 > self.batch_bytes();
            if !is_large {
                let read = self.read_from(&path_of(file), name, entry);
                parts.extend(self.noting_damage(name, entry, read)?.map(|part| (part, entry.lease)));
            }
            bytes += entry.length as u64;
            // The file may have been written under a far higher memory limit.
            if bytes >= self.batch_bytes() && !parts.is_empty() {
                self.append_to(tail, &std::mem::take(&mut parts), Instant::now())?;
                bytes = 0;
            }
            if is_large {
                self.move_large(tail, name, entry)?;
            }
        }
        if parts.is_empty() { Ok(()) } else { self.append_to(tail, &parts, Instant::now()) }
    }

    fn require_room_for(&self, lengths: impl Iterator<Item = usize>, margin_bytes: u64) -> io::Result<()> {
        let bytes: usize = lengths.map(|length| HEADER_BYTES + length).sum();
        if self.disk.free_bytes()? < margin_bytes + bytes as u64 {
            return Err(io::Error::new(io::ErrorKind::StorageFull, format!("no room to move {bytes} bytes")));
        }
        Ok(())
    }

    fn remove(&self, tail: &mut Tail, number: u64) -> io::Result<()> {
        if number == tail.number {
            tail.file = None;
        }
        self.disk.remove(&path_of(number))?;
        self.catalog.lock().forget_file(number);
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
        // A buffer that grew would be in memory up to three times over.
        let mut records =
            Vec::with_capacity(parts.iter().map(|(part, _)| HEADER_BYTES + part.bytes.len()).sum());
        let (mut entries, mut notes) = (Vec::new(), Vec::new());
        for (part, lease) in parts {
            let note = Note::in_record(part.name, &part.bytes);
            notes.extend(note);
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
                    is_note: note.is_some(),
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
        entries.iter().for_each(|(_, entry)| self.catalog.lock().note_content(entry));
        file.append(&records)?;
        file.sync()?;
        tail.file = Some(file);
        tail.length += records.len() as u64;
        let mut catalog = self.catalog.lock();
        notes.iter().for_each(|note| catalog.add_note(note));
        entries.into_iter().for_each(|(name, entry)| catalog.add(name, entry));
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
    fn noting_damage<T>(
        &self,
        name: Digest,
        entry: Entry,
        read: io::Result<Option<T>>,
    ) -> io::Result<Option<T>> {
        let path = path_of(entry.file);
        let is_intact = match &read {
            Err(error) if is_shortage(error) => return read,
            Ok(Some(_)) => {
                entry.condition == Condition::Synced || is_intact_on_device(&*self.disk, &path, name, entry)?
            }
            _ => false,
        };
        let condition = if is_intact { Condition::Synced } else { Condition::Damaged };
        self.catalog.lock().entries.update(name, |now| {
            if (now.file, now.offset) == (entry.file, entry.offset) {
                Entry { condition, ..now }
            } else {
                now
            }
        });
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
    fn add(&mut self, name: Digest, entry: Entry) {
        let old = self.entries.get(&name).copied().unwrap_or(entry);
        let lease = old.lease.extended(entry.lease);
        // A part that is merely moved, or delivered twice, keeps its old deadline.
        let Entry { overdue_at, stored_after, .. } = if lease == old.lease { old } else { entry };
        self.entries.insert(name, Entry { lease, overdue_at, stored_after, ..entry });
    }

    fn note_content(&mut self, entry: &Entry) {
        self.file_shards.entry(entry.file).or_default().extend((!entry.is_note).then_some(entry.shard));
    }

    fn forget_file(&mut self, number: u64) {
        self.file_lengths.remove(&number);
        self.file_shards.remove(&number);
    }

    fn add_note(&mut self, note: &Note) {
        let LogPlace { cluster, lineage, moment } = note.commit;
        let newest = self.noted.entry((cluster, lineage, moment.leader_epoch)).or_insert(note.commit);
        newest.moment.position = newest.moment.position.max(moment.position);
    }

    /// A power loss may have torn the copy of a kept part. It must not pass for one that need not be made again.
    fn forget_torn_copies_of_kept(&mut self, disk: &dyn Disk) -> io::Result<()> {
        for &name in self.kept.keys() {
            if let Some(&entry) = self.entries.get(&name)
                && !is_intact_on_device(disk, &path_of(entry.file), name, entry)?
            {
                self.entries.remove(name);
            }
        }
        Ok(())
    }

    /// The kept parts that the log names and that no other file has, by their files.
    fn kept_to_copy(&self, cluster_state: &ClusterState) -> BTreeMap<u64, BTreeMap<Digest, Entry>> {
        let mut files = BTreeMap::<u64, BTreeMap<_, _>>::new();
        for (&name, &entry) in self.kept.iter().take_while(|_| !self.has_copied_kept) {
            if !(entry.is_note || self.entries.contains_key(&name))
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
        self.entries.review(cluster_state, |entry| {
            // The part may have arrived after the sweep that should have erased it, so another sweep is due.
            if entry.lease.may_hold_discarded(entry.shard, cluster_state) {
                self.swept_at = Snapshot(0);
                // In a stream of purges the last one is never trimmed, so `discarded_at` may still be 0.
                self.has_released |= cluster_state.shard(entry.shard).is_some();
            }
        });
        self.entries.needed_bytes().clone()
    }
}

fn path_of(number: u64) -> String {
    format!("{FOLDER}/{number:016}")
}

/// Whether a record of this file is to be listed in `entries`.
///
/// A part that is there already may have been copied to this file just before a power loss. Garbage
/// collection deletes the record that loses, so the later one wins only if the device has it intact.
fn is_preferred(
    disk: &dyn Disk,
    path: &str,
    (name, entry): (Digest, Entry),
    entries: &BTreeMap<Digest, Entry>,
) -> io::Result<bool> {
    Ok(!entries.contains_key(&name) || is_intact_on_device(disk, path, name, entry)?)
}

/// Adds the records of a kept file to `entries`.
fn add_records(
    disk: &dyn Disk,
    path: &str,
    records: Vec<(Digest, Entry)>,
    entries: &mut BTreeMap<Digest, Entry>,
) -> io::Result<()> {
    for (name, entry) in records {
        if is_preferred(disk, path, (name, entry), entries)? {
            entries.insert(name, entry);
        }
    }
    Ok(())
}

/// Parts keep their order when they are copied, since a salvage lists unconfirmed ones in that order.
fn in_stored_order(entries: BTreeMap<Digest, Entry>) -> Vec<(Digest, Entry)> {
    let mut entries = Vec::from_iter(entries);
    entries.sort_by_key(|(_, entry)| entry.offset);
    entries
}

#[cfg(test)]
mod tests;
