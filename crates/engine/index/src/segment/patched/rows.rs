//! Reads one document's patches from the rows of the segments that hold them. Those are in the order of their ids, so
//! it takes time by that document's patches alone.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use tideline_model::{Digest, Edit, ErrorCode, Operation, Result, Snapshot, Value};

use super::NO_ATTRIBUTE;
use crate::segment::rows::RowReader;
use crate::segment::{HashedId, Kind, Segment};

/// The effort of looking an id up in one file, and of reading one of its patches, in the units of
/// [`Pacer::spend`](tideline_postings::Pacer::spend).
const LOOK_UP_EFFORT: usize = 1000;
const PATCH_EFFORT: usize = 50;
/// A reader keeps the edits that it has decoded, so it is replaced once they are larger than this.
const MAX_DECODED_BYTES: usize = 256 << 10;

/// One attribute's operations that have been read, by the digests of their edits. Many documents may share a large one.
#[derive(Default)]
pub(super) struct SharedOperations {
    by_edit: HashMap<Digest, Arc<Operation>>,
    pub heap_bytes: usize,
}

/// Reads the patches up to a snapshot, for documents of one segment that no write up to then has removed.
pub(super) struct PatchReader<'a> {
    versions: RowReader<'a>,
    snapshot: Snapshot,
    /// The segments that may hold such patches, with the newest first.
    holders: Vec<Holder<'a>>,
    /// If so, no edit is needed twice, and none is kept.
    is_for_one_document: bool,
}

impl<'a> PatchReader<'a> {
    pub fn new(shard: &'a [Arc<Segment>], segment: &'a Segment, snapshot: Snapshot) -> Self {
        let may_hold =
            |it: &&Arc<Segment>| it.rows.count(Kind::Patch) > 0 && it.rows.first_number <= snapshot;
        let mut holders = Vec::from_iter(shard.iter().filter(may_hold).map(|it| Holder::new(it)));
        holders.sort_by_key(|holder| Reverse(holder.segment.rows.last_number));
        Self { versions: segment.row_reader(), snapshot, holders, is_for_one_document: false }
    }

    /// Finds the patches that decide these attributes of a document, and keeps none of their content.
    pub fn find(mut self, ordinal: u32, names: &[&str]) -> Result<PatchRows<'a>> {
        let (mut rows, mut named) = (Vec::new(), vec![false; names.len()]);
        self.is_for_one_document = true;
        let (replaced, _) = self.walk(ordinal, names, |row, edit| {
            names
                .iter()
                .zip(&mut named)
                .for_each(|(name, is_named)| *is_named |= effect_on(edit, name).is_some());
            rows.push(row);
            Ok(())
        })?;
        rows.retain(|row| replaced.iter().any(|&it| it < row.number));
        rows.sort_unstable_by_key(|row| row.number);
        let names = names.iter().zip(named).filter(|&(&name, is_named)| is_named && name != NO_ATTRIBUTE);
        Ok(PatchRows { rows, names: names.map(|(&name, _)| name.to_owned()).collect() })
    }

    /// Adds the operations that decide the document's value of an attribute, oldest first. Returns the effort.
    /// `reserve` is told the size of `shared` whenever that grows.
    pub fn operations_on(
        &mut self,
        (ordinal, name): (u32, &str),
        shared: &mut SharedOperations,
        reserve: &mut dyn FnMut(usize) -> Result<()>,
        operations: &mut Vec<Arc<Operation>>,
    ) -> Result<usize> {
        let mut found = Vec::new();
        let walked = self.walk(ordinal, &[name], |row, edit| {
            let Some(operation) = operation_in(edit, name) else { return Ok(()) };
            let first_copy = || {
                shared.heap_bytes += size_of::<Digest>() + operation.bytes();
                operation.clone()
            };
            found.push((row.number, shared.by_edit.entry(edit.digest()).or_insert_with(first_copy).clone()));
            reserve(shared.heap_bytes)
        });
        if walked.as_ref().is_err_and(|error| error.code == ErrorCode::Overloaded) {
            // Only the whole need shows whether another try could succeed.
            reserve(shared.heap_bytes + self.bytes_missing_from(shared, ordinal, name)?)?;
        }
        let (replaced, effort) = walked?;
        found.sort_unstable_by_key(|it| it.0);
        operations.extend(found.into_iter().filter(|it| replaced[0] < it.0).map(|it| it.1));
        Ok(effort)
    }

    /// The size of the document's operations on an attribute that `shared` lacks. It keeps none of them.
    fn bytes_missing_from(&mut self, shared: &SharedOperations, ordinal: u32, name: &str) -> Result<usize> {
        let mut bytes = 0;
        self.is_for_one_document = true;
        self.walk(ordinal, &[name], |_, edit| {
            if !shared.by_edit.contains_key(&edit.digest()) {
                bytes += operation_in(edit, name).map_or(0, |operation| operation.bytes());
            }
            Ok(())
        })?;
        Ok(bytes)
    }

    /// Visits at least those of the document's patches that decide these attributes, in no particular order. Returns
    /// the last write that doesn't matter for each name, and the effort.
    fn walk(
        &mut self,
        ordinal: u32,
        names: &[&str],
        mut visit: impl FnMut(PatchRow<'a>, &Edit) -> Result<()>,
    ) -> Result<(Vec<Snapshot>, usize)> {
        let mut replaced = vec![self.versions.number(ordinal)?; names.len()];
        let (id, mut effort) = (HashedId::new(self.versions.id(ordinal)?), 0);
        for holder in &mut self.holders {
            if replaced.iter().all(|&it| holder.segment.rows.last_number <= it) {
                break;
            }
            let mut found = Vec::new();
            holder.reader.find(Kind::Patch, id, |number, row| found.push((number, row)))?;
            effort += LOOK_UP_EFFORT + PATCH_EFFORT * found.len();
            for (number, row) in found.into_iter().rev().filter(|it| it.0 <= self.snapshot) {
                if replaced.iter().all(|&it| number <= it) {
                    break;
                }
                let (edit, mut matters) = (holder.edit(row, &mut effort)?, false);
                for (name, replaced) in names.iter().zip(&mut replaced).filter(|it| *it.1 < number) {
                    let Some(is_absolute) = effect_on(&edit, name) else { continue };
                    matters = true;
                    *replaced = if is_absolute { Snapshot(number.0 - 1) } else { *replaced };
                }
                if matters {
                    visit(PatchRow { number, segment: holder.segment, row }, &edit)?;
                }
            }
            if self.is_for_one_document {
                *holder = Holder::new(holder.segment);
            }
        }
        Ok((replaced, effort))
    }
}

