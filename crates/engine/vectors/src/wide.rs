//! Lets one sweep take four neighbouring blocks, as a *wide block*. A search pays for each sweep, however few rows it keeps.
//!
//! The blocks' rows adjoin in the planes already. Their few other parts are copied and renumbered when the codes are read.
//! A block that lacks some vectors is padded in the planes, so a wide block can have padding between its rows. No request
//! wants those rows, since they belong to no document.

use tideline_kernels::GROUP_ROWS;

use crate::block::Rows;
use crate::{BLOCK_ROWS, Basis, Block, Planes, has_bit, planar};

/// What a wide block has in memory. The parts are as in a [`Block`].
pub struct Wide {
    rows: planar::Joined,
    presence: Vec<u64>,
    /// It is empty if no vector has a duplicate.
    firsts: Vec<u16>,
    documents: Option<Vec<u16>>,
}

impl Wide {
    /// The `blocks` must have a basis. They may be malformed, and then so is this.
    pub fn join(blocks: &[Block]) -> Self {
        let rows = blocks.iter().filter_map(|block| match block.rows {
            Rows::Planar(rows) => Some(rows),
            Rows::None | Rows::Whole(_) | Rows::Passages(_) => None,
        });
        let has_duplicates = |block: &Block| {
            let mut firsts = block.firsts.iter().enumerate();
            firsts
                .any(|(document, &first)| usize::from(first) != document && has_bit(block.presence, document))
        };
        let firsts = blocks.iter().any(has_duplicates).then(|| blocks.iter().map(|it| it.firsts).collect());
        Self {
            rows: planar::Joined::new(&Vec::from_iter(rows)),
            presence: Vec::from_iter(blocks.iter().map(|it| it.presence)).concat(),
            firsts: firsts.unwrap_or_else(Vec::new).concat(),
            documents: blocks.iter().any(|it| it.documents.is_some()).then(|| documents_of_rows(blocks)),
        }
    }

    pub fn block<'a>(&'a self, base: u32, basis: &'a Basis, planes: &'a Planes) -> Block<'a> {
        let Self { rows, presence, firsts, documents } = self;
        let rows = rows.rows(basis, planes).map_or(Rows::None, Rows::Planar);
        Block { base, rows, presence, firsts, documents: documents.as_deref() }
    }

    pub fn heap_bytes(&self) -> usize {
        let numbers = self.firsts.capacity() + self.documents.as_ref().map_or(0, Vec::capacity);
        size_of::<Self>()
            + self.rows.heap_bytes()
            + size_of_val(&self.presence[..])
            + numbers * size_of::<u16>()
    }
}

/// A row of padding repeats the document before it, so that they stay in order.
fn documents_of_rows(blocks: &[Block]) -> Vec<u16> {
    let mut all = Vec::new();
    for (first, block) in (0..).step_by(BLOCK_ROWS as usize).zip(blocks) {
        let rows = block.documents.map_or(block.firsts.len(), <[u16]>::len) as u32;
        all.extend((0..rows).map(|row| (first + block.document_of(row)) as u16));
        all.resize(all.len().next_multiple_of(GROUP_ROWS), all.last().copied().unwrap_or(0));
    }
    all.shrink_to_fit();
    all
}
