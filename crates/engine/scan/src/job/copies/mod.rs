//! Lists the promising [sets of copies](CopySets) before a job plans its sweep, and takes them out of that.
//!
//! The sets are taken in the order of their likely best scores, for as long as those reach the cutoff. Those scores are
//! guesses, and need not be right: a set that isn't taken is swept like any other documents, unless it is [set aside](aside).

mod aside;

use std::sync::Arc;

use tideline_index::{CopySet, CopySets};
use tideline_model::{Result, Score, score};
use tideline_postings::DocSet;
use tideline_vectors::BLOCK_ROWS;

use super::Job;
use super::collector::Collector;
use crate::filtering::{Passing, Progress};
use crate::plan::check_shape;
use crate::shortlist::Shortlist;
pub use aside::Aside;

/// With fewer copies that pass the filter, coding the query for them costs more than it saves.
const LEAST_PASSING: f64 = 12.0;
/// Before more copies are taken, and whenever their number has doubled, a sample shows whether they can be hits at all.
const MOST_UNSAMPLED: f64 = 768.0;
/// It has one document for so many copies, up to the second number.
const COPIES_PER_SAMPLED: f64 = 12.0;
const MOST_SAMPLED: usize = 768;
/// A sample is taken to hold at most this many times its share of the hits, and one more.
const SAMPLED_EXCESS: f64 = 4.0;
/// Without copies, a search scores fewer documents than this for each hit.
const MOST_READS_PER_HIT: f64 = 1.5;
/// It takes as many more as so many of the smallest sets have to suggest that there are copies.
const TELLING_SETS: usize = 2;

/// A job's way through its sets, between two turns.
pub struct CopyScan {
    /// For each segment, the documents that pass the filter and have not been listed.
    passing: Vec<Passing>,
    /// The most promising last.
    prospects: Vec<Prospect>,
    /// About how many documents the sets so far had, and how many they may have before the next sample.
    likely_taken: f64,
    unsampled: f64,
}

struct Prospect {
    segment: u32,
    sets: Arc<CopySets>,
    place: usize,
    likely_passing: f64,
    likely_best: f32,
}

impl CopyScan {
    pub fn new(job: &Job, passing: Vec<Passing>) -> Result<Self> {
        let (segments, mut prospects) = (job.shards.segments()?, Vec::new());
        for ((segment, view), Passing { documents, unconfirmed }) in (0..).zip(segments.iter()).zip(&passing)
        {
            assert!(unconfirmed.is_none(), "a ranking by vector has its whole filter applied first");
            let may_pay = documents.bounds().len() as f64 >= LEAST_PASSING;
            if let Some(sets) = may_pay.then(|| view.copy_sets()).flatten() {
                check_shape(std::slice::from_ref(&job.shards.views[job.shards.owner(segment)]), &job.query)?;
                prospects.extend(job.prospects(segment, &sets, documents)?);
            }
        }
        prospects.sort_by(|a, b| a.likely_best.total_cmp(&b.likely_best));
        Ok(Self { passing, prospects, likely_taken: 0.0, unsampled: MOST_UNSAMPLED })
    }

    /// Its last turn returns the documents that are left.
    pub fn take_turn(mut self, job: &Job) -> Result<Progress> {
        let mut listed = 0;
        while let Some(next) = self.prospects.pop() {
            // Too many survivors must be read before more come, and only a sweep sees to that.
            let Some(threshold) = job.threshold_unless_overfull().filter(|&it| next.likely_best >= it) else {
                break;
            };
            self.likely_taken += next.likely_passing;
            if self.likely_taken > self.unsampled && self.is_outranked_by_sample(job, &next)? {
                break;
            }
            let set = &next.sets.sets[next.place];
            let tie = set.tie(job.settings.isa, job.vector()).filter(|_| job.query.ranking.text().is_none());
            let documents = &mut self.passing[next.segment as usize].documents;
            let (places, rest) = split(documents, set);
            match tie {
                Some((score, by_id)) => job.offer_tie(next.segment, Score::new(score), by_id, documents)?,
                None => job.list_copies(next.segment, set, &places, threshold)?,
            }
            *documents = rest;
            job.count_matches_in(next.segment, places.len() as u64);
            listed += places.len() as u32 + documents.bounds().len() as u32 / u64::BITS;
            if listed >= job.turn_documents() {
                *job.paused_copy_scan.lock() = Some(Box::new(self));
                return Ok(Progress::Turns(1));
            }
        }
        Ok(Progress::Done(self.passing))
    }

    fn is_outranked_by_sample(&mut self, job: &Job, next: &Prospect) -> Result<bool> {
        self.unsampled = 2.0 * self.likely_taken;
        let all: f64 = self.passing.iter().map(|it| f64::from(it.documents.len())).sum();
        let blocks = self.passing[next.segment as usize].documents.cut(BLOCK_ROWS).take(2);
        let block = blocks.max_by_key(|it| it.bounds().len()).unwrap_or_default();
        let size = MOST_SAMPLED.min((self.likely_taken / COPIES_PER_SAMPLED) as usize);
        let sample = Vec::from_iter(block.iter().take(size));
        let most_hits =
            1 + (SAMPLED_EXCESS * f64::from(job.query.limit) * sample.len() as f64 / all.max(1.0)) as usize;
        Ok(most_hits < sample.len()
            && most_hits < job.count_better(next.segment, &sample, next.likely_best)?)
    }
}

