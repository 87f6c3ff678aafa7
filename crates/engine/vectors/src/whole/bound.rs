//! The bound, and why it holds.
//!
//! With `u` the block's axis, a row is `x = βu + r` with `r = s·c + e`, and a query is `q = αu + p`
//! with `p = t·d + f`, where `c` and `d` are the codes and `e` and `f` what they lost. These are
//! definitions of `r`, `e`, `p` and `f` in real numbers, so whatever `u`, `β`, `s`, `α` and `t` are:
//!
//! ```text
//! q·x = β(q·u) + ts(d·c)  +  p·e + f·(sc) + α(u·r)
//! ```
//!
//! The first two terms are the estimate, and `d·c` is an exact integer. By Cauchy-Schwarz, and
//! since `α` is `q·u`, the rest is at most `|p||e| + |f||sc| + |q||u·r|` in size: the radius.
//!
//! **Rounding.** `α`, the lengths, the estimate, the radius and the score's own lanes are all
//! computed in `f64` by at most 8,192 additions, so each is off by less than `2^-39` of a product of
//! lengths. No such product exceeds `4|q||x|`, since taking the nearest `β` or code never lengthens
//! what is left. A non-zero `|q||x|` lies between `2^-298` and `2^93`, so `f64` neither overflows nor
//! loses anything of that order to underflow. There are fewer than 32 such errors, under
//! `2^-32·|q||x|` together, and the radius gains `2^-28·|q||x|`. The axis has length 1 only to within
//! `2^-23`, so `|α|` can pass `|q|` by as much: `|u·r|` is doubled. Stored lengths are rounded up,
//! as too much costs time and too little loses a hit.
//!
//! So estimate ± radius encloses the `f64` that the score is rounded from. Rounding to `f32` is
//! monotone, so the rounded ends enclose the score, subnormal or not.
//!
//! **Two bounds.** That is the *close* bound. Its `d` has 12 bits, so `|f|` is next to nothing. A sweep first
//! takes a *rough* one of every row, with the coarser `d` that its kernel wants, and in `f32`. No term of
//! that can overflow, and each is rounded at most nine times. Their sizes add up to less than
//! `3|q|(|β| + |e| + |sc| + slack)`, so `2^-18` of a third of that covers the errors twice over.
//! Underflow loses `2^-150` at a time, which is then multiplied by less than `2^85`.

use std::sync::OnceLock;

use tideline_kernels::{CODE_BIAS, Isa, Query, round_up};

use super::Measures;
use crate::split::{QueryCode, ROUGH_UNDERFLOW, ROUNDING, SplitQuery, split_row};

const ROUGH_ROUNDING: f32 = 1.0 / (1u64 << 18) as f32;

/// A query, coded for one block.
pub struct CodedQuery {
    isa: Isa,
    split: SplitQuery,
    pub(crate) integers: Query,
    rough: Rough,
    /// It is made on first use, since many blocks have no row that needs a close bound.
    close: OnceLock<QueryCode<Vec<i16>>>,
}

/// What a row's measures are multiplied by, for its rough bound.
#[derive(Clone, Copy)]
struct Rough {
    along: f32,
    step: f32,
    radius: [f32; 3],
}

/// The [`Measures`] of some rows, by field, so that all queries can sweep them with SIMD.
#[repr(C, align(64))]
pub struct Columns<const N: usize> {
    along: [f32; N],
    step: [f32; N],
    /// `lost`, `kept`, and `slack` with what the rough bound's rounding adds.
    sizes: [[f32; N]; 3],
    largest: [f32; 3],
}

/// Writes a row's biased codes and returns its measures.
pub fn encode_row(isa: Isa, row: &[f32], axis: &[f32], codes: &mut [u8]) -> Measures {
    let split = split_row(isa, row, axis, bytemuck::cast_slice_mut(codes));
    codes.iter_mut().for_each(|code| *code = code.wrapping_add(CODE_BIAS));
    Measures {
        along: split.along as f32,
        step: split.step as f32,
        lost: round_up(split.lost),
        kept: round_up(split.kept),
        slack: round_up(2.0 * split.skew + ROUNDING * split.whole),
    }
}

