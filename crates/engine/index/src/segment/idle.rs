//! Leaves the ids of idle deletes in their file. Here a purge counts as a delete too.
//!
//! A plain delete is *idle* if its id had no document, and a purge if nothing was written under its id, or
//! nothing since the last purge. No snapshot shows any trace of it, and only history and the hash chain need
//! it. But nothing limits how many there are, so a segment that has many takes them out of its rows. They get
//! the ordinals after the last row, and their ids are read from the map when needed.

use std::collections::BTreeSet;
use std::sync::Arc;

use tideline_model::{Change, Digest, DocId, Error, Result, Snapshot};

use super::file::Section;
use super::{Rows, Segment, Tombstone};
use crate::Settings;
use crate::folder::{Folder, SEGMENT, verify};

/// Rows are rebuilt without idle deletes only if at least one in this many is one.
const ROWS_PER_IDLE_DELETE: usize = 8;
/// In every format the ids begin within this many bytes of the start of the stored rows.
const LATEST_START_OF_IDS: usize = 256;

/// What stays in memory of an idle delete.
pub(crate) struct IdleDelete {
    number: Snapshot,
    /// Where its id is in the file's section of rows.
    start: u32,
    id_bytes: u32,
    checksum: u32,
    is_purge: bool,
}

/// The earlier changes that decide whether a delete of one kind is idle.
#[derive(Default)]
struct Precedents(Vec<(Snapshot, bool)>);

impl Precedents {
    /// Each change comes as its number, and whether it leaves something to remove.
    fn fill(&mut self, changes: impl Iterator<Item = (Snapshot, bool)>) {
        self.0.clear();
        self.0.extend(changes);
        self.0.sort_unstable();
    }

    fn leave_nothing_for(&self, number: Snapshot) -> bool {
        let earlier = &self.0[..self.0.partition_point(|change| change.0 < number)];
        earlier.last().is_none_or(|&(_, leaves_something)| !leaves_something)
    }
}

impl Segment {
    /// Whether the segment has so many deletes that it is worth finding out which are idle.
    pub fn has_many_deletes(&self, settings: &Settings) -> bool {
        self.is_many(self.rows.deletes().count(), settings)
    }

    fn is_many(&self, deletes: usize, settings: &Settings) -> bool {
        deletes >= settings.min_idle_deletes && deletes * ROWS_PER_IDLE_DELETE >= self.rows.changes() as usize
    }

    /// Takes the idle deletes out of a segment that has just been opened. `others` must hold every version
    /// and patch that one of its deletes may have removed, and may overlap with it.
    pub fn without_idle_deletes(self, others: &[Arc<Segment>], settings: &Settings) -> Self {
        if !self.has_many_deletes(settings) {
            return self;
        }
        let idle = self.find_idle_deletes(others);
        if self.is_many(idle.len(), settings) { self.without_deletes(&idle) } else { self }
    }

    /// The ordinals of the idle deletes, in ascending order.
    fn find_idle_deletes(&self, others: &[Arc<Segment>]) -> Vec<u32> {
        let rows = &self.rows;
        let mut idle = Vec::new();
        let [mut of_deletes, mut of_purges] = <[Precedents; 2]>::default();
        for alike in rows.by_id.chunk_by(|&a, &b| rows.id(a) == rows.id(b)) {
            let mut deletes = alike.iter().copied().filter(|&ordinal| rows.is_delete(ordinal)).peekable();
            let Some(&first) = deletes.peek() else { continue };
            let segments = others.iter().map(Arc::as_ref).chain([self]);
            let changes = Vec::from_iter(segments.flat_map(|segment| {
                segment.versions_of(rows.id(first)).map(|ordinal| (&segment.rows, ordinal))
            }));
            let ending = changes.iter().filter(|&&(rows, it)| rows.supersedes(it));
            of_deletes.fill(ending.map(|&(rows, it)| (rows.number(it), rows.is_version(it))));
            // A plain delete leaves the content that came before it.
            let lasting = changes.iter().filter(|&&(rows, it)| rows.is_purge(it) || !rows.is_delete(it));
            of_purges.fill(lasting.map(|&(rows, it)| (rows.number(it), !rows.is_purge(it))));
            idle.extend(deletes.filter(|&ordinal| {
                let precedents = if rows.is_purge(ordinal) { &of_purges } else { &of_deletes };
                precedents.leave_nothing_for(rows.number(ordinal))
            }));
        }
        idle.sort_unstable();
        others
            .iter()
            .map(Arc::as_ref)
            .chain([self])
            .for_each(|other| self.drop_purges_of_shelved(&mut idle, other));
        idle
    }

    /// Takes the purges that erase one of `other`'s shelved patches out of `idle`. A patch can have come
    /// after its document's last purge. If the patches can't be read, any purge may erase one.
    fn drop_purges_of_shelved(&self, idle: &mut Vec<u32>, other: &Segment) {
        let Some(shelf) = &other.shelf else { return };
        let rows = &self.rows;
        let is_in_doubt = |ordinal: u32| rows.is_purge(ordinal) && shelf.first < rows.number(ordinal);
        let purge = |ordinal: u32| (rows.id(ordinal), rows.number(ordinal));
        let purges = Vec::from_iter(idle.iter().copied().filter(|&it| is_in_doubt(it)).map(purge));
        if purges.is_empty() {
            return;
        }
        let patches = other
            .shelved_before(&purges)
            .map(|patches| BTreeSet::from_iter(patches.into_iter().map(|(id, _, number)| (id, number))));
        let is_idle = |(id, purge)| {
            patches.as_ref().is_ok_and(|it| it.range((id, Snapshot(0))..(id, purge)).next().is_none())
                && other.content_before(id, purge).next().is_none()
        };
        idle.retain(|&ordinal| !is_in_doubt(ordinal) || is_idle(purge(ordinal)));
    }