/// The places of the set's members that are among the `documents`, and the other documents.
fn split(documents: &DocSet, set: &CopySet) -> (Vec<usize>, DocSet) {
    let bounds = documents.bounds();
    let first = bounds.start / u64::BITS;
    let mut words = vec![u64::MAX; (bounds.end.div_ceil(u64::BITS) - first) as usize];
    documents.keep_members(first, &mut words);
    let [start, end] = [bounds.start, bounds.end].map(|edge| set.ordinals.partition_point(|&it| it < edge));
    let mut places = Vec::with_capacity(end - start);
    for (place, ordinal) in (start..end).zip(&set.ordinals[start..end]) {
        let (word, bit) = (&mut words[(ordinal / u64::BITS - first) as usize], 1 << (ordinal % u64::BITS));
        if *word & bit != 0 {
            places.push(place);
        }
        *word &= !bit;
    }
    (places, DocSet::from_words(bounds, |index| words[(index - first) as usize]))
}

impl Job {
    /// A segment's sets of which enough documents are likely to pass.
    fn prospects(&self, segment: u32, sets: &Arc<CopySets>, passing: &DocSet) -> Result<Vec<Prospect>> {
        let bounds = passing.bounds();
        let share = f64::from(passing.len()) / bounds.len() as f64;
        let likely_passing = |CopySet { ordinals, span, .. }: &CopySet| {
            let common = span.start.max(bounds.start)..span.end.min(bounds.end);
            share * (ordinals.len() * common.len()) as f64 / span.len() as f64
        };
        let wanted = Vec::from_iter(
            (0..sets.sets.len()).filter(|&it| likely_passing(&sets.sets[it]) >= LEAST_PASSING),
        );
        if wanted.is_empty() {
            return Ok(Vec::new());
        }
        let texts =
            self.texts_of(segment, &Vec::from_iter(wanted.iter().map(|&it| sets.sets[it].span.start)))?;
        let vectors =
            sets.outlooks(self.settings.isa, self.vector(), &wanted).into_iter().map(|it| it.likely_best);
        let prospect = |((place, text), vector)| Prospect {
            segment,
            sets: sets.clone(),
            place,
            likely_passing: likely_passing(&sets.sets[place]),
            likely_best: self.blend(text, vector).value(),
        };
        Ok(wanted.into_iter().zip(texts).zip(vectors).map(prospect).collect())
    }

    /// The text scores of some ascending ordinals, which are 0 in a ranking by vector alone.
    fn texts_of(&self, segment: u32, ordinals: &[u32]) -> Result<Vec<Score>> {
        if self.query.ranking.text().is_none() {
            return Ok(vec![Score::ZERO; ordinals.len()]);
        }
        let postings = self.segments()[segment as usize].postings();
        let scored = self.lists_of(segment)?.score(self.settings.isa, postings, ordinals, 0)?;
        assert_eq!(scored.len(), ordinals.len(), "every document gets at least no units");
        Ok(scored.iter().map(|it| score::text(it.units)).collect())
    }

    /// How many of some ascending ordinals of one block very likely score more than `score`, and are on no earlier page.
    fn count_better(&self, segment: u32, ordinals: &[u32], score: f32) -> Result<usize> {
        let codes = self.segments()[segment as usize].codes().expect("a segment with copies has vectors");
        let (block, texts) = (codes.block(ordinals[0] / BLOCK_ROWS), self.texts_of(segment, ordinals)?);
        let probes = ordinals
            .iter()
            .zip(&texts)
            .map(|(it, &text)| (it % BLOCK_ROWS, self.vector_reached(text, score)));
        let coded = block.code_query(self.settings.isa, self.vector(), &self.rotated);
        let mut list = Shortlist::new(ordinals.len() as u32, score);
        block.bound_each(&coded, &Vec::from_iter(probes), |place, bounds| {
            self.list((segment, ordinals[place]), texts[place], bounds, &mut list);
        });
        Ok(list.survivors().iter().filter(|it| self.estimate(it) > score).count())
    }

    /// Offers those of some documents with one score that pass. After one more than the limit, the floor covers the rest.
    fn offer_tie(&self, segment: u32, score: Score, by_id: &[u32], passing: &DocSet) -> Result<()> {
        let mut collector = Collector::new(self, self.segments(), segment);
        let mut offered = 0;
        for &ordinal in by_id.iter().filter(|&&ordinal| passing.contains(ordinal)) {
            if offered > self.query.limit || !collector.admits(ordinal, score) {
                break;
            }
            offered += u32::from(collector.wants(ordinal, score));
            collector.offer(ordinal, score);
        }
        collector.refresh()
    }

    fn list_copies(&self, segment: u32, set: &CopySet, places: &[usize], threshold: f32) -> Result<()> {
        let ordinals = Vec::from_iter(places.iter().map(|&place| set.ordinals[place]));
        let bounds = set.bounds(self.settings.isa, self.vector(), places);
        let mut list = Shortlist::new(self.query.limit, threshold);
        for ((&ordinal, text), bounds) in ordinals.iter().zip(self.texts_of(segment, &ordinals)?).zip(bounds)
        {
            self.list((segment, ordinal), text, bounds, &mut list);
        }
        self.shortlist_unswept(list)
    }

    /// If the job has scored many needless documents, its segments may have copies.
    pub(super) fn note_reads(&self, reads: usize) {
        let needless = reads as f64 - MOST_READS_PER_HIT * f64::from(self.query.limit);
        if needless < (TELLING_SETS * CopySets::least_size(0)) as f64 {
            return;
        }
        let rows: usize = self.segments().iter().map(|it| it.rows() as usize).sum();
        if needless >= (TELLING_SETS * CopySets::least_size(rows)) as f64 {
            self.segments()
                .iter()
                .for_each(|it| it.note_needless_reads(needless * f64::from(it.rows()) / rows as f64));
        }
    }
}