impl CodedQuery {
    pub(crate) fn new(isa: Isa, query: &[f32], axis: &[f32]) -> Self {
        let split = SplitQuery::new(isa, query, axis);
        let QueryCode { integers, step, lost } = split.rough_code(isa);
        let radius = [split.rest, lost, split.whole].map(|length| length as f32);
        let rough = Rough { along: split.along as f32, step: step as f32, radius };
        Self { isa, split, integers, rough, close: OnceLock::new() }
    }

    /// False only if no rough bound reaches `threshold`, since rounding is monotone. It takes half the work of computing them.
    #[inline(always)]
    pub(crate) fn may_reach<const N: usize>(
        &self,
        sums: &[i32],
        columns: &Columns<N>,
        threshold: f32,
    ) -> bool {
        let rough = self.rough;
        let radius = self.rough.radius(columns.largest);
        let rows = sums.iter().zip(&columns.along).zip(&columns.step);
        let reaches =
            |((&sum, &along), &step)| u32::from(rough.estimate(along, step, sum) + radius >= threshold);
        // Counting takes fewer instructions than `any`.
        rows.map(reaches).fold(0, u32::wrapping_add) > 0
    }

    /// `sums` are this query's products with the codes of the rows in `columns`.
    #[inline(always)]
    pub(crate) fn rough_uppers<const N: usize>(&self, sums: &[i32], columns: &Columns<N>, out: &mut [f32]) {
        let rough = self.rough;
        let Columns { along, step, sizes: [lost, kept, slack], .. } = columns;
        for i in 0..N.min(sums.len()).min(out.len()) {
            out[i] = rough.estimate(along[i], step[i], sums[i]) + rough.radius([lost[i], kept[i], slack[i]]);
        }
    }

    /// The lower and the upper bound.
    #[inline]
    pub(crate) fn close_bounds(&self, row: &Measures, codes: &[u8]) -> [f32; 2] {
        let query = &self.split;
        let code = self.close.get_or_init(|| self.split.close_code(self.isa));
        let [along, step, lost, kept, slack] =
            [row.along, row.step, row.lost, row.kept, row.slack].map(f64::from);
        let product = f64::from(self.isa.code_dot(codes, &code.integers));
        let estimate = query.along * along + code.step * step * product;
        let radius = query.rest * lost + code.lost * kept + query.whole * slack;
        [(estimate - radius) as f32, (estimate + radius) as f32]
    }
}

impl Rough {
    #[inline(always)]
    fn estimate(self, along: f32, step: f32, sum: i32) -> f32 {
        self.along * along + self.step * (step * sum as f32)
    }

    #[inline(always)]
    fn radius(self, [lost, kept, slack]: [f32; 3]) -> f32 {
        self.radius[0] * lost + self.radius[1] * kept + self.radius[2] * slack + ROUGH_UNDERFLOW
    }
}

impl<const N: usize> Columns<N> {
    pub fn new() -> Self {
        Self { along: [0.0; N], step: [0.0; N], sizes: [[0.0; N]; 3], largest: [0.0; 3] }
    }

    #[inline(always)]
    pub fn gather<'a>(&mut self, rows: impl ExactSizeIterator<Item = &'a Measures>) {
        let count = N.min(rows.len());
        let [lost, kept, slack] = &mut self.sizes;
        for (i, row) in (0..N).zip(rows) {
            self.along[i] = row.along;
            self.step[i] = row.step;
            lost[i] = row.lost;
            kept[i] = row.kept;
            slack[i] = row.slack;
        }
        for i in 0..count {
            slack[i] += ROUGH_ROUNDING * (self.along[i].abs() + lost[i] + kept[i] + slack[i]);
        }
        for (sizes, largest) in self.sizes.iter().zip(&mut self.largest) {
            // Sizes order as their bits do, and integers can be compared in any order.
            *largest = f32::from_bits(sizes[..count].iter().fold(0, |most, size| most.max(size.to_bits())));
        }
    }
}
