//! Reads one document's patches from the rows of the segments that hold them. Those are in the order of their ids, so
//! it takes time by that document's patches alone.

use std::cmp::Reverse;
use std::sync::Arc;

use foldhash::HashMap;
use tideline_model::{Digest, Edit, Operation, Result, Snapshot};

use super::PatchLog;
use crate::segment::rows::RowReader;
use crate::segment::{HashedId, Kind, Segment};

/// The effort of looking an id up in one file, and of reading one of its patches, in the units of
/// [`Pacer::spend`](tideline_postings::Pacer::spend).
const LOOK_UP_EFFORT: usize = 1000;
const PATCH_EFFORT: usize = 50;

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
    holders: Vec<(&'a Segment, RowReader<'a>)>,
}

impl<'a> PatchReader<'a> {
    pub fn new(shard: &'a [Arc<Segment>], segment: &'a Segment, snapshot: Snapshot) -> Self {
        let may_hold =
            |it: &&Arc<Segment>| it.rows.count(Kind::Patch) > 0 && it.rows.first_number <= snapshot;
        let mut holders = Vec::from_iter(shard.iter().filter(may_hold).map(|it| (&**it, it.row_reader())));
        holders.sort_by_key(|(holder, _)| Reverse(holder.rows.last_number));
        Self { versions: segment.row_reader(), snapshot, holders }
    }

    /// A log with all of one document's patches, and no others.
    pub fn log_of(&mut self, ordinal: u32) -> Result<PatchLog> {
        let (patches, _) = self.read(ordinal, |_| false)?;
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
        let (patches, effort) =
            self.read(ordinal, |edit| operation_in(edit, name).is_some_and(|it| it.is_absolute()))?;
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

    /// The document's patches from the last that `replaces_earlier` on, oldest first, and the effort of reading them.
    fn read(&mut self, ordinal: u32, replaces_earlier: impl Fn(&Edit) -> bool) -> Result<(Patches, usize)> {
        let (mut after, mut patches, mut effort) = (self.versions.number(ordinal)?, Vec::new(), 0);
        let id = HashedId::new(self.versions.id(ordinal)?);
        for (holder, reader) in &mut self.holders {
            if holder.rows.last_number <= after {
                break;
            }
            let mut found = Vec::new();
            reader.find(Kind::Patch, id, |number, row| found.push((number, row)))?;
            effort += LOOK_UP_EFFORT + PATCH_EFFORT * found.len();
            for (number, row) in found.into_iter().rev().filter(|it| it.0 <= self.snapshot) {
                if number <= after {
                    break;
                }
                let (edit, _) = reader.patch(row)?;
                if replaces_earlier(&edit) {
                    after = Snapshot(number.0 - 1);
                }
                patches.push((number, edit));
            }
        }
        patches.retain(|patch| patch.0 > after);
        patches.sort_unstable_by_key(|patch| patch.0);
        Ok((patches, effort))
    }
}

type Patches = Vec<(Snapshot, Arc<Edit>)>;

fn operation_in<'e>(edit: &'e Edit, name: &str) -> Option<&'e Arc<Operation>> {
    edit.operations().find(|it| it.0 == name).map(|it| it.1)
}
