//! Leaves the rows of patches in their file, which is called *shelving* them.
//!
//! Searches get the effect of patches from the logs in `patched`. Only history, hash chains, purges and
//! snapshots from before those logs need the rows themselves. Nothing limits how many there are, so a file
//! that has many drops them once it has been read, and is read again by whoever needs them.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tideline_model::{Result, Snapshot};

use super::{Rows, Segment};
use crate::Settings;

/// What stays in memory of a file's patches, however many they are.
pub(crate) struct Shelf {
    /// The numbers of the first and the last of them.
    pub first: Snapshot,
    pub last: Snapshot,
    /// About how much memory they take when they are read.
    pub bytes: u64,
    /// No purge up to this number has a patch here to erase.
    erased_through: AtomicU64,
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
        let shelf = Shelf { first, last, bytes: bytes as u64, erased_through: AtomicU64::new(0) };
        let rows = std::mem::take(&mut self.rows).without_patches(last);
        let rest = Self::new(rows, self.vectors, self.records, self.bytes, self.file);
        Self { shelf: Some(shelf), resident: self.resident, ..rest }
    }

    /// Reads the rows of a segment with a shelf again, all of them and with the ordinals that they have in the
    /// file. It reads the map, because a merge may have deleted the file since.
    pub fn unshelved(&self) -> Result<Self> {
        let file = self.file.clone().expect("only a file has a shelf");
        let rows = file.rows_from_map().map_err(|error| self.with_location(error))?;
        Ok(Self::new(rows, self.vectors.clone(), self.records.clone(), self.bytes, Some(file)))
    }

    /// Like [`Self::unshelved`], but only if one of these purges may erase a shelved patch.
    pub fn unshelved_for(&self, purges: &[(&str, Snapshot)]) -> Result<Option<Self>> {
        self.may_shelve_any_of(purges).then(|| self.unshelved()).transpose()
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
    /// The rows without their patches, which changes no other ordinal. Of the hash chains that only those
    /// needed, it keeps the one after the `last` patch.
    fn without_patches(mut self, last: Snapshot) -> Self {
        self.truncate(self.patch_ordinals().start);
        self.patches = Default::default();
        let mut numbers = self.numbers.clone();
        numbers.sort_unstable();
        self.chains.retain(|link| link.0 == last || numbers.binary_search(&link.0).is_ok());
        self.shrunk()
    }
}
