//! Guesses a query's best rows from their first planes, in which the scores of text embeddings have most of their variance.

use std::cmp::Reverse;

use super::kernel::{self, FirstFactors};
use super::{GROUP_ROWS, PlaneQuery, for_each_bit};
use crate::Line;

impl PlaneQuery {
    /// The `count` wanted rows with the largest close products in the first few `planes`, in no order.
    pub fn most_promising(&self, planes: &[&[Line]], wanted: &[u64], count: usize) -> Vec<u32> {
        let wanted = &wanted[..wanted.len().min(planes[0].len() / GROUP_ROWS)];
        let mut rows = Vec::with_capacity(wanted.iter().map(|word| word.count_ones() as usize).sum());
        for (group, &word) in wanted.iter().enumerate() {
            match word {
                u64::MAX => rows.extend((group * GROUP_ROWS) as u32..((group + 1) * GROUP_ROWS) as u32),
                _ => for_each_bit(group, word, |row| rows.push(row as u32)),
            }
        }
        let best = self.best_products(planes, &rows, count);
        best.into_iter().map(|(_, place)| rows[place as usize]).collect()
    }

    /// The `count` largest close products with these `rows` of the first few planes, in no order, each with its place among
    /// the rows.
    pub(super) fn best_products(&self, planes: &[&[Line]], rows: &[u32], count: usize) -> Vec<(i32, u32)> {
        let mut products = vec![0; rows.len()];
        kernel::first_products(self.isa, FirstFactors { query: &self.close, planes, rows }, &mut products);
        let (mut best, mut kept, mut least) = (vec![(0, 0); products.len().min(2 * count + 1)], 0, i32::MIN);
        // Whether a row is kept can't be predicted. So it is written in any case, and counted if it is.
        for (place, &product) in (0..).zip(&products) {
            best[kept] = (product, place);
            kept += usize::from(product > least);
            if kept > 2 * count {
                (least, kept) = (move_best_first(&mut best, count), count);
            }
        }
        if kept > count {
            move_best_first(&mut best[..kept], count);
        }
        best.truncate(kept.min(count));
        best
    }
}

/// Returns the largest product after the best `count`.
#[inline(never)]
fn move_best_first(rows: &mut [(i32, u32)], count: usize) -> i32 {
    rows.select_nth_unstable_by_key(count, |&(product, _)| Reverse(product)).1.0
}
