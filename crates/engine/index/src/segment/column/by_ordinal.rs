//! A column turned round: for each ordinal, the places of the values that its document holds.
//!
//! A column is in the order of its values, so the values of one matter's documents lie all over it. This finds them
//! in time by the number of those documents. It is in no file. A column derives it when a search first asks about
//! few of its documents, so it serves segments of every format, and patched columns too.

use std::ops::Range;

use tideline_postings::DocSet;

use super::Column;
use crate::segment::integers::Integers;

const WORD_BITS: u32 = u64::BITS;

/// Its size follows the column's holders: a document without a value takes only two bits.
pub(crate) struct ByOrdinal {
    /// One bit for each ordinal, which is set if it has a value. Each word comes with the bits set before it.
    present: Vec<(u64, u32)>,
    /// Where in `places` each present document's values begin, and then their total. It is `None` if each has one.
    starts: Option<Integers>,
    /// The places of all values, sorted by ordinal and then by place.
    places: Integers,
}

impl ByOrdinal {
    pub fn new(column: &Column) -> Self {
        let holders = column.holders(column.places());
        let words = holders.iter().max().map_or(0, |last| last / WORD_BITS + 1);
        let mut present = vec![(0u64, 0); words as usize];
        holders.iter().for_each(|it| present[(it / WORD_BITS) as usize].0 |= 1 << (it % WORD_BITS));
        let mut documents = 0;
        for (word, before) in &mut present {
            *before = documents;
            documents += word.count_ones();
        }
        let rank = |holder| rank_in(&present, holder).expect("a holder is present") as usize;
        let mut places = vec![0; holders.len()];
        let pairs = column.places().rev().flat_map(|place| {
            column.holders(place..place + 1).iter().map(move |&holder| (place as u32, holder))
        });
        let starts = if documents as usize == holders.len() {
            pairs.for_each(|(place, holder)| places[rank(holder)] = place);
            None
        } else {
            // A counting sort. Each entry moves down from its document's end to its start.
            let mut starts = vec![0; documents as usize + 1];
            holders.iter().for_each(|&holder| starts[rank(holder)] += 1);
            (1..starts.len()).for_each(|index| starts[index] += starts[index - 1]);
            pairs.for_each(|(place, holder)| {
                let start = &mut starts[rank(holder)];
                *start -= 1;
                places[*start as usize] = place;
            });
            Some(Integers::of(&starts))
        };
        Self { present, starts, places: Integers::of(&places) }
    }

    /// The places of a document's values, in ascending order.
    #[inline]
    pub fn places(&self, ordinal: u32) -> impl ExactSizeIterator<Item = usize> {
        self.span(ordinal).map(|index| self.places.get(index) as usize)
    }

    /// The places that the documents hold, in ascending order and each with how many of them hold it.
    pub fn counts(&self, documents: &DocSet) -> Vec<(u32, u32)> {
        let mut places = Vec::with_capacity(documents.len() as usize);
        documents.iter().for_each(|ordinal| places.extend(self.places(ordinal).map(|place| place as u32)));
        let Some((&least, &most)) = places.iter().min().zip(places.iter().max()) else { return Vec::new() };
        if (most - least) as usize >= places.len() {
            places.sort_unstable();
            return places.chunk_by(|a, b| a == b).map(|alike| (alike[0], alike.len() as u32)).collect();
        }
        let mut counts = vec![0; (most - least) as usize + 1];
        places.into_iter().for_each(|place| counts[(place - least) as usize] += 1);
        (least..).zip(counts).filter(|&(_, count)| count > 0).collect()
    }

    /// The members of `documents` that have a value.
    pub fn with_value(&self, documents: &DocSet) -> DocSet {
        let present = |index: u32| self.present.get(index as usize).map_or(0, |it| it.0);
        DocSet::from_words(documents.bounds(), |index| documents.word(index) & present(index))
    }

    /// How many values the documents have in all, or more.
    pub fn most_values(&self, documents: &DocSet) -> usize {
        match self.starts {
            None => documents.len() as usize,
            Some(_) => documents.iter().map(|ordinal| self.span(ordinal).len()).sum(),
        }
    }

    pub fn heap_bytes(&self) -> usize {
        let starts = self.starts.as_ref().map_or(0, Integers::heap_bytes);
        size_of_val(&self.present[..]) + starts + self.places.heap_bytes()
    }

    #[inline]
    fn span(&self, ordinal: u32) -> Range<u32> {
        match (rank_in(&self.present, ordinal), &self.starts) {
            (None, _) => 0..0,
            (Some(rank), None) => rank..rank + 1,
            (Some(rank), Some(starts)) => starts.get(rank) as u32..starts.get(rank + 1) as u32,
        }
    }
}

/// How many present documents come before this one, if it is present itself.
#[inline]
fn rank_in(present: &[(u64, u32)], ordinal: u32) -> Option<u32> {
    let (word, before) = *present.get((ordinal / WORD_BITS) as usize)?;
    let bit = 1 << (ordinal % WORD_BITS);
    // Most attributes have a value in every document, and not every CPU counts bits quickly.
    let earlier = if word == u64::MAX { ordinal % WORD_BITS } else { (word & (bit - 1)).count_ones() };
    (word & bit != 0).then_some(before + earlier)
}

#[cfg(test)]
mod tests {
    use std::borrow::Cow;

    use super::*;

    /// Each pair of a value and its holder is there if `holds` says so.
    fn column(values: u32, holds: impl Fn(u32, u32) -> bool) -> Column {
        let pairs = itertools::iproduct!(0..values, 0..400).filter(|&(value, holder)| holds(value, holder));
        Column::new(pairs.map(|(value, holder)| (Cow::from(value.to_be_bytes().to_vec()), holder)).collect())
    }

    #[test]
    fn it_agrees_with_walking_the_whole_column() {
        let columns = [
            column(0, |_, _| true),
            column(1, |_, _| true),
            column(400, |value, holder| value == holder * 37 % 400),
            column(9, |value, holder| value == holder % 13 && holder < 333),
            column(300, |value, holder| (value * 7 + holder) % 11 < holder % 4),
        ];
        let sets = [DocSet::range(0..500), DocSet::range(63..129), DocSet::from_fn(5..450, |it| it % 7 < 2)];
        for (column, documents) in itertools::iproduct!(&columns, &sets) {
            let expected = Vec::from_iter(column.pairs().filter(|pair| documents.contains(pair.1)));
            assert_eq!(Vec::from_iter(column.only(documents).pairs()), expected);
            let by_ordinal = column.by_ordinal();
            assert_eq!(by_ordinal.with_value(documents), expected.iter().map(|pair| pair.1).collect());
            let counts = by_ordinal.counts(documents).into_iter();
            let keys = counts.flat_map(|(place, count)| vec![column.key(place as usize); count as usize]);
            assert!(keys.eq(expected.iter().map(|pair| pair.0)));
            assert!(by_ordinal.most_values(documents) >= expected.len());
            assert!((0..500).all(|ordinal| by_ordinal.places(ordinal).is_sorted()));
        }
    }
}
