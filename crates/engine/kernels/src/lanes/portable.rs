use std::array;

use super::{LANES, Lanes, QueryPlane};
use crate::tiles::Line;

#[derive(Clone, Copy)]
pub struct Portable;

impl Lanes for Portable {
    type Floats = [f32; LANES];
    /// Widened once for all queries, since most processors can multiply and add 16-bit pairs.
    type Rows = [[i16; size_of::<Line>()]; LANES];

    #[inline(always)]
    fn load(self, values: [f32; LANES]) -> Self::Floats {
        values
    }

    #[inline(always)]
    fn store(self, values: Self::Floats) -> [f32; LANES] {
        values
    }

    #[inline(always)]
    fn mul(self, a: Self::Floats, b: Self::Floats) -> Self::Floats {
        array::from_fn(|lane| a[lane] * b[lane])
    }

    #[inline(always)]
    fn mul_add(self, a: Self::Floats, b: Self::Floats, c: Self::Floats) -> Self::Floats {
        array::from_fn(|lane| a[lane] * b[lane] + c[lane])
    }

    #[inline(always)]
    fn at_least(self, values: Self::Floats, threshold: f32) -> u16 {
        values.iter().rev().fold(0, |bits, &value| bits << 1 | u16::from(value >= threshold))
    }

    #[inline(always)]
    fn load_rows(self, rows: [&Line; LANES]) -> Self::Rows {
        rows.map(|row| row.map(i16::from))
    }

    #[inline(always)]
    fn products(self, rows: &Self::Rows, query: &QueryPlane) -> Self::Floats {
        let codes = query.codes.map(i16::from);
        // It never wraps. A check for that would keep the loop from being vectorized.
        let add = |sum: i32, (&x, &q): (&i16, &i16)| sum.wrapping_add(i32::from(x) * i32::from(q));
        array::from_fn(|lane| rows[lane].iter().zip(&codes).fold(query.start, add) as f32)
    }

    #[inline(always)]
    fn product(self, row: &Line, query: &QueryPlane) -> i32 {
        let add = |sum: i32, (&x, q): (&u8, i8)| sum.wrapping_add(i32::from(x) * i32::from(q));
        row.iter().zip(query.codes).fold(query.start, add)
    }
}
