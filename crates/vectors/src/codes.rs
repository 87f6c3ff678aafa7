use tideline_kernels::{Isa, LINE_BYTES};
use tideline_model::{Error, Result};

use crate::bound::Probe;
use crate::layout::{self, BLOCK_ROWS, Measures};

/// Well above the length of the longest vector that can be admitted.
const MAX_MEASURE: f32 = 1e16;

/// A segment's codes, read in place. Making one costs nothing.
#[derive(Clone, Copy)]
pub struct Codes<'a> {
    bytes: &'a [u8],
    dimensions: usize,
    rows: u32,
}

/// Up to [`BLOCK_ROWS`] rows, numbered from 0.
#[derive(Clone, Copy)]
pub struct Block<'a> {
    pub(crate) axis: &'a [f32],
    pub(crate) codes: &'a [u8],
    pub(crate) measures: &'a [Measures],
    presence: &'a [u64],
    firsts: &'a [u16],
}

impl<'a> Codes<'a> {
    /// `bytes` is all that a [`crate::Builder`] wrote for `rows` rows, already checked for damage.
    /// It must start at a multiple of 8 in memory, and is scanned fastest at a multiple of 64.
    pub fn new(bytes: &'a [u8], dimensions: u32, rows: u32) -> Result<Self> {
        let dimensions = dimensions as usize;
        let expected = (rows / BLOCK_ROWS) as usize * layout::block_bytes(dimensions, BLOCK_ROWS as usize)
            + layout::block_bytes(dimensions, (rows % BLOCK_ROWS) as usize);
        if bytes.len() != expected {
            return Err(Error::corrupt(format!("codes: {} bytes, expected {expected}", bytes.len())));
        }
        assert!(bytes.is_empty() || bytes.as_ptr().cast::<u64>().is_aligned(), "codes are read in place");
        Ok(Self { bytes, dimensions, rows })
    }

    /// For bytes that this process did not write: whether no use of them can panic or give a NaN.
    pub fn is_well_formed(&self) -> bool {
        (0..self.rows.div_ceil(BLOCK_ROWS)).map(|number| self.block(number)).all(|block| {
            let is_sane = |&Measures { along, step, lost, kept, slack }| {
                [along.abs(), step, lost, kept, slack].iter().all(|size| (0.0..=MAX_MEASURE).contains(size))
            };
            block.axis.iter().all(|x| x.abs() <= 1.0)
                && block.measures.iter().all(is_sane)
                && block.firsts.iter().enumerate().all(|(row, &first)| usize::from(first) <= row)
        })
    }

    pub fn has_vector(&self, row: u32) -> bool {
        self.block(row / BLOCK_ROWS).has_vector(row % BLOCK_ROWS)
    }

    /// The block that starts at row `number * BLOCK_ROWS`.
    pub fn block(&self, number: u32) -> Block<'a> {
        let rows = (self.rows - number * BLOCK_ROWS).min(BLOCK_ROWS) as usize;
        let mut start = number as usize * layout::block_bytes(self.dimensions, BLOCK_ROWS as usize);
        let [axis, codes, measures, presence, firsts] =
            layout::part_bytes(self.dimensions, rows).map(|bytes| {
                let part = &self.bytes[start..][..bytes];
                start += bytes.next_multiple_of(LINE_BYTES);
                part
            });
        use bytemuck::cast_slice;
        Block {
            axis: cast_slice(axis),
            codes,
            measures: cast_slice(measures),
            presence: cast_slice(presence),
            firsts: cast_slice(firsts),
        }
    }
}

impl<'a> Block<'a> {
    #[inline]
    pub fn has_vector(&self, row: u32) -> bool {
        self.presence[row as usize / 64] >> (row % 64) & 1 == 1
    }

    /// Bit `row % 64` of word `row / 64` is set if the row has a vector.
    pub fn presence(&self) -> &'a [u64] {
        self.presence
    }

    /// The first row whose vector has the same bits as this one's, and so the same scores.
    #[inline]
    pub fn first_alike(&self, row: u32) -> u32 {
        self.firsts[row as usize].into()
    }

    pub fn probe(&self, isa: Isa, query: &[f32]) -> Probe {
        Probe::new(isa, query, self.axis)
    }

    /// A lower and an upper bound on a row's score, closer than a sweep's. That costs as much as
    /// sweeping a few rows, if this one is still in cache.
    #[inline]
    pub fn close_bounds(&self, probe: &Probe, row: u32) -> [f32; 2] {
        let width = layout::width(self.axis.len());
        probe.close_bounds(&self.measures[row as usize], &self.codes[row as usize * width..][..width])
    }
}
