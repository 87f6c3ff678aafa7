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
//! **A closer bound.** Half of the radius is the query's own loss. Coding that too, as
//! `f = t'·d' + f'`, moves `t's(d'·c)` into the estimate and leaves `|f'||sc|`, which is next to
//! nothing. It takes a second multiplication. Its roundings are counted above.

use bytemuck::{Pod, Zeroable};
use tideline_kernels::{Isa, LINE_BYTES, prefetch};

use crate::codes::Block;
use crate::layout::{CODE_BIAS, Measures};
use crate::split::{Role, Split, code_loss, split};

/// Covers all `f64` errors 16 times over, and is a thirtieth of an `f32`'s precision.
const ROUNDING: f64 = 1.0 / (1u64 << 28) as f64;

/// A query, coded for one block.
pub struct Probe {
    lines: Vec<Line>,
    /// What the rows' bias adds to every product.
    bias: i32,
    along: f64,
    step: f64,
    rest: f64,
    lost: f64,
    whole: f64,
}

/// Aligned, since the kernel loads a query again for every four rows.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Line([i8; LINE_BYTES]);

/// The [`Measures`] of some rows, by field, so that all queries can sweep them with SIMD.
#[repr(align(64))]
pub struct Columns<const N: usize>([[f64; N]; 5]);

/// Writes a row's biased codes and returns its measures.
pub fn encode_row(isa: Isa, row: &[f32], axis: &[f32], codes: &mut [u8]) -> Measures {
    let split = split(isa, row, axis, Role::Row, bytemuck::cast_slice_mut(codes));
    codes.iter_mut().for_each(|code| *code = code.wrapping_add(CODE_BIAS));
    Measures {
        along: split.along as f32,
        step: split.step as f32,
        lost: round_up(split.lost),
        kept: round_up(split.kept),
        slack: round_up(2.0 * split.skew + ROUNDING * split.whole),
    }
}

fn round_up(value: f64) -> f32 {
    let nearest = value as f32;
    if f64::from(nearest) < value { nearest.next_up() } else { nearest }
}

impl Probe {
    pub(crate) fn new(isa: Isa, query: &[f32], axis: &[f32]) -> Self {
        Self::with_loss(isa, query, axis).0
    }

    fn with_loss(isa: Isa, query: &[f32], axis: &[f32]) -> (Self, Vec<f64>) {
        let mut lines = vec![Line::zeroed(); query.len().div_ceil(LINE_BYTES)];
        let codes = bytemuck::cast_slice_mut(&mut lines);
        let Split { along, step, rest, lost, whole, loss, .. } = split(isa, query, axis, Role::Query, codes);
        (Self { bias: bias(codes), lines, along, step, rest, lost, whole }, loss)
    }

    pub(crate) fn codes(&self) -> &[i8] {
        bytemuck::cast_slice(&self.lines)
    }

    /// `sums` are this probe's products with the codes of the rows in `columns`.
    #[inline(always)]
    pub(crate) fn uppers<const N: usize>(&self, sums: &[i32], columns: &Columns<N>, out: &mut [f32]) {
        let [along, step, lost, kept, slack] = &columns.0;
        for i in 0..N.min(sums.len()).min(out.len()) {
            let product = f64::from(sums[i].wrapping_sub(self.bias));
            let estimate = self.along * along[i] + self.step * step[i] * product;
            out[i] = (estimate + self.radius(lost[i], kept[i], slack[i])) as f32;
        }
    }

    /// Estimate + radius is above the `f32` before `upper`, so this is at most estimate - radius,
    /// give or take one more `f64` rounding. With no radius, the upper bound is the score.
    #[inline]
    pub(crate) fn lower(&self, row: &Measures, upper: f32) -> f32 {
        let radius = self.radius(row.lost.into(), row.kept.into(), row.slack.into());
        if radius == 0.0 { upper } else { (f64::from(upper.next_down()) - 2.0 * radius) as f32 }
    }

    #[inline(always)]
    fn radius(&self, lost: f64, kept: f64, slack: f64) -> f64 {
        self.rest * lost + self.lost * kept + self.whole * slack
    }
}

impl Block<'_> {
    /// Upper bounds with about half the radius, for the few rows that a sweep could not rule out.
    pub fn close_uppers(&self, isa: Isa, query: &[f32], rows: &[u32]) -> Vec<f32> {
        let (mut probe, loss) = Probe::with_loss(isa, query, self.axis);
        let mut fine = vec![0; probe.codes().len()];
        let fine_step;
        (fine_step, probe.lost) = code_loss(isa, loss, &mut fine);
        let (mut sums, fine_bias) = (vec![0; 2 * rows.len()], bias(&fine));
        rows.iter().for_each(|&row| prefetch(&self.measures[row as usize]));
        isa.code_dots(self.codes, rows, &[], &[probe.codes(), &fine], &mut sums);
        let upper = |(i, &row): (usize, &u32)| {
            let Measures { along, step, lost, kept, slack } = self.measures[row as usize];
            let product = probe.step * f64::from(sums[i] - probe.bias)
                + fine_step * f64::from(sums[rows.len() + i] - fine_bias);
            let estimate = probe.along * f64::from(along) + f64::from(step) * product;
            (estimate + probe.radius(lost.into(), kept.into(), slack.into())) as f32
        };
        rows.iter().enumerate().map(upper).collect()
    }
}

fn bias(codes: &[i8]) -> i32 {
    i32::from(CODE_BIAS) * codes.iter().fold(0i32, |sum, &code| sum.wrapping_add(code.into()))
}

impl<const N: usize> Columns<N> {
    pub fn new() -> Box<Self> {
        Box::new(Self([[0.0; N]; 5]))
    }

    #[inline(always)]
    pub fn gather(&mut self, measures: &[Measures], rows: &[u32]) {
        for (i, &row) in rows.iter().take(N).enumerate() {
            let Measures { along, step, lost, kept, slack } = measures[row as usize];
            for (column, value) in self.0.iter_mut().zip([along, step, lost, kept, slack]) {
                column[i] = f64::from(value);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::round_up;

    #[test]
    fn only_what_an_f32_cannot_hold_is_rounded_up() {
        let values = [0.0, 1e-300, 1.0f64.next_down(), 1.0, 1.0f64.next_up()];
        assert_eq!(values.map(round_up), [0.0, 0.0f32.next_up(), 1.0, 1.0, 1.0f32.next_up()]);
    }
}
