//! Plans the rewrite of one file as several smaller ones, for an erasure that lacks the memory to do it at once.

use std::ops::Range;

use itertools::Itertools;
use tideline_model::Result;

use super::Segment;
use super::memory::BYTES_PER_MERGED_ROW;
use super::rows::{EDITS, Kind, Rows};

/// What each of the documents takes while any piece is written, for its key of `cluster_by` and its new ordinals.
const BYTES_PER_DOCUMENT: u64 = 24;

/// The ordinals for each of the new files.
#[derive(Default)]
pub(crate) struct Pieces {
    pub ordinals: Vec<Vec<u32>>,
    /// About the most memory that writing them one after another takes, with what the new files keep.
    pub memory_bytes: u64,
}

impl Segment {
    /// Each piece takes about `piece_bytes` of memory to write, or what one edit needs.
    pub fn pieces(&self, piece_bytes: u64) -> Result<Pieces> {
        let (documents, mut pieces) = (self.rows.documents(), Pieces::default());
        let others = documents..self.rows.changes();
        let other_id_bytes =
            Rows::id_bytes(&self.sections, &Kind::ALL) - Rows::id_bytes(&self.sections, &[Kind::Upsert]);
        let row_bytes = BYTES_PER_MERGED_ROW + 2 * other_id_bytes / others.len().max(1) as u64;
        let log = self.patch_log();
        let rest_bytes = row_bytes * others.len() as u64
            + 2 * self.rows.patch_bytes
            + log.heap_bytes()
            + log.memory_to_repack();
        let upsert_bytes = self.memory_to_rewrite().saturating_sub(rest_bytes);
        let count = upsert_bytes.div_ceil(piece_bytes).clamp(1, documents.max(1).into());
        let length = documents.div_ceil(count as u32).max(1) as usize;
        pieces.ordinals.extend((0..documents).chunks(length).into_iter().map(Vec::from_iter));
        let largest_bytes = self.cut_rows(others, row_bytes, piece_bytes, &mut pieces.ordinals)?;
        pieces.memory_bytes = largest_bytes.max(upsert_bytes / count)
            + self.heap_bytes().saturating_sub(log.heap_bytes())
            + log.memory_to_carry()
            + (BYTES_PER_DOCUMENT + size_of::<u32>() as u64 * count) * u64::from(documents)
            + size_of::<u32>() as u64 * u64::from(self.rows.changes());
        Ok(pieces)
    }

    /// Cuts the changes that are not upserts into pieces, and returns the memory for the largest. Patches with
    /// the same edit stay together, since each piece that has one of them needs a copy of it.
    fn cut_rows(
        &self,
        ordinals: Range<u32>,
        row_bytes: u64,
        piece_bytes: u64,
        pieces: &mut Vec<Vec<u32>>,
    ) -> Result<u64> {
        let mut reader = self.row_reader();
        let mut edit_of = |ordinal| {
            (self.rows.kind(ordinal) == Kind::Patch).then(|| reader.stored_edit(ordinal)).transpose()
        };
        let by_edit = ordinals
            .map(|it| edit_of(it).map(|edit| (edit, it)))
            .process_results(|all| all.into_group_map())?;
        let (mut piece, mut bytes, mut largest_bytes) = (Vec::new(), 0, 0);
        for (edit, ordinals) in by_edit.into_iter().sorted_unstable() {
            let stored_bytes = edit.map_or(0, |(_, stored_bytes)| stored_bytes as u64);
            let edit_bytes =
                2 * (stored_bytes * self.rows.patch_bytes).div_ceil(self.sections.bytes(EDITS[0]).max(1));
            for some in ordinals.chunks(piece_bytes.div_ceil(row_bytes) as usize) {
                let more_bytes = edit_bytes + row_bytes * some.len() as u64;
                if bytes + more_bytes > piece_bytes && !piece.is_empty() {
                    pieces.push(std::mem::take(&mut piece));
                    bytes = 0;
                }
                piece.extend(some);
                bytes += more_bytes;
                largest_bytes = largest_bytes.max(bytes);
            }
        }
        pieces.extend(Some(piece).filter(|piece| !piece.is_empty()));
        Ok(largest_bytes)
    }
}
