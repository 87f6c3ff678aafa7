//! Reads a segment's rows on demand, so that none of them has to stay in memory.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use tideline_container::{Cursor, Section, Sections};
use tideline_model::{Digest, Edit, Patch, Result, Salt, Snapshot};

use super::upserts::bisect;
use super::{
    EDITS, HashedId, Kind, PATCH_EDITS, PATCH_SALTS, RECORDS, Rows, TOMBSTONES, Tombstone, decode, malformed,
};
use crate::segment::integers::{IntegerCursor, StringCursor};

/// The size of a write's number with one hash.
const WRITE_BYTES: usize = 40;

/// Reads rows by their ordinals, and checks each page as it does. It keeps the pages that it read last, so use
/// one reader for many rows, in ascending order if possible. It may wait for the disk.
pub(crate) struct RowReader<'a> {
    sections: &'a Sections,
    rows: &'a Rows,
    filters: [Option<(Cursor<'a>, usize)>; Kind::ALL.len()],
    tables: [Option<Box<Table<'a>>>; Kind::ALL.len()],
    records: Option<StringCursor<'a>>,
    tombstones: Option<Box<StringCursor<'a>>>,
    patches: Option<Box<Patches<'a>>>,
}

struct Table<'a> {
    ids: StringCursor<'a>,
    numbers: IntegerCursor<'a>,
    by_id: IntegerCursor<'a>,
    digests: Option<Cursor<'a>>,
}

struct Patches<'a> {
    edits: StringCursor<'a>,
    edit_places: IntegerCursor<'a>,
    salts: Cursor<'a>,
    /// The edits that have been read. A million patches may share one that is large.
    decoded: BTreeMap<u32, Arc<Edit>>,
    /// The digests of edits. Those that were read only for this are not kept, since all of a file's may not fit in memory.
    digests: BTreeMap<u32, Digest>,
}

impl<'a> RowReader<'a> {
    pub fn new(sections: &'a Sections, rows: &'a Rows) -> Self {
        let (filters, tables) = Default::default();
        Self { sections, rows, filters, tables, records: None, tombstones: None, patches: None }
    }

    /// The table that has this ordinal, and the ordinal's place in it.
    #[inline]
    fn locate(&mut self, ordinal: u32) -> (&mut Table<'a>, u32) {
        let kind = self.rows.kind(ordinal);
        let table =
            self.tables[kind as usize].get_or_insert_with(|| Table::new(self.sections, self.rows, kind));
        (table, ordinal - self.rows.ordinals(kind).start)
    }

    pub fn id(&mut self, ordinal: u32) -> Result<&str> {
        let (table, place) = self.locate(ordinal);
        str::from_utf8(table.ids.get(place)?).map_err(|_| malformed())
    }

    #[inline]
    pub fn number(&mut self, ordinal: u32) -> Result<Snapshot> {
        let Rows { first_number, last_number, .. } = *self.rows;
        let (table, place) = self.locate(ordinal);
        let offset = table.numbers.get(place)?;
        if offset <= last_number.0 - first_number.0 {
            Ok(Snapshot(first_number.0 + offset))
        } else {
            Err(malformed())
        }
    }

    pub fn digest(&mut self, ordinal: u32) -> Result<Digest> {
        self.stored_digest(ordinal)?.map_or_else(|| self.digest_of_patch(ordinal), Ok)
    }

    /// It is `None` for a packed patch.
    pub fn stored_digest(&mut self, ordinal: u32) -> Result<Option<Digest>> {
        let (table, place) = self.locate(ordinal);
        table.digests.as_mut().map(|digests| member(digests, place).map(Digest)).transpose()
    }

    fn digest_of_patch(&mut self, ordinal: u32) -> Result<Digest> {
        let patches = self.patches.get_or_insert_with(|| Patches::new(self.sections, self.rows));
        let (edit_place, salt) = patches.row(ordinal - self.rows.ordinals(Kind::Patch).start)?;
        let edit = patches.digest_of_edit(edit_place)?;
        Ok(Patch::digest_of(self.id(ordinal)?, salt, edit))
    }

    /// Gives `take` the number and the ordinal of each change of one kind to `id`, oldest first.
    pub fn find(&mut self, kind: Kind, id: HashedId, mut take: impl FnMut(Snapshot, u32)) -> Result<()> {
        let count = self.rows.count(kind);
        if count == 0 || !self.may_have(kind, id)? {
            return Ok(());
        }
        let first =
            bisect(count, |place| self.ordinal_by_id(kind, place).and_then(|it| Ok(self.id(it)? < id.id)))?;
        for place in first..count {
            let ordinal = self.ordinal_by_id(kind, place)?;
            if self.id(ordinal)? != id.id {
                break;
            }
            take(self.number(ordinal)?, ordinal);
        }
        Ok(())
    }

    fn may_have(&mut self, kind: Kind, id: HashedId) -> Result<bool> {
        let (filter, bytes) = self.filters[kind as usize].get_or_insert_with(|| {
            let section = self.sections.get(kind.names().id_filter);
            (Cursor::new(section), section.map_or(0, Section::len))
        });
        filter.read(id.block(*bytes)).map(|block| id.may_be_in(block))
    }

    fn ordinal_by_id(&mut self, kind: Kind, place: u32) -> Result<u32> {
        let mut ordinals = self.rows.ordinals(kind);
        let by_id = &mut self.locate(ordinals.start).0.by_id;
        let place = if by_id.is_absent() { place.into() } else { by_id.get(place)? };
        ordinals.nth(place as usize).ok_or_else(malformed)
    }

