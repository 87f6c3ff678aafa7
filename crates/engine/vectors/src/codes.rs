use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tideline_kernels::{Isa, LINE_BYTES};
use tideline_model::{Error, Result};

use crate::block::Rows;
use crate::block::passages::{Entries, Passages};
use crate::layout::{BLOCK_ROWS, PLANAR_MAGIC, Parts, WHOLE_MAGIC, WIDE_ROWS};
use crate::wide::Wide;
use crate::{Basis, Block, Planes, RotatedQueries, RowMap, planar, whole};

/// What precedes the blocks. It is read apart from them, so that segments can share one copy of a basis.
pub struct Head {
    pub(crate) is_version_1: bool,
    pub basis: Option<Arc<Basis>>,
}

/// A segment's codes, read in place.
pub struct Codes {
    head: Head,
    blocks: Bytes,
    planes: Planes,
    /// Where each block starts in `blocks`, and its first row in the planes.
    starts: Vec<(usize, usize)>,
    dimensions: usize,
    /// The number of entries, which are the documents unless there are `passages`.
    documents: u32,
    passages: Option<Passages>,
    /// The wide blocks of entries, or none.
    wide: Vec<Wide>,
}

impl Head {
    /// The length of the head can be read from this many of its first bytes.
    pub const PEEK_BYTES: usize = 8;

    /// `start` is the start of the codes. It may be damaged, so the result can be beyond their end.
    pub fn length(start: &[u8]) -> usize {
        match start.as_chunks().0 {
            [magic, basis_bytes, ..] if [WHOLE_MAGIC, PLANAR_MAGIC].contains(&u32::from_le_bytes(*magic)) => {
                LINE_BYTES + u32::from_le_bytes(*basis_bytes) as usize
            }
            _ => 0,
        }
    }

    pub fn has_basis(start: &[u8]) -> bool {
        Self::length(start) > LINE_BYTES
    }

    /// Whether these are the prefix codes of an earlier release, which only [`Codes::from_prefix_codes`] reads.
    pub fn has_prefix_codes(start: &[u8]) -> bool {
        Self::has_basis(start) && start.starts_with(&WHOLE_MAGIC.to_le_bytes())
    }

    pub fn read(bytes: &[u8], dimensions: u32) -> Result<Self> {
        if bytes.len() != Self::length(bytes) {
            return Err(Error::corrupt("codes: the head is cut short"));
        }
        let basis = bytes.get(LINE_BYTES..).filter(|basis| !basis.is_empty());
        let basis = basis.map(|basis| Basis::read(basis, dimensions as usize)).transpose()?;
        Ok(Self { is_version_1: bytes.is_empty(), basis: basis.map(Arc::new) })
    }
}

impl Codes {
    /// The wide blocks take at most one byte for so many of the pinned planes. Codes that would need more have none.
    pub const PLANE_BYTES_PER_WIDE_BYTE: usize = 32;

    /// `bytes` is all that a [`crate::Builder`] wrote, and `planes` what it returned.
    pub fn read(bytes: &Bytes, planes: Planes, dimensions: u32, documents: u32) -> Result<Self> {
        let head_bytes = Head::length(bytes).min(bytes.len());
        let head = Head::read(&bytes[..head_bytes], dimensions)?;
        Self::new(head, bytes.slice(head_bytes..), planes, dimensions, documents)
    }

    /// `blocks` is all that follows the head, already checked for damage. It must start at a multiple of 8
    /// in memory. It and the planes are scanned fastest at a multiple of 64.
    pub fn new(head: Head, blocks: Bytes, planes: Planes, dimensions: u32, documents: u32) -> Result<Self> {
        assert!(blocks.is_empty() || blocks.as_ptr().cast::<u64>().is_aligned(), "codes are read in place");
        let dimensions = dimensions as usize;
        let (starts, passages, wide) = Default::default();
        let codes = Self { head, blocks, planes, starts, dimensions, documents, passages, wide };
        let mut parts = Parts(&codes.blocks);
        let mut starts = Vec::new();
        let mut rows = 0;
        for number in 0..documents.div_ceil(BLOCK_ROWS) {
            starts.push((codes.blocks.len() - parts.0.len(), rows));
            if let Rows::Planar(planar) = codes.read_block(number, rows, &mut parts)?.rows {
                rows = planar.place().end;
            }
        }
        parts.finish()?;
        codes.planes.check(codes.basis().map_or(0, |basis| basis.planes()), rows)?;
        let codes = Self { starts, ..codes };
        Ok(Self { wide: codes.join_blocks().unwrap_or_default(), ..codes })
    }

    fn join_blocks(&self) -> Option<Vec<Wide>> {
        self.basis().filter(|_| self.starts.len() > 1)?;
        let blocks =
            Vec::from_iter((0..self.starts.len() as u32).map(|number| self.block_of_entries(number)));
        let mut room = self.planes.heap_bytes() / Self::PLANE_BYTES_PER_WIDE_BYTE;
        let join = |blocks| {
            let wide = Wide::join(blocks);
            room = room.checked_sub(wide.heap_bytes())?;
            Some(wide)
        };
        blocks.chunks((WIDE_ROWS / BLOCK_ROWS) as usize).map(join).collect()
    }

