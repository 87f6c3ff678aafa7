//! Counts one layer's documents by value.

use std::ops::Range;
use std::sync::Arc;

use tideline_kernels::prefetch;
use tideline_model::{Counts, Held, Period, Result, TallySelection, Value, partition_point};
use tideline_postings::Pacer;

use super::List;
use crate::segment::{Column, MembershipBits};
use crate::values::{LOOKUP_HOLDERS, Layer};

/// Looking a value up and counting it takes about as long as walking past this many holders.
const COUNTING_HOLDERS: usize = 8 * LOOKUP_HOLDERS;
/// What a value takes while it is counted, and then in the list.
const LISTED_BYTES: usize = 12;
/// Seeking a key in the column takes about as long as reading this many listed ones.
const LISTED_PER_SOUGHT: usize = 8;
const KEYS_AT_ONCE: usize = 32;
/// The effort of finding where a period ends, in the units of [`Pacer::spend`].
const PERIOD_EFFORT: usize = 500;

pub(super) struct Counter {
    column: Arc<Column>,
    members: Members,
}

enum Members {
    /// Which of all the column's holders are counted.
    Walked(MembershipBits),
    /// The places that the documents hold, in ascending order and each with its count.
    Listed(Vec<(u32, u32)>),
}

impl Counter {
    /// `held` grows by its memory.
    pub async fn new(layer: Layer, held: &mut Held, pace: &mut Pacer) -> Result<Self> {
        let (Layer { column, documents }, holders) = (&layer, layer.holders());
        let members = match layer.by_ordinal_within(holders / COUNTING_HOLDERS * LOOKUP_HOLDERS, &pace.room) {
            Some(by_ordinal) => {
                let values = by_ordinal.most_values(documents);
                held.add(LISTED_BYTES * values)?;
                pace.spend(COUNTING_HOLDERS * values).await;
                Members::Listed(by_ordinal.counts(documents))
            }
            None => {
                held.add(holders / 4)?;
                pace.spend(holders).await;
                Members::Walked(MembershipBits::new(column.holders(column.places()), documents))
            }
        };
        Ok(Self { column: layer.column, members })
    }

    /// Counts at least those values that the selection could choose.
    pub fn counts_for(&self, selection: &TallySelection) -> List<'_> {
        let column = &*self.column;
        match (selection, &self.members) {
            (TallySelection::After { key, .. }, _) if !key.is_empty() => {
                self.counts_from(column.keys_while(|other| other <= key.as_slice()))
            }
            (TallySelection::Only(keys), Members::Walked(members)) => {
                let counted = |place| (column.key(place), members.count(self.holders_of(place..place + 1)));
                Box::new(column.places_among(keys).into_iter().map(counted).filter(|entry| entry.1 > 0))
            }
            (TallySelection::Only(keys), Members::Listed(listed))
                if keys.len() * LISTED_PER_SOUGHT < listed.len() =>
            {
                let counted = |place: usize| {
                    let index = listed.binary_search_by_key(&place, |it| it.0 as usize).ok()?;
                    Some((column.key(place), listed[index].1.into()))
                };
                Box::new(column.places_among(keys).into_iter().filter_map(counted))
            }
            _ => self.counts_from(0),
        }
    }

    /// Counts the documents for each value from the place `first` on. Values that none of them holds are skipped.
    pub fn counts_from(&self, first: usize) -> List<'_> {
        let column = &*self.column;
        match &self.members {
            Members::Listed(listed) => {
                let listed = &listed[listed.partition_point(|it| (it.0 as usize) < first)..];
                // The keys lie far apart, so each is found and prefetched well before it is read.
                let entry = |&(place, count): &(u32, u32)| (column.key(place as usize), u64::from(count));
                Box::new(listed.chunks(KEYS_AT_ONCE).flat_map(move |some| {
                    some.iter().filter_map(|it| entry(it).0.first()).for_each(prefetch);
                    some.iter().map(entry)
                }))
            }
            Members::Walked(members) => {
                let mut next = first;
                Box::new(std::iter::from_fn(move || {
                    let member = members.next_from(column.start(next))?;
                    let place = column.place_of_holder(member, next);
                    next = place + 1;
                    Some((column.key(place), members.count(member..column.start(next))))
                }))
            }
        }
    }

    /// Counts dates by period. The dates of one period are adjacent in the column, so their documents can be counted as
    /// one range: of the column's places, or of those that are listed.
    pub async fn counts_per(&self, period: Period, pace: &mut Pacer) -> Counts {
        let length = match &self.members {
            Members::Walked(_) => self.column.places().len(),
            Members::Listed(listed) => listed.len(),
        };
        let key = |index: usize| match &self.members {
            Members::Walked(_) => self.column.key(index),
            Members::Listed(listed) => self.column.key(listed[index].0 as usize),
        };
        let (mut counts, mut first) = (Counts::default(), 0);
        while first < length
            && let Some(Value::Date(date)) = Value::of_key(key(first))
        {
            let end = period.end(date).map(|end| Value::Date(end).key());
            let next = partition_point(first..length, |it| end.as_ref().is_none_or(|end| key(it) < &end[..]));
            let count = match &self.members {
                Members::Walked(members) => members.count(self.holders_of(first..next)),
                Members::Listed(listed) => listed[first..next].iter().map(|it| u64::from(it.1)).sum(),
            };
            if count > 0 {
                counts.push(&Value::Keyword(period.name(date)).key(), count);
            }
            first = next;
            pace.spend(PERIOD_EFFORT).await;
        }
        counts
    }

    fn holders_of(&self, places: Range<usize>) -> Range<usize> {
        self.column.start(places.start)..self.column.start(places.end)
    }
}
