//! A cache of the documents that hold each common term, as bitsets. Decoding the lists of such
//! terms would be nearly all the work of an AND, so each is decoded only the first time that a
//! search needs it.

use std::sync::OnceLock;

use foldhash::HashMap;

use crate::DocSet;
use crate::dictionary::TermEntry;

/// A term is common if at least one document in this many holds it. Its bitset then takes at most
/// this many bits for each of its postings.
const DOCUMENTS_PER_COMMON_POSTING: usize = 16;

/// The cached bitsets of the common terms, keyed by the offset of each term's list.
#[derive(Default)]
pub(crate) struct CommonTerms(HashMap<usize, OnceLock<DocSet>>);

impl CommonTerms {
    pub fn among(entries: &[TermEntry], documents: u32) -> Self {
        let common = entries.iter().filter(|entry| is_common(entry, documents));
        Self(common.map(|entry| (entry.list.start, OnceLock::new())).collect())
    }

    /// The place for a term's bitset, or `None` if the term is not common among so many `documents`.
    pub fn slot(&self, entry: &TermEntry, documents: u32) -> Option<&OnceLock<DocSet>> {
        is_common(entry, documents).then(|| self.0.get(&entry.list.start)).flatten()
    }

    pub fn bytes(&self) -> usize {
        self.0.values().filter_map(OnceLock::get).map(|holders| holders.bounds().len() / 8).sum()
    }
}

fn is_common(entry: &TermEntry, documents: u32) -> bool {
    entry.postings * DOCUMENTS_PER_COMMON_POSTING >= documents as usize
}
