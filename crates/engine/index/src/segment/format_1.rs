//! Gives a file of format 1 the sections of format 2, so that nothing else has to know two formats.
//!
//! Its vectors, records, postings and codes are used where they are. Its rows are one value, which is decoded
//! once and written out as sections, together with tables of checksums for the content. Unless those are
//! small, they go to a file that is removed as soon as it is open. So they take no memory, no earlier program
//! ever sees them, and they vanish with the segment when a purge rewrites it.

use tideline_container::{Format, Sections};
use tideline_model::Result;
use tideline_vectors::Head;

use super::codes::CODES;
use super::rows::{FITTED_ON, RECORDS, RowList, VECTORS, malformed};
use super::sink::{FileSink, MemorySink, SMALL_PAGE_BYTES, Sink};
use super::{POSTINGS, SavedFile};
use crate::folder::{Folder, decode};

pub(super) const ROWS: &str = "rows";
/// Rows up to this size are not worth a file and a memory map.
const MOST_BYTES_IN_MEMORY: u64 = 64 << 10;
const RECORD_PAGE_BYTES: usize = 4096;

pub(super) fn write_rows(rows: &RowList, sink: &mut impl Sink) -> Result<()> {
    tideline_codec::stored::encode_in_pieces(rows, |piece| sink.write(piece))?;
    sink.end_section(ROWS)
}

pub(super) fn convert(folder: &Folder, old: &Sections, is_untrusted: bool) -> Result<Sections> {
    let rows: RowList = decode(&old.read(ROWS)?)?;
    if is_untrusted && !rows.are_well_formed() {
        return Err(malformed());
    }
    let row_bytes = rows.dimensions.unwrap_or(1) as usize * size_of::<f32>();
    let of_vectors = rows.vectors.checksums.iter().zip(rows.vectors.lengths()).filter(|it| it.1 > 0);
    let tables = [
        (VECTORS, row_bytes, of_vectors.flat_map(|it| it.0.to_le_bytes()).collect()),
        (RECORDS[0], RECORD_PAGE_BYTES, table_for(old, RECORDS[0], RECORD_PAGE_BYTES)?),
        (POSTINGS, SMALL_PAGE_BYTES, table_for(old, POSTINGS, SMALL_PAGE_BYTES)?),
    ];
    let derived = Derived { rows, tables };
    // A full or read-only disk must not keep a shard from opening.
    let in_file = (old.bytes(ROWS) > MOST_BYTES_IN_MEMORY).then(|| derived.in_removed_file(folder).ok());
    let mut sections = in_file.flatten().map_or_else(|| derived.in_memory(), Ok)?;
    for (name, page_bytes, _) in derived.tables {
        let table = sections.get(&table_name(name)).cloned().unwrap_or_default();
        sections.insert(name, old.get(name).cloned().unwrap_or_default().paged_by(page_bytes, table));
    }
    sections.insert(CODES, old.get(CODES).cloned().unwrap_or_default());
    Ok(sections)
}

/// Whether the converted file has a basis from version 0.3.0 or earlier.
pub(super) fn has_basis_of_unknown_sample(sections: &Sections) -> Result<bool> {
    let codes = sections.get(CODES).filter(|_| sections.get(FITTED_ON).is_none());
    let Some(codes) = codes.map(|codes| codes.stored()).transpose()?.flatten() else { return Ok(false) };
    // These few bytes can't be checked alone. Damage to them is found when the file is hashed.
    let start = 0..codes.len().min(Head::PEEK_BYTES);
    let read =
        codes.file().read(codes.in_file(start.clone())).map_err(|error| codes.failed_read(start, error))?;
    Ok(Head::has_basis(&read))
}

fn table_for(old: &Sections, name: &str, page_bytes: usize) -> Result<Vec<u8>> {
    let stored = old.get(name).map(|section| section.stored()).transpose()?.flatten();
    stored.map_or(Ok(Vec::new()), |stored| stored.table_for(page_bytes))
}

fn table_name(section: &str) -> String {
    format!("checksums/{section}")
}

/// What a file of format 1 lacks as sections.
struct Derived {
    rows: RowList,
    /// For each section of content, its name, the size of its pages, and their checksums.
    tables: [(&'static str, usize, Vec<u8>); 3],
}

impl Derived {
    fn write(&self, sink: &mut impl Sink) -> Result<()> {
        self.rows.write_all(sink)?;
        self.tables.iter().try_for_each(|(name, _, table)| sink.section(&table_name(name), table))
    }

    fn in_memory(&self) -> Result<Sections> {
        let mut sink = MemorySink::default();
        self.write(&mut sink).map(|()| sink.sections)
    }

    fn in_removed_file(&self, folder: &Folder) -> Result<Sections> {
        let path = folder.reserve_draft();
        let opened = FileSink::create(&*folder.disk, &path, Format::Two).and_then(|mut sink| {
            self.write(&mut sink)?;
            SavedFile::open(&*folder.disk, &path, sink.close()?)
        });
        folder.discard(&path);
        folder.release_drafts(&[path]);
        opened.map(|(_, sections)| sections)
    }
}
