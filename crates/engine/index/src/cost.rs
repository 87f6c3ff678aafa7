//! Estimates how much disk and memory indexing or rewriting will take, so that the caller can
//! reserve it first.

use std::sync::Arc;

use tideline_model::{Change, Document, Schema};

use crate::segment::Segment;
use crate::segment::patched::logged_bytes;

/// The memory for one change's id, digest and entries in the rows, while those are sorted and
/// built.
const BYTES_PER_CHANGE: usize = 400;
/// Content is in memory several times over: as it was decoded, as it is stored, and in the postings
/// or codes while those grow.
const COPIES_OF_CONTENT: usize = 4;

/// The disk and memory that a merge or an erasure needs while it runs, on top of the segments that
/// it will replace.
#[derive(Clone, Copy, Debug, Default)]
pub struct RewriteCost {
    pub disk_bytes: u64,
    pub memory_bytes: u64,
}

impl RewriteCost {
    pub(crate) fn to_rewrite<'a>(inputs: impl IntoIterator<Item = &'a Arc<Segment>>) -> Self {
        let mut cost = Self::default();
        for input in inputs {
            cost.disk_bytes += input.bytes;
            cost.memory_bytes += input.memory_to_rewrite();
        }
        cost
    }
}

/// About the most memory that [`prepare`](crate::prepare) holds at any time, including the changes
/// themselves.
pub fn memory_to_prepare(schema: &Schema, changes: &[Change]) -> u64 {
    // A vector's codes take a byte for each dimension, and are copied once.
    let row_bytes = 2 * schema.dimensions.unwrap_or(0) as usize;
    let code_bytes = |document: &Document| if document.vector.is_some() { row_bytes } else { 0 };
    let documents = changes.iter().filter_map(Change::document);
    let content_bytes: usize =
        documents.map(|it| COPIES_OF_CONTENT * it.content_bytes() + code_bytes(it)).sum();
    let operations = changes.iter().filter_map(Change::patch).flat_map(|patch| patch.edit.operations());
    let patched_bytes: usize = operations.map(|(_, operation)| logged_bytes(operation)).sum();
    (content_bytes + patched_bytes + BYTES_PER_CHANGE * changes.len()) as u64
}
