//! The files of parts that garbage collection leaves alone, and how purges reach them.
//!
//! ```text
//! parts/0000000000000007.kept          a file that the log didn't explain
//! parts/0000000000000007.reigns.kept   the leader epochs of the history that it and the files before it come from
//! parts/0000000000000000               the parts from before version 5 that have no commit: see `unconfirmed`
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use tideline_model::{CollectionId, CollectionUid, Digest, DocId, Error, ErrorCode, Result, Snapshot};
use tideline_runtime::{Disk, Memory, Purpose};
use tideline_state::{ClusterState, Collection, LeaderEpoch, ShardRef};

use super::records::{HEADER_BYTES, Scanned, header, is_intact_on_device, scan};
use super::{Entry, FOLDER, KEPT, PartFiles, path_of};
use crate::parts::reader::FileReader;
use crate::parts::{Note, Part};
use crate::sealed;

/// The number of the file of unconfirmed parts. To 0.6.0 it is an ordinary file, so a node can go back to that.
pub(super) const UNCONFIRMED: u64 = 0;
const LEADER_EPOCHS: &str = ".reigns.kept";
/// A kept file that is being rewritten. A start deletes it.
pub(super) const DRAFT: &str = "draft";
/// Erasing from a part holds its bytes and its changes, both as they were and as they become.
const COPIES_OF_A_PART: u64 = 4;

/// For some shards, under the numbers that their collections have today, the number of the last purge of each of
/// some ids.
pub(crate) type Purges = BTreeMap<ShardRef, BTreeMap<DocId, Snapshot>>;

/// What becomes of a record when its file is rewritten.
enum Fate {
    Stays,
    /// It stays, although it may hold purged content.
    OutOfReach,
    Loses(BTreeSet<DocId>),
    Goes,
}

/// The collection that kept data with this number and uid is of, if it has replicas. An opening changes the number.
pub(crate) fn owner_of(
    state: &ClusterState,
    number: CollectionId,
    uid: Option<CollectionUid>,
) -> Option<&Arc<Collection>> {
    let by_number = state.collection_by_id(number).ok().filter(|it| it.uid == uid);
    by_number.or_else(|| uid.and_then(|_| state.collections().find(|it| it.uid == uid)))
}

pub(super) fn kept_path_of(number: u64) -> String {
    if number == UNCONFIRMED { path_of(number) } else { path_of(number) + KEPT }
}

/// The paths of all kept files of parts, and whether any of them is there because the log didn't explain it.
pub(crate) fn kept_files_on(disk: &dyn Disk) -> io::Result<(Vec<String>, bool)> {
    let paths = disk.list(FOLDER)?.into_iter().map(|name| format!("{FOLDER}/{name}"));
    let paths = Vec::from_iter(paths.filter(|it| it.ends_with(KEPT) || *it == kept_path_of(UNCONFIRMED)));
    let has_unexplained = paths.iter().any(|path| path.ends_with(KEPT));
    Ok((paths, has_unexplained))
}

impl PartFiles {
    /// Takes all files out of the reach of garbage collection, for good. Their parts can still be read. `leader_epochs` are
    /// those of the history that the node has followed.
    pub fn keep_all(&self, leader_epochs: &[LeaderEpoch]) -> io::Result<()> {
        let tail = &mut *self.tail.lock();
        tail.file = None;
        let files = self.catalog.lock().file_lengths.clone();
        let noted = Vec::from_iter(self.noted().into_iter().filter_map(|commit| commit.moment.leader_epoch));
        if let Some(&last) = files.keys().next_back().filter(|_| !noted.is_empty()) {
            // Without this file a purge erases more, so a full disk need not stop the start.
            _ = sealed::write(
                &*self.disk,
                &(path_of(last) + LEADER_EPOCHS),
                &[leader_epochs, &noted].concat(),
            );
        }
        for &number in files.keys() {
            self.disk.rename(&path_of(number), &kept_path_of(number))?;
            let catalog = &mut *self.catalog.lock();
            catalog.kept.extend(catalog.entries.extract(|entry| entry.file == number));
            catalog.forget_file(number);
        }
        if !self.catalog.lock().kept.is_empty() {
            self.disk.sync_folder(FOLDER)?;
        }
        self.catalog.lock().noted.clear();
        Ok(())
    }

