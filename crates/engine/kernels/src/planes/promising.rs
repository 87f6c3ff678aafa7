//! Guesses a query's best rows from their first plane, in which the scores of text embeddings have most of their variance.

use std::cmp::Reverse;

use super::scan::for_each_bit;
use super::{GROUP_ROWS, Plane, PlaneQuery, kernel};
use crate::prefetch;

/// A row is fetched this many rows before it is multiplied.
const ROWS_AHEAD: usize = 48;

impl PlaneQuery {
    /// The `count` wanted rows with the largest close products in the `first` plane, in no order.
    pub fn most_promising(&self, first: Plane, wanted: &[u64], count: usize) -> Vec<u32> {
        let wanted = &wanted[..wanted.len().min(first.codes.len() / GROUP_ROWS)];
        let mut rows = Vec::with_capacity(wanted.iter().map(|word| word.count_ones() as usize).sum());
        for (group, &word) in wanted.iter().enumerate() {
            match word {
                u64::MAX => rows.extend((group * GROUP_ROWS) as u32..((group + 1) * GROUP_ROWS) as u32),
                _ => for_each_bit(group, word, |row| rows.push(row as u32)),
            }
        }
        let mut best = Vec::with_capacity(2 * count + 1);
        self.isa.vectorize(
            #[inline(always)]
            || {
                let (values, excess, mut least) = (self.close[0].values, self.close[0].excess, i32::MIN);
                for (place, &row) in rows.iter().enumerate() {
                    prefetch(&first.codes[*rows.get(place + ROWS_AHEAD).unwrap_or(&row) as usize]);
                    let line = &first.codes[row as usize];
                    let product = kernel::product(line, &values) + excess * i32::from(line[0]);
                    if product > least {
                        best.push((product, row));
                        if best.len() > 2 * count {
                            least = keep_best(&mut best, count);
                        }
                    }
                }
            },
        );
        if best.len() > count {
            keep_best(&mut best, count);
        }
        best.into_iter().map(|(_, row)| row).collect()
    }
}

/// Returns the largest product that it has dropped.
#[inline(never)]
fn keep_best(rows: &mut Vec<(i32, u32)>, count: usize) -> i32 {
    let (dropped, _) = *rows.select_nth_unstable_by_key(count, |&(product, _)| Reverse(product)).1;
    rows.truncate(count);
    dropped
}
