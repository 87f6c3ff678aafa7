//! Bounds a few scattered rows for one query, each against a threshold of its own.

use super::{Pair, Plane, PlaneQuery, kernel};
use crate::prefetch;

/// Fewer planes seldom rule out a row that was chosen for being likely to win.
const FIRST_PROBED_PLANES: usize = 3;
const PROBES_AT_ONCE: usize = 32;
/// The close products fetch each later row while they multiply an earlier one.
const ROWS_FETCHED_FIRST: usize = 8;

/// A row that may be left out if it scores below `threshold`. The caller knows it by its `place`.
#[derive(Clone, Copy)]
pub struct Probe<Threshold = f32> {
    pub place: usize,
    pub row: usize,
    pub threshold: Threshold,
}

impl PlaneQuery {
    /// Calls `visit` with each probe's place and [close bounds](Self::close_bounds), unless its upper bound at the end
    /// of some plane is below its threshold. It overwrites the probes.
    pub fn bound_each(
        &self,
        planes: &[Plane],
        probes: &mut [Probe<i32>],
        visit: &mut dyn FnMut(usize, [i32; 2]),
    ) {
        probes.chunks_mut(PROBES_AT_ONCE).for_each(|some| self.bound_some(planes, some, visit));
    }

    /// Takes the rows through ever more planes, and fetches those only for the rows that are left.
    fn bound_some(
        &self,
        planes: &[Plane],
        mut probes: &mut [Probe<i32>],
        visit: &mut dyn FnMut(usize, [i32; 2]),
    ) {
        let mut pairs = [Pair { request: 0, row: 0, sum: 0 }; PROBES_AT_ONCE];
        pairs.iter_mut().zip(&*probes).for_each(|(pair, probe)| pair.row = probe.row as u16);
        let can_rule_out = probes.iter().any(|it| it.threshold > i32::MIN);
        let mut done = 0;
        while done < planes.len() && !probes.is_empty() {
            let end =
                planes.len().min(if can_rule_out { FIRST_PROBED_PLANES.max(2 * done) } else { usize::MAX });
            let (added, measures) = (&planes[done..end], planes[end - 1].measures);
            for probe in probes.iter().take(ROWS_FETCHED_FIRST) {
                added.iter().for_each(|plane| prefetch(&plane.codes[probe.row]));
            }
            probes.iter().for_each(|probe| prefetch(&measures[probe.row]));
            kernel::add_close_products(self.isa, added, done, &[&self.close], &mut pairs[..probes.len()]);
            let mut kept = 0;
            for number in 0..probes.len() {
                let (probe, pair) = (probes[number], pairs[number]);
                let bounds = self.close[end - 1].bounds(pair.sum, measures[probe.row]);
                if end == planes.len() && bounds[1] >= probe.threshold {
                    visit(probe.place, bounds);
                }
                (probes[kept], pairs[kept]) = (probe, pair);
                kept += usize::from(bounds[1] >= probe.threshold);
            }
            (probes, done) = (&mut probes[..kept], end);
        }
    }
}
