//! NEON with the dot product extension. It multiplies signed bytes only, so a row's byte `x` is
//! taken as `x - 128`, and 128 times the query's sum is added back.

use std::arch::aarch64::*;
use std::arch::asm;

use crate::LINE_BYTES;
use crate::tiles::{Kernel, Line, TILE_ROWS, Tile, Tiles};

/// Twenty sums, four rows, a query and two constants fill 27 of the 32 registers.
const TILE_QUERIES: usize = 4;
const STEP_BYTES: usize = 16;

struct Neon;

#[target_feature(enable = "dotprod")]
pub fn code_dots(tiles: Tiles) {
    // SAFETY: this function requires what the kernel does.
    unsafe { tiles.run::<Neon, TILE_QUERIES>() }
}

impl Kernel for Neon {
    #[inline]
    #[target_feature(enable = "dotprod")]
    unsafe fn multiply<const N: usize>(tile: &Tile, queries: [&[Line<i8>]; N]) -> [[i32; TILE_ROWS]; N] {
        let mut sums = [[vdupq_n_s32(0); TILE_ROWS]; N];
        let mut query_sums = [vdupq_n_s32(0); N];
        for at in (0..queries[0].len() * LINE_BYTES).step_by(STEP_BYTES) {
            let mut rows = [vdupq_n_s8(i8::MIN); TILE_ROWS];
            for (row, lines) in rows.iter_mut().zip(&tile.rows) {
                // SAFETY: the caller gave rows as long as the queries, which steps divide evenly.
                *row = veorq_s8(*row, unsafe { vld1q_s8(lines.as_ptr().byte_add(at).cast()) });
            }
            for i in 0..N {
                // SAFETY: as above.
                let query = unsafe { vld1q_s8(queries[i].as_ptr().byte_add(at).cast()) };
                query_sums[i] = add_products(query_sums[i], query, vdupq_n_s8(1));
                for (sum, row) in sums[i].iter_mut().zip(&rows) {
                    *sum = add_products(*sum, *row, query);
                }
            }
        }
        std::array::from_fn(|i| sums[i].map(|sum| vaddvq_s32(sum) + 128 * vaddvq_s32(query_sums[i])))
    }
}

/// `vdotq_s32`, which stable Rust does not offer yet.
#[inline]
#[target_feature(enable = "dotprod")]
fn add_products(mut sums: int32x4_t, a: int8x16_t, b: int8x16_t) -> int32x4_t {
    // SAFETY: the instruction touches only these registers, and this function requires it.
    unsafe {
        asm!(
            "sdot {0:v}.4s, {1:v}.16b, {2:v}.16b",
            inout(vreg) sums, in(vreg) a, in(vreg) b,
            options(pure, nomem, nostack, preserves_flags),
        );
    }
    sums
}
