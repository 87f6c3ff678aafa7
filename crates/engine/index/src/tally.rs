//! Counts a shard's documents by the values of an attribute, for facets and `related`, or by their
//! tokens, for `explain`.
//!
//! A column lists its values in order, each with its documents. Walking along it therefore gives
//! one segment's counts already sorted, and the lists of all segments only need to be merged. When few
//! of a segment's documents are counted, their values are looked up by ordinal instead.

mod counter;
mod related;

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tideline_model::{
    Counts, Error, Expandable, Filter, Held, Matching, Result, Tally, TallyColumn, TallyQuery,
    TallySelection, TallySource, Value,
};
use tideline_postings::{DocSet, Pacer};

use self::counter::Counter;
use crate::{SegmentView, Sieve, View};

/// A page ends with the first key that takes its size past this.
const PAGE_BYTES: usize = 16 << 20;

/// The effort of merging or hashing one value, in the units of [`Pacer::spend`]. Looking at one
/// document counts as 1.
const VALUE_EFFORT: usize = 50;
/// The effort of turning to a segment, most of which is cache misses.
const SEGMENT_EFFORT: usize = 2000;
/// A tally is held this many times: as it is, encoded, and in its frame.
const COPIES: usize = 3;

type Counted<'a> = (&'a [u8], u64);
/// Keys with their counts. The keys are distinct and in ascending order.
type List<'a> = Box<dyn Iterator<Item = Counted<'a>> + Send + 'a>;

/// A failure, and the place of the view that caused it.
type Failure = (usize, Error);

/// The documents of one segment that a query counts, of which there are some.
struct Found<'a> {
    /// The place of the segment's view.
    owner: usize,
    segment: &'a SegmentView,
    documents: DocSet,
}

impl View {
    /// Returns one tally for each of the query's columns. `held` grows by the memory of the tallies.
    pub async fn tally(&self, query: &TallyQuery, held: &mut Held, pace: &mut Pacer) -> Result<Vec<Tally>> {
        Self::tally_together(std::slice::from_ref(self), query, held, pace).await.map_err(|it| it.1)
    }

    /// Like [`Self::tally`], for one shard with all their documents. If the query is [`TallyQuery::by_shard`], it
    /// returns the tallies of each in turn.
    pub async fn tally_together(
        views: &[View],
        query: &TallyQuery,
        held: &mut Held,
        pace: &mut Pacer,
    ) -> Result<Vec<Tally>, Failure> {
        let counted = counted(views, query.filter.as_ref(), &query.matching, pace).await?;
        let (mut tallies, mut rest) = (Vec::new(), &counted[..]);
        for owner in 0..if query.by_shard { views.len() } else { 1 } {
            let own;
            (own, rest) = rest.split_at(rest.partition_point(|it| !query.by_shard || it.owner == owner));
            for column in &query.columns {
                tallies.push(tally_of(own, column, held, pace).await?);
            }
        }
        Ok(tallies)
    }
}

/// In the order of the views.
async fn counted<'a>(
    views: &'a [View],
    filter: Option<&Filter>,
    matching: &Matching,
    pace: &mut Pacer,
) -> Result<Vec<Found<'a>>, Failure> {
    let mut segments = Vec::new();
    for (owner, view) in views.iter().enumerate() {
        segments.extend(view.segments().map_err(|error| (owner, error))?.iter().map(|it| (owner, it)));
    }
    let differs = filter.is_some_and(Filter::differs_by_collection);
    let (mut counted, mut sieve, mut prepared) = (Vec::new(), Sieve::of(filter), None::<(usize, _, _)>);
    for some in segments.chunks(Sieve::SEGMENTS) {
        let mut some = some.to_vec();
        sieve.sift(&mut some, pace).await;
        for (owner, segment) in some {
            prepared.take_if(|(first, ..)| differs && *first != owner);
            let (_, filter, digest) = prepared.get_or_insert_with(|| {
                let filter = filter.map(|filter| filter.for_collection(views[owner].qualifier()));
                let digest = filter.as_deref().and_then(SegmentView::digest_to_remember);
                (owner, filter, digest)
            });
            let blame = |error| (owner, error);
            let passing = segment.passing_once(filter.as_deref(), *digest, pace).await.map_err(blame)?;
            pace.spend(SEGMENT_EFFORT + passing.bounds().len()).await;
            let documents = segment.matching(matching, passing).map_err(blame)?;
            counted.extend((!documents.is_empty()).then_some(Found { owner, segment, documents }));
        }
    }
    Ok(counted)
}

