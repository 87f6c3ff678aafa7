//! Writes a list of rows as sections.

use tideline_model::{Digest, Result, Snapshot};
use tideline_vectors::RowMap;

use super::{
    CHAINS, COLUMN, EDITS, FITTED_ON, Kind, LENGTHS, PARTS, PATCH_EDITS, PATCH_SALTS, RECORDS, REMOVALS,
    ROW_MAP, RowList, Rows, SUMMARY, TOMBSTONES, VECTOR_PLACES, authors, id_filter, kin,
};
use crate::segment::integers::{pack, pack_ends};
use crate::segment::sink::{SMALL_PAGE_BYTES, Sink};

impl RowList {
    /// Writes all sections of the rows, for a file.
    pub fn write_all(&self, sink: &mut impl Sink) -> Result<()> {
        let rows = self.write_tables(sink)?;
        for (name, column) in &self.columns {
            sink.section(&format!("{COLUMN}{name}"), &column.to_bytes())?;
        }
        sink.section(SUMMARY, &tideline_codec::encode(&rows))
    }

    /// Writes all but the columns and the summary, which a segment in memory keeps as they are. Upserts keep
    /// their ordinals. The other changes get theirs in the order of kind, id and number.
    pub fn write_tables(&self, sink: &mut impl Sink) -> Result<Rows> {
        let mut by_kind: [Vec<u32>; Kind::ALL.len()] = Default::default();
        by_kind[Kind::Upsert as usize].reserve_exact(self.documents() as usize);
        self.by_id.iter().for_each(|&place| by_kind[self.kind(place) as usize].push(place));
        let upserts = &mut by_kind[Kind::Upsert as usize];
        if !upserts.is_sorted() {
            put(sink, Kind::Upsert.names().by_id, [pack(upserts.iter().map(|&ordinal| ordinal.into()))])?;
            upserts.iter_mut().zip(0..).for_each(|(place, ordinal)| *place = ordinal);
        }
        for (kind, places) in Kind::ALL.into_iter().zip(&by_kind).filter(|it| !it.1.is_empty()) {
            self.write_table(sink, kind, places)?;
        }
        let [_, _, purges, erased, erased_patches, patches] = &by_kind;
        let tombstones = erased.iter().chain(erased_patches).map(|place| &self.tombstones[place]);
        put_encoded(sink, TOMBSTONES, tombstones.clone())?;
        let first_erased = by_kind[..Kind::Erased as usize].iter().map(|it| it.len() as u32).sum();
        put(sink, kin::KIN, [kin::section_of(tombstones.clone(), first_erased)])?;
        let with_kin = tombstones.take(erased.len()).filter(|it| it.kin().is_some()).count() as u32;
        self.write_patches(sink, patches)?;
        self.write_about_upserts(sink)?;
        put(sink, CHAINS, [by_write(&self.chains)])?;
        put(sink, PARTS, [by_write(&self.parts)])?;
        for (name, bytes) in authors::sections_of(&self.authors) {
            put(sink, name, [bytes])?;
        }
        let purges = purges.iter().map(|&place| self.number(place));
        Ok(Rows {
            dimensions: self.dimensions,
            ends: std::array::from_fn(|kind| by_kind[..=kind].iter().map(|it| it.len() as u32).sum()),
            first_number: self.first_number,
            last_number: self.last_number,
            tokens: self.lengths.iter().copied().map(u64::from).sum(),
            purges: purges.clone().min().zip(purges.max()),
            with_kin: (with_kin > 0).then_some(with_kin),
            last_chain: self.chains.last().copied(),
            edits: self.patches.edits.len() as u32,
            patch_bytes: self.patches.rough_bytes() as u64,
            removals_through: self.removals_through,
            last_removal: self.removals.last().map(|removal| removal.0).unwrap_or_default(),
        })
    }

    fn write_table(&self, sink: &mut impl Sink, kind: Kind, places: &[u32]) -> Result<()> {
        let (names, places) = (kind.names(), places.iter().copied());
        let ids = places.clone().map(|place| self.id(place));
        put(sink, names.ids[0], ids.clone())?;
        put(sink, names.ids[1], [pack_ends(ids.clone().map(str::len))])?;
        put(
            sink,
            names.numbers,
            [pack(places.clone().map(|place| self.number(place).0 - self.first_number.0))],
        )?;
        put(sink, names.id_filter, [id_filter::build(ids)])?;
        put(sink, names.digests, places.filter_map(|place| self.digests.get(place as usize)).map(|it| &it.0))
    }

    fn write_patches(&self, sink: &mut impl Sink, places: &[u32]) -> Result<()> {
        let rows =
            places.iter().map(|place| &self.patches.rows[(place - self.patch_ordinals().start) as usize]);
        put_encoded(sink, EDITS, self.patches.edits.iter())?;
        put(sink, PATCH_EDITS, [pack(rows.clone().map(|&(edit, _)| edit.into()))])?;
        put(sink, PATCH_SALTS, rows.map(|(_, salt)| &salt.0))
    }

    fn write_about_upserts(&self, sink: &mut impl Sink) -> Result<()> {
        put(sink, LENGTHS, [pack(self.lengths.iter().map(|&length| length.into()))])?;
        put(sink, VECTOR_PLACES, [pack(self.vector_places.iter().map(|&place| place.into()))])?;
        put(sink, RECORDS[1], [pack_ends(self.records.lengths())])?;
        if let Some(dimensions) = self.dimensions {
            let counts = self.vectors.lengths().map(|bytes| (bytes / size_of::<f32>()) as u32 / dimensions);
            sink.section(ROW_MAP, &RowMap::from_counts(counts).to_bytes())?;
        }
        put(
            sink,
            FITTED_ON,
            self.fitted_on.iter().flat_map(|all| all.iter().map(|hash| hash.to_le_bytes())),
        )?;
        for (number, ordinal) in &self.removals {
            sink.write(&number.0.to_le_bytes())?;
            sink.write(&ordinal.to_le_bytes())?;
        }
        sink.end_section(REMOVALS)
    }
}

pub(super) fn by_write(entries: &[(Snapshot, Digest)]) -> Vec<u8> {
    entries.iter().flat_map(|(number, hash)| number.0.to_le_bytes().into_iter().chain(hash.0)).collect()
}

/// Writes a section that is read a few bytes at a time.
fn put(sink: &mut impl Sink, name: &str, pieces: impl IntoIterator<Item: AsRef<[u8]>>) -> Result<()> {
    sink.set_page_bytes(SMALL_PAGE_BYTES);
    pieces.into_iter().try_for_each(|piece| sink.write(piece.as_ref()))?;
    sink.end_section(name)
}

fn put_encoded(
    sink: &mut impl Sink,
    [name, ends]: [&str; 2],
    values: impl Iterator<Item: serde::Serialize>,
) -> Result<()> {
    let mut lengths = Vec::new();
    put(sink, name, values.map(|value| tideline_codec::encode(&value)).inspect(|it| lengths.push(it.len())))?;
    put(sink, ends, [pack_ends(lengths.iter().copied())])
}
