//! Tells which of a document's passages may be its best, so that only their full vectors are read.
//!
//! The caller gives a score that the document's best passage reaches. A passage is left out only if its upper bound, and so
//! its score, is below that. So the best one is never left out, and the largest score of those that stay is the document's.

use tideline_kernels::Isa;

use crate::block::passages::Entries;
use crate::{BLOCK_ROWS, Codes, RotatedQueries};

/// The passages of some documents that their codes can't rule out.
#[derive(Default)]
pub struct Contenders {
    /// Where each document's passages begin in `contends`. Without these, all passages contend.
    starts: Vec<usize>,
    contends: Vec<bool>,
}

impl Contenders {
    /// Each of the `documents` comes with a score that it reaches. They are quickest in ascending order.
    pub fn find(
        codes: &Codes,
        isa: Isa,
        query: &[f32],
        rotated: &RotatedQueries,
        documents: impl Iterator<Item = (u32, f32)>,
    ) -> Self {
        // Without a basis, coding the query for a block would cost more than the few reads that it saves there.
        if !codes.has_passages() || codes.basis().is_none() {
            return Self::default();
        }
        let (mut starts, mut entries) = (Vec::new(), Vec::new());
        for (document, reached) in documents {
            starts.push(entries.len());
            entries.extend(codes.entries_of(document..document + 1).map(|entry| (entry, reached)));
        }
        starts.push(entries.len());
        let (mut contends, mut first) = (vec![false; entries.len()], 0);
        for some in entries.chunk_by_mut(|a, b| a.0 / BLOCK_ROWS == b.0 / BLOCK_ROWS) {
            let block = codes.block_of_entries(some[0].0 / BLOCK_ROWS);
            some.iter_mut().for_each(|(entry, _)| *entry %= BLOCK_ROWS);
            block.bound_each(&block.code_query(isa, query, rotated), some, |place, [_, upper]| {
                contends[first + place] = upper >= some[place].1;
            });
            first += some.len();
        }
        // Only forged codes can rule out all of a document's passages. Its score must still be one of theirs.
        for ends in starts.windows(2) {
            let own = &mut contends[ends[0]..ends[1]];
            if !own.contains(&true) {
                own.fill(true);
            }
        }
        Self { starts, contends }
    }

    /// For a document by its place among those that were given, and one of its passages.
    #[inline]
    pub fn contains(&self, place: usize, passage: usize) -> bool {
        self.starts.get(place).is_none_or(|start| self.contends[start + passage])
    }
}
