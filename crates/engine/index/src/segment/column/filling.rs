//! Builds a column in place from pieces, once it is known how many holders they will add to each key.

use std::collections::BTreeMap;
use std::ops::Range;

use itertools::Itertools;
use tideline_model::partition_point;
use tideline_postings::DocSet;

use super::Column;

/// How many holders each key has in some columns together.
pub(crate) type HolderCounts = BTreeMap<Box<[u8]>, u32>;

/// A column of its final size, with a gap in each key's holders for those that are still to come.
pub(crate) struct Filling {
    column: Column,
    /// By place. The holders before a gap are final. Those after it are moved over it as new ones pass them.
    gaps: Vec<Range<u32>>,
}

impl Column {
    pub fn count_holders_in(&self, counts: &mut HolderCounts) {
        for (key, holders) in self.lists() {
            match counts.get_mut(key) {
                Some(count) => *count += holders.len() as u32,
                None => _ = counts.insert(key.into(), holders.len() as u32),
            }
        }
    }

    /// How many values the documents have that are not among these.
    pub fn holders_outside(&self, documents: &DocSet) -> usize {
        self.holders.iter().filter(|&&holder| !documents.contains(holder)).count()
    }
}

impl Filling {
    /// It has the values of `below` for all documents but the `replaced`, and in the end so many `holders`.
    pub fn new(below: &Column, replaced: &DocSet, added: HolderCounts, holders: usize) -> Self {
        let (mut column, mut gaps) =
            (Column { holders: Vec::with_capacity(holders), ..Column::default() }, Vec::new());
        for either in below.lists().merge_join_by(added, |old, new| old.0.cmp(&new.0)) {
            let (old, new) = either.left_and_right();
            let (start, length) = (column.holders.len() as u32, new.as_ref().map_or(0, |new| new.1));
            let key = old.map(|old| old.0).or(new.as_ref().map(|new| &*new.0)).expect("one has the key");
            let kept = old.into_iter().flat_map(|old| old.1).copied().filter(|&it| !replaced.contains(it));
            column.push(key, std::iter::repeat_n(0, length as usize).chain(kept));
            gaps.resize(column.starts.len(), start..start + length);
        }
        Self { column, gaps }
    }

    /// Adds one of the columns that were counted. Its holders must be above those of all earlier ones.
    pub fn add(&mut self, piece: &Column) {
        let (Self { column, gaps }, mut place) = (self, 0);
        for (key, new) in piece.lists() {
            place = partition_point(place..gaps.len(), |place| column.key(place) < key);
            let (gap, end) = (&mut gaps[place], column.start(place + 1));
            assert!(column.key(place) == key && new.len() <= gap.len(), "the piece was counted");
            let holders = &mut column.holders[..end];
            for &holder in new {
                while let Some(&earlier) = holders.get(gap.end as usize).filter(|&&it| it < holder) {
                    holders[gap.start as usize] = earlier;
                    *gap = gap.start + 1..gap.end + 1;
                }
                holders[gap.start as usize] = holder;
                gap.start += 1;
            }
        }
    }

    pub fn heap_bytes(&self) -> usize {
        self.column.heap_bytes() + size_of_val(&self.gaps[..])
    }

    pub fn finish(self) -> Column {
        assert!(self.gaps.iter().all(Range::is_empty), "all that was counted has been added");
        self.column.shrunk()
    }
}

#[cfg(test)]
mod tests {
    use tideline_corpus::SeededRng;

    use super::*;

    fn column<'a>(pairs: impl Iterator<Item = &'a (u8, u32)>) -> Column {
        Column::new(pairs.map(|&(key, holder)| (vec![key].into(), holder)).collect())
    }

    #[test]
    fn pieces_give_the_column_that_one_overlay_does() {
        for seed in 0..300 {
            let rng = &mut SeededRng::new(&[seed]);
            let [old, new, emptied] = [(0, 100), (2, 60), (0, 20)].map(|(first_key, most)| {
                Vec::from_iter(
                    (0..rng.below(most)).map(|_| (first_key + rng.below(8) as u8, rng.below(40) as u32)),
                )
            });
            let (replaced, span) =
                (new.iter().chain(&emptied).map(|it| it.1).collect(), 1 + seed as u32 % 40);
            let piece = |number| column(new.iter().filter(|it| it.1 / span == number));
            let (below, pieces, mut counts) = (column(old.iter()), (0..40).map(piece), HolderCounts::new());
            pieces.clone().for_each(|piece| piece.count_holders_in(&mut counts));
            let mut filling = Filling::new(&below, &replaced, counts, 0);
            pieces.for_each(|piece| filling.add(&piece));
            let expected = below.overlaid(&replaced, &column(new.iter()));
            assert_eq!(filling.finish().to_bytes(), expected.to_bytes(), "seed {seed}");
        }
    }
}
