//! Scores one row exactly for several queries, side by side, so that no addition waits for another.

use crate::portable::{LANES, end_dot};
use crate::{Isa, Kind, prefetch_address};

impl Isa {
    /// Calls `visit` with the [`Self::exact_dot`] of the row and each of the queries, in their order. Meanwhile
    /// it fetches a `later` row.
    pub fn exact_dots(self, row: &[f32], queries: &[&[f32]], later: &[u8], mut visit: impl FnMut(f64)) {
        assert!(queries.iter().all(|it| it.len() == row.len()), "vectors of one collection have one length");
        if self.0 == Kind::Portable {
            return queries.iter().for_each(|query| visit(self.exact_dot(query, row)));
        }
        for some in queries.chunks(4) {
            match *some {
                [a, b, c, d] => self.fused_dots(row, [a, b, c, d], later, &mut visit),
                [a, b, c] => self.fused_dots(row, [a, b, c], later, &mut visit),
                [a, b] => self.fused_dots(row, [a, b], later, &mut visit),
                _ => self.fused_dots(row, [some[0]], later, &mut visit),
            }
        }
    }

    /// A product of two `f32` is exact in `f64`, so fusing it with the addition changes no bit.
    #[inline(always)]
    fn fused_dots<const N: usize>(
        self,
        row: &[f32],
        queries: [&[f32]; N],
        later: &[u8],
        mut visit: impl FnMut(f64),
    ) {
        let sums = self.vectorize(
            #[inline(always)]
            || {
                let lines = row.as_chunks::<LANES>().0;
                let mut query_lines = [lines; N];
                for place in 0..N {
                    query_lines[place] = &queries[place].as_chunks::<LANES>().0[..lines.len()];
                }
                let mut sums = [[0.0; LANES]; N];
                for (number, line) in lines.iter().enumerate() {
                    prefetch_address(later.as_ptr().wrapping_add(number * size_of_val(line)));
                    // Without link-time optimisation, an iterator over the queries leaves this loop scalar.
                    for place in 0..N {
                        let query = &query_lines[place][number];
                        for i in 0..LANES {
                            sums[place][i] = f64::from(query[i]).mul_add(line[i].into(), sums[place][i]);
                        }
                    }
                }
                sums
            },
        );
        sums.into_iter().zip(queries).for_each(|(lanes, query)| visit(end_dot(lanes, query, row)));
    }
}
