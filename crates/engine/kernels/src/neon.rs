//! NEON with the dot product extension. It multiplies signed bytes only, so it takes the bias out of
//! each row's codes, and its sums start from 0.

use std::arch::aarch64::*;
use std::arch::asm;

use crate::LINE_BYTES;
use crate::query::{PIECE_BYTES, Piece};
use crate::tiles::{Kernel, TILE_ROWS, Tile, Tiles};

pub struct Neon;

#[target_feature(enable = "dotprod")]
pub fn multiply(tiles: Tiles) {
    // SAFETY: this function requires what the kernel does.
    unsafe { tiles.run::<Neon>() }
}

impl Kernel for Neon {
    const PACKED: usize = 1;
    const PACKS: usize = 4;
    type Lanes = int32x4_t;

    #[inline]
    #[target_feature(enable = "dotprod")]
    unsafe fn multiply<const N: usize>(
        tile: &Tile,
        packs: [&[Piece]; N],
        _fetch: impl Fn(usize),
    ) -> [[int32x4_t; TILE_ROWS]; N] {
        let mut sums = [[vdupq_n_s32(0); TILE_ROWS]; N];
        for piece in 0..tile[0].len() * LINE_BYTES / PIECE_BYTES {
            let mut rows = [vdupq_n_s8(i8::MIN); TILE_ROWS];
            for (row, lines) in rows.iter_mut().zip(tile) {
                // SAFETY: the caller gave rows of one length.
                *row =
                    veorq_s8(*row, unsafe { vld1q_s8(lines.as_ptr().byte_add(piece * PIECE_BYTES).cast()) });
            }
            for (sums, pack) in sums.iter_mut().zip(packs) {
                // SAFETY: the caller gave the pieces that `Query::near` makes for such rows.
                let query = unsafe { vld1q_s8(pack.as_ptr().add(1 + piece).cast()) };
                for (sum, row) in sums.iter_mut().zip(&rows) {
                    *sum = add_products(*sum, *row, query);
                }
            }
        }
        sums
    }

    #[inline]
    #[target_feature(enable = "dotprod")]
    unsafe fn add_lanes([a, b, c, d]: [int32x4_t; 4]) -> impl AsRef<[[i32; 4]]> {
        // SAFETY: both types are 16 bytes of plain integers.
        [unsafe {
            std::mem::transmute::<int32x4_t, [i32; 4]>(vpaddq_s32(vpaddq_s32(a, b), vpaddq_s32(c, d)))
        }]
    }
}

/// `vdotq_s32`, which stable Rust does not offer yet.
#[inline]
#[target_feature(enable = "dotprod")]
pub fn add_products(mut sums: int32x4_t, a: int8x16_t, b: int8x16_t) -> int32x4_t {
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
