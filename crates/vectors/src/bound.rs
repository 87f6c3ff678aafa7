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
//!
//! **The screen.** Most rows are far below the cutoff, and an estimate in `f32` shows that for less.
//! Its two terms are at most `2|q||β|` and `2|q||sc|` in size, cannot overflow, and are rounded five
//! times at most: `2^-19·|q|(|β| + |sc|)` covers that three times over. Underflow loses `2^-150`, which
//! is then multiplied by less than `2^85`. A row is passed over only if this estimate, these errors
//! and the radius, each with the largest measures of its window, stay below the `f32` before the cutoff.

use tideline_kernels::{CODE_BIAS, Isa, Multiplier, Query, prefetch};

use crate::codes::Block;
use crate::layout::Measures;
use crate::split::{QueryCode, SplitQuery, split_row};

/// Covers all `f64` errors 16 times over, and is a thirtieth of an `f32`'s precision.
const ROUNDING: f64 = 1.0 / (1u64 << 28) as f64;
const SCREEN_ROUNDING: f64 = 1.0 / (1u64 << 19) as f64;
const SCREEN_UNDERFLOW: f64 = 1.0 / (1u64 << 60) as f64;

/// A query, coded for one block.
pub struct Probe {
    pub(crate) integers: Query,
    along: f64,
    step: f64,
    rest: f64,
    lost: f64,
    whole: f64,
}

/// The [`Measures`] of some rows, by field, so that all queries can sweep them with SIMD.
#[repr(C, align(64))]
pub struct Columns<const N: usize> {
    narrow: [[f32; N]; 5],
    wide: [[f64; N]; 5],
    /// The largest size in each.
    largest: [f64; 5],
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

fn round_up(value: f64) -> f32 {
    let nearest = value as f32;
    if f64::from(nearest) < value { nearest.next_up() } else { nearest }
}

impl Probe {
    pub(crate) fn new(isa: Isa, query: &[f32], axis: &[f32]) -> Self {
        Self::take(isa, &mut SplitQuery::new(isa, query, axis))
    }

    fn take(isa: Isa, split: &mut SplitQuery) -> Self {
        let QueryCode { integers, step, lost } = split.take_code(isa);
        Self { integers, along: split.along, step, rest: split.rest, lost, whole: split.whole }
    }

    /// What [`Self::may_reach`] asks of a row in `columns`, if its upper bound is to be at least `least`.
    #[inline(always)]
    pub(crate) fn screen<const N: usize>(&self, columns: &Columns<N>, least: f32) -> f32 {
        let [along, _, lost, kept, slack] = columns.largest;
        let errors = SCREEN_ROUNDING * self.whole * (along + kept) + SCREEN_UNDERFLOW;
        (f64::from(least.next_down()) - (self.radius(lost, kept, slack) + errors)) as f32
    }

    /// Whether any row passes the `screen`. `sums` are this probe's products with their codes.
    #[inline(always)]
    pub(crate) fn may_reach<const N: usize>(&self, sums: &[i32], columns: &Columns<N>, screen: f32) -> bool {
        let (along, step) = (self.along as f32, self.step as f32);
        let rows = sums.iter().zip(&columns.narrow[0][..sums.len()]).zip(&columns.narrow[1][..sums.len()]);
        rows.fold(false, |any, ((&sum, row_along), row_step)| {
            any | (along * row_along + step * (row_step * sum as f32) >= screen)
        })
    }

    /// `sums` are this probe's products with the codes of the rows in `columns`.
    #[inline(always)]
    pub(crate) fn uppers<const N: usize>(&self, sums: &[i32], columns: &Columns<N>, out: &mut [f32]) {
        let column = |field: usize| &columns.wide[field][..sums.len()];
        let (along, step, lost, kept, slack) = (column(0), column(1), column(2), column(3), column(4));
        let out = &mut out[..sums.len()];
        for i in 0..sums.len() {
            let product = f64::from(sums[i]);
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
        rows.iter().for_each(|&row| prefetch(&self.measures[row as usize]));
        let mut split = SplitQuery::new(isa, query, self.axis);
        let (mut probe, fine) = (Probe::take(isa, &mut split), split.take_code(isa));
        probe.lost = fine.lost;
        let mut multiplier = Multiplier::new(isa);
        multiplier.load(&[&probe.integers, &fine.integers]);
        multiplier.multiply(self.codes, rows, &[]);
        let (sums, fine_sums) = (multiplier.sums(0), multiplier.sums(1));
        let upper = |(i, &row): (usize, &u32)| {
            let Measures { along, step, lost, kept, slack } = self.measures[row as usize];
            let product = probe.step * f64::from(sums[i]) + fine.step * f64::from(fine_sums[i]);
            let estimate = probe.along * f64::from(along) + f64::from(step) * product;
            (estimate + probe.radius(lost.into(), kept.into(), slack.into())) as f32
        };
        rows.iter().enumerate().map(upper).collect()
    }
}

impl<const N: usize> Columns<N> {
    pub fn new() -> Box<Self> {
        Box::new(Self { narrow: [[0.0; N]; 5], wide: [[0.0; N]; 5], largest: [0.0; 5] })
    }

    #[inline(always)]
    pub fn gather(&mut self, measures: &[Measures], rows: &[u32]) {
        for (i, &row) in rows.iter().take(N).enumerate() {
            let Measures { along, step, lost, kept, slack } = measures[row as usize];
            for (column, value) in self.narrow.iter_mut().zip([along, step, lost, kept, slack]) {
                column[i] = value;
            }
        }
        for ((narrow, wide), largest) in self.narrow.iter().zip(&mut self.wide).zip(&mut self.largest) {
            let narrow = &narrow[..rows.len()];
            wide.iter_mut().zip(narrow).for_each(|(wide, &value)| *wide = value.into());
            *largest =
                f32::from_bits(narrow.iter().fold(0, |most, value| most.max(value.abs().to_bits()))).into();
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
