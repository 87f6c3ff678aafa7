//! What searches have worked out about a segment's long lists, and keep for the next search.
//!
//! Each such list has the bounds of its blocks. A common term also has the documents that hold it, as a bitset,
//! since decoding its list would be nearly all the work of an AND. Both are made when a search first needs them.

use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::HashMap;

use crate::DocSet;
use crate::block_bounds::BlockBounds;
use crate::dictionary::TermEntry;

/// A term is common if at least one document in this many holds it. Its bitset then takes at most
/// this many bits for each of its postings.
const DOCUMENTS_PER_COMMON_POSTING: usize = 16;

/// Both maps are keyed by the offset of a term's list.
#[derive(Default)]
pub(crate) struct CommonTerms {
    holders: HashMap<usize, OnceLock<DocSet>>,
    bounds: HashMap<usize, OnceLock<BlockBounds>>,
    /// The memory of what has been made so far.
    bytes: AtomicUsize,
}

impl CommonTerms {
    pub fn among(entries: &[TermEntry], documents: u32) -> Self {
        let common = entries.iter().filter(|entry| is_common(entry, documents));
        Self {
            holders: common.map(|entry| (entry.list.start, OnceLock::new())).collect(),
            bounds: entries.iter().map(|entry| (entry.list.start, OnceLock::new())).collect(),
            bytes: AtomicUsize::new(0),
        }
    }

    /// The place for a term's bitset, or `None` if the term is not common among so many `documents`.
    pub fn slot(&self, entry: &TermEntry, documents: u32) -> Option<&OnceLock<DocSet>> {
        is_common(entry, documents).then(|| self.holders.get(&entry.list.start)).flatten()
    }

    /// The bounds of a term's blocks, or `None` if its list is not long.
    pub fn bounds(&self, entry: &TermEntry, make: impl FnOnce() -> BlockBounds) -> Option<&BlockBounds> {
        Some(self.bounds.get(&entry.list.start)?.get_or_init(|| {
            let bounds = make();
            self.bytes.fetch_add(bounds.heap_bytes(), Relaxed);
            bounds
        }))
    }

    pub fn bytes(&self) -> usize {
        let bitsets = self.holders.values().filter_map(OnceLock::get);
        self.bytes.load(Relaxed) + bitsets.map(|holders| holders.bounds().len() / 8).sum::<usize>()
    }
}

fn is_common(entry: &TermEntry, documents: u32) -> bool {
    entry.postings * DOCUMENTS_PER_COMMON_POSTING >= documents as usize
}
