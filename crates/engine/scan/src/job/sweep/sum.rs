//! Scans a slice by the weighted sum of its text and vector scores, after Fagin's threshold algorithm.
//!
//! The sum never falls as either side rises, since the weights are positive and rounding is monotone. So
//! bounds on the two sides give bounds on the sum.
//!
//! The job has already found its [best texts](crate::job::best_texts), and those documents have their vectors bounded
//! one by one. Any other has at most an *ordinary* text score. So it can reach the shortlist's threshold only if its
//! vector reaches one threshold, the same for all, and a plain sweep finds the few that do. Only they have their text
//! looked up. A document without a vector scores 0 on that side, and joins them if that is enough.

use tideline_model::{Ranking, Result, Score, score};
use tideline_postings::{Scored, least_units};
use tideline_vectors::{BLOCK_ROWS, UpperBounds};

use super::SweepQuery;
use crate::job::Job;
use crate::job::best_texts::{BestText, BestTexts};
use crate::shortlist::{Shortlist, Survivor, nth_highest};

/// The first cutoff is guessed from this many of the best texts for each hit, and from at most so many in all.
const GUESSING_TEXTS_PER_HIT: usize = 8;
const MAX_GUESSING_TEXTS: usize = 2048;
/// A smaller batch of look-ups would spend most of its time on opening the lists.
const FIRST_BATCH: usize = 128;

/// A slice's scan, from before its sweep until after it.
pub struct SumScan {
    ordinary: Option<Score>,
    /// The lowest vector score that lifts an ordinary text to `threshold`, which the shortlist has had.
    vector_needed: f32,
    threshold: f32,
    /// The other documents that the sweep has kept, each with the bounds of its vector's score.
    kept: Vec<(u32, [f32; 2])>,
    /// They are looked up once there are this many, so that a low threshold can rise during the sweep.
    batch: usize,
    outcome: Result<()>,
}

impl SumScan {
    /// Shortlists the slice's best texts. They come first, because they are the likeliest to raise the threshold.
    pub fn begin(ordinary: Option<Score>, query: &SweepQuery, shortlist: &mut Shortlist) -> Self {
        list_best_texts(query, shortlist);
        let (vector_needed, threshold) = (f32::NEG_INFINITY, f32::NEG_INFINITY);
        let mut scan = Self {
            ordinary,
            vector_needed,
            threshold,
            kept: Vec::new(),
            batch: FIRST_BATCH,
            outcome: Ok(()),
        };
        scan.follow(query.job, shortlist);
        scan
    }

    /// The sweep may leave out a vector that scores below this.
    pub fn vector_needed(&self) -> f32 {
        self.vector_needed
    }

    fn follow(&mut self, job: &Job, shortlist: &Shortlist) {
        if shortlist.threshold() > self.threshold {
            self.threshold = shortlist.threshold();
            let text = self.ordinary.unwrap_or(Score::ZERO);
            self.vector_needed = least_enough(|vector| job.blend(text, vector).value() >= self.threshold);
        }
    }

    pub fn take(&mut self, uppers: &UpperBounds, query: &SweepQuery, shortlist: &mut Shortlist) {
        uppers.closely_reaching(self.vector_needed, |row, bounds| match self.ordinary {
            None => query.list(query.base + row, Score::ZERO, bounds, shortlist),
            Some(_) => self.kept.push((query.base + row, bounds)),
        });
        if self.kept.len() >= self.batch && self.outcome.is_ok() {
            self.batch *= 2;
            self.outcome = self.look_up_kept(query, shortlist);
        }
        self.follow(query.job, shortlist);
    }

    /// Shortlists the other documents that may win.
    pub fn finish(mut self, query: &SweepQuery, shortlist: &mut Shortlist) -> Result<()> {
        self.outcome.clone()?;
        self.look_up_kept(query, shortlist)?;
        if self.ordinary.is_some_and(|text| query.job.blend(text, 0.0).value() >= shortlist.threshold()) {
            Self::scan_without_vectors(query, shortlist)?;
        }
        Ok(())
    }

    fn look_up_kept(&mut self, query: &SweepQuery, shortlist: &mut Shortlist) -> Result<()> {
        let Some(highest) = self.kept.iter().map(|&(_, [_, upper])| upper).reduce(f32::max) else {
            return Ok(());
        };
        self.kept.sort_unstable_by_key(|&(ordinal, _)| ordinal);
        let ordinals = Vec::from_iter(self.kept.iter().map(|&(ordinal, _)| ordinal));
        let needed = units_needed(query.job, highest, shortlist);
        let lists = query.job.lists_of(query.slice.segment)?;
        let mut kept = self.kept.iter();
        for Scored { ordinal, units } in
            lists.score(query.isa, query.segment.postings(), &ordinals, needed)?
        {
            let &(_, bounds) = kept.find(|it| it.0 == ordinal).expect("both ascend");
            query.list(ordinal, score::text(units), bounds, shortlist);
        }
        self.kept.clear();
        Ok(())
    }

