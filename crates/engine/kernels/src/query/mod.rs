//! A query as small integers, in the form that one instruction set multiplies fastest.
//!
//! It is stored in pieces of 16 bytes:
//!
//! - four `i32` that a row's sums start from, which cancel the bias in the row's codes;
//! - a byte for each dimension;
//! - for AVX2 only, eight `i16` weights for each [run](avx2) of pieces.

#[cfg(target_arch = "x86_64")]
pub mod avx2;

use bytemuck::{Pod, Zeroable, cast, cast_slice_mut};

use crate::{CODE_BIAS, Isa, LINE_BYTES, MAX_CODE_BYTES};

pub const PIECE_BYTES: usize = 16;
const MAX_CODE: f32 = 127.0;
/// Adding this rounds a small `f32` to an integer, and leaves it in the low bits.
const ROUNDER: f32 = (3 << 22) as f32;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(16))]
pub struct Piece(pub [i8; PIECE_BYTES]);

/// Only [`Query::near`] can make one, and it chooses codes whose sums cannot overflow.
pub struct Query {
    pub(crate) isa: Isa,
    pub(crate) code_bytes: usize,
    pub(crate) pieces: Vec<Piece>,
}

impl Query {
    /// Chooses integers that are nearly in proportion to `values`, which lie in -1..=1 and fill whole
    /// lines. Leaves those integers in `values`, and returns the value that 1 stands for.
    #[inline(always)]
    pub fn near(isa: Isa, values: &mut [f32]) -> (Self, f32) {
        let code_bytes = values.len();
        assert!(
            code_bytes.is_multiple_of(LINE_BYTES) && code_bytes <= MAX_CODE_BYTES,
            "a code is whole lines"
        );
        assert!(values.iter().fold(true, |all, value| all & (value.abs() <= 1.0)), "values are scaled");
        let mut pieces = vec![Piece::zeroed(); 1 + code_bytes / PIECE_BYTES];
        let step = match isa.0 {
            #[cfg(target_arch = "x86_64")]
            crate::Kind::Avx2 => avx2::code(values, &mut pieces),
            _ => {
                let codes: &mut [i8] = cast_slice_mut(&mut pieces[1..]);
                for (value, code) in values.iter_mut().zip(codes) {
                    (*value, *code) = round(*value * MAX_CODE);
                }
                1.0 / MAX_CODE
            }
        };
        let sum = values.iter().fold(0i32, |sum, value| sum.wrapping_add(integer(*value)));
        pieces[0] = cast([sum.wrapping_mul(-i32::from(CODE_BIAS)), 0, 0, 0]);
        (Self { isa, code_bytes, pieces }, step)
    }
}

/// The nearest integer, both as a float and as a byte.
#[inline(always)]
pub fn round(value: f32) -> (f32, i8) {
    (value + ROUNDER - ROUNDER, integer(value) as i8)
}

/// The nearest integer. Unlike a cast, this can be vectorized.
#[inline(always)]
fn integer(value: f32) -> i32 {
    (value + ROUNDER).to_bits().wrapping_sub(ROUNDER.to_bits()) as i32
}
