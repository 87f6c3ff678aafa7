//! Counts a shard's documents by the values of an attribute, for facets and `related`, or by their
//! tokens, for `explain`.
//!
//! A column lists its values in order, each with its documents. Walking along it therefore gives
//! one segment's counts already sorted, and the lists of all segments only need to be merged. When few
//! of a segment's documents are counted, their values are first moved into a column of their own.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tideline_model::{
    Counts, Expandable, Filter, Held, Matching, Period, Result, Tally, TallyColumn, TallyQuery,
    TallySelection, TallySource, Value,
};
use tideline_postings::{DocSet, Pacer};

use crate::segment::MembershipBits;
use crate::values::Layer;
use crate::{SegmentView, View};

/// A page ends with the first key that takes its size past this.
const PAGE_BYTES: usize = 16 << 20;

/// The effort of merging or hashing one value, in the units of [`Pacer::spend`]. Looking at one
/// document counts as 1.
const VALUE_EFFORT: usize = 50;
/// A tally is held this many times: as it is, encoded, and in its frame.
const COPIES: usize = 3;

type Counted<'a> = (&'a [u8], u64);
/// Keys with their counts. The keys are distinct and in ascending order.
type List<'a> = Box<dyn Iterator<Item = Counted<'a>> + Send + 'a>;

impl View {
    /// Returns one tally for each of the query's columns. `held` grows by the memory of the tallies.
    pub async fn tally(&self, query: &TallyQuery, held: &mut Held, pace: &mut Pacer) -> Result<Vec<Tally>> {
        let counted = self.counted(query.filter.as_ref(), &query.matching, pace).await?;
        for column in &query.columns {
            if let TallySource::Attribute(name) = &column.source {
                fold_patches(&counted, name, pace).await?;
            }
        }
        let mut tallies = Vec::new();
        for column in &query.columns {
            tallies.push(match &column.source {
                TallySource::Attribute(name) => {
                    let (layers, _held) = layers(&counted, name, pace).await?;
                    tally(&layers, column, held, pace).await?
                }
                TallySource::Tokens(word) => {
                    let mut held_for_tokens = pace.room.held();
                    let tokens = [tokens(&counted, word, &mut held_for_tokens, pace).await?];
                    select(sum_of(&tokens), &column.selection, held, pace).await?
                }
            });
        }
        Ok(tallies)
    }

    /// This shard's share of [`Filter::related_fingerprint`], computed from its own documents. The
    /// proof compares the sum of all shares with the values that the coordinator collected.
    pub async fn related_share(&self, filter: &Filter, pace: &mut Pacer) -> Result<u64> {
        let mut share = 0u64;
        for related in filter.all_related() {
            let counted = self.counted(Some(&related.to), &Matching::default(), pace).await?;
            fold_patches(&counted, &related.by, pace).await?;
            let (layers, _held) = layers(&counted, &related.by, pace).await?;
            for layer in layers {
                pace.spend(layer.holders()).await;
                for entry in layer.counts_from(0) {
                    pace.spend(VALUE_EFFORT + entry.0.len() / 8).await;
                    share = share.wrapping_add(Counts::fingerprint_of(entry));
                }
            }
        }
        Ok(share)
    }

    async fn counted(
        &self,
        filter: Option<&Filter>,
        matching: &Matching,
        pace: &mut Pacer,
    ) -> Result<Vec<(&SegmentView, DocSet)>> {
        let mut counted = Vec::new();
        for segment in self.segments()? {
            let passing = segment.passing_in_steps(filter, pace).await?;
            pace.spend(passing.bounds().len()).await;
            let documents = segment.matching(matching, passing)?;
            counted.extend((!documents.is_empty()).then_some((segment, documents)));
        }
        Ok(counted)
    }
}

