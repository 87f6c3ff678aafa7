//! Decodes a part from its file in pieces, for a node that can't afford to hold all of its changes at once.

use std::io::{self, BufRead, BufReader, Read};
use std::ops::Range;
use std::sync::Arc;

use tideline_codec::DecodeError;
use tideline_codec::incremental::Decoder;
use tideline_model::{Change, Digest, Edit, Error, ErrorCode, Patch, Result};
use tideline_runtime::OpenFile;
use tideline_state::ShardRef;

use super::{Part, ShardChanges};

const WINDOW_BYTES: usize = 256 << 10;
/// What a change counts for in a piece, besides its content. Without it, a piece of bare ids would take a
/// hundred times its size to index.
const BYTES_PER_CHANGE: usize = 128;

/// A part that stays in its file.
pub(crate) struct PartInFile {
    pub shard: ShardRef,
    pub name: Digest,
    pub file: OpenFile,
    pub range: Range<u64>,
}

/// Some of the changes of one of a part's shares.
pub(crate) struct Piece {
    /// The place of the share in the part.
    pub share: usize,
    pub changes: Vec<Change>,
}

/// Reads a part from start to end, and hashes what it has read.
struct Hashing<'a> {
    part: &'a PartInFile,
    hasher: blake3::Hasher,
}

impl Read for Hashing<'_> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        let offset = self.part.range.start + self.hasher.count();
        let length = out.len().min((self.part.range.end - offset) as usize);
        self.part.file.read_into(offset, &mut out[..length])?;
        self.hasher.update(&out[..length]);
        Ok(length)
    }
}

impl PartInFile {
    pub fn size(&self) -> u64 {
        self.range.end - self.range.start
    }

    /// Lets `read` go through the part's bytes. Returns its result only if those very bytes were intact.
    pub fn read_checked<T>(&self, read: impl FnOnce(&mut dyn BufRead) -> T) -> io::Result<Option<T>> {
        let hashing = Hashing { part: self, hasher: blake3::Hasher::new() };
        let mut input = BufReader::with_capacity(WINDOW_BYTES, hashing);
        let result = read(&mut input);
        io::copy(&mut input, &mut io::sink())?;
        Ok((Digest(input.get_ref().hasher.finalize().into()) == self.name).then_some(result))
    }

    /// Gives `take` the changes in pieces of about `piece_bytes`, and returns the shares without them. Damage
    /// shows only at the end, so nothing that was made of the pieces may be used unless this succeeds.
    pub fn decode_in_pieces(
        &self,
        piece_bytes: usize,
        take: &mut dyn FnMut(Piece) -> Result<()>,
    ) -> Result<Vec<ShardChanges>> {
        let mut cutter = Cutter { piece_bytes, take, shares: Vec::new(), changes: Vec::new(), bytes: 0 };
        let decoded = self.read_checked(|input| match Decoder::new(input)? {
            Some(mut decoder) => cutter.read_content(&mut decoder),
            None => cutter.read_whole(self),
        });
        match decoded.map_err(|cause| Error::disk("reading a part", &cause))? {
            Some(Ok(())) => Ok(cutter.shares),
            Some(Err(Failure(error))) => Err(error.within(format_args!("part {}", self.name))),
            // The part was intact when it was opened. The next try finds the damage, and asks a peer.
            None => Err(Error::new(ErrorCode::ShardUnavailable, format!("part {} is damaged", self.name))),
        }
    }
}

struct Failure(Error);

impl From<DecodeError> for Failure {
    fn from(error: DecodeError) -> Self {
        Self(Error::corrupt(format!("it can't be decoded: {error}")))
    }
}

/// Walks through a part. The names here are those of the fields of `Content`, `StoredChanges` and `PatchGroup`.
struct Cutter<'a> {
    piece_bytes: usize,
    take: &'a mut dyn FnMut(Piece) -> Result<()>,
    /// Each share that has been begun, without its changes.
    shares: Vec<ShardChanges>,
    changes: Vec<Change>,
    bytes: usize,
}

impl Cutter<'_> {
    fn read_content(&mut self, input: &mut Decoder<impl Read>) -> Result<(), Failure> {
        for _ in 0..input.fields()? {
            match &*input.value::<String>()? {
                "shares" => (0..input.members()?).try_for_each(|_| self.read_share(input))?,
                _ => input.skip()?,
            }
        }
        Ok(())
    }

    fn read_share(&mut self, input: &mut Decoder<impl Read>) -> Result<(), Failure> {
        let share = self.shares.len();
        self.shares.push(ShardChanges::default());
        for _ in 0..input.fields()? {
            match &*input.value::<String>()? {
                "restores" => self.shares[share].restores = input.value()?,
                "author" => self.shares[share].author = input.value()?,
                "changes" => (0..input.members()?).try_for_each(|_| self.add(input.value()?))?,
                "patches" => (0..input.members()?).try_for_each(|_| self.read_patches(input))?,
                _ => input.skip()?,
            }
        }
        self.end_piece()
    }

    fn read_patches(&mut self, input: &mut Decoder<impl Read>) -> Result<(), Failure> {
        let mut edit: Option<Arc<Edit>> = None;
        for _ in 0..input.fields()? {
            match &*input.value::<String>()? {
                "edit" => self.bytes += edit.insert(input.value()?).bytes(),
                "patches" => {
                    let edit = edit.take().ok_or_else(|| Failure(Error::corrupt("patches have no edit")))?;
                    for _ in 0..input.members()? {
                        let (id, salt) = input.value()?;
                        self.add(Change::Patch(Patch { id, salt, edit: edit.clone() }))?;
                    }
                }
                _ => input.skip()?,
            }
        }
        Ok(())
    }

    fn read_whole(&mut self, part: &PartInFile) -> Result<(), Failure> {
        let bytes = part.file.read(part.range.clone()).map_err(|cause| Error::disk("reading it", &cause));
        let decoded = bytes.and_then(|bytes| Part { shard: part.shard, name: part.name, bytes }.decode());
        for mut share in decoded.map_err(Failure)?.shares {
            let changes = std::mem::take(&mut share.changes);
            self.shares.push(share);
            changes.into_iter().try_for_each(|change| self.add(change))?;
            self.end_piece()?;
        }
        Ok(())
    }

    fn add(&mut self, change: Change) -> Result<(), Failure> {
        let content_bytes = change.document().map_or(change.id().as_str().len(), |it| it.total_bytes());
        self.bytes += BYTES_PER_CHANGE + content_bytes;
        self.changes.push(change);
        if self.bytes >= self.piece_bytes { self.end_piece() } else { Ok(()) }
    }

    fn end_piece(&mut self) -> Result<(), Failure> {
        self.bytes = 0;
        let piece = Piece { share: self.shares.len() - 1, changes: std::mem::take(&mut self.changes) };
        if piece.changes.is_empty() { Ok(()) } else { (self.take)(piece).map_err(Failure) }
    }
}
