//! Which of a segment's documents pass a filter.

use std::ops::{Bound, Range};

use tideline_model::{Error, ErrorCode, Filter, Like, Result, Value};
use tideline_postings::DocSet;

use crate::SegmentView;
use crate::segment::Column;
use crate::values::Layer;

/// `like` asks whether its search is still wanted after this many keywords.
const KEYWORDS_A_STEP: usize = 1024;

pub(crate) struct Sieve<'a> {
    pub view: &'a SegmentView,
    pub is_cancelled: &'a dyn Fn() -> bool,
}

impl Sieve<'_> {
    /// The members of `within` that pass. Each step works on what the last one left.
    pub fn passing(&self, filter: &Filter, within: &DocSet) -> Result<DocSet> {
        if within.bounds().is_empty() {
            return Ok(DocSet::default());
        }
        // Each of thousands of clauses may read every row.
        self.check_wanted()?;
        match filter {
            Filter::In { attribute, values } if attribute == Filter::ID => Ok(self.with_ids(values, within)),
            Filter::In { attribute, values } => {
                self.holding(attribute, within, |column| Ok(one_by_one(column.places_of(values))))
            }
            Filter::Range { attribute, min, max } => {
                let [min, max] = [*min, *max].map(|limit| Bound::Included(Value::Integer(limit)));
                self.holding(attribute, within, |column| Ok(vec![column.places_between(&min, &max)]))
            }
            Filter::Between { attribute, lower, upper } if attribute == Filter::ID => {
                Ok(self.with_ids_between(lower, upper, within))
            }
            Filter::Between { attribute, lower, upper } => {
                self.holding(attribute, within, |column| Ok(vec![column.places_between(lower, upper)]))
            }
            Filter::Exists(attribute) => self.holding(attribute, within, |column| Ok(vec![column.places()])),
            Filter::Like { attribute, pattern } => self.like(attribute, &Like::new(pattern), within),
            Filter::And(parts) => {
                let mut parts: Vec<&Filter> = parts.iter().collect();
                parts.sort_by_key(|part| cost(part));
                parts.into_iter().try_fold(within.clone(), |left, part| self.passing(part, &left))
            }
            Filter::Or(parts) => {
                parts.iter().try_fold(DocSet::default(), |all, part| Ok(all.or(&self.passing(part, within)?)))
            }
            Filter::Not(part) => Ok(within.and_not(&self.passing(part, within)?)),
            Filter::Match(expression) => self.view.postings().matching(expression, within, self.is_cancelled),
        }
    }

    fn check_wanted(&self) -> Result<()> {
        match (self.is_cancelled)() {
            true => Err(Error::new(ErrorCode::Incomplete, "the search was cancelled")),
            false => Ok(()),
        }
    }

    /// The members of `within` that hold one of the values that `choose` picks in a column.
    fn holding(
        &self,
        attribute: &str,
        within: &DocSet,
        choose: impl Fn(&Column) -> Result<Vec<Range<usize>>>,
    ) -> Result<DocSet> {
        let mut all = DocSet::default();
        for layer in self.view.layers(attribute, within)? {
            all = all.or(&holders(&layer, choose(layer.column)?));
        }
        Ok(all)
    }

    fn like(&self, attribute: &str, like: &Like, within: &DocSet) -> Result<DocSet> {
        if attribute == Filter::ID {
            let fits = |&ordinal: &u32| like.fits(self.view.id(ordinal));
            return Ok(self.those_that(within.iter(), fits)?.into_iter().collect());
        }
        self.holding(attribute, within, |column| {
            let fits = |&place: &usize| column.keyword(place).is_some_and(|word| like.fits(word));
            self.those_that(column.places(), fits).map(one_by_one)
        })
    }

    fn those_that<T>(&self, items: impl Iterator<Item = T>, fits: impl Fn(&T) -> bool) -> Result<Vec<T>> {
        let mut fitting = Vec::new();
        for (count, item) in (1..).zip(items) {
            if count % KEYWORDS_A_STEP == 0 {
                self.check_wanted()?;
            }
            fitting.extend(Some(item).filter(&fits));
        }
        Ok(fitting)
    }

    fn with_ids(&self, ids: &[Value], within: &DocSet) -> DocSet {
        let versions = ids.iter().filter_map(keyword).flat_map(|id| self.view.segment.versions_of(id));
        versions.filter(|&ordinal| within.contains(ordinal)).collect()
    }

    fn with_ids_between(&self, lower: &Bound<Value>, upper: &Bound<Value>, within: &DocSet) -> DocSet {
        let rows = &self.view.segment.rows;
        let count_below = |limit: &Value, is_included: bool| {
            let limit = keyword(limit).unwrap_or_default();
            rows.by_id.partition_point(|&it| rows.id(it) < limit || is_included && rows.id(it) == limit)
        };
        let places = places_within(lower, upper, rows.by_id.len(), count_below);
        rows.by_id[places].iter().copied().filter(|&ordinal| within.contains(ordinal)).collect()
    }
}