    /// Copies the parts that the log doesn't name to the file of unconfirmed parts, if they are in doubt by their
    /// names and their places.
    pub fn keep_unconfirmed(
        &self,
        state: &ClusterState,
        is_in_doubt: impl Fn(Digest, (u64, u64)) -> bool,
    ) -> io::Result<()> {
        let _no_collection = self.tail.lock();
        let catalog = self.catalog.lock();
        let is_wanted = |&(&name, entry): &(&Digest, &Entry)| {
            is_in_doubt(name, (entry.file, entry.offset))
                && !(entry.is_note || catalog.kept.contains_key(&name))
                && state.shard(entry.shard).is_some()
                && entry.lease.reviewed(entry.shard, name, state).is_none()
        };
        let mut wanted =
            Vec::from_iter(catalog.entries.iter().filter(is_wanted).map(|(&name, &it)| (name, it)));
        drop(catalog);
        if wanted.is_empty() {
            return Ok(());
        }
        wanted.sort_by_key(|(_, entry)| (entry.file, entry.offset));
        let earlier = self.scan_kept(UNCONFIRMED)?.map_or_else(Vec::new, |scanned| scanned.records);
        self.require_room_for(
            earlier.iter().chain(&wanted).map(|(_, entry)| entry.length),
            self.min_free_bytes,
        )?;
        let read = |(name, entry): (Digest, Entry)| self.read_from(&path_of(entry.file), name, entry);
        self.replace_kept(UNCONFIRMED, earlier.into_iter().chain(wanted).map(read))
    }

    /// The shards of the kept parts, under the numbers that their collections have today. If the log doesn't know a
    /// number, the smallest record with it in each file says whose it was.
    pub fn kept_shards(&self, state: &ClusterState) -> BTreeSet<ShardRef> {
        let mut records =
            Vec::from_iter(self.catalog.lock().kept.iter().map(|(&name, &entry)| (name, entry)));
        records.sort_by_key(|(_, entry)| (!entry.is_note, entry.length));
        let (mut shards, mut numbers) = (BTreeSet::new(), BTreeMap::new());
        for (name, entry @ Entry { file, shard, .. }) in records {
            let number = shard.collection;
            if state.collection_by_id(number).is_err()
                && !numbers.contains_key(&(file, number))
                && let Ok(Some(record)) = self.read_from(&kept_path_of(file), name, entry)
            {
                let noted = Note::in_record(name, &record.bytes).map(|note| note.uid);
                let owner = owner_of(state, number, noted.or_else(|| record.decode().ok()?.uid));
                numbers.insert((file, number), owner.map_or(number, |it| it.id));
            }
            shards.insert(ShardRef { collection: *numbers.get(&(file, number)).unwrap_or(&number), ..shard });
        }
        shards
    }