async fn tally_of(
    counted: &[Found<'_>],
    column: &TallyColumn,
    held: &mut Held,
    pace: &mut Pacer,
) -> Result<Tally, Failure> {
    let mut held_meanwhile = pace.room.held();
    let tally = match &column.source {
        TallySource::Attribute(name) => {
            let mut counters = Vec::new();
            for Found { owner, segment, documents } in counted {
                let more = segment.counters(name, documents, &mut held_meanwhile, pace).await;
                counters.extend(more.map_err(|error| (*owner, error))?);
                pace.spend(SEGMENT_EFFORT).await;
            }
            tally(&counters, column, held, pace).await
        }
        TallySource::Tokens(word) => {
            let tokens = [tokens(counted, word, &mut held_meanwhile, pace).await?];
            select(sum_of(&tokens), &column.selection, held, pace).await
        }
    };
    // Adding up reads nothing, and can only lack memory.
    tally.map_err(|error| (counted.first().map_or(0, |it| it.owner), error))
}

impl SegmentView {
    /// One for each layer. `held` grows by their memory.
    async fn counters(
        &self,
        attribute: &str,
        documents: &DocSet,
        held: &mut Held,
        pace: &mut Pacer,
    ) -> Result<Vec<Counter>> {
        self.fold_patches(attribute, documents, pace).await?;
        let mut counters = Vec::new();
        for layer in self.layers(attribute, documents)? {
            counters.push(Counter::new(layer, held, pace).await?);
        }
        Ok(counters)
    }

    fn matching(&self, matching: &Matching, within: DocSet) -> Result<DocSet> {
        if within.is_empty() || *matching == Matching::default() {
            return Ok(within);
        }
        let row_map = self.segment.row_map()?;
        let has_vector = |ordinal| !row_map.rows_of(ordinal).is_empty();
        let with_vector = matching.vector.then(|| DocSet::from_fn(within.bounds(), has_vector).and(&within));
        let with_term = matching.text.as_ref().map(|text| self.postings().holding_any(text, &within));
        Ok(match (with_term.transpose()?, with_vector) {
            (Some(with_term), Some(with_vector)) => with_term.or(&with_vector),
            (one, other) => one.or(other).unwrap_or(within),
        })
    }
}

/// For each token that fits the pattern, how many of the counted documents hold it.
async fn tokens(
    counted: &[Found<'_>],
    word: &Expandable,
    held: &mut Held,
    pace: &mut Pacer,
) -> Result<Counts, Failure> {
    let Expandable { attribute, pattern } = word;
    let mut counts = BTreeMap::new();
    for Found { owner, segment, documents } in counted {
        segment
            .postings()
            .count_fitting_tokens(attribute.as_deref(), pattern, documents, &mut counts, held, pace)
            .await
            .map_err(|error| (*owner, error))?;
    }
    let mut listed = Counts::default();
    for (token, count) in counts {
        listed.push(&Value::key_of_keyword(&token), count);
        pace.spend(VALUE_EFFORT + token.len()).await;
    }
    Ok(listed)
}

async fn tally(
    counters: &[Counter],
    column: &TallyColumn,
    held: &mut Held,
    pace: &mut Pacer,
) -> Result<Tally> {
    let mut by_period = Vec::new();
    let all = match column.period {
        Some(period) => {
            for counter in counters {
                by_period.push(counter.counts_per(period, pace).await);
            }
            sum_of(&by_period)
        }
        None => sum(counters.iter().map(|counter| counter.counts_for(&column.selection)).collect()),
    };
    select(all, &column.selection, held, pace).await
}

fn sum(mut lists: Vec<List>) -> List {
    if lists.len() == 1 { lists.remove(0) } else { Box::new(Counts::sum(lists)) }
}

fn sum_of(lists: &[Counts]) -> List<'_> {
    Box::new(Counts::sum(lists.iter().map(Counts::iter)))
}

async fn select(
    all: List<'_>,
    selection: &TallySelection,
    held: &mut Held,
    pace: &mut Pacer,
) -> Result<Tally> {
    let mut counts = Counts::default();
    let mut candidates = Vec::new();
    let mut held_for_candidates = pace.room.held();
    for (key, count) in all {
        pace.spend(VALUE_EFFORT + key.len() / 8).await;
        match selection {
            TallySelection::Commonest(_) => {
                held_for_candidates.add(2 * size_of::<Counted>())?;
                candidates.push((key, count));
            }
            TallySelection::Only(keys) if !keys.contains(key) => {}
            TallySelection::After { key: start, .. } if key <= start.as_slice() => {}
            TallySelection::After { limit, .. } if is_full(&counts, *limit) => {
                return Ok(Tally { counts, withheld: count });
            }
            TallySelection::Only(_) | TallySelection::After { .. } => {
                held.add(COPIES * key.len() + Counts::ENTRY_BYTES)?;
                counts.push(key, count);
            }
        }
    }
    match selection {
        TallySelection::Commonest(limit) => commonest(candidates, *limit as usize, held),
        TallySelection::Only(_) | TallySelection::After { .. } => Ok(Tally { counts, withheld: 0 }),
    }
}

fn is_full(page: &Counts, limit: u32) -> bool {
    page.len() >= limit.max(1) as usize || page.key_bytes() >= PAGE_BYTES
}

fn commonest(mut all: Vec<Counted>, limit: usize, held: &mut Held) -> Result<Tally> {
    let mut withheld = 0;
    if all.len() > limit {
        withheld = all.select_nth_unstable_by_key(limit, |entry| Reverse(entry.1)).1.1;
        all.truncate(limit);
        all.sort_unstable();
    }
    // If the keys are too large for one message, withhold them all. The coordinator then asks for
    // them page by page.
    let key_bytes = all.iter().map(|entry| entry.0.len()).sum::<usize>();
    if key_bytes > PAGE_BYTES {
        return Ok(Tally {
            counts: Counts::default(),
            withheld: all.iter().map(|entry| entry.1).max().unwrap_or(0),
        });
    }
    held.add(COPIES * key_bytes + Counts::ENTRY_BYTES * all.len())?;
    Ok(Tally { counts: all.into_iter().collect(), withheld })
}
