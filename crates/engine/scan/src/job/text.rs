//! Opens the posting lists of a job's ranking, and scans slices by their text.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use tideline_index::SegmentView;
use tideline_model::score::{self, Bm25};
use tideline_model::{Held, Ranking, Result, Room, ShardQuery, TextQuery};
use tideline_postings::{DocSet, FewCandidates, QueryLists, Scored, Scorer, Term, least_units};
use tideline_runtime::{read_many, read_many_here, with_neighbours};

use super::Job;
use super::collector::Collector;
use crate::plan::Slice;

/// A search of more terms and segments than this reads the other lists as it opens them.
const MOST_FETCHED_LISTS: usize = 2048;
/// Among more segments than this, a ranking by text reads few of the small ones' lists, and fetches those as it goes.
const MOST_FETCHED_SEGMENTS: usize = 64;
/// A search keeps its lists open until they take this much.
const MOST_KEPT_BYTES: usize = 8 << 20;

/// What a job needs in order to score texts.
pub struct TextSide {
    bm25: Bm25,
    /// The places of the terms that every match must hold.
    required: Vec<usize>,
    kept: Mutex<Kept>,
    has_fetched: AtomicBool,
}

/// The lists of those segments that will be needed again, and their memory. Opening a short list means reading and
/// checking all of it, which can cost more than a slice's scan.
struct Kept {
    lists: BTreeMap<u32, Arc<Lists>>,
    bytes: usize,
    held: Held,
}

/// A segment's open lists. If the ranking has many terms, their memory is reserved.
pub struct Lists(QueryLists, Held);

impl Deref for Lists {
    type Target = QueryLists;

    fn deref(&self) -> &QueryLists {
        &self.0
    }
}

impl TextSide {
    pub fn new(query: &ShardQuery, required: Vec<usize>, room: &Room) -> Self {
        let bm25 = Bm25::new(query.ranking.text().unwrap_or(&TextQuery::default()), &query.statistics);
        let kept = Kept { lists: BTreeMap::new(), bytes: 0, held: room.held() };
        Self { bm25, required, kept: kept.into(), has_fetched: false.into() }
    }
}

impl Job {
    /// At its first call, this has all of the ranking's lists that aren't cached read in one batch, so that no later
    /// turn waits for them one by one. Returns whether the job has parked for that.
    pub(super) fn fetch_lists(&self) -> Result<bool> {
        let is_first = |_: &&TextQuery| !self.text_side.has_fetched.swap(true, Relaxed);
        let Some(text) = self.query.ranking.text().filter(is_first) else { return Ok(false) };
        let segments = self.shards.segments()?;
        let is_wanted = |&it: &u32| {
            segments.len() <= MOST_FETCHED_SEGMENTS
                || !self.is_small(it)
                || !matches!(self.query.ranking, Ranking::Text(_))
        };
        let stored = (0..segments.len() as u32)
            .filter(is_wanted)
            .filter(|&it| segments[it as usize].postings().is_stored());
        let terms = segments.terms(stored.take(MOST_FETCHED_LISTS / text.terms.len().max(1)), text);
        terms.iter().filter(|_| !self.has_many_terms()).for_each(Term::prefetch_list);
        let reads = with_neighbours(terms.iter().filter_map(Term::uncached_list).collect());
        if reads.is_empty() {
            return Ok(false);
        }
        let buffers =
            self.room.hold(reads.iter().map(|(_, range)| (range.end - range.start) as usize).sum())?;
        self.park(async { (read_many(reads).await.len(), buffers) }, |_, _| Ok(()));
        Ok(true)
    }

    /// The ranking's lists in a segment.
    pub(super) fn lists_of(&self, segment: u32) -> Result<Arc<Lists>> {
        let text = self.query.ranking.text().expect("only a ranking by text has lists");
        let open = || self.open_lists(segment, &self.segments().terms(std::iter::once(segment), text));
        self.kept_lists(segment).map_or_else(open, Ok)
    }

    fn kept_lists(&self, segment: u32) -> Option<Arc<Lists>> {
        self.keeps_lists(segment).then(|| self.text_side.kept.lock().lists.get(&segment).cloned())?
    }

    fn keeps_lists(&self, segment: u32) -> bool {
        self.counts_terms || !self.is_small(segment)
    }

    /// Whether every kind of search has it in one slice.
    fn is_small(&self, segment: u32) -> bool {
        self.segments()[segment as usize].postings().documents() <= self.settings.slice_rows
    }

