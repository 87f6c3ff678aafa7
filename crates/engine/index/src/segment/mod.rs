//! A segment is an immutable batch of changes, either in memory or in one file.
//!
//! Each change has an *ordinal*, which is its index in the segment. Upserts come first, sorted by
//! `cluster_by`, id and number, and only they have postings, codes and content. The other kinds of change
//! follow: see `rows`. `resident` says what is in memory.

mod build;
mod cached;
pub(crate) mod census;
mod clusters;
mod codes;
mod column;
mod content;
mod copies;
mod dots;
mod erased_lives;
mod file;
mod format_1;
mod integers;
mod members;
mod memory;
mod merge;
pub(crate) mod patched;
mod pieces;
pub(crate) mod recent;
pub(crate) mod removals;
mod resident;
mod rows;
mod saved_file;
mod sink;
mod spill;
mod vector_files;
mod vectors;

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tideline_container::Sections;
use tideline_model::{Change, DocId, Document, Error, MailSummary, Patch, Result, Snapshot};
use tideline_runtime::FileRange;

use self::cached::Cached;
use self::patched::PatchLog;
use self::removals::Removals;
use self::resident::Resident;
use self::rows::{RECORDS, REMOVALS, RowList, RowReader};
use self::vector_files::VectorFiles;

pub(crate) use build::build_run;
pub use build::{CommittedWrite, PreparedWrite, prepare};
pub use clusters::Cluster;
pub(crate) use clusters::Clusters;
pub(crate) use codes::intern;
pub(crate) use column::{ByOrdinal, Column, keys_of, places_within};
pub use copies::{CopySet, CopySets, Outlook};
pub use dots::Dots;
pub(crate) use erased_lives::{EndOf, ErasedLives};
pub(crate) use members::MembershipBits;
pub(crate) use memory::BYTES_PER_ROW;
pub(crate) use merge::{Merge, check_open, moved_removals};
pub(crate) use resident::Readers;
pub(crate) use rows::{AuthorReader, CHAINS, HashedId, KinReader, Kind, PARTS, Rows, Tombstone, Upserts};
pub(crate) use saved_file::SavedFile;
pub(crate) use sink::{FileSink, MemorySink};
pub(crate) use vector_files::{VectorFile, VectorPlan};
pub(crate) use vectors::{FittedBasis, Vectors, version_hash};

/// The section with the inverted index. `tideline-postings` has its layout.
const POSTINGS: &str = "postings";
/// About how much a row takes in the sections, not counting its id.
const STORED_BYTES_PER_ROW: u64 = 38;
/// A lower bound on the disk space that one token of ordinary text takes.
const LEAST_TOKEN_BYTES: u64 = 2;

/// A run of a shard's changes, with the indexes that search them. Its own content never changes.
/// What later writes do to its documents is recorded beside it, in `removals` and `patch_log`.
pub(crate) struct Segment {
    pub rows: Rows,
    pub sections: Sections,
    pub removals: Removals,
    /// The patches that later writes have applied to this segment's documents. Settling replaces
    /// the log, and leaves the old one to the views that have it.
    patch_log: Mutex<Arc<PatchLog>>,
    /// The segment's file. It is `None` until a checkpoint has saved the segment.
    pub file: Option<SavedFile>,
    vector_files: VectorFiles,
    /// The size of the files, or an estimate of it for a segment in memory.
    pub bytes: u64,
    /// The size that the merge policy uses. It equals `bytes` unless the text is very repetitive.
    /// Such text takes almost no space, but a merge still has to unpack every token.
    pub merge_bytes: u64,
    /// Built by the first view of the segment, because a segment doesn't know the schema.
    pub clusters: OnceLock<Option<Clusters>>,
    /// The ids of the erased changes that no purge explained when the segment was first searched.
    pub unexplained: OnceLock<Box<[DocId]>>,
    /// The round in which no basis was found for this segment, so that
    /// [`crate::ShardStore::file_to_rotate`] doesn't try it again in the same round.
    pub basis_round: AtomicU64,
    /// Whether the file has a basis from version 0.3.0 or earlier, which may have been fitted on any
    /// vectors of the collection.
    pub has_basis_of_unknown_sample: bool,
    /// Whether the structure of the postings and codes still has to be checked, because this
    /// process did not write the file.
    is_untrusted: AtomicBool,
    resident: Resident,
    pub recent: Mutex<recent::RecentMatches>,
    purges: Cached<Vec<(DocId, Snapshot)>>,
    mail_summary: Cached<MailSummary>,
    erased_lives: Cached<ErasedLives>,
}

