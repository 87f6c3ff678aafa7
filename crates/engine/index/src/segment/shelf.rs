//! Leaves the rows of patches in their file, which is called *shelving* them.
//!
//! Searches get the effect of patches from the logs in `patched`. Only history, hash chains, purges and
//! snapshots from before those logs need the rows themselves. Nothing limits how many there are, so a file
//! that has many drops them once it has been read, and is read again by whoever needs them, a piece at a time.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use tideline_model::{Digest, Result, Salt, Snapshot};

use super::stored_rows::StoredRows;
use super::{Rows, Segment};
use crate::Settings;

/// Each piece costs a pass over the file's rows, so a file has at most about this many.
const MOST_PIECES: usize = 8;
/// A piece takes as much again while it is gathered and put in order.
const COPIES_OF_A_PIECE: u64 = 2;

/// What stays in memory of a file's patches, however many they are.
pub(crate) struct Shelf {
    /// The numbers of the first and the last of them.
    pub first: Snapshot,
    pub last: Snapshot,
    /// About how much memory they take when they are read.
    pub bytes: u64,
    /// They are in the order of their numbers, and no write is in two.
    pub pieces: Vec<Piece>,
    /// The ordinal that the first patch has in the file.
    start: u32,
    /// No purge up to this number has a patch here to erase.
    erased_through: AtomicU64,
}

/// The shelved patches that are read together, by the numbers of the first and the last of them.
#[derive(Clone, Copy)]
pub(crate) struct Piece {
    pub first: Snapshot,
    pub last: Snapshot,
    bytes: usize,
}

impl Piece {
    pub fn memory_to_read(&self) -> u64 {
        COPIES_OF_A_PIECE * self.bytes as u64
    }
}

impl Shelf {
    /// Whether the purge with this number may have a patch here to erase.
    fn may_concern(&self, purge: Snapshot) -> bool {
        self.first < purge && self.erased_through.load(Relaxed) < purge.0
    }

    pub fn note_erased(&self, through: Snapshot) {
        self.erased_through.fetch_max(through.0, Relaxed);
    }
}

impl Segment {
    /// Shelves the patches of a file that has just been opened, if they are many.
    pub fn shelved(mut self, settings: &Settings) -> Self {
        let bytes = self.rows.bytes_of(self.rows.patch_ordinals()) + self.rows.patches.rough_bytes();
        let numbers = self.rows.patch_ordinals().map(|ordinal| self.rows.number(ordinal));
        let range = numbers.clone().min().zip(numbers.max());
        let Some((first, last)) = range.filter(|_| bytes >= settings.min_shelved_bytes) else { return self };
        let pieces = match settings.shelf_piece_bytes.max(bytes / MOST_PIECES) {
            piece_bytes if piece_bytes < bytes => self.rows.pieces_of_patches(piece_bytes),
            _ => vec![Piece { first, last, bytes }],
        };
        let start = self.rows.patch_ordinals().start;
        let shelf =
            Shelf { first, last, bytes: bytes as u64, pieces, start, erased_through: AtomicU64::new(0) };
        let rows = std::mem::take(&mut self.rows).without_patches(last);
        let rest = Self::new(rows, self.vectors, self.records, self.bytes, self.file);
        Self { shelf: Some(shelf), resident: self.resident, ..rest }
    }

    /// Reads one piece of the shelf, as a segment that has only those patches and can't be searched.
    pub fn unshelved(&self, piece: Piece) -> Result<Self> {
        let mut rows = self.read_shelf(|stored| stored.patches_numbered(piece.first..=piece.last))?;
        rows.finish();
        Ok(Self::new(rows, Bytes::new(), Bytes::new(), self.bytes, self.file.clone()))
    }