    /// Rewrites the kept files without dropped collections, and the content that these purges erase.
    /// Returns whether purges reach all of them that have an id for which `may_be_purged`.
    pub fn erase_kept(
        &self,
        state: &ClusterState,
        purges: &Purges,
        may_be_purged: impl Fn(&DocId) -> bool,
        memory: &Memory,
    ) -> Result<bool> {
        // A part that has lost content has another name, by which the log's replicas couldn't find it.
        if !self.catalog.lock().has_copied_kept {
            return Err(Error::new(
                ErrorCode::Conflict,
                "kept parts that the log names are yet to be copied",
            ));
        }
        let failure = |error| Error::disk("erasing from kept parts", &error);
        let files = self.scan_all_kept().map_err(failure)?;
        let shared = self.shared_with_log(&files, state).map_err(failure)?;
        let mut has_reached_all = true;
        for (&file, scanned) in &files {
            let largest_bytes = scanned.records.iter().map(|(_, entry)| entry.length as u64).max();
            let _memory =
                memory.reserve(COPIES_OF_A_PART * largest_bytes.unwrap_or(0), Purpose::Retention)?;
            let fate_of = |&record: &(Digest, Entry)| match scanned.notes.get(&record.0) {
                Some(note) => Ok(if state.has_dropped(note.uid) { Fate::Goes } else { Fate::Stays }),
                None => self.fate_of(record, state, purges, &may_be_purged, &shared),
            };
            let fates =
                scanned.records.iter().map(fate_of).collect::<io::Result<Vec<_>>>().map_err(failure)?;
            has_reached_all &= !fates.iter().any(|it| matches!(it, Fate::OutOfReach));
            // A torn record may hold anything, but a block that can't be read may hold the only copy of a write.
            let changes = scanned.is_torn || fates.iter().any(|it| matches!(it, Fate::Loses(_) | Fate::Goes));
            if changes && scanned.is_readable {
                self.rewrite_kept(file, &scanned.records, fates).map_err(failure)?;
            }
        }
        self.remove_spent_leader_epochs().map_err(failure)?;
        let is_readable = files.values().all(|scanned| scanned.is_readable);
        is_readable
            .then_some(has_reached_all)
            .ok_or_else(|| Error::corrupt("a kept file of parts can't be read"))
    }

    /// Once drops have taken every kept file, nothing is left to describe.
    fn remove_spent_leader_epochs(&self) -> io::Result<()> {
        let (paths, _) = kept_files_on(&*self.disk)?;
        if !paths.iter().all(|path| path.ends_with(LEADER_EPOCHS)) {
            return Ok(());
        }
        paths.iter().try_for_each(|path| self.disk.remove(path))
    }

    /// For each kept part that has a note: the note, and the position up to which the log's purges came before the part
    /// in its own history too.
    fn shared_with_log(
        &self,
        files: &BTreeMap<u64, Scanned>,
        state: &ClusterState,
    ) -> io::Result<BTreeMap<Digest, (Note, Snapshot)>> {
        let mut partings = BTreeMap::new();
        for name in self.disk.list(FOLDER)? {
            let Some(last) = name.strip_suffix(LEADER_EPOCHS).and_then(|it| it.parse::<u64>().ok()) else {
                continue;
            };
            let leader_epochs: Option<Vec<LeaderEpoch>> =
                sealed::read(&*self.disk, &format!("{FOLDER}/{name}"))?;
            partings.insert(last, state.parts_from(&leader_epochs.unwrap_or_default()));
        }
        let mut shared = BTreeMap::new();
        for (file, scanned) in files {
            let parting = partings.range(file..).next().map_or(Snapshot(0), |(_, parting)| *parting);
            for &note in scanned.notes.values() {
                let number = note.write.number;
                let through = if state.includes(note.commit.moment) { number } else { number.min(parting) };
                shared.insert(note.part, (note, through));
            }
        }
        Ok(shared)
    }

