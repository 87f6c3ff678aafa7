//! Counts a shard's documents by the values of an attribute, for facets and `related`, or by their tokens,
//! for `explain`.
//!
//! A column lists the holders of each value in the values' order. So a walk along it gives a segment's
//! counts already sorted, and the segments' lists need only be merged.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tideline_model::{
    Counts, Error, ErrorCode, Expandable, Filter, Matching, Period, Result, Selection, Tally, TallyColumn,
    TallyQuery, TallySource, Value,
};
use tideline_postings::DocSet;

use crate::segment::Members;
use crate::values::Layer;
use crate::{SegmentView, View};

/// A page of keys ends with the one that takes it past this size.
const PAGE_BYTES: usize = 16 << 20;

type Counted<'a> = (&'a [u8], u64);

impl View {
    /// One tally for each of the query's columns. It gives up with `incomplete` once `is_cancelled`.
    pub fn tally(&self, query: &TallyQuery, is_cancelled: &dyn Fn() -> bool) -> Result<Vec<Tally>> {
        let counted = self.counted(query.filter.as_ref(), &query.matching, is_cancelled)?;
        let tally = |column: &TallyColumn| match &column.source {
            _ if is_cancelled() => Err(Error::new(ErrorCode::Incomplete, "the search was cancelled")),
            TallySource::Attribute(name) => Ok(tally(&layers(&counted, name)?, column)),
            TallySource::Tokens(word) => {
                Ok(select(tokens(&counted, word, is_cancelled)?.iter(), &column.selection))
            }
        };
        query.columns.iter().map(tally).collect()
    }

    /// This shard's share of [`Filter::related_fingerprint`], worked out afresh from its own documents.
    pub fn related_share(&self, filter: &Filter, is_cancelled: &dyn Fn() -> bool) -> Result<u64> {
        let mut share = 0;
        for related in filter.all_related() {
            let counted = self.counted(Some(&related.to), &Matching::default(), is_cancelled)?;
            for layer in layers(&counted, &related.by)? {
                share = layer.counts_from(0).map(Counts::fingerprint_of).fold(share, u64::wrapping_add);
            }
        }
        Ok(share)
    }

    fn counted(
        &self,
        filter: Option<&Filter>,
        matching: &Matching,
        is_cancelled: &dyn Fn() -> bool,
    ) -> Result<Vec<(&SegmentView, DocSet)>> {
        let mut counted = Vec::new();
        for segment in self.segments()? {
            let documents = segment.matching(matching, segment.passing(filter, is_cancelled)?)?;
            counted.extend((!documents.is_empty()).then_some((segment, documents)));
        }
        Ok(counted)
    }
}

impl SegmentView {
    fn matching(&self, matching: &Matching, within: DocSet) -> Result<DocSet> {
        let has_vector = |ordinal| self.segment.rows.vectors.has_bytes(ordinal);
        let with_vector = matching.vector.then(|| DocSet::from_fn(within.bounds(), has_vector).and(&within));
        let with_term = matching.text.as_ref().map(|text| self.postings().holding_any(text, &within));
        Ok(match (with_term.transpose()?, with_vector) {
            (Some(with_term), Some(with_vector)) => with_term.or(&with_vector),
            (one, other) => one.or(other).unwrap_or(within),
        })
    }
}

fn layers<'a>(counted: &[(&'a SegmentView, DocSet)], attribute: &str) -> Result<Vec<Layer<'a>>> {
    let mut layers = Vec::new();
    for (segment, documents) in counted {
        layers.extend(segment.layers(attribute, documents)?);
    }
    Ok(layers)
}

