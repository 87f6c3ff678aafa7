//! Remembers which of a segment's documents recent filters have passed. The rounds of one search and its later pages
//! then evaluate a filter once. See `journal/remembered-matches.md`.
//!
//! An entry is found by all that decides it, so none ever goes stale. That includes the filter of the asker's key.
//! It holds a digest and ordinals, and no word or value. A purge clears all entries, and they end with their segment.

use std::ops::Range;
use std::sync::Arc;

use tideline_model::{Digest, Recent, Snapshot};
use tideline_postings::DocSet;

use super::census::Census;

/// A segment's entries may take this much, and this much more for each of its documents.
const LEAST_BYTES: usize = 8 << 10;
const BYTES_PER_DOCUMENT: usize = 4;

pub(crate) type RecentMatches = Recent<Key, Found>;

#[derive(PartialEq, Eq, Hash)]
pub(crate) struct Key {
    pub question: Digest,
    pub snapshot: Snapshot,
    /// The view's scope is a run of ordinals.
    pub run: Range<u32>,
    /// Within one run and snapshot, only purges change the visible documents, and they only take some away.
    pub visible: u32,
}

#[derive(Clone)]
pub(crate) enum Found {
    Passing(DocSet),
    /// They pass if the filter's matcher confirms them.
    Candidates(DocSet),
    /// The segment's share of the fingerprint of a `related`.
    Share(u64),
    /// It serves all snapshots of a scope, so its key has no snapshot and no count.
    Census(Arc<Census>),
}

pub(super) fn none_for(documents: u32) -> RecentMatches {
    Recent::new(LEAST_BYTES + BYTES_PER_DOCUMENT * documents as usize)
}