    fn open_lists(&self, segment: u32, terms: &[Term]) -> Result<Arc<Lists>> {
        let TextSide { bm25, required, kept, .. } = &self.text_side;
        let held =
            self.room.hold(if self.has_many_terms() { QueryLists::memory_to_score(terms) } else { 0 })?;
        let postings = self.segments()[segment as usize].postings();
        let lists = Arc::new(Lists(QueryLists::open(postings, terms, bm25, required)?, held));
        if self.keeps_lists(segment) {
            let (mut kept, bytes) = (kept.lock(), lists.heap_bytes().max(lists.1.bytes()));
            // Without room they are opened again for the next slice.
            if kept.bytes + bytes <= MOST_KEPT_BYTES && kept.held.add(bytes).is_ok() {
                kept.bytes += bytes;
                kept.lists.insert(segment, lists.clone());
            }
        }
        Ok(lists)
    }

    /// A scorer of about so many `members` of a segment.
    pub(super) fn scorer<'a>(
        &'a self,
        segment: u32,
        lists: &'a QueryLists,
        documents: &'a DocSet,
        members: u32,
    ) -> Result<Scorer<'a>> {
        Scorer::new(
            self.settings.isa,
            self.segments()[segment as usize].postings(),
            lists,
            documents,
            members,
        )
    }

    pub(super) fn scan_texts(&self, text: &TextQuery, slices: &[Slice]) -> Result<()> {
        if let [slice] = slices
            && let Some(lists) = self.kept_lists(slice.segment)
        {
            return self.scan_text(text, slice, |_, collector| self.score_by(&lists, slice, collector));
        }
        // Small segments have their terms looked up together, so that the cache misses overlap.
        let terms = self.segments().terms(slices.iter().map(|slice| slice.segment), text);
        let TextSide { bm25, required, .. } = &self.text_side;
        // The floor covers this cutoff, as it does a collector's.
        let least = self.exchange(&[], self.segments()).map_or(0, |cutoff| least_units(cutoff.score));
        let (mut left, mut uncached) = (Vec::new(), Vec::new());
        for (place, slice) in slices.iter().enumerate() {
            let terms = &terms[place * text.terms.len()..][..text.terms.len()];
            // Most small segments hold none of the terms, or only the common ones.
            match QueryLists::ceiling(terms, bm25, required) {
                Some(ceiling) if ceiling >= least => {
                    let few = self
                        .is_small(slice.segment)
                        .then(|| FewCandidates::new(terms, bm25, required, least))
                        .flatten();
                    uncached
                        .extend(few.iter().filter(|_| slices.len() > 1).flat_map(FewCandidates::prefetch));
                    left.push((slice, terms, ceiling, few));
                }
                Some(_) if self.query.count => self.count_scanned(slice, self.count_matches(text, slice)?),
                _ => self.count_scanned(slice, 0),
            }
        }
        if uncached.len() > 1 {
            read_many_here(with_neighbours(uncached));
        }
        if left.is_empty() {
            self.report_progress();
        }
        left.into_iter().try_for_each(|(slice, terms, ceiling, few)| {
            self.scan_text(text, slice, |segment, collector| match few {
                _ if ceiling < least_units(collector.least_score()) => Ok(()),
                Some(few) => {
                    offer(&few.score(segment.postings(), &slice.passing)?, collector);
                    Ok(())
                }
                None => {
                    let lists = self
                        .kept_lists(slice.segment)
                        .map_or_else(|| self.open_lists(slice.segment, terms), Ok)?;
                    self.score_by(&lists, slice, collector)
                }
            })
        })
    }

    /// `score` offers every match that the cutoff may admit.
    fn scan_text(
        &self,
        text: &TextQuery,
        slice: &Slice,
        score: impl FnOnce(&SegmentView, &mut Collector) -> Result<()>,
    ) -> Result<()> {
        self.collect(slice, |segment, collector| {
            score(segment, collector)?;
            if self.query.count { self.count_matches(text, slice) } else { Ok(0) }
        })
    }

    fn score_by(&self, lists: &QueryLists, slice: &Slice, collector: &mut Collector) -> Result<()> {
        let scorer = self.scorer(slice.segment, lists, &slice.passing, slice.documents)?;
        offer_scores(scorer.after(self.scanned.load(Relaxed)), collector)
    }

    fn count_matches(&self, text: &TextQuery, slice: &Slice) -> Result<u64> {
        if !self.text_side.required.is_empty() {
            // The whole filter has been applied, and lets only holders of the required terms pass.
            return Ok(slice.documents.into());
        }
        Ok(self.segments()[slice.segment as usize].postings().holding_any(text, &slice.passing)?.len().into())
    }
}

/// Offers every match that the cutoff may admit.
pub fn offer_scores(mut scorer: Scorer, collector: &mut Collector) -> Result<()> {
    while let Some((_, scored)) = scorer.next_window(least_units(collector.least_score())) {
        offer(scored, collector);
        collector.refresh()?;
    }
    Ok(())
}

fn offer(scored: &[Scored], collector: &mut Collector) {
    collector.offer_all(scored.iter().map(|found| (found.ordinal, score::text(found.units))));
}
