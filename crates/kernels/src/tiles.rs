//! Cuts rows by queries into tiles whose sums fit in registers.

use std::array;

use crate::{LINE_BYTES, MAX_CODE_BYTES, prefetch};

pub const TILE_ROWS: usize = 4;
/// How far ahead rows are fetched. The processor cannot guess the rows that a filter passes.
const PREFETCH_ROWS: usize = 16;

pub type Line<T> = [T; LINE_BYTES];

/// Rows that are multiplied together, each as long as the queries.
pub struct Tile<'a> {
    pub rows: [&'a [Line<u8>]; TILE_ROWS],
}

pub trait Kernel {
    /// The sum of products of each query with each row.
    ///
    /// # Safety
    /// The processor has this kernel's instruction set, and all rows and queries have one length.
    unsafe fn multiply<const N: usize>(tile: &Tile, queries: [&[Line<i8>]; N]) -> [[i32; TILE_ROWS]; N];
}

/// The checked arguments of [`crate::Isa::code_dots`].
pub struct Tiles<'a> {
    codes: &'a [Line<u8>],
    lines_per_row: usize,
    rows: &'a [u32],
    next: &'a [u32],
    pub queries: &'a [&'a [i8]],
    sums: &'a mut [i32],
}

impl<'a> Tiles<'a> {
    /// `None` if there are no queries.
    pub fn new(
        codes: &'a [u8],
        rows: &'a [u32],
        next: &'a [u32],
        queries: &'a [&[i8]],
        sums: &'a mut [i32],
    ) -> Option<Self> {
        assert_eq!(sums.len(), rows.len() * queries.len(), "one sum for each row and query");
        let bytes = queries.first()?.len();
        assert!(bytes.is_multiple_of(LINE_BYTES) && bytes <= MAX_CODE_BYTES, "a code is whole lines");
        assert!(queries.iter().all(|query| query.len() == bytes), "queries have one length");
        Some(Self {
            codes: codes.as_chunks().0,
            lines_per_row: bytes / LINE_BYTES,
            rows,
            next,
            queries,
            sums,
        })
    }

    /// Takes the queries `WIDE` at a time while there are so many.
    ///
    /// # Safety
    /// The processor has `K`'s instruction set.
    #[inline(always)]
    pub unsafe fn run<K: Kernel, const WIDE: usize>(mut self) {
        let rounds = self.queries.len().div_ceil(WIDE);
        let lines_per_round = self.lines_per_row.div_ceil(rounds);
        for first_row in (0..self.rows.len()).step_by(TILE_ROWS) {
            let (tile, ahead) = (Tile { rows: self.four(first_row) }, self.four(first_row + PREFETCH_ROWS));
            let (mut done, mut fetched) = (0, 0);
            while done < self.queries.len() {
                // A few lines at a time, so that memory works while the tile does.
                let lines = fetched..self.lines_per_row.min(fetched + lines_per_round);
                fetched = lines.end;
                for row in ahead {
                    row[lines.clone()].iter().for_each(prefetch);
                }
                // SAFETY: the caller vouches for the instruction set.
                done += unsafe {
                    match self.queries.len() - done {
                        1 => self.multiply::<K, 1>(&tile, first_row, done),
                        left if left >= WIDE => self.multiply::<K, WIDE>(&tile, first_row, done),
                        2 => self.multiply::<K, 2>(&tile, first_row, done),
                        _ => self.multiply::<K, 3>(&tile, first_row, done),
                    }
                };
            }
        }
    }

    #[inline(always)]
    fn four(&self, first: usize) -> [&'a [Line<u8>]; TILE_ROWS] {
        [self.row(first), self.row(first + 1), self.row(first + 2), self.row(first + 3)]
    }

    /// Past the end, the next call's rows or the last row stand in, so that every tile is full.
    #[inline(always)]
    fn row(&self, place: usize) -> &'a [Line<u8>] {
        let row = match place.checked_sub(self.rows.len()) {
            None => self.rows[place],
            Some(past) => self.next.get(past).copied().unwrap_or(self.rows[self.rows.len() - 1]),
        };
        &self.codes[row as usize * self.lines_per_row..][..self.lines_per_row]
    }

    /// # Safety
    /// The processor has `K`'s instruction set.
    #[inline(always)]
    unsafe fn multiply<K: Kernel, const N: usize>(&mut self, tile: &Tile, row: usize, query: usize) -> usize {
        let queries = array::from_fn(|i| self.queries[query + i].as_chunks().0);
        // SAFETY: `new` checked the queries' lengths, and `row` cut the rows to match.
        let products = unsafe { K::multiply::<N>(tile, queries) };
        let rows = self.rows.len();
        for (i, products) in products.iter().enumerate() {
            let sums = &mut self.sums[(query + i) * rows + row..][..rows - row];
            match sums.first_chunk_mut() {
                Some(whole) => *whole = *products,
                None => copy_first(*products, sums),
            }
        }
        N
    }
}

/// Apart, or the compiler makes both cases one call of `memcpy` for every four sums.
#[cold]
#[inline(never)]
fn copy_first(products: [i32; TILE_ROWS], sums: &mut [i32]) {
    sums.copy_from_slice(&products[..sums.len()]);
}
