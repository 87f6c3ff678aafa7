//! Scans one slice of codes for all the jobs that want it, and shortlists what each cannot rule out.

mod parts;
mod sum;
mod together;

use std::ops::Range;

use tideline_index::SegmentView;
use tideline_kernels::{Isa, prefetch};
use tideline_model::{Held, Result, Score};
use tideline_postings::DocSet;
use tideline_vectors::{Block, CodedQuery, Request, WIDE_ROWS};

use super::Job;
use super::best_texts::BestText;
use crate::plan::Slice;
use crate::shortlist::{Shortlist, Survivor, nth_highest};
use crate::speculation::SAMPLED_ONE_IN;
use crate::top::reaches;
pub use parts::{Sweep, Swept};
use sum::SumScan;
pub use sum::vector_too_low;

/// Every word of a block's bits.
const ALL_WORDS: Range<usize> = 0..WIDE_ROWS as usize / 64;
/// Shorter lists reserve nothing. Only the sweeps that threads have begun have any, so they can't add up to much.
const SHORT_LIST_BYTES: usize = 32 << 10;

/// One job's part in the sweep of one slice.
pub struct SweepQuery<'a> {
    pub isa: Isa,
    pub slice: &'a Slice,
    pub job: &'a Job,
    /// It may be another job's view of the segment, so it is used only for what no snapshot changes.
    segment: &'a SegmentView,
    pub block: Block<'a>,
    /// The ordinal of the block's row 0.
    pub base: u32,
    pub coded: CodedQuery,
    /// In a weighted sum, those that lie within the slice's bounds.
    best_texts: &'a [BestText],
}

/// What a sweep finds for one query.
pub struct SweepOutput {
    shortlist: Shortlist,
    sum: Option<SumScan>,
    /// How many of the survivors came from earlier parts of the sweep.
    earlier: usize,
    /// The memory for long lists.
    held: Option<Held>,
}

/// Sweeps a slice for one job. The caller must then [deliver](SweepQuery::deliver) the output.
pub fn sweep<'a>(job: &'a Job, slice: &'a Slice) -> Vec<(SweepQuery<'a>, SweepOutput)> {
    let mut sweep = Sweep::default();
    loop {
        match sweep.advance(&[(job, slice)]) {
            Swept::Partly(rest) => sweep = rest,
            Swept::Wholly(outputs) => return outputs,
        }
    }
}

/// Each job's empty list. Those that have no level for the slice sweep a sample of it first, together.
fn shortlists(queries: &[SweepQuery]) -> Vec<Shortlist> {
    let mut starts = Vec::from_iter(queries.iter().map(|it| it.job.start_of(it.slice)));
    let samples = queries.iter().zip(&starts).enumerate().filter_map(|(place, (query, start))| {
        let rank = start.rank_to_sample?;
        let passing = &query.slice.passing;
        let word = |number: u32| if number.is_multiple_of(SAMPLED_ONE_IN) { passing.word(number) } else { 0 };
        let sample = Slice { passing: DocSet::from_words(passing.bounds(), word), ..*query.slice };
        (!sample.passing.is_empty()).then_some((place, rank, sample))
    });
    let samples = Vec::from_iter(samples);
    let sampling = Vec::from_iter(samples.iter().map(|(place, _, sample)| {
        let SweepQuery { job, segment, block, .. } = queries[*place];
        SweepQuery::on((segment, block), job, sample, None)
    }));
    let lists = samples.iter().map(|&(place, rank, _)| Shortlist::new(rank, starts[place].list.threshold()));
    let mut outputs = Vec::from_iter(sampling.iter().zip(lists).map(|(query, list)| query.output(list)));
    fill(&sampling, &mut outputs, ALL_WORDS);
    for ((query, output), &(place, rank, _)) in sampling.iter().zip(outputs).zip(&samples) {
        // The sweep of the whole slice reports an error that matters.
        let Ok(list) = query.finish(output) else { continue };
        let mut estimates = Vec::from_iter(list.survivors().iter().map(|it| query.job.estimate(it)));
        if estimates.len() > rank as usize {
            starts[place].speculate(query.job, nth_highest(&mut estimates, rank as usize));
        }
    }
    starts.into_iter().zip(queries).map(|(start, query)| start.into_list(query.job)).collect()
}

/// Sweeps the documents that have their bits in these `words`.
fn fill(queries: &[SweepQuery], outputs: &mut [SweepOutput], words: Range<usize>) {
    let Some(first) = queries.first() else { return };
    // Unfiltered searches of one snapshot all want the same documents.
    let mut distinct: Vec<(&DocSet, Vec<u64>)> = Vec::new();
    let places = Vec::from_iter(queries.iter().map(|SweepQuery { slice, block, .. }| {
        distinct.iter().position(|(passing, _)| passing.is_same_as(&slice.passing)).unwrap_or_else(|| {
            let mut wanted = wanted_in(block, slice);
            wanted.truncate(words.end);
            wanted.iter_mut().take(words.start).for_each(|word| *word = 0);
            distinct.push((&slice.passing, wanted));
            distinct.len() - 1
        })
    }));
    let requests = queries.iter().zip(&*outputs).zip(places);
    let requests = requests.map(|((it, output), place)| Request {
        coded: &it.coded,
        wanted: &distinct[place].1,
        threshold: output.threshold(),
    });
    first.block.sweep(first.isa, &Vec::from_iter(requests), |place, uppers| {
        let query = &queries[place];
        let output = &mut outputs[place];
        match &mut output.sum {
            None => uppers.closely_following(output.shortlist.threshold(), |row, bounds| {
                query.list(query.base + row, Score::ZERO, bounds, &mut output.shortlist);
                output.shortlist.threshold()
            }),
            Some(sum) => sum.take(&uppers, query, &mut output.shortlist),
        }
        output.reserve_if_long(query.job);
        output.threshold()
    });
}

