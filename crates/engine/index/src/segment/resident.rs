//! Decides which parts of a segment are in memory.
//!
//! | part | while the segment has live documents | afterwards |
//! |---|---|---|
//! | the table of upserts, the postings' dictionary, the first planes of codes, the row map | always | while old snapshots use them |
//! | where vectors and records are, and the checksums of those and of the postings | always | likewise |
//! | a column | from its first use, until it is idle and memory is short | likewise |
//! | the late planes | once searches have missed them, while the node has room | never |
//! | the sets of copies | once searches have read many needless vectors, while the node has room | never |
//! | everything else | never | never |
//!
//! A segment without a file keeps everything.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tideline_container::{Section, Sections};
use tideline_model::{Error, Result};
use tideline_postings::Postings;
use tideline_vectors::{Basis, Codes, RowMap};

use super::cached::Cached;
use super::column::Column;
use super::copies::CopySets;
use super::erased_lives::ERASED_LIVES;
use super::rows::{COLUMN, RECORDS, ROW_MAP, Upserts, VECTOR_PLACES, VECTORS, malformed};
use super::{POSTINGS, Segment, codes};

#[derive(Default)]
pub(super) struct Resident {
    pub upserts: Cached<Upserts>,
    pub readers: Cached<Readers>,
    pub row_map: Cached<RowMap>,
    /// It has an entry for each of the segment's attributes.
    pub columns: BTreeMap<String, Cached<Column>>,
    pub copies: Cached<CopySets>,
    /// The bits of an `f64`: how many vectors searches have read that those might have spared them.
    pub needless_reads: AtomicU64,
    /// Each search that is about to read this file of history has a clone.
    users: Arc<()>,
}

/// The parts of a segment that a scan reads, already verified.
pub(crate) struct Readers {
    pub postings: Postings,
    /// The compressed vectors, or `None` in a collection without vectors.
    pub codes: Option<Codes>,
}

impl Resident {
    pub fn new(sections: &Sections) -> Self {
        let names = sections.iter().filter_map(|(name, _)| name.strip_prefix(COLUMN));
        Self { columns: names.map(|name| (name.to_owned(), Cached::default())).collect(), ..Self::default() }
    }
}

impl Segment {
    pub fn upserts(&self) -> Result<Arc<Upserts>> {
        self.resident.upserts.get_or_load(|| Upserts::read(&self.sections, &self.rows))
    }

    /// Like [`Self::upserts`], for a segment that has live documents.
    pub fn live_upserts(&self) -> Arc<Upserts> {
        self.upserts().expect("the upserts stay in memory while one is live")
    }

    /// The upserts, if they are in memory.
    pub fn resident_upserts(&self) -> Option<Arc<Upserts>> {
        self.resident.upserts.peek()
    }

    pub fn row_map(&self) -> Result<Arc<RowMap>> {
        self.resident.row_map.get_or_load(|| {
            let map = RowMap::read(&self.sections.read(ROW_MAP)?, self.rows.documents())?;
            let fits = u64::from(map.rows()).checked_mul(self.rows.vector_bytes() as u64)
                == Some(self.all_vector_bytes());
            if fits { Ok(map) } else { Err(self.with_location(malformed())) }
        })
    }

    pub fn readers(&self) -> Result<Arc<Readers>> {
        self.resident.readers.get_or_load(|| self.load_readers().map_err(|error| self.with_location(error)))
    }

