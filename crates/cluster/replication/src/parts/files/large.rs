//! Reads, receives and moves large parts without ever holding one in memory.
//!
//! Such a part is written to a draft, which holds just its record. Once that is whole and synced, it is renamed
//! and so becomes the next file of the log. A start deletes any draft that it finds.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use tideline_model::Digest;
use tideline_runtime::{Disk, File};
use tideline_state::ShardRef;
use tokio::time::Instant;

use super::kept::kept_path_of;
use super::records::{HEADER_BYTES, header_of};
use super::{Condition, Entry, FOLDER, PartFiles, Tail, path_of};
use crate::parts::{Lease, PartInFile};

/// Begins the name of each draft.
pub(super) const INCOMING: &str = "incoming-";

/// A part that is being written. Dropping it deletes the file.
pub(crate) struct PartDraft {
    disk: Arc<dyn Disk>,
    path: String,
    file: Box<dyn File>,
    shard: ShardRef,
    name: Digest,
    length: usize,
}

impl PartDraft {
    pub fn append(&mut self, piece: &[u8]) -> io::Result<()> {
        self.file.append(piece)
    }

    /// Returns `None` unless the draft holds the whole part, intact.
    pub fn open(&self) -> io::Result<Option<PartInFile>> {
        open_if_intact(&*self.disk, &self.path, (self.shard, self.name), HEADER_BYTES as u64, self.length)
    }
}

impl Drop for PartDraft {
    fn drop(&mut self) {
        if let Err(error) = self.disk.remove(&self.path) {
            tracing::warn!(self.path, %error, "can't remove the draft of a part before the next start");
        }
    }
}

impl PartFiles {
    /// Like [`Self::read`], but leaves the part in its file.
    pub fn open_part(&self, name: Digest) -> io::Result<Option<PartInFile>> {
        self.find(name, |path, entry| self.open_from(path, name, entry))
    }

    /// Some bytes of a part, for a peer that will check them all. The part is verified here only for its first
    /// piece, which tells the peer whether to go on with this node.
    pub fn read_piece(&self, name: Digest, offset: u64, length: usize) -> io::Result<Option<Bytes>> {
        if offset == 0 && self.open_part(name)?.is_none() {
            return Ok(None);
        }
        let catalog = self.catalog.lock();
        let own = catalog.entries.get(&name).filter(|it| it.condition != Condition::Damaged);
        let kept = || catalog.kept.get(&name).map(|&it| (kept_path_of(it.file), it));
        let Some((path, entry)) = own.map(|&it| (path_of(it.file), it)).or_else(kept) else {
            return Ok(None);
        };
        drop(catalog);
        let offset = offset.min(entry.length as u64);
        self.disk.read_at(&path, entry.offset + offset, length.min(entry.length - offset as usize)).map(Some)
    }

    /// `number` tells the draft apart from all others.
    pub fn begin_draft(
        &self,
        shard: ShardRef,
        name: Digest,
        length: usize,
        number: u64,
    ) -> io::Result<PartDraft> {
        let path = format!("{FOLDER}/{INCOMING}{number}");
        let file = self.disk.create(&path)?;
        let mut draft = PartDraft { disk: self.disk.clone(), path, file, shard, name, length };
        draft.append(&header_of(shard, name, length)).map(|()| draft)
    }

    /// Stores a part whose draft has been found intact.
    pub fn adopt(&self, mut draft: PartDraft, lease: Lease) -> io::Result<()> {
        draft.file.sync()?;
        self.adopt_synced(&mut self.tail.lock(), draft, lease)
    }

    /// Copies a part to the end of the log, unless it is damaged.
    pub(super) fn move_large(&self, tail: &mut Tail, name: Digest, entry: Entry) -> io::Result<()> {
        let opened = self.open_from(&path_of(entry.file), name, entry);
        let Some(part) = self.noting_damage(name, entry, opened)? else { return Ok(()) };
        let mut draft = self.begin_draft(entry.shard, name, entry.length, 0)?;
        let copied = part.read_checked(|input| {
            while let piece @ [_, ..] = input.fill_buf()? {
                let length = draft.append(piece).map(|()| piece.len())?;
                input.consume(length);
            }
            draft.file.sync()
        });
        copied?.ok_or(io::ErrorKind::InvalidData)??;
        self.adopt_synced(tail, draft, entry.lease)
    }

    fn adopt_synced(&self, tail: &mut Tail, draft: PartDraft, lease: Lease) -> io::Result<()> {
        *tail = Tail { number: tail.number + 1, file: None, length: (HEADER_BYTES + draft.length) as u64 };
        self.catalog.lock().file_lengths.insert(tail.number, tail.length);
        self.catalog.lock().file_shards.insert(tail.number, [draft.shard].into());
        self.disk.rename(&draft.path, &path_of(tail.number))?;
        self.disk.sync_folder(FOLDER)?;
        let mut catalog = self.catalog.lock();
        let entry = Entry {
            shard: draft.shard,
            file: tail.number,
            offset: HEADER_BYTES as u64,
            length: draft.length,
            is_note: false,
            lease,
            overdue_at: Instant::now(),
            stored_after: catalog.reviewed_at,
            condition: Condition::Synced,
        };
        catalog.add(draft.name, entry);
        Ok(())
    }

    fn open_from(&self, path: &str, name: Digest, entry: Entry) -> io::Result<Option<PartInFile>> {
        open_if_intact(&*self.disk, path, (entry.shard, name), entry.offset, entry.length)
    }
}

/// Returns `None` only if the part is surely not there or is damaged. After an error it may well be intact.
fn open_if_intact(
    disk: &dyn Disk,
    path: &str,
    (shard, name): (ShardRef, Digest),
    offset: u64,
    length: usize,
) -> io::Result<Option<PartInFile>> {
    let part = match disk.open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => PartInFile { shard, name, file: file?, range: offset..offset + length as u64 },
    };
    let is_intact = part.range.end <= part.file.length() && part.read_checked(|_| ())?.is_some();
    Ok(is_intact.then_some(part))
}
