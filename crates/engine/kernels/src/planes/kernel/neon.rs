//! NEON with the dot product extension. The sums of 16 rows and four queries fill 16 registers. It multiplies signed
//! bytes only, so the rows lose their bias as they are loaded, and the sums start from it.

use std::arch::aarch64::*;

use bytemuck::cast;

use super::portable::passing_rows;
use super::transposed::{Instructions, Rows};
use super::{Ahead, Pack};
use crate::neon::add_products;
use crate::planes::{CUT_DIMENSIONS, GROUP_ROWS};

/// The same four dimensions of each row of a group, in stripes of 16 rows.
type Words = [[int8x16_t; 4]; 4];

pub struct Neon;

impl Instructions for Neon {
    const PACK: usize = 4;
    const CUT_NS: f32 = 0.25;
    const FETCHES_PER_CUT: usize = 0;
    type Cut = [Words; CUT_DIMENSIONS / 4];

    #[target_feature(enable = "dotprod")]
    unsafe fn transpose(Rows { lines, half, .. }: Rows, out: &mut Self::Cut, _: Ahead) {
        for (four, &lines) in lines.as_chunks::<4>().0.iter().enumerate() {
            let [a, b, c, d]: [[int32x4_t; 4]; 4] = cast(lines);
            for (quarter, out) in (2 * half..).zip(out.as_chunks_mut::<4>().0) {
                let (ac, bd) = (vzipq_s32(a[quarter], c[quarter]), vzipq_s32(b[quarter], d[quarter]));
                let (low, high) = (vzipq_s32(ac.0, bd.0), vzipq_s32(ac.1, bd.1));
                for (out, word) in out.iter_mut().zip([low.0, low.1, high.0, high.1]) {
                    out[four / 4][four % 4] = veorq_s8(vreinterpretq_s8_s32(word), vdupq_n_s8(i8::MIN));
                }
            }
        }
    }

    #[target_feature(enable = "dotprod")]
    unsafe fn test<const N: usize>(cuts: &[Self::Cut], _: &[i32], pack: &Pack, passing: &mut [u64]) {
        let slots: &[_; N] = pack.slots.first_chunk().expect("the pack has so many slots");
        let mut totals = [[[vdupq_n_s32(0); 4]; 4]; N];
        for stripe in 0..4 {
            let mut sums = [[vdupq_n_s32(0); 4]; N];
            for slot in 0..N {
                sums[slot] = [vdupq_n_s32(slots[slot].cut.bias); 4];
            }
            for (word, rows) in cuts.as_flattened().iter().enumerate() {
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
            passing[slot] = passing_rows(pack, slot, |row| sums[row]);
        }
    }
}