/// Where a patch is stored.
struct PatchRow<'a> {
    number: Snapshot,
    segment: &'a Segment,
    row: u32,
}

/// The patches that decide one document's attributes, oldest first.
pub(crate) struct PatchRows<'a> {
    rows: Vec<PatchRow<'a>>,
    /// The attributes that they name.
    pub(super) names: Vec<String>,
}

impl PatchRows<'_> {
    pub(super) fn last_number(&self) -> Option<Snapshot> {
        self.rows.last().map(|row| row.number)
    }

    /// Applies them in batches. An amendment takes a pass over its list, so a batch is as large as the attributes are.
    pub(super) fn apply(&self, attributes: &mut BTreeMap<String, Value>) -> Result<()> {
        let mut rows = self.rows.iter().peekable();
        while rows.peek().is_some() {
            let most_bytes = MAX_DECODED_BYTES.max(attributes.values().map(Value::bytes).sum());
            let (mut edits, mut bytes) = (Vec::new(), 0);
            while let Some(PatchRow { segment, row, .. }) = rows.next_if(|_| bytes < most_bytes) {
                let (edit, _) = segment.row_reader().patch(*row)?;
                bytes += size_of::<Edit>() + edit.bytes();
                edits.push(edit);
            }
            for name in &self.names {
                let operations = edits.iter().filter_map(|edit| operation_in(edit, name)).map(Arc::as_ref);
                let value = Operation::apply_all(attributes.remove(name), operations);
                attributes.extend(value.map(|value| (name.clone(), value)));
            }
        }
        Ok(())
    }
}

/// A segment that holds patches, and a reader of them.
struct Holder<'a> {
    segment: &'a Segment,
    reader: RowReader<'a>,
    /// The places of the edits that the reader has decoded and keeps, and their stored size.
    decoded: HashSet<u32>,
    decoded_bytes: usize,
}

impl<'a> Holder<'a> {
    fn new(segment: &'a Segment) -> Self {
        Self { segment, reader: segment.row_reader(), decoded: HashSet::default(), decoded_bytes: 0 }
    }

    fn edit(&mut self, row: u32, effort: &mut usize) -> Result<Arc<Edit>> {
        let (place, bytes) = self.reader.stored_edit(row)?;
        if !self.decoded.contains(&place) {
            if self.decoded_bytes > MAX_DECODED_BYTES {
                *self = Self::new(self.segment);
            }
            self.decoded.insert(place);
            self.decoded_bytes += bytes;
            *effort += bytes;
        }
        Ok(self.reader.patch(row)?.0)
    }
}

/// Whether the edit's operation on an attribute is absolute, if it has one.
fn effect_on(edit: &Edit, name: &str) -> Option<bool> {
    let is_empty = || name == NO_ATTRIBUTE && edit.operations().next().is_none();
    operation_in(edit, name).map(|it| it.is_absolute()).or_else(|| is_empty().then_some(true))
}

fn operation_in<'e>(edit: &'e Edit, name: &str) -> Option<&'e Arc<Operation>> {
    edit.operations().find(|it| it.0 == name).map(|it| it.1)
}