/// A bit for each document of the block that is in the slice and has a vector.
pub fn wanted_in(block: &Block, slice: &Slice) -> Vec<u64> {
    let bounds = slice.passing.bounds();
    let base = block.base();
    let mut wanted = block.presence()[..(bounds.end - base).div_ceil(64) as usize].to_vec();
    slice.passing.keep_members(base / 64, &mut wanted);
    wanted
}

impl Job {
    /// Takes a matching document, once, with its text score and the close bounds of its vector's.
    #[inline(always)]
    pub(super) fn list(
        &self,
        (segment, ordinal): (u32, u32),
        text: Score,
        [lower, upper]: [f32; 2],
        shortlist: &mut Shortlist,
    ) {
        let mut lower = self.blend(text, lower);
        let upper = self.blend(text, upper);
        if upper.value() < shortlist.threshold() {
            return;
        }
        if let Some(after) = &self.query.after {
            let is_paged_past = |score| reaches(after, score, || self.segments().id(segment, ordinal));
            if is_paged_past(lower) {
                return;
            } else if is_paged_past(upper) {
                lower = Score::new(f32::NEG_INFINITY);
            }
        }
        shortlist.push(Survivor { lower: lower.value(), upper: upper.value(), text, segment, ordinal });
    }

    /// Whether its query needs planes that are not in memory.
    pub(super) fn may_stream(&self) -> bool {
        let mut codes = self.segments().iter().filter_map(SegmentView::codes);
        codes.any(|codes| codes.may_stream(self.settings.isa, self.vector(), &self.rotated))
    }
}

impl SweepOutput {
    /// Only ties and deep searches have long lists.
    #[inline]
    fn reserve_if_long(&mut self, job: &Job) {
        let bytes = self.shortlist.bytes_with(0) + self.sum.as_ref().map_or(0, SumScan::kept_bytes);
        if bytes > SHORT_LIST_BYTES {
            self.reserve(job, bytes);
        }
    }

    /// Without room the job fails, and lists no more.
    #[cold]
    fn reserve(&mut self, job: &Job, bytes: usize) {
        let held = self.held.get_or_insert_with(|| job.room.held());
        if job.failure.get().is_some() || job.or_fail(held.grow_to(bytes)).is_none() {
            self.shortlist.raise(f32::INFINITY);
        }
    }

    /// The sweep may leave out a vector that scores below this.
    fn threshold(&self) -> f32 {
        self.sum.as_ref().map_or(self.shortlist.threshold(), SumScan::vector_needed)
    }
}

/// The block that holds all of these slices, which have one position.
fn rows_of<'a>(slices: &[(&'a Job, &Slice)]) -> Option<(&'a SegmentView, Block<'a>)> {
    let &(job, first) = slices.first()?;
    let segment = &job.segments()[first.segment as usize];
    let codes = segment.codes().expect("the plan checked the dimensions");
    Some((segment, codes.block_around(hull(slices.iter().map(|(_, slice)| slice.passing.bounds())))))
}

fn hull<T: Copy + Default + Ord>(ranges: impl Iterator<Item = Range<T>>) -> Range<T> {
    ranges.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).unwrap_or_default()
}

impl<'a> SweepQuery<'a> {
    /// `coded` is that of an earlier part of the same sweep.
    fn on(
        (segment, block): (&'a SegmentView, Block<'a>),
        job: &'a Job,
        slice: &'a Slice,
        coded: Option<CodedQuery>,
    ) -> Self {
        let isa = job.settings.isa;
        let base = block.base();
        let best_texts = job.best_texts.get().map_or(&[][..], |texts| texts.of(slice));
        best_texts.first().into_iter().for_each(prefetch);
        Self {
            isa,
            slice,
            job,
            segment,
            block,
            base,
            coded: coded.unwrap_or_else(|| block.code_query(isa, job.vector(), &job.rotated)),
            best_texts,
        }
    }

    fn output(&self, mut shortlist: Shortlist) -> SweepOutput {
        let sum =
            self.job.best_texts.get().map(|texts| SumScan::begin(texts.ordinary(), self, &mut shortlist));
        SweepOutput { shortlist, sum, earlier: 0, held: None }
    }

    #[inline(always)]
    fn list(&self, ordinal: u32, text: Score, bounds: [f32; 2], shortlist: &mut Shortlist) {
        self.job.list((self.slice.segment, ordinal), text, bounds, shortlist);
    }

    /// Completes the shortlist. For a weighted sum, that means looking up the text of what the sweep has kept.
    pub fn finish(&self, SweepOutput { mut shortlist, sum, .. }: SweepOutput) -> Result<Shortlist> {
        if let Some(sum) = sum {
            sum.finish(self, &mut shortlist)?;
        }
        Ok(shortlist)
    }

    /// Hands the output to the job. Returns whether the caller must see to it that the job gets a turn.
    pub fn deliver(self, output: SweepOutput) -> Result<bool> {
        let matches = if self.job.query.count { self.matches()? } else { 0 };
        self.job.shortlist(self.slice, matches.into(), self.finish(output)?)
    }

    fn with_vector(&self) -> DocSet {
        let word = |word: u32| {
            self.block.presence()[(word - self.base / 64) as usize] & self.slice.passing.word(word)
        };
        DocSet::from_words(self.slice.passing.bounds(), word)
    }

    fn matches(&self) -> Result<u32> {
        let with_vector = self.with_vector();
        let Some(text) = self.job.query.ranking.text() else { return Ok(with_vector.len()) };
        Ok(self.segment.postings().holding_any(text, &self.slice.passing)?.or(&with_vector).len())
    }
}
