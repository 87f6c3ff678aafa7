//! Leaves the commands of an oversized journal in its file.
//!
//! Earlier programs compacted the log only by its number of entries, so a start may find one that doesn't fit
//! in memory. It is then mapped, and each command is decoded only when it is wanted, until the first snapshot
//! replaces them all. That can't be left to the log's reader, since openraft reads all that it will apply at once.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use openraft::EntryPayload;
use tideline_codec::DecodeError;
use tideline_runtime::Disk;
use tideline_state::Command;

use super::{Image, JournalRecord};
use crate::types::{Entry, MappedCommand, Proposal};

const READ_BYTES: usize = 256 << 10;

/// A command that stays in the mapped journal.
#[derive(Debug)]
struct InJournal {
    /// The [`JournalRecord`] of its entry.
    record: Bytes,
    checksum: u32,
    rough_bytes: usize,
}

impl MappedCommand for InJournal {
    /// It panics if the file has been damaged since the start. The next start then finds the damage.
    fn decode(&self) -> Arc<Command> {
        let copy = self.record.to_vec();
        assert!(crc32fast::hash(&copy) == self.checksum, "the log's journal was damaged while it was in use");
        match tideline_codec::decode(&copy) {
            Ok(JournalRecord::Entry(Entry { payload: EntryPayload::Normal(it), .. })) => it.command(),
            _ => unreachable!("the same bytes have been decoded as a command before"),
        }
    }

    fn rough_bytes(&self) -> usize {
        self.rough_bytes
    }
}

/// Like [`Image::load`], but the commands stay in the mapped `journal`.
pub(super) fn load(journal: &Bytes, snapshot: Option<Bytes>) -> Result<(Image, bool), DecodeError> {
    Image::load_with(journal, snapshot, |record, encoded| leave_in_file(record, journal.slice_ref(encoded)))
}

/// Like [`load`], but takes the journal alone, whether or not it fits a snapshot.
pub(super) fn load_entries(journal: &Bytes) -> Result<Image, DecodeError> {
    let mut image = Image::default();
    image.replay(journal, |record, encoded| leave_in_file(record, journal.slice_ref(encoded)))?;
    Ok(image)
}

pub(super) fn is_in_file(record: &JournalRecord) -> bool {
    matches!(record, JournalRecord::Entry(Entry { payload: EntryPayload::Normal(Proposal::Mapped(_)), .. }))
}

/// Replaces the record's command, if it has one, by the `encoded` record in the map.
fn leave_in_file(record: &mut JournalRecord, encoded: Bytes) {
    if let JournalRecord::Entry(Entry { payload: EntryPayload::Normal(proposal), .. }) = record {
        let (checksum, rough_bytes) = (crc32fast::hash(&encoded), proposal.rough_bytes());
        *proposal = Proposal::Mapped(Arc::new(InJournal { record: encoded, checksum, rough_bytes }));
    }
}

/// Maps the file if it has more than `most_bytes`. All of it is read first, so that a bad sector gives an error
/// and not a signal.
pub(super) fn map_if_larger(disk: &dyn Disk, path: &str, most_bytes: u64) -> io::Result<Option<Bytes>> {
    let Some(length) = disk.length(path).ok().filter(|&length| length > most_bytes) else { return Ok(None) };
    for offset in (0..length).step_by(READ_BYTES) {
        disk.read_at(path, offset, READ_BYTES)?;
    }
    disk.map(path).map(Some)
}
