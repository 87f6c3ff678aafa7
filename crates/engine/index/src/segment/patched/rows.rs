//! Reads one document's patches from the rows of the segments that hold them. Those are in the order of their ids, so
//! it takes time by that document's patches alone.

use std::cmp::Reverse;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use tideline_model::{Digest, Edit, Operation, Result, Snapshot};

use super::{NO_ATTRIBUTE, PatchLog};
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
}

impl<'a> PatchReader<'a> {
    pub fn new(shard: &'a [Arc<Segment>], segment: &'a Segment, snapshot: Snapshot) -> Self {
        let may_hold =
            |it: &&Arc<Segment>| it.rows.count(Kind::Patch) > 0 && it.rows.first_number <= snapshot;
        let mut holders = Vec::from_iter(shard.iter().filter(may_hold).map(|it| Holder::new(it)));
        holders.sort_by_key(|holder| Reverse(holder.segment.rows.last_number));
        Self { versions: segment.row_reader(), snapshot, holders }
    }

    /// A log that is right for one document, in whose attributes only these `names` have been patched.
    pub fn log_of(&mut self, ordinal: u32, names: &[&str]) -> Result<PatchLog> {
        let (patches, _) = self.read(ordinal, names)?;
        let log = PatchLog::default();
        log.extend(patches.iter().map(|(number, edit)| (*number, ordinal, &**edit)).collect());
        Ok(log)
    }

    /// Adds the operations that decide the document's value of an attribute, oldest first. Returns the effort.
    pub fn operations_on(
        &mut self,
        ordinal: u32,
        name: &str,
        shared: &mut SharedOperations,
        operations: &mut Vec<Arc<Operation>>,
    ) -> Result<usize> {
        let (patches, effort) = self.read(ordinal, &[name])?;
        for (_, edit) in &patches {
            let Some(operation) = operation_in(edit, name) else { continue };
            let first_copy = || {
                shared.heap_bytes += size_of::<Digest>() + operation.bytes();
                operation.clone()
            };
            operations.push(shared.by_edit.entry(edit.digest()).or_insert_with(first_copy).clone());
        }
        Ok(effort)
    }

    /// At least those of the document's patches that decide these attributes, oldest first, and the effort of reading
    /// them. It keeps few of the others in memory.
    fn read(&mut self, ordinal: u32, names: &[&str]) -> Result<(Patches, usize)> {
        // For each name, the last write that doesn't matter.
        let mut replaced = vec![self.versions.number(ordinal)?; names.len()];
        let id = HashedId::new(self.versions.id(ordinal)?);
        let (mut patches, mut effort) = (Vec::new(), 0);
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
                patches.extend(matters.then_some((number, edit)));
            }
        }
        patches.retain(|patch| replaced.iter().any(|&it| it < patch.0));
        patches.sort_unstable_by_key(|patch| patch.0);
        Ok((patches, effort))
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

type Patches = Vec<(Snapshot, Arc<Edit>)>;

fn operation_in<'e>(edit: &'e Edit, name: &str) -> Option<&'e Arc<Operation>> {
    edit.operations().find(|it| it.0 == name).map(|it| it.1)
}
