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
use tideline_vectors::UpperBounds;

use super::SweepQuery;
use crate::job::Job;
use crate::job::best_texts::BestText;
use crate::shortlist::Shortlist;

/// A smaller batch of look-ups would spend most of its time on opening the lists.
const FIRST_BATCH: usize = 128;

/// A slice's scan, from before its sweep until after it.
pub struct SumScan {
    ordinary: Option<Score>,
    has_listed_best: bool,
    /// No lower vector score lifts an ordinary text to `threshold`, which the shortlist has had.
    vector_needed: f32,
    threshold: f32,
    /// The other documents that the sweep has kept, each with the bounds of its vector's score.
    kept: Vec<(u32, [f32; 2])>,
    /// They are looked up once there are this many, so that a low threshold can rise during the sweep.
    batch: usize,
    outcome: Result<()>,
}

impl SumScan {
    /// The slice's best texts are the likeliest to raise the threshold, so without one they are listed first. Otherwise
    /// they wait until the sweep has brought their rows into the cache.
    pub fn begin(ordinary: Option<Score>, query: &SweepQuery, shortlist: &mut Shortlist) -> Self {
        let has_listed_best = shortlist.threshold() == f32::NEG_INFINITY;
        if has_listed_best {
            list_best_texts(query, shortlist);
        }
        let (vector_needed, threshold) = (f32::NEG_INFINITY, f32::NEG_INFINITY);
        let mut scan = Self {
            ordinary,
            has_listed_best,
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

    /// The memory of the documents that wait for their texts.
    pub fn kept_bytes(&self) -> usize {
        self.kept.capacity() * size_of::<(u32, [f32; 2])>()
    }

    fn follow(&mut self, job: &Job, shortlist: &Shortlist) {
        if shortlist.threshold() > self.threshold {
            self.threshold = shortlist.threshold();
            let text = self.ordinary.unwrap_or(Score::ZERO);
            self.vector_needed = self.vector_needed.max(vector_too_low(job, text, self.threshold));
        }
    }

    pub fn take(&mut self, uppers: &UpperBounds, query: &SweepQuery, shortlist: &mut Shortlist) {
        uppers.closely_reaching(self.vector_needed, |row, bounds| match self.ordinary {
            _ if query.is_best_text(query.base + row) => {}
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
        if !self.has_listed_best {
            list_best_texts(query, shortlist);
        }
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
        while let Some((_, scored)) = scorer.next_window(units_needed(job, 0.0, shortlist)) {
            for it in scored.iter().filter(|it| !query.is_best_text(it.ordinal)) {
                query.list(it.ordinal, score::text(it.units), [0.0; 2], shortlist);
            }
        }
        Ok(())
    }
}

impl SweepQuery<'_> {
    fn is_best_text(&self, ordinal: u32) -> bool {
        self.best_texts.binary_search_by_key(&ordinal, |it| it.ordinal).is_ok()
    }
}

fn list_best_texts(query: &SweepQuery, shortlist: &mut Shortlist) {
    // A slice that is swept again lacks the documents that it has already listed.
    let mut best = query.best_texts.to_vec();
    best.retain(|it| query.slice.passing.contains(it.ordinal));
    if best.is_empty() {
        return;
    }
    let too_low = |it: &BestText| vector_too_low(query.job, score::text(it.units), shortlist.threshold());
    let documents = Vec::from_iter(best.iter().map(|it| (it.ordinal - query.base, too_low(it))));
    query.block.bound_each(&query.coded, &documents, |place, bounds| {
        query.list(best[place].ordinal, score::text(best[place].units), bounds, shortlist);
    });
}

/// A vector score whose sum with `text` falls short of `threshold`, and nearly the highest such, or else minus
/// infinity. It is found by algebra and then checked, so rounding can't make it too high.
#[inline]
pub fn vector_too_low(job: &Job, text: Score, threshold: f32) -> f32 {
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
