//! A segment is an immutable batch of changes, either in memory or in one file.
//!
//! Each change has an *ordinal*, which is its index in the segment. Upserts come first, sorted by
//! `cluster_by`, id and number, and only they have postings, codes and content. Deletes, purges and
//! erased changes follow, and patches come last. Deletes that removed nothing may be set apart: see `idle`.
//! So may patches: see `shelf`.

mod build;
mod clusters;
mod column;
mod content;
mod dots;
mod file;
mod idle;
mod members;
mod memory;
mod merge;
mod patch_rows;
pub(crate) mod patched;
pub(crate) mod removals;
mod rows;
mod shelf;
mod stored_rows;
mod vectors;

use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use file::Section;
use parking_lot::Mutex;
use rows::IdTable;
use tideline_kernels::Isa;
use tideline_model::{Change, Document, ErasedScope, Error, Patch, Result, Snapshot};
use tideline_postings::Postings;
use tideline_runtime::Disk;
use tideline_vectors::{Basis, Codes};

use self::idle::IdleDelete;
use self::patched::PatchLog;
use self::removals::Removals;
use self::shelf::Shelf;
use crate::folder::{SegmentFile, decode};

pub(crate) use build::build_run;
pub use build::{CommittedWrite, PreparedWrite, prepare};
pub(crate) use clusters::Clusters;
pub(crate) use column::{Column, keys_of, places_within};
#[cfg(test)]
pub(crate) use file::Sink;
pub(crate) use file::{FileSink, Mapped, MemorySink, intern};
pub(crate) use members::MembershipBits;
pub(crate) use merge::{Merge, check_open};
pub(crate) use rows::{Rows, Tombstone};
pub(crate) use shelf::Piece;
pub(crate) use vectors::{FittedBasis, Vectors, version_hash};

/// A lower bound on the disk space that one token of ordinary text takes.
const LEAST_TOKEN_BYTES: u64 = 2;

/// A run of a shard's changes, with the indexes that search them. Its own content never changes.
/// What later writes do to its documents is recorded beside it, in `removals` and `patch_log`.
pub(crate) struct Segment {
    pub rows: Rows,
    pub removals: Removals,
    /// The patches that later writes have applied to this segment's documents. Thinning replaces
    /// the log, and leaves the old one to the views that have it.
    patch_log: Mutex<Arc<PatchLog>>,
    /// Describes the patches that the file has and `rows` leaves out.
    pub shelf: Option<Shelf>,
    /// The segment's file. It is `None` until a checkpoint has saved the segment.
    pub file: Option<Mapped>,
    /// The size of the file, or an estimate of it for a segment in memory.
    pub bytes: u64,
    /// The size that the merge policy uses. It equals `bytes` unless the text is very repetitive.
    /// Such text takes almost no space, but a merge still has to unpack every token.
    pub merge_bytes: u64,
    pub id_descents: Box<[u32]>,
    /// Built by the first view of the segment, because a segment doesn't know the schema.
    pub clusters: OnceLock<Option<Clusters>>,
    /// The ordinals of the erased changes that no purge explained when the segment was first searched.
    pub unexplained: OnceLock<Box<[u32]>>,
    /// The round in which no basis was found for this segment, so that
    /// [`crate::ShardStore::file_to_rotate`] doesn't try it again in the same round.
    pub basis_round: AtomicU64,
    /// The deletes that the file has and `rows` leaves out.
    idle: Box<[IdleDelete]>,
    /// The total size of their ids.
    idle_id_bytes: u64,
    ids: IdTable,
    vectors: Bytes,
    records: Bytes,
    resident: Mutex<Resident>,
}

#[derive(Default)]
struct Resident {
    /// The postings and codes. They are kept while the segment has live documents, and afterwards
    /// for as long as searches of old snapshots keep using them.
    readers: Option<Arc<Readers>>,
    was_asked_for: bool,
    /// Whether the structure of the postings and codes still has to be checked, because this
    /// process did not write the file.
    is_untrusted: bool,
}

/// The parts of a segment that a scan reads, already verified.
pub(crate) struct Readers {
    pub postings: Postings,
    /// The compressed vectors, or `None` in a collection without vectors.
    pub codes: Option<Codes>,
}

/// The sections of a segment that exists only in memory, except for its rows.
struct Body {
    vectors: Bytes,
    records: Bytes,
    postings: Bytes,
    codes: Bytes,
}

impl Readers {
    fn new(rows: &Rows, postings: Postings, codes: Option<Codes>) -> Result<Arc<Self>> {
        if postings.documents() != rows.documents() {
            return Err(Error::corrupt("the postings are of other documents"));
        }
        Ok(Arc::new(Self { postings, codes }))
    }
}

