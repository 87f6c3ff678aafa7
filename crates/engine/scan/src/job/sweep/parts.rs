//! Cuts a sweep into parts by its rows, so that a turn stays short however many deep searches share it.

use std::ops::Range;

use tideline_vectors::{BLOCK_ROWS, CodedQuery};

use super::{SweepOutput, SweepQuery, fill, hull, rows_of, shortlists, together};
use crate::job::Job;
use crate::plan::Slice;

/// One part takes about as long as sweeping a whole slice for so many shallow searches.
const QUERIES_PER_PART: usize = 128;
/// A search counts as one query for so many of its hits, up to the second number.
const HITS_PER_QUERY: u32 = 512;
const MOST_QUERIES_PER_SEARCH: u32 = 8;

/// A sweep between two of its parts. The default one has not begun.
#[derive(Default)]
pub struct Sweep {
    coded: Vec<CodedQuery>,
    outputs: Vec<SweepOutput>,
    /// The words of the block's bits that are left, and how many a part takes.
    rest: Range<usize>,
    part_words: usize,
}

pub enum Swept<'a> {
    Partly(Sweep),
    /// The caller must [deliver](SweepQuery::deliver) each output.
    Wholly(Vec<(SweepQuery<'a>, SweepOutput)>),
}

impl Sweep {
    /// Sweeps the next part. All the slices have one position, and each call must get the same ones.
    pub fn advance<'a>(mut self, slices: &[(&'a Job, &'a Slice)]) -> Swept<'a> {
        let Some(rows) = rows_of(slices) else {
            return Swept::Wholly(Vec::new());
        };
        let mut coded = std::mem::take(&mut self.coded).into_iter();
        let queries = slices.iter().map(|&(job, slice)| SweepQuery::on(rows, job, slice, coded.next()));
        let queries = Vec::from_iter(queries);
        if self.outputs.is_empty() {
            self.begin(&queries);
        }
        let part = self.rest.start..self.rest.end.min(self.rest.start + self.part_words);
        self.rest.start = part.end;
        fill(&queries, &mut self.outputs, part.clone());
        together::score_if_shared(&queries, &mut self.outputs, part);
        if self.rest.is_empty() {
            return Swept::Wholly(queries.into_iter().zip(self.outputs).collect());
        }
        self.outputs.iter_mut().for_each(|it| it.earlier = it.shortlist.survivors().len());
        Swept::Partly(Self { coded: queries.into_iter().map(|it| it.coded).collect(), ..self })
    }

    fn begin(&mut self, queries: &[SweepQuery]) {
        self.outputs = queries.iter().zip(shortlists(queries)).map(|(it, list)| it.output(list)).collect();
        self.rest = hull(queries.iter().map(SweepQuery::words));
        let blocks = self.rest.len().div_ceil(BLOCK_ROWS as usize / 64) as u32;
        self.part_words =
            self.rest.len().div_ceil(parts(queries.iter().map(|it| it.job.query.limit), blocks));
    }
}

impl SweepQuery<'_> {
    /// The words of the block's bits in which its slice lies.
    pub(super) fn words(&self) -> Range<usize> {
        let Range { start, end } = self.slice.passing.bounds();
        ((start - self.base) / 64) as usize..(end - self.base).div_ceil(64) as usize
    }
}

/// For searches with these limits, and a slice as wide as so many `blocks`. A shallow search counts once at any width,
/// since each part costs it what wide slices are to save.
fn parts(limits: impl Iterator<Item = u32>, blocks: u32) -> usize {
    let weight = |limit: u32| (limit / HITS_PER_QUERY).min(MOST_QUERIES_PER_SEARCH);
    let queries = limits.map(|limit| (blocks * weight(limit)).max(1) as usize);
    queries.sum::<usize>().div_ceil(QUERIES_PER_PART)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_part_has_fewer_rows_the_more_deep_searches_share_it() {
        let cases = [(1, u32::MAX), (128, 1000), (16, 10_000), (17, 10_000), (128, 10_000)];
        let parts = |blocks| cases.map(|(count, limit)| parts(std::iter::repeat_n(limit, count), blocks));
        assert_eq!([1, 4].map(parts), [[1, 1, 1, 2, 8], [1, 4, 4, 5, 32]]);
    }
}
