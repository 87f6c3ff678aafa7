//! Estimates how much disk and memory indexing or rewriting will take, so that the caller can
//! reserve it first.

use std::sync::Arc;

use itertools::Itertools;
use tideline_model::analyzer::memory_for_marks;
use tideline_model::{Change, Document, Schema, Value};

use crate::segment::Segment;
use crate::segment::patched::logged_bytes;
use crate::text_cost::memory_for_tokens;

/// The memory for one change's id, digest and entries in the rows, while those are sorted and
/// built.
const BYTES_PER_CHANGE: usize = 400;
/// Content is in memory several times over: as it was decoded, as it is stored, and in the postings
/// or codes while those grow.
const COPIES_OF_CONTENT: usize = 4;

/// The memory for one attribute of one document besides its content: its entries in the document and in
/// the column, and for a `text` attribute its share of the lengths.
const BYTES_PER_ATTRIBUTE: usize = 128;
const COPIES_OF_AN_ID: usize = 2;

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
    let code_bytes = |document: &Document| document.vectors().count() * row_bytes;
    let document_bytes = |it: &Document| {
        COPIES_OF_CONTENT * it.total_bytes() + BYTES_PER_ATTRIBUTE * it.attributes.len() + code_bytes(it)
    };
    let change_bytes = |change: &Change| match change {
        Change::Upsert(document) => document_bytes(document) + memory_for_its_marks(document),
        _ => COPIES_OF_AN_ID * change.id().as_str().len(),
    };
    let content_bytes =
        changes.iter().map(change_bytes).sum::<usize>() + COPIES_OF_CONTENT * edit_bytes(changes);
    let operations = changes.iter().filter_map(Change::patch).flat_map(|patch| patch.edit.operations());
    let patched_bytes: usize = operations.map(|(_, operation)| logged_bytes(operation)).sum();
    let token_bytes = memory_for_tokens(changes, schema.token_rule, COPIES_OF_CONTENT);
    (content_bytes + token_bytes + patched_bytes + BYTES_PER_CHANGE * changes.len()) as u64
}

fn memory_for_its_marks(document: &Document) -> usize {
    let in_value = |value: &Value| if let Value::Text(text) = value { memory_for_marks(text) } else { 0 };
    document.attributes.values().map(in_value).fold(memory_for_marks(&document.text), usize::max)
}

/// The size of the patches' edits. One that consecutive patches share counts once.
fn edit_bytes(changes: &[Change]) -> usize {
    let edits = changes.iter().filter_map(Change::patch).map(|patch| &patch.edit);
    edits.dedup_by(|a, b| Arc::ptr_eq(a, b)).map(|edit| edit.bytes()).sum()
}