    fn records(&mut self) -> &mut StringCursor<'a> {
        self.records.get_or_insert_with(|| StringCursor::new(self.sections, RECORDS, self.rows.documents()))
    }

    /// Where an upsert's record is in its section.
    pub fn record_span(&mut self, ordinal: u32) -> Result<std::ops::Range<usize>> {
        self.records().span(ordinal)
    }

    pub fn record(&mut self, ordinal: u32) -> Result<&[u8]> {
        self.records().get(ordinal)
    }

    /// It is `None` for an upsert, a patch and a plain delete.
    pub fn tombstone(&mut self, ordinal: u32) -> Result<Option<Tombstone>> {
        let kind = self.rows.kind(ordinal);
        let erased = self.rows.ordinals(Kind::Erased).start..self.rows.ordinals(Kind::ErasedPatch).end;
        if !erased.contains(&ordinal) {
            return Ok((kind == Kind::Purge).then_some(Tombstone::Purge));
        }
        let open = || Box::new(StringCursor::new(self.sections, TOMBSTONES, erased.len() as u32));
        let tombstone: Tombstone =
            decode(self.tombstones.get_or_insert_with(open).get(ordinal - erased.start)?)?;
        if tombstone.kind() == kind { Ok(Some(tombstone)) } else { Err(malformed()) }
    }

    /// The place of a patch's edit among the segment's edits, and the size in which that is stored.
    pub fn stored_edit(&mut self, ordinal: u32) -> Result<(u32, usize)> {
        let (sections, rows) = (self.sections, self.rows);
        let patches = self.patches.get_or_insert_with(|| Patches::new(sections, rows));
        let place = patches.edit_places.get(ordinal - rows.ordinals(Kind::Patch).start)? as u32;
        Ok((place, patches.edits.span(place)?.len()))
    }

    /// The edit and the salt of a patch that has not been erased.
    pub fn patch(&mut self, ordinal: u32) -> Result<(Arc<Edit>, Salt)> {
        let patches = self.patches.get_or_insert_with(|| Patches::new(self.sections, self.rows));
        let (edit_place, salt) = patches.row(ordinal - self.rows.ordinals(Kind::Patch).start)?;
        if !patches.decoded.contains_key(&edit_place) {
            let edit = decode(patches.edits.get(edit_place)?)?;
            patches.decoded.extend([(edit_place, edit)]);
        }
        Ok((patches.decoded[&edit_place].clone(), salt))
    }

    /// The entries of [`super::CHAINS`] or [`super::PARTS`], beginning with the last whose write is at most
    /// `snapshot`. If there is none, it begins with the first.
    pub fn writes_from(
        &self,
        name: &str,
        snapshot: Snapshot,
    ) -> Result<impl Iterator<Item = Result<(Snapshot, Digest)>> + use<'a>> {
        let count = (self.sections.bytes(name) / WRITE_BYTES as u64) as u32;
        let mut cursor = Cursor::new(self.sections.get(name));
        let mut entry = move |place| {
            let bytes: [u8; WRITE_BYTES] = member(&mut cursor, place)?;
            let (number, hash) = bytes.first_chunk().zip(bytes.last_chunk()).expect("an entry has both");
            Ok((Snapshot(u64::from_le_bytes(*number)), Digest(*hash)))
        };
        let seen = bisect(count, |place| entry(place).map(|entry| entry.0 <= snapshot))?;
        Ok((seen.saturating_sub(1)..count).map(entry))
    }
}

impl<'a> Table<'a> {
    #[cold]
    fn new(sections: &'a Sections, rows: &Rows, kind: Kind) -> Box<Self> {
        let (names, count) = (kind.names(), rows.count(kind));
        Box::new(Self {
            ids: StringCursor::new(sections, names.ids, count),
            numbers: IntegerCursor::new(sections, names.numbers, count),
            by_id: IntegerCursor::new(sections, names.by_id, count),
            digests: (sections.bytes(names.digests) > 0).then(|| Cursor::new(sections.get(names.digests))),
        })
    }
}

impl<'a> Patches<'a> {
    fn new(sections: &'a Sections, rows: &Rows) -> Box<Self> {
        Box::new(Self {
            edits: StringCursor::new(sections, EDITS, rows.edits),
            edit_places: IntegerCursor::new(sections, PATCH_EDITS, rows.count(Kind::Patch)),
            salts: Cursor::new(sections.get(PATCH_SALTS)),
            decoded: BTreeMap::new(),
            digests: BTreeMap::new(),
        })
    }

    /// The place of a patch's edit, and its salt.
    fn row(&mut self, place: u32) -> Result<(u32, Salt)> {
        Ok((self.edit_places.get(place)? as u32, Salt(member(&mut self.salts, place)?)))
    }

    fn digest_of_edit(&mut self, place: u32) -> Result<Digest> {
        Ok(match self.digests.entry(place) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(new) => *new.insert(decode::<Edit>(self.edits.get(place)?)?.digest()),
        })
    }
}

/// Reads one member of an array whose members have `N` bytes.
fn member<const N: usize>(cursor: &mut Cursor, place: u32) -> Result<[u8; N]> {
    let start = place as usize * N;
    Ok(*cursor.read(start..start + N)?.first_chunk().expect("a read is whole or fails"))
}