    fn load_readers(&self) -> Result<Readers> {
        let is_untrusted = self.is_untrusted.load(Relaxed);
        let open = if is_untrusted { Postings::open_untrusted } else { Postings::open_section };
        let postings = open(self.sections.require(POSTINGS)?)?;
        if postings.documents() != self.rows.documents() {
            return Err(Error::corrupt("the postings are of other documents"));
        }
        let codes = codes::read(self, is_untrusted)?;
        // With these in memory, a search can name the bytes that it needs without reading anything first.
        self.row_map()?;
        let named = |names: [&'static str; 2]| names.into_iter().filter_map(|name| self.sections.get(name));
        named([VECTORS, RECORDS[0]])
            .chain(self.vector_files.sections())
            .try_for_each(|it| it.stored().map(drop))?;
        named([VECTOR_PLACES, RECORDS[1]]).try_for_each(|it| it.pin().map(drop))?;
        self.is_untrusted.store(false, Relaxed);
        Ok(Readers { postings, codes })
    }

    /// Brings into memory what scans read, unless only old snapshots can need it.
    pub fn make_resident(&self) -> Result<()> {
        if self.removals.is_history() { Ok(()) } else { self.readers().map(drop) }
    }

    /// Whether the postings and codes are in memory.
    pub fn is_resident(&self) -> bool {
        self.resident.readers.peek().is_some()
    }

    /// The basis of the segment's codes, if it has one and the codes are in memory.
    pub fn basis(&self) -> Option<Arc<Basis>> {
        self.resident.readers.peek()?.codes.as_ref()?.basis().cloned()
    }

    /// The names of the attributes that have a column.
    pub fn attributes(&self) -> impl Iterator<Item = &str> {
        self.resident.columns.keys().map(String::as_str)
    }

    /// Those of a file whose columns are in memory because they have been used.
    pub fn attributes_in_use(&self) -> impl Iterator<Item = &str> {
        let in_use = self.resident.columns.iter().filter(|it| self.file.is_some() && it.1.peek().is_some());
        in_use.map(|(name, _)| name.as_str())
    }

    /// An attribute's values as they were upserted. The column then stays in memory.
    pub fn column(&self, name: &str) -> Result<Option<Arc<Column>>> {
        self.resident
            .columns
            .get(name)
            .map(|cached| cached.get_or_load(|| self.read_column(name)))
            .transpose()
    }

    /// Like [`Self::column`], for a single use that is no reason to keep it.
    pub fn column_in_passing(&self, name: &str) -> Result<Option<Arc<Column>>> {
        let read =
            |cached: &Cached<_>| cached.peek().map_or_else(|| self.read_column(name).map(Arc::new), Ok);
        self.resident.columns.get(name).map(read).transpose()
    }

    fn read_column(&self, name: &str) -> Result<Column> {
        let column =
            Column::from_bytes(&self.sections.read(&format!("{COLUMN}{name}"))?, self.rows.documents());
        column
            .ok_or_else(|| self.with_location(Error::corrupt(format!("the column of {name:?} is malformed"))))
    }

    pub(super) fn all_sections(&self) -> impl Iterator<Item = &Section> {
        self.sections.iter().map(|(_, section)| section).chain(self.vector_files.sections())
    }

    /// Frees a file's columns that nothing has used since the last call.
    pub fn release_idle_columns(&self) {
        self.resident.columns.values().filter(|_| self.file.is_some()).for_each(Cached::release_if_idle);
    }

    /// Frees all that can be read again, if only old snapshots can need it.
    pub fn release_if_history(&self) {
        if self.file.is_some() && self.removals.is_history() {
            let Resident { upserts, readers, row_map, columns, copies, needless_reads: _, users: _ } =
                &self.resident;
            copies.release();
            readers.release();
            upserts.release();
            row_map.release();
            columns.values().for_each(Cached::release);
            self.all_sections().for_each(Section::release);
            self.removals.release();
        }
    }

    /// Keeps [`Self::release_if_unused`] from freeing anything until the result is dropped.
    pub fn mark_in_use(&self) -> Arc<()> {
        self.resident.users.clone()
    }

    /// Like [`Self::release_if_history`], unless the segment is marked as in use. Returns whether it is.
    pub fn release_if_unused(&self) -> bool {
        let is_in_use = Arc::strong_count(&self.resident.users) > 1;
        if !is_in_use {
            self.release_if_history();
        }
        is_in_use
    }

    /// Like [`Self::release_if_history`], unless a view has searched the segment since the last call.
    pub fn release_if_idle(&self) {
        self.purges.release_if_idle();
        self.mail_summary.release_if_idle();
        // Without its section, it would take a look-up for each version to make again.
        if self.sections.get(ERASED_LIVES).is_some() {
            self.erased_lives.release_if_idle();
        }
        self.patch_log().release_idle();
        self.recent.lock().age();
        if self.file.is_some() && self.removals.is_history() {
            self.resident.readers.release_if_idle();
            if !self.is_resident() {
                self.release_if_history();
            }
        }
    }
}