/// How many of the counted documents hold each token that fits.
fn tokens(
    counted: &[(&SegmentView, DocSet)],
    word: &Expandable,
    is_cancelled: &dyn Fn() -> bool,
) -> Result<Counts> {
    let Expandable { attribute, pattern } = word;
    let mut counts = BTreeMap::new();
    for (segment, documents) in counted {
        segment.postings().count_fitting_tokens(
            attribute.as_deref(),
            pattern,
            documents,
            &mut counts,
            is_cancelled,
        )?;
    }
    Ok(counts.into_iter().map(|(token, count)| (Value::Keyword(token).key(), count)).collect())
}

fn tally(layers: &[Layer], column: &TallyColumn) -> Tally {
    if let Some(period) = column.period {
        let by_period: Vec<Counts> = layers.iter().map(|layer| layer.counts_per(period)).collect();
        return select(Counts::sum(by_period.iter().map(Counts::iter)), &column.selection);
    }
    match &column.selection {
        Selection::After { key, .. } => {
            let lists =
                layers.iter().map(|it| it.counts_from(it.column.keys_while(|other| other <= key.as_slice())));
            select(Counts::sum(lists), &column.selection)
        }
        Selection::Only(keys) => {
            Tally { counts: Counts::sum(layers.iter().map(|it| it.counts_of(keys))).collect(), withheld: 0 }
        }
        Selection::Commonest(_) => {
            select(Counts::sum(layers.iter().map(|it| it.counts_from(0))), &column.selection)
        }
    }
}

fn select<'a>(all: impl Iterator<Item = Counted<'a>>, selection: &Selection) -> Tally {
    match selection {
        Selection::After { key, limit } => {
            page(all.skip_while(|entry| entry.0 <= key.as_slice()), *limit as usize)
        }
        Selection::Commonest(limit) => commonest(all.collect(), *limit as usize),
        Selection::Only(keys) => {
            Tally { counts: all.filter(|entry| keys.contains(entry.0)).collect(), withheld: 0 }
        }
    }
}

fn page<'a>(rest: impl Iterator<Item = Counted<'a>>, limit: usize) -> Tally {
    let mut counts = Counts::default();
    for (key, count) in rest {
        if counts.len() >= limit.max(1) || counts.key_bytes() >= PAGE_BYTES {
            return Tally { counts, withheld: count };
        }
        counts.push(key, count);
    }
    Tally { counts, withheld: 0 }
}

fn commonest(mut all: Vec<Counted>, limit: usize) -> Tally {
    let mut withheld = 0;
    if all.len() > limit {
        withheld = all.select_nth_unstable_by_key(limit, |entry| Reverse(entry.1)).1.1;
        all.truncate(limit);
        all.sort_unstable();
    }
    // If they are too long for one frame, all are withheld, and the coordinator will ask for pages.
    if all.iter().map(|entry| entry.0.len()).sum::<usize>() > PAGE_BYTES {
        return Tally {
            counts: Counts::default(),
            withheld: all.iter().map(|entry| entry.1).max().unwrap_or(0),
        };
    }
    Tally { counts: all.into_iter().collect(), withheld }
}

impl Layer<'_> {
    /// Each value from this place on that one of the layer's documents holds, and how many of them do.
    pub(crate) fn counts_from(&self, first: usize) -> impl Iterator<Item = Counted<'_>> {
        let (column, members) = (&*self.column, self.members());
        let mut next = first;
        std::iter::from_fn(move || {
            let member = members.next_from(column.start(next))?;
            let place = column.place_of_holder(member, next);
            next = place + 1;
            Some((column.key(place), members.count(member..column.start(next))))
        })
    }

    fn counts_of(&self, keys: &Counts) -> impl Iterator<Item = Counted<'_>> + use<'_> {
        let (column, members) = (&*self.column, self.members());
        let counted =
            move |place| (column.key(place), members.count(column.start(place)..column.start(place + 1)));
        column.places_among(keys).into_iter().map(counted).filter(|entry| entry.1 > 0)
    }

    /// The dates of a period are neighbours, so their holders are one stretch of the column.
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

    fn members(&self) -> Members {
        Members::new(self.column.holders(self.column.places()), &self.documents)
    }
}