    /// Groups the entries into the documents of `map`. The codes must have been read as [`RowMap::entries`] documents.
    pub fn grouped_by(self, map: &RowMap) -> Self {
        assert_eq!(self.documents, map.entries());
        if !map.has_passages() {
            return self;
        }
        Self { passages: Some(Passages::new(map, &self)), ..self }
    }

    /// The number of a document's first entry.
    pub fn first_entry(&self, document: u32) -> u32 {
        self.passages.as_ref().map_or(document, |passages| passages.first_entry(document))
    }

    /// The entries of some documents. The range may reach beyond the last document.
    pub fn entries_of(&self, documents: Range<u32>) -> Range<u32> {
        let all = self.passages.as_ref().map_or(self.documents, Passages::documents);
        self.first_entry(documents.start)..self.first_entry(documents.end.min(all))
    }

    /// Whether any document has several vectors.
    pub fn has_passages(&self) -> bool {
        self.passages.is_some()
    }

    pub fn basis(&self) -> Option<&Arc<Basis>> {
        self.head.basis.as_ref()
    }

    /// The memory that the codes hold on to. That leaves out the basis, which segments share, and the late planes.
    pub fn heap_bytes(&self) -> usize {
        let passages = self.passages.as_ref().map_or(0, Passages::heap_bytes);
        self.blocks.len()
            + self.planes.heap_bytes()
            + passages
            + self.wide.iter().map(Wide::heap_bytes).sum::<usize>()
    }

    /// For bytes that this process did not write: whether no use of them can panic or give a NaN.
    pub fn is_well_formed(&self) -> bool {
        (0..self.starts.len() as u32).all(|number| self.block_of_entries(number).is_well_formed())
    }

    pub fn has_vector(&self, document: u32) -> bool {
        self.block(document / BLOCK_ROWS).has_vector(document % BLOCK_ROWS)
    }

    /// Whether a sweep for this query may wait for the disk. Others should not share such a sweep.
    pub fn may_stream(&self, isa: Isa, query: &[f32], rotated: &RotatedQueries) -> bool {
        let in_memory = self.planes.in_memory();
        self.basis().is_some_and(|basis| {
            in_memory < basis.planes() && rotated.by(isa, query, basis).needs_more_than(in_memory)
        })
    }

    /// The block that starts at document `number * BLOCK_ROWS`.
    pub fn block(&self, number: u32) -> Block<'_> {
        match &self.passages {
            None => self.block_of_entries(number),
            Some(passages) => passages.block(self, number, BLOCK_ROWS, BLOCK_ROWS),
        }
    }

    pub fn has_wide_blocks(&self) -> bool {
        !self.wide.is_empty()
    }

    /// The block that sweeps these documents best. They must lie in one block, or in one wide block if there are such.
    pub fn block_around(&self, documents: Range<u32>) -> Block<'_> {
        let is_narrow = documents.end <= (documents.start / BLOCK_ROWS + 1) * BLOCK_ROWS;
        let rows = if is_narrow { BLOCK_ROWS } else { WIDE_ROWS };
        let number = documents.start / rows;
        assert!(documents.end <= (number + 1) * rows, "the documents lie in one wide block");
        let Some(passages) = &self.passages else { return self.entries_by(rows, number) };
        let are_many = self.has_wide_blocks() && self.entries_of(documents).len() >= 2 * BLOCK_ROWS as usize;
        passages.block(self, number, rows, if are_many { WIDE_ROWS } else { BLOCK_ROWS })
    }

    fn read_block<'a>(&'a self, number: u32, first_row: usize, parts: &mut Parts<'a>) -> Result<Block<'a>> {
        let documents = (self.documents - number * BLOCK_ROWS).min(BLOCK_ROWS) as usize;
        let count = if self.head.is_version_1 { documents } else { parts.take_count(documents)? };
        let rows = match &self.head.basis {
            _ if count == 0 => Rows::None,
            Some(basis) => Rows::Planar(planar::Rows::read(parts, basis, &self.planes, first_row, count)?),
            None => Rows::Whole(whole::Rows::read(parts, self.dimensions, count)?),
        };
        Ok(Block { base: number * BLOCK_ROWS, ..Block::read(parts, rows, count, documents)? })
    }
}

impl<'a> Block<'a> {
    /// Reads the parts that follow the `count` rows of so many `documents`.
    pub(crate) fn read(
        parts: &mut Parts<'a>,
        rows: Rows<'a>,
        count: usize,
        documents: usize,
    ) -> Result<Self> {
        let presence = parts.take(documents.div_ceil(64))?;
        let firsts = parts.take(documents)?;
        let documents = (count < documents).then(|| parts.take(count)).transpose()?;
        Ok(Block { base: 0, rows, presence, firsts, documents })
    }
}

impl Entries for Codes {
    fn block_of_entries(&self, number: u32) -> Block<'_> {
        let (start, first_row) = self.starts[number as usize];
        self.read_block(number, first_row, &mut Parts(&self.blocks[start..]))
            .expect("every block was read before")
    }

    fn entries_by(&self, rows: u32, number: u32) -> Block<'_> {
        if rows == BLOCK_ROWS {
            return self.block_of_entries(number);
        }
        let basis = self.basis().expect("only codes with a basis have wide blocks");
        self.wide[number as usize].block(number * WIDE_ROWS, basis, &self.planes)
    }

    fn has_basis(&self) -> bool {
        self.basis().is_some()
    }
}