    fn scan_without_vectors(query: &SweepQuery, shortlist: &mut Shortlist) -> Result<()> {
        let SweepQuery { job, slice, .. } = query;
        let documents = slice.passing.and_not(&query.with_vector());
        if documents.is_empty() {
            return Ok(());
        }
        let lists = job.lists_of(slice.segment)?;
        let mut scorer = job.scorer(slice.segment, &lists, &documents, documents.len())?;
        let is_best = |ordinal| query.best_texts.binary_search_by_key(&ordinal, |it| it.ordinal).is_ok();
        while let Some((_, scored)) = scorer.next_window(units_needed(job, 0.0, shortlist)) {
            for it in scored.iter().filter(|it| !is_best(it.ordinal)) {
                query.list(it.ordinal, score::text(it.units), [0.0; 2], shortlist);
            }
        }
        Ok(())
    }
}

fn list_best_texts(query: &SweepQuery, shortlist: &mut Shortlist) {
    // A slice that is swept again lacks the documents that it has already listed.
    let best = Vec::from_iter(query.best_texts.iter().filter(|it| query.slice.passing.contains(it.ordinal)));
    if best.is_empty() {
        return;
    }
    let too_low = |it: &BestText| vector_too_low(query.job, score::text(it.units), shortlist.threshold());
    let documents = Vec::from_iter(best.iter().map(|it| (it.ordinal - query.base, too_low(it))));
    query.block.bound_each(&query.coded, &documents, |place, bounds| {
        query.list(best[place].ordinal, score::text(best[place].units), bounds, shortlist);
    });
}

/// A score that more than the job's limit of its very best texts probably reach. Most of a sum's hits are among
/// those, so as a speculative cutoff this spares the first slices the cost of a low threshold.
pub fn first_cutoff(job: &Job, texts: &BestTexts) -> Option<f32> {
    let limit = job.query.limit as usize;
    let count = (GUESSING_TEXTS_PER_HIT * (limit + 1)).min(MAX_GUESSING_TEXTS).min(texts.documents.len());
    if count <= 2 * limit {
        return None;
    }
    let mut best = texts.documents.clone();
    best.select_nth_unstable_by_key(count - 1, |it| std::cmp::Reverse(it.units));
    best.truncate(count);
    best.sort_unstable_by_key(BestText::block);
    let mut estimates = Vec::with_capacity(count);
    for neighbours in best.chunk_by(|a, b| a.block() == b.block()) {
        let (segment, number) = neighbours[0].block();
        let block = job.segments()[segment as usize].codes()?.block(number);
        let coded = block.code_query(job.settings.isa, job.vector(), &job.rotated);
        for &BestText { ordinal, units, .. } in neighbours {
            let text = score::text(units);
            let [lower, upper] =
                block.close_bounds(&coded, ordinal % BLOCK_ROWS).map(|it| job.blend(text, it).value());
            if job.query.after.as_ref().is_none_or(|after| upper < after.score.value()) {
                estimates.push(job.estimate(&Survivor { lower, upper, text, segment, ordinal }));
            }
        }
    }
    (limit < estimates.len()).then(|| nth_highest(&mut estimates, limit))
}

/// A vector score whose sum with `text` falls short of `threshold`, and nearly the highest such, or else minus
/// infinity. It is found by algebra and then checked, so rounding can't make it too high.
#[inline]
fn vector_too_low(job: &Job, text: Score, threshold: f32) -> f32 {
    let Ranking::Sum { weights, .. } = job.query.ranking else { unreachable!("only a sum has best texts") };
    let rest = f64::from(threshold.next_down()) - f64::from(weights.text) * f64::from(text.value());
    let vector = ((rest / f64::from(weights.vector)) as f32).next_down();
    if vector.is_finite() && job.blend(text, vector).value() < threshold { vector } else { f32::NEG_INFINITY }
}

/// The fewest units of text whose sum with `vector` reaches the shortlist's threshold.
fn units_needed(job: &Job, vector: f32, shortlist: &Shortlist) -> u64 {
    let is_enough = |text| job.blend(Score::new(text), vector).value() >= shortlist.threshold();
    least_units(Score::new(least_enough(is_enough)))
}

/// The lowest finite value that is enough, or the highest if none is. Any value above one that is enough must be too.
fn least_enough(is_enough: impl Fn(f32) -> bool) -> f32 {
    // The magnitudes of floats order as their bits do.
    let value = |rank: i64| f32::from_bits(rank.unsigned_abs() as u32).copysign(rank as f32);
    let mut high = i64::from(f32::MAX.to_bits());
    let mut low = -high;
    while low < high {
        let middle = (low + high) >> 1;
        if is_enough(value(middle)) { high = middle } else { low = middle + 1 }
    }
    value(low)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_least_that_is_enough_is_found_to_the_bit() {
        for threshold in [f32::MIN, -0.3, 0f32.next_down(), 0.0, 0f32.next_up(), 0.3, 7.0, f32::MAX] {
            assert_eq!(least_enough(|value| value >= threshold), threshold);
        }
    }
}