    fn fate_of(
        &self,
        (name, entry): (Digest, Entry),
        state: &ClusterState,
        purges: &Purges,
        may_be_purged: impl Fn(&DocId) -> bool,
        shared: &BTreeMap<Digest, (Note, Snapshot)>,
    ) -> io::Result<Fate> {
        let (path, collection) =
            (kept_path_of(entry.file), state.collection_by_id(entry.shard.collection).ok());
        if collection.is_none() && entry.file == UNCONFIRMED {
            return Ok(Fate::Goes);
        }
        let Some(part) = self.read_from(&path, name, entry)?.and_then(|part| part.decode().ok()) else {
            let is_damaged = !is_intact_on_device(&*self.disk, &path, name, entry)?;
            return Ok(if is_damaged && collection.is_some() { Fate::Goes } else { Fate::OutOfReach });
        };
        let noted = shared.get(&part.first_name);
        let uid = part.uid.or(noted.map(|(note, _)| note.uid));
        if uid.is_some_and(|uid| state.has_dropped(uid)) {
            return Ok(Fate::Goes);
        }
        let changes = part.shares.iter().flat_map(|share| &share.changes);
        let mut with_content = changes.filter(|it| it.document().is_some() || it.patch().is_some());
        let owner = collection.filter(|_| entry.file == UNCONFIRMED);
        let owner = owner.or_else(|| owner_of(state, entry.shard.collection, uid));
        let Some(purges) = owner.and_then(|it| purges.get(&ShardRef { collection: it.id, ..entry.shard }))
        else {
            let is_suspect = with_content.any(|change| may_be_purged(change.id()));
            return Ok(if is_suspect { Fate::OutOfReach } else { Fate::Stays });
        };
        // A part without a note may be an old write that a client sent again after the purge.
        let spared_through = noted.map_or(Snapshot(0), |&(_, through)| through);
        let is_purged = |id: &&DocId| purges.get(id) > Some(&spared_through);
        let ids = BTreeSet::from_iter(with_content.map(|change| change.id()).filter(is_purged).cloned());
        Ok(if ids.is_empty() { Fate::Stays } else { Fate::Loses(ids) })
    }

    fn rewrite_kept(&self, file: u64, records: &[(Digest, Entry)], fates: Vec<Fate>) -> io::Result<()> {
        self.require_room_for(records.iter().map(|(_, entry)| entry.length), self.sweep_margin_bytes())?;
        let rest = records.iter().zip(fates).filter(|(_, fate)| !matches!(fate, Fate::Goes));
        let rewrite = |(&(name, entry), fate): (&(Digest, Entry), Fate)| {
            let part = self.read_from(&kept_path_of(file), name, entry)?;
            let part = part.ok_or_else(|| io::Error::other("a part no longer reads as it did"))?;
            let Fate::Loses(ids) = fate else { return Ok(Some(part)) };
            part.without(&ids).map(Some).map_err(io::Error::other)
        };
        self.replace_kept(file, rest.map(rewrite))
    }

    /// Replaces a kept file atomically, or removes it if it would be empty.
    fn replace_kept(
        &self,
        file: u64,
        parts: impl Iterator<Item = io::Result<Option<Part>>>,
    ) -> io::Result<()> {
        let (path, draft_path) = (kept_path_of(file), format!("{FOLDER}/{DRAFT}"));
        let write = || {
            let (mut draft, mut length) = (self.disk.create(&draft_path)?, 0);
            for part in parts {
                let Some(part) = part? else { continue };
                draft.append(&[&header(&part)[..], &part.bytes].concat())?;
                length += HEADER_BYTES + part.bytes.len();
            }
            draft.sync()?;
            if length == 0 { self.disk.remove(&path) } else { self.disk.rename(&draft_path, &path) }
        };
        write().and(self.disk.remove(&draft_path))?;
        let records = self.scan_kept(file)?.map_or_else(Vec::new, |scanned| scanned.records);
        let mut catalog = self.catalog.lock();
        catalog.kept.retain(|_, entry| entry.file != file);
        catalog.kept.extend(records);
        drop(catalog);
        self.disk.sync_folder(FOLDER)
    }

    fn scan_all_kept(&self) -> io::Result<BTreeMap<u64, Scanned>> {
        let mut files = BTreeMap::new();
        for path in kept_files_on(&*self.disk)?.0 {
            let Ok(file) = path[FOLDER.len() + 1..].trim_end_matches(KEPT).parse() else { continue };
            files.extend(self.scan_kept(file)?.map(|scanned| (file, scanned)));
        }
        Ok(files)
    }

    /// Returns `None` if there is no such file. An operator may delete it at any time.
    fn scan_kept(&self, file: u64) -> io::Result<Option<Scanned>> {
        match FileReader::open(&*self.disk, &kept_path_of(file)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            content => scan(file, content?).map(Some),
        }
    }
}
