//! Fetches a group's rows while the groups before it are multiplied.
//!
//! The fetches must be spread among the products. A Zen 5 drops most of a long burst, and other processors stall on it.

use super::{GROUP_ROWS, Measures, Plane};
use crate::tiles::Line;
use crate::{LINE_BYTES, prefetch, prefetch_address};

/// A group's rows in a plane are one page of memory. A processor reads faster from so many pages of each plane at once.
const STREAMS: usize = 4;

/// The lines that one call of a kernel is to fetch.
#[derive(Clone, Copy, Default)]
pub struct Ahead<'a> {
    /// Where they would be in the first group.
    lines: &'a [*const Line],
    rows_on: usize,
}

/// The lines that are fetched just before the first group, a row after another. Only the last rows of that group are among
/// them, and the others are of later groups. So a group has had all its lines fetched when its turn comes.
pub fn first_lines(planes: &[Plane]) -> impl Iterator<Item = *const Line> {
    let rows = (0..GROUP_ROWS).map(|number| {
        let (stream, place) = (number % STREAMS, number / STREAMS);
        (STREAMS - 1 - stream) * GROUP_ROWS + stream * (GROUP_ROWS / STREAMS) + place
    });
    rows.flat_map(move |row| planes.iter().map(move |plane| plane.codes.as_ptr().wrapping_add(row)))
}

#[inline(always)]
pub fn fetch_measures(planes: &[Plane], group: usize) {
    for measures in planes.iter().filter_map(|it| it.measures.as_chunks::<GROUP_ROWS>().0.get(group)) {
        measures.iter().step_by(LINE_BYTES / size_of::<Measures>()).for_each(prefetch);
    }
}

impl<'a> Ahead<'a> {
    /// `lines` are some of the [`first_lines`], and `group` is the one that is multiplied.
    #[inline(always)]
    pub fn new(lines: &'a [*const Line], group: usize) -> Self {
        Self { lines, rows_on: (group + 1) * GROUP_ROWS }
    }

    /// Fetches just these lines.
    #[cfg(target_arch = "x86_64")]
    #[inline(always)]
    pub fn at(lines: &'a [*const Line]) -> Self {
        Self { lines, rows_on: 0 }
    }

    /// Fetches its line of this number, if it has so many.
    #[inline(always)]
    pub fn fetch_one(self, number: usize) {
        if let Some(line) = self.lines.get(number) {
            prefetch_address(line.wrapping_add(self.rows_on));
        }
    }

    #[inline(always)]
    pub fn fetch_all(self) {
        (0..self.lines.len()).for_each(|number| self.fetch_one(number));
    }

    /// One of `count` equal parts.
    #[inline(always)]
    pub fn part(self, number: usize, count: usize) -> Self {
        let end = |number: usize| (self.lines.len() * number) as u32 / count as u32;
        Self { lines: &self.lines[end(number) as usize..end(number + 1) as usize], ..self }
    }
}
