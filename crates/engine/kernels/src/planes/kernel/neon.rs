//! NEON with the dot product extension. The sums of 16 rows and four queries fill 16 registers. It multiplies signed
//! bytes only, so the rows lose their bias as they are loaded, and the sums start from it.

use std::arch::aarch64::*;

use bytemuck::cast;

use super::portable::passing_rows;
use super::{Ahead, Kernel, Pack, Shape, lines};
use crate::neon::add_products;
use crate::planes::{GROUP_ROWS, Plane};
use crate::tiles::Line;

const PACK: usize = 4;
const PLANE_WORDS: usize = 16;

/// The same four dimensions of each row of a group, in stripes of 16 rows.
type Words = [[int8x16_t; 4]; 4];

pub struct Neon {
    /// For each plane of the loaded group.
    words: Vec<[Words; PLANE_WORDS]>,
}

impl Neon {
    /// # Safety
    /// The processor must have the dot product extension.
    pub unsafe fn new() -> Self {
        Self { words: Vec::new() }
    }
}

impl Kernel for Neon {
    fn shape(&self) -> Shape {
        Shape { pack: PACK, takes_whole_planes: false, cut_ns: 0.25, fetches_per_cut: 0 }
    }

    fn load(&mut self, planes: &[Plane], group: usize, _: Ahead) {
        self.words.resize_with(self.words.len().max(planes.len()), bytemuck::Zeroable::zeroed);
        for (plane, words) in planes.iter().zip(&mut self.words) {
            // SAFETY: `self` proves that the processor has these instructions.
            unsafe { transpose(lines(plane, group), words) };
        }
    }

    fn test(&mut self, pack: &Pack, passing: &mut [u64]) {
        let words = self.words.as_flattened();
        // SAFETY: as above.
        unsafe {
            match pack.slots.len() {
                4 => test::<4>(words, pack, passing),
                3 => test::<3>(words, pack, passing),
                2 => test::<2>(words, pack, passing),
                _ => test::<1>(words, pack, passing),
            }
        }
    }
}

#[target_feature(enable = "dotprod")]
fn transpose(lines: &[Line; GROUP_ROWS], out: &mut [Words; PLANE_WORDS]) {
    for (four, &lines) in lines.as_chunks::<4>().0.iter().enumerate() {
        let [a, b, c, d]: [[int32x4_t; 4]; 4] = cast(lines);
        for (quarter, out) in out.as_chunks_mut::<4>().0.iter_mut().enumerate() {
            let (ac, bd) = (vzipq_s32(a[quarter], c[quarter]), vzipq_s32(b[quarter], d[quarter]));
            let (low, high) = (vzipq_s32(ac.0, bd.0), vzipq_s32(ac.1, bd.1));
            for (out, word) in out.iter_mut().zip([low.0, low.1, high.0, high.1]) {
                out[four / 4][four % 4] = veorq_s8(vreinterpretq_s8_s32(word), vdupq_n_s8(i8::MIN));
            }
        }
    }
}

#[target_feature(enable = "dotprod")]
fn test<const N: usize>(words: &[Words], pack: &Pack, passing: &mut [u64]) {
    let slots: &[_; N] = pack.slots.first_chunk().expect("the pack has so many slots");
    let mut totals = [[[vdupq_n_s32(0); 4]; 4]; N];
    for stripe in 0..4 {
        let mut sums = [[vdupq_n_s32(0); 4]; N];
        for slot in 0..N {
            sums[slot] = [vdupq_n_s32(slots[slot].cut.bias); 4];
        }
        for (word, rows) in words[..slots[0].words.len()].iter().enumerate() {
            for slot in 0..N {
                let integers = vreinterpretq_s8_s32(vdupq_n_s32(slots[slot].words[word]));
                for (sum, rows) in sums[slot].iter_mut().zip(rows[stripe]) {
                    *sum = add_products(*sum, rows, integers);
                }
            }
        }
        totals.iter_mut().zip(sums).for_each(|(totals, sums)| totals[stripe] = sums);
    }
    for slot in 0..N {
        let sums: [i32; GROUP_ROWS] = cast(totals[slot]);
        passing[slot] &= passing_rows(pack, slot, |row| sums[row]);
    }
}
