//! Replays a prefix of an attribute's log for some documents, in steps.

use std::mem::take;
use std::sync::Arc;

use parking_lot::Mutex;
use tideline_model::{Operation, Result, Value};
use tideline_postings::DocSet;

use super::decisions::Decisions;
use super::log::Log;
use crate::segment::{Column, Segment};

/// The effort of one step of a fold, in the units of [`Pacer::spend`](tideline_postings::Pacer::spend).
pub(super) const STEP_EFFORT: usize = 200_000;
const DOCUMENT_EFFORT: usize = 100;
const VALUE_EFFORT: usize = 20;
/// The memory of a draft for each value that an operation names.
const NAMED_BYTES: usize = 12;

/// An attribute's values after some prefix of its patch log.
#[derive(Clone)]
pub(crate) struct PatchedColumns {
    /// The base column. `None` stands for the segment's own column, which has the values as they
    /// were upserted.
    pub fold: Option<Arc<Column>>,
    /// The documents whose values must be read from `overlay` instead of the fold.
    pub overlaid: DocSet,
    pub overlay: Arc<Column>,
}

/// The [`PatchedColumns`] after `seen` operations, while their overlay is being worked out.
pub(super) struct Draft {
    seen: usize,
    fold: Option<Arc<Column>>,
    overlaid: DocSet,
    /// The members of `overlaid` whose operations have yet to be replayed.
    left: std::vec::IntoIter<u32>,
    /// Where the next of them is among the log's settled entries, or earlier.
    from: usize,
    decisions: Decisions,
    /// How many values the replayed operations have named.
    pub named: usize,
    /// The documents whose lists were only amended. They keep their upserted keywords, except
    /// where a decision says otherwise.
    amended: Vec<u32>,
}

/// What the patched column of one attribute is built from.
pub(super) struct Source<'a> {
    pub segment: &'a Segment,
    pub name: &'a str,
    pub log: &'a Mutex<Log>,
}

impl Draft {
    /// `overlaid` are the documents whose values may differ from those in `fold`.
    pub fn new(seen: usize, fold: Option<Arc<Column>>, overlaid: DocSet) -> Self {
        let left = Vec::from_iter(overlaid.iter()).into_iter();
        let (decisions, amended) = Default::default();
        Self { seen, fold, overlaid, left, from: 0, decisions, named: 0, amended }
    }

    pub fn is_complete(&self) -> bool {
        self.left.len() == 0
    }

    /// About how much memory it takes, with the overlay that it will become.
    pub fn heap_bytes(&self) -> usize {
        size_of::<u32>() * self.left.len() + NAMED_BYTES * self.named
    }

    /// The length of the keys that the replayed operations have named.
    pub fn key_bytes(&self) -> usize {
        self.decisions.key_bytes
    }

    /// The first document that has yet to be replayed, or the highest number if there is none.
    pub fn next_document(&self) -> u32 {
        self.left.as_slice().first().copied().unwrap_or(u32::MAX)
    }

    pub fn into_columns(mut self, source: &Source) -> Result<PatchedColumns> {
        let overlay = Arc::new(self.take_overlay(&source.segment.column(source.name)?.unwrap_or_default()));
        Ok(PatchedColumns { fold: self.fold, overlaid: self.overlaid, overlay })
    }

    /// The values of the documents that have been replayed since the last call.
    pub fn take_overlay(&mut self, upserted: &Column) -> Column {
        let (decisions, amended, nothing) =
            (take(&mut self.decisions), take(&mut self.amended), Column::default());
        self.named = 0;
        decisions.applied_to(if amended.is_empty() { &nothing } else { upserted }, &amended)
    }

    /// Replays the operations of more documents, until that has taken `most_effort` or none is left. If the log's
    /// are wrong for a document, `read` must add the right ones, keep them alive, and return the effort that it took.
    pub fn advance(
        &mut self,
        source: &Source,
        most_effort: usize,
        mut read: impl FnMut(u32, &mut Vec<Arc<Operation>>) -> Result<Option<usize>>,
    ) -> Result<()> {
        let (mut effort, mut operations) = (0, Vec::new());
        while effort < most_effort
            && let Some(ordinal) = self.left.next()
        {
            operations.clear();
            match read(ordinal, &mut operations)? {
                Some(reading) => effort += reading,
                None => source.log.lock().operations_on(ordinal, self.seen, &mut self.from, &mut operations),
            }
            let mut stored = None;
            if operations.first().is_none_or(|first| !first.is_absolute()) {
                self.amended.push(ordinal);
                if source.may_fill_up(ordinal, &operations)? {
                    stored = source.segment.document(ordinal)?.attributes.remove(source.name);
                    effort += source.segment.record_bytes(ordinal)?;
                }
            }
            let list = if let Some(Value::Keywords(list)) = &stored { &list[..] } else { &[] };
            self.decisions.replay(ordinal, list, &operations);
            let named: usize = operations.iter().map(|operation| 1 + operation.values()).sum();
            effort += DOCUMENT_EFFORT + VALUE_EFFORT * (named + list.len());
            self.named += named;
        }
        Ok(())
    }
}

impl Source<'_> {
    /// Whether amending this document's list could reach the limit on its length. Only then do the
    /// list's length and duplicates matter, which a column doesn't record, so only then must the
    /// stored list be read. Each keyword takes at least a byte, so the record's size bounds the
    /// list's length.
    fn may_fill_up(&self, ordinal: u32, operations: &[Arc<Operation>]) -> Result<bool> {
        let named: usize = operations.iter().map(|operation| operation.values()).sum();
        Ok(self.segment.record_bytes(ordinal)? + named > Value::MAX_KEYWORDS)
    }
}