    /// The shelved patches that these purges erase, each as its id, its ordinal in the file and its number.
    pub fn shelved_before<'p>(
        &self,
        purges: &[(&'p str, Snapshot)],
    ) -> Result<Vec<(&'p str, u32, Snapshot)>> {
        self.read_shelf(|stored| stored.patches_before(purges))
    }

    /// Like [`Self::shelved_before`], but it reads nothing if these purges have been carried out here.
    pub fn unerased_before<'p>(
        &self,
        purges: &[(&'p str, Snapshot)],
    ) -> Result<Vec<(&'p str, u32, Snapshot)>> {
        if self.may_shelve_any_of(purges) { self.shelved_before(purges) } else { Ok(Vec::new()) }
    }

    /// Gives `take` all the hash chains of a segment with a shelf in turn, even those that `rows` leaves out.
    pub fn each_stored_chain(&self, take: impl FnMut((Snapshot, Digest))) -> Result<()> {
        self.read_shelf(|stored| stored.each_chain(take))
    }

    /// Gives `take` each of the file's [`Rows::parts`], even those that `rows` leaves out.
    pub fn each_part_name(&self, take: impl FnMut((Snapshot, Digest))) -> Result<()> {
        if self.shelf.is_some() && !self.rows.parts.is_empty() {
            return self.read_shelf(|stored| stored.each_part_name(take));
        }
        self.rows.parts.iter().copied().for_each(take);
        Ok(())
    }

    /// It reads the map, because a merge may have deleted the file since.
    fn read_shelf<T>(&self, read: impl FnOnce(StoredRows) -> Result<T>) -> Result<T> {
        let (file, shelf) = self.file.as_ref().zip(self.shelf.as_ref()).expect("only a shelf is read again");
        let taken = file.read_rows(|bytes| read(StoredRows { bytes, patches_start: shelf.start }));
        taken.map_err(|error| self.with_location(error))
    }

    /// Whether one of these purges may erase a shelved patch.
    pub fn may_shelve_any_of(&self, purges: &[(&str, Snapshot)]) -> bool {
        self.shelf.as_ref().is_some_and(|shelf| purges.iter().any(|purge| shelf.may_concern(purge.1)))
    }

    /// The ordinals of the upserts and patches here that a purge of `id` with this number erases.
    pub fn content_before(&self, id: &str, purge: Snapshot) -> impl Iterator<Item = u32> {
        self.versions_of(id).filter(move |&it| self.rows.has_content(it) && self.rows.number(it) < purge)
    }
}

impl Rows {
    /// Divides the patches into pieces of whole writes. Each ends with the write that brings it to `piece_bytes`.
    fn pieces_of_patches(&self, piece_bytes: usize) -> Vec<Piece> {
        let mut ordinals = Vec::from_iter(self.patch_ordinals());
        ordinals.sort_unstable_by_key(|&ordinal| self.number(ordinal));
        let (mut pieces, mut edits) = (Vec::<Piece>::new(), BTreeSet::new());
        for ordinal in ordinals {
            let number = self.number(ordinal);
            if pieces.last().is_none_or(|piece| piece.bytes >= piece_bytes && piece.last < number) {
                pieces.push(Piece { first: number, last: number, bytes: 0 });
                edits.clear();
            }
            let piece = pieces.last_mut().expect("one was begun");
            let new_edit = self.patch(ordinal).map(|it| it.0).filter(|edit| edits.insert(Arc::as_ptr(edit)));
            piece.last = number;
            piece.bytes += self.bytes_of(ordinal..ordinal + 1) + size_of::<(u32, Salt)>();
            piece.bytes += new_edit.map_or(0, |edit| edit.bytes());
        }
        pieces
    }

    /// The rows without their patches, which changes no other ordinal. Of the hash chains that only those
    /// needed, it keeps the one after the `last` patch. One name of a part stays, to show that the file has them.
    fn without_patches(mut self, last: Snapshot) -> Self {
        self.truncate(self.patch_ordinals().start);
        self.patches = Default::default();
        let mut numbers = self.numbers.clone();
        numbers.sort_unstable();
        self.chains.retain(|link| link.0 == last || numbers.binary_search(&link.0).is_ok());
        self.parts.truncate(1);
        self.shrunk()
    }
}