    /// Takes these deletes, whose ordinals must ascend, out of a segment that has just been opened.
    pub fn without_deletes(mut self, ordinals: &[u32]) -> Self {
        let Some(ids_start) = self.start_of_ids() else { return self };
        let describe = |&ordinal: &u32| {
            let id = self.rows.id(ordinal);
            IdleDelete {
                number: self.rows.number(ordinal),
                start: (ids_start + self.rows.id_start(ordinal)) as u32,
                id_bytes: id.len() as u32,
                checksum: crc32fast::hash(id.as_bytes()),
                is_purge: self.rows.is_purge(ordinal),
            }
        };
        let idle: Box<[IdleDelete]> = ordinals.iter().map(describe).collect();
        let idle_id_bytes = idle.iter().map(|delete| u64::from(delete.id_bytes)).sum();
        let rows = std::mem::take(&mut self.rows).without_deletes(ordinals);
        let rest = Self::new(rows, self.vectors, self.records, self.bytes, self.file);
        Self { idle, idle_id_bytes, shelf: self.shelf, resident: self.resident, ..rest }
    }

    /// Where the ids are in the file's section of rows, if that is small enough for offsets of 32 bits.
    fn start_of_ids(&self) -> Option<usize> {
        let section = self.file.as_ref()?.unchecked(Section::Rows);
        u32::try_from(section.len()).ok()?;
        let ids = self.rows.all_ids().as_bytes();
        (0..LATEST_START_OF_IDS.min(section.len())).find(|&start| section[start..].starts_with(ids))
    }

    /// The segment with all its changes as rows, as a merge needs it. Its documents have the same ordinals.
    pub fn with_all_rows(self: &Arc<Self>, folder: &Folder) -> Result<Arc<Self>> {
        let Some(file) = self.file.as_ref().filter(|_| !self.idle.is_empty() || self.shelf.is_some()) else {
            return Ok(self.clone());
        };
        let mut whole =
            Self::open(&*folder.disk, &folder.path_of(&file.listed.name(SEGMENT)), file.listed, false)?;
        whole.resident.get_mut().readers = Some(self.readers()?);
        Ok(Arc::new(whole))
    }

    /// The ordinal that an upsert or a patch has in [`Self::with_all_rows`].
    pub fn ordinal_in_file(&self, ordinal: u32) -> u32 {
        if self.rows.is_upsert(ordinal) { ordinal } else { ordinal + self.idle.len() as u32 }
    }

    /// The number of every change that isn't shelved, idle deletes included, in the order of their ordinals.
    pub fn numbers(&self) -> impl Iterator<Item = Snapshot> {
        self.rows.numbers.iter().copied().chain(self.idle.iter().map(|delete| delete.number))
    }

    /// The digest of a change. That of an idle delete is computed from the file, and so can fail.
    pub fn digest(&self, ordinal: u32) -> Result<Digest> {
        match self.rows.digests.get(ordinal as usize) {
            Some(digest) => Ok(*digest),
            None => self.idle_delete(ordinal).map(|change| change.digest()),
        }
    }

    /// The idle purges after the write `after` whose ids have one of these CRC-32s. Only those are read.
    pub fn idle_purges_among(
        &self,
        checksums: &BTreeSet<u32>,
        after: Snapshot,
    ) -> impl Iterator<Item = Result<Change>> {
        let idle = (self.rows.changes()..).zip(&self.idle);
        let sought =
            idle.filter(move |(_, it)| it.is_purge && it.number > after && checksums.contains(&it.checksum));
        sought.map(|(ordinal, _)| self.idle_delete(ordinal))
    }

    /// The id and the number of each idle purge after the write `after`.
    pub fn idle_purges_after(&self, after: Snapshot) -> impl Iterator<Item = Result<(DocId, Snapshot)>> {
        let idle = (self.rows.changes()..).zip(&self.idle);
        let purges = idle.filter(move |(_, it)| it.is_purge && it.number > after);
        purges.map(|(ordinal, it)| Ok((self.idle_delete(ordinal)?.id().clone(), it.number)))
    }

    pub(super) fn idle_delete(&self, ordinal: u32) -> Result<Change> {
        let IdleDelete { start, id_bytes, checksum, is_purge, .. } =
            self.idle[(ordinal - self.rows.changes()) as usize];
        let section = self.file.as_ref().expect("only a file has idle deletes").unchecked(Section::Rows);
        let copy = section[start as usize..][..id_bytes as usize].to_vec();
        verify(&copy, checksum).map_err(|error| self.with_location(error))?;
        let id =
            String::from_utf8(copy).map_err(|_| self.with_location(Error::corrupt("an id is damaged")))?;
        let id = DocId::from(id);
        Ok(if is_purge { Change::Purge(id) } else { Change::Delete(id) })
    }
}

impl Rows {
    /// Whether the change is a plain delete or a purge.
    fn is_delete(&self, ordinal: u32) -> bool {
        !self.has_content(ordinal) && self.tombstones.get(&ordinal).is_none_or(|it| *it == Tombstone::Purge)
    }

    fn is_purge(&self, ordinal: u32) -> bool {
        self.tombstones.get(&ordinal) == Some(&Tombstone::Purge)
    }

    /// The ordinals of the plain deletes and the purges, in ascending order.
    pub fn deletes(&self) -> impl Iterator<Item = u32> {
        (self.documents()..self.patch_ordinals().start).filter(|&ordinal| self.is_delete(ordinal))
    }
}
