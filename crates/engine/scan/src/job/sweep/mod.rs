//! Scans one slice of codes for all the jobs that want it, and shortlists what each cannot rule out.

mod sum;

use tideline_index::SegmentView;
use tideline_kernels::Isa;
use tideline_model::{Ranking, Result, Score};
use tideline_postings::{DocSet, Scorer};
use tideline_vectors::{BLOCK_ROWS, Block, CodedQuery, Request};

use super::Job;
use crate::plan::Slice;
use crate::shortlist::{Shortlist, Survivor};
use crate::top::reaches;
use sum::VectorBounds;

/// One job's part in the sweep of one slice.
pub struct SweepQuery<'a> {
    pub isa: Isa,
    pub slice: &'a Slice,
    pub job: &'a Job,
    segment: &'a SegmentView,
    pub block: Block<'a>,
    /// The ordinal of the block's row 0.
    pub base: u32,
    pub coded: CodedQuery,
    /// A bit for each row of the block that passes the filter and has a vector.
    pub wanted: Vec<u64>,
}

/// What a sweep finds for one query.
pub struct SweepOutput {
    shortlist: Shortlist,
    /// For a weighted sum, whose text is scored after the sweep.
    vector_bounds: Option<VectorBounds>,
}

/// All the slices have the same position. The caller must then [deliver](SweepQuery::deliver) each output.
pub fn sweep<'a>(slices: &[(&'a Job, &'a Slice)]) -> Vec<(SweepQuery<'a>, SweepOutput)> {
    let queries: Vec<SweepQuery> = slices.iter().map(|&(job, slice)| SweepQuery::new(job, slice)).collect();
    let Some(first) = queries.first() else { return Vec::new() };
    let mut outputs: Vec<SweepOutput> = queries.iter().map(SweepQuery::empty_output).collect();
    let requests = queries.iter().zip(&outputs);
    let requests = requests.map(|(it, output)| Request {
        coded: &it.coded,
        wanted: &it.wanted,
        threshold: output.threshold(),
    });
    first.block.sweep(first.isa, &Vec::from_iter(requests), |place, uppers| {
        let query = &queries[place];
        let output = &mut outputs[place];
        match &mut output.vector_bounds {
            None => uppers.reaching(output.shortlist.threshold(), |row, upper| {
                query.consider(query.base + row, Score::ZERO, upper, &mut output.shortlist);
            }),
            Some(bounds) => bounds.take(&uppers, query),
        }
        output.threshold()
    });
    queries.into_iter().zip(outputs).collect()
}

impl SweepOutput {
    /// The sweep may leave out a vector that scores below this.
    fn threshold(&self) -> f32 {
        self.vector_bounds.as_ref().map_or(self.shortlist.threshold(), VectorBounds::threshold)
    }
}

impl<'a> SweepQuery<'a> {
    fn new(job: &'a Job, slice: &'a Slice) -> Self {
        let isa = job.settings.isa;
        let segment = &job.segments()[slice.segment as usize];
        let bounds = slice.passing.bounds();
        let base = bounds.start - bounds.start % BLOCK_ROWS;
        let block = segment.codes().expect("the plan checked the dimensions").block(base / BLOCK_ROWS);
        let mut wanted = block.presence()[..(bounds.end - base).div_ceil(64) as usize].to_vec();
        slice.passing.keep_members(base / 64, &mut wanted);
        Self {
            isa,
            slice,
            job,
            segment,
            block,
            base,
            coded: block.code_query(isa, job.vector(), &job.rotated),
            wanted,
        }
    }

    fn empty_output(&self) -> SweepOutput {
        let shortlist = self.job.shortlist_for(self.slice);
        let is_sum = matches!(self.job.query.ranking, Ranking::Sum { .. });
        let vector_bounds = is_sum.then(|| VectorBounds::new(self, shortlist.threshold()));
        SweepOutput { shortlist, vector_bounds }
    }

    /// Takes a matching document, once, with its text score and the upper bound of its vector's.
    #[inline]
    pub fn consider(&self, ordinal: u32, text: Score, vector_upper: f32, shortlist: &mut Shortlist) {
        if self.job.blend(text, vector_upper).value() < shortlist.threshold() {
            return;
        }
        let [lower, upper] = self.block.close_bounds(&self.coded, ordinal - self.base);
        let mut lower = self.job.blend(text, lower);
        let upper = self.job.blend(text, upper);
        if upper.value() < shortlist.threshold() {
            return;
        }
        if let Some(after) = &self.job.query.after {
            let is_paged_past = |score| reaches(after, score, || self.segment.id(ordinal));
            if is_paged_past(lower) {
                return;
            } else if is_paged_past(upper) {
                lower = Score::new(f32::NEG_INFINITY);
            }
        }
        let lower = lower.value();
        let upper = upper.value();
        let segment = self.slice.segment;
        shortlist.push(Survivor { lower, upper, text, segment, ordinal });
    }

    /// Completes the shortlist. For a weighted sum, that means scoring the slice's text.
    pub fn finish(&self, SweepOutput { mut shortlist, vector_bounds }: SweepOutput) -> Result<Shortlist> {
        if let (Some(text), Some(bounds)) = (self.job.query.ranking.text(), vector_bounds) {
            let terms = self.job.segments().terms(std::iter::once(self.slice.segment), text);
            let scorer = Scorer::of_terms(self.segment.postings(), terms.into_iter(), &self.job.plan().bm25)?;
            sum::scan(scorer, bounds, self, &mut shortlist);
        }
        Ok(shortlist)
    }

    /// Hands the output to the job. Returns whether the caller must see to it that the job gets a turn.
    pub fn deliver(self, output: SweepOutput) -> Result<bool> {
        let matches = if self.job.query.count { self.matches()? } else { 0 };
        self.job.shortlist(self.slice, matches.into(), self.finish(output)?)
    }

    fn matches(&self) -> Result<u32> {
        let word = |word: u32| self.wanted[(word - self.base / 64) as usize];
        let with_vector = DocSet::from_words(self.slice.passing.bounds(), word);
        let Some(text) = self.job.query.ranking.text() else { return Ok(with_vector.len()) };
        Ok(self.segment.postings().holding_any(text, &self.slice.passing)?.or(&with_vector).len())
    }
}