impl SegmentView {
    fn matching(&self, matching: &Matching, within: DocSet) -> Result<DocSet> {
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

async fn fold_patches(counted: &[(&SegmentView, DocSet)], attribute: &str, pace: &mut Pacer) -> Result<()> {
    for (segment, documents) in counted {
        segment.fold_patches(attribute, documents, pace).await?;
    }
    Ok(())
}

/// The layers to walk, with the memory of the columns that were made for them.
async fn layers(
    counted: &[(&SegmentView, DocSet)],
    attribute: &str,
    pace: &mut Pacer,
) -> Result<(Vec<Layer>, Held)> {
    let (mut layers, mut held) = (Vec::new(), pace.room.held());
    for (segment, documents) in counted {
        layers.extend(segment.layers_to_walk(attribute, documents, &mut held, pace).await?);
    }
    Ok((layers, held))
}

/// For each token that fits the pattern, how many of the counted documents hold it.
async fn tokens(
    counted: &[(&SegmentView, DocSet)],
    word: &Expandable,
    held: &mut Held,
    pace: &mut Pacer,
) -> Result<Counts> {
    let Expandable { attribute, pattern } = word;
    let mut counts = BTreeMap::new();
    for (segment, documents) in counted {
        segment
            .postings()
            .count_fitting_tokens(attribute.as_deref(), pattern, documents, &mut counts, held, pace)
            .await?;
    }
    let mut listed = Counts::default();
    for (token, count) in counts {
        listed.push(&Value::key_of_keyword(&token), count);
        pace.spend(VALUE_EFFORT + token.len()).await;
    }
    Ok(listed)
}

async fn tally(layers: &[Layer], column: &TallyColumn, held: &mut Held, pace: &mut Pacer) -> Result<Tally> {
    let _members = pace.room.hold(layers.iter().map(Layer::holders).sum::<usize>() / 8)?;
    let mut by_period = Vec::new();
    let mut lists = Vec::new();
    for layer in layers {
        pace.spend(layer.holders()).await;
        match column.period {
            Some(period) => by_period.push(layer.counts_per(period)),
            None => lists.push(layer.counts_for(&column.selection)),
        }
    }
    let all = if column.period.is_some() { sum_of(&by_period) } else { sum(lists) };
    select(all, &column.selection, held, pace).await
}

fn sum(lists: Vec<List>) -> List {
    Box::new(Counts::sum(lists))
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

impl Layer {
    /// Counts at least those values that the selection could choose.
    fn counts_for(&self, selection: &TallySelection) -> List<'_> {
        match selection {
            TallySelection::After { key, .. } => {
                self.counts_from(self.column.keys_while(|other| other <= key.as_slice()))
            }
            TallySelection::Only(keys) => Box::new(self.counts_of(keys)),
            TallySelection::Commonest(_) => self.counts_from(0),
        }
    }

    /// Counts the layer's documents for each value from the place `first` on. Values that none of
    /// them holds are skipped.
    pub(crate) fn counts_from(&self, first: usize) -> List<'_> {
        let column = &*self.column;
        let members = self.members();
        let mut next = first;
        Box::new(std::iter::from_fn(move || {
            let member = members.next_from(column.start(next))?;
            let place = column.place_of_holder(member, next);
            next = place + 1;
            Some((column.key(place), members.count(member..column.start(next))))
        }))
    }

    fn counts_of(&self, keys: &Counts) -> impl Iterator<Item = Counted<'_>> + use<'_> {
        let column = &*self.column;
        let members = self.members();
        let counted =
            move |place| (column.key(place), members.count(column.start(place)..column.start(place + 1)));
        column.places_among(keys).into_iter().map(counted).filter(|entry| entry.1 > 0)
    }

    /// Counts dates by period. The dates of one period are adjacent in the column, so their
    /// documents can be counted as one range.
    fn counts_per(&self, period: Period) -> Counts {
        let members = self.members();
        let mut counts = Counts::default();
        let mut first = 0;
        while let Some(Value::Date(date)) = self.column.value(first) {
            let end = period.end(date).map(|end| Value::Date(end).key());
            let next = self.column.keys_while(|key| end.as_ref().is_none_or(|end| key < end.as_slice()));
            if let count @ 1.. = members.count(self.column.start(first)..self.column.start(next)) {
                counts.push(&Value::Keyword(period.name(date)).key(), count);
            }
            first = next;
        }
        counts
    }

    fn members(&self) -> MembershipBits {
        MembershipBits::new(self.column.holders(self.column.places()), &self.documents)
    }
}