/// The part of a sorted list of `length` that lies between two bounds. `count_below` says how many
/// items are below a value, or with `true` how many are at most that value.
pub(crate) fn places_within(
    lower: &Bound<Value>,
    upper: &Bound<Value>,
    length: usize,
    count_below: impl Fn(&Value, bool) -> usize,
) -> Range<usize> {
    let start = match lower {
        Bound::Included(value) => count_below(value, false),
        Bound::Excluded(value) => count_below(value, true),
        Bound::Unbounded => 0,
    };
    let end = match upper {
        Bound::Included(value) => count_below(value, true),
        Bound::Excluded(value) => count_below(value, false),
        Bound::Unbounded => length,
    };
    start..end.max(start)
}

fn keyword(value: &Value) -> Option<&str> {
    if let Value::Keyword(word) = value { Some(word) } else { None }
}

fn one_by_one(places: Vec<usize>) -> Vec<Range<usize>> {
    places.into_iter().map(|place| place..place + 1).collect()
}

/// Those of the layer's documents that hold a value in one of the disjoint ranges.
fn holders(Layer { column, documents }: &Layer, ranges: Vec<Range<usize>>) -> DocSet {
    let bounds = documents.bounds();
    let all_ascend = ranges.iter().all(|places| places.len() <= 1);
    let narrowed = |places: Range<usize>| {
        let is_one_value = places.len() == 1;
        let holders = column.holders(places);
        let place = |ordinal: u32| holders.partition_point(|&holder| holder < ordinal);
        // One value's holders ascend, so those outside the bounds need not be looked at.
        if is_one_value { &holders[place(bounds.start)..place(bounds.end)] } else { holders }
    };
    let lists: Vec<&[u32]> = ranges.into_iter().map(narrowed).filter(|list| !list.is_empty()).collect();
    match lists[..] {
        [list] if is_run(list, all_ascend) => documents.within(list[0]..list[0] + list.len() as u32),
        _ => {
            let holders = lists.into_iter().flatten().copied().filter(|holder| bounds.contains(holder));
            holders.collect::<DocSet>().and(documents)
        }
    }
}

/// True for a value of `cluster_by`, which then needs no bitset.
fn is_run(ordinals: &[u32], ascend: bool) -> bool {
    if ascend {
        return (ordinals[ordinals.len() - 1] - ordinals[0]) as usize == ordinals.len() - 1;
    }
    ordinals.iter().zip(ordinals[0]..).all(|(&ordinal, expected)| ordinal == expected)
}

/// Orders the parts of an `and`: the text is read last, and for the fewest documents.
fn cost(filter: &Filter) -> u8 {
    match filter {
        Filter::In { .. } => 0,
        Filter::Range { .. } | Filter::Between { .. } | Filter::Exists(_) | Filter::Like { .. } => 1,
        Filter::And(parts) | Filter::Or(parts) => parts.iter().map(cost).max().unwrap_or(0),
        Filter::Not(part) => cost(part).max(1),
        Filter::Match(_) => 2,
    }
}