impl Segment {
    fn new(rows: Rows, sections: Sections, bytes: u64, file: Option<SavedFile>) -> Self {
        Self {
            removals: Removals::new(&rows, sections.get(REMOVALS).cloned().unwrap_or_default()),
            patch_log: Mutex::default(),
            file,
            vector_files: VectorFiles::default(),
            bytes,
            merge_bytes: bytes.max(LEAST_TOKEN_BYTES.saturating_mul(rows.tokens)),
            clusters: OnceLock::new(),
            unexplained: OnceLock::new(),
            basis_round: AtomicU64::new(0),
            has_basis_of_unknown_sample: false,
            is_untrusted: AtomicBool::new(false),
            resident: Resident::new(&sections),
            recent: recent::none_for(rows.documents()).into(),
            purges: Cached::default(),
            mail_summary: Cached::default(),
            erased_lives: Cached::default(),
            rows,
            sections,
        }
    }

    /// Completes a segment whose content is in `sink`.
    pub fn in_memory(list: RowList, mut sink: MemorySink) -> Self {
        let rows = list.write_tables(&mut sink).expect("memory takes any bytes");
        let columns = list.columns.values().map(|column| column.heap_bytes());
        let bytes: usize = sink.sections.iter().map(|(_, section)| section.len()).chain(columns).sum();
        // A checkpoint lists the rows, so they count with the size that they have in a list.
        let bytes = bytes as u64 + (BYTES_PER_ROW - STORED_BYTES_PER_ROW) * u64::from(rows.changes());
        let mut segment = Self::new(rows, sink.sections, bytes, None);
        segment.resident.columns =
            list.columns.into_iter().map(|(name, column)| (name, column.into())).collect();
        segment.readers().expect("just built");
        segment
    }

    /// Reads the upserts of a segment in memory. Its rows must have their numbers by now.
    pub fn with_upserts(self) -> Self {
        self.upserts().expect("just built");
        self
    }

    pub fn vector_count(&self) -> usize {
        (self.all_vector_bytes() as usize).checked_div(self.rows.vector_bytes()).unwrap_or(0)
    }

    pub fn patch_log(&self) -> Arc<PatchLog> {
        self.patch_log.lock().clone()
    }

    /// Nothing may be appending to the old log meanwhile.
    pub fn set_patch_log(&self, log: Arc<PatchLog>) {
        let _old = std::mem::replace(&mut *self.patch_log.lock(), log);
    }

