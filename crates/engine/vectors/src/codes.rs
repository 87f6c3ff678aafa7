use std::sync::Arc;

use bytes::Bytes;
use tideline_kernels::LINE_BYTES;
use tideline_model::{Error, Result};

use crate::block::Rows;
use crate::layout::{BLOCK_ROWS, MAGIC, Parts};
use crate::{Basis, Block, prefix, whole};

/// What precedes the blocks. It is read apart from them, so that segments can share one copy of a basis.
pub struct Head {
    is_version_1: bool,
    pub basis: Option<Arc<Basis>>,
}

/// A segment's codes, read in place.
pub struct Codes {
    head: Head,
    blocks: Bytes,
    /// Where each block starts in `blocks`.
    starts: Vec<usize>,
    dimensions: usize,
    documents: u32,
}

impl Head {
    /// The length of the head can be read from this many of its first bytes.
    pub const PEEK_BYTES: usize = 8;

    /// `start` is the start of the codes. It may be damaged, so the result can be beyond their end.
    pub fn length(start: &[u8]) -> usize {
        match start.as_chunks().0 {
            [magic, basis_bytes, ..] if u32::from_le_bytes(*magic) == MAGIC => {
                LINE_BYTES + u32::from_le_bytes(*basis_bytes) as usize
            }
            _ => 0,
        }
    }

    pub fn has_basis(start: &[u8]) -> bool {
        Self::length(start) > LINE_BYTES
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
    /// `bytes` is all that a [`crate::Builder`] wrote.
    pub fn read(bytes: &Bytes, dimensions: u32, documents: u32) -> Result<Self> {
        let head_bytes = Head::length(bytes).min(bytes.len());
        let head = Head::read(&bytes[..head_bytes], dimensions)?;
        Self::new(head, bytes.slice(head_bytes..), dimensions, documents)
    }

    /// `blocks` is all that follows the head, already checked for damage. It must start at a multiple of 8
    /// in memory, and is scanned fastest at a multiple of 64.
    pub fn new(head: Head, blocks: Bytes, dimensions: u32, documents: u32) -> Result<Self> {
        assert!(blocks.is_empty() || blocks.as_ptr().cast::<u64>().is_aligned(), "codes are read in place");
        let mut codes = Self { head, blocks, starts: Vec::new(), dimensions: dimensions as usize, documents };
        let mut parts = Parts(&codes.blocks);
        let mut starts = Vec::new();
        for number in 0..documents.div_ceil(BLOCK_ROWS) {
            starts.push(codes.blocks.len() - parts.0.len());
            codes.read_block(number, &mut parts)?;
        }
        if !parts.0.is_empty() {
            return Err(Error::corrupt(format!("codes: {} bytes too many", parts.0.len())));
        }
        codes.starts = starts;
        Ok(codes)
    }

    pub fn basis(&self) -> Option<&Arc<Basis>> {
        self.head.basis.as_ref()
    }

    /// The memory that the codes take, not counting the basis, which segments share.
    pub fn heap_bytes(&self) -> usize {
        self.blocks.len()
    }

    /// For bytes that this process did not write: whether no use of them can panic or give a NaN.
    pub fn is_well_formed(&self) -> bool {
        (0..self.starts.len() as u32).all(|number| self.block(number).is_well_formed())
    }

    pub fn has_vector(&self, document: u32) -> bool {
        self.block(document / BLOCK_ROWS).has_vector(document % BLOCK_ROWS)
    }

    /// The block that starts at document `number * BLOCK_ROWS`.
    pub fn block(&self, number: u32) -> Block<'_> {
        let mut parts = Parts(&self.blocks[self.starts[number as usize]..]);
        self.read_block(number, &mut parts).expect("every block was read before")
    }

    fn read_block<'a>(&'a self, number: u32, parts: &mut Parts<'a>) -> Result<Block<'a>> {
        let documents = (self.documents - number * BLOCK_ROWS).min(BLOCK_ROWS) as usize;
        let count = if self.head.is_version_1 { documents } else { parts.take::<u32>(1)?[0] as usize };
        if count > documents {
            return Err(Error::corrupt("codes: more vectors than documents"));
        }
        let rows = match &self.head.basis {
            _ if count == 0 => Rows::None,
            Some(basis) => Rows::Prefix(prefix::Rows::read(parts, basis, count)?),
            None => Rows::Whole(whole::Rows::read(parts, self.dimensions, count)?),
        };
        let presence = parts.take(documents.div_ceil(64))?;
        let firsts = parts.take(documents)?;
        let documents = (count < documents).then(|| parts.take(count)).transpose()?;
        Ok(Block { rows, presence, firsts, documents })
    }
}