impl Segment {
    fn new(rows: Rows, vectors: Bytes, records: Bytes, bytes: u64, file: Option<Mapped>) -> Self {
        let rows = rows.with_id_length();
        let ids = IdTable::new(&rows);
        let removals = Removals::new(&rows);
        let merge_bytes = bytes.max(LEAST_TOKEN_BYTES * rows.tokens());
        let id_descents = rows.id_descents();
        Self {
            rows,
            removals,
            patch_log: Mutex::default(),
            shelf: None,
            file,
            bytes,
            merge_bytes,
            id_descents,
            clusters: OnceLock::new(),
            unexplained: OnceLock::new(),
            basis_round: AtomicU64::new(0),
            idle: Box::default(),
            idle_id_bytes: 0,
            ids,
            vectors,
            records,
            resident: Mutex::default(),
        }
    }

    fn in_memory(rows: Rows, body: Body) -> Self {
        let parts = [&body.vectors, &body.records, &body.postings, &body.codes];
        let bytes = parts.map(Bytes::len).iter().sum::<usize>() + rows.rough_bytes();
        let codes = rows.dimensions.map(|dimensions| Codes::read(&body.codes, dimensions, rows.documents()));
        let readers = Postings::open(body.postings)
            .and_then(|it| Readers::new(&rows, it, codes.transpose()?))
            .expect("just built");
        let segment = Self::new(rows, body.vectors, body.records, bytes as u64, None);
        segment.resident.lock().readers = Some(readers);
        segment
    }

    /// Opens a file and reads its rows. The postings and codes stay on disk until
    /// [`Self::make_resident`].
    pub fn open(disk: &dyn Disk, path: &str, listed: SegmentFile, is_untrusted: bool) -> Result<Self> {
        let open = || {
            let file = Mapped::open(disk, path, listed)?;
            let rows = file.copy(disk, path, Section::Rows).and_then(|copy| decode::<Rows>(&copy))?.shrunk();
            if is_untrusted && !rows.are_well_formed() {
                return Err(Error::corrupt("malformed rows"));
            }
            let [vectors, records] = [Section::Vectors, Section::Records].map(|part| file.scattered(part));
            let mut segment = Self::new(rows, vectors, records, listed.length, Some(file));
            segment.resident.get_mut().is_untrusted = is_untrusted;
            Ok(segment)
        };
        open().map_err(|error: Error| error.within(path))
    }

    /// Copies the parts that scans read to the heap, where later damage to the file can't affect
    /// them.
    pub fn make_resident(&self, disk: &dyn Disk, path: &str) -> Result<()> {
        let Some(file) = self.file.as_ref().filter(|_| !self.removals.is_history()) else { return Ok(()) };
        let mut resident = self.resident.lock();
        let readers = file
            .codes(&self.rows, Some((disk, path)))
            .and_then(|codes| self.load(file, codes, &mut resident));
        resident.readers = Some(readers.map_err(|error| error.within(path))?);
        Ok(())
    }

    /// Frees the copy on the heap if only old snapshots can need it.
    pub fn release_if_history(&self) {
        if self.file.is_some() && self.removals.is_history() {
            self.resident.lock().readers = None;
        }
    }

    /// Like [`Self::release_if_history`], but keeps the copy if a view has used it since the last
    /// call.
    pub fn release_if_idle(&self) {
        // If the lock is taken, a view is using the segment right now.
        if self.resident.try_lock().is_some_and(|mut it| !std::mem::take(&mut it.was_asked_for)) {
            self.release_if_history();
        }
    }

    pub fn readers(&self) -> Result<Arc<Readers>> {
        let mut resident = self.resident.lock();
        resident.was_asked_for = true;
        let readers = resident.readers.take().map_or_else(|| self.copy_history(&mut resident), Ok)?;
        Ok(resident.readers.insert(readers).clone())
    }

    /// Whether the postings and codes are in memory. A lock that is taken counts as no, since it is
    /// held for long only by a view that is reading the file.
    pub fn is_resident(&self) -> bool {
        self.resident.try_lock().is_some_and(|resident| resident.readers.is_some())
    }

    /// Loads the postings and codes for an old snapshot. It reads them from the map, because a
    /// merge may have deleted the file since.
    fn copy_history(&self, resident: &mut Resident) -> Result<Arc<Readers>> {
        let file = self.file.as_ref().expect("a segment without a file stays resident");
        let readers = file.codes(&self.rows, None).and_then(|codes| self.load(file, codes, resident));
        readers.map_err(|error| self.with_location(error))
    }

