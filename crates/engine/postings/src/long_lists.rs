//! What a segment in a file keeps in memory for each of its long lists.
//!
//! The longest have a checked copy. Each has the bounds of its blocks. A *common* term also has the documents that hold
//! it, as a bitset, since decoding its list would be nearly all the work of an AND. Bounds and bitsets are made when a
//! search first needs them.

use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use foldhash::HashMap;
use tideline_kernels::prefetch_whole;

use crate::DocSet;
use crate::block_bounds::BlockBounds;
use crate::dictionary::TermEntry;

/// A list of at least this size is *long*.
const LONG_LIST_BYTES: usize = 4096;
/// A long list is copied to the heap if it has a byte for so many of the segment's documents, or else has the
/// size below. Any other list stays in the file, because copying and verifying it on each use costs little beside
/// searching a segment of that size. Most of the bytes of all lists are in those.
const DOCUMENTS_PER_RESIDENT_BYTE: usize = 16;
const ALWAYS_RESIDENT_BYTES: usize = 24 << 10;
/// A term is common if at least one document in this many holds it. Its bitset then takes at most
/// this many bits for each of its postings.
const DOCUMENTS_PER_COMMON_POSTING: usize = 16;

pub(crate) struct LongLists {
    documents: u32,
    /// No shorter list has a copy.
    resident_bytes: usize,
    /// By the offset of a term's list, its place among `lists`.
    places: HashMap<usize, u32>,
    lists: Box<[LongList]>,
    /// The copies, end to end.
    pub copies: Bytes,
    /// The memory of what searches have made so far.
    made_bytes: AtomicUsize,
}

/// It fills one cache line.
#[derive(Default)]
#[repr(align(64))]
struct LongList {
    copy_start: usize,
    bounds: OnceLock<BlockBounds>,
    holders: OnceLock<Box<DocSet>>,
}

/// Names a long list within its segment.
#[derive(Clone, Copy)]
pub(crate) struct LongPlace(u32);

impl Default for LongLists {
    fn default() -> Self {
        let (documents, places, lists, copies, made_bytes) = Default::default();
        Self { documents, resident_bytes: usize::MAX, places, lists, copies, made_bytes }
    }
}

impl LongLists {
    /// Also returns the terms whose lists the caller must put into [`Self::copies`].
    pub fn among(all: impl Iterator<Item = TermEntry>, documents: u32) -> (Self, Vec<TermEntry>) {
        let mut long = Vec::from_iter(all.filter(|entry| entry.list.len() >= LONG_LIST_BYTES));
        let share = documents as usize / DOCUMENTS_PER_RESIDENT_BYTE;
        let resident_bytes = share.clamp(LONG_LIST_BYTES, ALWAYS_RESIDENT_BYTES);
        let lists = long.iter().scan(0, |end, entry| {
            let copy_start = *end;
            *end += if entry.list.len() >= resident_bytes { entry.list.len() } else { 0 };
            Some(LongList { copy_start, ..LongList::default() })
        });
        let (lists, places) = (lists.collect(), long.iter().map(|entry| entry.list.start).zip(0..).collect());
        long.retain(|entry| entry.list.len() >= resident_bytes);
        (Self { documents, resident_bytes, places, lists, ..Self::default() }, long)
    }

    /// `None` if the list is not long. Otherwise this starts to fetch what is kept for it.
    #[inline]
    pub fn place_of(&self, entry: &TermEntry) -> Option<LongPlace> {
        let &place = (entry.list.len() >= LONG_LIST_BYTES).then(|| self.places.get(&entry.list.start))??;
        prefetch_whole(&self.lists[place as usize]);
        Some(LongPlace(place))
    }

    #[inline]
    pub fn has_copy_of(&self, entry: &TermEntry) -> bool {
        entry.list.len() >= self.resident_bytes
    }

    /// The bytes from the copy of a list on, which must have one.
    #[inline]
    pub fn copy(&self, LongPlace(place): LongPlace) -> &[u8] {
        &self.copies[self.lists[place as usize].copy_start..]
    }

    #[inline]
    pub fn bounds(&self, LongPlace(place): LongPlace, make: impl FnOnce() -> BlockBounds) -> &BlockBounds {
        self.lists[place as usize].bounds.get_or_init(|| {
            let bounds = make();
            self.made_bytes.fetch_add(bounds.heap_bytes(), Relaxed);
            bounds
        })
    }

    /// The documents that hold a term, or `None` if it is not common.
    pub fn holders<E>(
        &self,
        entry: &TermEntry,
        make: impl FnOnce() -> Result<DocSet, E>,
    ) -> Result<Option<&DocSet>, E> {
        let is_common = entry.postings * DOCUMENTS_PER_COMMON_POSTING >= self.documents as usize;
        let Some(LongPlace(place)) = is_common.then(|| self.place_of(entry)).flatten() else {
            return Ok(None);
        };
        let kept = &self.lists[place as usize].holders;
        if kept.get().is_none() && kept.set(make()?.into()).is_ok() {
            self.made_bytes.fetch_add(self.documents as usize / 8, Relaxed);
        }
        Ok(kept.get().map(|holders| &**holders))
    }

    pub fn heap_bytes(&self) -> usize {
        self.copies.len() + self.made_bytes.load(Relaxed)
    }
}
