//! Plain code, which every other kernel must agree with.

use super::{CloseFactors, FlatFactors, FlatSums, Kernel, Pack, Pair, Shape, lines};
use crate::planes::{GROUP_ROWS, PLANE_DIMENSIONS};

pub struct Portable;

impl Kernel for Portable {
    fn shape(&self) -> Shape {
        Shape { pack: 1, least_pack: 1, takes_whole_planes: false, cut_ns: 1.5, fetches_per_cut: GROUP_ROWS }
    }

    fn test(&mut self, pack: &Pack, passing: &mut [u64]) {
        let slot = &pack.slots[0];
        let mut sums = [0; GROUP_ROWS];
        let integers: &[i8] = bytemuck::cast_slice(slot.words);
        for (number, (plane, integers)) in
            pack.planes.iter().zip(integers.chunks(PLANE_DIMENSIONS)).enumerate()
        {
            pack.ahead.part(number, slot.depth.div_ceil(2)).fetch_all();
            let mut wide = [0; PLANE_DIMENSIONS];
            wide.iter_mut().zip(integers).for_each(|(wide, &integer)| *wide = integer.into());
            sums.iter_mut()
                .zip(lines(plane, pack.group))
                .for_each(|(sum, line)| *sum += product(line, &wide));
        }
        passing[0] = passing_rows(pack, 0, |row| sums[row]);
    }
}

/// The test of one slot, given each row's product.
#[inline(always)]
pub fn passing_rows(pack: &Pack, slot: usize, sum: impl Fn(usize) -> i32) -> u64 {
    let slot = &pack.slots[slot];
    let (measures, half) = pack.measures();
    let [tail, loss] = [slot.cut.factors & 0xffff, slot.cut.factors >> 16];
    measures.iter().enumerate().fold(0, |rows, (row, it)| {
        let bound = sum(row) + tail * i32::from(it.tails[half]) + loss * i32::from(it.losses[half]);
        rows | u64::from(slot.start + bound >= 0) << row
    })
}

pub fn add_close_products(factors: CloseFactors, pairs: &mut [Pair]) {
    factors.add_to(pairs, add_line, |sums| sums);
}

#[inline(always)]
pub fn add_line(sum: &mut i32, line: &[u8; PLANE_DIMENSIONS], integers: &[i16; PLANE_DIMENSIONS]) {
    *sum += product(line, integers);
}

pub fn flat_products(factors: FlatFactors, sums: &mut FlatSums) {
    let add = |sum: i32, line, integers: &_| sum + product(&line, integers);
    factors.multiply::<1, PLANE_DIMENSIONS, _, _>(sums, |&line| line, add, |sums| sums);
}

/// It never wraps. A check for that would keep the loop from being vectorized.
#[inline(always)]
fn product(line: &[u8; PLANE_DIMENSIONS], integers: &[i16; PLANE_DIMENSIONS]) -> i32 {
    line.iter().zip(integers).fold(0, |sum, (&x, &k)| sum.wrapping_add(i32::from(x) * i32::from(k)))
}
