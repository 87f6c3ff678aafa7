//! The format of a file of parts, which is a sequence of these records:
//!
//! | bytes | little-endian |
//! |---|---|
//! | 4 | magic and version, `TLP1` |
//! | 8, 4 | collection, shard |
//! | 4 | the length of the content |
//! | 32 | its name, which is the BLAKE3 hash of its bytes, checked whenever it is read |
//! | 4 | CRC-32 of the above |
//! | length | the content: a part, or a commit [`Note`] |

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::{Buf, BufMut};
use tideline_model::{CollectionId, Digest, Error, Result, ShardId, Snapshot};
use tideline_runtime::{Disk, is_shortage};
use tideline_state::ShardRef;
use tokio::time::Instant;

use super::{Condition, Entry, FOLDER, KEPT};
use crate::parts::reader::FileReader;
use crate::parts::{Lease, Note, Part};

const MAGIC: &[u8; 4] = b"TLP1";
pub(super) const HEADER_BYTES: usize = 56;
const CHECKED_AT_ONCE_BYTES: usize = 1 << 20;

/// What one file holds.
pub(super) struct Scanned {
    /// The parts and the notes, in the order in which they are stored.
    pub records: Vec<(Digest, Entry)>,
    pub notes: BTreeMap<Digest, Note>,
    pub length: u64,
    /// Whether some of its bytes are in no record.
    pub is_torn: bool,
    /// Whether every block could be read.
    pub is_readable: bool,
}

/// A part or a note in a file of a node that is not running.
pub(crate) struct Record {
    path: Arc<str>,
    name: Digest,
    entry: Entry,
    pub note: Option<Note>,
}

impl Record {
    pub fn shard(&self) -> ShardRef {
        self.entry.shard
    }

    pub fn name(&self) -> Digest {
        self.name
    }

    /// Whether its file was set aside because a log didn't explain it.
    pub fn is_kept(&self) -> bool {
        self.path.ends_with(KEPT)
    }

    /// The part may be damaged.
    pub fn read(&self, disk: &dyn Disk) -> Result<Part> {
        let bytes = disk.read_at(&self.path, self.entry.offset, self.entry.length);
        let bytes = bytes.map_err(|error| Error::disk(&self.path, &error))?;
        Ok(Part { shard: self.entry.shard, name: self.name, bytes })
    }
}

/// Lists all records, kept or not, in their order, and the files that hold anything else. It changes nothing.
pub(crate) fn records_on(disk: &dyn Disk) -> io::Result<(Vec<Record>, Vec<Arc<str>>)> {
    let (mut all, mut damaged) = (Vec::new(), Vec::new());
    for name in disk.list(FOLDER)? {
        let Ok(number) = name.trim_end_matches(KEPT).parse() else { continue };
        let path = Arc::<str>::from(format!("{FOLDER}/{name}"));
        let Scanned { records, notes, is_torn, .. } = scan(number, FileReader::open(disk, &path)?)?;
        damaged.extend(is_torn.then(|| path.clone()));
        let record =
            |(name, entry)| Record { path: path.clone(), name, entry, note: notes.get(&name).copied() };
        all.extend(records.into_iter().map(record));
    }
    Ok((all, damaged))
}

pub(super) fn is_intact_on_device(
    disk: &dyn Disk,
    path: &str,
    name: Digest,
    entry: Entry,
) -> io::Result<bool> {
    let mut hasher = blake3::Hasher::new();
    for start in (0..entry.length).step_by(CHECKED_AT_ONCE_BYTES) {
        let length = CHECKED_AT_ONCE_BYTES.min(entry.length - start);
        match disk.read_uncached(path, entry.offset + start as u64, length) {
            Ok(piece) => _ = hasher.update(&piece),
            Err(error) if is_shortage(&error) => return Err(error),
            Err(_) => return Ok(false),
        }
    }
    Ok(Digest(hasher.finalize().into()) == name)
}

pub(super) fn header(part: &Part) -> Vec<u8> {
    header_of(part.shard, part.name, part.bytes.len())
}

pub(super) fn header_of(shard: ShardRef, name: Digest, length: usize) -> Vec<u8> {
    let mut header = MAGIC.to_vec();
    header.put_u64_le(shard.collection.0);
    header.put_u32_le(shard.shard.0);
    header.put_u32_le(length.try_into().expect("a part is smaller than 4 GiB"));
    header.put_slice(&name.0);
    header.put_u32_le(crc32fast::hash(&header));
    header
}

/// Returns the shard, name and length of the record at the start of `bytes`, or `None` if no header starts
/// there.
fn parse_header(bytes: &[u8]) -> Option<(ShardRef, Digest, usize)> {
    let (covered, mut checksum) = bytes.get(..HEADER_BYTES)?.split_at(HEADER_BYTES - 4);
    let mut fields = covered.strip_prefix(MAGIC)?;
    let shard =
        ShardRef { collection: CollectionId(fields.get_u64_le()), shard: ShardId(fields.get_u32_le()) };
    let length = fields.get_u32_le() as usize;
    let is_sound = checksum.get_u32_le() == crc32fast::hash(covered);
    is_sound.then_some((shard, Digest(fields.try_into().ok()?), length))
}

/// Finds a file's records. After damage it searches byte by byte for the next header, so only the damaged
/// records are lost.
pub(super) fn scan(file: u64, mut content: FileReader) -> io::Result<Scanned> {
    let (mut records, mut notes) = (Vec::new(), BTreeMap::new());
    let (mut at, mut is_torn) = (0, false);
    while at < content.length {
        let header = parse_header(content.read(at, HEADER_BYTES)?);
        let Some((shard, name, length)) = header.filter(|it| at + HEADER_BYTES + it.2 <= content.length)
        else {
            (at, is_torn) = (at + 1, true);
            continue;
        };
        let start = at + HEADER_BYTES;
        let small = if length <= Note::MAX_BYTES { content.read(start, length)?.get(..length) } else { None };
        let note = small.and_then(|bytes| Note::in_record(name, bytes));
        notes.extend(note.map(|note| (name, note)));
        let entry = Entry {
            shard,
            file,
            offset: start as u64,
            length,
            is_note: note.is_some(),
            lease: note.map_or(Lease::Until(Snapshot(0)), |note| Lease::Committed(note.write.number)),
            overdue_at: Instant::now(),
            stored_after: Snapshot(0),
            condition: Condition::Unknown,
        };
        records.push((name, entry));
        at = start + length;
    }
    let (length, is_readable) = (content.length as u64, !content.has_unreadable_blocks);
    Ok(Scanned { records, notes, length, is_torn, is_readable })
}