    fn load(&self, file: &Mapped, codes: Option<Codes>, resident: &mut Resident) -> Result<Arc<Readers>> {
        let readers = Readers::new(&self.rows, file.postings(resident.is_untrusted)?, codes)?;
        if resident.is_untrusted && readers.codes.as_ref().is_some_and(|codes| !codes.is_well_formed()) {
            return Err(Error::corrupt("malformed codes"));
        }
        resident.is_untrusted = false;
        Ok(readers)
    }

    /// The basis of the segment's codes, if it has one and the codes are in memory.
    pub fn basis(&self) -> Option<Arc<Basis>> {
        self.resident.lock().readers.as_ref()?.codes.as_ref()?.basis().cloned()
    }

    pub fn vector_count(&self) -> usize {
        let vector_bytes = |dimensions: u32| dimensions as usize * size_of::<f32>();
        self.rows.dimensions.map_or(0, |it| self.rows.vectors.total_bytes() / vector_bytes(it))
    }

    pub fn patch_log(&self) -> Arc<PatchLog> {
        self.patch_log.lock().clone()
    }

    /// The log, unless it has forgotten patches that `snapshot` needs.
    pub fn patch_log_for(&self, snapshot: Snapshot) -> Option<Arc<PatchLog>> {
        Some(self.patch_log()).filter(|log| log.floor() <= snapshot || snapshot < self.rows.first_number)
    }

    /// Nothing may be appending to the old log meanwhile.
    pub fn set_patch_log(&self, log: Arc<PatchLog>) {
        let _old = std::mem::replace(&mut *self.patch_log.lock(), log);
    }

    /// The ordinals of all changes to `id` in this segment, oldest first.
    pub fn versions_of(&self, id: &str) -> impl Iterator<Item = u32> {
        self.ids.versions_of(&self.rows, id)
    }

    pub fn dots(&self, isa: Isa, query: &[f32], ordinals: &[u32]) -> Result<Vec<f64>> {
        self.rows.vectors.dots(&self.vectors, isa, query, ordinals).map_err(|error| self.with_location(error))
    }

    /// Reads a document as it was upserted, without any later patch.
    pub fn document(&self, ordinal: u32) -> Result<Document> {
        let mut vector = Vec::new();
        self.rows
            .vectors
            .read_floats(&self.vectors, ordinal, &mut vector)
            .map_err(|it| self.with_location(it))?;
        let vector = Some(vector).filter(|vector| !vector.is_empty());
        let record = self.rows.records.read(&self.records, ordinal);
        let stored = record.and_then(|record| content::decode_record(&record));
        let (attributes, text) = stored.map_err(|error| self.with_location(error))?;
        Ok(Document { id: self.rows.id(ordinal).into(), text, vector, attributes, passages: Vec::new() })
    }

    /// Reads a change as it was written, and verifies it against its digest.
    pub fn change(&self, ordinal: u32) -> Result<Change> {
        if ordinal >= self.rows.changes() {
            return self.idle_delete(ordinal);
        }
        let id = self.rows.id(ordinal).into();
        let change = match self.rows.tombstones.get(&ordinal) {
            None if self.rows.is_upsert(ordinal) => Change::Upsert(self.document(ordinal)?),
            None => match self.rows.patch(ordinal) {
                Some((edit, salt)) => Change::Patch(Patch { id, salt, edit: edit.clone() }),
                None => Change::Delete(id),
            },
            Some(Tombstone::Purge) => Change::Purge(id),
            Some(&Tombstone::Erased(content)) => Change::Erased { id, content, scope: ErasedScope::Unknown },
            Some(Tombstone::ErasedFrom(content, value)) => {
                Change::Erased { id, content: *content, scope: ErasedScope::Known(value.clone()) }
            }
            Some(&Tombstone::ErasedPatch(content)) => Change::ErasedPatch { id, content },
        };
        let is_intact = change.digest() == self.rows.digests[ordinal as usize];
        is_intact.then_some(change).ok_or_else(|| self.with_location(Error::corrupt("digest mismatch")))
    }

    fn with_location(&self, error: Error) -> Error {
        match &self.file {
            Some(file) => error.within(format_args!("segment {:?}", file.listed.digest)),
            None => error.within("segment in memory"),
        }
    }
}

/// Locates a change among a merge's inputs.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Source {
    pub input: usize,
    pub ordinal: u32,
}

/// The range that one item occupies among items that are stored end to end, given where each one
/// ends.
#[inline]
fn span(ends: &[usize], place: usize) -> Range<usize> {
    place.checked_sub(1).map_or(0, |before| ends[before])..ends[place]
}
