//! Rows whose close bounds are put off, so that the most promising of them can go first.
//!
//! A close bound costs as much as sweeping a dozen rows, and is computed for each row whose rough bound reaches
//! the threshold. If rows are taken in the order of the sweep, the threshold starts low and rises slowly, and a
//! search with a large k computes close bounds for almost half of its first slice. If the rows with the highest
//! rough bounds go first, the threshold is at once nearly as high as that slice can make it.
//!
//! Only the order changes: each row is still offered to the shortlist once.

use crate::shortlist::Shortlist;

/// If no more rows of a window than this reach the threshold, the threshold is good enough already.
/// They are then taken at once, while their codes are in the cache.
const MAX_PROMPT_ROWS: usize = 16;
/// Rows wait until there are this many for each place in the shortlist.
const WAITING_ROWS_PER_PLACE: usize = 32;
/// This many rows go first for each place. It is more than one, since rough bounds rank rows only roughly.
const FIRST_ROWS_PER_PLACE: usize = 2;

/// A row of a block, and the rough upper bound of its score.
pub type RoughRow = (u32, f32);

#[derive(Default)]
pub struct DeferredRows(Vec<RoughRow>);

impl DeferredRows {
    /// `find` adds one window's rows to a list. `offer` is called with those whose turn has come.
    pub fn add_window(
        &mut self,
        shortlist: &mut Shortlist,
        find: impl FnOnce(&mut Vec<RoughRow>),
        offer: impl Fn(&[RoughRow], &mut Shortlist),
    ) {
        let start = self.0.len();
        find(&mut self.0);
        if self.0.len() - start <= MAX_PROMPT_ROWS {
            offer(&self.0[start..], shortlist);
            self.0.truncate(start);
        } else if self.0.len() >= WAITING_ROWS_PER_PLACE * shortlist.places() {
            self.flush(shortlist, offer);
        }
    }

    /// Calls `offer` with every waiting row that could still enter the shortlist.
    pub fn flush(&mut self, shortlist: &mut Shortlist, offer: impl Fn(&[RoughRow], &mut Shortlist)) {
        let first_rows = FIRST_ROWS_PER_PLACE * shortlist.places();
        if self.0.len() > first_rows {
            let others = self.0.len() - first_rows;
            self.0.select_nth_unstable_by(others, |a, b| a.1.total_cmp(&b.1));
            offer(&self.0[others..], shortlist);
            shortlist.raise_threshold();
            self.0.truncate(others);
        }
        self.0.retain(|&(_, upper)| upper >= shortlist.threshold());
        offer(&self.0, shortlist);
        self.0.clear();
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;
    use crate::shortlist::tests::survivor;

    /// Sweeps rows that score as their number says, in windows of 100, and returns those that were offered.
    fn offered(limit: u32, rows: u32) -> Vec<u32> {
        let offered = RefCell::new(Vec::new());
        let offer = |rows: &[RoughRow], shortlist: &mut Shortlist| {
            for &(row, upper) in rows {
                offered.borrow_mut().push(row);
                shortlist.push(survivor(row, upper, upper));
            }
        };
        let mut shortlist = Shortlist::new(limit, f32::NEG_INFINITY);
        let mut deferred = DeferredRows::default();
        for first in (0..rows).step_by(100) {
            let window = (first..rows.min(first + 100)).map(|row| (row, row as f32));
            deferred.add_window(&mut shortlist, |list| list.extend(window), offer);
        }
        deferred.flush(&mut shortlist, offer);
        let mut offered = offered.take();
        offered.sort_unstable();
        offered
    }

    #[test]
    fn the_best_rows_go_first_and_spare_the_others() {
        assert_eq!(offered(49, 1000), Vec::from_iter(900..1000));
    }

    #[test]
    fn each_row_is_offered_once_if_all_are_needed() {
        assert_eq!(offered(2000, 1010), Vec::from_iter(0..1010));
    }
}
