//! Finds a segment's erased changes by their [`Kin`]. The section has each hash (u64) with its change's ordinal (u32), in
//! ascending order and little-endian bytes.

use tideline_container::{Cursor, Sections};
use tideline_model::{Kin, Result};

use super::upserts::bisect;
use super::{Kind, Rows, Tombstone, malformed};

pub(super) const KIN: &str = "erased/kin";
const ENTRY_BYTES: usize = 12;

/// The section for these tombstones, the first of which has the ordinal `first`.
pub(super) fn section_of<'a>(tombstones: impl Iterator<Item = &'a Tombstone>, first: u32) -> Vec<u8> {
    let hashes = |(tombstone, ordinal): (&Tombstone, u32)| {
        tombstone.kin().into_iter().flatten().map(move |it| (it, ordinal))
    };
    let mut entries = Vec::from_iter(tombstones.zip(first..).flat_map(hashes));
    entries.sort_unstable();
    entries
        .iter()
        .flat_map(|(kin, ordinal)| kin.0.to_le_bytes().into_iter().chain(ordinal.to_le_bytes()))
        .collect()
}

pub(crate) struct KinReader<'a> {
    cursor: Cursor<'a>,
    count: u32,
    rows: &'a Rows,
}

impl<'a> KinReader<'a> {
    /// It is `None` if the segment has no hashes.
    pub fn new(sections: &'a Sections, rows: &'a Rows) -> Option<Self> {
        let count = (sections.bytes(KIN) / ENTRY_BYTES as u64) as u32;
        (count > 0).then(|| Self { cursor: Cursor::new(sections.get(KIN)), count, rows })
    }

    /// The ordinals of the erased upserts and patches that have this hash.
    pub fn find(&mut self, kin: Kin) -> Result<Vec<u32>> {
        let first = bisect(self.count, |place| self.entry(place).map(|entry| entry.0 < kin))?;
        let mut ordinals = Vec::new();
        for place in first..self.count {
            let (own, ordinal) = self.entry(place)?;
            if own != kin {
                break;
            }
            ordinals.push(ordinal);
        }
        Ok(ordinals)
    }

    fn entry(&mut self, place: u32) -> Result<(Kin, u32)> {
        let start = place as usize * ENTRY_BYTES;
        let bytes = self.cursor.read(start..start + ENTRY_BYTES)?;
        let (hash, ordinal) = bytes.first_chunk().zip(bytes.last_chunk()).expect("an entry has both");
        let ordinal = u32::from_le_bytes(*ordinal);
        let erased = self.rows.ordinals(Kind::Erased).start..self.rows.ordinals(Kind::ErasedPatch).end;
        if erased.contains(&ordinal) {
            Ok((Kin(u64::from_le_bytes(*hash)), ordinal))
        } else {
            Err(malformed())
        }
    }
}