    pub fn row_reader(&self) -> RowReader<'_> {
        RowReader::new(&self.sections, &self.rows)
    }

    /// Gives `take` the number and the ordinal of each change of these kinds to `id`.
    pub fn find(&self, id: HashedId, kinds: &[Kind], mut take: impl FnMut(Snapshot, u32)) -> Result<()> {
        for &kind in kinds.iter().filter(|&&kind| self.rows.count(kind) > 0) {
            match (kind == Kind::Upsert).then(|| self.resident_upserts()).flatten() {
                Some(upserts) => {
                    upserts.versions_of(id).for_each(|ordinal| take(upserts.number(ordinal), ordinal))
                }
                None => self.row_reader().find(kind, id, &mut take)?,
            }
        }
        Ok(())
    }

    /// The id and the number of each change of one kind. Except for upserts, they are in that order.
    pub fn ids_and_numbers(&self, kind: Kind) -> impl Iterator<Item = Result<(DocId, Snapshot)>> {
        let mut reader = self.row_reader();
        self.rows.ordinals(kind).map(move |ordinal| Ok((reader.id(ordinal)?.into(), reader.number(ordinal)?)))
    }

    /// The segment's purges as `find` lists them. They stay in memory while they are being asked for.
    pub fn purges(
        &self,
        find: impl FnOnce() -> Result<Vec<(DocId, Snapshot)>>,
    ) -> Result<Arc<Vec<(DocId, Snapshot)>>> {
        self.purges.get_or_load(find)
    }

    /// Likewise for what they have left of mail.
    pub fn mail_summary(&self, find: impl FnOnce() -> Result<MailSummary>) -> Result<Arc<MailSummary>> {
        self.mail_summary.get_or_load(find)
    }

    pub fn erased_lives(&self, end_of: EndOf) -> Result<Arc<ErasedLives>> {
        self.erased_lives
            .get_or_load(|| ErasedLives::of(end_of, self).map_err(|error| self.with_location(error)))
    }

    /// Sets [`Self::clusters`], unless that has been done.
    pub fn find_clusters(&self, cluster_by: Option<&str>) -> Result<()> {
        if let Some(name) = cluster_by.filter(|_| self.clusters.get().is_none()) {
            _ = self
                .clusters
                .set(self.column_in_passing(name)?.and_then(|column| Clusters::new(&column, name)));
        }
        Ok(())
    }

    /// The ordinals of the documents that have one key of `cluster_by`. They are consecutive,
    /// because segments are sorted by that attribute.
    pub fn run_of(&self, cluster_by: &str, key: &[u8]) -> Result<Range<u32>> {
        if let Some(run) = Cluster::new(cluster_by, key).and_then(|it| self.known_run_of(&it)) {
            return Ok(run);
        }
        let Some(column) = self.column(cluster_by)? else { return Ok(0..0) };
        let holders = column.place_of(key).map_or(&[][..], |place| column.holders(place..place + 1));
        match (holders.first(), holders.last()) {
            (Some(&first), Some(&last)) if (last - first) as usize + 1 == holders.len() => {
                Ok(first..last + 1)
            }
            (Some(_), _) => Err(Error::corrupt(format!("a segment is not in the order of {cluster_by:?}"))),
            (None, _) => Ok(0..0),
        }
    }

    /// Like [`Self::run_of`], if [`Self::clusters`] can tell.
    pub fn known_run_of(&self, cluster: &Cluster) -> Option<Range<u32>> {
        self.clusters.get()?.as_ref()?.run_of(cluster)
    }

    /// The size of an upsert's record.
    pub fn record_bytes(&self, ordinal: u32) -> Result<usize> {
        Ok(self.row_reader().record_span(ordinal)?.len().min(self.bytes as usize))
    }

    /// Reads a document as it was upserted, without any later patch.
    pub fn document(&self, ordinal: u32) -> Result<Document> {
        self.read_document(&mut self.row_reader(), ordinal, true)
    }

    /// Adds to `reads` what [`Self::read_document`] would have to wait for. Returns the size of all that it reads.
    pub fn name_reads(&self, ordinal: u32, with_vectors: bool, reads: &mut Vec<FileRange>) -> Result<usize> {
        let (mut locator, row_bytes) = (self.row_locator()?, self.rows.vector_bytes());
        let (store, rows) = if with_vectors { locator.locate(ordinal)? } else { None }.unwrap_or_default();
        let vectors = rows.start * row_bytes..rows.end * row_bytes;
        let record = self.row_reader().record_span(ordinal)?;
        let bytes = vectors.len() + record.len();
        for (section, range) in [(locator.section(store), vectors), (self.sections.get(RECORDS[0]), record)] {
            if let Some(section) = section.filter(|_| !range.is_empty()) {
                reads.extend(section.stored()?.and_then(|stored| stored.uncached(&range)));
            }
        }
        Ok(bytes)
    }

    pub fn read_document(
        &self,
        reader: &mut RowReader,
        ordinal: u32,
        with_vectors: bool,
    ) -> Result<Document> {
        Ok(Document { salt: None, ..self.read_upsert(reader, ordinal, with_vectors)? })
    }

    fn read_upsert(&self, reader: &mut RowReader, ordinal: u32, with_vectors: bool) -> Result<Document> {
        let mut vector = Vec::new();
        if with_vectors {
            self.vector_reader()?.read_floats(ordinal, &mut vector)?;
        }
        let dimensions = self.rows.dimensions.unwrap_or(0) as usize;
        let content = content::decode_record(reader.record(ordinal)?, vector, dimensions);
        let content = content.map_err(|error| self.with_location(error))?;
        Ok(Document { id: self.id_of(reader, ordinal)?, ..content })
    }

    fn id_of(&self, reader: &mut RowReader, ordinal: u32) -> Result<DocId> {
        Ok(match self.resident_upserts() {
            Some(upserts) => upserts.id(ordinal).into(),
            None => reader.id(ordinal)?.into(),
        })
    }

    /// Reads a change as it was written, and verifies it against its stored digest. `reader` is one of this segment's.
    pub fn change(&self, reader: &mut RowReader, ordinal: u32) -> Result<Change> {
        let id = reader.id(ordinal)?.into();
        let change = match (self.rows.kind(ordinal), reader.tombstone(ordinal)?) {
            (Kind::Upsert, _) => Change::Upsert(self.read_upsert(reader, ordinal, true)?),
            (Kind::Patch, _) => {
                reader.patch(ordinal).map(|(edit, salt)| Change::Patch(Patch { id, salt, edit }))?
            }
            (_, None) => Change::Delete(id),
            (_, Some(tombstone)) => tombstone.into_change(id),
        };
        let is_intact = reader.stored_digest(ordinal)?.is_none_or(|stored| stored == change.digest());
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
